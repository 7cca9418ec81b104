//! What the planner has been told, and what it has placed but not yet seen reported.
//!
//! Invariant: only nodes that hold a lease are here, and only loads of jobs that are running.

use super::account::Account;
use super::crowd::Crowd;
use super::level::Leveller;
use super::lockstep::Appetite;
use super::pace::Stragglers;
use super::patience::Patience;
use super::pressure::Pressure;
use super::retreat::Retreat;
use super::roam::Roaming;
use super::survey::MOST_THREADS_OF_A_JOB;
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::{CpuNeed, JobId, Member, NodeId, NodeSpec, SessionId, TenantId};
use tidewater_protocol::wire::control::{JobLoad, Report};

/// A thread just placed is taken to be busy for this long, whatever its node says.
const PRESUMED_BUSY: Duration = Duration::from_millis(600);
/// A placed thread that no report has shown for this long has come and gone.
const BOOKING_LIFE: Duration = Duration::from_secs(2);
/// Placements this close together share a booking, which bounds their number.
const BOOKING_GRAIN: Duration = Duration::from_millis(100);
/// The shortest time over which a rate of CPU use means anything.
const SHORTEST_MEASUREMENT: Duration = Duration::from_millis(150);
/// A node with threads reports several times in this time.
const SILENCE: Duration = Duration::from_millis(700);
/// A tenant dozes if less than this part of its threads has been runnable, averaged over this time.
const DOZING: f64 = 0.25;
const HABIT_S: f64 = 1.5;
/// A job may still be filling its memory at this age.
const FILLING: Duration = Duration::from_secs(30);
/// The rest of it may still be waiting for threads that got their memory this long ago.
const CATCHING_UP: Duration = Duration::from_secs(3);
/// More new threads than this on one node are presumed busy whoever they belong to.
const A_FEW_THREADS: u64 = 8;

#[derive(Debug, Default)]
pub struct Books {
    pub nodes: BTreeMap<NodeId, NodeBook>,
    pub tenants: BTreeMap<TenantId, TenantBook>,
    pub jobs: BTreeMap<JobId, JobBook>,
    pub crowd: Crowd,
    /// When a node was last lost, or much of the cluster was silent.
    pub disturbed_at: Option<Duration>,
    /// CPU seconds that contenders have lacked between them, and that are yet to be shared out.
    pub lacking_s: f64,
    /// Numbers the names of machines and racks, in the order first seen.
    places: BTreeMap<String, u32>,
}

#[derive(Debug)]
pub struct NodeBook {
    session: SessionId,
    pub spec: NodeSpec,
    pub draining: bool,
    pub machine: u32,
    pub rack: u32,
    pub used_bytes: u64,
    pub wanted_bytes: u64,
    pub loads: BTreeMap<JobId, Load>,
    pub meters: BTreeMap<TenantId, Meter>,
    reported_at: Option<Duration>,
    /// How often room has been ordered made here since the node last had enough.
    pub reliefs: usize,
    /// Since when it has not had enough.
    pub wanting_since: Option<Duration>,
    /// Since when most of it has been idle.
    pub dry_since: Option<Duration>,
}

/// One tenant's use of one node's CPUs.
#[derive(Debug)]
pub struct Meter {
    total: Duration,
    /// When `cpus` was last worked out, and the total then.
    mark: (Duration, Duration),
    pub cpus: f64,
}

/// One job on one node.
#[derive(Debug, Default)]
pub struct Load {
    pub reported: JobLoad,
    /// As reported, or its part of the job's pooled backlog.
    pub runnable: f64,
    bookings: VecDeque<Booking>,
}

#[derive(Debug)]
struct Booking {
    at: Duration,
    threads: u64,
    unseen: u64,
    thread_bytes: u64,
}

