//! How a job ends, whether it succeeds, fails or is cancelled.
//!
//! ```text
//!            its ranks finish                                          a success
//!   Running ◀───────────────▶ Finishing ──┐                          ┌─▶ Releasing ─┐
//!      │     a crash revives one          ▼                          │              ▼
//!      └── a cancel or a failure ──▶ CatchingUp ──▶ Delivering ──────┴──────────▶ Ended
//! ```
//!
//! Files lie in their threads' memory, and a thread that has been stopped cannot replay. So the step to
//! `Delivering` is the point of no return, and waits until checkpoints have the files: see [`files`].
//!
//! Invariants:
//! - No timer and no count gives up a file, or what a living thread has printed. A wait for either ends when a
//!   person says so, or when what it waits for cannot come.
//! - The phase is not stored. It follows from the job's record and its entries, so a new leader finds the same.
//!
//! [`Ending::step`] decides for the job, and the directory and the controller carry that out. A node's part
//! is in [`Agent`], and a thread's in `thread_io::results`.

mod agent;
pub mod files;

pub use agent::{Agent, Duties, Saving};
pub use files::{FileState, Obstacle};

use crate::directory::Outcome;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Phase {
    Running,
    /// Its ranks have finished, and the children that are left catch up. It has no outcome yet.
    Finishing,
    /// All threads run on, while those with files finish any replay and take a checkpoint.
    CatchingUp,
    /// Its threads are stopped, and send their output and files.
    Delivering,
    /// It has succeeded, and a node may still have a worker for it.
    Releasing,
    Ended,
}

/// What is known of a job, as far as its end depends on it.
#[derive(Clone, Copy, Debug)]
pub struct Ending<'a> {
    pub outcome: Option<&'a Outcome>,
    /// `None` once they have been removed.
    pub threads: Option<Threads>,
    pub is_end_recorded: bool,
}

#[derive(Clone, Copy, Debug)]
pub struct Threads {
    pub have_ranks_finished: bool,
    /// And no child is left.
    pub have_all_finished: bool,
    /// All that have files have been asked to catch up.
    pub are_asked: bool,
    /// And each [may stop](files::may_stop).
    pub may_stop: bool,
    pub are_told_to_stop: bool,
    pub have_delivered: bool,
    pub hold_files: bool,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Event {
    /// What is known of the job may have changed.
    Changed,
    /// The job is cancelled, or has failed. It may be repeated, and the first outcome stands.
    Stop(Outcome),
    /// A person has cancelled a job that was ending already, and takes its files as they are.
    Hurry,
    /// A person gives up the job's files, or there is nowhere to store them.
    Discard(Outcome),
    /// The job has stored no output for a long time. The flags say whether a thread that is not lost may owe some,
    /// and whether the job has had a [`Event::Hurry`].
    Silence { is_output_coming: bool, is_hurried: bool },
    /// No node can have a worker for the job.
    Released,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Action {
    RecordOutcome(Outcome),
    AskToCatchUp,
    TellToStop,
    /// With whatever they still hold. The job's last outcome is then [`last_outcome`].
    RemoveThreads(Outcome),
    RecordEnd(Outcome),
}

impl Ending<'_> {
    pub fn phase(&self) -> Phase {
        match self.threads {
            _ if self.is_end_recorded => Phase::Ended,
            None => Phase::Releasing,
            Some(threads) if threads.are_told_to_stop => Phase::Delivering,
            Some(_) if self.outcome.is_some() => Phase::CatchingUp,
            Some(threads) if threads.have_ranks_finished => Phase::Finishing,
            Some(_) => Phase::Running,
        }
    }

    /// The next thing to do. Once it is done, ask again with the same event.
    pub fn step(&self, event: &Event) -> Option<Action> {
        use Phase::{CatchingUp, Delivering, Finishing, Running};
        let Some(threads) = self.threads else { return self.step_without_threads(event) };
        let remove = || self.outcome.cloned().map(Action::RemoveThreads);
        let is_success = self.outcome == Some(&Outcome::Succeeded);
        match (self.phase(), event) {
            (_, Event::Discard(outcome)) if is_success || self.outcome.is_none() => {
                Some(Action::RemoveThreads(outcome.clone()))
            }
            (_, Event::Discard(_)) => remove(),
            (_, Event::Stop(outcome)) if self.outcome.is_none() => {
                Some(Action::RecordOutcome(outcome.clone()))
            }
            (Running, _) => None,
            (Finishing, _) if threads.have_all_finished => {
                Some(Action::RemoveThreads(Outcome::Succeeded))
            }
            (CatchingUp, Event::Hurry) => Some(Action::TellToStop),
            (Finishing | CatchingUp, _) if !threads.are_asked => Some(Action::AskToCatchUp),
            (Finishing, _) if threads.may_stop => Some(Action::RecordOutcome(Outcome::Succeeded)),
            (CatchingUp, _) if threads.may_stop => Some(Action::TellToStop),
            (Delivering, _) if threads.have_delivered => remove(),
            // Only output is at stake. What holds that up may be a queue or the controllers' own disks.
            (Delivering, &Event::Silence { is_output_coming, is_hurried })
                if !threads.hold_files =>
            {
                remove().filter(|_| is_hurried || !is_output_coming)
            }
            _ => None,
        }
    }

    fn step_without_threads(&self, event: &Event) -> Option<Action> {
        let outcome = match (self.outcome.filter(|_| !self.is_end_recorded)?, event) {
            (Outcome::Succeeded, Event::Discard(outcome)) => outcome,
            (Outcome::Succeeded, event) if *event != Event::Released => return None,
            (outcome, _) => outcome,
        };
        Some(Action::RecordEnd(outcome.clone()))
    }
}

/// A job does not succeed without its files.
pub fn last_outcome(outcome: Outcome, threads_with_lost_files: u64) -> Outcome {
    match outcome {
        Outcome::Succeeded if threads_with_lost_files > 0 => Outcome::Broken(format!(
            "{threads_with_lost_files} spawned threads with files could not be restored; run the job \
             again"
        )),
        outcome => outcome,
    }
}
