//! What a node and one of its workers say to each other, in order, over a socket pair.
//!
//! The node believes none of it beyond the worker's own job. Requests are level-triggered: after
//! `Land`, and after a `Thaw` from a move, the worker repeats all that the thread still waits for,
//! because the node that it asked may be gone or may have forgotten. Either side ignores a message
//! about a thread that it no longer has.

use super::chunks::{ChunkCommand, ChunkEvent};
use super::control::{Mark, OutputChunk};
use super::mail::Head;
use crate::chunks::Needed;
use crate::ending::FileState;
use crate::job_recovery::{Progress, Veto};
use crate::recovery::Watermark;
use bytes::Bytes;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use std::time::Duration;
use tidewater_model::{Epoch, Exit, Extent, PageSet, ThreadId};

/// The grain of [`Event::Mail`]. It is coarse, so that a stream of messages seldom wakes the node.
pub const MAIL_REPORT_BYTES: u64 = 8 << 20;

/// The longest list in [`Event::Watermarks`].
pub const MOST_WATERMARKS: usize = 4096;

/// A record has all its thread's mail, so it leaves a worker in parts of this size.
pub const PART_BYTES: u64 = 512 << 10;
/// How many follow [`Event::Frozen`] unasked.
pub const PARTS_AHEAD: usize = 2;

