//! Rebuilds the state from the catalog, at the start of a term.

use super::planning::PlannerSlot;
use super::published::Batch;
use super::{FIRST_UPTIME_SAVE, HOUSEKEEPING_EVERY, Settings, State};
use crate::membership::Membership;
use crate::records::{self, FORMAT, History, Key, LastIds, OLDEST_FORMAT, find};
use anyhow::{Context, ensure};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Contents;
use tidewater_model::api::{DEFAULT_TENANT, TenantChange};
use tidewater_model::stored::decode;
use tidewater_model::{Behaviour, JobId, ThreadId, ThreadKey};
use tidewater_protocol::entry::Entry;
use tidewater_protocol::lineage::Lineage;
use tidewater_scheduler::Planner;

type Entries = BTreeMap<JobId, Vec<(ThreadId, Entry)>>;

impl State {
    /// `now` must be a time at which no earlier leader could still grant a lease.
    pub fn load(
        saved: &Contents,
        term: u64,
        settings: &Settings,
        now: Duration,
    ) -> anyhow::Result<Self> {
        let format = find(saved, Key::Format).unwrap_or(OLDEST_FORMAT);
        ensure!(
            (OLDEST_FORMAT..=FORMAT).contains(&format),
            "its format is {format}, and this release reads {OLDEST_FORMAT} to {FORMAT}; \
             run the release that wrote it"
        );
        let records = saved.iter().map(|(key, value)| Ok((decode(key)?, value.as_slice())));
        let records: BTreeMap<Key, &[u8]> = records.collect::<anyhow::Result<_>>()?;
        let lineage = lineage_in(&records)?;
        let (mut state, mut entries) = (Self::empty(term, lineage, settings, now), Entries::new());
        for (&key, value) in &records {
            state.take_back(key, value, &mut entries).with_context(|| format!("in {key:?}"))?;
        }
        state.rejoin_tasks().context("a task has no array")?;
        Vec::from_iter(state.jobs.keys().copied())
            .into_iter()
            .for_each(|id| state.recount_footprint(id));
        state.refill_queue();
        state.resume_sweeps();
        let has_threads = |history: &History| history.end.is_none() && !history.is_queued;
        for (&id, job) in state.jobs.iter().filter(|(_, job)| has_threads(&job.history)) {
            let (spec, recoveries) = (&job.submission.job, job.history.recoveries);
            let mut entries = entries.remove(&id).unwrap_or_default();
            if spec.behaviour < Behaviour::V4 {
                // Such a job is granted nothing. This is what 0.3.0 had reserved, which its threads would never return.
                entries.iter_mut().for_each(|(_, entry)| entry.storage = Default::default());
            }
            state.directory.load_job(id, spec.home_bytes, recoveries, entries)?;
            if let Some(outcome) = job.history.stopping.clone() {
                state.directory.stop_job(id, outcome);
            }
            state.planner.present().add_job(spec);
            state.thread_times.inherit(now, id, spec.tenant, job.account.times);
            let mut ended_ranks = 0;
            for (thread, entry) in state.directory.entries(id) {
                state.planner.present().locate(ThreadKey { job: id, thread }, entry.living_on());
                ended_ranks += u64::from(entry.exited && thread.rank().is_some());
            }
            state.planner.present().inherit_ended_ranks(id, ended_ranks);
            state.published.recoveries.insert(id, recoveries);
        }
        let threads = state.directory.jobs().flat_map(|(job, _)| {
            state.directory.entries(job).map(move |(thread, _)| ThreadKey { job, thread })
        });
        Vec::from_iter(threads).into_iter().for_each(|key| state.recount_grant(key));
        if format < FORMAT {
            state.writes.put(Key::Format, &FORMAT);
        }
        if !records.contains_key(&Key::Format) {
            state.add_tenant(DEFAULT_TENANT, &TenantChange::default())?;
        }
        state.newly_waiting = state.waiting_jobs().into_iter().map(|(_, job)| job).collect();
        let recorded = state.published.members.since(0).map(|(_, member)| member);
        state.members.finish_inheriting(now, recorded);
        state.check_capacity();
        state.poke_to_sync.extend(state.members.live());
        state.poke_to_heartbeat.extend(state.members.live());
        state.absorb_directory();
        Ok(state)
    }

