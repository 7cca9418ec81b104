//! The kind of recovery that a job has, and the stages by which it changes to the other.
//!
//! ```text
//!            every rank votes              a cut is committed
//!   Thread ───────────────────▶ Joining ──────────────────────▶ Job
//!    ▲  ▲                          │                             │ a rank wants to spawn
//!    │  └── a loss, exit or spawn ─┘                             ▼
//!    └────────────────────────────────────────────────────── Leaving
//!                           a cut is committed
//! ```
//!
//! In `Joining` and `Leaving` the ranks obey the rules of both kinds: they keep their mail and wait
//! for their logs, and they are saved only for cuts. A loss is recovered by the old kind.
//! A rank that has never been saved joins by its birth, so a young job changes over with no checkpoint.
//!
//! Invariant: the kind changes only when a cut is committed that was announced in such a stage. The
//! job's state is then valid for either kind, so ranks may hear of the change at different times.

use serde::{Deserialize, Serialize};

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Mode {
    #[default]
    Thread,
    Joining,
    Job,
    Leaving,
}

impl Mode {
    /// Whether a loss takes every rank back to the committed cut.
    pub fn rolls_back(self) -> bool {
        matches!(self, Self::Job | Self::Leaving)
    }

    /// Whether ranks are saved once for each cut, and at no other time.
    pub fn takes_cuts(self) -> bool {
        self != Self::Thread
    }
}
