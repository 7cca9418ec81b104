//! Starts and ends each job's worker, and puts threads into it.
//!
//! A job has a worker for as long as it has threads in memory here. Each process gets a serial, so
//! that what an earlier one said is never taken for its successor's.
//!
//! If the job has programs that are linked at fixed addresses, its worker has a process for each thread, from
//! when that enters until it has been dropped. If any of them dies, the worker has.

use super::senders::Senders;
use super::stop::{Reason, Stop};
use crate::memory::mail_room;
use crate::memory::unread;
use crate::memory::warden::{Dropping, Scales};
use crate::session::{Handle, Session};
use std::collections::HashMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tidewater_model::{Extent, JobId, ThreadId, ThreadKey};
use tidewater_protocol::entry::Op;
use tidewater_protocol::wire::worker::{Command, ToWorker};
use tidewater_worker::host::{Owner, Receiver, Sender, Setup, Worker};

/// A process's job, owner and serial.
type ProcessId = (JobId, Owner, u64);

pub struct Running {
    /// Its processes' seats, if the node has an arbiter.
    tickets: HashMap<Owner, crate::cpu::arbiter::Ticket>,
    pub process: Worker,
    pub senders: Senders,
    /// That of its first process.
    pub serial: u64,
    pub threads: usize,
    pub stop: Stop,
    /// How many have moved in or out.
    pub moves: u64,
    pub meter: tidewater_scheduler::Meter,
    pub demand_check: crate::cpu::demand_check::DemandCheck,
    pub mail_room: mail_room::Room,
    pub stillness: crate::replicas::saves::Stillness,
    pub stall_watch: crate::memory::stalls::Watch,
    pub links: crate::messages::direct::Links,
    /// For each thread, the `Drop`s not yet answered. Until then, its events are a former copy's.
    pub dropping: HashMap<ThreadId, Dropping>,
    /// The mappings of threads that it has been told to land, and has yet to count.
    pub landing_mappings: HashMap<ThreadId, u64>,
    pub scales: Scales,
    /// When it last failed to take in a thread that was moving here.
    pub refused_at: Option<Instant>,
    process_rate: crate::cpu::process_rate::ProcessRate,
}

impl Running {
    fn new(process: Worker, serial: u64) -> Self {
        Self {
            tickets: HashMap::new(),
            process,
            senders: Senders::default(),
            serial,
            threads: 0,
            stop: Stop::default(),
            stillness: Default::default(),
            stall_watch: Default::default(),
            moves: 0,
            meter: Default::default(),
            demand_check: Default::default(),
            mail_room: Default::default(),
            links: Default::default(),
            dropping: HashMap::new(),
            landing_mappings: HashMap::new(),
            scales: Scales::default(),
            refused_at: None,
            process_rate: Default::default(),
        }
    }

    pub fn set_rate(&mut self, now: Duration, mut cpus: f64) {
        if self.process.has_process_per_thread() {
            if self.threads as f64 > cpus.ceil() {
                // Each would take all of the rate for spare, and spin.
                self.process.set_contended(true);
            }
            cpus = self.process_rate.divide(now, cpus, self.process.busy_times());
        }
        self.process.set_rate(cpus);
    }
}

impl Session {
    /// Puts a thread into its job's worker with `command`, starting the worker if need be.
    /// If that cannot be done, the thread is turned away or given back.
    pub fn enter_worker(&mut self, key: ThreadKey, extents: Vec<Extent>, command: Command) -> bool {
        if self.worker(key.job).is_some_and(Running::is_full) {
            self.turn_away(key);
            return false;
        }
        self.claim_extents(key, extents);
        if self.sender(key).is_none()
            && let Err(error) = self.start_process(key)
        {
            let what = format!("cannot start a worker: {error}");
            match self.worker(key.job) {
                Some(_) => self.give_back(key.job, vec![key], &what),
                None => self.give_job_back(key.job, what),
            }
            return false;
        }
        self.hosted(key.job).worker.as_mut().expect("just started").threads += 1;
        self.thread(key).copy.in_worker = true;
        self.command(key, command);
        true
    }

