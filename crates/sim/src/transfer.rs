//! Drives the shipped state machines for the pages of one move.
//!
//! Only the pages that the machines choose are sent, and the rest are taken from the destination's
//! disk, so a wrong choice gives the thread pages from different moments. A stream is reliable and in
//! order, so all that it carries, a post-copy's pages too, is put in place when the release arrives.

use crate::guest::PAGES;
use crate::node::Copy;
use tidewater_model::{PAGE_BYTES, PageSet};
use tidewater_protocol::migration::{Destination, Limits, Source, Step};

type Pages = [u64; PAGES];

pub struct Transfer {
    source: Source,
    awaits_intent: bool,
    stream: Stream,
}

/// What the destination has and is sent.
#[derive(Clone)]
pub struct Stream {
    replica: Replica,
    frames: Vec<Frame>,
}

/// The checkpoint that the destination has pinned, and which of its pages were offered as unchanged.
pub type Replica = Option<(Pages, u8)>;

#[derive(Clone)]
enum Frame {
    /// These pages, and the memory that they were read from.
    Pages(PageSet, Pages),
    Release {
        present: PageSet,
        missing: PageSet,
    },
}

impl Transfer {
    /// `method` picks one of the ways to move.
    pub fn new(replica: Replica, method: u64) -> Self {
        let enough_bytes = [0, 2 * PAGE_BYTES, u64::MAX][method as usize % 3];
        let in_pause_bytes = [0, u64::MAX][method as usize / 3 % 2];
        let held = set(replica.map_or(0, |(_, held)| held));
        let source = Source::new(held, Limits { enough_bytes, in_pause_bytes });
        Self { source, awaits_intent: false, stream: Stream { replica, frames: Vec::new() } }
    }

    /// Goes on until the thread may run for a while. Returns the stream once it is to be released.
    pub fn advance(&mut self, copy: &mut Copy, has_seen_intent: bool) -> Option<Stream> {
        while has_seen_intent || !self.awaits_intent {
            let (frames, memory) = (&mut self.stream.frames, copy.guest.program.pages);
            match self.source.step() {
                Step::Scan => self.source.on_scan(set(u8::MAX), set(copy.writes.take_scan())),
                Step::Precopy(pages) => {
                    frames.push(Frame::Pages(pages, memory));
                    return None;
                }
                Step::AwaitIntent => self.awaits_intent = true,
                // The thread does not run again before the release, which is all that a freeze means.
                Step::AwaitTurn(_) | Step::Freeze { .. } => {}
                Step::CopyInPause(pages) | Step::Postcopy(pages) => {
                    frames.push(Frame::Pages(pages, memory))
                }
                Step::Release { present, missing } => {
                    frames.push(Frame::Release { present, missing })
                }
                Step::Done => return Some(self.stream.clone()),
            }
        }
        None
    }
}

impl Stream {
    /// The thread's memory at the destination, and whether any of it came from the disk.
    pub fn assemble(&self) -> (Pages, bool) {
        let (mut destination, mut memory, mut is_warm) =
            (Destination::default(), [0; PAGES], false);
        let mut fill = |pages: &PageSet, from: &Pages| {
            let addresses =
                pages.runs().iter().flat_map(|run| run.clone().step_by(PAGE_BYTES as usize));
            addresses
                .map(|at| (at / PAGE_BYTES) as usize)
                .for_each(|page| memory[page] = from[page]);
        };
        for frame in &self.frames {
            match frame {
                Frame::Pages(pages, from) => {
                    destination.on_pages(pages);
                    fill(pages, from);
                }
                Frame::Release { present, missing } => {
                    let (checkpoint, held) = self.replica.unwrap_or_default();
                    let unloaded = destination
                        .on_release(present, missing, &set(held))
                        .expect("every page is sent or held");
                    is_warm = !unloaded.is_empty();
                    fill(&unloaded, &checkpoint);
                }
            }
        }
        assert!(destination.is_complete(), "the source has finished and pages are lacking");
        (memory, is_warm)
    }
}

fn set(bits: u8) -> PageSet {
    let pages = (0..PAGES as u64).filter(|page| bits >> page & 1 == 1);
    pages.map(|page| page * PAGE_BYTES..(page + 1) * PAGE_BYTES).collect()
}
