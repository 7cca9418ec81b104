//! An owner's side of a thread's chain: what to write, where, and when it counts as safe.
//!
//! Invariant: a write is confirmed only when every holder that the directory names has synced it.
//! Writes to other holders therefore wait for the directory to name them, and no log is appended
//! while that change is under way, or the new holders would miss it.

use crate::chain::{Append, Save, Stamp};
use crate::entry::{Entry, Holder, Op};
use crate::job_recovery::{Member, Mode};
use serde::{Deserialize, Serialize};
use tidewater_model::Epoch;

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub struct Keeper {
    history: History,
    holders: Vec<Holder>,
    holders_version: u64,
    /// The log that is not yet confirmed, and where it starts.
    tail: Vec<u8>,
    tail_from: u64,
    /// Where the append in flight ends.
    appending: Option<u64>,
    saving: Option<Stamp>,
    /// The cut that the newest save is for.
    saving_cut: u64,
    /// That save has its holders keep the base, and they can add to the base's log.
    keeps_base: bool,
    change: Option<Change>,
}

/// The part of a [`Keeper`] that moves with its thread.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct History {
    pub lineage: Epoch,
    /// The checkpoint since which written pages are tracked.
    pub base: Stamp,
    /// The highest number used, confirmed or not.
    attempts: u64,
    /// The holders cannot take more log until they have a new checkpoint.
    broken: bool,
    /// If its job recovers as a whole: the incarnation of this copy, and the cut that `base` is of.
    pub incarnation: u64,
    pub cut: u64,
    /// The checkpoint before `base`, and its cut, if the holders keep it with all the log since.
    kept: Option<(Stamp, u64)>,
    /// How much of the log is safe.
    safe_log_end: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash)]
