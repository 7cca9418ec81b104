//! The page that a node shares with one worker: limits and mail go one way, and load the other.
//!
//! A worker can scribble on all of it. The node therefore never reads back what it wrote, never
//! waits on the page, and takes the load as a claim.

use crate::chute::Chute;
use crate::clean_spans::CleanSpans;
use crate::grants::Grants;
use crate::kernel::futex_wake;
use crate::thread_times::{Stopwatch, ThreadTimes};
use crate::wait_times::WaitTimes;
use rustix::fs::{MemfdFlags, SealFlags};
use rustix::mm::{MapFlags, ProtFlags};
use std::os::fd::{AsFd, OwnedFd};
use std::sync::atomic::{AtomicBool, AtomicU32, AtomicU64, Ordering::*, fence};
use std::{io, ops::Deref, ptr, time::Duration};
use tidewater_model::ThreadId;
use tidewater_protocol::steady_time::Anchor;

#[repr(C)]
#[derive(Debug)]
pub struct Fields {
    lease_ns: AtomicU64,
    /// The Unix time at which the lease clock read zero.
    clock_origin_ns: AtomicU64,
    /// A hash of the name of the machine that the node declares.
    pub machine: AtomicU64,
    rate_bits: AtomicU64,
    mail_room_bytes: AtomicU64,
    /// Another worker would use any CPU that this one leaves.
    pub is_contended: AtomicBool,
    /// The worker is exiting because the kernel refused it a runner.
    pub lacks_runners: AtomicBool,
    /// It is exiting because the disk has damaged one of its job's files.
    pub has_found_damage: AtomicBool,
    /// A thread's own code has run since the node last cleared this.
    pub has_run: AtomicBool,
    /// Counts changes of the limits. Runners that are held back sleep on it.
    pub changes: AtomicU32,
    /// Odd while the next three fields are being changed.
    load_version: AtomicU64,
    runnable_now: AtomicU64,
    /// The integral of runnable threads at time `t` is this plus `runnable_now * t`, wrapping.
    runnable_base_ns: AtomicU64,
    /// The same for the time during which any thread was runnable.
    busy_base_ns: AtomicU64,
    /// Counts the times that a thread has stopped to wait for another.
    pub waits: AtomicU64,
    /// The time that runners have spent spinning while they waited for mail.
    pub spun_ns: AtomicU64,
    pub thread_times: ThreadTimes,
    pub progress: AtomicU64,
    pub mail_bytes: AtomicU64,
    /// How many threads are not [waiting](tidewater_protocol::thread_io::Waiting), and how many wait to send.
    pub active_threads: AtomicU64,
    pub blocked_senders: AtomicU64,
    /// Mail has moved since the node last cleared this.
    pub has_mail_moved: AtomicBool,
    /// About how many of the worker's mappings its threads take, and how many threads those are.
    pub mappings: AtomicU64,
    pub mapped_threads: AtomicU64,
    /// Mail that the job holds elsewhere with no room for it. Sends leave that much of their room empty.
    pub mail_debt_bytes: AtomicU64,
    /// The part of `mail_bytes` that checkpoints will free.
    pub received_mail_bytes: AtomicU64,
    /// How many threads wait, and still expect an answer from a particular thread.
    pub expectant_threads: AtomicU64,
    file_cache_room_bytes: AtomicU64,
    /// Not zero while the worker need not hold itself to its rate.
    unpaced: AtomicU64,
    /// How long a thread waits between its turns while all of them only compute, and otherwise zero.
    pub calm_round_ms: AtomicU64,
    pub chute: Chute,
    pub clean_spans: CleanSpans,
    anchor: AtomicU64,
    pub wait_times: WaitTimes,
    pub grants: Grants,
}

// `tests/programs/native/hostile.c` writes to this word.
#[cfg(test)]
const _: () = assert!(std::mem::offset_of!(Fields, mappings) == 145 * 8);

