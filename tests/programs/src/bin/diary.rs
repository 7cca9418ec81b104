//! `diary MIB`: a state that can never be reached twice, so any rollback shows. Never ends.
//!
//! Each step folds the clock into the state, writes that over part of a heap, checks the whole heap,
//! and prints `STEP BEFORE AFTER`. Every third step, from the first, checkpoints before it prints;
//! the others rely on the log. A line whose `BEFORE` is not the last line's `AFTER` is a broken
//! promise.

use std::time::{Duration, SystemTime};
use test_programs::{arg, mix};

const PAGE_WORDS: usize = 512;

fn main() {
    let mut heap = vec![1; (arg(1) as usize) << 17];
    let mut versions = vec![1; heap.len() / PAGE_WORDS];
    let mut state = 0;
    for step in 0.. {
        let before = state;
        state = mix(state, SystemTime::UNIX_EPOCH.elapsed().unwrap().as_nanos() as u64);
        for (nth, (page, version)) in heap.chunks_mut(PAGE_WORDS).zip(&mut versions).enumerate() {
            assert!(page.iter().all(|word| word == version), "page {nth} is not of this step");
            if mix(state, nth as u64).is_multiple_of(32) {
                page.fill(state);
                *version = state;
            }
        }
        if step % 3 == 0 {
            tidewater::checkpoint();
        }
        println!("{step} {before:016x} {state:016x}");
        std::thread::sleep(Duration::from_millis(10));
    }
}
