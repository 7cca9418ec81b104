//! Spare copies of the last pages of segments, for a controller that has no other to fetch from.
//!
//! An append writes the segment's last page again, and a loss of power can leave all of that page garbled or unreadable.
//! So once an append is synced, its last page is synced to a file of its own. Only one of the two is ever being written.
//! That file has one frame: the page's offset, and then its bytes.
//!
//! Invariant: nothing that lies beyond a sound spare has been confirmed.

use super::frames::{self, Frames};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use tidewater_model::PAGE_BYTES;
use tidewater_storage::folder;

pub struct Tails(PathBuf);

impl Tails {
    pub fn open(dir: PathBuf) -> io::Result<Self> {
        folder::create(&dir)?;
        Ok(Self(dir))
    }

    /// Makes it safe to write to the segment at `end`.
    pub fn save(&self, id: u64, segment: &File, end: u64) -> io::Result<()> {
        let mut tail = vec![0; (end % PAGE_BYTES) as usize];
        let (start, mut frame) = (end - tail.len() as u64, Vec::new());
        segment.read_exact_at(&mut tail, start)?;
        frames::encode(&mut frame, 0, &[&start.to_le_bytes()[..], &tail].concat());
        let file = File::options().write(true).create(true).truncate(false).open(self.path(id))?;
        if file.metadata()?.len() == 0 {
            folder::sync(&self.0)?;
        }
        // A sync is quicker if the file's length has not changed.
        frame.resize(frame.len().next_multiple_of(PAGE_BYTES as usize), 0);
        file.write_all_at(&frame, 0)?;
        file.sync_data()
    }

    /// Ends the segment with the spare copy, if its own end is wrong or unreadable. Returns whether there is something to sync.
    pub fn restore(&self, id: u64, segment: &Path) -> io::Result<bool> {
        let spare = match File::open(self.path(id)) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(false),
            file => Frames::read(&file?, 0..u64::MAX, 0).ok(),
        };
        // If it is the spare that was torn, the segment had not been touched.
        let payload = spare.as_ref().and_then(|frames| frames.payloads().next());
        let Some((&start, tail)) = payload.and_then(|(_, bytes)| bytes.split_first_chunk()) else {
            return Ok(false);
        };
        let (start, segment) =
            (u64::from_le_bytes(start), File::options().read(true).write(true).open(segment)?);
        let len = segment.metadata()?.len();
        if len < start {
            return Ok(false);
        }
        let mut found = vec![0; (len - start) as usize];
        if segment.read_exact_at(&mut found, start).is_ok() && found.starts_with(tail) {
            return Ok(false);
        }
        // To write less than a page, the kernel would first read it.
        let mut page = tail.to_vec();
        page.resize(PAGE_BYTES as usize, 0);
        segment.write_all_at(&page, start)?;
        segment.set_len(start + tail.len() as u64).map(|()| true)
    }

    pub fn remove(&self, id: u64) -> io::Result<()> {
        folder::remove(&self.path(id))
    }

    pub(super) fn path(&self, id: u64) -> PathBuf {
        self.0.join(format!("{id:016x}"))
    }
}
