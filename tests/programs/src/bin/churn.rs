//! `churn THREADS WIDTH LARGEST_MIB`: each rank spawns and joins threads, `WIDTH` at a time.
//!
//! Their heaps run from 64 KiB to the largest, and each checks that its own is its own: marks that
//! it leaves across the heap must start as zeros and survive a round trip to its parent.
//! Prints `rank R joined THREADS`.

use std::collections::VecDeque;
use std::hint::black_box;
use test_programs::{arg, mix};

fn live((seed, bytes): (u64, usize)) -> u64 {
    let mut heap = black_box(vec![0u64; bytes / 8]);
    let marks = (0..heap.len()).step_by(heap.len() / 16);
    for at in marks.clone() {
        assert_eq!(std::mem::replace(&mut heap[at], mix(seed, at as u64)), 0);
    }
    tidewater::recv_from(tidewater::parent().unwrap());
    assert!(marks.clone().all(|at| black_box(&heap)[at] == mix(seed, at as u64)));
    seed
}

fn main() {
    tidewater::main(|| {
        let (threads, width, rank) = (arg(1), arg(2), tidewater::rank());
        let classes = u64::from((arg(3) * 16).ilog2()) + 1;
        let mut living = VecDeque::new();
        for nth in 0..threads + width {
            if nth < threads {
                let seed = mix(rank, nth);
                let bytes = 64 << 10 << (seed % classes);
                living.push_back((seed, tidewater::spawn(live, (seed, bytes)).unwrap()));
            }
            if nth >= width {
                let (seed, child) = living.pop_front().unwrap();
                tidewater::send(child.id(), &[]);
                assert_eq!(child.join(), Ok(seed));
                tidewater::progress(1);
            }
        }
        println!("rank {rank} joined {threads}");
    })
}
