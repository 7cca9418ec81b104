//! Loads a warm thread's pages from this node's disk while the thread still runs at its source.
//!
//! It goes on until the release. A quick disk leaves the thread nothing to wait for,
//! and whatever a slow one has not brought by then is loaded lazily.
//!
//! Invariant: a page that has come over the link is newer than the checkpoint's, and is never overwritten
//! by it. Nothing is loaded once the [`Preload`] has been finished or dropped.

use crate::Node;
use crate::replicas::holder;
use crate::transfers::errand::{CHUNK_BYTES, Errand};
use parking_lot::{Mutex, RwLock};
use std::ops::Range;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::PageSet;
use tidewater_protocol::migration::Urgency;
use tidewater_storage::Checkpoint;
use tokio::sync::oneshot;
use tokio::time::timeout;

/// A user's move waits this long, and the others in its lane wait at the same time.
const SHORT_WAIT: Duration = Duration::from_millis(25);
/// One that balances waits for as long as a disk of this speed would take,
const SLOW_BYTES_PER_S: f64 = 500e6;
/// and never for longer than this. The thread takes no checkpoints meanwhile.
const LONGEST_WAIT: Duration = Duration::from_secs(5);

pub struct Preload {
    checkpoint: Arc<Checkpoint>,
    /// The checkpoint's pages that were unchanged at the offer.
    held: PageSet,
    progress: Arc<Progress>,
}

struct Progress {
    /// The pages that may be loaded. It is locked for reading while any of them is put in place.
    wanted: RwLock<PageSet>,
    loaded: Mutex<Vec<Range<u64>>>,
}

/// Tells when the thread should be frozen. Each of these hears of its sender's being dropped.
pub struct PreloadWait {
    begun: oneshot::Receiver<()>,
    ended: oneshot::Receiver<()>,
    bytes: u64,
    urgency: Urgency,
}

impl PreloadWait {
    /// The disk turns to a preload only when no thread that has landed waits for it. So a move that can
    /// wait for that does not add its thread to a queue.
    pub async fn until_ready(self) {
        let (to_begin, to_end) = match self.urgency {
            Urgency::MakesRoom | Urgency::JoinsQueue => return,
            Urgency::Requested => (Duration::ZERO, SHORT_WAIT),
            Urgency::Balances => (
                LONGEST_WAIT,
                SHORT_WAIT + Duration::from_secs_f64(self.bytes as f64 / SLOW_BYTES_PER_S),
            ),
        };
        let _ = tokio::join!(
            timeout(to_begin, self.begun),
            timeout(to_end.min(LONGEST_WAIT), self.ended)
        );
    }
}

impl Preload {
    /// The thread must be prepared.
    pub fn start(
        node: &Arc<Node>,
        errand: &Errand,
        mut checkpoint: Checkpoint,
        unchanged: &PageSet,
        urgency: Urgency,
    ) -> (Self, PreloadWait) {
        checkpoint.drop_record();
        let held = unchanged.intersection(checkpoint.present());
        let progress = Progress { wanted: held.clone().into(), loaded: Mutex::default() };
        let this = Self { checkpoint: checkpoint.into(), held, progress: progress.into() };
        let ((begin, begun), (end, ended)) = (oneshot::channel(), oneshot::channel());
        let (mut begin, end) = (Some(begin), Arc::new(end));
        // In a handover, preloads only took the disk and the cores from the moves: `journal/preloading.md`.
        for pages in this.held.chunks(CHUNK_BYTES).take_while(|_| urgency.preloads()) {
            let (own, errand, begin, end) =
                (node.clone(), errand.clone(), begin.take(), end.clone());
            let (checkpoint, progress) =
                (Arc::downgrade(&this.checkpoint), Arc::downgrade(&this.progress));
            node.loader.preload(errand.tenant, move |buffer| {
                // Reading each awaited first chunk lets such moves go a few at a time.
                let is_awaited = begin.is_some() && urgency == Urgency::Balances;
                drop(begin);
                if is_awaited || !own.loader.is_in_demand() {
                    load(&own, &errand, &checkpoint, &progress, &pages, buffer);
                }
                drop(end);
            });
        }
        let bytes = this.held.bytes();
        (this, PreloadWait { begun, ended, bytes, urgency })
    }

    pub fn held(&self) -> &PageSet {
        &self.held
    }

    /// Must come before these pages, which the link has brought, are put in place.
    pub fn supersede(&self, pages: &PageSet) {
        if !pages.intersection(&self.held).is_empty() {
            self.progress.wanted.write().remove(pages);
        }
    }

    /// Returns the checkpoint, and those of `needed` that must still be loaded from it.
    pub fn finish(self, needed: &PageSet) -> (Arc<Checkpoint>, PageSet) {
        let (checkpoint, progress) = (self.checkpoint.clone(), self.progress.clone());
        drop(self);
        let loaded = PageSet::from(std::mem::take(&mut *progress.loaded.lock()));
        (checkpoint, needed.difference(&loaded))
    }
}

impl Drop for Preload {
    fn drop(&mut self) {
        *self.progress.wanted.write() = PageSet::default();
    }
}

/// A chunk that cannot be read is left to be tried again once the thread has landed.
fn load(
    node: &Node,
    errand: &Errand,
    checkpoint: &Weak<Checkpoint>,
    progress: &Weak<Progress>,
    pages: &PageSet,
    buffer: &mut [u8],
) -> Option<()> {
    let progress = progress.upgrade()?;
    let read = Some(pages.intersection(&progress.wanted.read())).filter(|it| !it.is_empty())?;
    let bytes = holder::read(&node.disk, &*checkpoint.upgrade()?, &read, buffer)?;
    let wanted = progress.wanted.read();
    for (part, bytes) in super::parts(&read, bytes, &wanted) {
        if errand.fill(&part, bytes).is_err() {
            break;
        }
        progress.loaded.lock().extend_from_slice(part.runs());
    }
    Some(())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_busy_disk_holds_up_only_the_moves_that_can_wait() {
        let goes_ahead = async |urgency| {
            let ((_begin, begun), (_end, ended)) = (oneshot::channel(), oneshot::channel());
            let wait = PreloadWait { begun, ended, bytes: 1 << 20, urgency };
            timeout(LONGEST_WAIT / 10, wait.until_ready()).await.is_ok()
        };
        assert!(goes_ahead(Urgency::Requested).await && !goes_ahead(Urgency::Balances).await);
    }
}
