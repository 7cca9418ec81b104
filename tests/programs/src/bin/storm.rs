//! `storm ROUNDS`: each round, every rank sends to every rank, itself too, from 0 to 300 kB.
//!
//! A message that is lost, repeated, altered or out of order panics. Prints `rank R received N`.

use test_programs::{arg, mix, pattern};
use tidewater::{peer, rank, size};

fn message(from: u64, to: u64, number: u64) -> Vec<u8> {
    let seed = mix(mix(from, to), number);
    let longest = [1, 16, 16, 200, 200, 4_000, 4_000, 300_000][(seed % 8) as usize];
    pattern(seed, (seed >> 8) as usize % longest)
}

fn main() {
    let (me, size) = (rank(), size());
    let mut received = vec![0; size as usize];
    for round in 0..arg(1) {
        for to in 0..size {
            tidewater::send(peer(to), &message(me, to, round));
        }
        while let Some(behind) = received.iter().position(|&count| count <= round) {
            let (from, bytes) = match round % 16 {
                0 => tidewater::recv(),
                _ => (peer(behind as u64), tidewater::recv_from(peer(behind as u64))),
            };
            let number = &mut received[from.as_u64() as usize];
            assert!(bytes == message(from.as_u64(), me, *number), "message {number} of {from}");
            *number += 1;
        }
        tidewater::progress(1);
    }
    println!("rank {me} received {}", received.iter().sum::<u64>());
}
