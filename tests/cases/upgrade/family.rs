//! Spawns children on both sides of the barrier. At it, some have ended unjoined, some wait for mail,
//! and values of theirs lie unread in a channel.

use std::{hint::black_box, thread::sleep, time::Duration};
use tidewater::Sender;

fn child((number, values): (u64, Sender<(u64, String)>)) -> u64 {
    values.send((number, "first".into())).unwrap();
    if number % 2 == 1 {
        tidewater::recv();
    }
    values.send((number, "second".into())).unwrap();
    number * number
}

fn parent() {
    let (sender, values) = tidewater::channel();
    let mut children = Vec::new();
    for number in 0..8 {
        if number == 3 {
            tidewater::checkpoint();
        } else if number == 6 {
            println!("at the barrier");
            while black_box(&mut Vec::<u8>::new()).try_reserve(160 << 20).is_err() {
                sleep(Duration::from_millis(300));
            }
        }
        children.push(tidewater::spawn(child, (number, sender.clone())).unwrap());
    }
    drop(sender);
    children.iter().skip(1).step_by(2).for_each(|child| tidewater::send(child.id(), b"go"));
    let mut values = Vec::from_iter(values.iter());
    values.sort();
    let results = Vec::from_iter(children.into_iter().map(|child| child.join().unwrap()));
    println!("{values:?} {results:?}");
}

fn main() {
    tidewater::main(parent)
}
