//! Every bound and delay of a thread's mail, log and output.

use std::time::Duration;

/// This crate's tests shrink every size, so that small runs press against the bounds.
const KIB: u64 = if cfg!(test) { 4 } else { 1 << 10 };
const MIB: u64 = KIB << 10;

pub const FRAGMENT_BYTES: u64 = 64 * KIB;
/// What a fragment costs to keep, beyond its payload. All bounds on mail count it.
pub const FRAGMENT_OVERHEAD_BYTES: u64 = 96;

/// Each end of a stream is kept for as long as both threads live. It takes about this much when it is empty.
const STREAM_END_BYTES: u64 = 640;
/// So many of a thread's are part of its worker's own memory, so that the free room is left for messages.
const FREE_STREAM_ENDS: u64 = 512;

/// What so many ends of streams count for in a thread's mail.
pub fn streams_bytes(ends: usize) -> u64 {
    (ends as u64).saturating_sub(FREE_STREAM_ENDS) * STREAM_END_BYTES
}

/// What may be in flight on a stream, before its receiver has been heard from and after.
pub const FIRST_WINDOW_BYTES: u64 = 256 * KIB;
pub const WINDOW_BYTES: u64 = 2 * MIB;
/// A receiver acknowledges at once after this much, and otherwise waits for a packet to ride on.
pub const ACK_EVERY_BYTES: u64 = 256 * KIB;
pub const ACK_DELAY: Duration = Duration::from_millis(10);
pub const TRICKLE_ACK_DELAY: Duration = Duration::from_millis(80);

/// Whether a stream has lasted, and has little that awaits an ack. An ack for each of its messages would
/// more than double the wake-ups, and a loss shows as a gap when the next comes.
pub fn is_trickle(fragments: u64, unacked_bytes: u64) -> bool {
    fragments > 16 && unacked_bytes <= 16 << 10
}

/// Past either, a receiver admits only a message that its thread has waited for. Promised mail
/// that it has waited for may pass the second.
pub const INBOX_STREAM_BYTES: u64 = 4 * MIB;
pub const INBOX_BYTES: u64 = 16 * MIB;

/// A send blocks while this much is unreceived on its stream, one larger message aside. Senders
/// that wait for one another may pass this bound and [`BACKLOG_BYTES`]: see `deadlock`.
pub const BACKLOG_STREAM_BYTES: u64 = 4 * MIB;
/// On the elastic port that bound doubles after a send has waited this long, and so does the wait.
pub const SLACK_PATIENCE: Duration = Duration::from_millis(20);
/// A send blocks while this much is unreceived on all streams together.
pub const BACKLOG_BYTES: u64 = 1024 * MIB;
/// A stream's sender gets [`BACKLOG_STREAM_BYTES`] further ahead each time that it has been held back for this
/// long by a thread that only listens. It is long enough for a job that stands still to be found first.
pub const LISTENING_PATIENCE: Duration = Duration::from_secs(4);
/// A poll that finds nothing counts as listening for this long, which is more than lies between two chases.
pub const POLL_LIFE: Duration = Duration::from_secs(2);

/// A receive that waits for news gives up after this long, so its thread still counts as one that polls.
pub const NEWS_PATIENCE: Duration = Duration::from_secs(1);

/// A sender that keeps this much received mail asks for checkpoints. Each costs about a thread's
/// size, so asking sooner costs more of them; asking later makes the sender heavier to move.
pub fn kept_bytes(thread_bytes: u64) -> u64 {
    thread_bytes.saturating_mul(2).clamp(4 * MIB, 256 * MIB)
}

/// A sender that keeps this much blocks. The margin lets it go on while the checkpoints are taken.
pub fn most_kept_bytes(thread_bytes: u64) -> u64 {
    2 * kept_bytes(thread_bytes) + 32 * MIB
}

/// The longest that a thread puts off a checkpoint so that its neighbours' come first.
pub const TURN: Duration = Duration::from_millis(200);

/// How soon a send is tried again when its worker has no room for it.
pub const CRAMPED_DELAY: Duration = Duration::from_millis(10);
/// How often the node is told of such a send.
pub const CRAMPED_REPORT_GAP: Duration = Duration::from_millis(500);

/// A log this long asks for a checkpoint, and blocks its thread at four times it.
pub fn log_bytes(thread_bytes: u64) -> u64 {
    (thread_bytes / 8).clamp(4 * MIB, 32 * MIB)
}

