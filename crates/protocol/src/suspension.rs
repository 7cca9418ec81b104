//! Puts a thread on disk, with none of its work lost.
//!
//! ```text
//!          the leader orders it         its node pauses it, and saves it      so have all coupled ranks
//!   Free ───────────────────────▶ Ordered ──────────────────────────▶ Saved ─────────────────▶ Suspended
//!    ▲◀───────── called off ─────────┴──────────────────────────────────┘                          │
//!    └───────────────────────────────── resumed: restored as after a loss ─────────────────────────┘
//! ```
//!
//! A suspended thread has no owner. Its senders keep its mail, as they do for a lost thread.
//!
//! Invariants:
//! - A thread that recovers alone is thrown away before the directory is told, so its mailbox acknowledges nothing
//!   after its senders have heard that it may have forgotten mail.
//! - A coupled rank that has sent [`Op::ReadyToSuspend`] stays paused until it is shown that the order is off, and no
//!   number is used for two orders. So the directory may take it from a live session, and P1 stands. The job's new
//!   incarnation ignores its mailbox.

use crate::entry::{Entry, Op};
use serde::{Deserialize, Serialize};
use tidewater_model::{Amount, Epoch};

/// A thread's part, in its entry.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Suspension {
    pub stage: Stage,
    /// The number of its latest order. Threads resume in that order.
    pub order: u64,
    /// Set from when it is suspended until it has been restored.
    pub on_disk: Option<Saved>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stage {
    #[default]
    Free,
    Ordered,
    /// By the copy at this epoch. For any other copy it is only ordered.
    Saved(Epoch, Saved),
    Suspended,
}

/// What a thread's last node knew of it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Saved {
    /// Of its tenant's quota, beyond its birth.
    pub held: Amount,
    /// What a node must have free for it to go on.
    pub room_bytes: u64,
    /// Its checkpoint has output that may not be stored.
    pub has_output: bool,
}

impl Entry {
    pub fn is_suspended(&self) -> bool {
        self.stage() == Stage::Suspended
    }

    /// Whether it was suspended, and is being restored.
    pub fn is_resuming(&self) -> bool {
        self.restoring && self.on_disk().is_some()
    }

    /// The number of the order that it has yet to carry out, if there is one.
    pub fn suspension_order(&self) -> Option<u64> {
        let suspension = self.suspension.as_ref()?;
        matches!(suspension.stage, Stage::Ordered | Stage::Saved(..)).then_some(suspension.order)
    }

    pub fn saved_for_suspension(&self) -> Option<Saved> {
        let Stage::Saved(epoch, saved) = self.stage() else { return None };
        (epoch == self.epoch && self.intent.is_none()).then_some(saved)
    }

    pub fn on_disk(&self) -> Option<Saved> {
        self.suspension.as_ref()?.on_disk
    }

    /// Whether its job can end without restoring it.
    pub fn is_suspended_with_nothing_to_deliver(&self) -> bool {
        self.is_suspended()
            && !self.holds_files()
            && self.on_disk().is_some_and(|it| !it.has_output)
    }

    /// Its owner has it in memory, and its charge in a lease.
    pub fn note_restored(&mut self) {
        self.restoring = false;
        if let Some(suspension) = &mut self.suspension {
            suspension.on_disk = None;
        }
    }

    fn stage(&self) -> Stage {
        self.suspension.as_ref().map_or(Stage::Free, |it| it.stage)
    }
}

/// A node's part, for one copy of one thread. It works from states, so it can be asked at any time.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Agent {
    progress: Progress,
    has_output: bool,
    is_flushing: bool,
    /// The order that was last answered, and at which epoch.
    answered: Option<(u64, Epoch)>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
enum Progress {
    #[default]
    Running,
    Paused,
    /// A capture has been asked for since the pause.
    Capturing,
    Saved,
}

/// What the node must do now.
#[derive(Debug, Default, PartialEq, Eq)]
pub struct Duties {
    /// Tell the worker whether the thread is paused.
    pub pause: Option<bool>,
    /// Take an urgent checkpoint, unless one is being taken.
    pub save: bool,
    /// Before [`Op::Suspended`], throw the copy away.
    pub op: Option<Op>,
}

impl Agent {
    pub fn is_paused(&self) -> bool {
        self.progress != Progress::Running
    }

    /// A save has begun, so its capture comes after all that the worker has been told.
    pub fn on_save_begun(&mut self) {
        if self.progress == Progress::Paused {
            self.progress = Progress::Capturing;
        }
    }

    pub fn on_captured(&mut self, has_output: bool) {
        (self.has_output, self.is_flushing) = (has_output, has_output);
    }

    pub fn on_flushed(&mut self, has_output: bool) {
        (self.has_output, self.is_flushing) = (has_output, false);
    }

    /// Whether it is saved, and output is still on its way from it. Once it is dropped, only a restore could send that.
    pub fn is_flushing(&self) -> bool {
        self.is_flushing && self.progress == Progress::Saved
    }

    /// The save that was last begun is confirmed.
    pub fn on_saved(&mut self) {
        if self.progress == Progress::Capturing {
            self.progress = Progress::Saved;
        }
    }

    /// What to tell the worker, if that has changed.
    pub fn follow(&mut self, entry: &Entry) -> Option<bool> {
        let is_ordered = entry.suspension_order().is_some();
        (is_ordered != self.is_paused()).then(|| {
            self.progress = if is_ordered { Progress::Paused } else { Progress::Running };
            is_ordered
        })
    }

    /// Call it only while custody is settled. `size` is given once the newest checkpoint is the one that the
    /// thread would be restored from, and has what it holds and the room that it needs.
    pub fn duties(&mut self, entry: &Entry, size: Option<(Amount, u64)>) -> Duties {
        let pause = self.follow(entry);
        let Some(order) = entry.suspension_order() else {
            return Duties { pause, ..Duties::default() };
        };
        let (is_saved, answer) = (self.progress == Progress::Saved, (order, entry.epoch));
        let is_coupled = entry.committed().is_some();
        let size = size
            .filter(|_| is_saved && (self.answered.replace(answer) != Some(answer) || !is_coupled));
        let op = |saved| {
            if is_coupled { Op::ReadyToSuspend { order, saved } } else { Op::Suspended(saved) }
        };
        let saved = |(held, room_bytes)| Saved { held, room_bytes, has_output: self.has_output };
        Duties { pause, save: !is_saved, op: size.map(saved).map(op) }
    }
}
