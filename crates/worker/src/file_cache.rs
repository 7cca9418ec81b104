//! Holds checked copies of the blocks of a job's files. Threads map this, and never the files.
//!
//! It is one sparse file in memory, in which each block has [its own place](crate::cache_layout).
//! Touching a page that is absent raises SIGBUS, and the worker then puts its block in.
//!
//! Invariant: every mapping of it is registered before it is touched, so the kernel never fills a gap
//! with zeros. A page therefore holds checked bytes or is absent, and any whole page may be freed at any moment.
//! The worker frees the oldest blocks to stay within its room, and its node frees others without asking.
//!
//! That takes a userfaultfd. Without one, absent blocks are [protected](crate::protected_blocks) instead.

use crate::cache_layout::Layout;
use crate::cached_blocks::CachedBlocks;
use crate::checksums::{BLOCK_BYTES, Checksums};
use crate::kernel::{huge_pages, lease_clock, userfault::Userfault};
use crate::protected_blocks::{ProtectedBlocks, protect};
use crate::shared_page::SharedPage;
use rustix::fs::{FallocateFlags, MemfdFlags, SealFlags, fallocate};
use rustix::mm::{MapFlags, ProtFlags, mmap};
use std::os::unix::fs::FileExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Mutex, MutexGuard};
use std::{fs::File, io, ops::Range, ptr, time::Duration};
use tidewater_model::{JobSpec, LATE_SPACE};

/// A cache has this much room even on a full node.
pub const LEAST_ROOM_BYTES: u64 = 16 << 20;
pub const PUNCH_HOLE: FallocateFlags = FallocateFlags::PUNCH_HOLE.union(FallocateFlags::KEEP_SIZE);
/// A fault should stay short, and the node frees the rest if the room has shrunk. But the oldest blocks may
/// be those that the node has freed, so the cache can grow back by one block for every so many of them.
const MOST_FREED_AT_ONCE: usize = 128;
/// The kernel refuses to collapse a span while a page of it is locked, as in another runner's fault.
const COLLAPSE_TRIES: usize = 4;

pub struct FileCache {
    pub memory: File,
    len: u64,
    pub layout: Layout,
    pub page: &'static SharedPage,
    guard: Guard,
    /// Other processes have it too. They could not tell which spans to free whole, so none is given a huge page.
    is_shared: bool,
    loaded_at_ms: AtomicU64,
}

/// What keeps threads from absent blocks.
enum Guard {
    Faults(Userfault, Mutex<CachedBlocks>),
    Protection(Mutex<ProtectedBlocks>),
}

/// The most that a cache with no userfaultfd keeps for good: the program's segments, and all the image's code.
pub fn most_kept_bytes(spec: &JobSpec, program: &Checksums) -> u64 {
    let code = spec.code_sizes().map(|bytes| bytes.next_multiple_of(BLOCK_BYTES as u64));
    program.loaded_bytes() + code.sum::<u64>()
}

