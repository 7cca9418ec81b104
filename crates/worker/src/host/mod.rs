//! A node's handle on one worker. That is one process, or one for each thread if its job has programs that are
//! linked at fixed addresses. Such processes share their room for mail and their cache of files, and count as one.
//!
//! Invariant: nothing that a worker says or does can block, crash or exhaust its node. All that is
//! believed is the kernel's accounting, and the descriptors that a worker sends before it has run
//! any of a tenant's code.

mod channel;
mod file_cache;
mod late_files;
mod link_memory;
mod load;
mod memory;
mod process;
mod remote_inputs;
mod runners;

pub use crate::checksums::{Checksums, ChecksumsBuilder};
pub use crate::file_cache::{LEAST_ROOM_BYTES as LEAST_CACHE_ROOM_BYTES, most_kept_bytes};
pub use crate::job_files::JobFile;
pub use crate::late_files::{LateAnswer, LateRequest, MOST_LATE_REQUESTS};
pub use crate::remote_inputs::ranges::{
    CachedRange, MOST_REQUESTS, RANGE_BYTES, RangeMap, RangeRequest,
};
pub use channel::{Backlogs, Receiver, Sender};
pub use late_files::{LateChannel, LateSetup};
pub use link_memory::LinkMemory;
pub use load::Load;
pub use memory::{Memory, Scan};
pub use remote_inputs::{RangeChecksums, RemoteSetup};
pub use runners::{ArbiterSetup, Runners};

use crate::kernel::slice::{Slice, set_idle_class, set_slice};
use crate::kernel::{descriptors, lease_clock};
use crate::{shared_page::SharedPage, thread_times};
use file_cache::CacheMemory;
use load::BusyTime;
use parking_lot::Mutex;
use process::{Process, Shared};
use rustix::process::Signal;
use std::collections::BTreeMap;
use std::os::fd::{AsFd, OwnedFd};
use std::path::PathBuf;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{io, time::Duration};
use tidewater_model::thread_time::Times;
use tidewater_model::{Job, ThreadId};

#[derive(Clone, Debug)]
pub struct Setup<'a> {
    /// Run with the arguments `worker` and the job's id, which is only for `ps`. On these it must
    /// call `tidewater_worker::main`.
    pub exe: PathBuf,
    pub job: &'a Job,
    pub owner: Owner,
    pub program: &'a JobFile,
    /// One for each of the job's inputs, in their order.
    pub inputs: &'a [JobFile],
    pub remote: Option<&'a RemoteSetup>,
    pub late: Option<&'a LateSetup>,
    /// How many threads can run at once.
    pub runners: usize,
    /// Whether its kernel threads start with [`Slice::Short`].
    pub short_slices: bool,
    /// Another worker has found [that](Worker::spares_counter), so this one need not decode the program.
    pub spares_counter: bool,
    /// How late its timers may fire, so that one wake-up serves many. With any, mail also leaves once a tick.
    pub timer_slack: Duration,
    pub arbiter: Option<&'a ArbiterSetup>,
    /// What it has yet to read is added to this.
    pub backlogs: Backlogs,
}

/// A running worker. Dropping it kills its processes.
#[derive(Debug)]
pub struct Worker {
    /// Never empty.
    processes: BTreeMap<Owner, Process>,
    /// The first process's, which outlasts it. All count their mail there.
    mail_page: (Arc<SharedPage>, Option<OwnedFd>),
    class: Class,
    ended: Ended,
    busy: Mutex<BusyTime>,
}

/// The thread that a process is for, or `None` if it is for all of them.
pub type Owner = Option<ThreadId>;

/// How the kernel has been asked to schedule the runners.
#[derive(Debug, Default)]
struct Class {
    slice: Option<Slice>,
    is_idle: bool,
    is_favoured: bool,
}

/// The totals of the processes that have been ended.
#[derive(Debug, Default)]
struct Ended {
    cpu_time: Duration,
    control_time: Duration,
    queued_time: Duration,
    wait_times: Times,
    load: Load,
}

