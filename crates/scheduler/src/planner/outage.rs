//! Keeps the demand of a coupled job through a fault, so that its tenant is owed what the fault costs it.
//!
//! While one rank is lost or catches up, the others wait, and seem to want nothing. So the job counts as wanting what it had
//! shown before, until it shows that again. The tenant is repaid as for any other lag, if it wants more than its share.

use crate::parameters::{MEMORY_S, READING_S, TOLERANCE, smooth};

#[derive(Debug, Default)]
pub struct Outage {
    usual_demand: f64,
    /// When a rank was last missing, unless the job has recovered since.
    struck_at_s: Option<f64>,
}

impl Outage {
    /// Takes the demand that the job shows, and returns that for which it can be owed CPU.
    pub fn follow(&mut self, now_s: f64, elapsed_s: f64, shown: f64, lacks_a_rank: bool) -> f64 {
        let is_back = shown >= (1.0 - TOLERANCE) * self.usual_demand;
        // It may have come to want less meanwhile.
        let longest_s = if is_back { READING_S } else { MEMORY_S };
        self.struck_at_s = match lacks_a_rank {
            true => Some(now_s),
            false => self.struck_at_s.filter(|at_s| now_s < at_s + longest_s),
        };
        if self.struck_at_s.is_some() {
            return shown.max(self.usual_demand);
        }
        // A node is not known to be silent for a second or so, and its job has stood still by then.
        let memory_s = if shown > self.usual_demand { READING_S } else { MEMORY_S };
        smooth(&mut self.usual_demand, shown, elapsed_s, memory_s);
        shown
    }
}
