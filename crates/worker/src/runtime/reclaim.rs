//! Frees the memory of threads that have left, a little at a time.
//!
//! Unmapping takes the kernel a millisecond for every few megabytes, and the next thread's freeze would
//! wait behind it. So the control thread does it in short steps, between the node's commands.
//!
//! Invariant: `Dropped` is said only once the memory is free, and before any addresses are mapped anew.

use super::uplink::Uplink;
use crate::space::Backing;
use parking_lot::Mutex;
use std::collections::VecDeque;
use tidewater_model::{HUGE_PAGE_BYTES, PageSet, ThreadId};
use tidewater_protocol::wire::worker::{Event, FromWorker};

const STEP_BYTES: u64 = HUGE_PAGE_BYTES;

/// The node counts each thread's memory until it is `Dropped`, which bounds the queue.
#[derive(Default)]
pub struct Reclaimer(Mutex<VecDeque<Departed>>);

struct Departed {
    id: ThreadId,
    backing: Backing,
    steps: Vec<PageSet>,
    /// What its last step counts for.
    last_bytes: u64,
}

impl Reclaimer {
    /// `pages` are where most of its memory is. Any other is freed in the last step.
    pub fn add(&self, id: ThreadId, backing: Backing, pages: &PageSet) {
        // No step may cut a huge page in two.
        let spans = pages.whole_spans();
        let rest = pages.difference(&spans);
        let steps = rest.chunks(STEP_BYTES).chain(spans.chunks(STEP_BYTES)).skip(1).collect();
        let last_bytes = pages.bytes().max(STEP_BYTES / 16);
        self.0.lock().push_back(Departed { id, backing, steps, last_bytes });
    }

    /// Says whether there is more to do.
    pub fn step(&self, uplink: &Uplink) -> bool {
        let (mut queue, mut freed_bytes) = (self.0.lock(), 0);
        // Small threads share a step, or each would wake the node by itself.
        while freed_bytes < STEP_BYTES
            && let Some(Departed { id, backing, steps, last_bytes }) = queue.front_mut()
        {
            if let Some(pages) = steps.pop() {
                // Whatever this fails to free is unmapped all the same.
                pages.runs().iter().for_each(|run| _ = backing.discard(run.clone()));
                break;
            }
            freed_bytes += *last_bytes;
            let dropped = FromWorker::Thread(*id, Event::Dropped);
            queue.pop_front();
            uplink.push(&dropped);
        }
        !queue.is_empty()
    }

    pub fn finish(&self, uplink: &Uplink) {
        while self.step(uplink) {}
    }
}