    fn start_process(&mut self, ThreadKey { job, thread }: ThreadKey) -> std::io::Result<()> {
        let began = Instant::now();
        let owner = self.hosted(job).job.spec.has_fixed_programs().then_some(thread);
        let (serial, handle, deadline) =
            (self.serial(), self.handle.clone(), self.fence.deadline());
        let is_fenced = self.fence.is_fenced();
        let timer_slack = crate::cpu::timer_slack(self.node.spec.cpus);
        let (spec, cores) = (&self.jobs[&job].job.spec, self.node.spec.cpus.ceil() as usize);
        let runners =
            if owner.is_some() || spec.is_wide() { cores.min(spec.cpus as usize) } else { cores };
        let short_slices = crate::cpu::wants_short_slices(self.node.spec.cpus);
        let anchor = self.node.clock.steady().anchor();
        let (clock_origin, machine) = (self.node.clock.origin(), self.node.spec.machine.clone());
        let mail_debt_bytes = self.mail_debts.elsewhere_bytes(job);
        if let Some(why) = self.why_program_has_no_room(job) {
            return Err(std::io::Error::other(why));
        }
        let tenant = self.hosted(job).job.tenant;
        let mut own = self.jobs.values().filter(|hosted| hosted.job.tenant == tenant);
        let backlogs = own.find_map(|it| it.worker.as_ref()?.senders.backlogs());
        let node = self.node.clone();
        let hosted = self.hosted(job);
        let files = hosted.files.as_ref().ok_or(std::io::Error::other("its files are missing"))?;
        let remote = files.remote.as_ref().map(|cache| cache.connect(&node, job)).transpose()?;
        let late = hosted
            .job
            .spec
            .has_view()
            .then(|| super::late_files::connect(&node, job))
            .transpose()?;
        let setup = Setup {
            exe: "/proc/self/exe".into(),
            job: &hosted.job,
            owner,
            program: &files.program,
            inputs: &files.inputs,
            remote: remote.as_ref(),
            late: late.as_ref(),
            runners,
            timer_slack,
            short_slices,
            spares_counter: files.spares_counter.load(Relaxed),
            arbiter: node.tenants.arbiter().map(|it| it.setup()),
            backlogs: backlogs.unwrap_or_default(),
        };
        let (worker, (sender, receiver)) = match &mut hosted.worker {
            Some(worker) => {
                let ends = worker.process.add_process(setup)?;
                (worker, ends)
            }
            none => {
                let (process, sender, receiver) = Worker::spawn(setup)?;
                process.set_mail_room(mail_room::FREE_BYTES);
                process.set_mail_debt(mail_debt_bytes);
                (none.insert(Running::new(process, serial)), (sender, receiver))
            }
        };
        if let Some((arbiter, runners)) =
            node.tenants.arbiter().zip(worker.process.runners_of(owner))
        {
            worker.tickets.insert(owner, arbiter.seat(tenant, job, runners));
        }
        worker.process.set_clock_origin(clock_origin);
        worker.process.set_anchor(anchor);
        worker.process.set_machine(&machine);
        worker.process.set_lease(deadline);
        sender.send(ToWorker::Recoveries(hosted.recoveries.count));
        tokio::spawn(listen(handle, (job, owner, serial), receiver, sender.clone()));
        worker.senders.add(owner, serial, sender);
        worker.set_stopped(Reason::Fenced, is_fenced, Instant::now());
        self.cpu.step_now();
        self.count_overhead();
        if owner.is_some() {
            self.restores.note_process_start(began);
        }
        Ok(())
    }

    /// The worker holds no former copy of the thread. Its own process ends, unless it has come back to that.
    pub fn on_dropped(&mut self, key: ThreadKey) {
        let Some(worker) = self.jobs.get_mut(&key.job).and_then(|it| it.worker.as_mut()) else {
            return;
        };
        self.overhead.dropping_bytes -=
            worker.dropping.remove(&key.thread).map_or(0, |it| it.charge_bytes);
        if self.threads.get(&key).is_none_or(|thread| !thread.copy.in_worker) {
            worker.senders.remove(key.thread);
            worker.tickets.remove(&Some(key.thread));
            worker.process.end_process(key.thread);
        }
    }

    /// The job's worker has started, so later ones need not search the same program.
    pub fn note_program_searched(&self, job: JobId) {
        let hosted = &self.jobs[&job];
        if let Some((files, worker)) = hosted.files.as_ref().zip(hosted.worker.as_ref())
            && !files.spares_counter.load(Relaxed)
            && worker.process.spares_counter()
        {
            files.spares_counter.store(true, Relaxed);
        }
    }

    fn has_process(&self, (job, owner, serial): ProcessId) -> bool {
        self.worker(job).is_some_and(|worker| worker.senders.has(owner, serial))
    }

    /// That of the process which has the thread, or would.
    pub fn sender(&self, key: ThreadKey) -> Option<&Sender> {
        self.worker(key.job)?.senders.of(key.thread)
    }

    pub fn worker(&self, job: JobId) -> Option<&Running> {
        self.jobs.get(&job)?.worker.as_ref()
    }

