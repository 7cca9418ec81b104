//! Carries out what a thread's [`Agent`](tidewater_protocol::ending::Agent) decides as its job ends.

use crate::session::Session;
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::ending::{Duties, Obstacle, Saving, files};
use tidewater_protocol::wire::worker::{Command, Stop};

impl Session {
    pub fn serve_ending(&mut self, key: ThreadKey) {
        let thread = self.threads.get_mut(&key).expect("the thread is resident");
        let is_committed = thread.is_checkpoint_committed();
        let (entry, copy) = (thread.entry.as_ref().expect("it is ours"), &mut thread.copy);
        let cannot_start = !copy.started && copy.wishes.broken.is_some();
        if cannot_start && entry.stop_order() == Some(Stop::Now { deliver: false }) {
            copy.wishes.ending.on_stopped(false);
        }
        let saving = || Saving { obstacle: copy.saving.obstacle(&self.roster), is_committed };
        let Duties { tell, ops } = copy.wishes.ending.duties(entry, saving);
        let tell = tell.filter(|_| copy.started || !copy.wishes.ending.has_stopped());
        tell.into_iter().for_each(|stop| self.command(key, Command::Stop(stop)));
        ops.into_iter().for_each(|op| self.petition_now(key, op));
    }

    /// The job's end waits for a lost thread that has no room. Those that it does not wait for give up
    /// theirs. Unlike a stop this can be undone, so they are restored if the replay needs their mail.
    pub fn make_way_for_replay(&mut self, job: JobId) {
        for key in self.keys_of(job) {
            if self.may_make_way(key) {
                tracing::warn!("thread {key} is suspended: its job's end needs the room");
                self.abandon(key);
            }
        }
    }

    fn may_make_way(&self, key: ThreadKey) -> bool {
        let thread = &self.threads[&key];
        if !thread.custody.is_settled() || !thread.copy.started || !thread.is_living() {
            return false;
        }
        let (entry, holders) = (thread.entry(), thread.entry().restored_from());
        if entry.must_stop {
            return entry.stopped;
        }
        // A coupled rank can be saved no further while another is lost.
        let is_coupled = entry.committed().is_some();
        let is_restorable = match entry.holds_files() && !is_coupled {
            true => self.roster.are_sound(holders) && !thread.copy.keeper.must_save(),
            false => holders.is_empty() || holders.iter().any(|it| self.roster.is_sound(it)),
        };
        is_restorable && files::may_stop(entry, is_coupled.then_some(Obstacle::Temporary))
    }
}
