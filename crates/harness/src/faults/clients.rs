//! The tenants: they submit jobs, retry, follow their output, and keep asking for moves and suspensions.

mod batches;

use super::audit::Audit;
use super::calm;
use super::history::{Event, Role, hash_more};
use anyhow::Result;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use std::thread::ScopedJoinHandle;
use std::{collections::BTreeMap, path::PathBuf, thread, time::Duration};
use tidewater_client::{Client, Error, Launch};
use tidewater_model::api::{JobState, Submit, TenantChange};
use tidewater_model::{JobId, Recovery};

/// Each tenant that only spins, with its weight.
pub const SPINNERS: [(&str, f64); 3] = [("light", 1.0), ("middle", 2.0), ("heavy", 3.0)];
const SPINNER_RANKS: u64 = 6;
/// These weigh enough to get all that they want.
pub const TALKERS: [&str; 3] = ["ash", "birch", "cedar"];
pub const TALKER_WEIGHT: f64 = 6.0;
/// Some jobs are over in a moment, and some outlast many faults.
pub const TALKER_STEPS: [u64; 4] = [10, 60, 200, 400];
/// Talkers that stay are numbered from here, clear of their tenant's others.
const FIRST_STAYER: u64 = 1_000_000;
const FIRST_RACER: u64 = 2_000_000;
const GREEDY: &str = "greedy";
const GREEDY_QUOTA: u64 = 8;
const POLL: Duration = Duration::from_millis(200);

/// A job that has not been seen to end.
#[derive(Clone)]
pub struct Job {
    pub role: Role,
    pub ranks: u64,
    /// By rank.
    pub beacons: BTreeMap<u64, u64>,
    /// How many lines each rank has printed, until it is done.
    pub lines: BTreeMap<u64, u64>,
    /// How many more children have been announced than have printed their line.
    unheard_children: i64,
}

impl Job {
    pub fn has_said_all(&self) -> bool {
        let done = self.lines.values().filter(|&&count| count == u64::MAX).count();
        done as u64 == self.ranks && self.unheard_children == 0
    }

    pub fn spinning_tenant(&self) -> Option<&str> {
        if let Role::Spinner { tenant, .. } = &self.role { Some(tenant) } else { None }
    }
}

pub struct Clients<'a> {
    audit: &'a Audit<'a>,
    witness: Submit,
    greedy: Submit,
    /// How the talkers' jobs recover.
    pub recovery: Option<Recovery>,
}

impl<'a> Clients<'a> {
    /// Adds the tenants and uploads the programs, which no fault may then take away.
    pub fn enrol(
        audit: &'a Audit<'a>,
        programs: &[PathBuf; 2],
        weights: impl IntoIterator<Item = (&'static str, f64)>,
        greedy_weight: f64,
    ) -> Result<Self> {
        let client = audit.cluster.client();
        let weighing = |weight| TenantChange { weight: Some(weight), ..<_>::default() };
        for (tenant, weight) in weights {
            client.add_tenant(tenant, &weighing(weight))?;
        }
        let quota = TenantChange { max_threads: Some(GREEDY_QUOTA), ..weighing(greedy_weight) };
        client.add_tenant(GREEDY, &quota)?;
        client.add_tenant(batches::TENANT, &batches::limits())?;
        let [witness, greedy] =
            programs.each_ref().map(|program| client.prepare(&Launch::new(program), &mut |_| ()));
        Ok(Self { audit, witness: witness?, greedy: greedy?, recovery: Some(Recovery::Thread) })
    }

    pub fn spin(&self, tenant: &str, weight: f64) {
        self.spin_as(tenant, SPINNER_RANKS, &Role::Spinner { tenant: tenant.into(), weight });
    }

    pub fn spin_as(&self, tenant: &str, ranks: u64, role: &Role) {
        let submit = Submit {
            args: vec!["spin".into()],
            ranks,
            checkpoint_every_s: Some(5.0),
            ..named(&self.witness, tenant, 0)
        };
        self.run(&submit, role, |_, _| self.audit.is_ending());
    }

    /// One job after another, numbered from `first`, each with one of these numbers of steps.
    pub fn talk(&self, tenant: &str, first: u64, steps: &[u64], mut rng: SmallRng) {
        for nth in (first..).take_while(|_| !self.audit.is_ending()) {
            let steps = steps.choose(&mut rng).expect("there are some");
            let submit = Submit {
                args: vec![self.talking_mode().into(), steps.to_string()],
                recovery: self.recovery,
                ranks: rng.random_range(2..=5),
                checkpoint_every_s: Some(rng.random_range(0.5..8.0)),
                ..named(&self.witness, tenant, nth)
            };
            self.run(&submit, &Role::Talker, |_, _| false);
        }
    }

    /// Talkers that stay once they have joined all their children, until the directory counts none of those as living.
    /// A job's end would hide such a ghost.
    pub fn talk_and_stay(&self, tenant: &str) {
        for nth in (FIRST_STAYER..).take_while(|_| !self.audit.is_ending()) {
            let submit = Submit {
                args: [self.talking_mode(), "60", "stay"].map(String::from).into(),
                recovery: self.recovery,
                ranks: 2,
                checkpoint_every_s: Some(3.0),
                ..named(&self.witness, tenant, nth)
            };
            self.run(&submit, &Role::Talker, |id, job| {
                job.has_said_all() && self.client().job(id).is_ok_and(|it| it.threads == job.ranks)
            });
        }
    }

    /// Ranks of two CPUs. They tell their stories as talkers do, and are moved and suspended like them.
    pub fn race(&self, tenant: &str, mut rng: SmallRng) {
        for nth in (FIRST_RACER..).take_while(|_| !self.audit.is_ending()) {
            let steps = TALKER_STEPS.choose(&mut rng).expect("there are some");
            let submit = Submit {
                args: vec!["race".into(), steps.to_string()],
                cpus: 2,
                checkpoint_every_s: Some(rng.random_range(0.5..8.0)),
                ..named(&self.witness, tenant, nth)
            };
            self.run(&submit, &Role::Talker, |_, _| false);
        }
    }

    fn talking_mode(&self) -> &'static str {
        match self.recovery {
            Some(Recovery::Thread) => "talk",
            Some(Recovery::Job) => "talk-childless",
            None => "talk-in-step",
        }
    }

