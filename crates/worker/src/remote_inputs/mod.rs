//! The inputs that lie in S3 or a shared folder, which the node fetches by [ranges] as they are read.
//!
//! Invariant: a thread cannot tell when a range came. Whatever lacks one waits and is then made again, so
//! none of this is logged, or is in a record.
//!
//! For mappings they count as [one more input](RemoteFiles::as_input). Those that would pass the end of the
//! inputs' addresses have none, so a mapping of one is a copy.

pub mod ranges;
mod table;

use crate::checksums::BLOCK_BYTES;
use crate::frame;
use crate::mapped_files::address_after;
use parking_lot::{Condvar, Mutex};
use ranges::{RANGE_BYTES, RangeMap};
use std::cell::RefCell;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::FileExt;
use std::{fs::File, mem};
use table::Table;
use tidewater_model::objects::RemoteInput;
use tidewater_model::{Digest, INPUT_SPACE, Input, ThreadId};
use twox_hash::XxHash3_64;

/// That of the one input which stands for them all. No other can have it.
pub const INPUT_NAME: &str = "/remote";
const BLOCK: u64 = BLOCK_BYTES as u64;
/// The addresses that are left for the program's own file.
const PROGRAM_ROOM_BYTES: u64 = 4 << 30;

thread_local! {
    /// The offset of the block that was last checked, and the copy that was. It serves small reads.
    static CHECKED: RefCell<(Option<u64>, Vec<u8>)> = RefCell::default();
}

pub struct RemoteFiles {
    pub inputs: Vec<RemoteInput>,
    pub map: RangeMap,
    /// The node's cache, open only for reading.
    pub slots: File,
    /// A socket. The sandbox allows `read` on it, and not `recv`.
    node: File,
    table: Mutex<Table>,
    has_come: Condvar,
    to_wake: Mutex<BTreeSet<ThreadId>>,
}

impl RemoteFiles {
    pub fn new(inputs: Vec<RemoteInput>, slots: File, node: File) -> Self {
        let (table, has_come, to_wake) = Default::default();
        Self { map: RangeMap::new(&inputs), inputs, slots, node, table, has_come, to_wake }
    }

    /// What stands for `remote`, after a job's other `inputs`.
    pub fn as_input(remote: &[RemoteInput], inputs: &[Input]) -> Input {
        let start = inputs.iter().fold(INPUT_SPACE.start, |at, it| address_after(at, it.bytes));
        let room_bytes = INPUT_SPACE.end.saturating_sub(start + PROGRAM_ROOM_BYTES);
        let bytes = RangeMap::new(remote).end_within(room_bytes);
        Input { name: INPUT_NAME.into(), digest: Digest([0; 32]), bytes, is_pack: false }
    }

    /// Copies from `offset` on, and returns how much. What lies between inputs reads as zeros.
    ///
    /// With a `waiter`, it stops at the first range that is absent, and that thread is woken once the range has
    /// come. With none it holds up this kernel thread until then, which is only for calls that cannot be repeated.
    pub fn copy(&self, offset: u64, target: &mut [u8], waiter: Option<ThreadId>) -> usize {
        CHECKED.with_borrow_mut(|(checked_at, block)| {
            block.resize(BLOCK_BYTES, 0);
            let mut done = 0;
            while done < target.len() {
                let (at, mut rest) = (offset + done as u64, &mut target[done..]);
                if *checked_at != Some(at - at % BLOCK) {
                    *checked_at =
                        Some(at - at % BLOCK).filter(|&it| self.read_block(it, block, waiter));
                }
                if checked_at.is_none() {
                    break;
                }
                done += rest.write(&block[(at % BLOCK) as usize..]).expect("it is in memory");
            }
            done
        })
    }

    /// Asks for the ranges at these offsets.
    pub fn fetch_ahead(&self, offsets: &[u64]) {
        for offset in offsets.iter().filter(|&&it| self.map.block_bytes(it - it % BLOCK) > 0) {
            let mut table = self.table.lock();
            table.want(offset / RANGE_BYTES, None);
            self.ask(&mut table);
        }
    }

    fn read_block(&self, offset: u64, block: &mut [u8], waiter: Option<ThreadId>) -> bool {
        let (range, within) = (offset / RANGE_BYTES, offset % RANGE_BYTES);
        let (bytes, padding) = block.split_at_mut(self.map.block_bytes(offset));
        padding.fill(0);
        while !bytes.is_empty() {
            let mut table = self.table.lock();
            if within == 0 {
                table.enter(range, self.last_of_input(range));
            }
            let (slot, serial, checksum) = loop {
                table.want(range, waiter);
                self.ask(&mut table);
                match table.find(range) {
                    Some(it) => {
                        break (it.slot, it.serial, it.checksums[(within / BLOCK) as usize]);
                    }
                    None if waiter.is_some() => return false,
                    None => self.has_come.wait(&mut table),
                }
            };
            drop(table);
            let read = self.slots.read_exact_at(bytes, slot * RANGE_BYTES + within);
            if read.is_ok() && XxHash3_64::oneshot(bytes) == checksum {
                if within + BLOCK == RANGE_BYTES || self.map.block_bytes(offset + BLOCK) == 0 {
                    self.table.lock().finish(range, self.last_of_input(range));
                }
                break;
            }
            self.table.lock().reject(range, serial);
        }
        true
    }

    fn last_of_input(&self, range: u64) -> u64 {
        let offsets = self.map.source(range).and_then(|(nth, _)| self.map.offsets(nth));
        offsets.map_or(range, |offsets| (offsets.end - 1) / RANGE_BYTES)
    }

    /// So few requests are unanswered that the socket always has room.
    fn ask(&self, table: &mut Table) {
        let mut frames = Vec::new();
        while let Some(request) = table.next_request() {
            frame::append(&mut frames, &request);
        }
        // If the node is gone, `receive` says so.
        _ = (&self.node).write_all(&frames);
    }

    /// Waits for the node's next answer, and says whether threads are now to be [woken](Self::take_woken).
    pub fn receive(&self) -> io::Result<bool> {
        let copy = frame::read(&self.node)?;
        let mut table = self.table.lock();
        let waiters = table.insert(copy);
        self.ask(&mut table);
        self.has_come.notify_all();
        self.to_wake.lock().extend(&waiters);
        Ok(!waiters.is_empty())
    }

    pub fn take_woken(&self) -> BTreeSet<ThreadId> {
        mem::take(&mut self.to_wake.lock())
    }
}
