//! The job's program and input files, opened and mapped once, before the sandbox closes.
//!
//! Invariant: an input's address follows from the job's list of inputs alone, so it is the same in
//! every worker, and a pointer into it stays good wherever its thread goes.
//!
//! The kernel may read a page from the disk again at any time. So what a thread reads is first copied
//! and checked. Only code and mappings reach it unchecked, and for those the node reads the files back.

use crate::checksums::{BLOCK_BYTES, Checksums};
use crate::program::Image;
use rustix::mm::{self, MapFlags, ProtFlags};
use serde::{Deserialize, Serialize};
use std::cell::RefCell;
use std::collections::BTreeMap;
use std::io::Write;
use std::path::{Path, PathBuf};
use std::{fs::File, io, ops::Range, slice};
use tidewater_model::{
    INPUT_SPACE, Input, JobSpec, PAGE_BYTES, STDIN_FILE_NAME, STDIN_PIPE_NAME, pack,
};

/// The node's copy of a program or an input.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobFile {
    pub path: PathBuf,
    pub checksums: Checksums,
}

#[derive(Debug, thiserror::Error)]
#[error("the disk has damaged its copy of one of the job's files")]
pub struct Damaged;

thread_local! {
    /// The address of the block that was last checked, and the copy that was. It serves small reads.
    static CHECKED: RefCell<(usize, Vec<u8>)> = RefCell::default();
}

pub struct JobFiles {
    pub program: File,
    program_bytes: &'static [u8],
    pub image: Image,
    /// The parts of the image that are shared with the file, each with its offset there.
    pub code_windows: Vec<(Range<u64>, u64)>,
    pub inputs: Inputs,
}

impl JobFiles {
    pub fn open(program: &JobFile, spec: &JobSpec, inputs: &[JobFile]) -> io::Result<Self> {
        let mut inputs = Inputs::map(&spec.inputs, inputs, program)?;
        if let Some(name @ (STDIN_FILE_NAME | STDIN_PIPE_NAME)) = spec.stdin_name() {
            inputs.by_name.remove(name);
        }
        let program_bytes = inputs.contents(inputs.program());
        let image = Image::parse(program_bytes).map_err(io::Error::other)?;
        let (code_windows, (program, _)) = (code_windows(&image), open(&program.path)?);
        Ok(Self { program, program_bytes, image, code_windows, inputs })
    }

    /// What each thread gets a copy of, and where in the image.
    pub fn private_data(&self) -> impl Iterator<Item = (u64, &'static [u8])> {
        self.image.segments.iter().filter_map(|segment| {
            let shared = self.image.private_from.saturating_sub(segment.memory.start);
            let contents =
                &self.program_bytes[segment.file.start as usize..segment.file.end as usize];
            Some((segment.memory.start + shared, contents.get(shared as usize..)?))
        })
    }
}

/// Joins neighbouring segments where it can, since each window costs every thread a mapping.
fn code_windows(image: &Image) -> Vec<(Range<u64>, u64)> {
    let mut windows: Vec<(Range<u64>, u64)> = Vec::new();
    for segment in &image.segments {
        let lead = segment.memory.start % PAGE_BYTES;
        let (start, offset) = (segment.memory.start - lead, segment.file.start - lead);
        let end = segment.memory.end.next_multiple_of(PAGE_BYTES).min(image.private_from);
        match windows.last_mut() {
            _ if start >= end => {}
            Some((last, last_offset)) if *last_offset + (start - last.start) == offset => {
                last.end = end
            }
            _ => windows.push((start..end, offset)),
        }
    }
    windows
}

#[derive(Default)]
pub struct Inputs {
    /// In the job's order, then the program's own file, and then the files that are in packs.
    contents: Vec<&'static [u8]>,
    /// Of those that have a mapping to themselves, which are in the order of their addresses.
    ranges: Vec<Range<u64>>,
    checksums: Vec<Checksums>,
    /// Each one's place in that order, by its relative path.
    pub by_name: BTreeMap<String, usize>,
}

