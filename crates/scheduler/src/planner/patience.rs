//! Decides when a tenant that could be shrunk should be, and when to call it off.
//!
//! Weights have already given the CPU to its owner, so waiting costs no fairness. It does count
//! towards the handover, though, and nobody knows how long a burst will last. So the first squeeze
//! is acted on after a small part of the time that the move will take. If it proves too short to
//! pay for the move, later squeezes of its size must outlast it before anything moves again.

use std::time::Duration;

/// The wait after a jump, as a part of the move's own time, and its bounds.
const WAIT_PART: f64 = 0.06;
const SHORTEST_WAIT: Duration = Duration::from_millis(250);
const LONGEST_WAIT: Duration = Duration::from_secs(2);
/// The wait when entitlement has only drifted.
const DRIFT_WAIT: Duration = Duration::from_secs(15);
/// A spike arrives job by job. It must stop deepening for this long, so that one plan serves it all.
const STOPPED_DEEPENING: Duration = Duration::from_millis(120);
/// A squeeze must be gone for this long to be over. One job may be ending as the next begins.
const OVER: Duration = Duration::from_millis(300);
/// A squeeze pays for the moves there and back if it lasts as long as they do, and this much more.
const PAYBACK: Duration = Duration::from_secs(5);
/// A short squeeze is remembered for this long.
const MEMORY: Duration = Duration::from_secs(180);
const LONGEST_RETRY: Duration = Duration::from_secs(30);

#[derive(Debug, Default)]
pub struct Patience {
    squeeze: Option<Squeeze>,
    burst: Option<Burst>,
}

/// What the planner sees of a tenant now.
#[derive(Clone, Copy, Debug)]
pub struct Sighting {
    /// Its steady entitlement.
    pub cpus: f64,
    /// How many machines it could leave.
    pub excess: usize,
    /// How long it would take to leave them.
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
    since: Duration,
    by_jump: bool,
    lowest_cpus: f64,
    depth: usize,
    deepened_at: Duration,
    move_time: Duration,
    easing_since: Option<Duration>,
    attempts: u32,
    retry_at: Duration,
}

/// A squeeze that was too short to pay for a move.
#[derive(Clone, Copy, Debug)]
struct Burst {
    ended_at: Duration,
    lasted: Duration,
    depth: usize,
}

impl Patience {
    pub fn observe(&mut self, now: Duration, seen: Sighting) -> Verdict {
        self.burst.take_if(|burst| now > burst.ended_at + MEMORY);
        // A squeeze that has been dealt with, or that crept up, says nothing about a new one.
        self.squeeze.take_if(|old| {
            let stale = old.attempts > 0 && now > old.since + old.payback() + old.move_time;
            let overtaken = seen.after_jump && seen.excess > 0 && (!old.by_jump || stale);
            (overtaken && seen.cpus < 0.9 * old.lowest_cpus) || (stale && seen.excess == 0)
        });
        if self.squeeze.is_none() && seen.excess > 0 {
            self.squeeze = Some(Squeeze::new(now, seen));
        }
        let Some(squeeze) = &mut self.squeeze else { return Verdict::Wait };
        squeeze.update(now, seen);
        match squeeze.easing_since {
            Some(eased_at) if now >= eased_at + OVER => self.end(eased_at),
            None if seen.excess > 0 && now >= squeeze.due_at(self.burst) => Verdict::Shrink,
            _ => Verdict::Wait,
        }
    }

    /// Notes that orders went out. If they leave work undone, it is retried ever less often.
    pub fn note_attempt(&mut self, now: Duration) {
        if let Some(squeeze) = &mut self.squeeze {
            let pause = SHORTEST_WAIT * (1 << squeeze.attempts.min(8));
            squeeze.retry_at = now + pause.min(LONGEST_RETRY);
            squeeze.attempts += 1;
        }
    }

    /// Whether the squeeze, if there is one, came all at once.
    pub fn is_sudden(&self) -> bool {
        self.squeeze.as_ref().is_some_and(|squeeze| squeeze.by_jump)
    }

    /// Whether a shrink may fall due at any moment.
    pub fn is_watching(&self, now: Duration) -> bool {
        self.squeeze.as_ref().is_some_and(|squeeze| {
            squeeze.by_jump && squeeze.attempts == 0 && now < squeeze.since + 2 * LONGEST_WAIT
        })
    }

    fn end(&mut self, ended_at: Duration) -> Verdict {
        let Some(squeeze) = self.squeeze.take() else { return Verdict::Wait };
        let lasted = ended_at - squeeze.since;
        if squeeze.by_jump && lasted < squeeze.payback() {
            let before = self.burst.filter(|burst| burst.resembles(&squeeze));
            self.burst = Some(Burst {
                ended_at,
                lasted: before.map_or(lasted, |burst| burst.lasted.max(lasted)),
                depth: before.map_or(squeeze.depth, |burst| burst.depth.max(squeeze.depth)),
            });
        }
        if squeeze.attempts > 0 { Verdict::CallOff } else { Verdict::Wait }
    }
}

impl Squeeze {
    fn new(now: Duration, seen: Sighting) -> Self {
        Self {
            since: now,
            by_jump: seen.after_jump,
            lowest_cpus: seen.cpus,
            depth: 0,
            deepened_at: now,
            move_time: Duration::ZERO,
            easing_since: None,
            attempts: 0,
            retry_at: now,
        }
    }

    fn update(&mut self, now: Duration, seen: Sighting) {
        if seen.excess > self.depth + self.depth / 10 {
            (self.depth, self.deepened_at) = (seen.excess, now);
        }
        self.move_time = self.move_time.max(seen.move_time);
        self.lowest_cpus = self.lowest_cpus.min(seen.cpus);
        // Once the tenant has been shrunk it has no excess, so only its entitlement can tell.
        let rebound = if seen.after_jump { 1.2 } else { 1.5 };
        let easing = match self.attempts {
            0 => seen.excess == 0,
            _ => seen.cpus > rebound * self.lowest_cpus,
        };
        self.easing_since = easing.then(|| self.easing_since.unwrap_or(now));
    }

    fn payback(&self) -> Duration {
        2 * self.move_time + PAYBACK
    }

    fn due_at(&self, burst: Option<Burst>) -> Duration {
        let usual = match self.by_jump {
            true => self.move_time.mul_f64(WAIT_PART).clamp(SHORTEST_WAIT, LONGEST_WAIT),
            false => DRIFT_WAIT.max(self.move_time),
        };
        let learned = burst
            .filter(|burst| burst.resembles(self))
            .map_or(Duration::ZERO, |burst| (burst.lasted.mul_f64(1.5) + OVER).min(self.payback()));
        let waited = self.since + usual.max(learned);
        waited.max(self.deepened_at + STOPPED_DEEPENING).max(self.retry_at)
    }
}

impl Burst {
    /// A much deeper squeeze has another cause, and should not wait on this one's account.
    fn resembles(&self, squeeze: &Squeeze) -> bool {
        2 * squeeze.depth <= 3 * self.depth
    }
}
