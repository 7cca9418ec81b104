//! Gives each of a job's files its addresses, and checks each block on its way from the disk.
//!
//! Invariant: an input's address follows from the job's list of inputs alone, so it is the same in
//! every worker, and a pointer into it stays good wherever its thread goes.

use crate::checksums::{BLOCK_BYTES, Checksums};
use crate::file_cache::FileCache;
use crate::job_files::JobFile;
use crate::late_files::LateFiles;
use crate::remote_inputs::{self, RemoteFiles};
use rustix::mm::{self, MapFlags, ProtFlags};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::Write;
use std::path::Path;
use std::sync::Mutex;
use std::{fs::File, io, ops::Range, slice};
use tidewater_model::late::LateFile;
use tidewater_model::{HUGE_PAGE_BYTES, INPUT_SPACE, Input, LATE_SPACE, PAGE_BYTES, image};

/// One page table maps a *span* of this size.
const SPAN_BYTES: u64 = HUGE_PAGE_BYTES;
/// A span takes a table in each of a file's two mappings, so these take 32 MiB.
const MOST_SPANS: usize = 4096;

#[derive(Debug, thiserror::Error)]
#[error("the disk has damaged its copy of one of the job's files")]
pub struct Damaged;

thread_local! {
    /// The address of the block that was last checked, and the copy that was. It serves small reads.
    static CHECKED: RefCell<(u64, Vec<u8>)> = RefCell::default();
}

/// Where the files come from that the node does not have at the start.
pub type Sources = (Option<&'static RemoteFiles>, Option<&'static LateFiles>);

pub struct Mapped {
    /// The job's inputs and then its program, which is also the order of their addresses.
    pub files: Vec<MappedFile>,
    pub late: Option<&'static LateFiles>,
    pub cache: FileCache,
    /// Where blocks have been read since the page tables were last freed.
    spans: Mutex<BTreeSet<u64>>,
    /// The blocks that the cache holds for good.
    kept: Mutex<BTreeSet<u64>>,
}

pub struct MappedFile {
    /// The whole pages of `contents`.
    pub range: Range<u64>,
    /// What threads see: the cache.
    pub contents: &'static [u8],
    /// It holds executables or libraries of the job's image.
    pub is_code: bool,
    /// Set if it stands for the remote inputs, which are not on this disk.
    pub remote: Option<&'static RemoteFiles>,
    on_disk: &'static [u8],
    checksums: Checksums,
}

impl Mapped {
    pub fn new(
        specs: &[Input],
        inputs: &[JobFile],
        program: &JobFile,
        (remote, late): Sources,
        cache: FileCache,
    ) -> io::Result<Self> {
        if specs.len() != inputs.len() {
            return Err(io::Error::other("the node did not give a path for each input"));
        }
        let (mut files, mut address) = (Vec::new(), INPUT_SPACE.start);
        let specs = specs.iter().map(Some).chain([None]);
        let mut first_checksums = std::collections::BTreeMap::new();
        for (spec, JobFile { path, checksums }) in specs.zip(inputs.iter().chain([program])) {
            let checksums = *first_checksums.entry(path).or_insert(checksums);
            let (file, len) = match spec {
                Some(spec) if spec.name == remote_inputs::INPUT_NAME => (None, spec.bytes),
                _ => {
                    let file = open(path, checksums.file_bytes())?;
                    (Some(file.unwrap_or_else(|it| die_of(it, &cache))), checksums.file_bytes())
                }
            };
            if spec.is_some_and(|spec| spec.bytes != len) || address + len > INPUT_SPACE.end {
                let reason = format!("{} has {len} bytes, which it should not", path.display());
                return Err(io::Error::other(reason));
            }
            let range = address..address + len.next_multiple_of(PAGE_BYTES);
            let on_disk = file.as_ref().map_or(Ok(&[][..]), |file| map(file, 0, len, None))?;
            if !on_disk.is_empty() && spec.is_some() {
                // SAFETY: it is only advice, for when the file must be read in again.
                let _ = unsafe {
                    mm::madvise(on_disk.as_ptr() as _, on_disk.len(), mm::Advice::LinuxHugepage)
                };
            }
            let contents = map(&cache.memory, cache.layout.offset_of(address), len, Some(address))?;
            let is_code = spec.is_some_and(|spec| image::is_code(&spec.name));
            match spec {
                _ if len == 0 => {}
                Some(_) => cache.register_input(range.clone(), is_code)?,
                None => cache.register_program(range.clone())?,
            }
            files.push(MappedFile {
                range,
                contents,
                is_code,
                remote: remote.filter(|_| file.is_none()),
                on_disk,
                checksums: checksums.clone(),
            });
            address = address_after(address, len);
        }
        if late.is_some() {
            let Range { start, end } = LATE_SPACE;
            map(&cache.memory, cache.layout.offset_of(start), end - start, Some(start))?;
            cache.register_late_space()?;
        }
        Ok(Self { files, late, cache, spans: Mutex::default(), kept: Mutex::default() })
    }

