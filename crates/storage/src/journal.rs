//! The journal's file. It is written to its full length before use, so appending a batch
//! allocates nothing, and its sync has no metadata to write.
//!
//! Invariant: the last three pages get no batch, no confirmed batch is written again, and after
//! a failed write or sync the file is not written at all.

use crate::{
    DiskBlock, PAGE,
    disk_block::SpacedFile,
    folder,
    sectors::{self, Header, PAGE_SECTORS, SECTOR, TALLY_SECTORS, Unreadable},
};
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};
use tidewater_protocol::disk_history::JournalPosition;

const NAME: &str = "journal";
const DRAFT_NAME: &str = "journal.new";

/// A new file is synced in pieces, so that appends to the old one can pass between them.
const PIECE_SECTORS: usize = 2048;

#[derive(Debug)]
pub struct Journal {
    file: SpacedFile,
    header: Header,
    end: usize,
    capacity: usize,
    /// Which of the two is written next.
    next_tally: usize,
}

impl Journal {
    /// The folder's journal and its batches. `None` if it has none, or one that is damaged.
    pub fn open(dir: &Path, block: DiskBlock) -> io::Result<Option<(Self, Vec<Vec<u8>>)>> {
        Self::discard_draft(dir);
        let path = dir.join(NAME);
        let file = match File::options().read(true).write(true).open(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            file => file?,
        };
        let mut first = [0; SECTOR];
        // If this fails, so does the reading of it all.
        let _ = file.read_exact_at(&mut first, 0);
        let file = SpacedFile { file, block: sectors::block_of(&first) };
        let (bytes, read_error) = read_from_disk(&file)?;
        let sectors::Contents { version, header, mut batches, mut end } = match sectors::decode(
            &bytes,
        ) {
            Ok(contents) => contents,
            Err(Unreadable::Damaged { sector }) => {
                // That error may pass, so it is no reason to give the store up.
                if let Some(error) = read_error {
                    return Err(error);
                }
                let path = path.display();
                tracing::error!(%path, sector, "the journal is damaged; starting as a new disk");
                return Ok(None);
            }
            Err(Unreadable::Version(version)) => {
                let (path, known) = (path.display(), sectors::SPACED_VERSION);
                return Err(io::Error::other(format!(
                    "{path} has format {version}, but this release reads up to {known}; \
                     run the release that wrote it, or start this node on an empty folder"
                )));
            }
        };
        // One of an earlier version, or for smaller blocks, has no room, so the first change replaces it.
        let is_fit = version >= sectors::VERSION && file.block >= block;
        let capacity = if is_fit { bytes.len() / PAGE * PAGE_SECTORS } else { end };
        if let Some(batch) = header.find_spare(&bytes, end) {
            file.write_pages(&header.batch(end, &batch), (end * SECTOR) as u64)?;
            file.sync_data()?;
            end += sectors::count(batch.len());
            batches.push(batch);
        }
        let mut journal = Self { file, header, end, capacity, next_tally: 0 };
        journal.clear_torn_batch(&bytes)?;
        journal.renew_tallies()?;
        folder::sync(dir)?;
        Ok(Some((journal, batches)))
    }

    /// Writes a journal that starts with `first_batch` and has `room` sectors to spare. It replaces
    /// the folder's journal only at [`Journal::install`]. Its position is past `after`.
    pub fn draft(
        (dir, block): (&Path, DiskBlock),
        disk_id: u64,
        after: Option<JournalPosition>,
        first_batch: &[u8],
        room: usize,
    ) -> io::Result<Self> {
        let last_salt = after.map_or_else(rand::random, |position| position.file);
        let salt = last_salt.wrapping_add(rand::random_range(1..1 << 32));
        let header = Header { disk_id, salt };
        let start = [header.encode(block), header.batch(PAGE_SECTORS, first_batch)].concat();
        let end = start.len() / SECTOR;
        Self::discard_draft(dir);
        let mut options = File::options();
        let file = options.write(true).create_new(true).mode(0o600).open(dir.join(DRAFT_NAME))?;
        let file = SpacedFile { file, block };
        let capacity = end + room.next_multiple_of(PAGE_SECTORS) + PAGE_SECTORS + TALLY_SECTORS;
        let mut journal = Self { file, header, end, capacity, next_tally: 0 };
        journal.fill(&start).inspect_err(|_| Self::discard_draft(dir))?;
        Ok(journal)
    }

    pub fn install(self, dir: &Path) -> io::Result<Self> {
        fs::rename(dir.join(DRAFT_NAME), dir.join(NAME))?;
        folder::sync(dir)?;
        Ok(self)
    }

    pub fn disk_id(&self) -> u64 {
        self.header.disk_id
    }

    pub fn position(&self) -> JournalPosition {
        JournalPosition { file: self.header.salt, sectors: self.end as u64 }
    }

