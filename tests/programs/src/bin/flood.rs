//! `flood MIB`: ranks from 2 up each send rank 0 that much, while it waits for rank 1.
//!
//! Rank 1 sends its one large message only when the others have long been blocked. Rank 0
//! checks that none of them finished before it began to read. Prints `received N MiB`.

use std::time::Duration;
use test_programs::{arg, mix, pattern};
use tidewater::port::{FIRST_FREE, Port};
use tidewater::{peer, rank, size};

const FINISHED: Port = Port(FIRST_FREE);
const MIB: usize = 1 << 20;

fn main() {
    let messages = arg(1);
    match rank() {
        0 => {
            assert!(tidewater::recv_from(peer(1)) == pattern(1, 24 * MIB));
            for sender in 2..size() {
                assert!(
                    FINISHED.peek(Some(peer(sender)), Some(Duration::ZERO)).is_err(),
                    "{sender} ran ahead"
                );
            }
            let mut counts = vec![0; size() as usize];
            for _ in 0..(size() - 2) * messages {
                let (from, bytes) = tidewater::recv();
                let count = &mut counts[from.as_u64() as usize];
                assert!(bytes == pattern(mix(from.as_u64(), *count), MIB));
                *count += 1;
            }
            println!("received {} MiB", counts.iter().sum::<u64>());
        }
        1 => {
            std::thread::sleep(Duration::from_secs(2));
            tidewater::send(peer(0), &pattern(1, 24 * MIB));
        }
        me => {
            for number in 0..messages {
                tidewater::send(peer(0), &pattern(mix(me, number), MIB));
            }
            FINISHED.send(peer(0), &[]).unwrap();
        }
    }
}
