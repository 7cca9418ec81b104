//! Decides when a tenant that could be shrunk should be, and when to call it off.
//!
//! Weights have already given the CPU to its owner, so waiting costs no fairness. It does count
//! towards the handover, though, and nobody knows how long a burst will last. So the first squeeze
//! is acted on after a small part of the time that the move will take. If it proves too short to
//! pay for the move, later squeezes of its depth must outlast it before anything moves again.

use std::time::Duration;

/// The wait after a jump, as a part of the move's own time, and its bounds.
const WAIT_PART: f64 = 0.06;
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The wait when entitlement has only drifted.
const DRIFT_WAIT: Duration = Duration::from_secs(15);
/// A spike arrives job by job. It must stop deepening for this long, so that one plan serves it all.
const STOPPED_DEEPENING: Duration = Duration::from_millis(120);
/// Until orders are out, a fall of this many machines counts as deepening, however small a part it is.
const ARRIVING_MACHINES: f64 = 2.0;
/// Once orders are out, a slightly deeper squeeze must last this long before they are replaced.
const PROVED_DEEPER: Duration = Duration::from_secs(3);
/// A squeeze must be gone for this long to be over. One job may be ending as the next begins.
const OVER: Duration = Duration::from_millis(300);
/// A squeeze pays for the moves there and back if it lasts as long as they do, and this much more.
/// A tenant goes short for over a second before it grows back, which must be a small part of that.
const PAYBACK: Duration = Duration::from_secs(25);
/// A tenant may be on many machines for good reason: the CPUs left to it are scattered. So a squeeze
/// begins only if its entitlement falls at once to this part of its recent low,
const SUDDEN_FALL: f64 = 0.88;
/// or is less than this part of the nodes that it is on.
const SPARSE: f64 = 0.65;
const SMOOTH_S: f64 = 1.0;
const RECENT_S: f64 = 3.0;
const LOW_S: f64 = 10.0;
/// A squeeze that goes below this part of a burst's low has another cause.
const DEEPER: f64 = 0.8;
/// A short squeeze is remembered for this long.
const MEMORY: Duration = Duration::from_secs(180);
const LONGEST_RETRY: Duration = Duration::from_secs(30);
/// Changes are judged as parts of a tenant, but of no more than this many machines. On a large
/// cluster a spike may take scores of them, and yet only a tenth of what the borrower has.
const MOST_MACHINES_AT_STAKE: f64 = 64.0;

#[derive(Debug, Default)]
pub struct Patience {
    /// The entitlement of the last second or so, and the most and least that this has been lately.
    smooth_cpus: f64,
    recent_cpus: f64,
    low_cpus: f64,
    observed_at: Duration,
    /// The entitlement for which it was last spread out.
    grown_for_cpus: Option<f64>,
    /// The entitlement for which it was shrunk at a stroke, until that rebounds.
    shrunk_for_cpus: Option<f64>,
    /// When it was last so.
    shrunk_at: Option<Duration>,
    squeeze: Option<Squeeze>,
    burst: Option<Burst>,
}

/// The most CPUs of which a change is taken as a part.
#[derive(Clone, Copy, Debug)]
struct Scale(f64);

impl Scale {
    fn times(self, factor: f64, cpus: f64) -> f64 {
        factor * cpus.min(self.0) + (cpus - self.0).max(0.0)
    }
}

/// What the planner sees of a tenant now.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Its steady entitlement.
    pub cpus: f64,
    /// The CPUs of the nodes that it is on.
    pub node_cpus: f64,
    /// Those of a usual machine.
    pub machine_cpus: f64,
    /// Its own call on the cluster has just changed by a lot.
    pub woke: bool,
    /// It is on far more machines than it needs, and another tenant is looking for some to keep.
    pub in_the_way: bool,
    /// Whether it could leave any machine.
    pub loose: bool,
    /// How long that would take.
    pub move_time: Duration,
    /// Somebody's call on the cluster has just changed by a lot.
    pub after_jump: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Verdict {
    Wait,
    Shrink,
    /// The squeeze that it was being shrunk for is over.
    CallOff,
}

