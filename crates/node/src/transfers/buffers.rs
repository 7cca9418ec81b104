//! Buffers of one chunk. A few are kept for the next user, since a new one costs as much in page faults
//! as filling it does.

use crate::transfers::errand::CHUNK_BYTES;
use parking_lot::Mutex;
use std::ops::{Deref, DerefMut};
use std::time::{Duration, Instant};
use tidewater_storage::Block;

const MOST_SPARE: usize = 8;

/// A spare is freed if nobody has wanted it for this long.
const KEPT_FOR: Duration = Duration::from_secs(1);

/// Each with the time at which it was given back, the oldest first.
static SPARE: Mutex<Vec<(Block, Instant)>> = Mutex::new(Vec::new());

/// Aligned for direct I/O. It may still hold its last user's bytes.
pub struct Buffer(Option<Block>);

pub fn chunk_buffer() -> Buffer {
    let spare = SPARE.lock().pop().map(|(block, _)| block);
    Buffer(spare.or_else(|| Some(Block::zeroed(CHUNK_BYTES as usize))))
}

pub fn free_spare() {
    SPARE.lock().retain(|(_, since)| since.elapsed() < KEPT_FOR);
}

impl Drop for Buffer {
    fn drop(&mut self) {
        let mut spare = SPARE.lock();
        if spare.len() < MOST_SPARE {
            spare.extend(self.0.take().map(|block| (block, Instant::now())));
        }
    }
}

impl Deref for Buffer {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        self.0.as_ref().expect("taken only on drop")
    }
}

impl DerefMut for Buffer {
    fn deref_mut(&mut self) -> &mut [u8] {
        self.0.as_mut().expect("taken only on drop")
    }
}
