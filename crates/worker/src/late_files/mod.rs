//! The job's [late files](tidewater_model::late), which the node finds and opens for this worker as its threads want them.
//!
//! Invariant: a thread cannot tell when a file came. Whatever lacks one waits and is then made again, so none of this is
//! logged, or is in a record.
//!
//! Each has its own addresses in [`LATE_SPACE`], which show the cache of checked blocks as an input's do. Its *place*
//! among the inputs follows from its address, so that too is the same in every worker.
//!
//! A call that is given a `waiter` returns at once if it lacks something, and that thread is woken when it has come.
//! With none it holds up this kernel thread until then, which is only for work that cannot be repeated.

mod table;

use crate::checksums::Checksums;
use crate::frame;
use crate::kernel::descriptors;
use crate::mapped_files::MappedFile;
use parking_lot::{Condvar, Mutex};
use rustix::event::{PollFd, PollFlags, poll};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::{fs::File, mem, sync::Arc};
use table::Table;
use tidewater_model::late::{ALIGNMENT_BYTES, LateFile, LateKey};
use tidewater_model::{LATE_SPACE, ThreadId};

/// How many requests a worker may have unanswered. The socket has room for them all.
pub const MOST_LATE_REQUESTS: usize = 32;
/// No other place reaches these bits.
const PLACE_SHIFT: u32 = 32;

const _: () = assert!(ALIGNMENT_BYTES == crate::checksums::BLOCK_BYTES as u64);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum LateRequest {
    Find(LateKey),
    /// The file that was found at this address.
    Open(u64),
}

#[derive(Debug, Serialize, Deserialize)]
pub enum LateAnswer {
    /// Only an address can have no file.
    Found(LateKey, Option<LateFile>),
    /// It comes with a descriptor of the node's copy.
    Opened(u64, Checksums),
}

pub struct LateFiles {
    /// A socket. The sandbox allows `read` on it, and not `recv`.
    node: File,
    table: Mutex<Table<Arc<MappedFile>>>,
    has_come: Condvar,
    to_wake: Mutex<BTreeSet<ThreadId>>,
}

/// The `waiter` must wait.
pub struct Pending;

pub fn place_of(file: &LateFile) -> usize {
    (((file.address - LATE_SPACE.start) / ALIGNMENT_BYTES + 1) << PLACE_SHIFT) as usize
}

/// `None` for any other input's place.
pub fn address_of(place: usize) -> Option<u64> {
    let blocks = (place as u64 >> PLACE_SHIFT).checked_sub(1)?;
    let address = blocks.checked_mul(ALIGNMENT_BYTES)?.checked_add(LATE_SPACE.start)?;
    LATE_SPACE.contains(&address).then_some(address)
}

impl LateFiles {
    pub fn new(node: File) -> Self {
        let (table, has_come, to_wake) = Default::default();
        Self { node, table, has_come, to_wake }
    }

    pub fn find(
        &self,
        key: &LateKey,
        waiter: Option<ThreadId>,
    ) -> Result<Option<&'static LateFile>, Pending> {
        self.get(|| LateRequest::Find(key.clone()), waiter, |table| table.find(key))
    }

    /// The file that has `address`, if any has. It may hold up this kernel thread.
    pub fn at(&self, address: u64) -> Option<&'static LateFile> {
        LATE_SPACE
            .contains(&address)
            .then(|| self.find(&LateKey::Address(address), None).ok()?)?
    }

    pub fn open(
        &self,
        file: &LateFile,
        waiter: Option<ThreadId>,
    ) -> Result<Arc<MappedFile>, Pending> {
        self.get(
            || LateRequest::Open(file.address),
            waiter,
            |table| table.opened(file.address).cloned(),
        )
    }

    /// Whether it is known without waiting what lies at `address`, and that can be read.
    pub fn is_ready_at(&self, address: u64) -> bool {
        let table = self.table.lock();
        let found = table.find(&LateKey::Address(address));
        found.is_some_and(|file| file.is_none_or(|it| table.opened(it.address).is_some()))
    }

    pub fn open_files(&self) -> Vec<Arc<MappedFile>> {
        self.table.lock().all_opened().cloned().collect()
    }

    fn get<T>(
        &self,
        request: impl Fn() -> LateRequest,
        waiter: Option<ThreadId>,
        look: impl Fn(&Table<Arc<MappedFile>>) -> Option<T>,
    ) -> Result<T, Pending> {
        let mut table = self.table.lock();
        loop {
            if let Some(found) = look(&table) {
                return Ok(found);
            }
            table.want(request(), waiter);
            self.ask(&mut table);
            match waiter {
                Some(_) => return Err(Pending),
                None => self.has_come.wait(&mut table),
            }
        }
    }

    fn ask(&self, table: &mut Table<Arc<MappedFile>>) {
        let mut frames = Vec::new();
        while let Some(request) = table.next_request() {
            frame::append(&mut frames, &request);
        }
        // If the node is gone, `receive` says so.
        _ = (&self.node).write_all(&frames);
    }

    /// Waits for the node's next answer, and says whether threads are now to be [woken](Self::take_woken).
    /// `map` maps the node's copy of a file.
    pub fn receive(
        &self,
        map: impl FnOnce(&LateFile, File, Checksums) -> MappedFile,
    ) -> io::Result<bool> {
        rustix::io::retry_on_intr(|| poll(&mut [PollFd::new(&self.node, PollFlags::IN)], None))?;
        let copy = descriptors::receive(&self.node)?.pop();
        let waiters = match frame::read(&self.node)? {
            LateAnswer::Found(key, file) => self.table.lock().insert_found(key, file),
            LateAnswer::Opened(address, checksums) => {
                let file = self.table.lock().find(&LateKey::Address(address)).flatten();
                let (file, copy) = file.zip(copy).expect("the node opens only what it has found");
                let mapped = Arc::new(map(file, copy.into(), checksums));
                self.table.lock().insert_opened(address, mapped)
            }
        };
        self.ask(&mut self.table.lock());
        self.has_come.notify_all();
        self.to_wake.lock().extend(&waiters);
        Ok(!waiters.is_empty())
    }

    pub fn take_woken(&self) -> BTreeSet<ThreadId> {
        mem::take(&mut self.to_wake.lock())
    }
}