    /// Maps the node's copy of a late file.
    pub fn map_late(&self, file: &LateFile, copy: File, checksums: Checksums) -> MappedFile {
        let (range, contents) = (late_pages(file), late_contents(file));
        let on_disk = self
            .cache
            .register_late_file(range.clone(), file.is_code)
            .and_then(|()| map(&copy, 0, file.bytes, None));
        let on_disk = on_disk.unwrap_or_else(|error| crate::runtime::die(&error));
        MappedFile { range, contents, is_code: file.is_code, remote: None, on_disk, checksums }
    }

    /// Shows `act` the last file that begins at or before `address`. A late one may hold up this kernel thread.
    fn with_file<T>(&self, address: u64, act: impl FnOnce(&MappedFile) -> T) -> Option<T> {
        match self.late.filter(|_| LATE_SPACE.contains(&address)) {
            Some(late) => Some(act(&*late.open(late.at(address)?, None).ok()?)),
            None => self.file_from(address).map(act),
        }
    }

    /// What follows them in the program's file, such as debugging information, is loaded as inputs are.
    pub fn keep_segments(&self) -> io::Result<()> {
        let program = self.files.last().expect("it is there");
        let Range { start, end } = program.range;
        let kept_end = start + program.checksums.loaded_bytes();
        if kept_end < end {
            self.cache.register_input(kept_end..end, false)?;
        }
        self.keep(start..kept_end)
    }

    /// Puts the blocks that hold a part of one file into the cache for good.
    ///
    /// If one is damaged the worker dies, as in [`Self::load`].
    pub fn keep(&self, part: Range<u64>) -> io::Result<()> {
        let keep = |file: &MappedFile| self.keep_of(file, part.clone());
        self.with_file(part.start, keep).expect("it is a part of one")
    }

    fn keep_of(&self, file: &MappedFile, part: Range<u64>) -> io::Result<()> {
        let mut kept = self.kept.lock().expect("a panic ends the process");
        let (first, mut copy) = (part.start - part.start % BLOCK_BYTES as u64, Vec::new());
        for block in (first..part.end).step_by(BLOCK_BYTES) {
            if !kept.contains(&block) {
                copy.resize(BLOCK_BYTES, 0);
                let nth = (block - file.range.start) as usize / BLOCK_BYTES;
                let len = file.copy_block(nth, &mut copy).unwrap_or_else(|it| self.die_of(it));
                self.cache.keep(block, &copy[..len])?;
                kept.insert(block);
            }
        }
        Ok(())
    }

    /// Ends the worker, and tells its node why.
    pub fn die_of(&self, damaged: Damaged) -> ! {
        die_of(damaged, &self.cache)
    }

    /// Ends the worker if the absent page at `address` is the disk's, which has failed or cut a file short.
    pub fn die_if_on_disk(&self, address: u64) {
        let late = self.late.map(LateFiles::open_files).unwrap_or_default();
        let mut all = self.files.iter().chain(late.iter().map(|it| &**it));
        if all.any(|it| it.on_disk.as_ptr_range().contains(&(address as _))) {
            self.die_of(Damaged);
        }
    }

