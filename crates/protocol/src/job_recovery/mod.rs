//! Recovery of a tightly coupled job as a whole.
//!
//! Such a job's messages wait for no log, and are kept only until they are acknowledged. In return
//! all of its ranks roll back when one is lost. Three things make that safe:
//!
//! - A *round* finds a consistent point. Each rank notes the length of its log when it first hears
//!   of the round, and every packet carries its sender's round. So no rank's point depends on what
//!   another did after its own. The round is *stable* once every log is safe up to its point.
//!   Output leaves only from before a stable point.
//! - A *cut* is one checkpoint of every rank, each taken whenever its node gets to it. While some
//!   ranks have taken theirs and others have not, the others keep what they send to the former, so
//!   the cut holds every message in flight. The first round to start after the last checkpoint
//!   *commits* the cut. Holders keep the committed checkpoint beside any newer one.
//! - A rollback starts a new *incarnation*. Every rank returns to its committed checkpoint and
//!   replays its log up to its stable point. Packets of any other incarnation are dropped.
//!
//! Invariant: every [`Member::committed`] of a job belongs to one cut and one stable round, until the
//! job is told to stop. From then on no rank runs, so each takes cuts and is restored by itself. That
//! replaces lost copies for as long as the job's files take to deliver. A broken rank is left out
//! sooner, so that the others can save their files. It stays in its incarnation, which any loss then ends.
//!
//! A job may change between this kind of recovery and the other while it runs: see [`Mode`].
//!
//! The directory's decisions are in [`coordinator`], a node's in [`Agent`], and a rank's in
//! `thread_io::coupling`.

mod agent;
pub mod coordinator;
mod mode;

pub use agent::{Agent, Duties};
pub use mode::Mode;

use crate::chain::Stamp;
use crate::entry::Holder;
use serde::{Deserialize, Serialize};

/// The directory looks at every rank for each report, so larger jobs recover thread by thread.
pub const MOST_RANKS: u64 = 256;

/// How far the whole job has got. Each of its entries has the same value, until it is told to stop.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Progress {
    pub mode: Mode,
    /// The job keeps the kind of recovery that it has, or that it is changing to.
    pub is_final: bool,
    pub incarnation: u64,
    /// The newest cut that was announced, and the newest that was committed. Cut 0 is the birth.
    pub cut: u64,
    pub committed_cut: u64,
    /// Something waits for `cut` to be committed.
    pub is_urgent: bool,
    pub round: u64,
    /// The cut that `round` builds on, for as long as it is open.
    pub round_cut: Option<u64>,
    pub stable_round: u64,
    /// Requests that must wait their turn. A cut's says whether it is urgent.
    wants_cut: Option<bool>,
    wants_round: bool,
}

/// One rank's part, in its entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Member {
    pub job: Progress,
    has_voted: bool,
    /// The newest cut that it has saved in this incarnation.
    saved_cut: Option<u64>,
    /// Its answer to the open round.
    reached: Option<Point>,
    pub committed: Point,
}

impl Member {
    /// Of a job that recovers as a whole from its birth to its end.
    pub fn founding() -> Self {
        let job = Progress { mode: Mode::Job, is_final: true, ..Progress::default() };
        Self { job, saved_cut: Some(0), ..Self::default() }
    }

    /// The point that the open round would commit.
    pub fn answer(&self) -> Option<&Point> {
        self.job.round_cut.and(self.reached.as_ref())
    }
}

/// A state to which a rank can be restored: a checkpoint and so much log, synced on these holders.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Point {
    pub stamp: Stamp,
    pub log_end: u64,
    pub holders: Vec<Holder>,
}

impl Point {
    /// Whether it is the rank's birth, for which nothing need be read.
    pub fn is_blank(&self) -> bool {
        self.stamp.is_birth() && self.log_end == 0
    }
}

/// What a rank's node tells the directory. Each may be repeated, or come too late to matter.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Report {
    /// The rank needs a newer cut than `after`. With `is_broken`, its holders can take no more log,
    /// so no round can end before there is one.
    WantCut {
        after: u64,
        is_urgent: bool,
        is_broken: bool,
    },
    Saved {
        cut: u64,
    },
    /// The rank has output that no round up to `after` covers.
    WantRound {
        after: u64,
    },
    Reached {
        round: u64,
        point: Point,
    },
    /// The rank keeps waiting for other ranks, so the job should recover as a whole.
    Vote {
        after: u64,
    },
    Veto {
        cut: u64,
        veto: Veto,
    },
}

/// Why a rank cannot take part in the recovery of a whole job.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Veto {
    /// It has exited, and the directory may be told so. That matters only while the job is joining.
    Exited,
    /// It has a child, or waits to spawn one.
    Spawns,
}
