//! Tells a node that has come back with an old disk from one that has only restarted.
//!
//! A node reports how far its journal had got when it started, and how far it has got since. The leader
//! compares the first with the last that it heard from the boot before.
//!
//! Invariant: a disk is vouched for only if it has all that the leader has heard of. Writes from after the
//! last report are beyond that, so recovery never counts on this. It only guards `tidewater forget`.

use serde::{Deserialize, Serialize};

/// Holders are recorded anew soon after a restart, so older boots hardly matter.
const BOOTS_KEPT: usize = 16;

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalPosition {
    /// Rises with each new file, and wraps.
    pub file: u64,
    pub sectors: u64,
}

impl JournalPosition {
    pub fn covers(self, other: Self) -> bool {
        (self.file.wrapping_sub(other.file).cast_signed(), self.sectors) >= (0, other.sectors)
    }
}

/// A node's journal during one boot.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct JournalSpan {
    pub opened_at: JournalPosition,
    pub synced_to: JournalPosition,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct DiskHistory {
    /// The boots since the disk was last found old, the newest last.
    boots: Vec<u64>,
    synced_to: JournalPosition,
}

impl DiskHistory {
    /// Says whether that was news.
    pub fn hear(&mut self, boot: u64, span: JournalSpan) -> bool {
        let has_restarted = self.boots.last() != Some(&boot);
        if has_restarted {
            let kept = if span.opened_at.covers(self.synced_to) { BOOTS_KEPT - 1 } else { 0 };
            self.boots.drain(..self.boots.len().saturating_sub(kept));
            self.boots.push(boot);
        }
        std::mem::replace(&mut self.synced_to, span.synced_to) != span.synced_to || has_restarted
    }

    /// Whether the disk, in its present boot, still has what it took in another.
    pub fn has_writes_of(&self, boot: u64, present_boot: u64) -> bool {
        boot == present_boot
            || (self.boots.last() == Some(&present_boot) && self.boots.contains(&boot))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn span(from: u64, to: u64) -> JournalSpan {
        let [opened_at, synced_to] = [from, to].map(|sectors| JournalPosition { file: 0, sectors });
        JournalSpan { opened_at, synced_to }
    }

    #[test]
    fn a_disk_that_was_once_old_never_has_the_writes_from_before_that() {
        let mut history = DiskHistory::default();
        history.hear(1, span(0, 10));
        assert!(!history.has_writes_of(1, 2));
        history.hear(2, span(10, 20));
        assert!(history.has_writes_of(1, 2));
        history.hear(3, span(19, 30));
        history.hear(4, span(30, 40));
        assert_eq!([1, 2, 3].map(|boot| history.has_writes_of(boot, 4)), [false, false, true]);
    }
}