    fn on_worker_died(&mut self, job: JobId, owner: Owner) {
        let has_run = self.keys_of(job).iter().any(|key| self.threads[key].copy.started);
        let lacked_runners = self.worker(job).is_some_and(|worker| worker.process.lacked_runners());
        let what = "cannot start a worker's kernel threads; raise its `ulimit -u` or TasksMax";
        if lacked_runners && !has_run {
            self.give_job_back(job, what.into());
        } else if lacked_runners
            && let Some(key) = owner.map(|thread| ThreadKey { job, thread })
            && self.threads.get(&key).is_some_and(|it| it.copy.in_worker && !it.copy.started)
        {
            self.give_back(job, vec![key], what);
            self.on_dropped(key);
        } else {
            let has_found_damage = self.worker(job).is_some_and(|it| it.process.claims_damage())
                && self.node.library.believe_damage(job);
            let is_machines_fault = has_found_damage
                || self.node.library.has_found_damage_lately()
                || self.worker(job).is_some_and(|worker| worker.process.was_killed_from_outside());
            if !is_machines_fault {
                tracing::warn!(%job, "the worker of job {job} crashed, or broke its protocol");
            }
            self.end_worker(job);
            self.fetch_files_again(job);
            let what = if has_found_damage { "died of a damaged file" } else { "died" };
            self.lose_worker(job, what, if is_machines_fault { Op::Killed } else { Op::Lost });
        }
    }

    /// Ends a worker that has failed. Its threads are recovered like a dead node's.
    pub fn kill_worker(&mut self, job: JobId, what: &str) {
        self.lose_worker(job, what, Op::Lost);
    }

    /// The same, but it is not held against the job. A machine that stops, starves or swaps a worker
    /// makes it late too, and nothing that the kernel shows can rule that out.
    pub fn kill_late_worker(&mut self, job: JobId, what: &str) {
        self.lose_worker(job, what, Op::Killed);
    }

    fn lose_worker(&mut self, job: JobId, what: &str, loss: Op) {
        tracing::warn!(%job, "the worker of job {job} {what}; its threads will be restored");
        self.end_worker(job);
        for key in self.keys_of(job) {
            if self.thread(key).copy.in_worker {
                self.lose_by(key, |custody| custody.lose_copy_as(loss.clone()));
            }
        }
    }

    pub fn end_worker(&mut self, job: JobId) {
        self.shrink_mail_room(job, 0);
        self.account_time_of(job);
        let Some(hosted) = self.jobs.get_mut(&job) else { return };
        hosted.time.forget_worker();
        if let Some(worker) = hosted.worker.take() {
            self.cpu.on_worker_ended(hosted.job.tenant, &worker.process);
            self.past_totals.entry(job).or_default().add(&worker.process, hosted.peak_bytes);
            self.urge_heartbeat.notify_one();
            let dropping_bytes: u64 = worker.dropping.values().map(|it| it.charge_bytes).sum();
            self.overhead.dropping_bytes -= dropping_bytes;
            let serials = worker.senders.serials();
            let each_bytes = worker.process.footprint_bytes() / serials.len() as u64;
            self.overhead.dying.extend(serials.map(|serial| (serial, each_bytes)));
            self.count_overhead();
        }
    }

    pub fn command(&self, key: ThreadKey, command: Command) {
        if let Some(sender) = self.sender(key) {
            sender.send(ToWorker::Thread(key.thread, command));
        }
    }

    pub fn tell_worker(&self, job: JobId, message: ToWorker) {
        if let Some(worker) = self.worker(job) {
            worker.senders.broadcast(message);
        }
    }

    pub fn drop_from_worker(&mut self, key: ThreadKey, charge_bytes: u64) {
        let Some(worker) = &mut self.hosted(key.job).worker else { return };
        worker.threads -= 1;
        worker.landing_mappings.remove(&key.thread);
        if worker.threads == 0 {
            return self.end_worker(key.job);
        }
        let dropping = worker.dropping.entry(key.thread).or_default();
        dropping.unanswered += 1;
        dropping.charge_bytes += charge_bytes;
        dropping.handed_bytes += worker.scales.handed_bytes.remove(&key.thread).unwrap_or(0);
        self.overhead.dropping_bytes += charge_bytes;
        self.command(key, Command::Drop);
    }
}

/// Hands all that a process says to the session, and then the news of its death.
async fn listen(session: Handle, id: ProcessId, mut worker: Receiver, answers: Sender) {
    let (job, owner, serial) = id;
    while let Some(message) = worker.recv().await {
        session.post(move |session| {
            if session.has_process(id) {
                session.on_worker_message(job, message);
            }
        });
        tokio::task::consume_budget().await;
        while !unread::has_room_for_answers(&answers) && !answers.is_closed() {
            tokio::time::sleep(Duration::from_millis(2)).await;
        }
    }
    session.post(move |session| {
        if session.has_process(id) {
            session.on_worker_died(job, owner);
        }
        // The kernel frees a process's memory before it closes its sockets.
        session.overhead.dying.remove(&serial);
    });
}