/// A time during which the tenant's entitlement is down.
#[derive(Debug)]
struct Squeeze {
    scale: Scale,
    since: Duration,
    sudden: bool,
    /// Nobody took anything from it. It is only in the way of a tenant that is shrinking.
    is_own: bool,
    cpus_before: f64,
    /// The entitlement when it last fell by much, and when that was.
    cpus: f64,
    deepened_at: Duration,
    move_time: Duration,
    easing_since: Option<Duration>,
    /// It has had a good part of its fall back, which is more than small jobs coming and going.
    rebounded: bool,
    attempts: u32,
    /// The entitlement for which orders last went out.
    acted_on_cpus: f64,
    retry_at: Duration,
}

/// The longest and the deepest of the recent squeezes that were too short to pay for a move.
#[derive(Clone, Copy, Debug)]
struct Burst {
    ended_at: Duration,
    lasted: Duration,
    /// What it left the tenant.
    cpus: f64,
}

impl Patience {
    pub fn observe(&mut self, now: Duration, seen: Sighting) -> Verdict {
        self.burst.take_if(|burst| now > burst.ended_at + MEMORY);
        let elapsed_s = now.saturating_sub(self.observed_at).as_secs_f64();
        let fade = |from: f64, to: f64, over_s: f64| to + (from - to) * (-elapsed_s / over_s).exp();
        self.smooth_cpus = fade(self.smooth_cpus, seen.cpus, SMOOTH_S);
        self.recent_cpus = fade(self.recent_cpus, self.smooth_cpus, RECENT_S).max(self.smooth_cpus);
        self.low_cpus = match seen.woke {
            true => seen.cpus,
            false => fade(self.low_cpus, self.smooth_cpus, LOW_S).min(self.smooth_cpus),
        };
        self.observed_at = now;

        let scale = Scale(MOST_MACHINES_AT_STAKE * seen.machine_cpus);
        if self.is_shrunk() {
            self.shrunk_at = Some(now);
        }
        self.shrunk_for_cpus.take_if(|cpus| seen.cpus > scale.times(1.25, *cpus));
        self.grown_for_cpus.take_if(|cpus| seen.cpus < SPARSE * *cpus);
        let sparse = seen.cpus < SPARSE * seen.node_cpus && self.grown_for_cpus.is_none();
        // A neighbour whose next job follows its last only takes back what it had a moment ago.
        let fell = seen.after_jump && seen.cpus < scale.times(SUDDEN_FALL, self.low_cpus);
        let sudden = fell || ((sparse || seen.in_the_way) && seen.woke);
        self.squeeze.take_if(|old| {
            let paid_for = now > old.deepened_at + old.payback() + old.move_time;
            let overtaken = sudden && old.deepens(seen) && (paid_for || !old.sudden);
            overtaken || (paid_for && !seen.loose) || (old.is_own && old.attempts > 0)
        });

        if self.squeeze.is_none() && seen.loose && (sudden || sparse) {
            let before = if fell { self.recent_cpus } else { seen.node_cpus };
            self.squeeze = Some(Squeeze {
                is_own: sudden && !fell && !sparse,
                ..Squeeze::new(now, scale, seen.cpus, before, sudden)
            });
        }
        let Some(squeeze) = &mut self.squeeze else { return Verdict::Wait };
        squeeze.update(now, seen);
        match squeeze.easing_since {
            Some(eased_at) if now >= eased_at + OVER => self.end(eased_at),
            None if seen.loose && now >= squeeze.due_at(self.burst) => Verdict::Shrink,
            _ => Verdict::Wait,
        }
    }

    /// Notes that orders went out. If they leave work undone, it is retried ever less often.
    pub fn note_attempt(&mut self, now: Duration) {
        if let Some(squeeze) = &mut self.squeeze {
            let pause = SHORTEST_WAIT * (1 << squeeze.attempts.min(8));
            squeeze.retry_at = now + pause.min(LONGEST_RETRY);
            (squeeze.attempts, squeeze.acted_on_cpus) = (squeeze.attempts + 1, squeeze.cpus);
            self.shrunk_for_cpus = (squeeze.sudden && !squeeze.is_own).then_some(squeeze.cpus);
        }
    }