struct Change {
    holders: Vec<Holder>,
    /// What the new holders have synced, once they have.
    written: Option<Safe>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Safe {
    /// The log, up to this offset.
    Log(u64),
    /// A checkpoint, and the length of the log that it makes needless.
    Checkpoint(Stamp, u64),
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Next {
    Confirm(Safe),
    /// Send this op, and keep showing the keeper the entry.
    Record(Op),
}

impl History {
    /// Of a thread that starts from `main` with nothing saved.
    pub fn newborn(epoch: Epoch) -> Self {
        Self {
            lineage: epoch,
            base: Stamp { lineage: epoch, number: 0 },
            attempts: 0,
            broken: false,
            incarnation: 0,
            cut: 0,
            kept: None,
            safe_log_end: 0,
        }
    }

    /// Of a thread restored from `stamp`. What it was restored from may lie on one disk only.
    pub fn restored(epoch: Epoch, stamp: Stamp) -> Self {
        Self { base: stamp, attempts: stamp.number, broken: true, ..Self::newborn(epoch) }
    }

    /// Of a thread that is about to start under this entry.
    #[must_use]
    pub fn starting_under(self, entry: &Entry) -> Self {
        let job = entry.member.as_ref().map(|member| member.job).unwrap_or_default();
        Self { incarnation: job.incarnation, cut: job.committed_cut, ..self }
    }

    /// The checkpoint of that cut, if the holders have it and all the safe log after it.
    pub fn checkpoint_of(&self, cut: u64) -> Option<Stamp> {
        let held = [(self.base, self.cut)].into_iter().chain(self.kept);
        held.filter(|_| !self.broken).find(|(_, of)| *of == cut).map(|(stamp, _)| stamp)
    }

    pub fn safe_log_end(&self) -> u64 {
        self.safe_log_end
    }

    /// Whether the thread's job has announced a cut that this copy has yet to save.
    pub fn owes_cut(&self, member: &Member) -> bool {
        self.incarnation == member.job.incarnation && self.cut < member.job.cut
    }
}

impl Keeper {
    /// Starts no write before it has been shown the entry that makes this node the owner.
    pub fn new(history: History) -> Self {
        Self {
            history,
            holders: Vec::new(),
            holders_version: 0,
            tail: Vec::new(),
            tail_from: 0,
            appending: None,
            saving: None,
            saving_cut: 0,
            keeps_base: false,
            change: None,
        }
    }

    pub fn history(&self) -> History {
        self.history
    }

    pub fn holders(&self) -> &[Holder] {
        &self.holders
    }

    pub fn must_save(&self) -> bool {
        self.history.broken
    }

    /// A holder has gone, restarted or lost its copy.
    pub fn mark_broken(&mut self) {
        self.history.broken |= !self.holders.is_empty();
    }

    /// A holder has no room for more log, even if it is the first.
    pub fn stop_logging(&mut self) {
        self.history.broken = true;
    }

    pub fn unconfirmed_bytes(&self) -> usize {
        self.tail.len()
    }

    /// Takes more log from the thread. `false` if it does not follow on from what came before.
    #[must_use]
    pub fn log(&mut self, from: u64, bytes: &[u8]) -> bool {
        // A piece may cross a checkpoint's confirmation. The thread then goes on from the checkpoint.
        if self.tail_from.saturating_add(self.tail.len() as u64) < from
            && from <= self.history.safe_log_end
        {
            self.tail.clear();
        }
        if self.tail.is_empty() {
            self.tail_from = from;
        }
        let end = self.tail_from.saturating_add(self.tail.len() as u64);
        let Some(known) = end.checked_sub(from) else { return false };
        self.tail.extend_from_slice(bytes.get(known as usize..).unwrap_or_default());
        end.checked_add(bytes.len() as u64).is_some()
    }

    pub fn wants_append(&self) -> bool {
        !self.tail.is_empty()
            && self.appending.is_none()
            && self.change.is_none()
            && !self.history.broken
    }

    /// `to` must be [`Keeper::holders`], unless there are none yet.
    pub fn begin_append(&mut self, epoch: Epoch, to: &[Holder]) -> Append {
        assert!(self.wants_append() && (self.holders.is_empty() || self.holders == to));
        self.change_to(to);
        self.appending = Some(self.tail_from + self.tail.len() as u64);
        Append {
            epoch,
            lineage: self.history.lineage,
            since_birth: self.history.base.is_birth(),
            from: self.tail_from,
            bytes: self.tail.clone().into(),
        }
    }

    /// Every holder has synced the append.
    pub fn appended(&mut self) -> Next {
        let end = self.appending.take().expect("an append is in flight");
        // With holders recorded, a change under way belongs to a save.
        if self.holders.is_empty() {
            self.record(Safe::Log(end))
        } else {
            Next::Confirm(self.confirm(Safe::Log(end)))
        }
    }

    pub fn append_failed(&mut self) {
        self.appending = None;
        if self.holders.is_empty() {
            self.change = None;
        }
    }

    pub fn may_save(&self) -> bool {
        self.saving.is_none() && self.change.is_none()
    }

    /// The capture must be taken after this call. The driver fills in `log_from` then, and
    /// clears `base` if a holder cannot build on it.
    pub fn begin_save(&mut self, epoch: Epoch, to: &[Holder]) -> Save {
        assert!(self.may_save());
        self.change_to(to);
        self.history.attempts += 1;
        let stamp = Stamp { lineage: self.history.lineage, number: self.history.attempts };
        (self.saving, self.keeps_base) = (Some(stamp), false);
        let base = Some(self.history.base).filter(|base| !base.is_birth());
        Save { epoch, stamp, base, log_from: 0, keep: None }
    }

    /// Lets the rank's birth be its part of the cut at which its job comes to recover as a whole, if it has
    /// never been saved. Its senders have then kept all their mail for it, and its holders all its log.
    pub fn join_cut_by_birth(&mut self, member: &Member) {
        let history = &mut self.history;
        let is_unsaved = history.attempts == 0 && !history.broken;
        if member.job.mode == Mode::Joining && history.owes_cut(member) && is_unsaved {
            history.cut = member.job.cut;
        }
    }

    /// Makes the save that has just begun this rank's part of its job's newest cut.
    pub fn join_cut(&mut self, save: &mut Save, member: &Member) {
        self.saving_cut = member.job.cut;
        if !member.job.mode.rolls_back() {
            return;
        }
        // A round may yet commit a log that starts at this copy's birth.
        let birth = Stamp { lineage: self.history.lineage, number: 0 };
        save.keep = Some(if member.committed.is_blank() { birth } else { member.committed.stamp });
        self.keeps_base = save.keep == Some(self.history.base) && self.change.is_none();
    }

    /// Every holder has synced the checkpoint.
    pub fn saved(&mut self, log_from: u64) -> Next {
        let safe = Safe::Checkpoint(self.saving.expect("a save is in flight"), log_from);
        if self.change.is_some() { self.record(safe) } else { Next::Confirm(self.confirm(safe)) }
    }

    pub fn save_failed(&mut self) {
        (self.saving, self.change) = (None, None);
    }

    /// Whether a `Hold` is on its way to the directory. The thread must not start to leave
    /// meanwhile, or the op could be overtaken and ignored.
    pub fn is_recording(&self) -> bool {
        self.change.as_ref().is_some_and(|change| change.written.is_some())
    }

    /// Whether the holders are being replaced, or chosen for the first time.
    pub fn is_changing(&self) -> bool {
        self.change.is_some()
    }

    /// Takes an entry that names this node as the owner.
    pub fn observe(&mut self, entry: &Entry) -> Option<Safe> {
        let advanced = entry.holders_version > self.holders_version;
        self.holders.clone_from(&entry.holders);
        self.holders_version = entry.holders_version;
        let change = self.change.take_if(|change| advanced && change.written.is_some())?;
        assert_eq!(change.holders, entry.holders, "only the owner changes a thread's holders");
        change.written.map(|safe| self.confirm(safe))
    }

    fn change_to(&mut self, holders: &[Holder]) {
        assert!(!holders.is_empty());
        if holders != self.holders {
            self.change = Some(Change { holders: holders.to_vec(), written: None });
        }
    }

    fn record(&mut self, safe: Safe) -> Next {
        let change = self.change.as_mut().expect("the holders are changing");
        change.written = Some(safe);
        Next::Record(Op::Hold { version: self.holders_version, holders: change.holders.clone() })
    }

    fn confirm(&mut self, safe: Safe) -> Safe {
        let (Safe::Log(end) | Safe::Checkpoint(_, end)) = safe;
        let covered = end.saturating_sub(self.tail_from).min(self.tail.len() as u64);
        self.tail.drain(..covered as usize);
        self.tail_from += covered;
        let history = &mut self.history;
        if let Safe::Checkpoint(stamp, _) = safe {
            // Or this checkpoint stands in for some log, which the kept one will never get.
            let has_all_log = history.safe_log_end >= end && !history.broken;
            history.kept = (self.keeps_base && has_all_log).then_some((history.base, history.cut));
            self.saving = None;
            (history.base, history.cut, history.broken) = (stamp, self.saving_cut, false);
        }
        history.safe_log_end = history.safe_log_end.max(end);
        safe
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::NodeId;

    #[test]
    fn a_log_may_skip_what_a_checkpoint_has_made_needless_and_no_more() {
        let holders = vec![Holder { node: NodeId(1), disk: 1, boot: 1 }];
        let mut keeper = Keeper::new(History::newborn(Epoch(2)));
        keeper.observe(&Entry { holders: holders.clone(), ..Entry::default() });
        keeper.begin_save(Epoch(2), &holders);
        keeper.saved(100);

        assert!(keeper.log(10, b"late"));
        assert!(!keeper.log(101, b"gap"));
        assert!(keeper.log(100, b"next"));
        let append = keeper.begin_append(Epoch(2), &holders);
        assert_eq!((append.from, &append.bytes[..]), (100, &b"next"[..]));
    }
}
