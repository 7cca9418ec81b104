//! A job on this node: its files, its worker, and who has which addresses in it.
//!
//! Invariant: in a worker, an address belongs to one thread. The directory may give an extent to a
//! new thread while a stale copy of its last user still lies here, so that copy goes first.

use crate::blobs::Files;
use crate::mail_room;
use crate::recoveries::Recoveries;
use crate::saves::Billets;
use crate::session::Session;
use crate::warden::{Dropping, Scales};
use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{Extent, Job, JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::worker::{Command, ToWorker};
use tidewater_transport::{Class, Flow};
use tidewater_worker::host::{Sender, Setup, Worker};

/// A worker with this much unread is not listened to, since each of its requests earns an answer.
const UNREAD_BYTES: u64 = 64 << 20;

pub struct Hosted {
    pub job: Arc<Job>,
    pub threads: BTreeSet<ThreadId>,
    pub recoveries: Recoveries,
    /// The tenant's, or 1 until a controller has said.
    pub weight: f64,
    /// What its threads here are charged, and the most that its tenant's quota could allow.
    pub charged_bytes: u64,
    pub most_bytes: u64,
    pub retreat: Vec<(NodeId, f64)>,
    pub billets: Billets,
    /// `None` until the program and inputs are on this disk.
    pub files: Option<Files>,
    fetch: tokio::task::AbortHandle,
    pub worker: Option<Running>,
    /// Each claimed extent's end and user, by its base.
    claims: BTreeMap<u64, (u64, ThreadId)>,
}

impl Hosted {
    pub fn flow(&self, class: Class) -> Flow {
        Flow { tenant: self.job.tenant, weight: self.weight, class }
    }
}

pub struct Running {
    pub process: Worker,
    pub sender: Sender,
    pub serial: u64,
    threads: usize,
    pub mail_room: mail_room::Room,
    /// For each thread, the `Drop`s not yet answered. Until then, its events are a former copy's.
    pub dropping: HashMap<ThreadId, Dropping>,
    pub scales: Scales,
}

impl Hosted {
    /// Other threads that have claimed any of these addresses.
    pub fn rivals(&self, thread: ThreadId, extents: &[Extent]) -> BTreeSet<ThreadId> {
        let overlapping = |extent: &Extent| {
            let (base, end) = (extent.base, extent.range().end);
            self.claims
                .range(..end)
                .rev()
                .take_while(move |(_, claim)| claim.0 > base)
                .map(|(_, claim)| claim.1)
        };
        extents.iter().flat_map(overlapping).filter(|user| *user != thread).collect()
    }
}

impl Drop for Hosted {
    fn drop(&mut self) {
        self.fetch.abort();
    }
}

impl Session {
    pub fn host(&mut self, job: &Job) -> &mut Hosted {
        self.jobs.entry(job.id).or_insert_with(|| {
            let (job, node, handle) =
                (Arc::new(job.clone()), self.node.clone(), self.handle.clone());
            let wanted = job.clone();
            let fetch = tokio::spawn(async move {
                let files = node.library.fetch(&node, &wanted.spec).await;
                handle.post(move |session| session.on_files(wanted.id, files));
            });
            Hosted {
                job,
                threads: BTreeSet::new(),
                recoveries: Recoveries::default(),
                weight: 1.0,
                charged_bytes: 0,
                most_bytes: u64::MAX,
                retreat: Vec::new(),
                billets: Billets::default(),
                files: None,
                fetch: fetch.abort_handle(),
                worker: None,
                claims: BTreeMap::new(),
            }
        })
    }

    fn on_files(&mut self, job: JobId, files: Files) {
        let Some(hosted) = self.jobs.get_mut(&job) else { return };
        hosted.files = Some(files);
        for key in self.keys_of(job) {
            self.prepare_if_asked(key);
            self.stir(key);
        }
    }

    pub fn keys_of(&self, job: JobId) -> Vec<ThreadKey> {
        let threads = self.jobs.get(&job).into_iter().flat_map(|hosted| &hosted.threads);
        threads.map(|&thread| ThreadKey { job, thread }).collect()
    }

    /// The job has no threads left here.
    pub fn unhost(&mut self, job: JobId) {
        self.end_worker(job);
        if let Some(hosted) = self.jobs.remove(&job) {
            self.trim_quota(hosted.job.tenant);
        }
    }

    pub fn end_job(&mut self, job: JobId) {
        self.end_worker(job);
        self.forget_locations(job);
        self.past_progress.remove(&job);
        for key in self.keys_of(job) {
            self.thread(key).copy.parked.clear();
            self.evict(key);
            self.hand_over_quota(key);
            self.forget(key);
        }
    }

    /// Puts a thread into its job's worker with `command`, starting the worker if need be.
    /// If that cannot be done, the thread is lost.
    pub fn enter_worker(&mut self, key: ThreadKey, extents: Vec<Extent>, command: Command) -> bool {
        self.claim_extents(key, extents);
        if self.hosted(key.job).worker.is_none()
            && let Err(error) = self.start_worker(key.job)
        {
            tracing::error!("cannot start a worker for job {}: {error}", key.job);
            self.lose(key);
            return false;
        }
        self.hosted(key.job).worker.as_mut().expect("just started").threads += 1;
        self.thread(key).copy.in_worker = true;
        self.command(key, command);
        true
    }

    fn start_worker(&mut self, job: JobId) -> std::io::Result<()> {
        let (serial, handle, deadline) = (self.serial(), self.handle.clone(), self.deadline);
        let runners = self.node.spec.cpus.ceil() as usize;
        let short_slices = crate::cpu::wants_short_slices(self.node.spec.cpus);
        let hosted = self.hosted(job);
        let files = hosted.files.as_ref().expect("threads wait for their files");
        let (process, sender, mut receiver) = Worker::spawn(Setup {
            exe: "/proc/self/exe".into(),
            job: &hosted.job,
            program: &files.program,
            inputs: &files.inputs,
            runners,
            short_slices,
        })?;
        process.set_lease(deadline);
        process.set_mail_room(mail_room::FREE_BYTES);
        sender.send(ToWorker::Recoveries(hosted.recoveries.count));
        let (answers, (dropping, scales)) = (sender.clone(), Default::default());
        hosted.worker = Some(Running {
            process,
            sender,
            serial,
            threads: 0,
            mail_room: Default::default(),
            dropping,
            scales,
        });
        tokio::spawn(async move {
            while let Some(message) = receiver.recv().await {
                handle.post(move |session| session.on_worker_message(job, serial, message));
                tokio::task::consume_budget().await;
                while answers.backlog_bytes() > UNREAD_BYTES && !answers.is_closed() {
                    tokio::time::sleep(Duration::from_millis(2)).await;
                }
            }
            handle.post(move |session| {
                if session.is_current_worker(job, serial) {
                    session.kill_worker(job, "died");
                }
            });
        });
        self.cpu.step_now();
        Ok(())
    }

    pub fn is_current_worker(&self, job: JobId, serial: u64) -> bool {
        self.worker(job).is_some_and(|worker| worker.serial == serial)
    }

    pub fn worker(&self, job: JobId) -> Option<&Running> {
        self.jobs.get(&job)?.worker.as_ref()
    }

    /// Ends a worker that has failed. Its threads are recovered like a dead node's.
    pub fn kill_worker(&mut self, job: JobId, what: &str) {
        tracing::warn!(%job, "the worker of job {job} {what}; its threads will be restored");
        self.end_worker(job);
        for key in self.keys_of(job) {
            if self.thread(key).copy.in_worker {
                self.lose(key);
            }
        }
    }

    fn end_worker(&mut self, job: JobId) {
        self.shrink_mail_room(job, 0);
        let Some(hosted) = self.jobs.get_mut(&job) else { return };
        if let Some(worker) = hosted.worker.take() {
            self.cpu.on_worker_ended(hosted.job.tenant, &worker.process);
            let past = self.past_progress.entry(job).or_default();
            *past = past.saturating_add(worker.process.load().progress);
            self.urge_heartbeat.notify_one();
        }
    }

    pub fn command(&self, key: ThreadKey, command: Command) {
        self.tell_worker(key.job, ToWorker::Thread(key.thread, command));
    }

    pub fn tell_worker(&self, job: JobId, message: ToWorker) {
        if let Some(worker) = self.worker(job) {
            worker.sender.send(message);
        }
    }

    pub fn drop_from_worker(&mut self, key: ThreadKey, charge_bytes: u64) {
        let Some(worker) = &mut self.hosted(key.job).worker else { return };
        worker.threads -= 1;
        if worker.threads == 0 {
            return self.end_worker(key.job);
        }
        let dropping = worker.dropping.entry(key.thread).or_default();
        dropping.unanswered += 1;
        dropping.charge_bytes += charge_bytes;
        self.command(key, Command::Drop);
    }

    /// Makes `extents`, which the directory says are this thread's, the ones that it has here.
    pub fn claim_extents(&mut self, key: ThreadKey, extents: Vec<Extent>) {
        if self.thread(key).copy.extents == extents {
            return;
        }
        for thread in self.hosted(key.job).rivals(key.thread, &extents) {
            let rival = ThreadKey { thread, ..key };
            if matches!(
                self.thread(rival).custody.phase(),
                Phase::Released | Phase::Arriving { .. }
            ) {
                self.lose(rival);
            } else {
                // It has given them up, and its own entry is about to say so.
                let apart = |own: &Extent| {
                    extents
                        .iter()
                        .all(|new| own.range().end <= new.base || new.range().end <= own.base)
                };
                let rest = self.thread(rival).copy.extents.iter().copied().filter(apart).collect();
                self.claim_extents(rival, rest);
            }
        }
        let copy = &mut self.thread(key).copy;
        copy.tracker.lock().extents.clone_from(&extents);
        let old = std::mem::replace(&mut copy.extents, extents.clone());
        let claims = &mut self.hosted(key.job).claims;
        for extent in old {
            claims.remove(&extent.base);
        }
        claims.extend(extents.iter().map(|extent| (extent.base, (extent.range().end, key.thread))));
    }
}
