//! The one file that holds every checkpoint's pages.
//!
//! Invariant: a slot belongs to at most one [`Span`], is written once, and is free again only
//! when that span is dropped. Whoever holds a span can therefore read it undisturbed.
//!
//! I/O bypasses the page cache, so checkpoints cost no memory, and only a few requests are in
//! flight at once, so a log sync never finds a long queue at the disk.

use crate::{
    DiskBlock, PAGE, disk_failed,
    free_list::{BLOCK_SLOTS, FreeList},
    scatter::{MOST_PIECES, Scatter},
    turnstile::Turnstile,
};
use parking_lot::Mutex;
use rustix::{
    fs::{FallocateFlags, OFlags},
    io::Errno,
};
use serde::{Deserialize, Serialize};
use std::{
    fs::{File, TryLockError},
    io,
    ops::{Deref, DerefMut, Range},
    os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt},
    path::Path,
    sync::{
        Arc, OnceLock,
        atomic::{AtomicU64, Ordering},
    },
    time::{Duration, Instant},
};
use tidewater_model::PAGE_BYTES;
use tidewater_protocol::chain::Refusal;

/// Giving space back locks the whole file, so it is done this much at a time.
const TRIM_SLOTS: u64 = 4096;

/// How many reads may be in flight, however slow they are.
const LEAST_READS: u64 = 4;

/// A process that was just killed may hold the file's lock a little longer.
const LOCK_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Debug)]
pub struct Heap {
    file: File,
    block: DiskBlock,
    free: Mutex<FreeList>,
    reads: Turnstile,
    scatter: Scatter,
    writes: Turnstile,
    /// The kernel reports a lost write to only one sync, so syncs take turns.
    syncing: Mutex<()>,
    failed_syncs: AtomicU64,
    /// A trim would pass over the slots that another has taken and has yet to return.
    trimming: Mutex<()>,
}

/// How many syncs had failed when something began to be written.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct SyncMark(u64);

impl Heap {
    /// Opens the file, and keeps other processes out of the store for as long as it is open.
    pub fn open(path: &Path, block: DiskBlock) -> io::Result<Arc<Self>> {
        let mut options = File::options();
        let file = options.read(true).write(true).create(true).mode(0o600).open(path)?;
        lock(&file, path)?;
        if let Err(error) = rustix::fs::fcntl_setfl(&file, OFlags::DIRECT) {
            tracing::warn!(%error, "no direct I/O here, so checkpoints will use the page cache");
        }
        Ok(Arc::new(Self::in_file(file, block)))
    }

    fn in_file(file: File, block: DiskBlock) -> Self {
        Self {
            file,
            block,
            free: FreeList::around(Vec::new(), block).into(),
            reads: Turnstile::at_least(LEAST_READS),
            scatter: Scatter::default(),
            writes: Turnstile::default(),
            syncing: Mutex::default(),
            failed_syncs: AtomicU64::new(0),
            trimming: Mutex::default(),
        }
    }

