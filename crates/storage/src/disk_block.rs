//! The most that a loss of power can tear around a write: the file system's block, which holds whole sectors of its disk.
//!
//! Invariant of every file in this crate: no write touches a block that holds confirmed data.

use crate::PAGE;
use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;

/// ext4 and XFS. Those that copy on write, and servers, never tear old data, whatever size they give.
const WRITE_IN_PLACE: [u64; 2] = [0xef53, 0x5846_5342];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct DiskBlock {
    pages: u32,
}

impl DiskBlock {
    pub const PAGE: Self = Self { pages: 1 };
    /// Linux has no larger ones than 64 KiB.
    pub(crate) const ALL: [Self; 5] =
        [Self::PAGE, Self { pages: 2 }, Self { pages: 4 }, Self { pages: 8 }, Self { pages: 16 }];

    pub fn of_bytes(bytes: u64) -> Option<Self> {
        Self::ALL.into_iter().find(|it| it.bytes() == bytes)
    }

    /// That of the disk which has this folder, or would have it.
    pub fn of_folder(dir: &Path) -> io::Result<Self> {
        let dir = std::path::absolute(dir)?;
        let disk = rustix::fs::statfs(dir.ancestors().find(|it| it.exists()).unwrap_or(&dir))?;
        let block = Self::of_bytes(disk.f_bsize as u64);
        Ok(block.filter(|_| WRITE_IN_PLACE.contains(&(disk.f_type as u64))).unwrap_or(Self::PAGE))
    }

    /// For a folder with files of redb's or etcd's, which put confirmed and new data a page apart.
    pub fn require_pages(dir: &Path) -> io::Result<()> {
        match Self::of_folder(dir)? {
            Self::PAGE => Ok(()),
            block => Err(io::Error::other(format!(
                "{} is on a file system with blocks of {} KiB, where a loss of power could tear the \
                 catalog; move the folder to one with blocks of 4 KiB",
                dir.display(),
                block.bytes() >> 10
            ))),
        }
    }

    /// Those of these pages that make up whole blocks.
    pub(crate) fn whole_within(self, pages: &Range<u64>) -> Range<u64> {
        let start = pages.start.next_multiple_of(self.pages());
        start..start.max(pages.end - pages.end % self.pages())
    }

    pub(crate) fn pages(self) -> u64 {
        self.pages.into()
    }

    pub(crate) fn bytes(self) -> u64 {
        self.pages() * PAGE as u64
    }
}

/// A file in which each page has a block to itself. Offsets count only those pages.
#[derive(Debug)]
pub struct SpacedFile {
    pub file: File,
    pub block: DiskBlock,
}

impl SpacedFile {
    pub fn write_pages(&self, pages: &[u8], at: u64) -> io::Result<()> {
        if self.block == DiskBlock::PAGE {
            return self.file.write_all_at(pages, at);
        }
        let mut each = (at..).step_by(PAGE).zip(pages.chunks(PAGE));
        each.try_for_each(|(at, page)| self.file.write_all_at(page, at * self.block.pages()))
    }

    pub fn read_page(&self, page: &mut [u8], at: u64) -> io::Result<()> {
        self.file.read_exact_at(page, at * self.block.pages())
    }

    pub fn bytes(&self) -> io::Result<u64> {
        let (len, block_bytes) = (self.file.metadata()?.len(), self.block.bytes());
        Ok(len / block_bytes * PAGE as u64 + (len % block_bytes).min(PAGE as u64))
    }

    pub fn sync_data(&self) -> io::Result<()> {
        self.file.sync_data()
    }
}
