//! Decides when a tenant has been short for long enough that its threads should move.
//!
//! The shortfall is summed over time, so a large one is acted on in a second or so, and a small one
//! only if it lasts. Attempts that do not end it come ever less often.

use std::time::Duration;

/// A shortfall of this part of a share is lived with.
pub const BEARABLE: f64 = 0.04;
/// Moves are ordered once the shortfall beyond that adds up to this many seconds of the share.
const TRIGGER_S: f64 = 0.15;
/// No shortfall counts as more than this, so that none is acted on within about a second.
const MOST_COUNTED: f64 = 0.12;
/// Shortfalls that come and go are averaged over this time.
const CHRONIC_S: f64 = 15.0;
/// A large tenant is not spread until its entitlement has stopped rising by this factor.
const RISE: f64 = 1.15;
const HIGH_S: f64 = 5.0;
const STOPPED_RISING: Duration = Duration::from_millis(500);
/// A growth is planned afresh if the tenant comes to be due this many times what it was for.
const OUTGROWN: f64 = 1.25;
/// The pause between one attempt and the next doubles while the shortfall lasts.
const SHORTEST_PAUSE: Duration = Duration::from_secs(1);
const LONGEST_PAUSE: Duration = Duration::from_secs(16);
/// It also lasts until the tenant has had this much CPU for each thread that moved: ten times what a
/// move takes from it. Or a backlog that wanders among thousands of threads would be chased for ever.
const REST_CPU_S: f64 = 0.004;

#[derive(Debug, Default)]
pub struct Pressure {
    summed_s: f64,
    /// The CPUs that it has lacked and been entitled to, on average, in the lulls of others too.
    mean_lack: f64,
    mean_entitled: f64,
    /// Its threads were left uneven, as when a shrink is called off halfway.
    pub uneven: bool,
    /// Since when it has had far more than its share.
    pub glutted_since: Option<Duration>,
    /// Its entitlement when that last rose by much, fading as it falls, and when that was.
    risen: (f64, Duration),
    /// The CPUs that the moves under way are to bring it.
    pub growing_to: Option<f64>,
    outgrown_since: Option<Duration>,
    pub attempts: u32,
    next_attempt: Duration,
    rested_at: Duration,
}

impl Pressure {
    pub fn note_unevenness(&mut self) {
        let Self { summed_s, risen, rested_at, .. } = *self;
        *self = Self { uneven: true, summed_s, risen, rested_at, ..Self::default() };
    }

    /// A node has come or gone, so attempts that came to nothing before say nothing now.
    pub fn start_afresh(&mut self) {
        (self.attempts, self.next_attempt, self.rested_at) = Default::default();
    }

    pub fn add(&mut self, elapsed: Duration, shortfall: f64, lack: f64, entitled: f64) {
        let elapsed_s = elapsed.as_secs_f64();
        let counted = if self.uneven { MOST_COUNTED } else { shortfall - BEARABLE };
        let counted = if counted < 0.0 { 3.0 * counted } else { counted };
        self.summed_s += counted.clamp(-MOST_COUNTED, MOST_COUNTED) * elapsed_s;
        self.summed_s = self.summed_s.clamp(0.0, TRIGGER_S);
        let blend = 1.0 - (-elapsed_s / CHRONIC_S).exp();
        self.mean_lack += blend * (lack - self.mean_lack);
        self.mean_entitled += blend * (entitled - self.mean_entitled);
    }

    pub fn is_acute(&self) -> bool {
        self.summed_s >= TRIGGER_S
    }

    /// Whether it keeps going short for moments, as it does now. A shortfall that looks like lasting
    /// is left to prove it.
    pub fn is_chronic(&self, lack: f64, entitled: f64, is_shrunk: bool) -> bool {
        self.mean_lack > BEARABLE * self.mean_entitled.max(entitled / 2.0)
            && lack > self.mean_lack.max(2.0 * BEARABLE * entitled)
            && self.summed_s < TRIGGER_S / 2.0
            && (!is_shrunk || self.mean_lack > 2.0 * BEARABLE * entitled)
    }

    /// A spike ends job by job, and one plan should serve it all.
    pub fn is_rising(&self, now: Duration) -> bool {
        now < self.risen.1 + STOPPED_RISING
    }

    pub fn watch_for_a_rise(&mut self, now: Duration, elapsed: Duration, entitled: f64) {
        let (high, at) = &mut self.risen;
        if entitled > RISE * *high {
            (*high, *at) = (entitled, now);
        }
        *high -= (*high - entitled).max(0.0) * (1.0 - (-elapsed.as_secs_f64() / HIGH_S).exp());
    }

    /// Whether the growth under way has for a while been too small for what it is now due.
    pub fn is_outgrown(&mut self, now: Duration, moving: bool, cpus: f64) -> bool {
        self.growing_to.take_if(|_| !moving);
        let outgrown = self.growing_to.is_some_and(|goal| cpus > OUTGROWN * goal);
        self.outgrown_since = outgrown.then(|| self.outgrown_since.unwrap_or(now));
        self.outgrown_since.is_some_and(|since| now >= since + SHORTEST_PAUSE)
    }

    pub fn may_attempt(&mut self, now: Duration, after_jump: bool) -> bool {
        if after_jump {
            self.next_attempt = self.next_attempt.min(now + SHORTEST_PAUSE);
        }
        if after_jump || now > self.next_attempt + LONGEST_PAUSE {
            self.attempts = 0;
        }
        now >= self.next_attempt && (after_jump || now >= self.rested_at)
    }

    pub fn note_moves(&mut self, now: Duration, threads: u64, cpus: f64) {
        let rest_s = (threads as f64 * REST_CPU_S / cpus).min(LONGEST_PAUSE.as_secs_f64());
        self.rested_at = now + Duration::from_secs_f64(rest_s);
    }

    pub fn note_attempt(&mut self, now: Duration) {
        let pause = (SHORTEST_PAUSE * (1 << self.attempts.min(8))).min(LONGEST_PAUSE);
        (self.attempts, self.next_attempt) = (self.attempts + 1, now + pause);
        (self.summed_s, self.mean_lack, self.uneven) = (0.0, self.mean_lack / 2.0, false);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_tenant_rests_for_what_its_moves_cost_it_unless_the_cluster_changes() {
        let rested = |cpus, after_jump, change: fn(&mut Pressure)| {
            let mut pressure = Pressure::default();
            pressure.note_moves(Duration::ZERO, 500, cpus);
            change(&mut pressure);
            pressure.may_attempt(Duration::from_secs(5), after_jump)
        };
        assert!(rested(2.0, false, |_| ()));
        assert!(!rested(0.2, false, |_| ()));
        assert!(!rested(0.2, false, Pressure::note_unevenness));
        assert!(rested(0.2, false, Pressure::start_afresh));
        assert!(rested(0.2, true, |_| ()));
    }
}
