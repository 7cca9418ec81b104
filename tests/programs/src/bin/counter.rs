//! `counter STEPS MIB`: each step rewrites part of a heap, checks all of it, and checkpoints.
//!
//! A page that a checkpoint missed or mixed up panics after a restore. Prints `rank R saved N` when
//! each `checkpoint()` has returned.

use test_programs::{arg, mix};

const PAGE_WORDS: usize = 512;

fn main() {
    let rank = tidewater::rank();
    let mut heap = vec![0; (arg(2) as usize) << 17];
    let mut versions = vec![0; heap.len() / PAGE_WORDS];
    for step in 1..=arg(1) {
        for (nth, (page, version)) in heap.chunks_mut(PAGE_WORDS).zip(&mut versions).enumerate() {
            assert!(page.iter().all(|word| word == version), "page {nth} is not of this step");
            let next = mix(mix(rank, step), nth as u64);
            if next.is_multiple_of(8) {
                page.fill(next);
                *version = next;
            }
        }
        tidewater::checkpoint();
        tidewater::progress(1);
        println!("rank {rank} saved {step}");
    }
}
