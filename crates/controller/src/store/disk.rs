//! This controller's own copies. Every call blocks.
//!
//! Invariant: a file counts for only as much as this process has written or checked, and synced.
//! So an old, torn or rotten file is simply a short one, and the rest is fetched again. So is one that
//! cannot be read, but that error may pass, so it is never taken to show that the rest is lacking.
//!
//! Linux reports a failed sync once, and keeps the unwritten pages in its cache as if they were clean.
//! So a write that fails is cut off again, and a check reads the disk and not the cache.

use super::frames::{self, Frames, HEADER_BYTES};
use super::survey::Replica;
use super::tails::Tails;
use super::{Item, Name, PIECE_BYTES};
use parking_lot::Mutex;
use rustix::fs::{Advice, fadvise, statvfs};
use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::ops::{Bound, Range};
use std::os::unix::fs::{FileExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};
use tidewater_model::Digest;
use tidewater_model::units::Size;
use tidewater_storage::{BlobWriter, Blobs, folder};

/// A file that nobody has wanted for this many sweeps is garbage: half an hour or more. It is
/// counted in sweeps so that no pause, and no one stale leader, can make a wanted file look old.
pub(super) const GARBAGE_AFTER_SWEEPS: u64 = 360;
/// The same for an upload whose job has been removed. It may just have been sent again.
const FREED_AFTER_SWEEPS: u64 = 2;
/// Output that was found here, and that nobody has asked for since, is kept for two weeks more, which is as
/// long as any is. The catalog that overlooks it may be an old copy, and the right one may come back.
const UNKNOWN_OUTPUT_SWEEPS: u64 = 14 * 48 * GARBAGE_AFTER_SWEEPS;
/// How much is read back after each sweep, so that rot is found while other copies are good.
const SCRUB_BYTES: u64 = 16 << 20;
/// What a small file counts for, in that.
const LEAST_SCRUB_BYTES: u64 = 256 << 10;
/// Output and uploads leave this much of the disk, or an eighth of a small one, for the catalog.
const RESERVE_BYTES: u64 = 256 << 20;
/// A job with no more output than this may use half of the reserve, so one that fills the disk stops
/// only those that are large too.
const SMALL_OUTPUT_BYTES: u64 = 256 << 10;
/// A disk with less room than this is full, since one batch of output may be as large.
const TRIAL_BYTES: u64 = 4 << 20;

pub struct Disk {
    pub blobs: Blobs,
    output_dir: PathBuf,
    /// That folder as it was opened, whatever has its name by now.
    opened_dir: File,
    pub(super) tails: Tails,
    /// No other controller has a copy from which to mend a torn page.
    pub(super) is_alone: bool,
    sweeps: AtomicU64,
    /// Each file, with the sweep in which it was last wanted.
    files: Mutex<BTreeMap<Name, (Arc<Slot>, u64)>>,
    /// The file that was last read back, and the bytes that later sweeps have yet to pay for.
    scrubbed: Mutex<(Option<Name>, u64)>,
    /// Tests put one here that fails.
    pub(super) sync: fn(&File) -> io::Result<()>,
}

#[derive(Default)]
pub struct Slot {
    /// Held while the file is checked or written.
    busy: Mutex<()>,
    /// How much of the file is sound, once it has been checked.
    sound_bytes: Mutex<Option<u64>>,
    /// The last check ended at a read that failed, and the file has not been made whole since.
    pub is_unreadable: AtomicBool,
    /// The offsets of some of a segment's frames, in order and about a piece apart.
    landmarks: Mutex<Vec<u64>>,
    /// Held while the file is fetched, so that it is fetched once.
    pub fetching: tokio::sync::Mutex<()>,
}

/// A blob on its way to this disk.
pub struct Upload<'a> {
    disk: &'a Disk,
    writer: BlobWriter,
    written_bytes: u64,
}

impl Upload<'_> {
    pub fn finish(self) -> io::Result<()> {
        self.writer.finish()
    }
}

impl Write for Upload<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        self.disk.check_room_for_upload(self.written_bytes, bytes.len() as u64)?;
        self.writer.write(bytes).inspect(|&len| self.written_bytes += len as u64)
    }

    fn flush(&mut self) -> io::Result<()> {
        self.writer.flush()
    }
}

impl Slot {
    /// Notes how a check ended. Returns its finding, unless a read failed.
    fn note_check<T>(&self, path: &Path, outcome: io::Result<T>) -> Option<T> {
        let was_unreadable = self.is_unreadable.swap(outcome.is_err(), Relaxed);
        if let Some(error) = outcome.as_ref().err().filter(|_| !was_unreadable) {
            tracing::warn!("{} cannot be read, and will be fetched again: {error}", path.display());
        }
        outcome.ok()
    }