/// A log goes to its node in pieces of about this size.
pub const LOG_PIECE_BYTES: u64 = MIB;

/// How long a receiver lets exited senders linger, so that one checkpoint frees many.
pub fn linger(thread_bytes: u64) -> Duration {
    Duration::from_secs(2) + Duration::from_millis(thread_bytes / (20 << 10))
}

/// A write blocks while this much output is not yet stored.
pub const OUTPUT_BYTES: u64 = MIB;
/// Once a worker's threads have this much output and log waiting, each gets only a ration of either.
pub const WORKER_BUFFER_BYTES: u64 = 32 * MIB;
pub const RATION_BYTES: u64 = 64 * KIB;
pub const OUTPUT_BATCH_BYTES: u64 = 512 * KIB;
pub const LARGEST_WRITE_BYTES: u64 = 64 * MIB;
/// An unfinished line is held back until it is this long or this old.
pub const LINE_BYTES: u64 = 64 * KIB;
pub const LINE_DELAY: Duration = Duration::from_millis(250);

/// A thread that cannot replay blocks while this much of its output is tentative.
pub const MOST_UNCOMMITTED_BYTES: u64 = 32 << 30;

/// How long its output waits before it asks for a checkpoint. Those then take about a twentieth of its time, going by how
/// long the last one `took` and how much the thread has grown since.
pub fn commit_delay(took: Duration, grown_bytes: u64) -> Duration {
    const SAVED_BYTES_PER_MS: u64 = 512 << 10;
    let expected = took + Duration::from_millis(grown_bytes / SAVED_BYTES_PER_MS);
    (20 * expected).max(Duration::from_secs(1))
}

/// In a job that recovers as a whole, output waits this long for the next round, to share it.
pub const ROUND_GAP: Duration = Duration::from_millis(200);

/// A rank depends on others once it has had a message a second from ranks that it named, for this
/// long and for this many. Shorter jobs would gain too little to pay for a checkpoint.
pub const DEPENDENCE_WINDOW: Duration = Duration::from_secs(2);
pub const DEPENDENCE_RECEIVES: u64 = 8;

/// A thread's lists of its descendants' streams and of its own are free up to this length each. Past it they
/// count as mail, or in a job of `Behaviour::V1` are cut.
pub const FREE_LISTED_STREAMS: usize = 4096;

/// A spawn blocks while the directory lacks this many of the thread's children.
pub const UNRECORDED_CHILDREN: usize = 1024;
/// The longest that a child waits for its parent to spawn others, unless the parent blocks first.
pub const GATHER_CHILDREN: Duration = Duration::from_micros(700);

/// A delay that doubles with each try.
#[derive(Clone, Copy)]
pub struct Backoff {
    first_ms: u64,
    longest_ms: u64,
}

impl Backoff {
    /// A sender that expects an answer.
    pub const UNANSWERED: Self = Self { first_ms: 50, longest_ms: 1_600 };
    /// The same on a [trickle](is_trickle).
    pub const TRICKLE: Self = Self { first_ms: 150, ..Self::UNANSWERED };
    /// A sender whose receiver will speak when it has news, unless that packet is lost.
    pub const PATIENT: Self = Self { first_ms: 500, longest_ms: 8_000 };
    /// A receiver that waits on a sender which may have ended.
    pub const WAITING: Self = Self { first_ms: 10_000, longest_ms: 600_000 };
    /// The same, at first, if that sender has never written on the stream.
    pub const UNHEARD: Self = Self { first_ms: 200, ..Self::WAITING };
    /// A receiver whose receives from such a sender keep timing out.
    pub const TIMING_OUT: Self = Self { first_ms: 2_000, longest_ms: 16_000 };

    pub fn after(self, tries: u32) -> Duration {
        Duration::from_millis((self.first_ms << tries.min(16)).min(self.longest_ms))
    }
}

/// So many of a thread's children run inline at once. A further spawn waits for one of them to end.
pub const INLINE_CHILDREN: u64 =
    if cfg!(test) { 4 } else { crate::wire::worker::LoanSize::MOST.children };
/// An inline child that is older than this is thrown away.
pub const INLINE_LIFE: Duration = Duration::from_millis(300);
/// The most that one may send its parent, which logs it all. It may be sent eight times as much.
pub const INLINE_MAIL_BYTES: u64 = 256 * KIB;
/// A loan that has not been used for this long is returned.
pub const LOAN_LINGER: Duration = Duration::from_millis(200);
