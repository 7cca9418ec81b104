//! The governor's step on a node whose [arbiter](crate::Arbiter) keeps the shares.
//!
//! Rates are then only for reports, and for the cases in which grants cannot keep a share.

use super::{Governor, OVERRUN_S};
use crate::Excess;
use std::collections::BTreeMap;
use tidewater_model::JobId;

impl Governor {
    /// Says whether the arbiter still has the node's cores to divide.
    pub fn set_arbitrated(&mut self, is_arbitrated: bool) {
        self.has_arbiter = is_arbitrated;
    }

    /// Says what workers have taken beyond their grants, since the last step.
    pub fn note_excesses(&mut self, excesses: BTreeMap<JobId, Excess>) {
        for (job, excess) in excesses {
            let Some(worker) = self.workers.get_mut(&job) else { continue };
            worker.beyond_grants += excess;
            // Otherwise the planner would take the tenant to be short, and raise its weight to pay for more.
            self.charges.add_paid(worker.last.tenant, excess.rings_s);
        }
    }

    /// No grant can keep a core idle for a tenant that is away, and a quota may bind while cores are to spare.
    pub fn is_arbitrated(&self) -> bool {
        self.has_arbiter && !self.keeps_room && !self.capacity.has_quota()
    }

    /// A worker's control thread needs no grant. If that takes the worker past its rate, it is paced, and so pays
    /// for it. Only one that overruns then too is stopped.
    pub(super) fn pace_those_that_overrun(&mut self) {
        for worker in self.workers.values_mut() {
            let most_s = if worker.is_paced { OVERRUN_S / 4.0 } else { OVERRUN_S / 2.0 };
            worker.is_paced = worker.overrun_s > most_s;
        }
    }
}
