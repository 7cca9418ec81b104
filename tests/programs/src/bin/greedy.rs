//! `greedy threads` or `greedy memory MIB`: every rank takes more until it is refused, and keeps it.
//!
//! Memory comes in pieces of that size. Each rank prints `rank R got N`, then after a refused spawn
//! the reason, and never ends.

use std::hint::black_box;
use test_programs::arg;

fn keep((): ()) {
    loop {
        tidewater::recv();
    }
}

fn main() {
    tidewater::main(|| {
        let rank = tidewater::rank();
        // Printing must not be the first to need memory once there is none.
        eprintln!("rank {rank} starts");
        print!("rank {rank} got ");
        if std::env::args().nth(1).unwrap() == "threads" {
            let mut spawns = (0..).map(|got| (got, tidewater::spawn(keep, ()).err()));
            let (got, refusal) = spawns.find_map(|(got, error)| Some((got, error?))).unwrap();
            println!("{got} {refusal}");
        } else {
            let (bytes, mut got) = ((arg(2) as usize) << 20, 0);
            loop {
                let mut piece = Vec::<u8>::new();
                if piece.try_reserve_exact(bytes).is_err() {
                    break;
                }
                black_box(piece).leak();
                got += 1;
            }
            println!("{got}");
        }
        keep(());
    })
}
