//! `pingpong TRIPS BYTES [any]`: ranks pair off and bounce a numbered message of 8 bytes or more.
//!
//! With `any`, receives name no sender, so each reply waits for the log. The even ranks print
//! `round trip N ns`, the mean after a first tenth as many to warm up.

use std::time::Instant;
use test_programs::arg;

fn main() {
    let (trips, me) = (arg(1), tidewater::rank());
    let any = std::env::args().nth(3).is_some();
    let partner = tidewater::peer(me ^ 1);
    let mut message = vec![0; arg(2) as usize];
    let mut bounce = |trips: u64| {
        for trip in 0..trips {
            message[..8].copy_from_slice(&trip.to_le_bytes());
            if me % 2 == 0 {
                tidewater::send(partner, &message);
            }
            let reply = if any { tidewater::recv().1 } else { tidewater::recv_from(partner) };
            assert!(reply == message, "trip {trip} brought another's message");
            if me % 2 == 1 {
                tidewater::send(partner, &reply);
            }
        }
    };
    bounce(trips / 10 + 1);
    let start = Instant::now();
    bounce(trips);
    if me % 2 == 0 {
        println!("round trip {} ns", start.elapsed().as_nanos() / u128::from(trips));
    }
}