impl Worker {
    /// Starts a worker, with no lease yet and no limit on its rate.
    ///
    /// Call it inside tokio, on a thread that lasts as long as the node: the kernel kills the
    /// worker when that thread ends.
    pub fn spawn(setup: Setup) -> io::Result<(Self, Sender, Receiver)> {
        Self::launch(setup, true)
    }

    /// As [`Worker::spawn`], but behaving as on a kernel that cannot track writes.
    pub fn spawn_untracked(setup: Setup) -> io::Result<(Self, Sender, Receiver)> {
        Self::launch(setup, false)
    }

    fn launch(setup: Setup, dirty_tracking: bool) -> io::Result<(Self, Sender, Receiver)> {
        let owner = setup.owner;
        let (process, page_file, sender, receiver) = Process::spawn(setup, dirty_tracking, None)?;
        let mail_page = (process.page.clone(), owner.and(Some(page_file)));
        let (processes, (class, ended, busy)) = ([(owner, process)].into(), Default::default());
        Ok((Self { processes, mail_page, class, ended, busy }, sender, receiver))
    }

    /// Starts a process for another thread, as [`Worker::spawn`] does for the first.
    pub fn add_process(&mut self, setup: Setup) -> io::Result<(Sender, Receiver)> {
        let mail_page =
            self.mail_page.1.as_ref().expect("it has a process for each thread").as_fd();
        let (owner, shared) =
            (setup.owner, Shared { mail_page, file_cache: &self.first().file_cache });
        let (process, _, sender, receiver) = Process::spawn(setup, true, Some(shared))?;
        self.processes.insert(owner, process);
        Ok((sender, receiver))
    }

    /// Kills the thread's process, which must not be the last.
    pub fn end_process(&mut self, thread: ThreadId) {
        let Some(process) = self.processes.remove(&Some(thread)) else { return };
        self.ended.cpu_time += process.cpu_time();
        self.ended.control_time += process.control_time();
        self.ended.queued_time += process.queued_time();
        self.ended.wait_times += process.wait_times();
        self.ended.load = self.ended.load.plus(process.load().totals());
    }

    /// Has the thread's own process, which has now started its runner, scheduled as the others are.
    pub fn schedule_like_others(&self, thread: ThreadId) {
        let Some(process) = self.processes.get(&Some(thread)) else { return };
        process.set_favoured(self.class.is_favoured);
        for id in process.runners() {
            _ = set_idle_class(id, self.class.is_idle);
            self.class.slice.inspect(|&slice| set_slice(id, slice));
        }
    }

    pub fn has_process_per_thread(&self) -> bool {
        !self.processes.contains_key(&None)
    }

    /// How long each process has had a thread that wanted a CPU, by its own word.
    pub fn busy_times(&self) -> impl Iterator<Item = (Owner, Duration)> {
        self.processes.iter().map(|(&owner, process)| (owner, process.load().busy_time))
    }

    fn all(&self) -> impl Iterator<Item = &Process> {
        self.processes.values()
    }

    fn first(&self) -> &Process {
        self.all().next().expect("there is always one")
    }

    fn caches(&self) -> impl Iterator<Item = &CacheMemory> {
        let count = if self.first().file_cache.can_be_shared() { 1 } else { usize::MAX };
        self.all().take(count).map(|it| &*it.file_cache)
    }

    /// No thread runs an instruction after `deadline`, on [`lease_clock`]. To be sure of that,
    /// they stop a few milliseconds before it.
    pub fn set_lease(&self, deadline: Duration) {
        self.all().for_each(|it| it.page.set_lease(deadline));
    }

    /// Sets the Unix time at which [`lease_clock`] read zero. At first the wall clock says.
    pub fn set_clock_origin(&self, origin: Duration) {
        self.all().for_each(|it| it.page.set_clock_origin(origin));
    }

    /// Ties [`lease_clock`] to the cluster's steady time.
    pub fn set_anchor(&self, anchor: tidewater_protocol::steady_time::Anchor) {
        self.all().for_each(|it| it.page.set_anchor(anchor));
    }

    /// Passes the worker a link. `ToWorker::Link` must follow, if this succeeds.
    pub fn pass_link(&self, socket: impl AsFd, memory: Option<&LinkMemory>) -> io::Result<()> {
        let parts = [socket.as_fd()].into_iter().chain(memory.map(AsFd::as_fd));
        descriptors::send(&self.first().link_hatch, &Vec::from_iter(parts))
    }