    /// Jobs that spawn until they are refused, and some that ask for too much from the start.
    pub fn grab(&self, mut rng: SmallRng) {
        for nth in (0..).take_while(|_| !self.audit.is_ending()) {
            let submit = Submit {
                args: vec!["threads".into()],
                ranks: if nth % 4 == 3 { GREEDY_QUOTA + 1 } else { rng.random_range(2..=4) },
                checkpoint_every_s: Some(2.0),
                ..named(&self.greedy, GREEDY, nth)
            };
            let is_sated = |_, job: &Job| job.lines.values().sum::<u64>() >= 2 * job.ranks;
            self.run(&submit, &Role::Greedy { quota: GREEDY_QUOTA }, is_sated);
            thread::sleep(Duration::from_secs(1));
        }
    }

    /// Moves a talker, or one of its ranks, again and again. Many of these requests fail.
    pub fn shuffle(&self, mut rng: SmallRng) {
        let (client, nodes) = (self.client(), self.audit.nodes());
        while !self.audit.is_ending() {
            let jobs = self.audit.jobs.lock().clone();
            let talkers = Vec::from_iter(jobs.iter().filter(|(_, job)| job.role == Role::Talker));
            if let Some(((id, job), to)) = talkers.choose(&mut rng).zip(nodes.choose(&mut rng)) {
                let rank = rng.random_bool(0.8).then(|| vec![rng.random_range(0..job.ranks)]);
                let _ = client.move_threads(id, to, rank);
            }
            thread::sleep(Duration::from_millis(rng.random_range(0..150)));
        }
    }

    /// Suspends one talker after another. Some are resumed before they are on disk, and some outlast faults there.
    pub fn suspend(&self, mut rng: SmallRng) {
        while !self.audit.is_ending() {
            let jobs = self.audit.jobs.lock().clone();
            let talkers = Vec::from_iter(jobs.iter().filter(|(_, job)| job.role == Role::Talker));
            if let Some(&(id, _)) = talkers.choose(&mut rng) {
                self.insist(|client| client.suspend(id));
                thread::sleep(Duration::from_secs_f64(4.0 * rng.random::<f64>().powi(3)));
                self.resume(*id);
            }
            thread::sleep(Duration::from_millis(rng.random_range(0..1000)));
        }
    }

    fn resume(&self, id: JobId) {
        if self.client().job(id).is_ok_and(|info| info.state == JobState::Suspended) {
            self.audit.recorder.note(Event::Suspended { job: id.to_string() });
        }
        self.insist(|client| client.resume(id));
    }

    /// Lets the tenants' last jobs end, with every fault healed, and then takes stock.
    pub fn see_out(&self, tenants: &[ScopedJoinHandle<()>]) -> Result<()> {
        self.audit.wind_down();
        let unfinished =
            || tenants.iter().any(|it| !it.is_finished()).then(|| self.audit.unfinished());
        if calm::wait(self.audit, unfinished)? { self.take_stock() } else { Ok(()) }
    }

