//! Suspends threads that cannot leave a draining node because their job's workers elsewhere take none,
//! and threads that have outgrown every node that a move could reach.
//!
//! Each takes a checkpoint and is then given up, as if its worker had died. It is restored as soon as some
//! node can take it, which may be this one once it is undrained.
//!
//! Invariant: no thread is given up while its checkpoint is on its way, or waits for a holder. So a
//! suspension costs an honest job no work.

use crate::resident::Resident;
use crate::session::Session;
use crate::workers::Running;
use std::time::{Duration, Instant};
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::custody::Phase;

/// A worker may be full only until some of its threads have moved or ended.
const GRACE: Duration = Duration::from_secs(5);
/// A job that recovers as a whole can put off its next cut for ever.
const CUT_PATIENCE: Duration = Duration::from_secs(60);
/// Longer than a worker can put off its answer to the next offer.
const REFUSAL_LIFE: Duration = Duration::from_secs(90);

impl Running {
    pub fn has_refused(&self) -> bool {
        self.refused_at.is_some_and(|at| at.elapsed() < REFUSAL_LIFE)
    }
}

impl Session {
    /// The thread's worker has failed it. That counts against the worker if the thread was moving here.
    pub fn note_refusal(&mut self, key: ThreadKey) {
        if matches!(self.thread(key).custody.phase(), Phase::Arriving { .. })
            && let Some(worker) = &mut self.hosted(key.job).worker
        {
            worker.refused_at = Some(Instant::now());
        }
    }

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
            self.suspend(key, waited, is_hopeless, "its job's other workers will not take it");
        }
    }

    /// Called with each piece of advice that names the thread. It has done nothing since it asked for memory.
    pub fn suspend_outgrown(&mut self, key: ThreadKey) {
        let need = self.threads.get(&key).and_then(|thread| thread.copy.wishes.need);
        if let Some((_, since)) = need.filter(|_| self.quota.wanted_by(key) > 0) {
            self.suspend(
                key,
                since.elapsed(),
                false,
                "no move can reach a node that is large enough",
            );
        }
    }

    /// Gives the thread up if it has a checkpoint that is no older than `most_age`, and otherwise asks for one.
    fn suspend(&mut self, key: ThreadKey, most_age: Duration, is_hopeless: bool, why: &str) {
        let Some(thread) = self.threads.get_mut(&key) else { return };
        // It may be offered again and again, and so never be settled.
        let is_here = matches!(thread.custody.phase(), Phase::Settled | Phase::Leaving { .. });
        if !is_here || !thread.copy.started || thread.entry().exited || thread.entry().must_stop {
            return;
        }
        let is_fresh = thread.copy.saving.age().is_some_and(|age| age <= most_age);
        if is_hopeless || (is_fresh && thread.is_checkpoint_committed()) {
            tracing::warn!("thread {key} is suspended: {why}");
            self.lose(key);
        } else if !is_fresh && !thread.copy.saving.is_captured() {
            thread.copy.saving.want(true);
            self.stir(key);
        }
    }
}
