//! All that a node knows as an owner of threads, and the loop that keeps it moving.
//!
//! Everything that happens is a task: a closure run on the session. A task changes state and
//! *stirs* the threads that it concerns. After each batch of tasks, every stirred thread is taken
//! as far as it can go, and then whatever has piled up for the outside is sent together.

use crate::control::fence::Fence;
use crate::control::{output, sync};
use crate::hosting::jobs::Hosted;
use crate::hosting::resident::Resident;
use crate::memory::upkeep::Upkeep;
use crate::memory::{quota, warden};
use crate::messages::locations::Locations;
use crate::messages::{direct, mail};
use crate::replicas::{restore, saves};
use crate::transfers::moves;
use crate::{Node, cpu};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{JobId, NodeId, ThreadKey};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::holders::Roster;
use tidewater_protocol::wire::control::Counters;
use tidewater_protocol::wire::peer::Notice;
use tokio::sync::{Notify, mpsc, oneshot};

type Task = Box<dyn FnOnce(&mut Session) + Send>;

pub struct Session {
    pub node: Arc<Node>,
    pub seat: Seat,
    pub handle: Handle,
    pub fence: Fence,
    /// Sends the next heartbeat at once.
    pub urge_heartbeat: Arc<Notify>,
    pub expired: bool,
    pub roster: Roster,
    pub members_version: u64,
    pub counters: Counters,
    /// The progress made in each job's ended workers, which is reported until the job ends.
    pub past_totals: BTreeMap<JobId, crate::hosting::totals::Totals>,

    pub jobs: BTreeMap<JobId, Hosted>,
    /// The latest jobs to end, since entries and offers of theirs may still be on their way.
    pub ended_jobs: VecDeque<JobId>,
    /// For jobs that are no longer here, each with when it left.
    pub kept_fetches: BTreeMap<JobId, (crate::hosting::jobs::Fetch, Instant)>,
    pub threads: HashMap<ThreadKey, Resident>,
    pub locations: Locations,
    stirred: BTreeSet<ThreadKey>,
    alarms: BTreeSet<(Instant, ThreadKey)>,
    serial: u64,

    pub cpu: cpu::State,
    pub links: direct::State,
    pub loans: crate::hosting::loans::Loans,
    pub mail: mail::State,
    pub mail_debts: crate::memory::mail_debt::State,
    pub moves: moves::State,
    pub output: output::State,
    pub peaks: crate::memory::peaks::State,
    pub pings: crate::control::pings::Pings,
    pub quota: quota::State,
    pub restores: restore::State,
    pub saves: saves::State,
    pub shedding: crate::control::shedding::Shedding,
    pub sync: sync::State,
    pub unfit: crate::hosting::unfit::Unfit,
    pub upkeep: Upkeep,
    pub warden: warden::State,
    pub overhead: crate::memory::overhead::State,
    pub file_caches: crate::memory::file_caches::State,
}

/// Runs tasks on a session, from any kernel thread. Once the session is over they are dropped.
///
/// The queue has no bound of its own: the session empties it every time that it is polled, and
/// all who post either share its kernel thread or wait for an answer.
#[derive(Clone)]
pub struct Handle(mpsc::UnboundedSender<Task>);

impl Handle {
    pub fn post(&self, task: impl FnOnce(&mut Session) + Send + 'static) {
        let _ = self.0.send(Box::new(task));
    }

    pub fn post_after(&self, delay: Duration, task: impl FnOnce(&mut Session) + Send + 'static) {
        let handle = self.clone();
        tokio::spawn(async move {
            tokio::time::sleep(delay).await;
            handle.post(task);
        });
    }

    pub async fn query<T: Send + 'static>(
        &self,
        task: impl FnOnce(&mut Session) -> T + Send + 'static,
    ) -> Option<T> {
        let (answer, answered) = oneshot::channel();
        self.post(|session| drop(answer.send(task(session))));
        answered.await.ok()
    }
}

