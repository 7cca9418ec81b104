//! A node's part in the recovery of a whole job, for one copy of one rank.
//!
//! It works from states and not from changes, so it can be asked at any time, and begins afresh
//! wherever the rank lands.

use super::{Member, Mode, Point, Progress, Report, Veto};
use crate::durability::Keeper;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Agent {
    /// What the rank last said: the round that its log is safe for, with the log's length then.
    reached: Option<(u64, u64)>,
    wants_round_after: Option<u64>,
    is_stopped: bool,
    votes: bool,
    veto: Option<Veto>,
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

    /// The rank's job is ending. The rank answers no more rounds, so the agent answers for it.
    pub fn on_stop(&mut self) {
        self.is_stopped = true;
    }

    /// Call it only if the job's kind of recovery is the runtime's to choose.
    pub fn on_vote(&mut self) {
        self.votes = true;
    }

    pub fn on_veto(&mut self, veto: Veto) {
        (self.votes, self.veto) = (false, Some(veto));
    }

    /// The directory may have ignored what was reported, or the rank what it was told.
    pub fn repeat(&mut self) {
        (self.told, self.reported) = (None, Vec::new());
    }

    /// Call it only while custody is settled. `wants_save` is whether the rank needs a checkpoint
    /// beyond any that is under way, and if so whether urgently.
    pub fn duties(
        &mut self,
        member: Option<&Member>,
        keeper: &Keeper,
        wants_save: Option<bool>,
    ) -> Duties {
        let job = member.map(|member| member.job);
        if job.is_some_and(|job| keeper.history().incarnation < job.incarnation) {
            return Duties { discard: true, ..Duties::default() };
        }
        let mut reports = match member {
            Some(member) if member.job.mode.takes_cuts() => {
                self.reports(member, keeper, wants_save)
            }
            Some(member) if member.has_voted || member.job.is_final => Vec::new(),
            _ => Vec::from_iter(
                self.votes.then_some(Report::Vote { after: job.map_or(0, |job| job.cut) }),
            ),
        };
        let earlier = std::mem::replace(&mut self.reported, reports.clone());
        reports.retain(|report| !earlier.contains(report));
        let tell = job.filter(|job| self.told.replace(*job) != Some(*job));
        Duties { discard: false, tell, reports }
    }

    fn reports(&self, member: &Member, keeper: &Keeper, wants_save: Option<bool>) -> Vec<Report> {
        let (job, history) = (member.job, keeper.history());
        let mut reports = Vec::new();
        if job.mode != Mode::Leaving {
            reports.extend(self.veto.map(|veto| Report::Veto { cut: job.cut, veto }));
        }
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
        let reached = match self.is_stopped {
            true => Some((job.round, history.safe_log_end())),
            false => self.reached.filter(|(round, _)| *round == job.round),
        };
        if let Some((round, log_end)) = reached
            && let Some(stamp) = job.round_cut.and_then(|cut| history.checkpoint_of(cut))
        {
            let point = Point { stamp, log_end, holders: keeper.holders().to_vec() };
            reports.push(Report::Reached { round, point });
        }
        reports
    }
}