    fn take_back(&mut self, key: Key, value: &[u8], entries: &mut Entries) -> anyhow::Result<()> {
        match key {
            Key::LastIds => {
                self.last_ids = decode(value)?;
                self.members.inherit_last_session(self.now, self.last_ids.session);
            }
            Key::Disk(node) => self.members.inherit_disk(node, decode(value)?),
            Key::Format | Key::Cluster | Key::Term(_) => {}
            Key::Uptime => {
                self.uptime = decode(value)?;
                self.storage.resume_ageing(self.uptime);
            }
            Key::Tenant(id) => self.install_tenant(id, decode(value)?),
            Key::Node(_) => {
                let record: records::Membership = decode(value)?;
                if let Some(node) = self.members.inherit(self.now, &record) {
                    if let Some(seat) = node.seat() {
                        self.ledger.inherit(seat.session, node.member().spec.memory_bytes);
                        self.gauges.inherit(seat.session);
                        self.directory.open_session(seat);
                    }
                    self.planner.present().set_member(node.member());
                }
                self.published.members.set(record.version, record.member);
            }
            Key::Submission(_) => self.insert_job(decode(value)?),
            Key::History(id) => {
                let job = self.jobs.get_mut(&id).context("the job was never submitted")?;
                job.history = decode(value)?;
                if job.history.end.is_none() {
                    job.history.progress = 0;
                }
            }
            Key::Account(id) => {
                self.jobs.get_mut(&id).context("the job was never submitted")?.account =
                    decode(value)?;
            }
            Key::Tasks(id, page) => {
                let tasks = self.jobs.get_mut(&id).and_then(|job| job.tasks.as_mut());
                tasks.context("the array was never submitted")?.load_page(page, decode(value)?);
            }
            Key::Usage(tenant, at) => {
                self.accounts.usage.entry(tenant).or_default().load(at, decode(value)?)
            }
            Key::Upload(owner, digest) => {
                self.storage.inherit_upload(owner, digest, decode(value)?)
            }
            Key::LeaseBound(id) => self.ledger.inherit_bound(id, decode(value)?),
            Key::Tombstone(id) => self.storage.inherit_tombstone(id, decode(value)?),
            Key::Stores(id) => self.stores.inherit(id, decode(value)?),
            Key::LateFile(id, _) => self.late_files.inherit(id, decode(value)?),
            Key::Volume(_) => self.volumes.load(decode(value)?),
            Key::Publication(id) => _ = self.stores.publications.insert(id, decode(value)?),
            Key::Publisher(id, _) => {
                self.stores.publishers.entry(id).or_default().push(decode(value)?)
            }
            Key::Lags => self.planner.present().inherit_lags(&decode::<Vec<_>>(value)?),
            Key::UsualParts => {
                self.planner.present().inherit_usual_parts(&decode::<Vec<_>>(value)?)
            }
            Key::Thread(key) => {
                entries.entry(key.job).or_default().push((key.thread, decode(value)?));
            }
        }
        Ok(())
    }

    fn empty(term: u64, lineage: Lineage, settings: &Settings, now: Duration) -> Self {
        Self {
            now,
            clock: settings.clock.clone(),
            audits: settings.audits,
            lineage: Arc::new(lineage),
            uptime: Duration::ZERO,
            ticked_at: now,
            led_since: now,
            next_uptime_save: now + FIRST_UPTIME_SAVE,
            keep_ended_jobs: settings.keep_ended_jobs,
            forget_after: settings.forget_after,
            address: settings.address.clone(),
            directory: Default::default(),
            ledger: Default::default(),
            memory: Default::default(),
            planner: PlannerSlot::new(Planner::new(now, term << 32)),
            last_ids: LastIds::default(),
            members: Membership::new(now, term, settings.lease, settings.cell_nodes),
            tenants: Default::default(),
            tokens: Default::default(),
            jobs: Default::default(),
            read_backs: Default::default(),
            stopping: Default::default(),
            held_successes: Default::default(),
            storage: Default::default(),
            stores: Default::default(),
            listings: Default::default(),
            late_files: Default::default(),
            file_work: Default::default(),
            repairs: Default::default(),
            volumes: Default::default(),
            volume_upkeep: Default::default(),
            job_keys: Default::default(),
            queue: Default::default(),
            dependencies: Default::default(),
            ended_tasks: Vec::new(),
            accounts: Default::default(),
            thread_times: Default::default(),
            gauges: Default::default(),
            newly_waiting: Default::default(),
            backlog: Default::default(),
            next_plan: now,
            lags: Default::default(),
            stalls: Default::default(),
            setbacks: Default::default(),
            next_capacity_check: now,
            next_housekeeping: now + HOUSEKEEPING_EVERY,
            decisions: Default::default(),
            writes: Default::default(),
            batch: Batch::numbered(1),
            published: Default::default(),
            poke_to_heartbeat: Default::default(),
            poke_to_sync: Default::default(),
        }
    }
}

fn lineage_in(records: &BTreeMap<Key, &[u8]>) -> anyhow::Result<Lineage> {
    let cluster = decode(records.get(&Key::Cluster).context("it names no cluster")?)?;
    let terms = records.range(Key::Term(0)..=Key::Term(u64::MAX));
    let earlier = terms.map(|(_, last)| decode(last)).collect::<Result<_, _>>()?;
    Ok(Lineage::new(cluster, earlier, rand::random()))
}
