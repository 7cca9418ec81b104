//! The directory's record of one thread, and the changes that a node may ask for.
//!
//! Invariant: only `owner` at `epoch`, or `intent` at `epoch.moved()` once the owner has released
//! the thread to it, may run the thread.
//!
//! Every [`Op`] is idempotent and has no result: the node is shown the entry as it stands
//! afterwards, and acts on that. An op whose conditions fail changes nothing.

use crate::directory::StorageGrant;
use crate::ending::{FileState, Obstacle};
use crate::job_recovery::{Member, Point, Report};
use crate::recovery::Watermark;
use crate::suspension::{Saved, Suspension};
use serde::{Deserialize, Serialize};
use tidewater_model::{Epoch, Exit, Extent, NodeId, SessionId, ThreadId};

/// Bounds an entry. Extents double in size, so an honest thread has a few dozen at most.
pub const MOST_EXTENTS: usize = 1024;

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Entry {
    /// `None` while the thread is suspended, or waits for a node to be born or restored on.
    pub owner: Option<Seat>,
    pub epoch: Epoch,
    /// Where the owner has said that it may release the thread to.
    pub intent: Option<Seat>,
    /// Set when the decision that made `epoch` knew that nobody else had run the thread since
    /// the given epoch, so the owner may resume a copy that it had released then.
    pub unbroken_since: Option<Epoch>,
    /// Empty until the thread first needs something saved: until then its birth is its checkpoint.
    pub holders: Vec<Holder>,
    /// Counts changes of `holders`.
    pub holders_version: u64,
    /// The first is the thread's home. Emptied at exit.
    pub extents: Vec<Extent>,
    /// Counts changes of `extents`.
    pub extents_version: u64,
    pub parent: Option<ThreadId>,
    /// How many threads this one has spawned.
    pub spawned: u64,
    /// What threads that have retired knew to be saved of this one, and what its own output has shown.
    pub watermark: Watermark,
    pub moves: u64,
    /// An exited thread keeps its entry while it holds mail that a receiver may yet need.
    pub exited: bool,
    /// The thread was given up for lost while it had holders or was moving, so its charge may be in
    /// nobody's lease. Quota is held back for it until the owner says `Restored`.
    pub restoring: bool,
    pub files: Files,
    pub catch_up: CatchUp,
    /// Its job is ending, and lasts only until its threads' output and files are delivered.
    pub must_stop: bool,
    /// It has obeyed `must_stop`, or never can. Or it is a rank that has failed, and has no more to deliver.
    pub stopped: bool,
    /// It was lost before it had obeyed `must_stop`, so it delivers only what its checkpoint has.
    pub cut_short: bool,
    /// Set if its job recovers as a whole, or one of its ranks has ever voted for that.
    pub member: Option<Box<Member>>,
    /// Set once it has ever been ordered to suspend.
    #[serde(default)]
    pub suspension: Option<Box<Suspension>>,
    #[serde(default)]
    pub mail_replay: MailReplay,
    #[serde(default)]
    pub storage: StorageGrant,
}

impl Entry {
    /// Whether it may have output or files that are not stored.
    pub fn may_have_more(&self) -> bool {
        !self.exited && !self.stopped && matches!(self.files, Files::None | Files::Held)
    }

    /// Whether its job is ending, and a new copy would have nothing to deliver or to void.
    pub fn has_nothing_to_restore(&self) -> bool {
        self.must_stop
            && self.files != Files::Held
            && self.restored_from().is_empty()
            && self.mail_replay == MailReplay::None
    }

    /// Whether its job's end waits for it.
    pub fn is_awaited(&self) -> bool {
        let is_blank = self.owner.is_none() && self.has_nothing_to_restore();
        self.must_stop && self.may_have_more() && !is_blank
    }

    /// Set while the thread is saved only for its job's cuts.
    pub fn member_in_cuts(&self) -> Option<&Member> {
        self.member.as_deref().filter(|member| member.job.mode.takes_cuts())
    }

