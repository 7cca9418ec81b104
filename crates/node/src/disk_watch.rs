//! Notices when this node's disk has stopped answering, so that it is treated as one that gives errors.
//!
//! A write that hangs cannot be taken back. Whoever waits for it stops waiting, and further writes are
//! refused until it returns. Time is counted in ticks, so a pause of the whole node does not count.

use crate::Node;
use parking_lot::Mutex;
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
    writes: Mutex<Writes>,
    is_hung: watch::Sender<bool>,
}

#[derive(Default)]
struct Writes {
    ticks: u64,
    serial: u64,
    /// The tick at which each began, by its serial.
    under_way: BTreeMap<u64, u64>,
    doublings: u32,
}

impl DiskWatch {
    pub fn time<T>(&self, write: impl FnOnce() -> T) -> T {
        let serial = {
            let Writes { ticks, serial, under_way, .. } = &mut *self.writes.lock();
            *serial += 1;
            under_way.insert(*serial, *ticks);
            *serial
        };
        let result = write();
        self.writes.lock().under_way.remove(&serial);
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
        let mut writes = self.writes.lock();
        writes.ticks += 1;
        let waited = writes.under_way.values().next().map_or(0, |began| writes.ticks - began);
        let is_hung = waited >= FIRST_TIMEOUT_TICKS << writes.doublings;
        if is_hung == self.is_hung() {
            return;
        }
        self.is_hung.send_replace(is_hung);
        if is_hung {
            tracing::error!("the disk has not answered for {waited} s; checkpoints go elsewhere");
        } else {
            tracing::warn!("the disk answers again");
            writes.doublings = MOST_DOUBLINGS.min(writes.doublings + 1);
        }
    }
}

/// Never returns.
pub async fn keep_watching(node: Arc<Node>) {
    loop {
        tokio::time::sleep(TICK).await;
        node.disk.tick();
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