    /// Takes charge of the spans that the journal names. All else is free.
    pub fn adopt<'a>(self: &Arc<Self>, spans: impl Iterator<Item = &'a Span>) {
        let mut used = Vec::new();
        for span in spans {
            span.heap.get_or_init(|| self.clone());
            used.extend_from_slice(&span.extents);
        }
        // Two checkpoints may share a span.
        used.sort_unstable_by_key(|extent| extent.start);
        used.dedup();
        *self.free.lock() = FreeList::around(used, self.block);
    }

    pub fn len_slots(&self) -> io::Result<u64> {
        Ok(self.file.metadata()?.len() / PAGE_BYTES)
    }

    /// Writes up to `MOST_SLOTS` aligned pages to free slots, and adds those to `span`. If the disk is full
    /// though the free slots have been returned, it calls `make_room`, and tries once more while it holds what that returns.
    pub fn extend<T>(
        self: &Arc<Self>,
        span: &mut Span,
        pages: &[u8],
        make_room: impl FnOnce(&Span) -> T,
    ) -> Result<(), Refusal> {
        let slots = self.free.lock().take((pages.len() / PAGE) as u64);
        let offset = slots.start * PAGE_BYTES;
        span.heap.get_or_init(|| self.clone());
        match span.extents.last_mut() {
            Some(last) if last.end == slots.start => last.end = slots.end,
            _ => span.extents.push(slots),
        }
        let write = || self.writes.pass(|| self.file.write_all_at(pages, offset));
        let mut result = write().map_err(disk_failed);
        if result == Err(Refusal::Full) {
            self.trim();
            result = write().map_err(disk_failed);
        }
        if result == Err(Refusal::Full) {
            let _turn = make_room(span);
            self.trim();
            result = write().map_err(disk_failed);
        }
        result
    }

    /// Reads whole pages. What is cut off is corrupt, but what cannot be read may be sound.
    pub fn read(&self, slot: u64, pages: &mut [u8]) -> Result<(), Refusal> {
        let slots = slot..slot + (pages.len() / PAGE) as u64;
        let mut read = || self.reads.pass(|| self.file.read_exact_at(pages, slot * PAGE_BYTES));
        read().or_else(|_| read()).map_err(|error| match Errno::from_io_error(&error) {
            None => Refusal::Corrupt,
            Some(Errno::IO | Errno::BADMSG | Errno::UCLEAN) => Refusal::Unreadable(slots),
            Some(_) => disk_failed(error),
        })
    }

    /// Reads each piece from its offset in bytes, many at once. Says whether that worked.
    pub fn read_scattered(&self, pieces: &mut [(u64, &mut [u8])]) -> bool {
        let read = |batch| self.reads.pass(|| self.scatter.read(&self.file, batch)).is_ok();
        pieces.chunks_mut(MOST_PIECES).all(read)
    }

    pub fn mark(&self) -> SyncMark {
        SyncMark(self.failed_syncs.load(Ordering::SeqCst))
    }

    /// Makes durable whatever was written since the mark that it returns. What was begun under an
    /// earlier mark may have been lost by a sync that failed, and must be written again.
    pub fn sync(&self) -> Result<SyncMark, Refusal> {
        let _turn = self.syncing.lock();
        self.file.sync_data().map(|()| self.mark()).map_err(|error| {
            self.failed_syncs.fetch_add(1, Ordering::SeqCst);
            disk_failed(error)
        })
    }

    /// Whether the file takes much more of the disk than the next saves are likely to reuse.
    pub fn is_bloated(&self) -> bool {
        let used = self.free.lock().used() * PAGE_BYTES;
        let slack = (used / 2).max((4 * used).min(32 << 20));
        self.allocated_bytes() > used + slack
    }

    /// How much of the disk the file takes, or 0 if that cannot be told.
    pub fn allocated_bytes(&self) -> u64 {
        self.file.metadata().map_or(0, |file| file.blocks() * 512)
    }

    /// Whether, with so many more slots, the disk would still have room for the whole file again.
    pub fn is_roomy_with(&self, slots: u64) -> bool {
        let (Ok(disk), Ok(file)) = (rustix::fs::fstatvfs(&self.file), self.file.metadata()) else {
            return false;
        };
        disk.f_bavail.saturating_mul(disk.f_frsize) >= file.blocks() * 512 + 2 * slots * PAGE_BYTES
    }

    /// Returns free slots to the filesystem. Where it cannot take them, they are still reused.
    pub fn trim(&self) {
        let _turn = self.trimming.lock();
        let punch = |slots: Range<u64>| {
            self.punch(&slots);
            self.free.lock().give(slots);
        };
        let mut next = 0;
        let take_gap = |from| self.free.lock().take_next_gap(from, TRIM_SLOTS);
        while let Some(gap) = take_gap(next) {
            next = gap.end;
            punch(gap);
        }
        let len = self.len_slots().unwrap_or_default();
        let tail = self.free.lock().take_tail(len);
        tail.into_iter().for_each(punch);
    }

    /// Returns to the filesystem slots that nobody will read again. They stay their span's, which the caller holds.
    pub fn discard(&self, mut slots: Vec<u64>) {
        slots.sort_unstable();
        for run in slots.chunk_by(|slot, next| slot + 1 == *next) {
            self.punch(&(run[0]..run[0] + run.len() as u64));
        }
    }

    fn punch(&self, slots: &Range<u64>) {
        let flags = FallocateFlags::PUNCH_HOLE | FallocateFlags::KEEP_SIZE;
        // To punch a part of a disk's block would write the rest again.
        let whole = self.block.whole_within(slots);
        for start in whole.clone().step_by(TRIM_SLOTS as usize) {
            let len = TRIM_SLOTS.min(whole.end - start) * PAGE_BYTES;
            if let Err(error) = rustix::fs::fallocate(&self.file, flags, start * PAGE_BYTES, len) {
                tracing::debug!(%error, "could not return free space to the filesystem");
            }
        }
    }
}