    /// Shows `scan` the program unchecked, since the cache would otherwise hold all of a large one.
    pub fn scan_program<T>(&self, scan: impl FnOnce(&[u8]) -> T) -> T {
        let program = self.files.last().expect("it is there").on_disk;
        let found = scan(program);
        free_page_tables(program);
        found
    }

    /// The last file that begins at or before `address`.
    pub fn file_from(&self, address: u64) -> Option<&MappedFile> {
        self.files[..self.files.partition_point(|file| file.range.start <= address)].last()
    }

    /// Copies a part of some file's `contents`, from the disk.
    pub fn copy_checked(&self, part: &[u8], target: &mut [u8]) -> Result<(), Damaged> {
        if part.is_empty() {
            return Ok(());
        }
        let address = part.as_ptr() as u64;
        self.with_file(address, |file| self.copy_from(file, address, target))
            .expect("it is a part of one")
    }

    fn copy_from(
        &self,
        file: &MappedFile,
        address: u64,
        mut target: &mut [u8],
    ) -> Result<(), Damaged> {
        let mut offset = (address - file.range.start) as usize;
        CHECKED.with_borrow_mut(|(checked_at, copy)| {
            copy.resize(BLOCK_BYTES, 0);
            while !target.is_empty() {
                let nth = offset / BLOCK_BYTES;
                let (block, at) = (file.block(nth)?, file.range.start + (nth * BLOCK_BYTES) as u64);
                if *checked_at != at {
                    *checked_at = 0;
                    self.note_read(file.range.start + offset as u64);
                    file.copy_block(nth, copy)?;
                    *checked_at = at;
                }
                let rest = &copy[offset % BLOCK_BYTES..block.len()];
                offset += target.write(rest).expect("it is in memory");
            }
            Ok(())
        })
    }

    /// Puts the block at `address` into the cache, and says whether there is one.
    ///
    /// If it is damaged the worker dies. Its node then fetches the file again, and the threads are restored.
    #[cold]
    #[inline(never)]
    pub fn load(&self, address: u64) -> bool {
        self.with_file(address, |file| self.load_from(file, address)).unwrap_or(false)
    }

    fn load_from(&self, file: &MappedFile, address: u64) -> bool {
        if !file.range.contains(&address) {
            return false;
        }
        let wanted = address - address % BLOCK_BYTES as u64;
        let first = self.cache.first_to_load(wanted);
        for distance in (0..=first.abs_diff(wanted) / BLOCK_BYTES as u64).rev() {
            let distance = distance * BLOCK_BYTES as u64;
            let block = if first < wanted { wanted - distance } else { wanted + distance };
            self.note_read(block);
            let (nth, mut copy) =
                ((block - file.range.start) as usize / BLOCK_BYTES, [0; BLOCK_BYTES]);
            let len = file.copy_block(nth, &mut copy).unwrap_or_else(|it| self.die_of(it));
            let pages = &copy[..len.next_multiple_of(PAGE_BYTES as usize)];
            self.cache
                .insert(block, pages)
                .expect("the worker is out of memory for its job's files");
        }
        true
    }

    /// Frees the files' page tables if they have become many, since nobody is charged for them.
    fn note_read(&self, address: u64) {
        let mut spans = self.spans.lock().expect("a panic ends the process");
        if !spans.insert(address / SPAN_BYTES) || spans.len() <= MOST_SPANS {
            return;
        }
        spans.clear();
        drop(spans);
        self.files.iter().flat_map(|it| [it.on_disk, it.contents]).for_each(free_page_tables);
        if let Some(late) = self.late {
            late.open_files().iter().for_each(|it| free_page_tables(it.on_disk));
            free_page_tables(late_bytes(LATE_SPACE));
        }
        self.cache.on_unmapped();
    }
}

impl MappedFile {
    fn block(&self, nth: usize) -> Result<&[u8], Damaged> {
        self.on_disk.chunks(BLOCK_BYTES).nth(nth).ok_or(Damaged)
    }