    /// Whether it found, before it ran anything, that its program never reads the time stamp counter.
    pub fn spares_counter(&self) -> bool {
        self.first().memory.spares_counter()
    }

    /// Whether it says that it died for want of kernel threads, before it ran anything.
    pub fn lacked_runners(&self) -> bool {
        self.all().any(|it| it.page.lacks_runners.load(Relaxed))
    }

    /// Whether it says that it ended because one of its job's files is damaged.
    pub fn claims_damage(&self) -> bool {
        self.all().any(|it| it.page.has_found_damage.load(Relaxed))
    }

    /// Whether it has died of a signal that its sandbox does not let it send. The kernel shows that as soon
    /// as the socket closes, which is before the process can be waited for.
    pub fn was_killed_from_outside(&self) -> bool {
        self.all().any(Process::was_killed_from_outside)
    }

    /// Says which machine this is, for threads that ask where they are.
    pub fn set_machine(&self, name: &str) {
        let hash = u64::from_le_bytes(blake3::hash(name.as_bytes()).as_bytes().as_chunks().0[0]);
        self.all().for_each(|it| it.page.machine.store(hash, Relaxed));
    }

    /// Has each process pace itself to this many CPUs.
    pub fn set_rate(&self, cpus: f64) {
        self.all().for_each(|it| it.page.set_rate(cpus));
    }

    /// Says whether it must keep to its rate, as at first, or only be guided by it in whether to spin.
    pub fn set_paced(&self, is_paced: bool) {
        self.all().for_each(|it| it.set_paced(is_paced));
    }

    /// Says whether another worker would use any CPU that this one leaves, so that it should not spin.
    pub fn set_contended(&self, is_contended: bool) {
        self.all().for_each(|it| it.page.is_contended.store(is_contended, Relaxed));
    }

    /// Has the worker keep its threads' mail to about this much. At first there is no limit.
    pub fn set_mail_room(&self, bytes: u64) {
        self.mail_page.0.set_mail_room(bytes);
    }

    /// Keeps its cache of the job's files to this much, unless [only the worker can](Self::must_shrink_file_cache).
    pub fn set_file_cache_room(&self, bytes: u64) {
        // A process counts only the blocks that it has put in, so each gets just its part of a room that is filling.
        let (count, caches) = (self.processes.len() as u64, self.caches().count() as u64);
        let has_plenty = count == 1 || caches == 1 && self.file_cache_bytes() < bytes / 2;
        let own_bytes = if has_plenty { bytes } else { bytes / count };
        self.all().for_each(|it| it.page.set_file_cache_room(own_bytes));
        let part_bytes = (bytes / caches).max(bytes.min(LEAST_CACHE_ROOM_BYTES));
        self.caches().for_each(|it| it.trim(part_bytes));
    }

    /// That cache is past its room, and the worker must be told to free it.
    pub fn must_shrink_file_cache(&self) -> bool {
        self.caches().any(CacheMemory::awaits_worker)
    }

    /// The size of the program's segments, if the worker holds them for good. That is not a part of the cache's room.
    pub fn kept_program_bytes(&self) -> u64 {
        self.caches().map(|it| it.kept_program_bytes()).sum()
    }

    /// What that cache holds, by the kernel's count.
    pub fn file_cache_bytes(&self) -> u64 {
        self.caches().map(CacheMemory::held_bytes).sum()
    }

    /// How much of that would be freed if it had only the least room.
    pub fn file_cache_borrowed_bytes(&self) -> u64 {
        self.caches().map(CacheMemory::borrowed_bytes).sum()
    }

    /// Has its threads' sends leave so much of that room empty.
    pub fn set_mail_debt(&self, bytes: u64) {
        self.mail_page.0.mail_debt_bytes.store(bytes, Relaxed);
    }

    /// The CPU time that the kernel has charged to the process.
    pub fn cpu_time(&self) -> Duration {
        self.ended.cpu_time + self.all().map(Process::cpu_time).sum::<Duration>()
    }

