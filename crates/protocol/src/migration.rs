//! The two ends of one thread's move, as state machines: which pages go when, and which stay on a disk.
//!
//! ```text
//! scan ─▶ pre-copy ─▶ await the intent ─▶ freeze ─▶ scan ─▶ copy in the pause ─▶ release ─▶ post-copy
//!   ▲────────┘
//! ```
//!
//! Invariant: each page that the thread has when it is frozen is either sent after it was last written,
//! or has not been written since a checkpoint that the destination holds.
//!
//! Who may run the thread meanwhile is decided by [`custody`](crate::custody). A move is called off by
//! dropping its machine.

use crate::postcopy::Postcopy;
use crate::precopy::Precopy;
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::PageSet;

/// A pause that would carry more than this is a long one, for which the link is cleared.
pub const LONG_PAUSE_BYTES: u64 = 16 << 20;
/// The first answer to a fault is short, so that the thread need not wait for much else.
const FAULT_BYTES: u64 = 32 << 10;
const POSTCOPY_BYTES: u64 = 256 << 10;

/// Why a thread moves, which decides how long it may wait for its destination's disk.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Urgency {
    /// Its job is giving up the node, or memory is short there.
    MakesRoom,
    /// A user waits for it.
    Requested,
    /// It only evens out the load, so it does better to run on than to wait for pages.
    Balances,
    /// It only evens out the load, but will have to queue for a CPU, so its pages can come meanwhile.
    JoinsQueue,
}

impl Urgency {
    /// `has_queue`: the job's threads there already wait for CPUs.
    pub fn at_destination(self, has_queue: bool) -> Self {
        if self == Self::Balances && has_queue { Self::JoinsQueue } else { self }
    }

    /// Whether the destination loads the thread's checkpoint before the release.
    pub fn preloads(self) -> bool {
        matches!(self, Self::Requested | Self::Balances)
    }
}

#[derive(Clone, Copy, Debug)]
pub struct Limits {
    /// Pre-copying ends once no more than this is left.
    pub enough_bytes: u64,
    /// If more than this is left when the thread has stopped, it follows the release.
    pub in_pause_bytes: u64,
}

/// What the source's driver must do next. It finishes each step before it asks for another.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Step {
    /// Scan the thread's pages, and pass the result to [`Source::on_scan`].
    Scan,
    /// Send these pages while the thread runs.
    Precopy(PageSet),
    /// Let the thread run on until both links are free for so many bytes.
    AwaitTurn(u64),
    /// Wait until the directory has recorded the move's intent.
    AwaitIntent,
    /// Stop the thread and take its record.
    Freeze {
        is_long: bool,
    },
    CopyInPause(PageSet),
    /// The point of no return. `missing` are those of `present` that will follow.
    Release {
        present: PageSet,
        missing: PageSet,
    },
    Postcopy(PageSet),
    Done,
}

#[derive(Debug)]
pub struct Source {
    phase: Phase,
    limits: Limits,
    precopy: Precopy,
    /// From the latest scan.
    present: PageSet,
    written: PageSet,
    has_had_turn: bool,
    sent_bytes: u64,
}

/// Named for what has been done last.
#[derive(Debug)]
enum Phase {
    Accepted,
    Scanned,
    Precopied,
    IntentRecorded,
    Frozen,
    ScannedFrozen,
    Copied { missing: PageSet },
    Released { postcopy: Postcopy, is_awaited: bool },
}

impl Source {
    /// For a thread whose offer has been accepted. The destination has `held` on its disk, as those pages
    /// were at the offer's scan. The first scan here must report every write since that one.
    pub fn new(held: PageSet, limits: Limits) -> Self {
        let (precopy, (present, written)) =
            (Precopy::new(held, limits.enough_bytes), Default::default());
        Self {
            phase: Phase::Accepted,
            limits,
            precopy,
            present,
            written,
            has_had_turn: false,
            sent_bytes: 0,
        }
    }

    /// The driver copies over so many streams at once.
    pub fn striped(mut self, streams: usize) -> Self {
        self.precopy.stripe(streams);
        self
    }

