//! A stand-in for the driver of a job that recovers as a whole.

use crate::Bug;
use crate::node::Resident;
use crate::world::{JOB, World};
use tidewater_model::ThreadId;
use tidewater_protocol::entry::Op;
use tidewater_protocol::wire::worker::Command;

impl World {
    pub fn couple_job(&mut self) {
        self.controller.directory.couple_job(JOB);
        self.controller.save();
        self.checker.is_coupled = true;
    }

    pub fn serve_job_recovery(&mut self, at: usize, thread: ThreadId) {
        let bug = self.bug;
        let Some(Resident { custody, entry: Some(entry), copy: Some(copy), errand }) =
            self.resident(at, thread)
        else {
            return;
        };
        let Some(mut member) = entry.member.clone().filter(|_| custody.is_settled()) else {
            return;
        };
        if bug == Some(Bug::MoveEscapesRollback) && entry.moves > 0 {
            member.job.incarnation = copy.keeper.history().incarnation;
        }
        let wants_save = copy.writes.wanted.then_some(true);
        let (epoch, duties) =
            (custody.epoch(), copy.wishes.agent.duties(&member, &copy.keeper, wants_save));
        if duties.discard {
            let petition = custody.roll_back();
            *errand = None;
            self.session(at).admit(thread).copy = None;
            self.checker.coverage.rollbacks += 1;
            return self.session(at).petition(thread, petition);
        }
        for report in duties.reports {
            self.session(at).petition(thread, (epoch, Op::Report(report)));
        }
        if let Some(mut progress) = duties.tell {
            if bug == Some(Bug::ShowUnstableOutput) {
                progress.stable_round = progress.round;
            }
            self.command(at, thread, Command::Progress(progress));
        }
    }
}