impl Fields {
    pub fn set_lease(&self, deadline: Duration) {
        self.set_limit(&self.lease_ns, deadline.as_nanos().try_into().unwrap_or(u64::MAX));
    }

    pub fn set_clock_origin(&self, origin: Duration) {
        self.clock_origin_ns.store(origin.as_nanos() as u64, Relaxed);
    }

    /// The node's time when the lease clock read zero, in nanoseconds since the Unix epoch.
    pub fn clock_origin_ns(&self) -> u64 {
        self.clock_origin_ns.load(Relaxed)
    }

    pub fn set_anchor(&self, anchor: Anchor) {
        self.anchor.store(anchor.0, Relaxed);
    }

    /// That of the lease clock.
    pub fn anchor(&self) -> Anchor {
        Anchor(self.anchor.load(Relaxed))
    }

    pub fn set_rate(&self, cpus: f64) {
        self.set_limit(&self.rate_bits, cpus.max(0.0).to_bits());
    }

    pub fn set_paced(&self, is_paced: bool) {
        self.set_limit(&self.unpaced, u64::from(!is_paced));
    }

    pub fn is_paced(&self) -> bool {
        self.unpaced.load(SeqCst) == 0
    }

    pub fn set_mail_room(&self, bytes: u64) {
        self.mail_room_bytes.store(bytes, Relaxed);
    }

    pub fn mail_room(&self) -> u64 {
        self.mail_room_bytes.load(Relaxed)
    }

    pub fn set_file_cache_room(&self, bytes: u64) {
        self.file_cache_room_bytes.store(bytes, Relaxed);
    }

    pub fn file_cache_room(&self) -> u64 {
        self.file_cache_room_bytes.load(Relaxed)
    }

    pub fn lease(&self) -> Duration {
        Duration::from_nanos(self.lease_ns.load(SeqCst))
    }

    pub fn rate(&self) -> f64 {
        f64::from_bits(self.rate_bits.load(SeqCst))
    }

    /// For the worker, which needs no more than a hint.
    pub fn runnable_now(&self) -> u64 {
        self.runnable_now.load(Relaxed)
    }

    /// The thread's own code has just run for so long.
    pub fn note_run(&self, thread: ThreadId, watch: &mut Stopwatch, time: Duration) {
        self.thread_times.add(thread, watch, time);
        // All runners read this line, so it is seldom written.
        if !self.has_run.load(Relaxed) {
            self.has_run.store(true, Relaxed);
        }
    }

    /// Adds to the count of threads that want a CPU. Callers must take turns.
    pub fn add_runnable(&self, change: i64, now: Duration) {
        let version = self.load_version.load(Relaxed);
        self.load_version.store(version.wrapping_add(1), Relaxed);
        fence(Release);
        let count = self.runnable_now.load(Relaxed);
        let busier = i64::from(count.wrapping_add_signed(change) > 0) - i64::from(count > 0);
        let shift = |change: i64| change.wrapping_mul(now.as_nanos() as i64).wrapping_neg();
        for (field, by) in [
            (&self.runnable_now, change),
            (&self.runnable_base_ns, shift(change)),
            (&self.busy_base_ns, shift(busier)),
        ] {
            field.store(field.load(Relaxed).wrapping_add_signed(by), Relaxed);
        }
        self.load_version.store(version.wrapping_add(2), Release);
    }

    fn set_limit(&self, field: &AtomicU64, value: u64) {
        if field.swap(value, SeqCst) != value {
            self.changes.fetch_add(1, SeqCst);
            futex_wake(&self.changes);
        }
    }

    /// How many threads want a CPU. Then, in wrapping nanoseconds, that number's integral and the
    /// time for which it has been above zero.
    pub fn runnable(&self, now: impl Fn() -> Duration) -> Option<(u64, [u64; 2])> {
        (0..64).find_map(|_| {
            let version = self.load_version.load(Acquire);
            let (count, now_ns) = (self.runnable_now.load(Relaxed), now().as_nanos() as u64);
            let integrals = [(&self.runnable_base_ns, count), (&self.busy_base_ns, count.min(1))]
                .map(|(base, rate)| base.load(Relaxed).wrapping_add(rate.wrapping_mul(now_ns)));
            fence(Acquire);
            (version.is_multiple_of(2) && self.load_version.load(Relaxed) == version)
                .then_some((count, integrals))
        })
    }
}