#[derive(Debug, Default)]
pub struct TenantBook {
    pub name: String,
    pub weight: f64,
    pub max_threads: Option<u64>,
    pub account: Account,
    pub retreat: Retreat,
    pub patience: Patience,
    pub pressure: Pressure,
    pub stragglers: Stragglers,
    pub leveller: Leveller,
    pub roaming: Roaming,
    /// Its last job was over before it was established.
    pub is_fleeting: bool,
    /// The CPU time that it has used since it last had no job.
    pub used: Duration,
    /// The part of its threads that has lately been runnable, if any have been seen.
    busy: Option<f64>,
}

#[derive(Debug)]
pub struct JobBook {
    pub tenant: TenantId,
    pub need: CpuNeed,
    pub birth_bytes: u64,
    /// Those that no node has reported yet count too, or a large job would begin as a small one.
    pub threads: u64,
    pub appetite: Appetite,
    /// The mean size of its threads, when any were last seen.
    pub thread_bytes: u64,
    pub placed_at: Option<Duration>,
    pub pinned_until: Duration,
    /// It is new, and some of its threads may be waiting for memory, and the rest for them.
    pub cramped_until: Duration,
}

impl Books {
    /// Returns whether the node's session ended, and with it all that was known of its load.
    pub fn set_member(&mut self, member: &Member) -> bool {
        let ended = self.nodes.get(&member.id).is_some_and(|n| Some(n.session) != member.session);
        if ended {
            self.nodes.remove(&member.id);
        }
        if let Some(session) = member.session {
            let (machine, rack) = (self.place(&member.spec.machine), self.place(&member.spec.rack));
            let node = self.nodes.entry(member.id).or_insert_with(|| NodeBook {
                session,
                spec: member.spec.clone(),
                draining: false,
                machine,
                rack,
                used_bytes: 0,
                wanted_bytes: 0,
                loads: BTreeMap::new(),
                meters: BTreeMap::new(),
                reported_at: None,
                reliefs: 0,
                wanting_since: None,
                dry_since: None,
            });
            node.draining = member.draining;
        }
        ended
    }

    fn place(&mut self, name: &str) -> u32 {
        let next = self.places.len() as u32;
        *self.places.entry(name.to_owned()).or_insert(next)
    }

    pub fn remove_job(&mut self, now: Duration, job: JobId) {
        self.crowd.forget(job);
        if let Some(job) = self.jobs.remove(&job)
            && let Some(tenant) = self.tenants.get_mut(&job.tenant)
        {
            tenant.is_fleeting = !job.is_established(now);
            if self.jobs.values().all(|other| other.tenant != job.tenant) {
                tenant.used = Duration::ZERO;
            }
        }
        for node in self.nodes.values_mut() {
            node.loads.remove(&job);
        }
    }

    pub fn report(&mut self, now: Duration, node: NodeId, report: &Report) {
        let Some(node) = self.nodes.get_mut(&node) else { return };
        node.used_bytes = report.memory_bytes;
        node.wanted_bytes = report.memory_wanted_bytes;

        let mut before = std::mem::take(&mut node.loads);
        for reported in report.jobs.iter().filter(|load| self.jobs.contains_key(&load.job)) {
            let mut load = before.remove(&reported.job).unwrap_or_default();
            let was = load.reported.runnable;
            load.update(reported);
            let tenant = self.tenants.get_mut(&self.jobs[&reported.job].tenant);
            // Threads in lockstep are taken to want CPU whether or not they are waiting.
            if let Some(tenant) = tenant.filter(|it| !it.account.temper.is_coupled(now)) {
                let turned_at = now.saturating_sub(reported.turned_ago);
                tenant.account.debt.tally.backdate(turned_at, now, load.reported.runnable - was);
            }
            node.loads.insert(reported.job, load);
        }
        for (job, mut load) in before {
            load.update(&JobLoad { job, ..JobLoad::default() });
            node.loads.insert(job, load);
        }

        for job in node.loads.keys().filter(|_| node.wanted_bytes > 0) {
            if let Some(job) = self.jobs.get_mut(job).filter(|job| !job.is_older_than(now, FILLING))
            {
                job.cramped_until = now + CATCHING_UP;
            }
        }

        for &(tenant, total) in &report.cpu_used {
            // The first report may hold hours of use from before this planner's time.
            let start = if node.reported_at.is_some() { Duration::ZERO } else { total };
            let meter = node.meters.entry(tenant).or_insert(Meter {
                total: start,
                mark: (now, total),
                cpus: 0.0,
            });
            let used = meter.read(now, total);
            if let Some(tenant) = self.tenants.get_mut(&tenant) {
                tenant.used += used;
                tenant.account.debt.tally.add_use(node.reported_at.unwrap_or(now)..now, used);
            }
        }
        node.reported_at = Some(now);
    }

