//! Memory for the pages that a checkpoint copies while its thread is stopped.
//!
//! Whatever does not fit must cross the network before the thread can go on. So the buffer takes all
//! that the node can spare, and is faulted in before the thread stops.

use crate::memory::overhead::Lease;
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand};

/// The node's reserve covers a buffer this small.
const UNCOUNTED_BYTES: u64 = 1 << 20;
/// And it covers the gaps that a buffer this small leaves in the heap.
const UNTRIMMED_BYTES: u64 = 8 << 20;

#[derive(Default)]
pub struct Buffer {
    free: Vec<Vec<u8>>,
    leases: Vec<Lease>,
    leased_bytes: u64,
    uncounted_bytes: u64,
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

    /// Grows as far towards `bytes` as the node allows. A small one is left to [`Buffer::take`].
    pub async fn grow_to(&mut self, errand: &Errand, bytes: u64) -> Result<(), CalledOff> {
        let (held, wanted) = (self.leased_bytes, bytes.next_multiple_of(CHUNK_BYTES));
        if bytes <= UNCOUNTED_BYTES.max(held) {
            return Ok(());
        }
        let lease = errand.query(move |session, _| session.lease_page_buffer(held, wanted)).await?;
        self.leased_bytes += lease.bytes;
        self.leases.push(lease);
        // Not zeros, which the kernel would supply only when they were written to.
        let chunks = (self.leased_bytes / CHUNK_BYTES) as usize;
        while self.free.len() < chunks {
            self.free.push(vec![1; CHUNK_BYTES as usize]);
            tokio::task::yield_now().await;
        }
        Ok(())
    }

    /// Room for at most a chunk, if any is left.
    pub fn take(&mut self, bytes: u64) -> Option<Vec<u8>> {
        if let Some(mut chunk) = self.free.pop() {
            chunk.truncate(bytes as usize);
            return Some(chunk);
        }
        self.uncounted_bytes += bytes;
        (self.uncounted_bytes <= UNCOUNTED_BYTES).then(|| vec![0; bytes as usize])
    }
}
