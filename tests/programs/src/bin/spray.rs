//! `spray MIB`: rank 0 sends each other rank that much, while they sleep for two seconds.
//!
//! Each then checks what it was sent, and prints `rank R received MIB`.

use test_programs::{arg, mix, pattern};
use tidewater::{peer, rank, size};

const PIECE_BYTES: usize = 64 << 10;

fn main() {
    let (pieces, me) = (arg(1) * 16, rank());
    if me == 0 {
        for piece in 0..pieces {
            (1..size())
                .for_each(|to| tidewater::send(peer(to), &pattern(mix(to, piece), PIECE_BYTES)));
        }
        return;
    }
    std::thread::sleep(std::time::Duration::from_secs(2));
    for piece in 0..pieces {
        assert!(tidewater::recv_from(peer(0)) == pattern(mix(me, piece), PIECE_BYTES));
    }
    println!("rank {me} received {}", arg(1));
}