    /// Notes that the tenant was spread because it needed to be, which no shrink should undo.
    pub fn note_growth(&mut self, cpus: f64) {
        self.grown_for_cpus = Some(cpus);
        if let Some(squeeze) =
            self.squeeze.as_mut().filter(|it| cpus < it.scale.times(1.25, it.cpus))
        {
            squeeze.retry_at = Duration::MAX;
        }
    }

    /// Others' bursts have left the tenant short, although it has yet to be shrunk for one.
    pub fn expect_bursts(&mut self, now: Duration) {
        // Its low is still that of a spike, and the next spike must not be waited out as a burst.
        if self.was_just_shrunk(now) {
            return;
        }
        self.burst.get_or_insert(Burst { ended_at: now, lasted: PAYBACK / 4, cpus: self.low_cpus });
    }

    /// How long the squeeze has been borne, and why, for the log.
    pub fn describe_wait(&self, now: Duration) -> String {
        let Some(squeeze) = &self.squeeze else { return String::new() };
        let waited_s = (now - squeeze.since).as_secs_f64();
        match self.burst.filter(|burst| burst.resembles(squeeze)) {
            Some(burst) => format!(
                "after {waited_s:.1} s, since a fall to {:.1} CPUs was once over in {:.1} s",
                burst.cpus,
                burst.lasted.as_secs_f64()
            ),
            None => format!("after {waited_s:.1} s"),
        }
    }

    /// Whether it was shrunk for an owner who is still there.
    pub fn is_shrunk(&self) -> bool {
        self.shrunk_for_cpus.is_some()
    }

    pub fn was_just_shrunk(&self, now: Duration) -> bool {
        self.shrunk_at.is_some_and(|at| (now - at).as_secs_f64() < LOW_S)
    }

    /// Whether it is waiting to be shrunk, or has been.
    pub fn is_squeezed(&self) -> bool {
        self.squeeze.is_some() || self.is_shrunk()
    }

    /// The same, but for another's sake.
    pub fn is_yielding(&self) -> bool {
        self.squeeze.as_ref().is_some_and(|squeeze| !squeeze.is_own) || self.is_shrunk()
    }

    pub fn remembers_a_burst(&self) -> bool {
        self.burst.is_some()
    }

    /// Whether the squeeze, if there is one, came all at once.
    pub fn is_sudden(&self) -> bool {
        self.squeeze.as_ref().is_some_and(|squeeze| squeeze.sudden)
    }

    /// Whether a shrink may fall due at any moment.
    pub fn is_watching(&self, now: Duration) -> bool {
        self.squeeze.as_ref().is_some_and(|squeeze| {
            squeeze.sudden && squeeze.attempts == 0 && now < squeeze.since + 2 * LONGEST_WAIT
        })
    }

    fn end(&mut self, ended_at: Duration) -> Verdict {
        let Some(squeeze) = self.squeeze.take() else { return Verdict::Wait };
        let lasted = ended_at.saturating_sub(squeeze.deepened_at);
        if squeeze.sudden && squeeze.rebounded && lasted < squeeze.payback() {
            let before = self.burst.filter(|burst| burst.resembles(&squeeze));
            self.burst = Some(Burst {
                ended_at,
                lasted: before.map_or(lasted, |burst| burst.lasted.max(lasted)),
                cpus: before.map_or(squeeze.cpus, |burst| burst.cpus.min(squeeze.cpus)),
            });
        }
        if squeeze.attempts > 0 { Verdict::CallOff } else { Verdict::Wait }
    }
}

