//! A stand-in for the driver of a job that recovers as a whole.

use crate::Bug;
use crate::node::Resident;
use crate::world::{JOB, World};
use rand::Rng;
use tidewater_model::ThreadId;
use tidewater_protocol::entry::Op;
use tidewater_protocol::job_recovery::Mode;
use tidewater_protocol::wire::worker::Command;

impl World {
    pub fn couple_job(&mut self) {
        self.controller.directory.couple_job(JOB);
        self.controller.save();
        self.checker.is_coupled = true;
    }

    /// The runs are too short for ranks to vote by themselves, so each does at a random moment.
    pub fn let_recovery_change(&mut self) {
        self.checker.may_change_recovery = true;
    }

    pub fn serve_job_recovery(&mut self, at: usize, thread: ThreadId) {
        let (bug, votes) =
            (self.bug, self.checker.may_change_recovery && self.rng.random_bool(0.05));
        let Some(Resident { custody, entry: Some(entry), copy: Some(copy), errand }) =
            self.resident(at, thread)
        else {
            return;
        };
        if !custody.is_settled() {
            return;
        }
        if votes && !copy.guest.io.has_exited() {
            copy.wishes.agent.on_vote();
        }
        let mut member = entry.member.as_deref().cloned();
        if bug == Some(Bug::MoveEscapesRollback) && entry.moves > 0 {
            member.iter_mut().for_each(|it| it.job.incarnation = copy.keeper.history().incarnation);
        }
        let wants_save = copy.writes.wanted.then_some(true);
        let (epoch, duties) =
            (custody.epoch(), copy.wishes.agent.duties(member.as_ref(), &copy.keeper, wants_save));
        if duties.discard {
            let petition = custody.roll_back();
            *errand = None;
            self.session(at).admit(thread).copy = None;
            self.checker.coverage.rollbacks += 1;
            self.checker.coverage.rebirths += u64::from(
                member.is_some_and(|it| it.job.committed_cut > 0 && it.committed.stamp.is_birth()),
            );
            return self.session(at).petition(thread, petition);
        }
        for report in duties.reports {
            self.session(at).petition(thread, (epoch, Op::Report(report)));
        }
        if let Some(mut progress) = duties.tell {
            if bug == Some(Bug::ShowUnstableOutput) {
                progress.stable_round = progress.round;
            }
            progress.mode = match (bug, progress.mode) {
                (Some(Bug::RelaxWhileJoining), Mode::Joining) => Mode::Job,
                (Some(Bug::RelaxWhileLeaving), Mode::Leaving) => Mode::Job,
                (_, mode) => mode,
            };
            self.checker.on_progress(progress);
            self.command(at, thread, Command::Progress(progress));
        }
    }
}
