//! Lends the gaps between a worker's bursts to neighbours that only compute.
//!
//! More is set aside for a bursty worker than it uses, because a neighbour that took the rest would
//! be on the cores whenever it woke. A neighbour that runs in the kernel's idle class gives its core
//! up at once, so it can have the rest. It is in that class only for as long as it still gets its own
//! share there: on a machine that others keep busy it would get nothing.

use crate::parameters::TOLERANCE;

/// How far a borrower may get ahead of its own share or fall behind it, in seconds of that share.
const MOST_LEAD_S: f64 = 0.3;
const MOST_LAG_S: f64 = 0.1;
/// One that fell behind makes that up, and stays in the usual class, for at least this long.
const REST_S: f64 = 1.0;

#[derive(Debug, Default)]
pub struct Loan {
    /// Its rate without any loan.
    pub own_cpus: f64,
    /// The part of that which it must get in either class.
    due_cpus: f64,
    /// The CPU seconds that it has had beyond its own share. Negative if it is behind.
    lead_s: f64,
    rest_s: f64,
    pub is_borrowing: bool,
}

impl Loan {
    pub fn observe(&mut self, elapsed_s: f64, used_s: f64) {
        let most_s = if self.is_borrowing { MOST_LEAD_S * self.due_cpus } else { 0.0 };
        // What it lacks in the usual class is not the loan's doing.
        let least_s = if self.is_borrowing { f64::NEG_INFINITY } else { self.lead_s.min(0.0) };
        self.lead_s = (self.lead_s + used_s - self.due_cpus * elapsed_s).min(most_s).max(least_s);
        self.rest_s = (self.rest_s - elapsed_s).max(0.0);
        if self.is_borrowing && self.lead_s < -MOST_LAG_S * self.due_cpus {
            self.rest_s = REST_S;
        }
    }

    /// Returns the worker's rate, from its own share and the gaps that it may have, if any.
    pub fn rate(&mut self, own_cpus: f64, due_cpus: f64, gaps: Option<f64>) -> f64 {
        let is_level = self.is_borrowing || self.lead_s >= -TOLERANCE * MOST_LAG_S * own_cpus;
        (self.own_cpus, self.due_cpus) = (own_cpus, due_cpus);
        self.is_borrowing = gaps.is_some() && is_level && self.rest_s == 0.0;
        let owed = (-self.lead_s / (REST_S / 2.0)).clamp(0.0, own_cpus / 4.0);
        own_cpus + gaps.filter(|_| self.is_borrowing).unwrap_or(owed)
    }
}
