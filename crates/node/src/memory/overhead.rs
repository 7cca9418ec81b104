//! Counts the memory that a node and its workers hold besides their threads' charges.
//!
//! ```text
//! │ reserve │ overhead beyond it │ charged to threads and mail │ being freed │     free     │
//! │         │◀──────────────── the capacity that the controller is told of ────────────────▶│
//! │◀────────────────────────────── what the operator declared ─────────────────────────────▶│
//! ```
//!
//! The reserve covers the usual overhead, so a node's capacity is steady and the planner can trust it.
//! Many workers, very many threads or much mail pass it, and the rest then counts as used.
//!
//! Mail is in memory once. Checkpoints, moves and restores pass it on a part at a time (`record`).

use crate::memory::mail_room::FREE_BYTES;
use crate::session::Session;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use tidewater_model::{PAGE_BYTES, ThreadKey};

/// The node's code and tables, its buffers, and its first worker.
const LEAST_RESERVE_BYTES: u64 = 48 << 20;
/// Larger nodes have more page tables, threads and workers.
const RESERVE_DIVISOR: u64 = 64;
/// For the buffers of moves and checkpoints that begin between two measurements.
const BUFFER_BYTES: u64 = 16 << 20;
/// Even on a small node, a checkpoint may buffer this much if it is free.
const LEAST_PAGE_BUFFER_BYTES: u64 = 128 << 20;
/// Those buffers leave up to this part of the node free, so that small requests need wait for no disk.
const KEPT_DIVISOR: u64 = 16;
/// A worker's own heap and stacks, and the room for mail that it has for nothing.
const WORKER_BYTES: u64 = (2 << 20) + FREE_BYTES;
/// A thread's record and its first page tables.
const THREAD_BYTES: u64 = 32 << 10;
/// One entry of eight bytes maps a page.
const PAGE_TABLE_DIVISOR: u64 = PAGE_BYTES / 8;

/// What is left for threads and their mail, of the memory that a node was given.
pub fn capacity_bytes(declared_bytes: u64) -> u64 {
    let reserve_bytes = LEAST_RESERVE_BYTES + declared_bytes / RESERVE_DIVISOR;
    declared_bytes - reserve_bytes.min(declared_bytes / 2)
}

#[derive(Default)]
pub struct State {
    /// As of the last count.
    pub beyond_reserve_bytes: u64,
    /// The charges of threads that their workers have been told to drop, and may still hold.
    pub dropping_bytes: u64,
    /// What each worker that was killed held, by its serial, until the kernel has taken it back.
    pub dying: BTreeMap<u64, u64>,
    /// For checkpoints' pages, which wait in this process.
    page_buffers: Leases,
    /// For the mail of threads that are arriving, until it has been counted as their worker's.
    arriving_mail: Leases,
}

#[derive(Clone, Default)]
struct Leases(Arc<AtomicU64>);

/// Free memory that is set aside until this is dropped.
#[derive(Default)]
pub struct Lease {
    pub bytes: u64,
    among: Leases,
}

impl Leases {
    fn take(&self, bytes: u64) -> Lease {
        self.0.fetch_add(bytes, Relaxed);
        Lease { bytes, among: self.clone() }
    }

    fn bytes(&self) -> u64 {
        self.0.load(Relaxed)
    }
}

impl Drop for Lease {
    fn drop(&mut self) {
        self.among.0.fetch_sub(self.bytes, Relaxed);
    }
}

impl State {
    fn being_freed_bytes(&self) -> u64 {
        let leased_bytes = self.page_buffers.bytes() + self.arriving_mail.bytes();
        self.dropping_bytes + self.dying.values().sum::<u64>() + leased_bytes
    }
}

impl Session {
    /// What can be given to a thread or to mail now.
    pub fn free_bytes(&self) -> u64 {
        self.soon_free_bytes().saturating_sub(self.overhead.being_freed_bytes())
    }

    /// What will be free without anything having to move.
    pub fn soon_free_bytes(&self) -> u64 {
        self.node.spec.memory_bytes - self.used_bytes()
    }

    pub fn used_bytes(&self) -> u64 {
        let used_bytes = self.quota.charged_bytes + self.overhead.beyond_reserve_bytes;
        used_bytes.min(self.node.spec.memory_bytes)
    }

    /// Takes a buffer from `held_bytes` towards `wanted_bytes`, out of what is free. Threads may have
    /// to wait for that memory, so one buffer gets only a part of the node's, and all leave some free.
    pub fn lease_page_buffer(&self, held_bytes: u64, wanted_bytes: u64) -> Lease {
        let most_bytes = (self.node.spec.memory_bytes / 4).max(LEAST_PAGE_BUFFER_BYTES);
        let more_bytes = wanted_bytes.min(most_bytes).saturating_sub(held_bytes);
        let kept_bytes =
            (self.soon_free_bytes() / 2).min(self.node.spec.memory_bytes / KEPT_DIVISOR);
        let spare_bytes = self
            .vacant_bytes()
            .saturating_sub(kept_bytes.saturating_add(self.quota.wanted_bytes()));
        self.overhead.page_buffers.take(more_bytes.min(spare_bytes))
    }

    /// The caller has found that much free.
    pub fn lease_for_arriving_mail(&mut self, key: ThreadKey, bytes: u64) {
        let lease = (bytes > 0).then(|| self.overhead.arriving_mail.take(bytes));
        self.thread(key).copy.mail_leases.extend(lease);
    }

    /// The thread runs, so the mail that it came with now counts as its worker's.
    pub fn count_landed_mail(&mut self, key: ThreadKey) {
        if !self.thread(key).copy.mail_leases.is_empty() {
            self.weigh(key.job, true);
            self.count_overhead();
            self.thread(key).copy.mail_leases.clear();
        }
    }

    /// A worker counts for what it should need, or for what it was last found to hold if that is
    /// more. Measuring alone would miss overhead for as long as charged pages lie untouched.
    pub fn count_overhead(&mut self) {
        let mut workers_bytes = 0;
        for hosted in self.jobs.values() {
            let Some(worker) = &hosted.worker else { continue };
            let expected_bytes = WORKER_BYTES
                + worker.process.kept_program_bytes()
                + worker.mail_room.margin_bytes()
                + THREAD_BYTES * hosted.threads.len() as u64
                + hosted.charged_bytes / PAGE_TABLE_DIVISOR;
            workers_bytes += expected_bytes.max(worker.scales.uncharged_bytes);
        }
        let own_bytes = own_resident_bytes().saturating_sub(self.overhead.page_buffers.bytes());
        let overhead_bytes = own_bytes + BUFFER_BYTES + workers_bytes;
        let reserve_bytes = self.node.declared_memory_bytes - self.node.spec.memory_bytes;
        self.overhead.beyond_reserve_bytes = overhead_bytes.saturating_sub(reserve_bytes);
    }
}

/// This has the logs that it holds for others, and all buffers.
fn own_resident_bytes() -> u64 {
    let statm = std::fs::read_to_string("/proc/self/statm").unwrap_or_default();
    statm.split(' ').nth(1).and_then(|pages| pages.parse().ok()).unwrap_or(0) * PAGE_BYTES
}