    /// Reads everything again, once every job has ended.
    fn take_stock(&self) -> Result<()> {
        let (client, recorder) = (self.audit.cluster.client(), &self.audit.recorder);
        for job in client.jobs()?.into_iter().filter(|job| !(self.audit.is_foreign)(job.id)) {
            let mut outputs = BTreeMap::new();
            client.read_log(job.id, false, |record| {
                let hash = outputs.entry(record.thread).or_default();
                *hash = hash_more(*hash, &record.bytes);
                Ok(())
            })?;
            let outputs = outputs.into_iter().collect();
            recorder.note(Event::Listed { job: job.id.to_string(), key: job.name, outputs });
            for file in client.files(job.id)? {
                let copy = tempfile::NamedTempFile::new()?;
                let fetched = client.download(job.id, &file, copy.path());
                let bytes = std::fs::read(copy)?;
                let words = (0..)
                    .step_by(8)
                    .zip(bytes.as_chunks().0.iter().map(|it| u64::from_le_bytes(*it)));
                let words =
                    fetched.map(|()| words.filter(|(_, word)| *word != 0).take(64).collect());
                recorder.note(Event::Fetched {
                    job: job.id.to_string(),
                    words: words.map_err(|it| it.to_string()),
                });
            }
        }
        for tenant in client.tenants()? {
            let (threads, memory_bytes) = (tenant.threads, tenant.memory_bytes);
            recorder.note(Event::LeftOver { tenant: tenant.name, threads, memory_bytes });
        }
        Ok(())
    }

    /// Submits twice at once, follows the job until it ends or has `served`, and submits again.
    fn run(
        &self,
        submit: &Submit,
        role: &Role,
        served: impl Fn(JobId, &Job) -> bool,
    ) -> Option<()> {
        let id = thread::scope(|scope| {
            let twin = scope.spawn(|| self.submit(submit, role));
            self.submit(submit, role).or(twin.join().expect("submitting does not panic"))
        })?;
        let (beacons, lines, unheard_children) = Default::default();
        let mut job =
            Job { role: role.clone(), ranks: submit.ranks, beacons, lines, unheard_children };
        let (mut offset, mut cancelled) = (0, false);
        loop {
            self.audit.jobs.lock().insert(id, job.clone());
            if !cancelled && served(id, &job) {
                cancelled = self.insist(|client| client.cancel(id))?.is_ok();
            }
            let Ok(page) = self.insist(|client| client.log(id, offset, POLL))? else { break };
            for record in page.records {
                let text = String::from_utf8_lossy(&record.bytes).into_owned();
                job.hear(record.thread, &text);
                let (job, thread) = (id.to_string(), record.thread);
                self.audit.recorder.note(Event::Printed { job, thread, text });
            }
            if page.ended {
                break;
            }
            offset = page.next_offset;
            thread::sleep(POLL / 4);
        }
        let (succeeded, reason) = match self.insist(|client| client.job(id))? {
            Ok(info) if cancelled => (info.state == JobState::Cancelled, info.reason),
            Ok(info) => (info.state == JobState::Succeeded, info.reason),
            Err(error) => (false, Some(error.to_string())),
        };
        self.audit.recorder.note(Event::Ended { job: id.to_string(), succeeded, reason });
        self.audit.jobs.lock().remove(&id);
        self.submit(submit, role).map(drop)
    }

    fn submit(&self, submit: &Submit, role: &Role) -> Option<JobId> {
        let id = self.insist(|client| client.submit(submit))?.ok().map(|info| info.id);
        self.audit.recorder.note(Event::Submitted {
            key: submit.key.clone(),
            role: role.clone(),
            ranks: submit.ranks,
            job: id.map(|id| id.to_string()),
        });
        id
    }

    /// Asks until a controller answers, or the campaign is given up.
    fn insist<T>(&self, ask: impl Fn(&Client) -> Result<T, Error>) -> Option<Result<T, Error>> {
        while !self.audit.is_over() {
            match ask(&self.client()) {
                Err(Error::Unreachable { .. }) => thread::sleep(POLL),
                answer => return Some(answer),
            }
        }
        None
    }

    fn client(&self) -> Client {
        self.audit.cluster.client().with_patience(Duration::ZERO)
    }
}

impl Job {
    fn hear(&mut self, thread: u64, text: &str) {
        let count = |word| text.lines().filter(|line| line.starts_with(word)).count() as i64;
        self.unheard_children += count("spawned ") - count("child ");
        for line in text.lines().filter(|_| thread < self.ranks) {
            let count = self.lines.entry(thread).or_default();
            *count = if line == "done" { u64::MAX } else { count.saturating_add(1) };
            if let Some(Ok(address)) = line.strip_prefix("beacon ").map(str::parse) {
                self.beacons.insert(thread, address);
            }
        }
    }
}

/// The key is the job's name too, so that a second job for it shows in the list.
fn named(program: &Submit, tenant: &str, nth: u64) -> Submit {
    let key = format!("{tenant}-{nth}");
    Submit { name: key.clone(), key, tenant: Some(tenant.into()), ..program.clone() }
}