    /// Counts threads as being on a node until its reports show them.
    pub fn book(&mut self, now: Duration, job: JobId, node: NodeId, threads: u64, bytes_each: u64) {
        let (Some(book), Some(node)) = (self.jobs.get_mut(&job), self.nodes.get_mut(&node)) else {
            return;
        };
        book.placed_at.get_or_insert(now);
        let bookings = &mut node.loads.entry(job).or_default().bookings;
        match bookings.back_mut() {
            Some(last) if now < last.at + BOOKING_GRAIN && last.thread_bytes == bytes_each => {
                last.threads += threads;
                last.unseen += threads;
            }
            _ => bookings.push_back(Booking {
                at: now,
                threads,
                unseen: threads,
                thread_bytes: bytes_each,
            }),
        }
    }

    /// Notes how busy each tenant's threads have been.
    pub fn learn_habits(&mut self, elapsed: Duration) {
        let mut totals: BTreeMap<TenantId, (f64, u64, bool)> = BTreeMap::new();
        for (job, load) in self.nodes.values().flat_map(|node| &node.loads) {
            let job = &self.jobs[job];
            let (runnable, threads, inherited) = totals.entry(job.tenant).or_default();
            *runnable += load.reported.runnable;
            *threads += load.reported.threads;
            *inherited |= job.placed_at.is_none();
        }
        let blend = 1.0 - (-elapsed.as_secs_f64() / HABIT_S).exp();
        for (tenant, (runnable, threads, inherited)) in totals {
            if let Some(book) = self.tenants.get_mut(&tenant).filter(|_| threads > 0) {
                let seen = runnable / threads as f64;
                let before = book.busy.unwrap_or(if inherited { seen } else { 1.0 });
                book.busy = Some(before + blend * (seen - before));
            }
        }
    }

    pub fn anyone_is_shrunk(&self) -> bool {
        self.tenants.values().any(|book| book.patience.is_shrunk())
    }

    pub fn anyone_is_yielding(&self) -> bool {
        self.tenants.values().any(|book| book.patience.is_yielding())
    }

    pub fn is_dozing(&self, tenant: TenantId) -> bool {
        self.tenants.get(&tenant).and_then(|tenant| tenant.busy).is_some_and(|busy| busy < DOZING)
    }

    /// How many of a load's threads to plan for. Presuming a dozing tenant's every new thread busy
    /// would skew all its neighbours' weights, and its own let it have its share if it does wake.
    pub fn likely_demand(&self, now: Duration, job: JobId, load: &Load) -> f64 {
        // Or the borrower that is in its way would seem free to stay.
        if now < self.jobs[&job].cramped_until {
            return load.threads() as f64;
        }
        let busy = self.tenants.get(&self.jobs[&job].tenant).and_then(|tenant| tenant.busy);
        match busy.filter(|busy| *busy < DOZING && load.threads() <= A_FEW_THREADS) {
            Some(busy) => load.reported.runnable + busy * load.unseen() as f64,
            None => load.demand(now),
        }
    }

    /// Drops old bookings and empty loads, and notes how many threads each job has, and how large.
    pub fn tidy(&mut self, now: Duration) {
        let mut totals: BTreeMap<JobId, (u64, u64, u64)> = BTreeMap::new();
        for node in self.nodes.values_mut() {
            node.loads.retain(|&job, load| {
                load.bookings.retain(|booking| now < booking.at + BOOKING_LIFE);
                let (threads, seen, bytes) = totals.entry(job).or_default();
                *threads += load.threads();
                *seen += load.reported.threads;
                *bytes += load.reported.memory_bytes;
                load.reported.threads > 0 || !load.bookings.is_empty()
            });
        }
        for (job, (threads, seen, bytes)) in totals {
            if let Some(job) = self.jobs.get_mut(&job).filter(|_| threads > 0) {
                job.threads = threads;
                job.thread_bytes = bytes.checked_div(seen).unwrap_or(job.thread_bytes);
            }
        }
    }
}

