//! Where a stream's writer meets the pacer.
//!
//! ```text
//! Shut ── a large write ──▶ Asking ── a grant ──▶ Open ── drained, and the writer is away ──▶ Shut
//! ```
//!
//! While it is shut a trickle still passes, so a stream's small messages never wait for a grant.

use super::socket::{self, Status};
use parking_lot::Mutex;
use socket2::SockRef;
use std::io;
use std::net::TcpStream;
use std::time::{Duration, Instant};
use tokio::sync::Notify;

const TRICKLE_BURST_BYTES: f64 = 16e3;
const TRICKLE_BYTES_PER_S: f64 = 1e6;
/// How much the kernel holds unsent, in time at the flow's rate. It must outlast the writer's
/// waits for a CPU, and everything that is written next waits behind it.
const BACKLOG: Duration = Duration::from_millis(12);
const MIN_BACKLOG_BYTES: f64 = 64e3;
const MAX_BACKLOG_BYTES: f64 = 4e6;
/// The kernel paces in bursts of up to 64 KiB, and each costs a timer and a trip through the network
/// stack whatever its size. They are cut only if a message would wait longer than this behind one,
const BURST_ON_LINK: Duration = Duration::from_micros(550);
/// or if the flow's own next bytes would wait longer than this.
const BURST_IN_FLOW: Duration = Duration::from_millis(6);
const MIN_BURST_BYTES: f64 = 16e3;
const KERNEL_BURST_BYTES: f64 = 64e3;
/// A flow is never paced below this, because the kernel does not reconsider a wait once begun.
const MIN_RATE: f64 = 200e3;

pub(crate) struct Valve {
    state: Mutex<State>,
    changed: Notify,
}

/// A write that is under way.
pub(crate) struct Passage<'a> {
    valve: &'a Valve,
    /// The most to hand the kernel at once, if that is limited.
    pub burst_bytes: Option<usize>,
}

impl Drop for Passage<'_> {
    fn drop(&mut self) {
        let mut state = self.valve.state.lock();
        (state.writing, state.written) = (false, true);
    }
}

struct State {
    phase: Phase,
    writing: bool,
    /// Whether the writer has been here since the pacer last looked.
    written: bool,
    trickle_bytes: f64,
    trickled_at: Instant,
}

#[derive(Clone, Copy, PartialEq)]
enum Phase {
    Shut,
    Asking,
    /// With the most to hand the kernel at once, if that is limited.
    Open(Option<usize>),
    /// For good. The socket itself will fail the write.
    Broken,
}

impl Valve {
    pub fn new() -> Self {
        let (phase, trickle_bytes, trickled_at) =
            (Phase::Shut, TRICKLE_BURST_BYTES, Instant::now());
        let state = State { phase, writing: false, written: false, trickle_bytes, trickled_at };
        Self { state: Mutex::new(state), changed: Notify::new() }
    }

    /// Waits until so many bytes may be written. Calls `ask` if that needs a new grant.
    pub async fn admit(&self, bytes: usize, ask: impl FnOnce()) -> Passage<'_> {
        let mut passage = Passage { valve: self, burst_bytes: None };
        {
            let mut state = self.state.lock();
            state.writing = true;
            if state.phase == Phase::Shut && !state.trickle(bytes as f64) {
                state.phase = Phase::Asking;
                ask();
            }
        }
        let phase = || self.state.lock().phase;
        while phase() == Phase::Asking {
            self.changed.notified().await;
        }
        if let Phase::Open(burst_bytes) = phase() {
            passage.burst_bytes = burst_bytes;
        }
        passage
    }

    pub fn break_off(&self) {
        self.state.lock().phase = Phase::Broken;
        self.changed.notify_one();
    }

    pub(super) fn open(
        &self,
        tcp: &TcpStream,
        status: &Status,
        rate: f64,
        link_bytes_per_s: f64,
    ) -> io::Result<()> {
        let rate = rate.max(MIN_RATE) * status.efficiency();
        let backlog = (rate * BACKLOG.as_secs_f64()).clamp(MIN_BACKLOG_BYTES, MAX_BACKLOG_BYTES);
        socket::set_pacing_rate(tcp, rate)?;
        SockRef::from(tcp).set_tcp_notsent_lowat(backlog as u32)?;
        let burst = (link_bytes_per_s * BURST_ON_LINK.as_secs_f64())
            .min(rate * BURST_IN_FLOW.as_secs_f64())
            .max(MIN_BURST_BYTES);
        let segments = (burst as usize / status.segment_bytes).max(1);
        let burst_bytes = (burst < KERNEL_BURST_BYTES).then(|| segments * status.segment_bytes);
        let mut state = self.state.lock();
        if state.phase != Phase::Broken {
            state.phase = Phase::Open(burst_bytes);
        }
        self.changed.notify_one();
        Ok(())
    }

    /// Shuts it if the flow has nothing more to send, and says whether the flow is over.
    pub(super) fn shut_if_drained(&self, tcp: &TcpStream, status: &Status) -> bool {
        let mut state = self.state.lock();
        // A write that ended after `status` was taken has left `written` set.
        let in_use = std::mem::take(&mut state.written) || state.writing || status.backlogged;
        if state.phase != Phase::Broken && !in_use {
            state.phase = Phase::Shut;
            // If this fails, the trickle is merely paced as the flow was.
            let _ = socket::set_pacing_rate(tcp, f64::INFINITY);
        }
        matches!(state.phase, Phase::Shut | Phase::Broken)
    }
}

impl State {
    fn trickle(&mut self, bytes: f64) -> bool {
        let since = std::mem::replace(&mut self.trickled_at, Instant::now()).elapsed();
        let saved = self.trickle_bytes + since.as_secs_f64() * TRICKLE_BYTES_PER_S;
        self.trickle_bytes = saved.min(TRICKLE_BURST_BYTES) - bytes;
        let passes = self.trickle_bytes >= 0.0;
        self.trickle_bytes = self.trickle_bytes.max(0.0);
        passes
    }
}
