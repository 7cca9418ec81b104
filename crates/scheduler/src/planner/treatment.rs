//! What a tenant has lately been served, beside what it was entitled to.

use crate::parameters::{READING_S, ratio, smooth};

/// The CPUs that a tenant has been entitled to and has been served, over the last few seconds.
#[derive(Clone, Copy, Debug, Default)]
pub struct Treatment {
    due_cpus: f64,
    served_cpus: f64,
    is_starved: bool,
}

impl Treatment {
    pub fn note(&mut self, due_cpus: f64, served_cpus: f64, elapsed_s: f64) {
        smooth(&mut self.due_cpus, due_cpus, elapsed_s, 2.0 * READING_S);
        smooth(&mut self.served_cpus, served_cpus, elapsed_s, 2.0 * READING_S);
        self.is_starved = served_cpus < due_cpus / 2.0;
    }

    pub fn is_starved(&self) -> bool {
        self.is_starved
    }

    /// The part of its due that it has gone without. It is negative if it has had more.
    pub fn shortfall(&self) -> f64 {
        ratio(self.due_cpus - self.served_cpus, self.due_cpus)
    }
}
