//! The journal's file. It is written to its full length before use, so appending a batch
//! allocates nothing, and its sync has no metadata to write.
//!
//! Invariant: the last sector is always blank, and after a failed write or sync the file is never
//! written again.

use crate::{
    folder,
    sectors::{self, Header, SECTOR, Unreadable},
};
use std::{
    fs::{self, File},
    io,
    os::unix::fs::{FileExt, OpenOptionsExt},
    path::Path,
};

const NAME: &str = "journal";
const DRAFT_NAME: &str = "journal.new";

/// A new file is synced in pieces, so that appends to the old one can pass between them.
const PIECE_SECTORS: usize = 2048;

#[derive(Debug)]
pub struct Journal {
    file: File,
    header: Header,
    end: usize,
    capacity: usize,
}

impl Journal {
    /// The folder's journal and its batches. `None` if it has none, or one that is damaged.
    pub fn open(dir: &Path) -> io::Result<Option<(Self, Vec<Vec<u8>>)>> {
        Self::discard_draft(dir);
        let path = dir.join(NAME);
        let bytes = match fs::read(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
            bytes => bytes?,
        };
        let sectors::Contents { header, batches, end } = match sectors::decode(&bytes) {
            Ok(contents) => contents,
            Err(Unreadable::Damaged { sector }) => {
                let path = path.display();
                tracing::error!(%path, sector, "the journal is damaged; starting as a new disk");
                return Ok(None);
            }
            Err(Unreadable::Version(version)) => {
                let (path, known) = (path.display(), sectors::VERSION);
                return Err(io::Error::other(format!(
                    "{path} has format {version}, but this release reads format {known}; \
                     run the release that wrote it, or start this node on an empty folder"
                )));
            }
        };
        let file = File::options().write(true).open(&path)?;
        let journal = Self { file, header, end, capacity: bytes.len() / SECTOR };
        // What was just read may be only in the page cache, even marked clean by a sync that
        // failed. Writing it again settles that, and clears away a torn batch.
        journal.fill(&bytes[..end * SECTOR])?;
        folder::sync(dir)?;
        Ok(Some((journal, batches)))
    }

    /// Writes a journal that starts with `first_batch` and has `room` sectors to spare. It replaces
    /// the folder's journal only at [`Journal::install`].
    pub fn draft(dir: &Path, disk_id: u64, first_batch: &[u8], room: usize) -> io::Result<Self> {
        let header = Header { disk_id, salt: rand::random() };
        let start = [header.encode(), header.batch(1, first_batch)].concat();
        let end = start.len() / SECTOR;
        Self::discard_draft(dir);
        let mut options = File::options();
        let file = options.write(true).create_new(true).mode(0o600).open(dir.join(DRAFT_NAME))?;
        let journal = Self { file, header, end, capacity: end + room + 1 };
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

    /// How many more sectors can be appended.
    pub fn room(&self) -> usize {
        self.capacity - 1 - self.end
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
        }
        Ok(self)
    }

    /// Writes the whole file: `start`, then blanks.
    fn fill(&self, start: &[u8]) -> io::Result<()> {
        for (piece, bytes) in start.chunks(PIECE_SECTORS * SECTOR).enumerate() {
            self.write(piece * PIECE_SECTORS, bytes)?;
        }
        for first in (self.end..self.capacity).step_by(PIECE_SECTORS) {
            let blanks = self.header.blanks(first..self.capacity.min(first + PIECE_SECTORS));
            self.write(first, &blanks)?;
        }
        Ok(())
    }

    fn write(&self, sector: usize, bytes: &[u8]) -> io::Result<()> {
        self.file.write_all_at(bytes, (sector * SECTOR) as u64)?;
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
        self.file = File::create("/dev/null").unwrap();
    }
}
