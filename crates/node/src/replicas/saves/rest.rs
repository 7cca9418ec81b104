//! Slows background checkpoints while holders keep refusing them, as when every disk is full.
//! Each try sends its pages again, and tries without a pause would take the links and the CPUs.

use std::time::{Duration, Instant};

/// This many failures in a row may be one holder's death, and others should be tried at once.
const FORGIVEN: u32 = 3;
const STEP: Duration = Duration::from_millis(250);
const LONGEST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Rest {
    failures: u32,
    until: Option<Instant>,
}

impl Rest {
    pub fn note(&mut self, now: Instant, has_failed: bool) {
        self.failures = if has_failed { self.failures.saturating_add(1) } else { 0 };
        self.until = Some(now + (STEP * self.failures.saturating_sub(FORGIVEN)).min(LONGEST));
    }

    pub fn is_on(&self, now: Instant) -> bool {
        self.until.is_some_and(|until| now < until)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_failures_in_a_row_bring_a_rest_and_one_success_ends_it() {
        let (mut rest, now) = (Rest::default(), Instant::now());
        (0..FORGIVEN).for_each(|_| rest.note(now, true));
        assert!(!rest.is_on(now));
        (0..100).for_each(|_| rest.note(now, true));
        assert!(rest.is_on(now + LONGEST / 2) && !rest.is_on(now + LONGEST));
        rest.note(now, false);
        assert!(!rest.is_on(now));
    }
}
