//! Suspends threads that cannot leave a draining node because their job's workers elsewhere take none,
//! and threads that have outgrown every node that a move could reach.
//!
//! Each takes a checkpoint and is then given up. It is restored as soon as some
//! node can take it, which may be this one once it is undrained.
//!
//! Invariant: no thread is given up without a new checkpoint, however long that takes. In a drain, every rank
//! that its loss would roll back has one too. So the job keeps all the work that it had done when the drain began.
//!
//! A job that recovers as a whole can have no new cut while one of its ranks has no node. That rank has done nothing
//! since the last cut, so that cut is as far as the job has got, and the others are given up without waiting.

use crate::hosting::workers::Running;
use crate::session::Session;
use std::time::{Duration, Instant};
use tidewater_model::{JobId, ThreadKey};
use tidewater_protocol::custody::Phase;

/// A worker may be full only until some of its threads have moved or ended.
const GRACE: Duration = Duration::from_secs(5);
/// Longer than a worker can put off its answer to the next offer.
const REFUSAL_LIFE: Duration = Duration::from_secs(90);

/// A job whose threads cannot leave this node.
#[derive(Clone, Copy)]
pub struct ShutOut {
    since: Instant,
    /// The newest cut that had been announced when the grace ended.
    stale_cut: Option<u64>,
}

/// Which cut must be committed before a rank is given up, if its job recovers as a whole.
#[derive(Clone, Copy)]
pub enum Cut {
    OfFreshCheckpoint,
    /// Only a later one than this is sure to be as new for the other ranks.
    After(u64),
    Any,
}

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
    pub fn suspend_if_shut_out(
        &mut self,
        job: JobId,
        is_shut_out: bool,
        has_unplaced_thread: bool,
    ) {
        let known = self.hosted(job).shut_out.take().filter(|_| is_shut_out);
        let first = || ShutOut { since: Instant::now(), stale_cut: None };
        let Some(mut shut_out) = known.or_else(|| is_shut_out.then(first)) else { return };
        let (keys, why) = (self.keys_of(job), "its job's other workers will not take it");
        let members =
            || keys.iter().filter_map(|key| self.threads[key].entry.as_ref()?.member.as_ref());
        if has_unplaced_thread && members().any(|it| it.job.mode.rolls_back()) {
            // Each failed try to place that rank rolls the job back, so the grace might never end.
            keys.into_iter().for_each(|key| self.suspend(key, Duration::ZERO, Cut::Any, why));
        } else if let Some(waited) = shut_out.since.elapsed().checked_sub(GRACE) {
            let newest = members().map(|it| it.job.cut).max().unwrap_or(0);
            let cut = Cut::After(*shut_out.stale_cut.get_or_insert(newest));
            keys.into_iter().for_each(|key| self.suspend(key, waited, cut, why));
        }
        self.jobs.get_mut(&job).into_iter().for_each(|hosted| hosted.shut_out = Some(shut_out));
    }

    /// Called with each piece of advice that names the thread. It has done nothing since it asked for memory.
    pub fn suspend_outgrown(&mut self, key: ThreadKey) {
        let need = self.threads.get(&key).and_then(|thread| thread.copy.wishes.need);
        if let Some((_, since)) = need.filter(|_| self.quota.wanted_by(key) > 0) {
            self.suspend(
                key,
                since.elapsed(),
                Cut::OfFreshCheckpoint,
                "no move can reach a node that is large enough",
            );
        }
    }

    /// Gives the thread up if it has a checkpoint that is no older than `most_age`, and otherwise asks for one.
    fn suspend(&mut self, key: ThreadKey, most_age: Duration, cut: Cut, why: &str) {
        if self.ensure_checkpoint(key, most_age, cut) == Some(true) {
            tracing::warn!("thread {key} is suspended: {why}");
            self.abandon(key);
        }
    }

    /// Whether the thread has so new a checkpoint. If not, asks for one. `None` if it does not run here.
    pub fn ensure_checkpoint(
        &mut self,
        key: ThreadKey,
        most_age: Duration,
        cut: Cut,
    ) -> Option<bool> {
        let thread = self.threads.get_mut(&key)?;
        // It may be offered again and again, and so never be settled.
        let is_here = matches!(thread.custody.phase(), Phase::Settled | Phase::Leaving { .. })
            || thread.is_saved_unsettled();
        if !is_here || !thread.copy.started || thread.entry().exited || thread.entry().must_stop {
            return None;
        }
        let is_fresh = thread.copy.saving.age().is_some_and(|age| age <= most_age);
        let job = thread.entry().member.as_ref().map(|it| it.job).filter(|it| it.mode.rolls_back());
        let (is_saved, is_asked_for) = match (job, cut) {
            (Some(_), Cut::Any) => (true, true),
            (Some(job), Cut::After(stale)) => {
                (job.committed_cut > stale, job.cut > stale && job.is_urgent)
            }
            _ => (is_fresh && thread.is_checkpoint_committed(), is_fresh),
        };
        if !is_saved && !is_asked_for && !thread.copy.saving.is_captured() {
            thread.copy.saving.want(true);
            self.stir(key);
        }
        Some(is_saved)
    }
}