/// Mail between two threads of a job. Nodes route it, and may drop, repeat or reorder it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Packet {
    pub from: ThreadId,
    pub epoch: Epoch,
    pub to: ThreadId,
    /// Read only by the two mailboxes.
    pub head: Head,
    /// Part of a message. At most 64 KiB.
    pub body: Bytes,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum ToWorker {
    Thread(ThreadId, Command),
    Mail(Vec<Packet>),
    /// This thread has retired: whoever holds mail for it may let go.
    Gone(ThreadId),
    /// The job's count of recoveries. When it changes, some receiver may have rolled back.
    Recoveries(u64),
    /// No more room for mail can be had for now, so every thread should keep less.
    Cramped,
    /// All the job's threads, on every node, wait for one another.
    Stalled,
    /// A connection to another worker of the job has just been passed, as a descriptor.
    Link {
        id: LinkId,
        secret: [u8; 32],
        is_dialler: bool,
    },
    /// Mail for this thread, which was last heard of at this epoch, may go straight over that link.
    Route(ThreadId, Epoch, LinkId),
    /// The cache of the job's files is past its room, and the node cannot free it.
    ShrinkFileCache,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Command {
    /// Starts the thread from `main`. With `replay`, it had been born before and is being
    /// restored. Answered by `Started`.
    Birth {
        epoch: Epoch,
        extents: Vec<Extent>,
        parent: Option<ThreadId>,
        /// It must know this before it runs, or it would do what only a thread that recovers alone may.
        progress: Option<Progress>,
        replay: Option<Bytes>,
        /// Obeyed before the thread can run.
        stop: Option<Stop>,
    },
    /// Makes the extents ready for the node to write pages into. Answered by `Prepared`.
    Prepare {
        extents: Vec<Extent>,
        /// Whole spans of huge pages, all of which the thread has.
        huge: PageSet,
    },
    /// Resumes a prepared thread. Pages that were written but are not in `present` are discarded.
    /// With `replay` the record is a checkpoint: the thread takes its answers from that log, and
    /// nothing that it does may leave until the next `Saved`. Answered by `Started`.
    Land {
        epoch: Epoch,
        extents: Vec<Extent>,
        /// What has not been sent as `Part`s.
        record: Bytes,
        present: PageSet,
        /// Those of `present` that the node will write only after `Started`. A scan does not
        /// show them until then.
        missing: PageSet,
        replay: Option<Bytes>,
        /// Obeyed before the thread can run.
        stop: Option<Stop>,
        /// The planner moved it, so it will stay a while, and loses nothing by waiting for its turn.
        is_planned: bool,
    },
    /// Stops the thread and every write to its memory. Answered by `Frozen`.
    Freeze(Purpose),
    Thaw,
    /// Forgets the thread, in whatever state, and frees its memory. Answered by `Dropped`.
    Drop,
    /// A move was called off.
    Epoch(Epoch),
    /// The log is safe up to this offset.
    Logged(u64),
    /// The newest capture for a checkpoint is safe.
    Saved,
    /// The directory has this many of the thread's children.
    Spawned(u64),
    /// Output is safe up to here.
    Stored(Mark),
    /// Answers `Need::Memory` and `Need::Regain`.
    Memory(Result<(), String>),
    /// Answers `Need::Child`.
    Child(Result<ThreadId, String>),
    /// Answers `Need::Extent` with all that the thread may now use. If none fits, there are no more.
    Extents(Vec<Extent>),
    /// These missing pages are now in place.
    Delivered(PageSet),
    /// For a prepared thread: the next part of a record. An empty one ends a record that was captured
    /// as [`Purpose::Luggage`], and `Land` ends any other.
    Part(Bytes),
    /// Answered by `Part`, if the latest capture has any left.
    NextPart,
    /// The rest of the latest capture is not wanted.
    DropCapture,
    /// Answers `Exited`: no request will be refused for the quota that the thread held.
    TellParent,
    /// Answers `Need::Files`.
    FilesRecorded,
    Stop(Stop),
    /// The recovery of the thread's whole job has got this far. One follows each `Birth` or `Land`.
    Progress(Progress),
    /// The next capture for a checkpoint is for this cut.
    Cut(u64),
    /// Sets whether the thread is kept from running. Its mailbox stays alive. It may come before `Land`.
    Pause(bool),
    /// Answers `Need::Loan`.
    Loan(Option<Loan>),
    /// The tenant needs the quota elsewhere.
    RecallLoan,
    Chunks(ChunkCommand),
}

/// The thread's job is ending. Either may be repeated.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Stop {
    /// It runs on, has its files saved, and says `CaughtUp` at each step of that.
    Soon,
    /// It never runs again. It sends out what it has printed, with `deliver` its files too, as they
    /// are, and then says `Stopped`.
    Now { deliver: bool },
    /// It stops and delivers as soon as its files have all the changes that were shown.
    AfterReplay,
    /// It replays as far as its log goes, to send its mail again, and says `FilesRemade` on the way. It does not exit.
    AfterMail,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Purpose {
    /// The mailbox stays alive.
    Checkpoint,
    /// Nothing about the thread changes until `Thaw`, and commands that answer its requests are
    /// ignored. Packets for it go to the node, as for a thread that is not here.
    Move,
    /// The thread does not stop, and the capture's record is its mail alone. Its next captures for
    /// a move leave that mail out, so each such move must be given the latest.
    Luggage,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum FromWorker {
    Thread(ThreadId, Event),
    Mail(Vec<Packet>),
    /// The room for mail is nearly full. It is repeated for as long as anything is held up.
    MailWant(MailWant),
    /// The link has failed, or its keys are worn out.
    LinkClosed(LinkId),
    /// A sender would get further ahead of a receiver that only polls, if there were room to spare.
    MailWish {
        total_bytes: u64,
    },
}

/// Names a direct connection between two workers, at one of its ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LinkId(pub u64);

/// A worker has no more links than this. Mail to its other peers goes through its node.
pub const MOST_LINKS: usize = 32;

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct MailWant {
    pub total_bytes: u64,
    /// Of that, a message that is held up, if there is one.
    pub message_bytes: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Event {
    Prepared,
    /// `charge_bytes` includes `birth_bytes`. `final_bytes` is the charge at the end of a replay, if
    /// that changes it, and `peak_bytes` the highest on the way there. `children` counts all that it
    /// has spawned, and that a replay will.
    Started {
        charge_bytes: u64,
        final_bytes: Option<u64>,
        peak_bytes: u64,
        children: u64,
        /// How far the record and the log that it started from go.
        watermark: Watermark,
    },
    Frozen(Capture),
    /// The next part of the latest capture's record. All but the last are full.
    Part(Bytes),
    Dropped,
    /// Something waits for this to be safe. It follows on from the last `Log`, or after `Land` or
    /// `Thaw` from what is known to be safe.
    Log {
        from: u64,
        bytes: Bytes,
    },
    /// A checkpoint is wanted. `urgent`: a thread is blocked until there is one.
    WantSave {
        urgent: bool,
    },
    /// The thread blocks until it is answered. One at a time.
    Need(Need),
    /// The thread's charge has fallen to this.
    Shrunk {
        charge_bytes: u64,
    },
    /// The thread's mail has come to this, and stays within [`MAIL_REPORT_BYTES`] of it until the next.
    Mail {
        bytes: u64,
    },
    /// Record this child. The log that grants it is safe.
    Spawn {
        ordinal: u64,
        child: ThreadId,
    },
    /// The log that led to it is safe. The node retries until `Stored`.
    Output(OutputChunk),
    /// The thread has ended, its memory is freed, and its output and children are recorded. If it
    /// `holds_mail` it lives on as a mailbox, which can be frozen, moved and restored.
    Exited {
        exit: Exit,
        holds_mail: bool,
    },
    /// After `Exited`: no receiver can need anything more from this thread.
    Drained,
    /// Going on could give a wrong answer, as when a replay diverges, or the thread cannot start.
    Broken(String),
    /// The thread is parked until every missing page that `wanted` touches is `Delivered`.
    /// `stalled` is how long it has been parked before.
    Fault {
        wanted: Range<u64>,
        stalled: Duration,
    },
    /// The last missing page has come. `stalled` is how long the thread was parked in all.
    Whole {
        stalled: Duration,
    },
    /// After `Stop`: all of the thread's output and files are stored. It is behind if a replay had yet
    /// to change those files again.
    Stopped {
        is_behind: bool,
    },
    /// Answers [`Stop::Soon`], and tells of any change after [`Stop::Now`].
    CaughtUp(FileState),
    /// Output is leaving that follows a change to a file. No restore may find less log than this.
    ShowsFiles {
        log_end: u64,
    },
    /// The log is safe up to `log_end`, which is where it was when the thread heard of this round.
    Reached {
        round: u64,
        log_end: u64,
    },
    /// Output or an exit waits for a round that is newer than this one.
    WantRound {
        after: u64,
    },
    /// The rank keeps waiting for other ranks.
    Vote,
    Veto(Veto),
    /// The thread could not start, land or go on, since the worker has as many mappings as Linux allows.
    OutOfMappings,
    /// The thread has read the last of its log.
    Replayed,
    /// The thread cannot go on until its worker has at least this much room for mail. It is repeated
    /// now and then.
    NoRoom {
        least_bytes: u64,
        waited: Duration,
    },
    /// Just before the thread is drained: what it knows to be saved of its peers.
    Watermarks(Vec<(ThreadId, Watermark)>),
    /// So many inline children have been thrown away, and will be spawned with quota from the loan.
    LoanSpent {
        children: u64,
    },
    /// The rest of the loan is free, and no crash can bring back a child that used it.
    LoanReturned,
    Chunks(ChunkEvent),
    /// Its job is ending, and the replay that would make its files again has to wait for another thread.
    ReplayWaits,
    /// Under [`Stop::AfterMail`], its files have all the changes that were shown.
    FilesRemade,
    /// It was captured while paused, and has since had all the output stored that it can without running.
    /// It `has_output` still if its log has lines that it has yet to print again.
    OutputFlushed {
        has_output: bool,
    },
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Need {
    /// Raise the thread's charge to this. The worker has checked the thread's own cap. Unless the
    /// request `is_exact`, it is a step ahead of need, and a refusal is followed by one that is.
    Memory { charge_bytes: u64, is_exact: bool },
    /// Quota and an id for a child.
    Child,
    /// An extent of this class.
    Extent { len: u64 },
    /// Record that the thread has files, which a job that ends early must wait for.
    Files,
    /// A replay has come to a grant of this charge. It may have to wait, but cannot be refused.
    Regain { charge_bytes: u64 },
    /// Room for children that run inline. The answer is not logged, since the thread cannot tell it.
    Loan(LoanSize),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoanSize {
    /// How many may run at once, and the highest charge of each.
    pub children: u64,
    pub child_bytes: u64,
    /// How many there may be in all.
    pub ids: u64,
}

impl LoanSize {
    pub const MOST: Self = Self { children: 32, child_bytes: 256 << 20, ids: 1 << 16 };

    pub fn is_allowed(self) -> bool {
        (1..=Self::MOST.children).contains(&self.children)
            && self.child_bytes <= Self::MOST.child_bytes
            && self.ids <= Self::MOST.ids
    }
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Loan {
    pub size: LoanSize,
    pub ids: Range<u64>,
    pub node_cpus: f64,
}

/// All of a thread that is not in its pages.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Capture {
    /// Its first part. Only a worker can read it, but for the thread's charge, which it begins with.
    pub record: Bytes,
    /// How much more of it there is.
    pub rest_bytes: u64,
    /// The length of the log. What a replay has yet to read is in the record, and counts.
    pub log_end: u64,
    /// For a checkpoint: extents that the thread has given up. It will not touch them again
    /// unless they are listed to it anew, and they are free once the checkpoint is safe.
    pub unused: Vec<Extent>,
    /// The thread has exited, so it has no pages.
    pub exited: bool,
    /// Some of what it has printed is not yet stored.
    pub has_output: bool,
    /// How many of a worker's mappings it takes.
    pub mappings: u64,
    /// For a checkpoint: the chunks that it needs.
    pub chunks: Needed,
}