    /// Whether it is a broken rank, which the others neither wait for nor roll back with them.
    pub fn is_left_out_of_cuts(&self) -> bool {
        self.catch_up == CatchUp::Undone && self.committed().is_some()
    }

    /// What the thread would be restored to, if its job recovers as a whole.
    pub fn committed(&self) -> Option<&Point> {
        let member = self.member.as_deref().filter(|member| member.job.mode.rolls_back());
        member.map(|member| &member.committed)
    }

    /// Whether a confirmed checkpoint of this cut is the one to go back to. A rank whose job recovers as a
    /// whole goes back to the committed cut, which may be an older one.
    pub fn would_restore_cut(&self, cut: u64) -> bool {
        self.committed().and(self.member.as_ref()).is_none_or(|it| it.job.committed_cut == cut)
    }

    /// The holders that the thread would be restored from. With none, it would be born again.
    pub fn restored_from(&self) -> &[Holder] {
        match self.committed() {
            None => &self.holders,
            Some(point) if point.is_blank() => &[],
            Some(point) => &point.holders,
        }
    }

    /// The holders that must keep their copies, besides the newest. A rank that would be born again has some
    /// once it has answered a round, which may commit whenever the other ranks have answered too.
    pub fn relied_on(&self) -> &[Holder] {
        let answer = self.member.as_deref().and_then(Member::answer).filter(|it| !it.is_blank());
        match (self.restored_from(), answer) {
            ([], Some(point)) => &point.holders,
            (holders, _) => holders,
        }
    }
}

/// Whether a living thread has made files that its job's user is to get.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Files {
    #[default]
    None,
    /// They are in its memory.
    Held,
    /// It has finished or was stopped, and they are stored. No later copy may void them.
    Delivered,
    /// It cannot be restored, or could deliver them only as they were before a crash.
    Lost,
}

/// A stopped thread cannot replay. So before a job stops, each thread with files *catches up*: it
/// finishes any replay, and then has its files as others knew them. See [`crate::ending::files`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CatchUp {
    #[default]
    NotAsked,
    /// It then takes a checkpoint, so that no later crash can change the results. The flag is only a
    /// part of the stored format.
    Asked { must_save: bool },
    /// [`FileState::Saved`] if it is safe, and otherwise [`FileState::Unsaved`].
    Done { is_safe: bool },
    /// Its files may lack changes that were shown, and its log may not say so.
    Undone,
    /// [`FileState::ShownSaved`].
    ShownSaved,
    /// It has been told to stop with files that are in no checkpoint. Its log has all that was shown of them.
    Replayable,
}

/// A thread that is lost after the stop replays all the same, while a [`CatchUp::Replayable`] one may need its mail.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum MailReplay {
    #[default]
    None,
    Ordered,
    /// Its own files need no more mail.
    FilesRemade,
}

impl CatchUp {
    pub const ASKED: Self = Self::Asked { must_save: true };
}

impl Entry {
    /// The node that owns the thread, unless it has exited.
    pub fn living_on(&self) -> Option<NodeId> {
        self.owner.filter(|_| !self.exited).map(|seat| seat.node)
    }
}

/// A node, for as long as one lease lasts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Seat {
    pub node: NodeId,
    pub session: SessionId,
}

/// A node that keeps a thread's checkpoint and log, as it was when it took them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Holder {
    pub node: NodeId,
    pub disk: u64,
    pub boot: u64,
}

