//! `spray PIECES KIB`: rank 0 sends each other rank that, while they sleep for two seconds.
//!
//! Each then checks what it was sent, and prints `rank R received PIECES`.

use test_programs::{arg, mix, pattern};
use tidewater::{peer, rank, size};

fn main() {
    let (pieces, len, me) = (arg(1), (arg(2) as usize) << 10, rank());
    if me == 0 {
        for piece in 0..pieces {
            (1..size()).for_each(|to| tidewater::send(peer(to), &pattern(mix(to, piece), len)));
        }
        return;
    }
    std::thread::sleep(std::time::Duration::from_secs(2));
    for piece in 0..pieces {
        assert!(tidewater::recv_from(peer(0)) == pattern(mix(me, piece), len));
    }
    println!("rank {me} received {pieces}");
}
