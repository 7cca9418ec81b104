//! This controller's own copies. Every call blocks.
//!
//! Invariant: a file counts for only as much as this process has written or checked, and synced.
//! So an old, torn or rotten file is simply a short one, and the rest is fetched again.

use super::frames::Frames;
use super::{Name, PIECE_BYTES};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tidewater_model::Digest;
use tidewater_storage::{Blobs, folder};

/// A file that nobody has wanted for this many sweeps is garbage: half an hour or more. It is
/// counted in sweeps so that no pause, and no one stale leader, can make a wanted file look old.
pub(super) const GARBAGE_AFTER_SWEEPS: u64 = 360;

pub struct Disk {
    pub blobs: Blobs,
    output_dir: PathBuf,
    sweeps: AtomicU64,
    /// Each file, with the sweep in which it was last wanted.
    files: Mutex<BTreeMap<Name, (Arc<Slot>, u64)>>,
}

#[derive(Default)]
pub struct Slot {
    /// How much of the file is sound, once it has been checked. Held while the file is written.
    sound_bytes: Mutex<Option<u64>>,
    /// Held while the file is fetched, so that it is fetched once.
    pub fetching: tokio::sync::Mutex<()>,
}

impl Disk {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let (blobs, output_dir) = (Blobs::open(dir.join("blobs"))?, dir.join("output"));
        folder::create(&output_dir)?;
        folder::sync(&output_dir)?;
        Ok(Self { blobs, output_dir, sweeps: AtomicU64::new(0), files: Mutex::default() })
    }

    /// Marks the file as wanted.
    pub fn slot(&self, name: Name) -> Arc<Slot> {
        let mut files = self.files.lock();
        let (slot, wanted) = files.entry(name).or_default();
        *wanted = self.sweeps.load(Relaxed);
        slot.clone()
    }

    /// The blob's size, if it is here and matches its digest.
    pub fn blob_bytes(&self, digest: Digest) -> io::Result<Option<u64>> {
        let slot = self.slot(Name::Blob(digest));
        let mut sound = slot.sound_bytes.lock();
        if sound.is_none() || !self.blobs.has(digest) {
            let size = || fs::metadata(self.blobs.path(digest)).map(|file| file.len());
            *sound = self.blobs.verify(digest)?.then(size).transpose()?;
        }
        Ok(*sound)
    }

    /// How much of a segment is here.
    pub fn segment_bytes(&self, id: u64) -> io::Result<u64> {
        self.check(id, &mut self.slot(Name::Output(id)).sound_bytes.lock())
    }

    /// Writes and syncs frames that follow on from what is here.
    pub fn extend(&self, id: u64, from: u64, frames: &[u8]) -> io::Result<()> {
        let slot = self.slot(Name::Output(id));
        let mut sound = slot.sound_bytes.lock();
        if self.check(id, &mut sound)? != from {
            let text = format!("the output segment {id:016x} no longer ends at {from}");
            return Err(io::Error::new(ErrorKind::InvalidData, text));
        }
        let file = File::options().write(true).create(true).truncate(false).open(self.path(id))?;
        file.write_all_at(frames, from)?;
        file.sync_data()?;
        if from == 0 {
            folder::sync(&self.output_dir)?;
        }
        *sound = Some(from + frames.len() as u64);
        Ok(())
    }

    /// At least one frame from the start of `range`. After a failure the file is checked anew.
    pub fn read(&self, id: u64, range: Range<u64>, most_bytes: usize) -> io::Result<Frames> {
        let start = range.start;
        let file = File::open(self.path(id));
        let frames = file.and_then(|file| Frames::read(&file, range, most_bytes));
        if frames.as_ref().is_ok_and(|frames| !frames.bytes.is_empty()) {
            return frames;
        }
        *self.slot(Name::Output(id)).sound_bytes.lock() = None;
        let text = format!("the output segment {id:016x} has no sound frame at {start}");
        Err(frames.err().unwrap_or_else(|| io::Error::new(ErrorKind::InvalidData, text)))
    }

    /// Ends a sweep, and removes what has not been wanted for many.
    pub fn collect_garbage(&self) -> io::Result<()> {
        let mut names = Vec::from_iter(self.blobs.list()?.into_iter().map(Name::Blob));
        for file in fs::read_dir(&self.output_dir)? {
            let id = u64::from_str_radix(&file?.file_name().to_string_lossy(), 16);
            names.extend(id.map(Name::Output));
        }
        let sweep = self.sweeps.fetch_add(1, Relaxed);
        // Held throughout, so that nobody is told that a file is here just before it goes.
        let mut files = self.files.lock();
        for name in names {
            files.entry(name).or_insert_with(|| (Arc::default(), sweep));
        }
        let mut garbage = files.extract_if(.., |_, (slot, wanted)| {
            *wanted + GARBAGE_AFTER_SWEEPS <= sweep && Arc::strong_count(slot) == 1
        });
        garbage.try_for_each(|(name, _)| match name {
            Name::Blob(digest) => self.blobs.remove(digest),
            Name::Output(id) => folder::remove(&self.path(id)),
        })
    }

    fn check(&self, id: u64, known: &mut Option<u64>) -> io::Result<u64> {
        if let Some(bytes) = *known {
            return Ok(bytes);
        }
        let file = match File::open(self.path(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(*known.insert(0)),
            file => file?,
        };
        // The process that wrote it may have died before its sync.
        file.sync_data()?;
        let mut sound = 0;
        loop {
            let frames = Frames::read(&file, sound..u64::MAX, PIECE_BYTES)?;
            if frames.bytes.is_empty() {
                return Ok(*known.insert(sound));
            }
            sound = frames.end();
        }
    }

    pub(super) fn path(&self, id: u64) -> PathBuf {
        self.output_dir.join(format!("{id:016x}"))
    }
}