impl NodeBook {
    pub fn has_reported(&self) -> bool {
        self.reported_at.is_some()
    }

    /// Whether it has threads and has stopped reporting, so that they are probably lost.
    pub fn is_silent(&self, now: Duration) -> bool {
        self.loads.values().any(|load| load.reported.threads > 0)
            && self.reported_at.is_some_and(|at| now > at + SILENCE)
    }

    /// Whether one more of the job's threads fits.
    pub fn has_room(&self, job: JobId, bytes: u64) -> bool {
        self.free_bytes() >= bytes && self.threads_left(job) > 0
    }

    pub fn threads_left(&self, job: JobId) -> u64 {
        MOST_THREADS_OF_A_JOB.saturating_sub(self.loads.get(&job).map_or(0, Load::threads))
    }

    pub fn free_bytes(&self) -> u64 {
        let bookings = self.loads.values().flat_map(|load| &load.bookings);
        let booked: u64 = bookings.map(|booking| booking.unseen * booking.thread_bytes).sum();
        self.spec.memory_bytes.saturating_sub(self.used_bytes + self.wanted_bytes + booked)
    }
}

impl Meter {
    /// Returns the use since the last reading.
    fn read(&mut self, now: Duration, total: Duration) -> Duration {
        let used = total.saturating_sub(self.total);
        self.total = self.total.max(total);
        let (then, total_then) = self.mark;
        if now >= then + SHORTEST_MEASUREMENT {
            self.cpus = total.saturating_sub(total_then).div_duration_f64(now - then);
            self.mark = (now, total);
        }
        used
    }
}

impl Load {
    fn update(&mut self, reported: &JobLoad) {
        let mut arrived = reported.threads.saturating_sub(self.reported.threads);
        for booking in &mut self.bookings {
            let seen = arrived.min(booking.unseen);
            booking.unseen -= seen;
            arrived -= seen;
        }
        self.reported.clone_from(reported);
        // The figure comes from a worker, which may say anything. `max` also turns NaN into zero.
        self.reported.runnable = reported.runnable.max(0.0).min(reported.threads as f64);
        self.runnable = self.reported.runnable;
    }

    fn unseen(&self) -> u64 {
        self.bookings.iter().map(|booking| booking.unseen).sum()
    }

    /// Those here, and those placed here.
    pub fn threads(&self) -> u64 {
        self.reported.threads + self.unseen()
    }

    /// How many of them want a CPU.
    pub fn demand(&self, now: Duration) -> f64 {
        let fresh = self.bookings.iter().filter(|booking| now < booking.at + PRESUMED_BUSY);
        let presumed = fresh.map(|booking| booking.threads).sum::<u64>().min(self.threads());
        (self.runnable + self.unseen() as f64).max(presumed as f64)
    }

    /// The part of those here that are runnable.
    pub fn busy(&self) -> f64 {
        self.runnable / self.reported.threads.max(1) as f64
    }

    /// The mean size of those here.
    pub fn thread_bytes(&self) -> u64 {
        self.reported.memory_bytes.div_ceil(self.reported.threads.max(1))
    }
}

impl JobBook {
    pub fn is_pinned(&self, now: Duration) -> bool {
        now < self.pinned_until
    }

    /// Whether it has run for long enough that it will probably go on running. A job that was
    /// placed by an earlier planner has.
    pub fn is_established(&self, now: Duration) -> bool {
        const YOUTH: Duration = Duration::from_secs(3);
        self.is_older_than(now, YOUTH)
    }

    pub fn is_older_than(&self, now: Duration, age: Duration) -> bool {
        self.placed_at.is_none_or(|at| now >= at + age)
    }
}
