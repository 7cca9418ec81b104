//! Checks requests about [late files](super::late_files) against the jobs' records.

use super::State;
use super::late_files::{Found, LateFiles};
use crate::error::{Error, Result};
use crate::records::Writes;
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_model::late::{LateKey, Want};
use tidewater_protocol::directory::Outcome;
use tidewater_protocol::ending::Event;

impl State {
    /// For a node. Fails the job or task if the file cannot come.
    pub fn find_late_file(&mut self, sender: &str, id: JobId, key: &LateKey) -> Result<Found> {
        self.check_session(sender)?;
        let running = self.jobs.get(&id).filter(|it| it.history.end.is_none());
        let job = running.ok_or_else(|| Error::Unavailable(format!("job {id} has ended")))?;
        let (owner, is_attached) =
            (job.submission.job.reference().job, job.submission.terms.is_attached);
        let found = self.late_files.find(owner, key, is_attached, self.now);
        if let Found::Never(why) = &found {
            self.step_ending(id, &Event::Stop(Outcome::Broken(why.clone())));
        } else if let (Found::Awaited(_), LateKey::Want(Want::Earlier(path))) = (&found, key) {
            self.begin_file_work(id, super::FileWork::Copy(path.clone()));
        }
        Ok(found)
    }

    /// For the client of a job or an array. `None` once that has ended.
    pub fn with_late_files<T>(
        &mut self,
        id: JobId,
        act: impl FnOnce(&mut LateFiles, &mut Writes, Duration) -> T,
    ) -> Option<T> {
        self.jobs.get(&id).filter(|it| it.history.end.is_none())?;
        let outcome = act(&mut self.late_files, &mut self.writes, self.now);
        self.recount_footprint(id);
        Some(outcome)
    }
}
