//! Grows trees of short-lived threads, whose leaves report random numbers by two routes that must agree.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant};

use tidewater::Sender;

const DEPTH: u32 = 4;

fn grow((depth, reports): (u32, Sender<u64>)) -> u64 {
    if depth == 0 {
        let value = RandomState::new().hash_one(Instant::now()) >> 16;
        let ballast = vec![value; 1 << (10 + value % 8)];
        std::thread::sleep(Duration::from_millis(value % 200));
        reports.send(std::hint::black_box(ballast)[0]).unwrap();
        return value;
    }
    let spawn = |_| tidewater::spawn(grow, (depth - 1, reports.clone())).unwrap();
    let children: Vec<_> = (0..3).map(spawn).collect();
    children.into_iter().map(|c| c.join().unwrap()).sum()
}

fn main() {
    tidewater::main(|| {
        let seconds = std::env::args().nth(1).unwrap().parse().unwrap();
        let end = Instant::now() + Duration::from_secs(seconds);
        while Instant::now() < end {
            let (reports, heard) = tidewater::channel();
            let root = tidewater::spawn(grow, (DEPTH, reports)).unwrap();
            let values: Vec<u64> = heard.iter().collect();
            assert_eq!(values.len(), 3usize.pow(DEPTH));
            assert_eq!(values.iter().sum::<u64>(), root.join().unwrap());
            println!("tree");
        }
    })
}
