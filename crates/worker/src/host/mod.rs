//! A node's handle on one worker process.
//!
//! Invariant: nothing that a worker says or does can block, crash or exhaust its node. All that is
//! believed is the kernel's accounting, and the descriptors that a worker sends before it has run
//! any of a tenant's code.

mod channel;
mod file_cache;
mod link_memory;
mod memory;
mod remote_inputs;

pub use crate::checksums::{Checksums, ChecksumsBuilder};
pub use crate::file_cache::{LEAST_ROOM_BYTES as LEAST_CACHE_ROOM_BYTES, most_kept_bytes};
pub use crate::job_files::JobFile;
pub use crate::remote_inputs::ranges::{
    CachedRange, MOST_REQUESTS, RANGE_BYTES, RangeMap, RangeRequest,
};
pub use channel::{Backlogs, Receiver, Sender};
pub use link_memory::LinkMemory;
pub use memory::{Memory, Scan};
pub use remote_inputs::{RangeChecksums, RemoteSetup};

use crate::chute::Chute;
use crate::frame::Greeting;
use crate::kernel::slice::{
    Slice, allowed_cores, set_cores, set_favoured, set_idle_class, set_slice,
};
use crate::kernel::{self, descriptors, lease_clock};
use crate::remote_inputs::RemoteFiles;
use crate::shared_page::SharedPage;
use file_cache::CacheMemory;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::path::PathBuf;
use std::process::Stdio;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{io, time::Duration};
use tidewater_model::{Job, JobId, PAGE_BYTES, ThreadId};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};

#[derive(Clone, Debug)]
pub struct Setup<'a> {
    /// Run with the arguments `worker` and the job's id, which is only for `ps`. On these it must
    /// call `tidewater_worker::main`.
    pub exe: PathBuf,
    pub job: &'a Job,
    pub program: &'a JobFile,
    /// One for each of the job's inputs, in their order.
    pub inputs: &'a [JobFile],
    pub remote: Option<&'a RemoteSetup>,
    /// How many threads can run at once.
    pub runners: usize,
    /// Whether its kernel threads start with [`Slice::Short`].
    pub short_slices: bool,
    /// Another worker has found [that](Worker::spares_counter), so this one need not decode the program.
    pub spares_counter: bool,
    /// How late its timers may fire, so that one wake-up serves many. With any, mail also leaves once a tick.
    pub timer_slack: Duration,
    /// The list of threads of a cgroup, which it enters as it starts.
    pub cgroup: Option<PathBuf>,
    /// What it has yet to read is added to this.
    pub backlogs: Backlogs,
}

/// What a worker claims about itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Load {
    /// The integral of `runnable_now` over time. It never falls.
    pub runnable_time: Duration,
    /// The time for which `runnable_now` has been above zero. It never falls.
    pub busy_time: Duration,
    /// How often a thread has stopped to wait for another.
    pub waits: u64,
    /// The time that runners have spent spinning while they waited for mail.
    pub spun_time: Duration,
    /// Threads that want a CPU, whether or not they are allowed one.
    pub runnable_now: u64,
    /// The units of work reported by threads while they were here.
    pub progress: u64,
    pub mail_bytes: u64,
    /// The part of that which checkpoints will free.
    pub received_mail_bytes: u64,
    /// Threads that do not only wait for other threads or for room for mail, and those that wait to send.
    pub active_threads: u64,
    pub blocked_senders: u64,
    /// Threads that wait, and still expect an answer from a particular thread.
    pub expectant_threads: u64,
    /// About how many of the worker's mappings its threads take, and how many threads those are.
    pub mappings: u64,
    pub mapped_threads: u64,
}

