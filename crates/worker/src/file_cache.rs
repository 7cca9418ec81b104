//! Holds checked copies of the blocks of a job's files. Threads map this, and never the files.
//!
//! It is one sparse file in memory, in which each block lies at its distance from the start of
//! `INPUT_SPACE`. Touching a page that is absent raises SIGBUS, and the worker then puts its block in.
//!
//! Invariant: every mapping of it is registered before it is touched, so the kernel never fills a gap
//! with zeros. A page therefore holds checked bytes or is absent, and any page may be freed at any moment.
//! The worker frees the oldest blocks to stay within its room, and its node frees others without asking.

use crate::checksums::BLOCK_BYTES;
use crate::kernel::userfault::Userfault;
use crate::shared_page::SharedPage;
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fallocate};
use std::collections::VecDeque;
use std::sync::Mutex;
use std::{fs::File, io, ops::Range};
use tidewater_model::INPUT_SPACE;

/// A cache has this much room even on a full node.
pub const LEAST_ROOM_BYTES: u64 = 16 << 20;
pub const PUNCH_HOLE: FallocateFlags = FallocateFlags::PUNCH_HOLE.union(FallocateFlags::KEEP_SIZE);
/// A fault should stay short, and the node frees the rest if the room has shrunk. But the oldest blocks may
/// be those that the node has freed, so the cache can grow back by one block for every so many of them.
const MOST_FREED_AT_ONCE: usize = 128;

pub struct FileCache {
    pub memory: File,
    faults: Userfault,
    page: &'static SharedPage,
    /// The offsets of the blocks that were put in, oldest first. The node may have freed some of them.
    blocks: Mutex<VecDeque<u64>>,
}

/// Makes the memory of an empty cache.
pub fn create_memory() -> io::Result<File> {
    // A file past `ulimit -f` would kill this process.
    if rustix::process::getrlimit(rustix::process::Resource::Fsize).current.is_some() {
        return Err(io::ErrorKind::FileTooLarge.into());
    }
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let memory = File::from(rustix::fs::memfd_create("tidewater-files", flags)?);
    memory.set_len(INPUT_SPACE.end - INPUT_SPACE.start)?;
    rustix::fs::fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(memory)
}

pub fn offset_of(address: u64) -> u64 {
    address - INPUT_SPACE.start
}

impl FileCache {
    pub fn new(memory: File, page: &'static SharedPage) -> io::Result<Self> {
        Ok(Self { memory, faults: Userfault::for_absent_pages()?, page, blocks: Mutex::default() })
    }

    /// Must follow every mapping of [`Self::memory`].
    pub fn register(&self, mapping: Range<u64>) -> io::Result<()> {
        self.faults.fault_on_absent(mapping)
    }

    /// Puts in the whole pages of the block that belongs at `address` in `INPUT_SPACE`.
    pub fn insert(&self, address: u64, pages: &[u8]) -> io::Result<()> {
        self.faults.create_absent_pages(address, pages)?;
        let most_blocks = self.page.file_cache_room().max(LEAST_ROOM_BYTES) as usize / BLOCK_BYTES;
        let blocks = || self.blocks.lock().expect("a panic ends the process");
        blocks().push_back(offset_of(address));
        let take_surplus = || {
            let mut blocks = blocks();
            (blocks.len() > most_blocks).then(|| blocks.pop_front())?
        };
        let free = |offset| Ok(fallocate(&self.memory, PUNCH_HOLE, offset, BLOCK_BYTES as u64)?);
        std::iter::from_fn(take_surplus).take(MOST_FREED_AT_ONCE).try_for_each(free)
    }
}
