//! Joins every child, and then takes what they sent without waiting, as one may with std's channels.

use std::time::{Duration, Instant};
use std::{env, thread};
use tidewater::Sender;

fn child((results, count, bytes): (Sender<Vec<u8>>, usize, usize)) {
    (0..count).for_each(|_| results.send(vec![1; bytes]).unwrap());
}

fn go_between(work: (Sender<Vec<u8>>, usize, usize)) {
    tidewater::spawn(child, work).unwrap().join().unwrap();
}

/// After that child it joins thousands, which each send on another channel.
fn go_between_a_crowd((work, others): ((Sender<Vec<u8>>, usize, usize), Sender<Vec<u8>>)) {
    go_between(work);
    for _ in 0..128 {
        let start = |_| tidewater::spawn(child, (others.clone(), 1, 1)).unwrap();
        Vec::from_iter((0..32).map(start)).into_iter().for_each(|child| child.join().unwrap());
    }
}

fn main() {
    tidewater::main(|| {
        let numbers = Vec::from_iter(env::args().skip(1).map(|word| word.parse().unwrap()));
        let [children, count, bytes, pause_s] = numbers[..] else { panic!("give four numbers") };
        let (results, received) = tidewater::channel();
        if env::var("CROWD").is_ok() {
            let (others, _unread) = tidewater::channel();
            let work = ((results, count, bytes), others);
            tidewater::spawn(go_between_a_crowd, work).unwrap().join().unwrap();
            return println!("{}", received.try_iter().count());
        }
        let child = if env::var("GRANDCHILDREN").is_ok() { go_between } else { child };
        let start = |_| tidewater::spawn(child, (results.clone(), count, bytes)).unwrap();
        let children = Vec::from_iter((0..children).map(start));
        let until = Instant::now() + Duration::from_secs(pause_s as u64);
        eprintln!("started");
        while Instant::now() < until {
            thread::sleep(Duration::from_millis(100));
        }
        children.into_iter().for_each(|child| child.join().unwrap());
        println!("{}", received.try_iter().count());
    })
}