    pub fn step(&mut self) -> Step {
        let (phase, step) = match &mut self.phase {
            Phase::Accepted => (Phase::Scanned, Step::Scan),
            Phase::Scanned => match self.precopy.next(&self.present, &self.written) {
                Some(slice) => {
                    self.sent_bytes += slice.bytes();
                    (Phase::Precopied, Step::Precopy(slice))
                }
                None => (Phase::IntentRecorded, Step::AwaitIntent),
            },
            // One that is likely to stall waits now, before there is much for it to undo.
            Phase::Precopied => match self.turn_if(self.precopy.hot().bytes() > LONG_PAUSE_BYTES) {
                Some(wait) => return wait,
                None => (Phase::Scanned, Step::Scan),
            },
            Phase::IntentRecorded => {
                let is_long = self.left_bytes() > LONG_PAUSE_BYTES;
                match self.turn_if(is_long) {
                    Some(wait) => return wait,
                    None => (Phase::Frozen, Step::Freeze { is_long }),
                }
            }
            Phase::Frozen => (Phase::ScannedFrozen, Step::Scan),
            Phase::ScannedFrozen => {
                let left = self.precopy.missing(&self.present, &self.written);
                self.sent_bytes += left.bytes();
                let (now, missing) = match left.bytes() > self.limits.in_pause_bytes {
                    true => (PageSet::default(), left),
                    false => (left, PageSet::default()),
                };
                (Phase::Copied { missing }, Step::CopyInPause(now))
            }
            Phase::Copied { missing } => {
                let (present, missing) =
                    (std::mem::take(&mut self.present), std::mem::take(missing));
                let postcopy = Postcopy::new(missing.clone());
                (
                    Phase::Released { postcopy, is_awaited: false },
                    Step::Release { present, missing },
                )
            }
            Phase::Released { postcopy, is_awaited } => {
                let bytes = if std::mem::take(is_awaited) { FAULT_BYTES } else { POSTCOPY_BYTES };
                return postcopy.next(bytes).map_or(Step::Done, Step::Postcopy);
            }
        };
        self.phase = phase;
        step
    }

    /// What the destination lacked at the last scan, for as long as the thread has not been stopped.
    pub fn uncopied_bytes(&self) -> u64 {
        match self.phase {
            Phase::Scanned | Phase::Precopied | Phase::IntentRecorded => self.left_bytes(),
            _ => 0,
        }
    }

    /// Another thread waits for this one's memory. It is stopped and released at once, and all that the
    /// destination lacks follows.
    pub fn cut_short(&mut self) {
        (self.limits.in_pause_bytes, self.has_had_turn) = (0, true);
        self.precopy.stop();
    }

    /// See [`Precopy::hot`].
    pub fn hot(&self) -> &PageSet {
        self.precopy.hot()
    }

    pub fn on_scan(&mut self, present: PageSet, written: PageSet) {
        (self.present, self.written) = (present, written);
    }

    /// The thread runs at its destination, and waits for the page at this address.
    pub fn on_fault(&mut self, address: u64) {
        if let Phase::Released { postcopy, is_awaited } = &mut self.phase {
            *is_awaited = postcopy.on_fault(address);
        }
    }

    /// At the release this includes the pages that will follow it.
    pub fn sent_bytes(&self) -> u64 {
        self.sent_bytes
    }

    /// The most pages that the thread has had during the move.
    pub fn largest_bytes(&self) -> u64 {
        self.precopy.largest_bytes()
    }

    fn left_bytes(&self) -> u64 {
        self.precopy.lacking_bytes(&self.present)
    }

    /// A thread waits at most once, and not if it could undo much that has been copied meanwhile.
    fn turn_if(&mut self, would_stall: bool) -> Option<Step> {
        let waits =
            would_stall && !self.has_had_turn && !self.precopy.has_much_to_lose(&self.present);
        self.has_had_turn |= waits;
        waits.then(|| Step::AwaitTurn(self.left_bytes()))
    }
}

#[derive(Debug, Default)]
pub struct Destination {
    /// What the link has brought before the release. It may be newer than what the disk holds.
    received: Vec<Range<u64>>,
    /// After the release: how much is still to follow it.
    lacking_bytes: Option<u64>,
}

/// So much of a released thread was not sent, will not follow, and is not on the destination's disk.
#[derive(Debug, PartialEq, Eq)]
pub struct Unaccounted {
    pub bytes: u64,
}

