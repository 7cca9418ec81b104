//! `nursery UNTIL`: each rank spawns and joins litters of threads until that Unix time, and then sleeps.
//!
//! Each child maps a heap of its own size, and some reserve more than a home holds, so that extents of many classes
//! come and go. Now and then a rank prints `born N`, for the children since it last did.

use std::time::{Duration, SystemTime};
use test_programs::{arg, mix, pattern};

const ROOMIEST_HOME_BYTES: usize = 8 << 30;
const LITTER: u64 = 8;
const LITTERS_PER_LINE: u64 = 16;
const TOUCHED_BYTES: usize = 64 << 10;
const PRIVATE_ANONYMOUS: i32 = 0x22;

unsafe extern "C" {
    fn mmap(at: usize, len: usize, protection: i32, flags: i32, file: i32, offset: i64) -> isize;
}

fn digest(bytes: &[u8]) -> u64 {
    bytes.iter().fold(0, |hash, &byte| mix(hash, byte.into()))
}

/// Returns a digest of its heap.
fn child(seed: u64) -> u64 {
    if seed.is_multiple_of(16) {
        // SAFETY: a new mapping at no fixed address replaces nothing.
        let at = unsafe { mmap(0, ROOMIEST_HOME_BYTES << (seed % 3), 0, PRIVATE_ANONYMOUS, -1, 0) };
        assert_ne!(at, -1);
    }
    let mut heap = Vec::<u8>::with_capacity(TOUCHED_BYTES << (seed % 11));
    heap.extend(pattern(seed, TOUCHED_BYTES));
    std::thread::sleep(Duration::from_millis(seed % 200));
    digest(&heap)
}

fn main() {
    tidewater::main(|| {
        let mut seed = tidewater::rank();
        while SystemTime::UNIX_EPOCH.elapsed().unwrap().as_secs() < arg(1) {
            for _ in 0..LITTERS_PER_LINE {
                let litter = Vec::from_iter((0..LITTER).map(|nth| {
                    seed = mix(seed, nth);
                    (seed, tidewater::spawn(child, seed).unwrap())
                }));
                for (seed, child) in litter {
                    assert_eq!(child.join().unwrap(), digest(&pattern(seed, TOUCHED_BYTES)));
                }
            }
            println!("born {}", LITTER * LITTERS_PER_LINE);
        }
        loop {
            std::thread::sleep(Duration::from_secs(60));
        }
    })
}
