//! What mailboxes cost on their own, with no worker and no network.
//!
//! `cargo run --release -p tidewater-protocol --example mail_cost`

use std::task::Poll;
use std::time::{Duration, Instant};
use tidewater_model::{Epoch, ThreadId};
use tidewater_protocol::thread_io::{Effects, ThreadIo};
use tidewater_protocol::wire::worker::{Command, Event, Packet, Purpose};

/// Two threads whose packets arrive, and whose checkpoints are confirmed, at once.
struct Pair {
    threads: [ThreadIo; 2],
    fx: Effects,
    in_flight: Vec<Packet>,
    checkpoints: u64,
    record_bytes: u64,
    capturing: Duration,
}

impl Pair {
    fn new() -> Self {
        let mut fx = Effects::default();
        let threads =
            [0, 1].map(|id| ThreadIo::new(ThreadId(id), 2, None, Epoch(1), None, &mut fx));
        let (in_flight, capturing) = (Vec::new(), Duration::ZERO);
        Self { threads, fx, in_flight, checkpoints: 0, record_bytes: 0, capturing }
    }

    fn pass(&mut self, from: usize, buffer: &mut [u8]) {
        let (sender, to) = (ThreadId(from as u64), 1 - from);
        assert!(self.threads[to].try_receive(Some(sender), 0, None, &mut self.fx).is_pending());
        while self.threads[from].try_send(ThreadId(to as u64), 0, buffer, &mut self.fx).is_pending()
        {
            self.deliver();
        }
        self.deliver();
        let found = self.threads[to].try_receive(Some(sender), 0, None, &mut self.fx);
        assert!(matches!(found, Poll::Ready(Ok(_))));
        self.threads[to].take(sender, 0, buffer, &mut self.fx);
    }

    fn deliver(&mut self) {
        while !self.fx.packets.is_empty() {
            std::mem::swap(&mut self.in_flight, &mut self.fx.packets);
            for packet in self.in_flight.drain(..) {
                let thread = &mut self.threads[packet.to.0 as usize];
                thread.packet(packet, &mut self.fx);
                if let Some(Event::WantSave { .. }) = self.fx.events.pop() {
                    let start = Instant::now();
                    thread.capture(Purpose::Checkpoint, self.fx.now);
                    self.record_bytes += postcard::to_stdvec(thread).unwrap().len() as u64;
                    thread.command(Command::Saved, &mut self.fx);
                    self.checkpoints += 1;
                    self.capturing += start.elapsed();
                }
            }
        }
    }
}

fn main() {
    let idle = postcard::to_stdvec(&Pair::new().threads[0]).unwrap().len();
    println!("idle: {} bytes in memory, {idle} in a record", size_of::<ThreadIo>());
    for (len, trips) in [(8, 2_000_000), (4 << 10, 200_000), (1 << 20, 1_000), (256 << 20, 3)] {
        let (mut pair, mut buffer, start) = (Pair::new(), vec![1; len], Instant::now());
        for _ in 0..trips {
            pair.pass(0, &mut buffer);
            pair.pass(1, &mut buffer);
        }
        println!(
            "{len} bytes: round trip {:.2?}, of which capturing {:.2?}; {} checkpoints, whose \
             records hold {:.2} bytes for each byte sent",
            start.elapsed() / trips,
            pair.capturing / trips,
            pair.checkpoints,
            pair.record_bytes as f64 / (2.0 * len as f64 * f64::from(trips)),
        );
    }
}
