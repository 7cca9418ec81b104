//! Fills one slot of a cache's file.
//!
//! A read that hung may go on writing after its slot has been used again. The worker's checksums show that, as they do any reuse.

use rustix::process::{Resource, getrlimit};
use std::os::unix::fs::FileExt;
use std::{fs::File, io, sync::Arc};
use tidewater_model::objects::StoreError;
use tidewater_worker::host::{RANGE_BYTES, RangeChecksums};
use tokio::sync::{Notify, OwnedSemaphorePermit};

pub struct SlotWriter {
    file: Arc<File>,
    offset: u64,
    checksums: RangeChecksums,
    node: String,
    /// Told of each write.
    pub progress: Arc<Notify>,
    /// Held for as long as a read that has been given up keeps its kernel thread.
    pub permit: Option<OwnedSemaphorePermit>,
}

impl SlotWriter {
    pub fn new(file: Arc<File>, slot: u64, node: String) -> Self {
        Self {
            file,
            offset: slot * RANGE_BYTES,
            checksums: RangeChecksums::default(),
            node,
            progress: Arc::default(),
            permit: None,
        }
    }

    pub fn into_checksums(self) -> Vec<u64> {
        self.checksums.finish()
    }
}

impl io::Write for SlotWriter {
    fn write(&mut self, piece: &[u8]) -> io::Result<usize> {
        // A write past the limit would kill this process.
        let written = match self.offset + piece.len() as u64 > largest_file_bytes() {
            true => Err(io::ErrorKind::FileTooLarge.into()),
            false => self.file.write_all_at(piece, self.offset),
        };
        written.map_err(|error| {
            io::Error::other(StoreError::Node(format!(
                "{} cannot cache an input: {error}",
                self.node
            )))
        })?;
        self.progress.notify_one();
        self.checksums.update(piece);
        self.offset += piece.len() as u64;
        Ok(piece.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub fn largest_file_bytes() -> u64 {
    getrlimit(Resource::Fsize).current.unwrap_or(u64::MAX)
}
