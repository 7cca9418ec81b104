//! A node's part in the recovery of a whole job, for one copy of one rank.
//!
//! It works from states and not from changes, so it can be asked at any time, and begins afresh
//! wherever the rank lands.

use super::{Member, Point, Progress, Report};
use crate::durability::Keeper;

#[derive(Clone, Debug, Default)]
pub struct Agent {
    /// What the rank last said: the round that its log is safe for, with the log's length then.
    reached: Option<(u64, u64)>,
    wants_round_after: Option<u64>,
    told: Option<Progress>,
    reported: Vec<Report>,
}

/// What the node must do now.
#[derive(Debug, Default)]
pub struct Duties {
    /// The job has rolled back: throw the copy away, and send [`Op::RollBack`](crate::entry::Op).
    pub discard: bool,
    /// Pass this on to the rank.
    pub tell: Option<Progress>,
    pub reports: Vec<Report>,
}

impl Agent {
    pub fn on_reached(&mut self, round: u64, log_end: u64) {
        self.reached = Some((round, log_end));
    }

    pub fn on_want_round(&mut self, after: u64) {
        self.wants_round_after = Some(after);
    }

    /// The directory may have ignored what was reported, or the rank what it was told.
    pub fn repeat(&mut self) {
        (self.told, self.reported) = (None, Vec::new());
    }

    /// Call it only while custody is settled. `wants_save` is whether the rank needs a checkpoint
    /// beyond any that is under way, and if so whether urgently.
    pub fn duties(&mut self, member: &Member, keeper: &Keeper, wants_save: Option<bool>) -> Duties {
        let (job, history) = (member.job, keeper.history());
        if history.incarnation < job.incarnation {
            return Duties { discard: true, ..Duties::default() };
        }
        let mut reports = Vec::new();
        if history.cut == job.cut {
            let (after, is_broken) = (job.cut, keeper.must_save());
            if member.saved_cut != Some(job.cut) {
                reports.push(Report::Saved { cut: job.cut });
            }
            if is_broken || wants_save.is_some() {
                let is_urgent = wants_save == Some(true);
                reports.push(Report::WantCut { after, is_urgent, is_broken });
            }
        } else if wants_save == Some(true) && !job.is_urgent {
            reports.push(Report::WantCut { after: history.cut, is_urgent: true, is_broken: false });
        }
        if self.wants_round_after == Some(job.round) {
            reports.push(Report::WantRound { after: job.round });
        }
        // A newer checkpoint stands in for the log before it, which the holders may then lack.
        if let Some((round, log_end)) = self.reached
            && (round, Some(history.cut)) == (job.round, job.round_cut)
            && !keeper.must_save()
        {
            let point = Point { stamp: history.base, log_end, holders: keeper.holders().to_vec() };
            reports.push(Report::Reached { round, point });
        }
        let earlier = std::mem::replace(&mut self.reported, reports.clone());
        reports.retain(|report| !earlier.contains(report));
        let tell = Some(job).filter(|job| self.told.replace(*job) != Some(*job));
        Duties { discard: false, tell, reports }
    }
}
