//! Times round trips that are sent on a fixed schedule, whatever became of the last one.
//!
//! A thread that reads the clock must wait for the log before its next send, so a sender cannot
//! time itself without changing what it times. An observer beside it does, from when each trip was
//! *due*. With `3 N` ranks spread over `N` nodes:
//!
//! ```text
//! node i                          node i + N/2
//!   sender i ───────────────────▶ echo
//!   observer 2N + i ◀────────────┘
//! ```
//!
//! With `--logged`, the sender reads the clock and the echo receives from anyone, so both wait.

use anyhow::{Result, ensure};
use tidewater::{peer, rank, recv_from, send, size};
use workloads::{clock, noise::fold};

/// Leaves time for the ranks to start and be spread.
const FIRST_TRIP_AFTER_S: f64 = 2.0;

fn main() -> Result<()> {
    let mut args = pico_args::Arguments::from_env();
    let first = args.value_from_str::<_, f64>("--from")? + FIRST_TRIP_AFTER_S;
    let until: f64 = args.value_from_str("--until")?;
    let period_s = 1.0 / args.value_from_str::<_, f64>("--per-second")?;
    let logged = args.contains("--logged");
    ensure!(size().is_multiple_of(3), "run a multiple of three threads, not {}", size());

    let pairs = size() / 3;
    let trips = 0..((until - first) / period_s).ceil() as u64;
    let due = |trip: u64| first + trip as f64 * period_s;
    let payload = |sender: u64, trip: u64| fold(sender, trip).to_le_bytes();
    let echo_of = |sender: u64| pairs + (sender + pairs / 2) % pairs;
    let observer_of = |sender: u64| 2 * pairs + sender;
    match rank() / pairs {
        0 => {
            for trip in trips {
                clock::sleep_until(due(trip));
                if logged {
                    clock::now();
                }
                send(peer(echo_of(rank())), &payload(rank(), trip));
            }
        }
        1 => {
            let sender = (rank() - pairs / 2) % pairs;
            for _ in trips {
                let message = if logged { tidewater::recv().1 } else { recv_from(peer(sender)) };
                send(peer(observer_of(sender)), &message);
            }
        }
        _ => {
            let sender = rank() % pairs;
            let mut took_us = Vec::new();
            for trip in trips {
                let message = recv_from(peer(echo_of(sender)));
                took_us.push(format!("{:.0}", (clock::now() - due(trip)) * 1e6));
                ensure!(
                    message == payload(sender, trip),
                    "trip {trip} was lost, repeated or damaged"
                );
            }
            // Rank 0 does all the printing, so that long lines cannot be interleaved.
            let line = format!(
                "trips {sender} {} {first} {period_s} {}",
                echo_of(sender),
                took_us.join(",")
            );
            send(peer(0), line.as_bytes());
        }
    }
    if rank() == 0 {
        for sender in 0..pairs {
            println!("{}", String::from_utf8(recv_from(peer(observer_of(sender))))?);
        }
        println!("answer intact");
    }
    Ok(())
}