impl Squeeze {
    fn new(now: Duration, scale: Scale, cpus: f64, cpus_before: f64, sudden: bool) -> Self {
        Self {
            scale,
            since: now,
            sudden,
            is_own: false,
            cpus_before,
            cpus,
            deepened_at: now,
            move_time: Duration::ZERO,
            easing_since: None,
            rebounded: false,
            attempts: 0,
            acted_on_cpus: cpus,
            retry_at: now,
        }
    }

    fn deepens(&self, seen: Sighting) -> bool {
        seen.loose && seen.cpus < self.scale.times(0.9, self.cpus)
    }

    fn update(&mut self, now: Duration, seen: Sighting) {
        let is_arriving = self.attempts == 0
            && seen.loose
            && seen.cpus < self.cpus - ARRIVING_MACHINES * seen.machine_cpus;
        if self.deepens(seen) || is_arriving {
            (self.cpus, self.deepened_at, self.retry_at) = (seen.cpus, now, now);
        }
        self.move_time = self.move_time.max(seen.move_time);
        // A tenant that has been shrunk is no longer loose, so only its entitlement can tell.
        let rebound = if seen.after_jump { 1.25 } else { 1.5 };
        self.rebounded = seen.cpus
            > self.scale.times(rebound, self.cpus).max(self.cpus + self.fall_cpus() / 3.0);
        let easing = self.rebounded || (self.attempts == 0 && !seen.loose);
        self.easing_since = easing.then(|| self.easing_since.unwrap_or(now));
    }

    fn fall_cpus(&self) -> f64 {
        self.cpus_before - self.cpus
    }

    fn payback(&self) -> Duration {
        2 * self.move_time + PAYBACK
    }

    fn due_at(&self, burst: Option<Burst>) -> Duration {
        let usual = match self.sudden {
            true => self.move_time.mul_f64(WAIT_PART).clamp(SHORTEST_WAIT, LONGEST_WAIT),
            false => DRIFT_WAIT.max(self.move_time),
        };
        let steady_for = match burst.filter(|burst| burst.resembles(self)) {
            Some(burst) => (2 * burst.lasted + OVER).min(self.payback()),
            None if self.attempts > 0
                && self.cpus > self.scale.times(DEEPER, self.acted_on_cpus) =>
            {
                PROVED_DEEPER
            }
            None => STOPPED_DEEPENING,
        };
        (self.since + usual).max(self.deepened_at + steady_for).max(self.retry_at)
    }
}

impl Burst {
    /// A much deeper squeeze has another cause, and should not wait on this one's account.
    fn resembles(&self, squeeze: &Squeeze) -> bool {
        squeeze.cpus >= squeeze.scale.times(DEEPER, self.cpus)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const STEP: Duration = Duration::from_millis(100);

    /// Gives a tenant on 24 CPUs this entitlement for a minute. Says when it was told to shrink.
    fn minute(patience: &mut Patience, nth: u32, cpus: f64) -> Option<Duration> {
        let mut told = None;
        for step in 0..600 {
            let (now, shrunk) = (STEP * (600 * nth + step), told.is_some());
            let seen = Sighting {
                cpus,
                node_cpus: if shrunk { cpus } else { 24.0 },
                machine_cpus: 1.5,
                woke: nth == 0 && step == 0,
                in_the_way: false,
                loose: cpus < 12.0 && !shrunk,
                move_time: Duration::from_secs(4),
                after_jump: step < 10,
            };
            if patience.observe(now, seen) == Verdict::Shrink {
                patience.note_attempt(now);
                told = Some(STEP * step);
            }
            // It grows back among small tenants that come and go.
            if nth == 2 && step == 8 {
                patience.expect_bursts(now);
            }
        }
        told
    }

    #[test]
    fn a_second_spike_is_met_as_promptly_as_the_first() {
        let mut patience = Patience::default();
        let minutes = (0..).zip([19.0, 8.5, 19.0, 8.5]);
        let told = Vec::from_iter(minutes.map(|(nth, cpus)| minute(&mut patience, nth, cpus)));
        assert_eq!(told, [None, Some(3 * STEP), None, Some(3 * STEP)]);
    }
}