#[derive(Debug)]
pub struct SharedPage(ptr::NonNull<Fields>);

// SAFETY: the page holds only atomics, and is mapped for as long as this value lives.
unsafe impl Send for SharedPage {}
// SAFETY: as above.
unsafe impl Sync for SharedPage {}

impl SharedPage {
    /// Makes a page of zeros, and a descriptor for the worker to map it by.
    pub fn create() -> io::Result<(Self, OwnedFd)> {
        let flags = MemfdFlags::CLOEXEC | MemfdFlags::ALLOW_SEALING;
        let file = rustix::fs::memfd_create("tidewater-limits", flags)?;
        rustix::fs::ftruncate(&file, size_of::<Fields>() as u64)?;
        // Or a worker could truncate it, and the node would fault.
        rustix::fs::fcntl_add_seals(&file, SealFlags::SHRINK | SealFlags::GROW | SealFlags::SEAL)?;
        Ok((Self::map(&file)?, file))
    }

    pub fn map(file: impl AsFd) -> io::Result<Self> {
        let access = ProtFlags::READ | ProtFlags::WRITE;
        // SAFETY: a new mapping, at an address of the kernel's choice.
        let page = unsafe {
            rustix::mm::mmap(
                ptr::null_mut(),
                size_of::<Fields>(),
                access,
                MapFlags::SHARED,
                file,
                0,
            )
        }?;
        Ok(Self(ptr::NonNull::new(page.cast()).expect("mmap does not return null")))
    }
}

impl Deref for SharedPage {
    type Target = Fields;

    fn deref(&self) -> &Fields {
        // SAFETY: mapped until `drop`, sealed against shrinking, and valid whatever its bits.
        unsafe { self.0.as_ref() }
    }
}

impl Drop for SharedPage {
    fn drop(&mut self) {
        // SAFETY: no reference into the page outlives `self`.
        let _ = unsafe { rustix::mm::munmap(self.0.as_ptr().cast(), size_of::<Fields>()) };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{chute::Putter, wait_times::Reader};
    use tidewater_model::thread_time::State;

    /// An overflow panics only where overflow checks are on, as they are in the suite.
    #[test]
    fn nothing_panics_on_a_page_that_its_tenant_has_filled() {
        let (now, (page, file)) = (Duration::from_secs(1), SharedPage::create().unwrap());
        let uses: [&dyn Fn(&Fields); 12] = [
            &|it| [1, -1].into_iter().for_each(|change| it.add_runnable(change, now)),
            &|it| _ = (it.runnable(|| now), it.runnable_now()),
            &|it| it.note_run(ThreadId(1), &mut Stopwatch::default(), now),
            &|it| _ = it.thread_times.read().count(),
            &|it| _ = (it.lease(), it.rate(), it.is_paced(), it.anchor(), it.clock_origin_ns()),
            &|it| _ = (it.set_lease(now), it.set_rate(1.0), it.set_paced(true)),
            &|it| it.wait_times.change(Some((State::Peer, 1)), Some((State::Log, 1)), now),
            &|it| _ = Reader::default().read(&it.wait_times, now),
            &|it| _ = it.chute.put(&mut Putter::default(), b"mail"),
            &|it| _ = it.chute.first(&mut Vec::new()),
            &|it| it.clean_spans.while_scanning(|_| ()),
            &|it| _ = it.grants.are_tended(now),
        ];
        for byte in [0xff, 0xfe, 0x80, 0x7f] {
            for use_it in uses {
                rustix::io::pwrite(&file, &vec![byte; size_of::<Fields>()], 0).unwrap();
                use_it(&page);
            }
        }
    }
}
