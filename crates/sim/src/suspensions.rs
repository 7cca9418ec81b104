//! Suspends and resumes threads at random, by way of a stand-in for the node's driver.

use crate::checker::Violation;
use crate::node::Resident;
use crate::world::{JOB, STORM, World, ms};
use rand::Rng;
use rand::seq::IteratorRandom;
use tidewater_model::{Amount, ThreadId};
use tidewater_protocol::entry::Op;

impl World {
    pub fn suspend_at_random(&mut self) {
        let gap = ms(self.rng.random_range(0..400));
        self.after(gap, World::suspend_at_random);
        if !self.controller.up {
            return;
        }
        let directory = &mut self.controller.directory;
        let threads = directory.entries(JOB).map(|(thread, _)| thread);
        let chosen = threads.choose_multiple(&mut self.rng, 2);
        self.checker.coverage.suspensions += u64::from(directory.suspended(JOB).next().is_some());
        match self.rng.random_range(0..8) {
            0 => directory.call_off_suspension(JOB),
            1..=3 if self.now < 2 * STORM => directory.suspend(JOB, &chosen),
            _ => directory.resume(JOB, &chosen),
        }
        self.controller.save();
    }

    pub fn serve_suspension(&mut self, at: usize, thread: ThreadId) {
        let Some(Resident { custody, entry: Some(entry), copy: Some(copy), .. }) =
            self.resident(at, thread).filter(|it| it.custody.is_settled())
        else {
            return;
        };
        let may_go = entry.would_restore_cut(copy.keeper.history().cut)
            && (entry.committed().is_some() || !copy.guest.io.has_exited());
        let duties = copy.writes.suspension.duties(entry, may_go.then_some((Amount::ZERO, 0)));
        copy.writes.wanted |= duties.save && copy.keeper.may_save();
        let (epoch, is_saved) = (custody.epoch(), copy.writes.unsaved == 0);
        if let Some(op) = duties.op {
            self.checker.require(is_saved, || Violation::P2(format!("{thread} would lose work")));
            match op {
                Op::Suspended(_) => self.session(at).lose_as(thread, op),
                _ => self.session(at).petition(thread, (epoch, op)),
            }
        }
    }
}
