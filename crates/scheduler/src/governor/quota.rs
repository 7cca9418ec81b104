//! Notices a limit on the node's CPU time, which holds although processors stand idle.
//!
//! The cgroup that sets it may be out of the node's sight, so a quota is also known by its effect:
//! threads wait beside idle processors. It stops the node and all its workers alike, whatever their
//! rates. So shares hold only if no more is handed out than it allows.

use super::Headroom;
use crate::parameters::{HORIZON_S, READING_S, TOLERANCE, smooth};

/// The node's main thread goes ahead of any runner. If it waits this long on average beside idle
/// processors, a quota is holding it back.
const LONG_WAIT_S: f64 = 0.0002;
/// Workers that are denied this part of their due have run into the quota.
const DENIED_PART: f64 = TOLERANCE / 16.0;
/// A quota that was not reached may be only a little higher, so this much more is tried for each
/// second since it last was.
const STEP: f64 = TOLERANCE / 16.0;
/// The most of a quota that is left unused. Bursts run into it however little is handed out.
const MOST_SLACK: f64 = 0.03;
/// A quota that proved false needs this many more signs to be believed again.
const DOUBT: f64 = 4.0;

#[derive(Debug, Default)]
pub struct Quota {
    /// How many readings have lately shown it. One alone may be chance.
    signs: f64,
    /// For how much longer it is believed in, if it does not show again.
    life_s: f64,
    /// What the node and its workers have been seen to use together, and the node's part lately.
    cpus: f64,
    own_cpus: f64,
    /// How long ago the workers last ran into it.
    unreached_s: f64,
    /// Whether the last reading spoke against it.
    is_in_doubt: bool,
}

/// What happened between two readings of the machine's headroom.
pub struct Reading {
    pub elapsed_s: f64,
    /// The CPUs that the workers could have, were due and used.
    pub capacity_cpus: f64,
    pub due_cpus: f64,
    pub used_cpus: f64,
    /// Whether more than one thread wanted to run at once.
    pub is_shared: bool,
    /// By how much each counter grew.
    pub grown: Headroom,
}

impl Quota {
    pub fn holds(&self) -> bool {
        self.life_s > 0.0
    }

    pub fn age(&mut self, elapsed_s: f64) {
        smooth(&mut self.signs, 0.0, elapsed_s, 3.0 * READING_S);
        self.life_s = (self.life_s - elapsed_s).max(0.0);
    }

    /// Returns the CPUs that a quota leaves for the workers, if there is one.
    pub fn observe(&mut self, reading: &Reading) -> Option<f64> {
        let &Reading { elapsed_s, capacity_cpus, due_cpus, used_cpus, is_shared, grown } = reading;
        let own_cpus = grown.own_time.as_secs_f64() / elapsed_s;
        let (all_cpus, denied_cpus) = (own_cpus + used_cpus, reading.denied_cpus());
        let is_denied = denied_cpus > DENIED_PART * due_cpus;
        let is_starved = denied_cpus > TOLERANCE / 2.0 * due_cpus;
        // A quota stops nobody who is well below it. So it has been lowered, or it never was one.
        // But one reading may hold both a burst that ran into it and a lull.
        let is_denied_below =
            self.holds() && is_starved && all_cpus < (1.0 - TOLERANCE) * self.cpus;
        if std::mem::replace(&mut self.is_in_doubt, is_denied_below) && is_denied_below {
            *self = Self { signs: -DOUBT, ..Self::default() };
        }
        if !self.holds() {
            (self.cpus, self.own_cpus) = (all_cpus, own_cpus);
        }
        let most_cpus = self.cpus.max(all_cpus);
        smooth(&mut self.cpus, most_cpus, elapsed_s, READING_S / 2.0);
        smooth(&mut self.own_cpus, own_cpus, elapsed_s, READING_S / 3.0);
        // Strangers that come in bursts cause such waits too. A lone thread has no share that handing
        // out less could protect, and would only be moved from one such node to the next.
        let is_suspected = is_shared && is_denied && reading.has_waits_beside_idle_processors();
        if grown.throttlings > 0 || is_suspected {
            self.signs += 1.0;
            if self.signs > 1.5 || grown.throttlings > 0 {
                self.life_s = HORIZON_S;
            }
        }

        // A burst on a node that is far from full says little of the quota's size.
        let is_full = due_cpus > (1.0 - 2.0 * TOLERANCE) * capacity_cpus;
        let is_reached = is_starved || (is_denied && is_full);
        self.unreached_s = if is_reached { 0.0 } else { self.unreached_s + elapsed_s };
        let cpus = match is_reached {
            // It backs off by more than it overshot, so as to stay below the quota most of the time.
            true => capacity_cpus - 3.0 * denied_cpus,
            false => capacity_cpus * (1.0 + STEP * self.unreached_s),
        };
        self.holds().then(|| cpus.max((1.0 - MOST_SLACK) * self.cpus - self.own_cpus))
    }
}

impl Reading {
    /// What the workers lacked by the kernel's word, and not only by their own.
    fn denied_cpus(&self) -> f64 {
        let queued_cpus = self.grown.workers_queued.as_secs_f64() / self.elapsed_s;
        let short_cpus = self.due_cpus - self.used_cpus;
        // A busy host also keeps threads waiting beside idle processors, but handing out less is no help.
        let stolen_cpus = self.grown.stolen_time.as_secs_f64() / self.elapsed_s;
        match self.grown.throttlings {
            0 => short_cpus.min(queued_cpus) - stolen_cpus,
            _ => short_cpus,
        }
    }

    fn has_waits_beside_idle_processors(&self) -> bool {
        self.grown.own_queued.as_secs_f64() > LONG_WAIT_S * self.grown.own_turns as f64
            && self.grown.idle_time.as_secs_f64() > self.elapsed_s / 2.0
    }
}