impl Destination {
    /// Says whether the thread has landed, and so must be told of these pages.
    pub fn on_pages(&mut self, pages: &PageSet) -> bool {
        match &mut self.lacking_bytes {
            Some(lacking) => *lacking = lacking.saturating_sub(pages.bytes()),
            None => self.received.extend_from_slice(pages.runs()),
        }
        self.is_released()
    }

    /// Returns those of the pages `held` on the disk that the thread must load from there. On an error
    /// the thread must be declined, since it would run with zeros in place of some pages.
    pub fn on_release(
        &mut self,
        present: &PageSet,
        missing: &PageSet,
        held: &PageSet,
    ) -> Result<PageSet, Unaccounted> {
        self.lacking_bytes = Some(missing.bytes());
        let sent = PageSet::from(std::mem::take(&mut self.received)).union(missing);
        let unsent = present.difference(&sent);
        match unsent.difference(held).bytes() {
            0 => Ok(unsent),
            bytes => Err(Unaccounted { bytes }),
        }
    }

    pub fn is_released(&self) -> bool {
        self.lacking_bytes.is_some()
    }

    /// Whether the source has nothing more to send.
    pub fn is_complete(&self) -> bool {
        self.lacking_bytes == Some(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    /// So large that sixteen of them take several slices, and can make a long pause.
    const PIECE: u64 = 2 << 20;

    fn set(bits: u16) -> PageSet {
        (0..16).filter(|n| bits >> n & 1 == 1).map(|n| n * PIECE..(n + 1) * PIECE).collect()
    }

    #[test]
    fn a_release_is_declined_if_a_page_was_neither_sent_nor_held() {
        let release = |held| {
            let mut destination = Destination::default();
            destination.on_pages(&set(0b0001));
            destination.on_release(&set(0b1111), &set(0b0010), &set(held))
        };
        assert_eq!(release(0b1111), Ok(set(0b1100)));
        assert_eq!(release(0b0111), Err(Unaccounted { bytes: PIECE }));
    }

    proptest! {
        #[test]
        fn every_page_arrives_as_it_was_last_written_however_the_thread_behaves(
            held: u16,
            cut_short_at in 0..60,
            scans in prop::collection::vec((any::<u16>(), any::<u16>(), any::<u16>()), 64),
            enough_bytes in prop::sample::select(vec![0, PIECE, u64::MAX]),
            in_pause_bytes in prop::sample::select(vec![0, LONG_PAUSE_BYTES, u64::MAX]),
        ) {
            let mut source = Source::new(set(held), Limits { enough_bytes, in_pause_bytes });
            let (mut destination, mut scans) = (Destination::default(), scans.into_iter().cycle());
            // The pages whose copy on the disk, and whose copy from the link, are up to date.
            let (mut on_disk, mut in_memory) = (set(held), PageSet::default());
            let (mut last_present, mut landed, mut has_intent) = (u16::MAX, None, false);
            for nth in 0.. {
                if nth == cut_short_at {
                    source.cut_short();
                }
                match source.step() {
                    Step::Scan => {
                        let (a, b, c) = scans.next().unwrap();
                        // A page that was given up and is there again has been written.
                        let (present, written) = (a | b, a & b & c | (a | b) & !last_present);
                        on_disk = on_disk.difference(&set(written | !present));
                        in_memory = in_memory.difference(&set(written | !present));
                        source.on_scan(set(present), set(written));
                        last_present = present;
                    }
                    Step::Precopy(pages) | Step::CopyInPause(pages) | Step::Postcopy(pages) => {
                        prop_assert_eq!(destination.on_pages(&pages), landed.is_some());
                        in_memory = in_memory.union(&pages);
                    }
                    Step::AwaitTurn(_) => {}
                    Step::AwaitIntent => has_intent = true,
                    Step::Freeze { .. } => prop_assert!(has_intent),
                    Step::Release { present, missing } => {
                        landed = destination.on_release(&present, &missing, &set(held)).ok();
                    }
                    Step::Done => break,
                }
            }
            let unloaded = landed.unwrap();
            prop_assert!(destination.is_complete() && unloaded.difference(&on_disk).is_empty());
            prop_assert_eq!(in_memory.union(&unloaded), set(last_present));
        }
    }
}