    /// Copies a block to the start of `target`, checks that copy, and returns its length.
    fn copy_block(&self, nth: usize, target: &mut [u8]) -> Result<usize, Damaged> {
        if let Some(remote) = self.remote {
            let len = BLOCK_BYTES.min(self.contents.len() - nth * BLOCK_BYTES);
            return Ok(remote.copy((nth * BLOCK_BYTES) as u64, &mut target[..len], None));
        }
        let block = self.block(nth)?;
        let copy = &mut target[..block.len()];
        copy.copy_from_slice(block);
        self.checksums.admit(nth, copy).then_some(block.len()).ok_or(Damaged)
    }
}

/// Only a late file is ever closed.
impl Drop for MappedFile {
    fn drop(&mut self) {
        // SAFETY: the mapping is this value's own, and nothing of it is lent for longer than the value is.
        let _ = unsafe { mm::munmap(self.on_disk.as_ptr() as _, self.on_disk.len()) };
    }
}

/// The whole pages of its contents.
pub fn late_pages(file: &LateFile) -> Range<u64> {
    file.address..file.address + file.bytes.next_multiple_of(PAGE_BYTES)
}

/// What threads see of it: the cache.
pub fn late_contents(file: &LateFile) -> &'static [u8] {
    late_bytes(file.address..file.address + file.bytes)
}

fn late_bytes(part: Range<u64>) -> &'static [u8] {
    assert!(LATE_SPACE.start <= part.start && part.end <= LATE_SPACE.end);
    // SAFETY: a worker that has late files maps all of that space for good, and a page of the cache has the same
    // bytes whenever it can be read.
    unsafe { slice::from_raw_parts(part.start as *const u8, (part.end - part.start) as usize) }
}

/// Where the next file begins. The kernel can then use large pages of the page cache.
pub fn address_after(address: u64, len: u64) -> u64 {
    (address + len + PAGE_BYTES).next_multiple_of(SPAN_BYTES)
}

fn die_of(damaged: Damaged, cache: &FileCache) -> ! {
    cache.page.has_found_damage.store(true, std::sync::atomic::Ordering::SeqCst);
    crate::runtime::die(&damaged)
}

/// The node has seen the file whole, with so many bytes.
fn open(path: &Path, bytes: u64) -> io::Result<Result<File, Damaged>> {
    const OF_THE_DISK: [i32; 4] = [libc::ENOENT, libc::EIO, libc::EUCLEAN, libc::EBADMSG];
    match File::open(path).and_then(|file| Ok((file.metadata()?.len() == bytes).then_some(file))) {
        Ok(file) => Ok(file.ok_or(Damaged)),
        Err(error) if error.raw_os_error().is_some_and(|it| OF_THE_DISK.contains(&it)) => {
            Ok(Err(Damaged))
        }
        Err(error) => Err(io::Error::other(format!("{}: {error}", path.display()))),
    }
}

fn free_page_tables(mapping: &'static [u8]) {
    // SAFETY: it is a read-only mapping of a file, so each page comes back with the same bytes.
    let _ = unsafe { mm::madvise(mapping.as_ptr() as _, mapping.len(), mm::Advice::LinuxDontNeed) };
}

/// With no `address`, the kernel chooses one.
fn map(file: &File, offset: u64, len: u64, address: Option<u64>) -> io::Result<&'static [u8]> {
    if len == 0 {
        return Ok(&[]);
    }
    let fixed = MapFlags::SHARED | MapFlags::FIXED_NOREPLACE;
    let (address, flags) = address.map_or((0, MapFlags::PRIVATE), |address| (address, fixed));
    // SAFETY: the mapping replaces nothing, and is undone only with its `MappedFile`. The node never changes a file that it has
    // stored under its hash, and a page of the cache has the same bytes whenever it can be read.
    unsafe {
        let start = mm::mmap(address as _, len as usize, ProtFlags::READ, flags, file, offset)?;
        Ok(slice::from_raw_parts(start.cast(), len as usize))
    }
}