/// Makes the memory of an empty cache for these files.
pub fn create_memory(spec: &JobSpec, program: &Checksums) -> io::Result<File> {
    let len = layout(spec, program).offset_of(LATE_SPACE.start);
    // A file past the limit would kill this process.
    let limit = rustix::process::getrlimit(rustix::process::Resource::Fsize).current;
    if limit.is_some_and(|most| len > most) {
        return Err(io::Error::other("the job's files together pass its `ulimit -f`; raise that"));
    }
    let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
    let memory = File::from(rustix::fs::memfd_create("tidewater-files", flags)?);
    let late_bytes = u64::from(spec.has_view()) * (LATE_SPACE.end - LATE_SPACE.start);
    memory.set_len(limit.unwrap_or(u64::MAX).min(len + late_bytes))?;
    rustix::fs::fcntl_add_seals(&memory, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
    Ok(memory)
}

fn layout(spec: &JobSpec, program: &Checksums) -> Layout {
    Layout::new(spec.inputs.iter().map(|input| input.bytes)).with_late_files(program.most_bytes())
}

impl FileCache {
    pub fn new(
        memory: File,
        (spec, program): (&JobSpec, &Checksums),
        page: &'static SharedPage,
        has_userfault: bool,
    ) -> io::Result<Self> {
        let (layout, len) = (layout(spec, program), memory.metadata()?.len());
        let guard = match has_userfault {
            true => Guard::Faults(Userfault::for_absent_pages()?, Mutex::default()),
            false => Guard::Protection(Mutex::new(ProtectedBlocks::new(layout.clone(), page))),
        };
        let is_shared = spec.has_fixed_programs();
        Ok(Self { memory, len, layout, page, guard, is_shared, loaded_at_ms: AtomicU64::default() })
    }

    /// Must follow the mapping of each input. Blocks of code may be [kept](Self::keep).
    pub fn register_input(&self, mapping: Range<u64>, is_code: bool) -> io::Result<()> {
        match &self.guard {
            Guard::Faults(faults, _) => faults.fault_on_absent(mapping),
            Guard::Protection(blocks) => lock(blocks).add_input(mapping, is_code),
        }
    }

    /// Must follow the mapping of [`LATE_SPACE`].
    pub fn register_late_space(&self) -> io::Result<()> {
        match &self.guard {
            Guard::Faults(faults, _) => faults.fault_on_absent(LATE_SPACE),
            Guard::Protection(_) => protect(LATE_SPACE, rustix::mm::MprotectFlags::empty()),
        }
    }

    /// Must come before a block of a late file is put in. It may be repeated.
    pub fn register_late_file(&self, pages: Range<u64>, is_code: bool) -> io::Result<()> {
        match &self.guard {
            _ if self.layout.offset_of(pages.end) > self.len => {
                Err(io::Error::other("the job's files together pass its `ulimit -f`; raise that"))
            }
            Guard::Protection(blocks) if !pages.is_empty() => {
                lock(blocks).add_input(pages, is_code)
            }
            _ => Ok(()),
        }
    }

    /// Must follow every mapping of a part of the program.
    pub fn register_program(&self, mapping: Range<u64>) -> io::Result<()> {
        match &self.guard {
            Guard::Faults(faults, _) => faults.fault_on_absent(mapping),
            Guard::Protection(_) => Ok(()),
        }
    }

    /// Maps `len` bytes of the code at `source` among the worker's own addresses, and returns where.
    pub fn stage_code(&self, source: u64, len: u64) -> io::Result<u64> {
        let (access, offset) = (ProtFlags::READ | ProtFlags::EXEC, self.layout.offset_of(source));
        // SAFETY: it replaces nothing.
        let start = unsafe {
            mmap(ptr::null_mut(), len as usize, access, MapFlags::PRIVATE, &self.memory, offset)
        }? as u64;
        self.register_program(start..start + len).and(Ok(start))
    }

    /// Some kernel thread must acknowledge on this each move of [staged](Self::stage_code) code.
    pub fn faults(&self) -> Option<&Userfault> {
        match &self.guard {
            Guard::Faults(faults, _) => Some(faults),
            Guard::Protection(_) => None,
        }
    }

    /// If so, each block of code that a thread maps must be [kept](Self::keep) before anything reads it.
    pub fn must_keep_segments(&self) -> bool {
        matches!(self.guard, Guard::Protection(_))
    }

    pub fn keep(&self, address: u64, block: &[u8]) -> io::Result<()> {
        self.memory.write_all_at(block, self.layout.offset_of(address))
    }

    /// The block from which on to put blocks in, up or down to the one at `address`.
    pub fn first_to_load(&self, address: u64) -> u64 {
        match &self.guard {
            Guard::Faults(..) => address,
            Guard::Protection(blocks) => lock(blocks).first_to_load(address),
        }
    }

    /// Puts in the whole pages of the block that belongs at `address` in `INPUT_SPACE`.
    pub fn insert(&self, address: u64, pages: &[u8]) -> io::Result<()> {
        let (faults, blocks) = match &self.guard {
            Guard::Faults(faults, blocks) => (faults, blocks),
            Guard::Protection(blocks) => {
                return lock(blocks).insert(&self.memory, address, pages, self.room_bytes());
            }
        };
        faults.create_absent_pages(address, pages)?;
        let most_blocks = self.room_bytes() as usize / BLOCK_BYTES;
        self.loaded_at_ms.store(lease_clock().as_millis() as u64, Relaxed);
        // It stays locked while they are freed, so that none becomes part of a huge page meanwhile.
        let mut blocks = lock(blocks);
        blocks.add(
            self.layout.offset_of(address),
            (!self.is_shared && self.layout.suits_huge_pages(address)).then_some(address),
        );
        let surplus = std::iter::from_fn(|| blocks.take_surplus(most_blocks));
        surplus.take(MOST_FREED_AT_ONCE).try_for_each(|Range { start, end }| {
            Ok(fallocate(&self.memory, PUNCH_HOLE, start, end - start)?)
        })
    }

    /// Tries to give one full span of an input a huge page, and says whether there was any to try.
    ///
    /// Needs Linux 6.4. An older kernel would put zeros where the node has freed blocks.
    pub fn promote_one(&self) -> bool {
        let Guard::Faults(_, blocks) = &self.guard else { return false };
        let Ok(mut blocks) = blocks.try_lock() else { return false };
        let Some(start) = blocks.next_to_promote() else { return false };
        let _ = (0..COLLAPSE_TRIES).any(|_| huge_pages::collapse(start).is_ok());
        true
    }

    pub fn has_loaded_within(&self, time: Duration) -> bool {
        lease_clock() < Duration::from_millis(self.loaded_at_ms.load(Relaxed)) + time
    }

    /// The inputs' page tables have been freed, and a touch maps only small pages.
    pub fn on_unmapped(&self) {
        if let Guard::Faults(_, blocks) = &self.guard {
            lock(blocks).promote_all_again();
        }
    }

    /// Frees the inputs' blocks, if the node cannot.
    pub fn shrink(&self) -> io::Result<()> {
        match &self.guard {
            Guard::Faults(..) => Ok(()),
            Guard::Protection(blocks) => lock(blocks).clear(&self.memory),
        }
    }

    /// To be called as threads take more mappings.
    pub fn make_way(&self) -> io::Result<()> {
        match &self.guard {
            Guard::Protection(blocks) if let Ok(mut blocks) = blocks.try_lock() => {
                blocks.make_way(&self.memory)
            }
            _ => Ok(()),
        }
    }

    fn room_bytes(&self) -> u64 {
        self.page.file_cache_room().max(LEAST_ROOM_BYTES)
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}
