//! Rebuilds the state from the catalog, at the start of a term.

use super::planning::PlannerSlot;
use super::published::Batch;
use super::removal::Tombstone;
use super::rounds::Route;
use super::{FIRST_UPTIME_SAVE, HOUSEKEEPING_EVERY, Node, Settings, State};
use crate::lease_table::LeaseTable;
use crate::records::{FORMAT, History, Key, LastIds, Membership, OLDEST_FORMAT, find};
use anyhow::{Context, ensure};
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Contents;
use tidewater_model::api::{DEFAULT_TENANT, TenantChange};
use tidewater_model::stored::decode;
use tidewater_model::{JobId, ThreadId, ThreadKey};
use tidewater_protocol::cells::Cells;
use tidewater_protocol::entry::Entry;
use tidewater_protocol::leases::Leases;
use tidewater_protocol::lineage::Lineage;
use tidewater_protocol::steady_time::SteadyClock;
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
            let entries = entries.remove(&id).unwrap_or_default();
            state.directory.load_job(id, spec.home_bytes, recoveries, entries)?;
            if let Some(outcome) = job.history.stopping.clone() {
                state.directory.stop_job(id, outcome);
            }
            state.planner.present().add_job(spec);
            let mut ended_ranks = 0;
            for (thread, entry) in state.directory.entries(id) {
                state.planner.present().locate(ThreadKey { job: id, thread }, entry.living_on());
                ended_ranks += u64::from(entry.exited && thread.rank().is_some());
            }
            state.planner.present().inherit_ended_ranks(id, ended_ranks);
            state.published.recoveries.insert(id, recoveries);
        }
        if format < FORMAT {
            state.writes.put(Key::Format, &FORMAT);
        }
        if !records.contains_key(&Key::Format) {
            state.add_tenant(DEFAULT_TENANT, &TenantChange::default())?;
        }
        state.newly_waiting = state.waiting_jobs().into_iter().map(|(_, job)| job).collect();
        state.roster.update(state.published.members.since(0).map(|(_, member)| member));
        state.check_capacity();
        state.expect_absent_nodes();
        state.poke_to_sync.extend(state.sessions.values());
        state.poke_to_heartbeat.extend(state.sessions.values());
        state.absorb_directory();
        Ok(state)
    }

    fn take_back(&mut self, key: Key, value: &[u8], entries: &mut Entries) -> anyhow::Result<()> {
        match key {
            Key::LastIds => {
                self.last_ids = decode(value)?;
                let mut leases = self.leases.lock();
                *leases = Leases::new(leases.lease(), self.last_ids.session, self.now);
            }
            Key::Disk(node) => self.disks.inherit(node, decode(value)?),
            Key::Format | Key::Cluster | Key::Term(_) => {}
            Key::Uptime => {
                self.uptime = decode(value)?;
                self.uploads.resume_ageing(self.uptime);
            }
            Key::Tenant(id) => self.install_tenant(id, decode(value)?),
            Key::Node(id) => {
                let Membership { member, lease, version, drains_itself } = decode(value)?;
                if member.forgotten {
                    self.published.members.set(version, member);
                    return Ok(());
                }
                let route = if self.cells.is_leaders(id) { Route::Direct } else { Route::Unknown };
                let mut node = Node { route, hosted: None, ..Node::new(member, lease, self.now) };
                node.drain.is_its_own = drains_itself;
                if let Some(seat) = node.seat() {
                    self.leases.lock().inherit(seat, node.lease);
                    self.ledger.inherit(seat.session, node.member.spec.memory_bytes);
                    self.gauges.inherit(seat.session);
                    self.directory.open_session(seat);
                    self.sessions.insert(seat.session, id);
                }
                self.planner.present().set_member(&node.member);
                self.published.members.set(version, node.member.clone());
                self.leases.set_member(&node.member, node.lease);
                self.node_names.insert(node.member.spec.name.clone(), id);
                self.nodes.insert(id, node);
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
            Key::Upload(owner, digest) => self.uploads.insert(owner, digest, decode(value)?),
            Key::LeaseBound(id) => self.ledger.inherit_bound(id, decode(value)?),
            Key::Tombstone(id) => _ = self.tombstones.insert(id, Tombstone::new(decode(value)?)),
            Key::Stores(id) => self.stores.inherit(id, decode(value)?),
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
        let last_ids = LastIds::default();
        Self {
            now,
            lineage: Arc::new(lineage),
            uptime: Duration::ZERO,
            ticked_at: now,
            led_since: now,
            next_uptime_save: now + FIRST_UPTIME_SAVE,
            keep_ended_jobs: settings.keep_ended_jobs,
            forget_after: settings.forget_after,
            wall_clocks: Default::default(),
            steady_clock: SteadyClock::starting(term, now),
            next_clock_count: now,
            address: settings.address.clone(),
            cells: Cells::new(settings.cell_nodes),
            directory: Default::default(),
            leases: Arc::new(LeaseTable::new(Leases::new(settings.lease, last_ids.session, now))),
            ledger: Default::default(),
            memory: Default::default(),
            planner: PlannerSlot::new(Planner::new(now, term << 32)),
            last_ids,
            tenants: Default::default(),
            tokens: Default::default(),
            nodes: Default::default(),
            node_names: Default::default(),
            roster: Default::default(),
            sessions: Default::default(),
            shunned: Default::default(),
            is_any_cut_off: false,
            jobs: Default::default(),
            uploads: Default::default(),
            lost: Default::default(),
            garbage: Default::default(),
            read_backs: Default::default(),
            stopping: Default::default(),
            held_successes: Default::default(),
            footprints: Default::default(),
            disks: Default::default(),
            stores: Default::default(),
            listings: Default::default(),
            repairs: Default::default(),
            volumes: Default::default(),
            volume_upkeep: Default::default(),
            job_keys: Default::default(),
            tombstones: Default::default(),
            queue: Default::default(),
            dependencies: Default::default(),
            ended_tasks: Vec::new(),
            accounts: Default::default(),
            gauges: Default::default(),
            gather_until: now,
            newly_waiting: Default::default(),
            backlog: Default::default(),
            next_plan: now,
            lags: Default::default(),
            stalls: Default::default(),
            setbacks: Default::default(),
            next_capacity_check: now,
            next_reachability_check: now,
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
