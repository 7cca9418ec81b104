//! Carries out what a rank's [`Agent`](tidewater_protocol::job_recovery::Agent) decides.

use crate::session::Session;
use tidewater_model::ThreadKey;
use tidewater_protocol::entry::Op;
use tidewater_protocol::wire::worker::Command;

impl Session {
    /// Lets the leader have the rank's committed checkpoint copied.
    pub fn give_back_rank(&mut self, key: ThreadKey) {
        if self.threads.get(&key).is_some_and(|it| it.custody.is_settled() && it.copy.started) {
            self.abandon(key);
        }
    }

    /// Returns whether the copy lives on.
    pub fn serve_job_recovery(&mut self, key: ThreadKey) -> bool {
        let thread = self.thread(key);
        let member = thread.entry.as_ref().and_then(|entry| entry.member.as_deref());
        if !thread.custody.is_settled() {
            return true;
        }
        let must_stop = thread.entry().must_stop;
        let copy = &mut thread.copy;
        if must_stop {
            copy.wishes.agent.on_stop();
        }
        let duties = copy.wishes.agent.duties(member, &copy.keeper, copy.saving.wanted());
        if duties.discard {
            let petition = thread.custody.roll_back();
            self.evict(key);
            self.petition(key, petition);
            return false;
        }
        if let Some(progress) = duties.tell {
            self.command(key, Command::Progress(progress));
        }
        duties.reports.into_iter().for_each(|report| self.petition_now(key, Op::Report(report)));
        true
    }
}
