//! Measures the speed of this machine's link, by filling it for a fifth of a second.
//!
//! A figure that is too low would hold every later stream below the link's speed, which is worse than
//! not knowing. So there is a result only if it was the network that held every stream back, and
//! not a processor at either end, and only if the rate was steady.

use super::socket::{self, Status};
use crate::bulk::{BulkWriter, Socket};
use futures::future::join_all;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, Instant};
use tokio::time::sleep;

/// Long enough for TCP to reach full speed, and for a token bucket to run dry.
const WARM_UP: Duration = Duration::from_millis(80);
const HALF: Duration = Duration::from_millis(60);
const LOOKS_PER_HALF: u32 = 10;
/// The two halves may differ by this part.
const STEADY: f64 = 0.1;
/// A stream may be short of bytes, or of room at its reader, for this part of the time.
const SLACK: f64 = 0.25;
/// The result errs low by this much, so that pacing to it leaves no queue.
const MARGIN: f64 = 0.02;

/// Sends filler down all the streams at once, unpaced, and returns their speed in bits a second on the
/// wire. Several peers keep a slow one's link from being taken for this machine's.
pub async fn measure_link(writers: Vec<BulkWriter>) -> io::Result<Option<u64>> {
    let sockets = Vec::from_iter(writers.iter().map(BulkWriter::socket));
    let is_over = &AtomicBool::new(false);
    let flood = async |mut writer: BulkWriter| {
        let filler = vec![0; 256 << 10];
        writer.stop_pacing();
        while !is_over.load(Relaxed) {
            writer.write_all(&filler).await?;
            tokio::task::yield_now().await;
        }
        writer.finish().await
    };
    let measure = async {
        sleep(WARM_UP).await;
        let halves = [watch(&sockets).await, watch(&sockets).await];
        is_over.store(true, Relaxed);
        halves
    };
    let ([first, second], _) = tokio::join!(measure, join_all(writers.into_iter().map(flood)));
    let rates = first?.zip(second?).filter(|(a, b)| (a - b).abs() <= STEADY * a.max(*b));
    Ok(rates.map(|(a, b)| ((a + b) / 2.0 * 8.0 * (1.0 - MARGIN)) as u64).filter(|bits| *bits > 0))
}

/// The streams' bytes a second, unless something other than the network held one back.
async fn watch(sockets: &[Arc<Socket>]) -> io::Result<Option<f64>> {
    let look = || -> io::Result<Vec<Status>> {
        sockets.iter().map(|socket| socket::status(&socket.tcp)).collect()
    };
    let (before, began) = (look()?, Instant::now());
    let mut starved_looks = 0;
    for _ in 0..LOOKS_PER_HALF {
        sleep(HALF / LOOKS_PER_HALF).await;
        starved_looks += u32::from(look()?.iter().any(|status| !status.backlogged));
    }
    let (after, elapsed) = (look()?, began.elapsed());
    let pairs = || before.iter().zip(&after);
    let is_network_bound = f64::from(starved_looks) <= SLACK * f64::from(LOOKS_PER_HALF)
        && pairs().all(|(a, b)| b.held_by_reader - a.held_by_reader <= elapsed.mul_f64(SLACK));
    let bytes =
        pairs().map(|(a, b)| (b.acknowledged_bytes - a.acknowledged_bytes) as f64 / b.efficiency());
    Ok(is_network_bound.then(|| bytes.sum::<f64>() / elapsed.as_secs_f64()))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Authority, Class, Endpoint, Flow, Inbound, Options, Role};

    /// Probes a peer that rests after each read, with the kernel standing in for a link of this speed.
    async fn measure(link_bytes_per_s: f64, rest: Duration) -> Option<u64> {
        let credentials = Authority::generate().unwrap().issue(Role::Controller, "test").unwrap();
        let bind = Endpoint::bind(([127, 0, 0, 1], 0).into(), credentials, Options::default());
        let (endpoint, mut incoming) = bind.await.unwrap();
        let flow = Flow { tenant: Default::default(), weight: 1.0, class: Class::Background };
        let stream = endpoint.open(&endpoint.local_addr().to_string(), flow).await;
        let (writer, _reader) = stream.unwrap().split();
        socket::set_pacing_rate(&writer.socket().tcp, link_bytes_per_s).unwrap();
        let Some(Inbound::Stream(stream)) = incoming.recv().await else { panic!("no stream came") };
        tokio::spawn(async move {
            let (mut reader, mut bytes) = (stream.split().1, vec![0; 256 << 10]);
            while reader.read_exact(&mut bytes).await.is_ok() {
                sleep(rest).await;
            }
        });
        measure_link(vec![writer]).await.unwrap()
    }

    #[tokio::test]
    async fn a_slow_link_is_measured_and_a_slow_reader_is_not_taken_for_one() {
        assert_eq!(measure(f64::INFINITY, Duration::from_millis(5)).await, None);
        // On a busy machine a probe may give no figure, or a low one. As in a node, the best counts.
        let mut best = None;
        for _ in 0..100 {
            best = best.max(measure(25e6, Duration::ZERO).await);
            if best > Some(180_000_000) {
                return assert!(best < Some(220_000_000), "{best:?}");
            }
        }
        panic!("a link of 200 Mbit/s was measured at {best:?}");
    }
}