/// Sent with the epoch that the asker knows, which must be the entry's. For `Commit` and
/// `Decline` that is the source's epoch. All but those two must come from the owner.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Op {
    /// Only shows the entry, to anyone and at any epoch.
    Ask,
    /// Sets `intent`. If `to` is not a live session, acts as `Abort`.
    Intend { to: Seat },
    /// The owner has not released the thread and never will at this epoch.
    /// Advances to `epoch.settled()`, clears `intent`, sets `unbroken_since`.
    Abort,
    /// From `intent`: it holds the release. It becomes the owner at `epoch.moved()`.
    Commit,
    /// From a destination: it has not run the thread and never will from this epoch. Acts as
    /// `Abort` if `intent` is the asker or is not yet set, since `Intend` may still be on its way.
    Decline,
    /// The owner's worker died with the thread in it, and the thread is not restored anywhere.
    /// The directory treats the thread as it would if the owner's lease had ended.
    Lost,
    /// The same, if the machine killed the worker, gave it damaged files or may have made it late, or the
    /// node needed a replay's memory. It is not held against the job.
    Killed,
    /// The owner has found no room to restore a thread that needs this much. Like `Lost`, but it
    /// is not held against the job, and the thread's next node is chosen for its size.
    Unhoused { bytes: u64 },
    /// The owner could not store the job's files or start its worker, has suspended the thread, or has lost
    /// the disk or the node that had its pages. Like `Lost`, but it is not held against the job.
    Unstarted,
    /// The owner has the restored thread in memory, and its charge in `Sync::reservations`.
    Restored,
    /// Replaces `holders`, if `version` is `holders_version`.
    Hold { version: u64, holders: Vec<Holder> },
    /// Adds an extent of this class, if `version` is `extents_version`. If addresses have run
    /// out, only the version advances.
    Grow { version: u64, len: u64 },
    /// Frees extents that no checkpoint or log names, if `version` is `extents_version`.
    Shrink { version: u64, extents: Vec<Extent> },
    /// Gives birth to a child, if `ordinal` is `spawned`. Its quota was taken from the node's lease.
    Spawn { ordinal: u64, child: ThreadId },
    /// The thread has exited, and its output and files are stored, but the exit cannot be recorded
    /// until its mail is safe. If every rank has got as far, nobody will want that mail, and the job
    /// ends. Only the delivery of the files is kept durably, so this is repeated to each new leader.
    Finish,
    /// The same for a rank that has failed, which fails its job at once. It is still restored if it is
    /// lost, since other threads may need its mail to catch up.
    Fail(Exit),
    /// Records the exit, once, and frees the extents. The thread's mail must be safe. A rank's failure
    /// fails the job, and the last rank's exit ends it.
    Exit(Exit),
    /// Removes an exited thread's entry.
    Retire,
    /// Ends the job with an error, because going on could give a wrong answer.
    FailJob { reason: String },
    /// The thread is about to make its first file.
    HoldFiles,
    /// The thread has got this far with what `catch_up` asked.
    CaughtUp(FileState),
    /// What keeps the checkpoint from coming that its job's end waits for. Like `Finish`, it is repeated
    /// to each new leader.
    Obstructed(Option<Obstacle>),
    /// The thread has obeyed `must_stop`, and its output and files are stored. It is behind if a
    /// replay had yet to change those files again.
    Stopped { is_behind: bool },
    /// For a job that recovers as a whole.
    Report(Report),
    /// The owner has thrown away a copy from before its job's rollback, and will restore it.
    RollBack,
    /// Raises these threads' `watermark`s. It goes before `Retire`, after which this thread could not
    /// tell that one of them had gone back.
    RaiseWatermarks(Vec<(ThreadId, Watermark)>),
    /// Ends the job with an error, because it cannot go on. Its threads are sound, so they catch up first.
    StopJob { reason: String },
    /// The owner has saved the thread while it was paused, and has thrown its copy away.
    Suspended(Saved),
    /// A coupled rank is paused under the order to suspend that has this number, and is saved as it is now.
    ReadyToSuspend { order: u64, saved: Saved },
    /// From a holder of a thread that has no owner, at any epoch: its copy is damaged.
    CopyDamaged,
    /// The replay that its job's end waits for has had to wait for another thread. It is repeated like `Obstructed`.
    ReplayWaits,
    /// See [`MailReplay::FilesRemade`].
    FilesRemade,
}