    /// How many more sectors can be appended.
    pub fn room(&self) -> usize {
        self.capacity.saturating_sub(self.end + PAGE_SECTORS + TALLY_SECTORS)
    }

    /// Appends and syncs. Only a journal that has lost nothing is handed back.
    pub fn append(mut self, batch: &[u8]) -> io::Result<Self> {
        let count = sectors::count(batch.len());
        if count > self.room() {
            return Err(io::Error::other("the journal is full"));
        }
        if count > 0 {
            self.write(self.end, &self.header.batch(self.end, batch))?;
            self.end += count;
            self.file.write_pages(&self.header.mark(self.end), (self.end * SECTOR) as u64)?;
            self.write_tally()?;
        }
        Ok(self)
    }

    /// Puts a copy of the next batch past its mark, if there is room. The batch's own sync covers it.
    pub fn write_spare(self, batch: &[u8]) -> io::Result<Self> {
        let first = self.end + sectors::count(batch.len()) + PAGE_SECTORS;
        let spare = self.header.spare(first, self.end, batch);
        if !batch.is_empty() && first + spare.len() / SECTOR + TALLY_SECTORS <= self.capacity {
            self.file.write_pages(&spare, (first * SECTOR) as u64)?;
        }
        Ok(self)
    }

    /// An earlier release may have filled their pages.
    fn has_tallies(&self) -> bool {
        self.end + PAGE_SECTORS + TALLY_SECTORS <= self.capacity
    }

    fn write_tally(&mut self) -> io::Result<()> {
        let first = self.capacity - TALLY_SECTORS + self.next_tally * PAGE_SECTORS;
        self.next_tally ^= 1;
        self.file.write_pages(&self.header.tally(first, self.end), (first * SECTOR) as u64)
    }

    /// One at a time, so that a loss of power leaves the other.
    fn renew_tallies(&mut self) -> io::Result<()> {
        for _ in 0..if self.has_tallies() { 2 } else { 0 } {
            self.write_tally()?;
            self.file.sync_data()?;
        }
        Ok(())
    }

    /// Leaves a mark and then blanks after the last batch, where the file now has `bytes`.
    fn clear_torn_batch(&self, bytes: &[u8]) -> io::Result<()> {
        let blanks_end = self.capacity - if self.has_tallies() { TALLY_SECTORS } else { 0 };
        for first in (self.end..blanks_end).step_by(PAGE_SECTORS) {
            let page = match first == self.end {
                true => self.header.mark(first),
                false => self.header.blanks(first..first + PAGE_SECTORS),
            };
            if !bytes[first * SECTOR..].starts_with(&page) {
                self.file.write_pages(&page, (first * SECTOR) as u64)?;
            }
        }
        self.file.sync_data()
    }

    /// Writes the whole file: `start`, blanks and the tallies.
    fn fill(&mut self, start: &[u8]) -> io::Result<()> {
        for (piece, bytes) in start.chunks(PIECE_SECTORS * SECTOR).enumerate() {
            self.write(piece * PIECE_SECTORS, bytes)?;
        }
        for first in (self.end..self.capacity).step_by(PIECE_SECTORS) {
            let blanks = self.header.blanks(first..self.capacity.min(first + PIECE_SECTORS));
            self.write(first, &blanks)?;
        }
        // It is cached in large folios, all of whose blocks the kernel would visit at each append.
        let _ = fadvise(&self.file.file, 0, None, Advice::DontNeed);
        self.renew_tallies()
    }

    fn write(&self, sector: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_pages(bytes, (sector * SECTOR) as u64)?;
        self.file.sync_data()
    }

    fn discard_draft(dir: &Path) {
        if let Err(error) = folder::remove(&dir.join(DRAFT_NAME)) {
            tracing::warn!(%error, "could not remove an unfinished journal");
        }
    }

    /// From here on writes vanish and syncs fail, as on a dying disk.
    #[cfg(test)]
    pub fn sabotage(&mut self) {
        self.file.file = File::create("/dev/null").unwrap();
    }
}

/// Reads what the disk has. The page cache may have more, even marked clean by a sync that failed.
///
/// A disk may refuse to read a torn sector. Such a page is left as zeros, and the error is returned too.
fn read_from_disk(file: &SpacedFile) -> io::Result<(Vec<u8>, Option<io::Error>)> {
    file.sync_data()?;
    fadvise(&file.file, 0, None, Advice::DontNeed)?;
    let (mut bytes, mut read_error) = (vec![0; file.bytes()? as usize], None);
    for (at, page) in (0..).step_by(PAGE).zip(bytes.chunks_mut(PAGE)) {
        match file.read_page(page, at) {
            Err(error) if Errno::from_io_error(&error) == Some(Errno::IO) => {
                read_error = Some(error)
            }
            outcome => outcome?,
        }
    }
    // It is now cached in large folios, which a file system may write back whole.
    fadvise(&file.file, 0, None, Advice::DontNeed)?;
    Ok((bytes, read_error))
}
