//! Suspends threads that cannot leave a draining node because their job's workers elsewhere are full.
//!
//! Each takes a checkpoint and is then given up, as if its worker had died. It is restored as soon as some
//! node can take it, which may be this one once it is undrained.
//!
//! Invariant: no thread is given up while its checkpoint is on its way, or waits for a holder. So a
//! suspension costs an honest job no work.

use crate::resident::Resident;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::JobId;

/// A worker may be full only until some of its threads have moved or ended.
const GRACE: Duration = Duration::from_secs(5);
/// A job that recovers as a whole can put off its next cut for ever.
const CUT_PATIENCE: Duration = Duration::from_secs(60);

impl Session {
    /// Called with each piece of advice on the job.
    pub fn suspend_if_shut_out(&mut self, job: JobId, is_shut_out: bool) {
        let since = &mut self.hosted(job).shut_out_since;
        *since = is_shut_out.then(|| since.unwrap_or_else(Instant::now));
        let Some(waited) = since.and_then(|since| since.elapsed().checked_sub(GRACE)) else {
            return;
        };
        let keys = self.keys_of(job);
        let is_saving = |thread: &Resident| thread.copy.saving.is_under_way();
        let is_hopeless =
            waited > CUT_PATIENCE && !keys.iter().any(|key| is_saving(&self.threads[key]));
        for key in keys {
            let Some(thread) = self.threads.get_mut(&key) else { continue };
            let is_at_rest = thread.custody.is_settled() && thread.copy.started;
            if !is_at_rest || thread.entry().exited || thread.entry().must_stop {
                continue;
            }
            let is_fresh = thread.copy.saving.age().is_some_and(|age| age <= waited);
            if is_hopeless || (is_fresh && thread.is_checkpoint_committed()) {
                tracing::warn!("thread {key} is suspended: its job's other workers are full");
                self.lose(key);
            } else if !is_fresh && !thread.copy.saving.is_captured() {
                thread.copy.saving.want(true);
                self.stir(key);
            }
        }
    }
}
