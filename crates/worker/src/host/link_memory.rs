//! The memory of a link between two workers on one machine, as their nodes hold it.
//!
//! Invariant: it never grows, and [`LinkMemory::revoke`] frees it whoever still has it mapped. A node
//! never maps it, so nothing that a worker does to it can make a node fault.
//!
//! Each of the two nodes has a shared lock on it for as long as its own worker may touch it. No worker can
//! take or release a lock.

use crate::runtime::SHARED_BYTES;
use rustix::fs::{MemfdFlags, SealFlags};
use std::fs::{self, File, TryLockError};
use std::io;
use std::os::fd::{AsFd, AsRawFd, BorrowedFd};
use std::os::unix::fs::FileExt;
use tidewater_model::LinkMemoryName;

pub struct LinkMemory {
    file: File,
    tag: u64,
    written_bytes: u64,
}

impl LinkMemory {
    pub const BYTES: u64 = SHARED_BYTES as u64;

    /// `tag` should be random. It tells this file from whatever else a name may lead to.
    pub fn create(tag: u64) -> io::Result<Self> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = File::from(rustix::fs::memfd_create(file_name(tag), flags)?);
        file.set_len(SHARED_BYTES as u64)?;
        rustix::fs::fcntl_add_seals(&file, SealFlags::GROW | SealFlags::SEAL)?;
        file.try_lock_shared()?;
        Ok(Self { file, tag, written_bytes: 0 })
    }

    /// Fails if its maker is another user's, in another container, or not on this machine after all.
    pub fn open(LinkMemoryName { pid, descriptor, tag }: LinkMemoryName) -> io::Result<Self> {
        let check = |path: &str| match fs::read_link(path)? {
            target if target == *format!("/memfd:{} (deleted)", file_name(tag)) => Ok(()),
            _ => Err(io::Error::from(io::ErrorKind::NotFound)),
        };
        let path = format!("/proc/{pid}/fd/{descriptor}");
        check(&path)?;
        let file = File::options().read(true).write(true).open(path)?;
        // The descriptor may have been reused meanwhile.
        check(&format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        file.try_lock_shared()?;
        if file.metadata()?.len() == 0 {
            return Err(io::ErrorKind::NotFound.into());
        }
        Ok(Self { file, tag, written_bytes: 0 })
    }

    pub fn name(&self) -> LinkMemoryName {
        LinkMemoryName { pid: std::process::id(), descriptor: self.file.as_raw_fd(), tag: self.tag }
    }

    /// Whether anything has been written since the last call, by the workers' word.
    pub fn was_used(&mut self) -> bool {
        let count = |at: usize| {
            let mut word = [0; 8];
            self.file.read_exact_at(&mut word, at as u64).map_or(0, |()| u64::from_ne_bytes(word))
        };
        let written_bytes = count(0).wrapping_add(count(SHARED_BYTES / 2));
        std::mem::replace(&mut self.written_bytes, written_bytes) != written_bytes
    }

    /// Frees it, unless the other node still holds it, and says which. A worker that touches it after
    /// that is killed by the kernel.
    pub fn revoke(&self) -> io::Result<bool> {
        self.file.unlock()?;
        match self.file.try_lock() {
            Ok(()) => self.file.set_len(0).and(self.file.unlock()).and(Ok(true)),
            Err(TryLockError::WouldBlock) => Ok(false),
            Err(TryLockError::Error(error)) => Err(error),
        }
    }
}

impl AsFd for LinkMemory {
    fn as_fd(&self) -> BorrowedFd<'_> {
        self.file.as_fd()
    }
}

fn file_name(tag: u64) -> String {
    format!("tidewater-link-{tag:x}")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_name_opens_its_own_memory_alone_and_revoked_memory_never_grows_back() {
        let (memory, other) = (LinkMemory::create(1).unwrap(), LinkMemory::create(2).unwrap());
        assert!(LinkMemory::open(LinkMemoryName { tag: 1, ..other.name() }).is_err());
        assert!(memory.revoke().unwrap());
        assert!(memory.file.write_all_at(b"more", 0).is_err());
        assert!(LinkMemory::open(memory.name()).is_err());
    }

    #[test]
    fn memory_is_freed_only_once_both_nodes_have_revoked_it() {
        let memory = LinkMemory::create(1).unwrap();
        let peers = LinkMemory::open(memory.name()).unwrap();
        assert!(!memory.revoke().unwrap());
        assert!(peers.file.write_all_at(b"mail", 0).is_ok());
        assert!(peers.revoke().unwrap());
        assert!(memory.file.write_all_at(b"more", 0).is_err());
    }
}