    /// The part of that which was its control thread's, or zero if the kernel does not say.
    pub fn control_time(&self) -> Duration {
        self.ended.control_time + self.all().map(Process::control_time).sum::<Duration>()
    }

    /// How long its kernel threads have waited for cores, or zero if the kernel does not say.
    pub fn queued_time(&self) -> Duration {
        self.ended.queued_time + self.all().map(Process::queued_time).sum::<Duration>()
    }

    /// How long its threads have waited for anything but a CPU, by its own word.
    pub fn wait_times(&self) -> Times {
        self.all().fold(self.ended.wait_times, |sum, it| sum + it.wait_times())
    }

    /// Sets the slice of every runner.
    pub fn set_slice(&mut self, slice: Slice) {
        self.class.slice = Some(slice);
        self.all().filter_map(|it| it.for_arbiter.as_ref()).for_each(|it| *it.slice.lock() = slice);
        self.runners().for_each(|id| set_slice(id, slice));
    }

    /// Puts every runner into the kernel's idle class, or takes it out.
    pub fn set_idle_class(&mut self, is_idle: bool) {
        self.class.is_idle = is_idle;
        self.runners().for_each(|id| _ = set_idle_class(id, is_idle));
    }

    /// Gives each of its kernel threads most of any core that it shares, or ends that.
    pub fn set_favoured(&mut self, is_favoured: bool) {
        self.class.is_favoured = is_favoured;
        self.all().for_each(|it| it.set_favoured(is_favoured));
    }

    /// The arbiter's handle on the process, if that was set up for one.
    pub fn runners_of(&self, owner: Owner) -> Option<Arc<Runners>> {
        self.processes.get(&owner)?.for_arbiter.clone()
    }

    fn runners(&self) -> impl Iterator<Item = i32> {
        self.all().flat_map(Process::runners)
    }

    /// Stops the whole process. It answers nothing until [`Worker::resume`].
    pub fn stop(&self) {
        self.signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    fn signal(&self, signal: Signal) {
        self.all().for_each(|it| it.signal(signal));
    }

    pub fn pid(&self) -> u32 {
        self.first().pid()
    }

    /// The process's private memory by the kernel's count, without the program and the inputs.
    pub fn resident_bytes(&self) -> u64 {
        self.all().map(Process::resident_bytes).sum()
    }

    /// All the process's private memory: swapped and page tables included. The kernel counts shared memory
    /// once for each mapping of it, so the links and the cache of files are left to the caller.
    pub fn footprint_bytes(&self) -> u64 {
        let unasked = self.caches().map(CacheMemory::unasked_bytes);
        self.all().map(Process::footprint_bytes).chain(unasked).sum()
    }

    pub fn load(&self) -> Load {
        let mail_bytes = self.mail_page.0.mail_bytes.load(Relaxed);
        if let Some(process) = self.processes.get(&None) {
            return Load { mail_bytes, ..process.load() };
        }
        let sum = self.all().map(Process::load).fold(self.ended.load, Load::plus);
        Load { mail_bytes, busy_time: self.busy.lock().update(lease_clock(), sum.busy_time), ..sum }
    }

    /// How long a thread waits between its turns if all of them only compute, by the worker's own word.
    pub fn calm_round(&self) -> Duration {
        Duration::from_millis(self.first().page.calm_round_ms.load(Relaxed))
    }

    /// Whether any mail has moved since the last call, by the worker's own word.
    pub fn has_mail_moved(&self) -> bool {
        self.all().filter(|it| it.page.has_mail_moved.swap(false, Relaxed)).count() > 0
    }

    /// Whether it says that any thread's own code has run since the last call.
    pub fn has_run(&self) -> bool {
        self.all().filter(|it| it.page.has_run.swap(false, Relaxed)).count() > 0
    }

    /// How long each of a few dozen threads has run here, by the worker's own word.
    pub fn thread_times(&self) -> impl Iterator<Item = (ThreadId, Duration)> {
        self.all().flat_map(|it| it.page.thread_times.read()).take(thread_times::ROWS)
    }

    pub fn memory(&self, owner: Owner) -> Memory {
        let process = self.processes.get(&None).or_else(|| self.processes.get(&owner));
        process.expect("the thread is in this worker").memory.clone()
    }
}