/// A running worker. Dropping it kills the process, which tokio then reaps.
#[derive(Debug)]
pub struct Worker {
    /// Never waited for, so `pid` stays this process's even after its death.
    _child: Arc<Child>,
    pid: Pid,
    runners: usize,
    is_in_cgroup: bool,
    page: Arc<SharedPage>,
    memory: Memory,
    file_cache: CacheMemory,
    link_hatch: UnixDatagram,
    /// The last load, and the wrapping integrals that it was worked out from.
    seen: Mutex<(Load, [u64; 2])>,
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
        let (mut job, mut inputs) = (setup.job.clone(), setup.inputs.to_vec());
        if let Some(remote) = setup.remote {
            job.spec.inputs.push(RemoteFiles::as_input(&remote.inputs, &job.spec.inputs));
            inputs.push(JobFile::default());
        }
        let setup = Setup { job: &job, ..setup };
        let (page, page_file) = SharedPage::create()?;
        let page = Arc::new(page);
        let unix = std::time::UNIX_EPOCH.elapsed().unwrap_or_default();
        page.set_clock_origin(unix.saturating_sub(crate::lease_clock()));
        page.set_rate(f64::INFINITY);
        page.set_mail_room(u64::MAX);
        let (channel, their_channel) = UnixStream::pair()?;
        let (hatch, their_hatch) = UnixDatagram::pair()?;
        let (link_hatch, their_link_hatch) = UnixDatagram::pair()?;
        link_hatch.shutdown(std::net::Shutdown::Read)?;
        let has_userfault = crate::probe().userfault;
        let file_cache = CacheMemory::create(&setup, has_userfault)?;
        let doorbell = Chute::new_doorbell()?;
        let mut sent =
            vec![page_file.as_fd(), their_link_hatch.as_fd(), doorbell.as_fd(), file_cache.as_fd()];
        sent.extend(setup.remote.iter().flat_map(|it| [it.slots.as_fd(), it.socket.as_fd()]));
        descriptors::send(&hatch, &sent)?;
        let mut child = Command::new(&setup.exe)
            .args(["worker", &setup.job.id.to_string()])
            .env_clear()
            .envs(tidewater_sabotage::heritage())
            .stdin(OwnedFd::from(their_channel))
            .stdout(OwnedFd::from(their_hatch))
            .stderr(Stdio::piped())
            .kill_on_drop(true)
            .spawn()?;
        let pid =
            child.id().and_then(|id| Pid::from_raw(id as i32)).expect("it was not waited for");
        tokio::spawn(relay_complaints(setup.job.id, child.stderr.take().expect("it was piped")));
        let greeting = Greeting {
            node_pid: std::process::id(),
            job: setup.job.clone(),
            program: setup.program.clone(),
            inputs,
            remote_inputs: setup.remote.map_or_else(Vec::new, |remote| remote.inputs.to_vec()),
            runners: setup.runners.max(1),
            timer_slack: setup.timer_slack,
            short_slices: setup.short_slices,
            spares_counter: setup.spares_counter,
            cgroup: setup.cgroup,
            dirty_tracking,
            has_userfault,
        };
        let (sender, receiver) =
            channel::open(channel, &greeting, (page.clone(), doorbell), setup.backlogs)?;
        let child = Arc::new(child);
        let memory = Memory::new(pid, Arc::downgrade(&child), hatch, page.clone());
        Ok((
            Self {
                _child: child,
                pid,
                runners: greeting.runners,
                is_in_cgroup: greeting.cgroup.is_some(),
                page,
                memory,
                file_cache,
                link_hatch,
                seen: Mutex::default(),
            },
            sender,
            receiver,
        ))
    }

    /// No thread runs an instruction after `deadline`, on [`lease_clock`]. To be sure of that,
    /// they stop a few milliseconds before it.
    pub fn set_lease(&self, deadline: Duration) {
        self.page.set_lease(deadline);
    }

    /// Sets the Unix time at which [`lease_clock`] read zero. At first the wall clock says.
    pub fn set_clock_origin(&self, origin: Duration) {
        self.page.set_clock_origin(origin);
    }

    /// Passes the worker a link. `ToWorker::Link` must follow, if this succeeds.
    pub fn pass_link(&self, socket: impl AsFd, memory: Option<&LinkMemory>) -> io::Result<()> {
        let parts = [socket.as_fd()].into_iter().chain(memory.map(AsFd::as_fd));
        descriptors::send(&self.link_hatch, &Vec::from_iter(parts))
    }

    /// Whether it says that its program never reads the time stamp counter.
    pub fn spares_counter(&self) -> bool {
        self.page.spares_counter.load(Relaxed)
    }

    /// Whether it says that it died for want of kernel threads, before it ran anything.
    pub fn lacked_runners(&self) -> bool {
        self.page.lacks_runners.load(Relaxed)
    }

    /// Whether it has died of a signal that its sandbox does not let it send. The kernel shows that as soon
    /// as the socket closes, which is before the process can be waited for.
    pub fn was_killed_from_outside(&self) -> bool {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", self.pid())).unwrap_or_default();
        let exit_code = stat.rsplit_once(") ").and_then(|(_, it)| it.split_whitespace().nth(49));
        let is_sent = |code| [libc::SIGKILL, libc::SIGTERM, libc::SIGHUP].contains(&code);
        exit_code.is_some_and(|code| code.parse().is_ok_and(is_sent))
    }

    /// Says which machine this is, for threads that ask where they are.
    pub fn set_machine(&self, name: &str) {
        let hash = blake3::hash(name.as_bytes());
        self.page.machine.store(u64::from_le_bytes(hash.as_bytes().as_chunks().0[0]), Relaxed);
    }

    /// Has the worker pace itself to this many CPUs.
    pub fn set_rate(&self, cpus: f64) {
        self.page.set_rate(cpus);
    }

    /// Says whether it must keep to its rate, as at first, or only be guided by it in whether to spin.
    pub fn set_paced(&self, is_paced: bool) {
        self.page.set_paced(is_paced);
    }

    pub fn is_in_cgroup(&self) -> bool {
        self.is_in_cgroup
    }

    /// Says whether another worker would use any CPU that this one leaves, so that it should not spin.
    pub fn set_contended(&self, is_contended: bool) {
        self.page.is_contended.store(is_contended, Relaxed);
    }

    /// Has the worker keep its threads' mail to about this much. At first there is no limit.
    pub fn set_mail_room(&self, bytes: u64) {
        self.page.set_mail_room(bytes);
    }

    /// Keeps its cache of the job's files to this much, unless [only the worker can](Self::must_shrink_file_cache).
    pub fn set_file_cache_room(&self, bytes: u64) {
        self.page.set_file_cache_room(bytes);
        self.file_cache.trim(bytes);
    }

    /// That cache is past its room, and the worker must be told to free it.
    pub fn must_shrink_file_cache(&self) -> bool {
        self.file_cache.awaits_worker()
    }

    /// The size of the program's segments, if the worker holds them for good. That is not a part of the cache's room.
    pub fn kept_program_bytes(&self) -> u64 {
        self.file_cache.kept_program_bytes
    }

    /// What that cache holds, by the kernel's count.
    pub fn file_cache_bytes(&self) -> u64 {
        self.file_cache.held_bytes()
    }

    /// How much of that would be freed if it had only the least room.
    pub fn file_cache_borrowed_bytes(&self) -> u64 {
        self.file_cache.borrowed_bytes()
    }

    /// Has its threads' sends leave so much of that room empty.
    pub fn set_mail_debt(&self, bytes: u64) {
        self.page.mail_debt_bytes.store(bytes, Relaxed);
    }

    /// The CPU time that the kernel has charged to the process.
    pub fn cpu_time(&self) -> Duration {
        // The kernel's encoding of "the scheduler's clock of that process".
        let clock = !self.pid.as_raw_pid() << 3 | 2;
        kernel::read_clock(clock).unwrap_or_default()
    }

    /// How long its kernel threads have waited for cores, or zero if the kernel does not say.
    pub fn queued_time(&self) -> Duration {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", self.pid.as_raw_pid()));
        let queued_ns = |task: std::fs::DirEntry| {
            let counters = std::fs::read_to_string(task.path().join("schedstat")).ok()?;
            counters.split(' ').nth(1)?.parse::<u64>().ok()
        };
        Duration::from_nanos(tasks.into_iter().flatten().flatten().filter_map(queued_ns).sum())
    }

    /// Sets the slice of every runner.
    pub fn set_slice(&self, slice: Slice) {
        self.runners().for_each(|id| set_slice(id, slice));
    }

    /// Puts every runner into the kernel's idle class, or takes it out.
    pub fn set_idle_class(&self, is_idle: bool) {
        self.runners().for_each(|id| _ = set_idle_class(id, is_idle));
    }

    /// Gives each of its kernel threads most of any core that it shares, or ends that.
    pub fn set_favoured(&self, is_favoured: bool) {
        // Runners that have yet to start inherit this from the main thread.
        set_favoured(self.pid.as_raw_pid(), is_favoured);
        self.runners().for_each(|id| set_favoured(id, is_favoured));
    }

    /// Keeps each runner to one of the caller's cores, or ends that. Threads go to those at these positions first.
    /// Says whether the runners had all started.
    pub fn pin(&self, positions: Option<std::ops::Range<usize>>) -> bool {
        let (cores, runners) = (allowed_cores(), Vec::from_iter(self.runners().take(self.runners)));
        if runners.len() < self.runners {
            return false;
        }
        let (is_pinned, positions) = (positions.is_some(), positions.unwrap_or_default());
        self.page.preferred_runners.store(positions.len() as u64, Relaxed);
        let own = cores.chunks(1).cycle().skip(positions.start);
        for (id, core) in runners.into_iter().zip(own) {
            set_cores(id, if is_pinned { core } else { &cores });
        }
        true
    }

    fn runners(&self) -> impl Iterator<Item = i32> {
        let pid = self.pid.as_raw_pid();
        let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let ids = tasks.filter_map(|task| task.file_name().to_str()?.parse().ok());
        ids.filter(move |&id| id != pid)
    }

    /// Stops the whole process. It answers nothing until [`Worker::resume`].
    pub fn stop(&self) {
        self.signal(Signal::STOP);
    }

    pub fn resume(&self) {
        self.signal(Signal::CONT);
    }

    fn signal(&self, signal: Signal) {
        // It fails only if the process is dead, which the receiver reports.
        let _ = rustix::process::kill_process(self.pid, signal);
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    /// The process's private memory by the kernel's count, without the program and the inputs.
    pub fn resident_bytes(&self) -> u64 {
        let text =
            std::fs::read_to_string(format!("/proc/{}/statm", self.pid())).unwrap_or_default();
        let mut pages = text.split(' ').skip(1).map(|field| field.parse().unwrap_or(0u64));
        let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
        resident.saturating_sub(shared) * PAGE_BYTES
    }

    /// All the process's private memory: swapped and page tables included. The kernel counts shared memory
    /// once for each mapping of it, so the links and the cache of files are left to the caller.
    pub fn footprint_bytes(&self) -> u64 {
        footprint_bytes(self.pid) + self.file_cache.unasked_bytes()
    }

    pub fn load(&self) -> Load {
        const MOST_THREADS: u64 = 1 << 20;
        let (load, integrals_ns) = &mut *self.seen.lock();
        if let Some((count, newer_ns)) = self.page.runnable(lease_clock) {
            load.runnable_now = count.min(MOST_THREADS);
            for (at, time) in [&mut load.runnable_time, &mut load.busy_time].into_iter().enumerate()
            {
                if let Ok(grown_ns) = i64::try_from(newer_ns[at].wrapping_sub(integrals_ns[at])) {
                    *time = time.saturating_add(Duration::from_nanos(grown_ns as u64));
                    integrals_ns[at] = newer_ns[at];
                }
            }
        }
        load.waits = self.page.waits.load(Relaxed);
        load.spun_time = Duration::from_nanos(self.page.spun_ns.load(Relaxed));
        load.progress = self.page.progress.load(Relaxed);
        load.mail_bytes = self.page.mail_bytes.load(Relaxed);
        load.received_mail_bytes = self.page.received_mail_bytes.load(Relaxed);
        load.active_threads = self.page.active_threads.load(Relaxed);
        load.blocked_senders = self.page.blocked_senders.load(Relaxed);
        load.expectant_threads = self.page.expectant_threads.load(Relaxed);
        load.mappings = self.page.mappings.load(Relaxed);
        load.mapped_threads = self.page.mapped_threads.load(Relaxed);
        *load
    }

    /// How long a thread waits between its turns if all of them only compute, by the worker's own word.
    pub fn calm_round(&self) -> Duration {
        Duration::from_millis(self.page.calm_round_ms.load(Relaxed))
    }

    /// Whether any mail has moved since the last call, by the worker's own word.
    pub fn has_mail_moved(&self) -> bool {
        self.page.has_mail_moved.swap(false, Relaxed)
    }

    /// How long each of a few dozen threads has run here, by the worker's own word.
    pub fn thread_times(&self) -> impl Iterator<Item = (ThreadId, Duration)> {
        self.page.thread_times.read()
    }

    pub fn memory(&self) -> Memory {
        self.memory.clone()
    }
}

fn footprint_bytes(pid: Pid) -> u64 {
    let status = std::fs::read(format!("/proc/{}/status", pid.as_raw_pid())).unwrap_or_default();
    let kib = |line: &str| {
        let (field, value) = line.split_once(':')?;
        let counts = ["RssAnon", "VmSwap", "VmPTE"].contains(&field);
        value.split_whitespace().next()?.parse::<u64>().ok().filter(|_| counts)
    };
    String::from_utf8_lossy(&status).lines().filter_map(kib).sum::<u64>() << 10
}

/// Logs the start of what a worker writes to its standard error: why it died, as a rule.
async fn relay_complaints(job: JobId, stderr: ChildStderr) {
    const MOST_BYTES: u64 = 4096;
    let mut lines = BufReader::with_capacity(512, stderr.take(MOST_BYTES)).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        tracing::warn!(%job, "its worker says: {}", line.escape_debug());
    }
}