    fn note_frames(&self, frames: &[u8], start: u64) {
        let mut landmarks = self.landmarks.lock();
        for at in frames::starts(frames, start) {
            if at >= landmarks.last().unwrap_or(&0) + PIECE_BYTES as u64 {
                landmarks.push(at);
            }
        }
    }

    /// Where a frame starts, at or not far before `offset`.
    fn landmark_before(&self, offset: u64) -> u64 {
        let landmarks = self.landmarks.lock();
        *landmarks[..landmarks.partition_point(|&at| at <= offset)].last().unwrap_or(&0)
    }
}

impl Disk {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let (blobs, output_dir) = (Blobs::open(dir.join("blobs"))?, dir.join("output"));
        folder::create(&output_dir)?;
        folder::sync(&output_dir)?;
        let (sweeps, files, scrubbed) = Default::default();
        let opened_dir = File::open(&output_dir)?;
        let tails = Tails::open(dir.join("tails"))?;
        Ok(Self {
            blobs,
            output_dir,
            opened_dir,
            tails,
            is_alone: false,
            sweeps,
            files,
            scrubbed,
            sync: File::sync_data,
        })
    }

    /// Whether the folder has been deleted, moved or replaced, so that a restart would not find it.
    pub fn is_folder_gone(&self) -> bool {
        let id = |found: io::Result<fs::Metadata>| found.ok().map(|it| (it.dev(), it.ino()));
        id(fs::metadata(&self.output_dir)) != id(self.opened_dir.metadata())
    }

    /// Marks the file as wanted.
    pub fn slot(&self, name: Name) -> Arc<Slot> {
        let mut files = self.files.lock();
        let (slot, wanted) = files.entry(name).or_default();
        *wanted = self.sweeps.load(Relaxed);
        slot.clone()
    }

    /// Forgets that the file was found sound.
    pub fn doubt(&self, name: Name) {
        *self.slot(name).sound_bytes.lock() = None;
    }

    pub fn upload(&self, digest: Digest) -> io::Result<Upload<'_>> {
        Ok(Upload { disk: self, writer: self.blobs.writer(digest)?, written_bytes: 0 })
    }

    /// The blob's size, if it is here and matches its digest.
    pub fn blob_bytes(&self, digest: Digest) -> io::Result<Option<u64>> {
        let slot = self.slot(Name::Blob(digest));
        let _busy = slot.busy.lock();
        if let Some(known) = self.known_bytes(Name::Blob(digest), &slot) {
            return Ok(Some(known));
        }
        let size = || fs::metadata(self.blobs.path(digest)).map(|file| file.len());
        let is_sound = slot.note_check(&self.blobs.path(digest), self.blobs.verify(digest));
        let sound = (is_sound == Some(true)).then(size).transpose()?;
        *slot.sound_bytes.lock() = sound;
        Ok(sound)
    }

    /// How much of a segment is here.
    pub fn segment_bytes(&self, id: u64) -> io::Result<u64> {
        let slot = self.slot(Name::Output(id));
        let _busy = slot.busy.lock();
        self.check(id, &slot)
    }

    /// What is known of this controller's copy, without waiting for it to be checked or written.
    pub fn replica(&self, item: Item) -> Replica {
        let needed = if let Item::Output(segment) = item { segment.len } else { 0 };
        let (name, slot) = (item.name(), self.slot(item.name()));
        match (self.known_bytes(name, &slot), fs::metadata(self.path_of(name))) {
            (Some(known), _) if known >= needed => Replica::Whole,
            (Some(_), _) if slot.is_unreadable.load(Relaxed) => Replica::Unchecked,
            (Some(known), _) => Replica::Lacking(known),
            (None, Ok(file)) if file.len() < needed => Replica::Lacking(0),
            (None, Err(error)) if error.kind() == ErrorKind::NotFound => Replica::Lacking(0),
            (None, _) => Replica::Unchecked,
        }
    }

    /// Fails if so many more bytes would eat into the reserve.
    pub fn check_room(&self, bytes: u64) -> io::Result<()> {
        self.check_room_leaving(bytes, |reserve| reserve)
    }

    /// Every job uploads its view, so a small upload may use a quarter of the reserve.
    pub fn check_room_for_upload(&self, written_bytes: u64, more_bytes: u64) -> io::Result<()> {
        match written_bytes.saturating_add(more_bytes) > SMALL_OUTPUT_BYTES {
            true => self.check_room(more_bytes),
            false => self.check_room_leaving(more_bytes, |reserve| reserve - reserve / 4),
        }
    }

    fn check_room_leaving(&self, bytes: u64, part: fn(u64) -> u64) -> io::Result<()> {
        let disk = statvfs(&self.output_dir)?;
        let [size, free] =
            [disk.f_blocks, disk.f_bavail].map(|it| it.saturating_mul(disk.f_frsize));
        let reserve = part(RESERVE_BYTES.min(size / 8));
        // Some file systems give no size.
        if size == 0 || free >= reserve.saturating_add(bytes) {
            return Ok(());
        }
        let text =
            format!("the last {} of a controller's disk are kept for the catalog", Size(reserve));
        Err(io::Error::new(ErrorKind::StorageFull, text))
    }

    /// Fails if the disk is full, or takes no writes.
    pub fn try_writing(&self) -> io::Result<()> {
        self.check_room(TRIAL_BYTES)?;
        let path = self.output_dir.join("trial");
        fs::write(&path, b"trial").and(folder::remove(&path))
    }

    /// Returns once the disk itself has answered a write and a read, well or badly.
    pub fn probe(&self) -> io::Result<()> {
        let mut options = File::options();
        let file = options
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.output_dir.with_file_name("probe"))?;
        file.write_all_at(&[0], 0)?;
        file.sync_data()?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        file.read_exact_at(&mut [0], 0)
    }

    /// Writes and syncs frames that follow on from what is here.
    pub fn extend(&self, id: u64, from: u64, frames: &[u8]) -> io::Result<()> {
        let slot = self.slot(Name::Output(id));
        let _busy = slot.busy.lock();
        if self.check(id, &slot)? != from {
            let text = format!("the output segment {id:016x} no longer ends at {from}");
            return Err(io::Error::new(ErrorKind::InvalidData, text));
        }
        match frames.len() as u64 {
            bytes if from + bytes > SMALL_OUTPUT_BYTES => self.check_room(bytes)?,
            bytes => self.check_room_leaving(bytes, |reserve| reserve / 2)?,
        }
        let file = File::options()
            .read(true)
            .write(true)
            .create(true)
            .truncate(false)
            .open(self.path(id))?;
        let write = || {
            file.write_all_at(frames, from)?;
            (self.sync)(&file)?;
            if self.is_alone {
                self.tails.save(id, &file, from + frames.len() as u64)?;
            }
            if from == 0 { folder::sync(&self.output_dir) } else { Ok(()) }
        };
        // Even if the write fails and cannot be cut off, no more than this counts.
        *slot.sound_bytes.lock() = Some(from);
        write().inspect_err(|_| _ = file.set_len(from))?;
        slot.note_frames(frames, from);
        *slot.sound_bytes.lock() = Some(from + frames.len() as u64);
        Ok(())
    }

    /// At least one frame from the start of `range`. If that lies inside a sound frame, the error is
    /// `InvalidInput`. After any other failure the file is checked anew.
    pub fn read(&self, id: u64, range: Range<u64>, most_bytes: usize) -> io::Result<Frames> {
        let start = range.start;
        let read = |from, most_bytes| {
            Frames::read(&File::open(self.path(id))?, from..range.end, most_bytes)
        };
        let frames = read(start, most_bytes);
        if frames.as_ref().is_ok_and(|frames| !frames.bytes.is_empty()) {
            return frames;
        }
        // The offset may be a client's invention, which is no evidence of rot.
        let slot = self.slot(Name::Output(id));
        let landmark = slot.landmark_before(start);
        let around = read(landmark, (start - landmark) as usize + HEADER_BYTES);
        if around.is_ok_and(|around| around.end() > start) {
            let text = format!("no frame of the output segment {id:016x} starts at {start}");
            return Err(io::Error::new(ErrorKind::InvalidInput, text));
        }
        *slot.sound_bytes.lock() = None;
        let text = format!("the output segment {id:016x} has no sound frame at {start}");
        Err(frames.err().unwrap_or_else(|| io::Error::new(ErrorKind::InvalidData, text)))
    }

    pub fn delete_segment(&self, id: u64) -> io::Result<()> {
        let slot = self.slot(Name::Output(id));
        let _busy = slot.busy.lock();
        *slot.sound_bytes.lock() = None;
        self.remove_segment(id)?;
        folder::sync(&self.output_dir)
    }

    fn remove_segment(&self, id: u64) -> io::Result<()> {
        self.tails.remove(id)?;
        folder::remove(&self.path(id))
    }

    /// Ends a sweep, and removes what has not been wanted for many. `freed` is sorted, and its files need only a few.
    pub fn collect_garbage(&self, freed: &[Digest]) -> io::Result<()> {
        let mut names = Vec::from_iter(self.blobs.list()?.into_iter().map(Name::Blob));
        for file in fs::read_dir(&self.output_dir)? {
            let id = u64::from_str_radix(&file?.file_name().to_string_lossy(), 16);
            names.extend(id.map(Name::Output));
        }
        let sweep = self.sweeps.fetch_add(1, Relaxed);
        // Held throughout, so that nobody is told that a file is here just before it goes.
        let mut files = self.files.lock();
        // A client can ask for any number of files that do not exist.
        names.sort();
        files.retain(|name, (slot, _)| {
            let is_known = Arc::strong_count(slot) > 1 || slot.sound_bytes.lock().is_some();
            is_known || names.binary_search(name).is_ok()
        });
        for name in names {
            let grace = if matches!(name, Name::Output(_)) { UNKNOWN_OUTPUT_SWEEPS } else { 0 };
            files.entry(name).or_insert_with(|| (Arc::default(), sweep + grace));
        }
        let mut garbage = files.extract_if(.., |name, (slot, wanted)| {
            let is_freed = matches!(name, Name::Blob(it) if freed.binary_search(it).is_ok());
            let sweeps = if is_freed { FREED_AFTER_SWEEPS } else { GARBAGE_AFTER_SWEEPS };
            *wanted + sweeps <= sweep && Arc::strong_count(slot) == 1
        });
        garbage.try_for_each(|(name, _)| match name {
            Name::Blob(digest) => self.blobs.remove(digest),
            Name::Output(id) => self.remove_segment(id),
        })
    }

    /// Reads back the next few files. One that has rotted is forgotten, and so is fetched again.
    pub fn scrub(&self) -> io::Result<()> {
        let Some(mut scrubbed) = self.scrubbed.try_lock() else { return Ok(()) };
        let (last, owed) = &mut *scrubbed;
        *owed = owed.saturating_sub(SCRUB_BYTES);
        while *owed < SCRUB_BYTES {
            let after = (last.map_or(Bound::Unbounded, Bound::Excluded), Bound::Unbounded);
            let next =
                self.files.lock().range(after).next().map(|(name, it)| (*name, it.0.clone()));
            *last = next.as_ref().map(|(name, _)| *name);
            let Some((name, slot)) = next else { break };
            let Some(known) = self.known_bytes(name, &slot).filter(|&it| it > 0) else { continue };
            *owed += known.max(LEAST_SCRUB_BYTES);
            let is_sound = match name {
                Name::Blob(digest) => self.blobs.verify(digest),
                Name::Output(id) => {
                    File::open(self.path(id)).map(|file| sound_prefix(&file, &slot).0 >= known)
                }
            };
            if !matches!(is_sound, Ok(true)) {
                let _busy = slot.busy.lock();
                *slot.sound_bytes.lock() = None;
                tracing::warn!(
                    "{} is damaged, and will be fetched again",
                    self.path_of(name).display()
                );
            }
            is_sound?;
        }
        Ok(())
    }

    /// How much was found sound, unless the file has since been removed or cut short.
    fn known_bytes(&self, name: Name, slot: &Slot) -> Option<u64> {
        let known = (*slot.sound_bytes.lock())?;
        fs::metadata(self.path_of(name)).is_ok_and(|file| file.len() >= known).then_some(known)
    }

    /// The caller holds `slot.busy`.
    fn check(&self, id: u64, slot: &Slot) -> io::Result<u64> {
        if let Some(bytes) = self.known_bytes(Name::Output(id), slot) {
            return Ok(bytes);
        }
        *slot.sound_bytes.lock() = None;
        let file = match File::open(self.path(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(0),
            file => file?,
        };
        // The process that wrote it may have died before its sync.
        (self.sync)(&file)?;
        folder::sync(&self.output_dir)?;
        fadvise(&file, 0, None, Advice::DontNeed)?;
        let (mut sound, mut outcome) = sound_prefix(&file, slot);
        if sound < file.metadata()?.len() && self.tails.restore(id, &self.path(id))? {
            (self.sync)(&file)?;
            (sound, outcome) = sound_prefix(&file, slot);
        }
        slot.note_check(&self.path(id), outcome);
        *slot.sound_bytes.lock() = Some(sound);
        Ok(sound)
    }

    fn path_of(&self, name: Name) -> PathBuf {
        match name {
            Name::Blob(digest) => self.blobs.path(digest),
            Name::Output(id) => self.path(id),
        }
    }

    pub(super) fn path(&self, id: u64) -> PathBuf {
        self.output_dir.join(format!("{id:016x}"))
    }
}

/// How many bytes of sound frames the file starts with, and the error if a read failed after those.
fn sound_prefix(file: &File, slot: &Slot) -> (u64, io::Result<()>) {
    let mut sound = 0;
    loop {
        let frames = match Frames::read(file, sound..u64::MAX, PIECE_BYTES) {
            Ok(frames) if !frames.bytes.is_empty() => frames,
            end => return (sound, end.map(drop)),
        };
        slot.note_frames(&frames.bytes, sound);
        sound = frames.end();
    }
}
