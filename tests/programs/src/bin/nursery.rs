//! `nursery`: each rank spawns and joins litters of threads for ever.
//!
//! Each child maps a heap of its own size, so that extents of many classes come and go. Now and then
//! a rank prints `born N highest ADDRESS`, for the children since it last did.

use std::time::Duration;
use test_programs::{mix, pattern};

/// Homes lie at random above this, until a leak has filled that part.
const SCATTERED_FROM: u64 = 68 << 40;
const LITTER: u64 = 8;
const LITTERS_PER_LINE: u64 = 16;
const TOUCHED_BYTES: usize = 64 << 10;

fn digest(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |hash, &byte| mix(hash, byte.into()))
}

/// Returns a digest of its heap, and where that ended.
fn child(seed: u64) -> (u64, u64) {
    let mut heap = Vec::<u8>::with_capacity(TOUCHED_BYTES << (seed % 11));
    heap.extend(pattern(seed, TOUCHED_BYTES));
    std::thread::sleep(Duration::from_millis(seed % 200));
    (digest(&heap), heap.as_ptr() as u64 + heap.capacity() as u64)
}

fn main() {
    tidewater::main(|| {
        let mut seed = tidewater::rank();
        loop {
            let mut highest = 0;
            for _ in 0..LITTERS_PER_LINE {
                let litter = Vec::from_iter((0..LITTER).map(|nth| {
                    seed = mix(seed, nth);
                    (seed, tidewater::spawn(child, seed).unwrap())
                }));
                for (seed, child) in litter {
                    let (found, end) = child.join().unwrap();
                    assert_eq!(found, digest(&pattern(seed, TOUCHED_BYTES)));
                    highest = highest.max(if end < SCATTERED_FROM { end } else { 0 });
                }
            }
            println!("born {} highest {highest}", LITTER * LITTERS_PER_LINE);
        }
    })
}
