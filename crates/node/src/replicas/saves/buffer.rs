//! Memory for the pages that a checkpoint copies while its thread is stopped.
//!
//! Whatever does not fit must cross the network before the thread can go on. So the buffer takes all
//! that the node can spare, and is faulted in before the thread stops. The threads of a batch use it in turn.

use crate::memory::overhead::Lease;
use crate::transfers::buffers::{self, chunk_buffer};
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand};
use tidewater_model::PAGE_BYTES;

/// The node's reserve covers a buffer this small.
const UNCOUNTED_BYTES: u64 = 1 << 20;
/// And it covers the gaps that a buffer this small leaves in the heap.
const UNTRIMMED_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Buffer {
    free: Vec<buffers::Buffer>,
    leases: Vec<Lease>,
    leased_bytes: u64,
}

impl Drop for Buffer {
    /// Its leases end now, so the memory must really be free, and not a gap in one thread's arena.
    fn drop(&mut self) {
        if self.leased_bytes > UNTRIMMED_BYTES {
            self.free.clear();
            tidewater_worker::trim_heap();
        }
    }
}

impl Buffer {
    /// How much it holds while nothing has been taken.
    pub fn bytes(&self) -> u64 {
        self.leased_bytes
    }

    /// Grows as far towards `bytes` as the node allows. All that was taken must have been given back.
    pub async fn grow_to(&mut self, errand: &Errand, bytes: u64) -> Result<(), CalledOff> {
        let (held, wanted) = (self.leased_bytes, bytes.next_multiple_of(CHUNK_BYTES));
        if bytes > UNCOUNTED_BYTES.max(held) {
            let lease =
                errand.query(move |session, _| session.lease_page_buffer(held, wanted)).await?;
            self.leased_bytes += lease.bytes;
            self.leases.push(lease);
        }
        let chunks = (self.leased_bytes.max(wanted.min(UNCOUNTED_BYTES)) / CHUNK_BYTES) as usize;
        while self.free.len() < chunks {
            let mut chunk = chunk_buffer();
            // The kernel supplies a new page only when it is written to.
            chunk.iter_mut().step_by(PAGE_BYTES as usize).for_each(|byte| *byte = 1);
            self.free.push(chunk);
            if bytes > UNCOUNTED_BYTES {
                tokio::task::yield_now().await;
            }
        }
        Ok(())
    }

    /// Room for a chunk, if any is left.
    pub fn take(&mut self) -> Option<buffers::Buffer> {
        self.free.pop()
    }

    pub fn give_back(&mut self, chunk: buffers::Buffer) {
        self.free.push(chunk);
    }
}
