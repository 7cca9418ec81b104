//! Tells a disk that keeps losing copies from one that has been damaged once.
//!
//! One accident may cost many threads their copies, and be found out slowly. So only the loss of a copy
//! that replaced a lost one counts as a new accident.

use std::collections::BTreeSet;
use std::time::{Duration, Instant};
use tidewater_model::ThreadKey;

const TOO_MANY_REPEATS: u32 = 2;
/// A disk that is passed over loses nothing, so it is tried afresh after this long.
const FORGIVEN_AFTER: Duration = Duration::from_secs(3600);

#[derive(Debug)]
pub struct Losses<K = ThreadKey> {
    /// The copies that were lost since the last repeat.
    lost: BTreeSet<K>,
    repeats: u32,
    last_at: Option<Instant>,
}

impl<K> Default for Losses<K> {
    fn default() -> Self {
        Self { lost: BTreeSet::new(), repeats: 0, last_at: None }
    }
}

impl<K: Copy + Ord> Losses<K> {
    pub fn note(&mut self, key: K, now: Instant) {
        if !self.is_any_recent(now) {
            *self = Self::default();
        }
        if !self.lost.insert(key) {
            (self.lost, self.repeats) = ([key].into(), self.repeats.saturating_add(1));
        }
        self.last_at = Some(now);
    }

    pub fn keep_coming(&self, now: Instant) -> bool {
        self.repeats >= TOO_MANY_REPEATS && self.is_any_recent(now)
    }

    fn is_any_recent(&self, now: Instant) -> bool {
        self.last_at.is_some_and(|at| now < at + FORGIVEN_AFTER)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{JobId, ThreadId};

    #[test]
    fn only_a_disk_that_loses_fresh_copies_again_and_again_is_failing() {
        let (mut losses, now) = (Losses::default(), Instant::now());
        for accident in 0..=TOO_MANY_REPEATS {
            (0..100)
                .for_each(|it| losses.note(ThreadKey { job: JobId(1), thread: ThreadId(it) }, now));
            assert_eq!(losses.keep_coming(now), accident == TOO_MANY_REPEATS);
        }
        assert!(!losses.keep_coming(now + FORGIVEN_AFTER));
    }
}
