//! The most memory that a thread could need again after a crash.
//!
//! A restored thread goes back to its checkpoint, and takes again all that it has had since. So memory
//! that it frees stays counted against its quota until a checkpoint from after that is the one to go back to.
//!
//! Invariant: the threads' peaks fit in their quota together, so a recovery never needs more than was granted.

use serde::{Deserialize, Serialize};

/// The highest charge that a thread has given up since each of three points, of which the first is the oldest.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Peak {
    since_committed: u64,
    since_confirmed: u64,
    since_captured: u64,
}

impl Peak {
    pub fn bytes(self) -> u64 {
        self.since_committed
    }

    /// The thread has had this charge, or its replay is going to.
    pub fn note(&mut self, charge_bytes: u64) {
        let Self { since_committed, since_confirmed, since_captured } = self;
        for bytes in [since_committed, since_confirmed, since_captured] {
            *bytes = charge_bytes.max(*bytes);
        }
    }

    /// A checkpoint has been captured, with no replay ahead of it.
    pub fn capture(&mut self) {
        self.since_captured = 0;
    }

    /// The newest capture is safe.
    pub fn confirm(&mut self) {
        self.since_confirmed = self.since_captured;
    }

    /// No crash can take the thread back before the checkpoint that was last confirmed.
    pub fn commit(&mut self) {
        self.since_committed = self.since_confirmed;
    }

    /// Whether it takes another capture to bring the peak down to `charge_bytes`.
    pub fn needs_capture(self, charge_bytes: u64, is_saving: bool) -> bool {
        (if is_saving { self.since_captured } else { self.since_confirmed }) > charge_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn freed_memory_counts_until_a_later_checkpoint_is_committed() {
        let mut peak = Peak::default();
        peak.note(50);
        assert!(peak.needs_capture(1, true));
        peak.capture();
        assert!(!peak.needs_capture(1, true) && peak.needs_capture(1, false));
        peak.note(20);
        peak.commit();
        assert_eq!(peak.bytes(), 50);
        peak.confirm();
        assert_eq!(peak.bytes(), 50);
        peak.commit();
        assert_eq!(peak.bytes(), 20);
    }
}
