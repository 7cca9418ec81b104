//! What becomes of one thread's files as its job ends.
//!
//! ```text
//!   NotAsked ─▶ Asked ─▶ Done { is_safe: false } ─▶ ShownSaved ─▶ Done { is_safe: true }
//!                 ▲             │        │
//!                 └─── a loss ──┘        ├── a loss after the stop ──▶ Undone
//!                                        └── the stop ──▶ Replayable, until it shows lines that are in no log
//! ```
//!
//! A change to a file is *shown* once the thread has sent or printed anything after it.
//!
//! Invariant: files count as delivered only if they have every change that was shown.

use crate::entry::{CatchUp, Entry, Files, MailReplay};
use crate::wire::worker::Stop;
use serde::{Deserialize, Serialize};

/// What a copy says of its files, once any replay has made all the changes that were shown.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum FileState {
    /// After a crash, only a replay could make those changes again.
    Unsaved,
    /// A checkpoint has those changes, and the thread will show no others until one has them too.
    ShownSaved,
    /// It also has the changes that the thread had made in silence when it caught up.
    Saved,
}

/// Why no checkpoint of a thread is on its way. One that is slow, or whose tries are broken off, has none.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Obstacle {
    /// Such as a machine that is down.
    Temporary,
    /// Too few machines have room on their disks, even with all that are down.
    Permanent,
}

/// Whether a job has nothing to gain by letting this thread run on.
///
/// Changes that nobody has seen are like any work since a checkpoint, so they hold up no job that cannot be
/// saved just now. Files that no checkpoint can ever have are safest if they are delivered at once.
pub fn may_stop(entry: &Entry, obstacle: Option<Obstacle>) -> bool {
    match entry.catch_up {
        _ if !entry.holds_files() => true,
        CatchUp::NotAsked | CatchUp::Asked { .. } => false,
        CatchUp::Done { is_safe: false } => obstacle == Some(Obstacle::Permanent),
        CatchUp::ShownSaved => obstacle.is_some(),
        CatchUp::Done { is_safe: true } | CatchUp::Undone | CatchUp::Replayable => true,
    }
}

impl Entry {
    pub fn holds_files(&self) -> bool {
        !self.exited && self.files == Files::Held
    }

    /// Whether only a replay could make its files again, if it were lost.
    pub fn relies_on_replay(&self) -> bool {
        self.holds_files() && self.catch_up == CatchUp::Replayable
    }

    /// Whether it has been asked to catch up, and may have more to save.
    pub fn is_catching_up(&self) -> bool {
        self.catch_up != CatchUp::NotAsked && !self.must_stop && !may_stop(self, None)
    }

    /// What each copy must be told before it runs any further.
    pub fn stop_order(&self) -> Option<Stop> {
        let deliver = self.files == Files::Held;
        match self.must_stop {
            true if self.mail_replay != MailReplay::None => Some(Stop::AfterMail),
            true if deliver && self.catch_up == CatchUp::Replayable => Some(Stop::AfterReplay),
            true => Some(Stop::Now { deliver }),
            false => (deliver && self.catch_up != CatchUp::NotAsked).then_some(Stop::Soon),
        }
    }

    /// `None` if the report is no news.
    pub fn catch_up_after(&self, report: FileState) -> Option<CatchUp> {
        let known = match self.catch_up {
            _ if !self.holds_files() || self.stop_order().is_none() => return None,
            CatchUp::Done { is_safe: true } | CatchUp::Undone => return None,
            CatchUp::NotAsked | CatchUp::Asked { .. } | CatchUp::Replayable => None,
            CatchUp::Done { is_safe: false } => Some(FileState::Unsaved),
            CatchUp::ShownSaved => Some(FileState::ShownSaved),
        };
        (Some(report) > known).then_some(match report {
            FileState::Unsaved => CatchUp::Done { is_safe: false },
            FileState::ShownSaved => CatchUp::ShownSaved,
            FileState::Saved => CatchUp::Done { is_safe: true },
        })
    }

    pub fn catch_up_after_loss(&self) -> CatchUp {
        match self.catch_up {
            CatchUp::Done { is_safe: false } if self.must_stop => CatchUp::Undone,
            CatchUp::Done { is_safe: false } => CatchUp::ASKED,
            // It may have counted on the checkpoint that it was restored from, which one holder may lack.
            CatchUp::ShownSaved if self.committed().is_none() && !self.must_stop => CatchUp::ASKED,
            catch_up => catch_up,
        }
    }

    /// Whether a restore must hear every holder. The thread cannot replay, and the checkpoint that has its files
    /// may be one that it was restored from, which one holder may lack.
    pub fn needs_newest_checkpoint(&self) -> bool {
        self.must_stop && self.holds_files() && self.catch_up == CatchUp::ShownSaved
    }

    /// A stop lets out lines that wait for a round. Those of any rank may speak of this one's files.
    pub fn catch_up_after_stop(&self) -> CatchUp {
        if self.committed().is_none() && self.catch_up == (CatchUp::Done { is_safe: false }) {
            return CatchUp::Replayable;
        }
        let may_have_shown = self.committed().is_some() && self.owner.is_some();
        let unsaved = self.catch_up_after(FileState::Unsaved).filter(|_| may_have_shown);
        unsaved.unwrap_or(self.catch_up)
    }

    /// A copy has stored all the files that it has. It is behind if a replay had yet to change them.
    pub fn files_after_delivery(&self, is_behind: bool) -> Files {
        match self.files {
            Files::Held if is_behind || self.catch_up == CatchUp::Undone => Files::Lost,
            Files::Held => Files::Delivered,
            files => files,
        }
    }
}
