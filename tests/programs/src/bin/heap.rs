//! `heap MIB ROUNDS`: each round builds a pointer-rich heap of that size, checks it and frees it.
//!
//! Prints `round N HASH` for each, the same as when run natively. Each round is a unit of progress.

use test_programs::{arg, mix};

struct Link {
    words: Vec<u64>,
    next: Option<Box<Link>>,
}

fn main() {
    for round in 0..arg(2) {
        let (mut head, mut left, mut count) = (None, arg(1) << 17, 0);
        while left > 0 {
            let seed = mix(round, count);
            // Small blocks come from `brk`, and large ones from `mmap`.
            let len = (1 << (seed % 22)).min(left);
            let words = (0..len).map(|at| seed.wrapping_add(at)).collect();
            head = Some(Box::new(Link { words, next: head }));
            (left, count) = (left - len, count + 1);
        }
        tidewater::progress(1);
        let mut hash = 0;
        while let Some(link) = head {
            count -= 1;
            let seed = mix(round, count);
            assert!((0..).zip(&link.words).all(|(at, &word)| word == seed.wrapping_add(at)));
            hash = link.words.iter().fold(hash, |hash, &word| mix(hash, word));
            head = link.next;
        }
        println!("round {round} {hash:016x}");
    }
}