impl Session {
    pub fn new(
        node: Arc<Node>,
        seat: Seat,
        urge_heartbeat: Arc<Notify>,
    ) -> (Self, mpsc::UnboundedReceiver<Task>) {
        let (sender, tasks) = mpsc::unbounded_channel();
        node.unsaved_use.lock().begin_session();
        let session = Self {
            roster: Roster::new(node.single_machine),
            cpu: cpu::State::new(node.spec.cpus, &node.tenants),
            node,
            seat,
            handle: Handle(sender),
            fence: Fence::default(),
            urge_heartbeat,
            expired: false,
            members_version: 0,
            counters: Default::default(),
            past_totals: Default::default(),
            jobs: Default::default(),
            ended_jobs: Default::default(),
            kept_fetches: Default::default(),
            unfit: Default::default(),
            threads: Default::default(),
            locations: Default::default(),
            stirred: Default::default(),
            alarms: Default::default(),
            serial: 0,
            links: Default::default(),
            loans: Default::default(),
            mail: Default::default(),
            mail_debts: Default::default(),
            moves: Default::default(),
            output: Default::default(),
            peaks: Default::default(),
            pings: Default::default(),
            quota: Default::default(),
            restores: Default::default(),
            saves: Default::default(),
            shedding: Default::default(),
            sync: Default::default(),
            upkeep: Upkeep::new(Instant::now()),
            warden: Default::default(),
            overhead: Default::default(),
            file_caches: Default::default(),
        };
        (session, tasks)
    }

    /// Returns when the session has expired.
    pub async fn run(mut self, mut tasks: mpsc::UnboundedReceiver<Task>) {
        let mut batch = Vec::new();
        let mut timer = std::pin::pin!(tokio::time::sleep(Duration::ZERO));
        while !self.expired {
            if let Some(until) = self.mail.vigil.until() {
                let began = Instant::now();
                while tasks.is_empty() && Instant::now() < until {
                    tokio::task::yield_now().await;
                }
                self.mail.vigil.spend(began.elapsed());
            }
            tokio::select! {
                biased;
                _ = tasks.recv_many(&mut batch, usize::MAX) => {
                    batch.drain(..).for_each(|task| task(&mut self));
                }
                () = &mut timer => {}
            }
            let wake = self.follow_through();
            if timer.is_elapsed() || timer.deadline() != wake.into() {
                timer.as_mut().reset(wake.into());
            }
        }
    }

    /// Returns when it must next be called, if no task comes first.
    fn follow_through(&mut self) -> Instant {
        let now = Instant::now();
        let fence_due = self.enforce_fence(now);
        self.watch_workers(now);
        self.tend_links(now);
        while let Some(&(when, key)) = self.alarms.first()
            && when <= now
        {
            self.alarms.pop_first();
            self.stirred.insert(key);
        }
        loop {
            while let Some(key) = self.stirred.pop_first() {
                self.advance(key, now);
                self.recount_state(key);
            }
            self.dispatch_moves();
            self.start_saves();
            if self.stirred.is_empty() {
                break;
            }
        }
        self.send_appends(now);
        self.start_restores();
        self.send_output();
        self.send_lookups();
        self.send_sync();
        let memory_due = self.account_memory(now);
        self.govern(now);
        let due = fence_due.min(memory_due).min(self.cpu.next_step);
        self.alarms.first().map_or(due, |alarm| alarm.0.min(due))
    }

    pub fn stir(&mut self, key: ThreadKey) {
        self.stirred.insert(key);
    }

    /// Stirs the thread at `when`, or earlier if it has already asked for that.
    pub fn stir_at(&mut self, key: ThreadKey, when: Instant) {
        let Some(thread) = self.threads.get_mut(&key) else { return };
        if let Some(set) = thread.alarm {
            if set <= when && self.alarms.contains(&(set, key)) {
                return;
            }
            self.alarms.remove(&(set, key));
        }
        thread.alarm = Some(when);
        self.alarms.insert((when, key));
    }

    pub fn cancel_alarm(&mut self, key: ThreadKey, alarm: Option<Instant>) {
        if let Some(when) = alarm {
            self.alarms.remove(&(when, key));
        }
    }

    /// A number that this session has not used before.
    pub fn serial(&mut self) -> u64 {
        self.serial += 1;
        self.serial
    }

    /// The thread, which the caller knows to be here.
    pub fn thread(&mut self, key: ThreadKey) -> &mut Resident {
        self.threads.get_mut(&key).expect("the thread is resident")
    }

    /// The job, which is hosted for as long as any of its threads is resident.
    pub fn hosted(&mut self, job: JobId) -> &mut Hosted {
        self.jobs.get_mut(&job).expect("the job is hosted")
    }

    pub fn notify(&self, node: NodeId, notice: &Notice) {
        if let Some(member) = self.roster.live(node) {
            self.node.endpoint.send(&member.spec.contact(), notice);
        }
    }
}

impl Drop for Session {
    fn drop(&mut self) {
        self.threads.values().for_each(|thread| thread.copy.tracker.lock().close());
    }
}
