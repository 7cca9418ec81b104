//! One of a worker's processes: how it starts, and what the kernel and its shared page say of it.

use super::file_cache::CacheMemory;
use super::{JobFile, Load, Memory, Receiver, Runners, Sender, Setup, channel};
use crate::chute::Chute;
use crate::frame::Greeting;
use crate::grants::MOST_RUNNERS;
use crate::kernel::slice::set_favoured;
use crate::kernel::{self, descriptors, lease_clock};
use crate::remote_inputs::RemoteFiles;
use crate::shared_page::SharedPage;
use parking_lot::Mutex;
use rustix::process::{Pid, Signal};
use std::os::fd::{AsFd, BorrowedFd, OwnedFd};
use std::os::unix::net::{UnixDatagram, UnixStream};
use std::process::Stdio;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{io, time::Duration};
use tidewater_model::thread_time::Times;
use tidewater_model::{JobId, PAGE_BYTES};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, BufReader};
use tokio::process::{Child, ChildStderr, Command};

/// Dropping it kills the process, which tokio then reaps.
#[derive(Debug)]
pub struct Process {
    /// Never waited for, so `pid` stays this process's even after its death.
    _child: Arc<Child>,
    pid: Pid,
    pub for_arbiter: Option<Arc<Runners>>,
    pub page: Arc<SharedPage>,
    pub memory: Memory,
    pub file_cache: Arc<CacheMemory>,
    pub link_hatch: UnixDatagram,
    /// The last load, and the wrapping integrals that it was worked out from.
    seen: Mutex<(Load, [u64; 2])>,
    waited: Mutex<(Times, crate::wait_times::Reader)>,
}

/// What a process has in common with its worker's earlier ones.
#[derive(Clone, Copy)]
pub struct Shared<'a> {
    pub mail_page: BorrowedFd<'a>,
    pub file_cache: &'a Arc<CacheMemory>,
}

