//! A worker's [cache of its job's files](crate::file_cache), as its node holds it.
//!
//! Invariant: the node measures it with no help from the worker, and never maps it. It frees blocks only
//! if a userfaultfd guards them, since threads would otherwise read zeros there.

use super::Setup;
use crate::file_cache::{LEAST_ROOM_BYTES, PUNCH_HOLE, create_memory, most_kept_bytes};
use parking_lot::Mutex;
use rustix::fs::{SeekFrom, fallocate, seek};
use std::os::fd::{AsFd, BorrowedFd};
use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::{fs::File, io, sync::Arc};
use tidewater_model::HUGE_PAGE_BYTES;
use tokio::task::JoinHandle;

/// A worker puts a block in before it frees one, so an honest one is a little past its room at times.
const SLACK_BYTES: u64 = 1 << 20;

#[derive(Debug)]
pub struct CacheMemory {
    /// It is taken only when this is dropped.
    file: Option<Arc<File>>,
    has_userfault: bool,
    /// What it holds for good, beside its room.
    kept_program_bytes: u64,
    /// It may hold this much of late files for good too.
    late_code_bytes: Option<Arc<AtomicU64>>,
    room_bytes: Arc<AtomicU64>,
    largest_room_bytes: AtomicU64,
    trimming: Mutex<Option<JoinHandle<()>>>,
}

impl CacheMemory {
    pub fn create(setup: &Setup, has_userfault: bool) -> io::Result<Self> {
        let program = &setup.program.checksums;
        Ok(Self {
            file: Some(Arc::new(create_memory(&setup.job.spec, program)?)),
            has_userfault,
            kept_program_bytes: if has_userfault {
                0
            } else {
                most_kept_bytes(&setup.job.spec, program)
            },
            late_code_bytes: setup.late.filter(|_| !has_userfault).map(|it| it.code_bytes.clone()),
            room_bytes: Arc::new(LEAST_ROOM_BYTES.into()),
            largest_room_bytes: LEAST_ROOM_BYTES.into(),
            trimming: Mutex::default(),
        })
    }

    fn file(&self) -> &Arc<File> {
        self.file.as_ref().expect("it has not been dropped")
    }

    /// Without a userfaultfd, a process could not guard the blocks that another has freed.
    pub fn can_be_shared(&self) -> bool {
        self.has_userfault
    }

    pub fn kept_program_bytes(&self) -> u64 {
        self.kept_program_bytes + self.late_code_bytes.as_ref().map_or(0, |it| it.load(Relaxed))
    }

    pub fn held_bytes(&self) -> u64 {
        held_bytes(self.file()).saturating_sub(self.kept_program_bytes())
    }

    pub fn borrowed_bytes(&self) -> u64 {
        self.held_bytes().saturating_sub(LEAST_ROOM_BYTES + SLACK_BYTES)
    }

    pub fn awaits_worker(&self) -> bool {
        !self.has_userfault && self.is_past_room()
    }

    /// What the worker was never allowed to put in, and the node cannot free.
    pub fn unasked_bytes(&self) -> u64 {
        let allowed_bytes = self.largest_room_bytes.load(Relaxed) + SLACK_BYTES;
        if self.has_userfault { 0 } else { self.held_bytes().saturating_sub(allowed_bytes) }
    }

    fn is_past_room(&self) -> bool {
        self.held_bytes() > self.room_bytes.load(Relaxed) + SLACK_BYTES
    }

    /// Starts to free what it holds beyond `room_bytes`. If that is under way, it goes on to the new room.
    pub fn trim(&self, room_bytes: u64) {
        self.room_bytes.store(room_bytes, Relaxed);
        self.largest_room_bytes.fetch_max(room_bytes, Relaxed);
        let mut trimming = self.trimming.lock();
        if self.has_userfault
            && self.is_past_room()
            && trimming.as_ref().is_none_or(JoinHandle::is_finished)
        {
            let (file, room_bytes) = (self.file().clone(), self.room_bytes.clone());
            *trimming = Some(tokio::task::spawn_blocking(move || _ = trim(&file, &room_bytes)));
        }
    }
}

impl AsFd for CacheMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file().as_fd()
    }
}

impl Drop for CacheMemory {
    /// Whoever closes it last waits while it is freed, which must not be the node's session.
    fn drop(&mut self) {
        if let Ok(runtime) = tokio::runtime::Handle::try_current()
            && held_bytes(self.file()) > LEAST_ROOM_BYTES
        {
            let file = self.file.take();
            runtime.spawn_blocking(move || drop(file));
        }
    }
}

fn held_bytes(file: &File) -> u64 {
    file.metadata().map_or(0, |it| it.blocks() * 512)
}

/// Makes one pass. It fails at the end of the file, if the worker has filled it again meanwhile.
fn trim(file: &File, room_bytes: &AtomicU64) -> io::Result<()> {
    let mut offset = 0;
    while let surplus_bytes @ 1.. = held_bytes(file).saturating_sub(room_bytes.load(Relaxed)) {
        // Whole huge pages, since a part of one would be left as zeros.
        let len = surplus_bytes.next_multiple_of(HUGE_PAGE_BYTES);
        offset = seek(file, SeekFrom::Data(offset))? / HUGE_PAGE_BYTES * HUGE_PAGE_BYTES;
        fallocate(file, PUNCH_HOLE, offset, len)?;
        offset += len;
    }
    Ok(())
}
