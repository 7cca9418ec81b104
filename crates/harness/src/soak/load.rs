//! A soak's jobs: a borrower and a spawner that last throughout, and in each cycle a spike and some
//! short jobs. Every one must end with the right answer.

use crate::places;
use anyhow::{Context, Result, ensure};
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant, SystemTime};
use tidewater_address::home_class;
use tidewater_client::{Client, Launch};
use tidewater_local::build;
use tidewater_model::api::{JobInfo, JobState, TenantChange};
use tidewater_model::{JobId, MIN_EXTENT_BYTES};

const BORROWER_RANKS: u64 = 256;
const SPIKE_RANKS: u64 = 256;
const SPIKE_S: u64 = 12;
const SPAWNER_RANKS: u64 = 4;
const CHECKPOINT_EVERY: Duration = Duration::from_secs(10);
/// How long past its due time a job may take, with every fault healed.
const PATIENCE: Duration = Duration::from_secs(120);

pub struct Load<'a> {
    client: &'a Client,
    swarm: PathBuf,
    tree: PathBuf,
    /// The jobs to check at the end, each with a line that it must print.
    started: Vec<(JobId, String)>,
    spawner: Spawner,
}

/// What the spawning job has said so far.
#[derive(Default)]
struct Spawner {
    job: JobId,
    offset: u64,
    births: u64,
    /// By the second of a cycle.
    address_bytes: BTreeMap<u64, u64>,
    silent_s: u64,
}

impl<'a> Load<'a> {
    pub fn start(client: &'a Client, seconds: u64) -> Result<Self> {
        let program = |dir, name| build::binary(&places::repository().join(dir), name);
        let swarm = program("scenarios/programs", "swarm")?;
        let (tree, nursery) =
            (program("tests/programs", "tree")?, program("tests/programs", "nursery")?);
        for (name, weight) in [("borrower", 2.0), ("owner", 6.0), ("spawner", 2.0), ("brief", 2.0)]
        {
            client.add_tenant(name, &TenantChange { weight: Some(weight), ..<_>::default() })?;
        }
        let mut load = Self { client, swarm, tree, started: Vec::new(), spawner: <_>::default() };
        load.swarm("borrower", BORROWER_RANKS, seconds)?;
        let until_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs() + seconds;
        load.spawner.job = load.submit("spawner", &nursery, SPAWNER_RANKS, &until_s.to_string())?;
        Ok(load)
    }

    /// Does what is due in this second of a cycle.
    pub fn play(&mut self, second: u64) -> Result<()> {
        if second == 0 {
            self.swarm("owner", SPIKE_RANKS, SPIKE_S)?;
        } else if second % 15 == 2 {
            let job = self.submit("brief", &self.tree, 2, "3 3")?;
            self.started.push((job, "rank 1 counted 40".into()));
        }
        self.spawner.address_bytes.insert(second, self.client.job(self.spawner.job)?.address_bytes);
        self.hear_spawner()
    }

    /// The most addresses that the spawner has had reserved within the last cycle.
    pub fn address_bytes(&self) -> u64 {
        self.spawner.address_bytes.values().copied().max().unwrap_or(0)
    }

    /// Checks every answer, and says how much was done.
    pub fn finish(self) -> Result<String> {
        self.await_addresses()?;
        self.client.cancel(self.spawner.job)?;
        let mut moves = 0;
        for (job, line) in &self.started {
            let info = self.client.wait_for(job, PATIENCE)?;
            ensure!(info.state == JobState::Succeeded, "a job did not succeed: {info:?}");
            let output = String::from_utf8(self.client.output(job)?.stdout)?;
            ensure!(output.lines().any(|it| it == line), "job {job} never printed `{line}`");
            moves += info.moves;
        }
        let (jobs, births) = (self.started.len(), self.spawner.births);
        Ok(format!("{jobs} jobs gave right answers, through {moves} moves; {births} spawns."))
    }

    /// The spawner stops spawning as the soak ends, and must then be left with its ranks' addresses alone.
    fn await_addresses(&self) -> Result<()> {
        let began = Instant::now();
        let homes_bytes = SPAWNER_RANKS * home_class(MIN_EXTENT_BYTES, SPAWNER_RANKS);
        loop {
            let JobInfo { address_bytes, threads, .. } = self.client.job(self.spawner.job)?;
            if address_bytes == homes_bytes {
                return Ok(());
            }
            ensure!(
                began.elapsed() < PATIENCE,
                "addresses have leaked: the spawner began with {homes_bytes} bytes, and is left \
                 with {address_bytes} for {threads} threads"
            );
            std::thread::sleep(Duration::from_secs(1));
        }
    }

    fn hear_spawner(&mut self) -> Result<()> {
        let spawner = &mut self.spawner;
        let page = self.client.log(spawner.job, spawner.offset, Duration::ZERO)?;
        spawner.silent_s = if page.records.is_empty() { spawner.silent_s + 1 } else { 0 };
        ensure!(
            !page.ended && spawner.silent_s < PATIENCE.as_secs(),
            "the spawner has stopped: {:?}",
            self.client.job(spawner.job)?
        );
        spawner.offset = page.next_offset;
        for record in page.records {
            for line in String::from_utf8_lossy(&record.bytes).lines() {
                if let Some(births) = line.strip_prefix("born ") {
                    spawner.births += births.parse::<u64>()?;
                }
            }
        }
        Ok(())
    }

    fn swarm(&mut self, tenant: &str, ranks: u64, seconds: u64) -> Result<()> {
        let now_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs();
        let args = format!("--seed {now_s} --from {now_s} --period 1 --rounds {seconds}");
        let mut native = Command::new(&self.swarm);
        let native =
            native.args(args.split(' ')).args(["--native", &ranks.to_string()]).output()?;
        let answer = String::from_utf8(native.stdout)?.lines().next().map(String::from);
        let answer = answer.context("swarm gave no answer natively")?;
        self.started.push((self.submit(tenant, &self.swarm, ranks, &args)?, answer));
        Ok(())
    }

    fn submit(&self, tenant: &str, program: &Path, ranks: u64, args: &str) -> Result<JobId> {
        let launch = Launch {
            args: args.split_whitespace().map(String::from).collect(),
            ranks,
            tenant: Some(tenant.into()),
            checkpoint_every: Some(CHECKPOINT_EVERY),
            ..Launch::new(program)
        };
        Ok(self.client.start(&launch)?.id)
    }
}
