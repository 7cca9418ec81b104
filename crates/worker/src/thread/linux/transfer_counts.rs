//! How much each process has read and written, for `/proc/PID/io` and `getrusage`.
//!
//! The counts follow from the calls' results, so a replay comes to the same. Every byte of a file counts as one of a disk.

use super::{Args, processes::Processes, tree::Node};
use crate::thread::Thread;
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use syscalls::Sysno;
use tidewater_model::Behaviour;

const READ: usize = 0;
const WRITTEN: usize = 1;
const SECTOR_BYTES: u64 = 512;

/// By process.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct TransferCounts {
    own: BTreeMap<u32, Counts>,
    /// Those of the children that it has waited for.
    children: BTreeMap<u32, Counts>,
}

/// Each has what was read, and what was written.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Counts {
    calls: [u64; 2],
    bytes: [u64; 2],
    file_bytes: [u64; 2],
}

impl Counts {
    fn plus(self, other: Self) -> Self {
        let sum = |a: [u64; 2], b: [u64; 2]| [READ, WRITTEN].map(|it| a[it].wrapping_add(b[it]));
        Self {
            calls: sum(self.calls, other.calls),
            bytes: sum(self.bytes, other.bytes),
            file_bytes: sum(self.file_bytes, other.file_bytes),
        }
    }

    pub fn sectors(self) -> [u64; 2] {
        self.file_bytes.map(|bytes| bytes / SECTOR_BYTES)
    }

    /// The text of `/proc/PID/io`.
    pub fn describe(self) -> String {
        let Self { calls: [reads, writes], bytes: [read, written], file_bytes: [from, to] } = self;
        format!(
            "rchar: {read}\nwchar: {written}\nsyscr: {reads}\nsyscw: {writes}\n\
             read_bytes: {from}\nwrite_bytes: {to}\ncancelled_write_bytes: 0\n"
        )
    }
}

impl TransferCounts {
    pub fn of(&self, process: u32) -> Counts {
        self.own.get(&process).copied().unwrap_or_default()
    }

    pub fn of_children(&self, process: u32) -> Counts {
        self.children.get(&process).copied().unwrap_or_default()
    }

    pub fn with_children(&self, process: u32) -> Counts {
        self.of(process).plus(self.of_children(process))
    }

    /// The parent has waited for the child.
    pub fn inherit(&mut self, parent: u32, child: u32) {
        for counts in [self.own.remove(&child), self.children.remove(&child)].into_iter().flatten()
        {
            self.children.insert(parent, self.of_children(parent).plus(counts));
        }
    }

    pub fn keep_only(&mut self, processes: &Processes) {
        for all in [&mut self.own, &mut self.children] {
            all.retain(|number, _| processes.get(*number).is_some());
        }
    }
}

impl Thread {
    /// The call has succeeded, with this result.
    #[inline]
    pub(super) fn count_transfer(&mut self, call: Sysno, [a, b, c, ..]: Args, bytes: u64) {
        use Sysno::{pread64, preadv, preadv2, pwrite64, pwritev, pwritev2, read, readv, writev};
        let descriptors = match call {
            _ if !self.behaves_as(Behaviour::V4) => return,
            read | readv | pread64 | preadv | preadv2 => [Some(a), None],
            Sysno::write | writev | pwrite64 | pwritev | pwritev2 => [None, Some(a)],
            Sysno::sendfile => [Some(b), Some(a)],
            Sysno::copy_file_range => [Some(a), Some(c)],
            _ => return,
        };
        let is_file = |number| {
            let open = self.state.process.descriptors.get(number);
            open.is_ok_and(|it| matches!(it.node, Node::Input(_) | Node::Written(_)))
        };
        let more = Counts {
            calls: descriptors.map(|it| it.is_some().into()),
            bytes: descriptors.map(|it| it.map_or(0, |_| bytes)),
            file_bytes: descriptors.map(|it| if it.is_some_and(is_file) { bytes } else { 0 }),
        };
        let own = self.system.v4.transfer_counts.own.entry(self.system.processes.running.number);
        let own = own.or_default();
        *own = own.plus(more);
    }
}
