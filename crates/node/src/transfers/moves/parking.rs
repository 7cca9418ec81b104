//! Frees a departing thread's memory at the speed of the disk, when another thread is waiting for it.
//!
//! A *parked* thread's pages are written to this node's disk, and it is released at once, as in any
//! post-copy. Its copy here goes as soon as it has landed, and its lane then sends the pages from the disk.
//! If this node or its disk fails first, the thread is restored, like any whose pages stop coming.
//!
//! Invariant: a lane sends no parked page of a thread after it has offered that thread again.

use super::send::Lane;
use crate::session::Session;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::{CHUNK_BYTES, Errand};
use crate::transfers::streams::OfferId;
use std::io;
use std::sync::Arc;
use tidewater_model::{PageSet, ThreadKey};
use tidewater_protocol::migration::{LONG_PAUSE_BYTES, Source, Step};
use tidewater_storage::Spill;

/// A thread that has been released, and the pages that have yet to follow it.
pub struct Parked {
    pub id: OfferId,
    pub source: Source,
    pub spill: Arc<Spill>,
}

impl Session {
    /// Whether the thread should be parked. No more are than it takes to make the room that is wanted.
    fn claim_parking(&mut self, key: ThreadKey) -> bool {
        let wanted_bytes = self.quota.wanted_bytes().saturating_sub(self.quota.wanted_by(key));
        if wanted_bytes > 0 && self.node.parks {
            let parked = self.threads.values().filter(|thread| thread.copy.is_parking);
            let coming_bytes: u64 = parked.map(|thread| thread.copy.charge_bytes).sum();
            let is_short = wanted_bytes > coming_bytes + self.soon_free_bytes();
            self.thread(key).copy.is_parking |= is_short;
        }
        self.thread(key).copy.is_parking
    }
}

/// One that the link would carry in a moment is not worth it.
pub async fn should_park(errand: &Errand, lacking_bytes: u64) -> bool {
    lacking_bytes > LONG_PAUSE_BYTES && errand.query(Session::claim_parking).await.unwrap_or(false)
}

impl Lane<'_> {
    /// The thread must be frozen. `None` if the disk will not take the pages.
    pub(super) async fn spill(&mut self, errand: &Errand, pages: &PageSet) -> Option<Spill> {
        let (pool, dir) = (&self.node.pool, self.node.dir.clone());
        let write = async {
            let mut spill = pool.blocking(errand.tenant, move || Spill::create(&dir)).await?;
            for pages in pages.chunks(CHUNK_BYTES) {
                let mut buffer = chunk_buffer();
                let read = errand.read(&pages, &mut buffer).await;
                let len = read.map_err(|_| io::Error::other("it was called off"))?.len();
                let append = move || spill.append(&pages, &buffer[..len]).map(|()| spill);
                spill = pool.blocking(errand.tenant, append).await?;
            }
            io::Result::Ok(spill)
        };
        let (key, bytes) = (errand.key, pages.bytes());
        write
            .await
            .inspect(|_| tracing::info!("parked {bytes} bytes of thread {key} on the disk"))
            .inspect_err(|error| tracing::warn!("cannot park thread {key}: {error}"))
            .ok()
    }

    /// Sends a little of the thread that was parked first.
    pub(super) async fn send_parked(&mut self) -> io::Result<()> {
        let Some(Parked { id, source, spill }) = self.parked.front_mut() else { return Ok(()) };
        let id = *id;
        self.shared.faults.lock().remove(&id).into_iter().for_each(|at| source.on_fault(at));
        let Step::Postcopy(pages) = source.step() else {
            self.parked.pop_front();
            return Ok(());
        };
        let (spill, wanted, mut buffer) = (spill.clone(), pages.clone(), chunk_buffer());
        let read =
            move || spill.read(&wanted, &mut buffer[..wanted.bytes() as usize]).map(|()| buffer);
        self.buffer = self.node.pool.blocking(self.tenant, read).await?;
        self.send_buffer(id, pages).await?;
        self.writer.flush().await
    }
}
