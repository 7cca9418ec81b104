//! The threads of one job that are to go to one node: those that wait, and those in each lane's window.

use super::Route;
use crate::lanes;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use tidewater_model::ThreadId;

#[derive(Debug)]
pub struct Batch {
    pub route: Route,
    pub refusal: Option<String>,
    /// Threads not yet in a lane, each with its bulk. Those that could go now are also in `ready`, in order.
    waiting: BTreeMap<ThreadId, u64>,
    waiting_bytes: u64,
    ready: VecDeque<ThreadId>,
    passed_over: BTreeSet<ThreadId>,
    /// For each lane, the threads that it has been given, with their bulk.
    windows: Vec<BTreeMap<ThreadId, u64>>,
}

impl Batch {
    pub fn new(route: Route) -> Self {
        let (refusal, waiting, waiting_bytes, ready, passed_over, windows) = Default::default();
        Self { route, refusal, waiting, waiting_bytes, ready, passed_over, windows }
    }

    pub fn len(&self) -> usize {
        self.waiting.len() + self.windows.iter().map(BTreeMap::len).sum::<usize>()
    }

    pub fn is_empty(&self) -> bool {
        self.threads().next().is_none()
    }

    pub fn threads(&self) -> impl Iterator<Item = ThreadId> {
        self.waiting.keys().chain(self.windows.iter().flat_map(BTreeMap::keys)).copied()
    }

    pub fn lanes(&self) -> usize {
        self.windows.len()
    }

    pub fn has_thread_in_lane(&self) -> bool {
        self.windows.iter().any(|window| !window.is_empty())
    }

    /// None of them may have a thread.
    pub fn close_lanes(&mut self) {
        self.windows.clear();
    }

    pub fn push(&mut self, thread: ThreadId, bulk_bytes: u64) {
        self.waiting.insert(thread, bulk_bytes);
        self.waiting_bytes += bulk_bytes;
        self.ready.push_back(thread);
    }

    /// The next thread in line and a lane for it, if one has room.
    pub fn next(&mut self, most_lanes: usize) -> Option<(ThreadId, usize)> {
        let windows = self.windows.iter().map(|window| (window.len(), window.values().sum()));
        let lane = lanes::next(windows, most_lanes)?;
        let mut line = std::iter::from_fn(|| self.ready.pop_front());
        Some((line.find(|thread| self.waiting.contains_key(thread))?, lane))
    }

    /// Returns about how much the lane has left to send.
    pub fn begin(&mut self, thread: ThreadId, lane: usize, most_lanes: usize) -> u64 {
        let bulk_bytes = self.stop_waiting(thread);
        self.windows.resize_with(self.windows.len().max(lane + 1), BTreeMap::new);
        self.windows[lane].insert(thread, bulk_bytes);
        self.windows[lane].values().sum::<u64>() + self.waiting_bytes / most_lanes as u64
    }

    pub fn pass_over(&mut self, thread: ThreadId) {
        self.passed_over.insert(thread);
    }

    /// Says whether the thread had been passed over.
    pub fn wake(&mut self, thread: ThreadId) -> bool {
        let was_passed_over = self.passed_over.remove(&thread);
        if was_passed_over {
            self.ready.push_front(thread);
        }
        was_passed_over
    }

    /// Returns the lane that had the thread, if any did.
    pub fn remove(&mut self, thread: ThreadId) -> Option<usize> {
        self.stop_waiting(thread);
        self.passed_over.remove(&thread);
        self.windows.iter_mut().position(|window| window.remove(&thread).is_some())
    }

    fn stop_waiting(&mut self, thread: ThreadId) -> u64 {
        let bytes = self.waiting.remove(&thread).unwrap_or(0);
        self.waiting_bytes -= bytes;
        bytes
    }
}
