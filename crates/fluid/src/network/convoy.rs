//! The threads that one order takes, in lanes that are filled by the node's own rules.
//!
//! A thread's changed bytes must cross the link. Its unchanged ones, if the destination has its
//! checkpoint, stay on that disk. What it costs to load them later is not modelled.

use std::collections::VecDeque;
use std::time::Duration;
use tidewater_model::{JobId, ThreadId};
use tidewater_protocol::lanes;

pub struct Convoy {
    pub job: JobId,
    pub starts_at: Duration,
    pub waiting: VecDeque<Cargo>,
    pub lanes: Vec<Lane>,
}

pub struct Cargo {
    pub thread: ThreadId,
    pub bytes: u64,
    bulk: u64,
    /// What it keeps rewriting crosses last, and it cannot run meanwhile.
    hot_bytes: f64,
    to_send_bytes: f64,
    /// What is still to come.
    changed_bytes: f64,
}

#[derive(Default)]
pub struct Lane {
    window: Vec<Cargo>,
}

/// What is in a lane's window.
#[derive(Default)]
pub struct Load {
    /// The mean of what its threads had to send.
    pub thread_bytes: f64,
    pub left_bytes: f64,
}

impl Cargo {
    /// `rewritten` is the part that keeps changing. If it is warm, the destination has the rest.
    pub fn new(thread: ThreadId, bytes: u64, rewritten: f64, is_warm: bool) -> Self {
        let (bulk, hot_bytes) = (lanes::bulk(bytes, is_warm), bytes as f64 * rewritten);
        let changed_bytes = if is_warm { hot_bytes } else { bytes as f64 };
        Self { thread, bytes, bulk, hot_bytes, to_send_bytes: changed_bytes, changed_bytes }
    }
}

impl Convoy {
    /// Fills the windows, and takes what that reserves from the destination's `room`. A thread that
    /// does not fit is refused, and stays where it is.
    pub fn load(&mut self, most_lanes: usize, room: &mut u64) {
        let window = |lane: &Lane| (lane.window.len(), lane.bulk());
        while let Some(at) = lanes::next(self.lanes.iter().map(window), most_lanes)
            && let Some(cargo) = self.waiting.pop_front()
        {
            if let Some(left) = room.checked_sub(cargo.bytes) {
                self.lanes.resize_with(self.lanes.len().max(at + 1), Lane::default);
                self.lanes[at].window.push(cargo);
                *room = left;
            }
        }
    }

    pub fn is_empty(&self) -> bool {
        self.waiting.is_empty() && self.lanes.iter().all(Lane::is_idle)
    }

    pub fn reserved_bytes(&self) -> u64 {
        self.lanes.iter().flat_map(|lane| &lane.window).map(|cargo| cargo.bytes).sum()
    }

    /// What a lane tells the pacer that it has left.
    pub fn backlog_bytes(&self, lane: &Lane) -> u64 {
        let left = |cargo: &Cargo| cargo.changed_bytes as u64;
        let waiting: u64 = self.waiting.iter().map(|cargo| cargo.bulk).sum();
        let in_hand: u64 = lane.window.iter().map(|cargo| left(cargo).min(cargo.bulk)).sum();
        in_hand + waiting / self.lanes.len() as u64
    }
}

impl Lane {
    pub fn is_idle(&self) -> bool {
        self.window.is_empty()
    }

    pub fn paused(&self) -> impl Iterator<Item = ThreadId> {
        let is_paused = |it: &&Cargo| it.changed_bytes < it.hot_bytes;
        self.window.iter().filter(is_paused).map(|cargo| cargo.thread)
    }

    fn bulk(&self) -> u64 {
        self.window.iter().map(|cargo| cargo.bulk).sum()
    }

    pub fn load(&self) -> Load {
        let sum = |of: fn(&Cargo) -> f64| self.window.iter().map(of).sum::<f64>();
        Load {
            thread_bytes: (sum(|cargo| cargo.to_send_bytes) / self.window.len() as f64).max(1.0),
            left_bytes: sum(|cargo| cargo.changed_bytes),
        }
    }

    /// Sends the threads in turn, and returns those that have landed.
    pub fn carry(&mut self, mut bytes: f64) -> Vec<ThreadId> {
        for cargo in &mut self.window {
            let sent = bytes.min(cargo.changed_bytes);
            (bytes, cargo.changed_bytes) = (bytes - sent, cargo.changed_bytes - sent);
        }
        let landed = self.window.extract_if(.., |it| it.changed_bytes < 1.0);
        landed.map(|cargo| cargo.thread).collect()
    }
}
