//! Pages that are put on the disk for a few seconds, to free their memory.
//!
//! The file has no name and is never synced, so nothing of it outlives the process.
//! Invariant: a read succeeds only if the checksum of each of its pages has passed.

use crate::PAGE;
use rustix::fs::{Mode, OFlags};
use std::{fs::File, io, os::unix::fs::FileExt, path::Path};
use tidewater_model::{PAGE_BYTES, PageSet};
use xxhash_rust::xxh3::xxh3_64;

/// Its buffers must be [`Block`](crate::Block)s, since the page cache is memory too and is bypassed.
pub struct Spill {
    file: File,
    /// The address and checksum of each page in the file, in order.
    pages: Vec<(u64, u64)>,
}

fn addresses(pages: &PageSet) -> impl Iterator<Item = u64> {
    pages.runs().iter().flat_map(|run| run.clone().step_by(PAGE))
}

impl Spill {
    pub fn create(dir: &Path) -> io::Result<Self> {
        let flags = OFlags::TMPFILE | OFlags::RDWR | OFlags::DIRECT | OFlags::CLOEXEC;
        let file = rustix::fs::open(dir, flags, Mode::RUSR | Mode::WUSR)?.into();
        Ok(Self { file, pages: Vec::new() })
    }

    /// `pages` must lie above all that have been appended before.
    pub fn append(&mut self, pages: &PageSet, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, self.pages.len() as u64 * PAGE_BYTES)?;
        self.pages.extend(addresses(pages).zip(bytes.chunks(PAGE).map(xxh3_64)));
        Ok(())
    }

    /// Fills `into` with `pages`, in order.
    pub fn read(&self, pages: &PageSet, mut into: &mut [u8]) -> io::Result<()> {
        for run in pages.runs() {
            let bytes = into.split_off_mut(..(run.end - run.start) as usize).expect("they fit");
            let first = self.pages.partition_point(|page| page.0 < run.start);
            self.file.read_exact_at(bytes, first as u64 * PAGE_BYTES)?;
            let found = run.clone().step_by(PAGE).zip(bytes.chunks(PAGE).map(xxh3_64));
            if !found.eq(self.pages[first..].iter().copied().take(bytes.len() / PAGE)) {
                return Err(io::Error::other("a page that was put on the disk has been damaged"));
            }
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Block;

    #[test]
    fn pages_come_back_as_they_were_or_not_at_all() {
        let dir = tempfile::tempdir().unwrap();
        let Ok(mut spill) = Spill::create(dir.path()) else {
            return eprintln!("skipped: no direct I/O here");
        };
        let set = |pages: &[u64]| PageSet::from_iter(pages.iter().map(|n| n << 12..(n + 1) << 12));
        let mut block = Block::zeroed(3 * PAGE);
        block.chunks_mut(PAGE).zip([4, 7, 8]).for_each(|(page, n)| page.fill(n));
        spill.append(&set(&[4, 7, 8]), &block).unwrap();
        spill.read(&set(&[4, 8]), &mut block[..2 * PAGE]).unwrap();
        assert_eq!((block[0], block[PAGE]), (4, 8));

        assert!(spill.read(&set(&[5]), &mut block[..PAGE]).is_err());
        spill.file.write_all_at(&block[2 * PAGE..], PAGE_BYTES).unwrap();
        assert!(spill.read(&set(&[7]), &mut block[..PAGE]).is_err());
    }
}
