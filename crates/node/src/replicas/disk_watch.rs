//! Notices when this node's disk has stopped answering, so that it is treated as one that gives errors.
//!
//! A read or write that hangs cannot be taken back. Whoever waits for it stops waiting, and further writes are
//! refused until it returns. Time is counted in ticks, so a pause of the whole node does not count.

use crate::Node;
use crate::session::Session;
use parking_lot::Mutex;
use std::cell::Cell;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tokio::sync::watch;

const TICK: Duration = Duration::from_secs(1);
/// The timeout doubles whenever the disk answers after all, so one that is only slow gets its work done.
const FIRST_TIMEOUT_TICKS: u64 = 30;
const MOST_DOUBLINGS: u32 = 5;

#[derive(Default)]
pub struct DiskWatch {
    calls: Mutex<Calls>,
    is_hung: watch::Sender<bool>,
}

#[derive(Default)]
struct Calls {
    ticks: u64,
    serial: u64,
    /// The tick at which each began, by its serial.
    under_way: BTreeMap<u64, u64>,
    doublings: u32,
}

impl Calls {
    fn begin(&mut self) -> u64 {
        self.serial += 1;
        self.under_way.insert(self.serial, self.ticks);
        self.serial
    }
}

impl DiskWatch {
    pub fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        self.time_steps(|_| call())
    }

    /// For work that may rightly take long. It calls its argument whenever the disk has answered.
    pub fn time_steps<T>(&self, work: impl FnOnce(&dyn Fn()) -> T) -> T {
        let serial = Cell::new(self.calls.lock().begin());
        let result = work(&|| {
            let mut calls = self.calls.lock();
            let answered = serial.replace(calls.begin());
            calls.under_way.remove(&answered);
        });
        self.calls.lock().under_way.remove(&serial.get());
        result
    }

    pub fn is_hung(&self) -> bool {
        *self.is_hung.borrow()
    }

    /// Returns once the disk is hung.
    pub async fn hung(&self) {
        let _ = self.is_hung.subscribe().wait_for(|is_hung| *is_hung).await;
    }

    fn tick(&self) {
        let mut calls = self.calls.lock();
        calls.ticks += 1;
        let waited = calls.under_way.values().next().map_or(0, |began| calls.ticks - began);
        let is_hung = waited >= FIRST_TIMEOUT_TICKS << calls.doublings;
        if is_hung == self.is_hung() {
            return;
        }
        self.is_hung.send_replace(is_hung);
        if is_hung {
            tracing::error!("the disk has not answered for {waited} s; checkpoints go elsewhere");
        } else {
            tracing::warn!("the disk answers again");
            calls.doublings = MOST_DOUBLINGS.min(calls.doublings + 1);
        }
    }
}

/// Never returns.
pub async fn keep_watching(node: Arc<Node>) {
    loop {
        tokio::time::sleep(TICK).await;
        node.disk.tick();
        if let Some(session) = node.session.lock().as_ref().filter(|_| node.disk.is_hung()) {
            session.post(Session::give_up_unloaded_threads);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_disk_that_answers_late_is_given_longer_the_next_time() {
        let disk = DiskWatch::default();
        let is_hung_after = |ticks| {
            (0..ticks).for_each(|_| disk.tick());
            disk.is_hung()
        };
        assert!(!is_hung_after(100));
        assert!(disk.time(|| is_hung_after(FIRST_TIMEOUT_TICKS)));
        assert!(!is_hung_after(1));
        assert!(!disk.time(|| is_hung_after(FIRST_TIMEOUT_TICKS)));
    }
}
