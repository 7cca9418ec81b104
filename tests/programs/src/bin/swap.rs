//! `swap MIB ROUNDS`: ranks pair off. Each sends one huge message and an empty one, then receives.
//!
//! Prints `rank R swapped ROUNDS`.

use test_programs::{arg, mix, pattern};

fn main() {
    let (len, rounds, me) = ((arg(1) as usize) << 20, arg(2), tidewater::rank());
    let partner = tidewater::peer(me ^ 1);
    for round in 0..rounds {
        tidewater::send(partner, &pattern(mix(me, round), len));
        tidewater::send(partner, &[]);
        assert!(tidewater::recv_from(partner) == pattern(mix(me ^ 1, round), len));
        assert!(tidewater::recv_from(partner).is_empty());
        tidewater::progress(1);
    }
    println!("rank {me} swapped {rounds}");
}
