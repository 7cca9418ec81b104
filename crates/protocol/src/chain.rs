//! What a holder keeps of one thread, and which writes it accepts.
//!
//! A chain is the thread's newest checkpoint and the log of nondeterministic answers since.
//! Log offsets count bytes from the thread's birth. Each recovery starts a new *lineage*, named by
//! its epoch, because the restored thread may part ways with whatever was never confirmed.
//!
//! Invariant: once sealed at an epoch, a chain accepts no write from an earlier one.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::Epoch;

/// Names a checkpoint. Number 0 is the thread's birth, which has no record and no pages.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct Stamp {
    pub lineage: Epoch,
    pub number: u64,
}

impl Stamp {
    /// Later than every checkpoint.
    pub const LAST: Self = Self { lineage: Epoch(u64::MAX), number: u64::MAX };

    pub fn is_birth(self) -> bool {
        self.number == 0
    }

    /// Whether this checkpoint, overlaid with every page written since `base`, is the thread's
    /// memory in `lineage`. It is if it is `base`, or was taken after `base` by the same copy.
    pub fn serves_as(self, base: Stamp, lineage: Epoch) -> bool {
        !self.is_birth() && (self == base || (self.lineage == lineage && self > base))
    }
}

/// The head of a checkpoint.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Save {
    pub epoch: Epoch,
    pub stamp: Stamp,
    /// Only pages written since this checkpoint come with it. `None`: all of them do.
    pub base: Option<Stamp>,
    /// The length of the log at the capture. The checkpoint makes what is before it needless.
    pub log_from: u64,
    /// For a job that recovers as a whole: the committed checkpoint. If the holder has it, it keeps
    /// it beside the newer ones, and adds to its log, until a save names another.
    ///
    /// A repair names the very checkpoint that it writes, which may then replace a newer one, as at a restore.
    pub keep: Option<Stamp>,
}

/// More log.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Append {
    pub epoch: Epoch,
    pub lineage: Epoch,
    /// The thread has no checkpoint, so at offset 0 this may start a chain.
    pub since_birth: bool,
    pub from: u64,
    pub bytes: Bytes,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum Refusal {
    #[error("the holder has seen a later epoch")]
    Fenced,
    #[error("the holder lacks what this write builds on")]
    Gap,
    #[error("the holder has restarted since it was chosen")]
    Restarted,
    #[error("the holder's copy is corrupt")]
    Corrupt,
    #[error("the holder's disk failed: {0}")]
    Disk(String),
    #[error("the holder has no room for so long a log, and needs a checkpoint instead")]
    LongLog,
    #[error("the holder's disk is full: No space left on device")]
    Full,
    /// The copy may be sound, so it is kept. These are the slots whose read failed.
    #[error("the holder's disk cannot read its copy: Input/output error")]
    Unreadable(Range<u64>),
}

/// All of a chain but its pages and record. The default is a chain that was never written.
#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Chain {
    pub sealed: Epoch,
    pub stamp: Stamp,
    pub log_from: u64,
    pub log: Vec<u8>,
}

/// What a chain has, which is all that a recovery needs to choose between holders.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Summary {
    pub stamp: Stamp,
    pub log: Range<u64>,
}

impl Chain {
    pub fn summary(&self) -> Summary {
        Summary { stamp: self.stamp, log: self.log_from..self.log_end() }
    }

    /// That part of the log, if this is still the chain that was summarised and has all of it.
    pub fn read_log(&self, part: &Summary) -> Option<&[u8]> {
        let at = |offset: u64| Some(offset.checked_sub(self.log_from)? as usize);
        self.log.get(at(part.log.start)?..at(part.log.end)?).filter(|_| self.stamp == part.stamp)
    }

    pub fn log_end(&self) -> u64 {
        self.log_from + self.log.len() as u64
    }

    pub fn seal(&mut self, epoch: Epoch) -> Result<(), Refusal> {
        if epoch < self.sealed {
            return Err(Refusal::Fenced);
        }
        self.sealed = epoch;
        Ok(())
    }

    /// Whether the append begins a log that takes this chain's place. Only a repair brings one of an
    /// earlier lineage at a later epoch, and this chain was then never committed.
    pub fn is_restarted_by(&self, append: &Append) -> bool {
        let lineage = self.stamp.lineage;
        let is_repair = append.lineage < lineage && lineage < append.epoch;
        append.since_birth && append.from == 0 && (append.lineage > lineage || is_repair)
    }

    /// Takes what is new in `append`. Repeats and overlaps are normal.
    pub fn append(&mut self, append: &Append) -> Result<(), Refusal> {
        if append.epoch < self.sealed {
            return Err(Refusal::Fenced);
        }
        if self.is_restarted_by(append) {
            let stamp = Stamp { lineage: append.lineage, number: 0 };
            *self = Self { sealed: append.epoch, stamp, ..Self::default() };
        }
        if append.lineage != self.stamp.lineage || append.from > self.log_end() {
            return Err(Refusal::Gap);
        }
        self.sealed = append.epoch;
        let known = (self.log_end() - append.from) as usize;
        self.log.extend_from_slice(append.bytes.get(known..).unwrap_or_default());
        Ok(())
    }

    /// Whether a restore at `epoch` should put the kept checkpoint `wanted` in this one's place. Its
    /// request may come late, when the copy that it started has been saved here already.
    pub fn gives_way_to(&self, wanted: Stamp, epoch: Epoch) -> bool {
        self.stamp != wanted && self.stamp.lineage < epoch
    }

    /// Adds to a chain that is kept beside a newer one, if the append follows on from its log.
    pub fn append_if_next(&mut self, append: &Append) {
        if append.lineage == self.stamp.lineage {
            // After a gap it is merely of no use for later points.
            let _ = self.append(append);
        }
    }

    /// Whether [`Chain::save`] would succeed.
    pub fn admits(&self, save: &Save) -> Result<(), Refusal> {
        let is_repair = save.keep == Some(save.stamp) && self.gives_way_to(save.stamp, save.epoch);
        if save.epoch < self.sealed || (save.stamp <= self.stamp && !is_repair) {
            return Err(Refusal::Fenced);
        }
        match save.base {
            Some(base) if !self.stamp.serves_as(base, save.stamp.lineage) => Err(Refusal::Gap),
            _ => Ok(()),
        }
    }

    pub fn save(&mut self, save: &Save) -> Result<(), Refusal> {
        self.admits(save)?;
        // Appends go on while a checkpoint is written, and those that follow it must stay.
        let continues = save.stamp.lineage == self.stamp.lineage
            && (self.log_from..self.log_end()).contains(&save.log_from);
        let needless =
            if continues { (save.log_from - self.log_from) as usize } else { self.log.len() };
        self.log.drain(..needless);
        (self.sealed, self.stamp, self.log_from) = (save.epoch, save.stamp, save.log_from);
        Ok(())
    }
}