fn lock(file: &File, path: &Path) -> io::Result<()> {
    let start = Instant::now();
    loop {
        match file.try_lock() {
            Err(TryLockError::WouldBlock) if start.elapsed() < LOCK_PATIENCE => {
                std::thread::sleep(Duration::from_millis(10));
            }
            Err(TryLockError::WouldBlock) => {
                let text = format!("{} is in use; give each node its own folder", path.display());
                return Err(io::Error::new(io::ErrorKind::ResourceBusy, text));
            }
            result => return Ok(result?),
        }
    }
}

/// Slots of the heap, in the order that they were written. Dropping the span frees them.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Span {
    extents: Vec<Range<u64>>,
    /// Unset while the journal is replayed, when slots are not yet accounted for.
    #[serde(skip)]
    heap: OnceLock<Arc<Heap>>,
}

impl Span {
    pub fn slots(&self) -> impl Iterator<Item = u64> + '_ {
        self.extents.iter().cloned().flatten()
    }

    pub fn lies_below(&self, slot: u64) -> bool {
        self.extents.iter().all(|extent| extent.end <= slot)
    }
}

impl Drop for Span {
    fn drop(&mut self) {
        if let Some(heap) = self.heap.get() {
            let mut free = heap.free.lock();
            self.extents.drain(..).for_each(|extent| free.give(extent));
        }
    }
}

/// Memory for one request, aligned as direct I/O needs.
pub struct Block {
    bytes: Vec<u8>,
    window: Range<usize>,
}

impl Block {
    /// Room for `slots` pages, or for a block if that is less.
    pub(crate) fn new(slots: u64) -> Self {
        Self::zeroed(slots.min(BLOCK_SLOTS) as usize * PAGE)
    }

    pub fn zeroed(len: usize) -> Self {
        let bytes = vec![0; len + PAGE];
        let start = bytes.as_ptr().addr().wrapping_neg() % PAGE;
        Self { bytes, window: start..start + len }
    }
}

impl Deref for Block {
    type Target = [u8];

    fn deref(&self) -> &[u8] {
        &self.bytes[self.window.clone()]
    }
}

impl DerefMut for Block {
    fn deref_mut(&mut self) -> &mut [u8] {
        &mut self.bytes[self.window.clone()]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_sync_does_not_vouch_for_writes_that_a_failed_one_may_have_lost() {
        // This device takes writes, keeps nothing, and fails to sync.
        let mut heap = Heap::in_file(File::create("/dev/null").unwrap(), DiskBlock::PAGE);
        let before = heap.mark();
        assert!(matches!(heap.sync(), Err(Refusal::Disk(_))));

        heap.file = tempfile::tempfile().unwrap();
        let after = heap.mark();
        assert_ne!(heap.sync(), Ok(before));
        assert_eq!(heap.sync(), Ok(after));
    }
}