impl Inputs {
    fn map(specs: &[Input], inputs: &[JobFile], program: &JobFile) -> io::Result<Self> {
        // Lets the kernel use large pages of the page cache.
        const ALIGN_BYTES: u64 = 2 << 20;
        if specs.len() != inputs.len() {
            return Err(io::Error::other("the node did not give a path for each input"));
        }
        let (mut this, mut address) = (Self::default(), INPUT_SPACE.start);
        let files = specs.iter().map(Some).chain([None]);
        for (spec, JobFile { path, checksums }) in files.zip(inputs.iter().chain([program])) {
            let (file, len) = open(path)?;
            if spec.is_some_and(|spec| spec.bytes != len) || address + len > INPUT_SPACE.end {
                let reason = format!("{} has {len} bytes, which it should not", path.display());
                return Err(io::Error::other(reason));
            }
            let named = spec.filter(|spec| !spec.is_pack);
            this.by_name.extend(named.map(|spec| (spec.name.clone(), this.contents.len())));
            this.contents.push(map(&file, address, len, spec.is_some())?);
            this.ranges.push(address..address + len.next_multiple_of(PAGE_BYTES));
            this.checksums.push(checksums.clone());
            address = (address + len + PAGE_BYTES).next_multiple_of(ALIGN_BYTES);
        }
        for (nth, spec) in specs.iter().enumerate().filter(|(_, spec)| spec.is_pack) {
            let no_pack = || io::Error::other(format!("{} is not a pack", spec.name));
            let pack = this.contents[nth];
            let files = pack::files(pack).ok_or_else(no_pack)?;
            let first = files.first().map_or(pack.as_ptr_range().end, |(_, it)| it.as_ptr());
            let index = &pack[..first.addr() - pack.as_ptr().addr()];
            this.copy_checked(index, &mut vec![0; index.len()]).map_err(io::Error::other)?;
            for (name, contents) in files {
                this.by_name.insert(name.into(), this.contents.len());
                this.contents.push(contents);
            }
        }
        Ok(this)
    }

    /// The place of the program's file, which backtraces read for their names.
    pub fn program(&self) -> usize {
        self.ranges.len() - 1
    }

    /// Unchecked.
    pub fn contents(&self, nth: usize) -> &'static [u8] {
        self.contents[nth]
    }

    /// Copies a part of some [`Self::contents`]. No damaged byte reaches `target`.
    pub fn copy_checked(&self, part: &[u8], mut target: &mut [u8]) -> Result<(), Damaged> {
        if part.is_empty() {
            return Ok(());
        }
        let address = part.as_ptr().addr();
        let file = self.ranges.partition_point(|range| range.end <= address as u64);
        let mut offset = address - self.ranges[file].start as usize;
        CHECKED.with_borrow_mut(|(checked_at, copy)| {
            while !target.is_empty() {
                let nth = offset / BLOCK_BYTES;
                let block = self.contents[file].chunks(BLOCK_BYTES).nth(nth).ok_or(Damaged)?;
                if *checked_at != block.as_ptr().addr() {
                    *checked_at = 0;
                    block.clone_into(copy);
                    self.checksums[file].admit(nth, copy).then_some(()).ok_or(Damaged)?;
                    *checked_at = block.as_ptr().addr();
                }
                offset += target.write(&copy[offset % BLOCK_BYTES..]).expect("it is in memory");
            }
            Ok(())
        })
    }

    /// The whole pages that the input is mapped at.
    pub fn range(&self, nth: usize) -> Range<u64> {
        self.ranges.get(nth).cloned().unwrap_or_else(|| {
            let Range { start, end } = self.contents[nth].as_ptr_range();
            start as u64..(end as u64).next_multiple_of(PAGE_BYTES)
        })
    }

    /// Whether `range` lies in one of them.
    pub fn hold(&self, range: &Range<u64>) -> bool {
        let after = self.ranges.partition_point(|input| input.start <= range.start);
        after > 0 && range.end <= self.ranges[after - 1].end
    }
}

fn open(path: &Path) -> io::Result<(File, u64)> {
    let named = |error: io::Error| io::Error::other(format!("{}: {error}", path.display()));
    let file = File::open(path).map_err(named)?;
    let len = file.metadata().map_err(named)?.len();
    Ok((file, len))
}

fn map(file: &File, address: u64, len: u64, in_huge_pages: bool) -> io::Result<&'static [u8]> {
    if len == 0 {
        return Ok(&[]);
    }
    let flags = MapFlags::SHARED | MapFlags::FIXED_NOREPLACE;
    // SAFETY: the mapping replaces nothing and is never undone, and the node never changes a file
    // that it has stored under its hash.
    unsafe {
        let start = mm::mmap(address as _, len as usize, ProtFlags::READ, flags, file, 0)?;
        // Only advice, for when the file must be read in again.
        if in_huge_pages {
            let _ = mm::madvise(start, len as usize, mm::Advice::LinuxHugepage);
        }
        Ok(slice::from_raw_parts(start.cast(), len as usize))
    }
}