impl Process {
    /// Also returns the file of its page.
    pub fn spawn(
        setup: Setup,
        dirty_tracking: bool,
        shared: Option<Shared>,
    ) -> io::Result<(Self, OwnedFd, Sender, Receiver)> {
        let (mut job, mut inputs) = (setup.job.clone(), setup.inputs.to_vec());
        if let Some(remote) = setup.remote {
            let last = RemoteFiles::as_input(&remote.inputs, &job.spec.inputs);
            job.spec.inputs = job.spec.inputs.iter().cloned().chain([last]).collect();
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
        let file_cache = match shared.filter(|it| it.file_cache.can_be_shared()) {
            Some(shared) => shared.file_cache.clone(),
            None => Arc::new(CacheMemory::create(&setup, has_userfault)?),
        };
        let doorbell = Chute::new_doorbell()?;
        let mut sent =
            vec![page_file.as_fd(), their_link_hatch.as_fd(), doorbell.as_fd(), file_cache.as_fd()];
        sent.extend(shared.map(|it| it.mail_page));
        sent.extend(setup.late.map(|it| it.socket.as_fd()));
        sent.extend(setup.remote.iter().flat_map(|it| [it.slots.as_fd(), it.socket.as_fd()]));
        descriptors::send(&hatch, &sent)?;
        let bells = Vec::from_iter(setup.arbiter.iter().flat_map(|it| &it.bells).map(AsFd::as_fd));
        bells.chunks(descriptors::MOST_AT_ONCE).try_for_each(|it| descriptors::send(&hatch, it))?;
        let arbiters_doorbell = setup.arbiter.map(|_| doorbell.try_clone()).transpose()?;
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
        let mut paths = std::collections::BTreeSet::new();
        for repeat in inputs.iter_mut().filter(|file| !paths.insert(file.path.clone())) {
            repeat.checksums = Default::default();
        }
        let greeting = Greeting {
            node_pid: std::process::id(),
            job: setup.job.clone(),
            program: setup.program.clone(),
            inputs,
            remote_inputs: setup.remote.map_or_else(Vec::new, |remote| remote.inputs.to_vec()),
            has_late_files: setup.late.is_some(),
            is_first: shared.is_none(),
            runners: setup.runners.clamp(1, MOST_RUNNERS),
            bells: bells.len(),
            starts_low: setup.arbiter.is_some_and(|it| it.starts_low),
            timer_slack: setup.timer_slack,
            short_slices: setup.short_slices,
            spares_counter: setup.spares_counter,
            cpuid: crate::cpu::cpuid::usual_answers(),
            dirty_tracking,
            has_userfault,
        };
        let (sender, receiver) =
            channel::open(channel, &greeting, (page.clone(), doorbell), setup.backlogs)?;
        let for_arbiter = arbiters_doorbell.map(|doorbell| {
            Arc::new(Runners::new(pid.as_raw_pid(), page.clone(), doorbell, greeting.runners))
        });
        let child = Arc::new(child);
        let memory = Memory::new(pid, Arc::downgrade(&child), hatch, page.clone());
        Ok((
            Self {
                _child: child,
                pid,
                for_arbiter,
                page,
                memory,
                file_cache,
                link_hatch,
                seen: Mutex::default(),
                waited: Mutex::default(),
            },
            page_file,
            sender,
            receiver,
        ))
    }

    pub fn was_killed_from_outside(&self) -> bool {
        let stat =
            std::fs::read_to_string(format!("/proc/{}/stat", self.pid())).unwrap_or_default();
        let exit_code = stat.rsplit_once(") ").and_then(|(_, it)| it.split_whitespace().nth(49));
        let is_sent = |code| [libc::SIGKILL, libc::SIGTERM, libc::SIGHUP].contains(&code);
        exit_code.is_some_and(|code| code.parse().is_ok_and(is_sent))
    }

    pub fn cpu_time(&self) -> Duration {
        kernel::process_cpu_time(self.pid.as_raw_pid())
    }

    pub fn control_time(&self) -> Duration {
        let counters = std::fs::read_to_string(format!("/proc/{}/schedstat", self.pid()));
        let ran_ns = counters.ok().and_then(|it| it.split(' ').next()?.parse().ok());
        Duration::from_nanos(ran_ns.unwrap_or(0))
    }

    pub fn queued_time(&self) -> Duration {
        let tasks = std::fs::read_dir(format!("/proc/{}/task", self.pid.as_raw_pid()));
        let queued_ns = |task: std::fs::DirEntry| {
            let counters = std::fs::read_to_string(task.path().join("schedstat")).ok()?;
            counters.split(' ').nth(1)?.parse::<u64>().ok()
        };
        Duration::from_nanos(tasks.into_iter().flatten().flatten().filter_map(queued_ns).sum())
    }

    pub fn set_paced(&self, is_paced: bool) {
        let was_paced = self.page.is_paced();
        self.page.set_paced(is_paced);
        if is_paced && !was_paced {
            super::runners::interrupt_busy(self.pid.as_raw_pid(), &self.page);
        }
    }

    pub fn set_favoured(&self, is_favoured: bool) {
        // Runners that have yet to start inherit this from the main thread.
        set_favoured(self.pid.as_raw_pid(), is_favoured);
        self.runners().for_each(|id| set_favoured(id, is_favoured));
    }

    pub fn runners(&self) -> impl Iterator<Item = i32> {
        let pid = self.pid.as_raw_pid();
        let tasks = std::fs::read_dir(format!("/proc/{pid}/task")).into_iter().flatten().flatten();
        let ids = tasks.filter_map(|task| task.file_name().to_str()?.parse().ok());
        ids.filter(move |&id| id != pid)
    }

    pub fn signal(&self, signal: Signal) {
        // It fails only if the process is dead, which the receiver reports.
        let _ = rustix::process::kill_process(self.pid, signal);
    }

    pub fn resident_bytes(&self) -> u64 {
        let text =
            std::fs::read_to_string(format!("/proc/{}/statm", self.pid())).unwrap_or_default();
        let mut pages = text.split(' ').skip(1).map(|field| field.parse().unwrap_or(0u64));
        let (resident, shared) = (pages.next().unwrap_or(0), pages.next().unwrap_or(0));
        resident.saturating_sub(shared) * PAGE_BYTES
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
        load.received_mail_bytes = self.page.received_mail_bytes.load(Relaxed);
        load.active_threads = self.page.active_threads.load(Relaxed);
        load.blocked_senders = self.page.blocked_senders.load(Relaxed);
        load.expectant_threads = self.page.expectant_threads.load(Relaxed);
        load.mappings = self.page.mappings.load(Relaxed);
        load.mapped_threads = self.page.mapped_threads.load(Relaxed);
        *load
    }

    pub fn wait_times(&self) -> Times {
        let (total, reader) = &mut *self.waited.lock();
        *total += reader.read(&self.page.wait_times, lease_clock());
        *total
    }

    pub fn pid(&self) -> u32 {
        self.pid.as_raw_pid() as u32
    }

    pub fn footprint_bytes(&self) -> u64 {
        let status = std::fs::read(format!("/proc/{}/status", self.pid())).unwrap_or_default();
        let kib = |line: &str| {
            let (field, value) = line.split_once(':')?;
            let counts = ["RssAnon", "VmSwap", "VmPTE"].contains(&field);
            value.split_whitespace().next()?.parse::<u64>().ok().filter(|_| counts)
        };
        String::from_utf8_lossy(&status).lines().filter_map(kib).sum::<u64>() << 10
    }
}

/// Logs the start of what a worker writes to its standard error: why it died, as a rule.
async fn relay_complaints(job: JobId, stderr: ChildStderr) {
    const MOST_BYTES: u64 = 4096;
    let mut lines = BufReader::with_capacity(512, stderr.take(MOST_BYTES)).lines();
    while let Ok(Some(line)) = lines.next_line().await {
        tracing::warn!(%job, "its worker says: {}", line.escape_debug());
    }
}
