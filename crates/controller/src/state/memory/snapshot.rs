//! Puts together who has memory and who waits for it, from the nodes' reports, the directory and the ledger.

use crate::state::{Node, State};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::{JobId, TenantId, ThreadKey};
use tidewater_protocol::entry::Entry;
use tidewater_protocol::ledger::WORKER_BYTES;
use tidewater_protocol::reservation::{Class, Usage};
use tidewater_protocol::wire::control::JobLoad;
use tidewater_scheduler::memory::{self, Group, Snapshot, SuspendedThread};

/// One plan resumes no more of a job's threads. It is more than a coupled job can have.
const MOST_RESUMED: usize = 1024;
/// Peaks count as free for this long, which a checkpoint should take. One that lasts longer is in a replay.
const PEAKS_RELEASED_WITHIN: Duration = Duration::from_secs(3);
/// Threads that want no more than this many CPUs together are idle.
const IDLE_CPUS: f64 = 0.05;

impl State {
    /// `None` if nothing waits for memory, or if a new leader does not yet know who has it.
    pub(super) fn take_snapshot(&mut self) -> Option<Snapshot> {
        let is_short = self.members.nodes().any(|node| !node.report().memory.shortages.is_empty())
            || self.ledger.waiting_submissions().next().is_some();
        let short_since = is_short.then(|| self.memory.short_since.unwrap_or(self.now));
        self.memory.short_since = short_since;
        let on_disk = self.directory.jobs_with_suspended_threads();
        let unhoused = self.directory.jobs_with_unhoused_threads();
        let unhoused = Vec::from_iter(unhoused.filter(|&it| !self.is_held_on_disk(it)));
        let on_disk =
            Vec::from_iter(on_disk.filter(|&it| self.may_run_on(it) && !self.is_held_on_disk(it)));
        let mut unplaced = self.waiting_jobs();
        unplaced.retain(|(_, job)| self.jobs[job].lacks_room && !self.is_held_on_disk(*job));
        let is_stranded = self.members.nodes().any(|node| node.strands_threads(self.now));
        if !is_short
            && !is_stranded
            && on_disk.is_empty()
            && unhoused.is_empty()
            && unplaced.is_empty()
            || !self.ledger.have_all_reported()
            || self.members.is_gathering(self.now)
        {
            return None;
        }

        let usage = self.ledger.usage(None);
        let are_peaks_going = short_since.is_some_and(|it| self.now < it + PEAKS_RELEASED_WITHIN);
        let releasable_bytes =
            usage[Class::Spare].bytes + u64::from(are_peaks_going) * usage[Class::Peak].bytes;
        let pool_bytes = self.ledger.pool_bytes();
        let mut snapshot = Snapshot {
            now_s: self.uptime.as_secs_f64(),
            pool_bytes,
            free_bytes: (pool_bytes + releasable_bytes) as i64 - self.ledger.taken_bytes() as i64,
            is_any_away: self.members.is_any_cut_off()
                || self.members.nodes().any(|it| it.member().is_away()),
            ..Snapshot::default()
        };
        let mut quota_bytes = BTreeMap::new();
        for node in self.members.nodes().filter(|node| node.member().session.is_some()) {
            self.add_node(&mut snapshot, node, &mut quota_bytes);
            snapshot.free_bytes += self.just_suspended_bytes(node) as i64;
        }
        for (job, tenant, bytes) in self.ledger.waiting_submissions() {
            snapshot
                .jobs
                .insert(job, memory::Job { unborn_bytes: bytes, ..self.blank_job(tenant) });
        }
        for (_, id) in unplaced {
            let threads = self.directory.tally(id).map_or(0, |tally| tally.unplaced);
            let bytes = threads * self.jobs[&id].submission.job.birth_bytes;
            let job = self.job_in(&mut snapshot, id);
            (job.unborn_threads, job.unborn_bytes) = (threads, bytes);
            job.may_start_in_part = !self.is_placed_whole(id);
        }
        unhoused.into_iter().for_each(|job| self.job_in(&mut snapshot, job).is_unhoused = true);
        on_disk.into_iter().for_each(|job| self.add_suspended(&mut snapshot, job));
        let strands = Vec::from_iter(
            snapshot.nodes.iter().map(|it| self.members[it.id].strands_threads(self.now)),
        );
        let Snapshot { nodes, jobs, groups, .. } = &mut snapshot;
        for (index, group) in groups.iter().enumerate().filter(|(_, it)| strands[it.node]) {
            jobs.entry(group.job).and_modify(|job| job.stranded.push(index));
        }
        for (&id, job) in jobs
            .iter_mut()
            .filter(|it| it.1.shortages.len() + it.1.suspended.len() + it.1.stranded.len() > 0)
        {
            let is_unfit = |node: &Node| {
                !self.could_run(node, id)
                    || self.is_kept_from(node.id(), id, !job.suspended.is_empty())
                    || node.report().unfit_for.iter().any(|(it, _)| *it == id)
            };
            job.unfit =
                (0..nodes.len()).filter(|&at| is_unfit(&self.members[nodes[at].id])).collect();
        }
        Some(snapshot)
    }

    /// What the ledger still counts on a node for threads that its report shows to have gone to disk. It hears of
    /// that two syncs later, and meanwhile the same request would have others suspended too.
    fn just_suspended_bytes(&self, node: &Node) -> u64 {
        let mut leased = BTreeMap::<JobId, Usage>::new();
        for row in node.seat().into_iter().flat_map(|it| self.ledger.reservations(it.session)) {
            if let Some(job) = row.job {
                leased.entry(job).or_default()[row.class] += row.amount;
            }
        }
        let gone_bytes = |(job, usage): (JobId, Usage)| {
            let tally = self.directory.tally(job);
            let tally = tally.filter(|it| it.suspending + it.suspended + it.resuming > 0)?;
            let birth_bytes = self.jobs.get(&job)?.submission.job.birth_bytes;
            let load = node.report().jobs.iter().find(|load| load.job == job);
            let held_bytes =
                load.map_or(0, |it| it.memory_bytes.saturating_sub(it.threads * birth_bytes));
            let in_transit_bytes = usage[Class::InTransit].bytes;
            let bytes = (usage[Class::Pinned].bytes + in_transit_bytes).saturating_sub(held_bytes);
            // The sync that ends a suspension also says that its memory is in transit.
            Some(if tally.suspending > 0 { bytes } else { bytes.min(in_transit_bytes) })
        };
        if node.reports() == 0 { 0 } else { leased.into_iter().filter_map(gone_bytes).sum() }
    }

    /// Whether a checkpoint of these threads can come. A cut needs every rank.
    pub(super) fn can_be_saved(&self, load: &JobLoad) -> bool {
        load.unsaved_threads == 0 && !self.lacks_a_rank(load.job)
    }

    /// Shortages are workers' words, so each tenant's are believed only as far as `quota_bytes` lasts.
    fn add_node(
        &self,
        snapshot: &mut Snapshot,
        node: &Node,
        quota_bytes: &mut BTreeMap<TenantId, u64>,
    ) {
        let (id, memory_bytes, at) =
            (node.id(), node.member().spec.memory_bytes, snapshot.nodes.len());
        let is_heard = node.reports() > 0 && !self.memory.ordered.contains_key(&id);
        // A claim keeps to the room that a slow node is making for it, until that node's lease ends.
        let orders = self.memory.ordered.get(&id).copied().unwrap_or_default();
        let is_known = is_heard || orders.suspending_bytes > 0;
        let used_bytes = node.report().memory.used_bytes + orders.resuming_bytes;
        snapshot.nodes.push(memory::Node {
            id,
            memory_bytes,
            free_bytes: memory_bytes as i64 - used_bytes as i64,
            suspending_bytes: orders.suspending_bytes,
            is_open: node.is_usable() && is_known && !self.members.is_unreachable(id),
            has_orders: node.has_orders(),
        });
        snapshot.cpus += f64::from(node.is_usable()) * node.member().spec.cpus;
        // A node's own reserve covers its first workers.
        let loads = || node.report().jobs.iter().filter(|it| it.threads > 0);
        let charged_bytes: u64 =
            node.report().jobs.iter().map(|it| it.memory_bytes + it.mail_room_bytes).sum();
        let overhead_bytes = node.report().memory.used_bytes.saturating_sub(charged_bytes);
        let workers = loads().filter(|it| it.memory_bytes > 0).count() as u64;
        let worker_bytes = (overhead_bytes / workers.max(1)).min(WORKER_BYTES);
        for load in loads().filter(|it| self.is_running(it.job)) {
            // Threads that have yet to start have no worker, and suspending them would free nothing.
            let has_started = load.memory_bytes > 0;
            let each_bytes = u64::from(has_started) * worker_bytes / load.threads;
            self.add_load(snapshot, at, load, each_bytes, is_heard && has_started);
        }
        for &shortage in node.report().memory.shortages.iter().filter(|it| self.is_running(it.job))
        {
            let job = self.job_in(snapshot, shortage.job);
            let left_bytes = quota_bytes.entry(job.tenant).or_insert_with(|| {
                (self.ledger.left(job.tenant) + self.ledger.usage(Some(job.tenant))[Class::Spare])
                    .bytes
            });
            if shortage.has_quota || shortage.bytes <= *left_bytes {
                *left_bytes -= u64::from(!shortage.has_quota) * shortage.bytes;
                job.shortages.push((at, shortage));
            }
        }
    }

    fn add_load(
        &self,
        snapshot: &mut Snapshot,
        node: usize,
        load: &JobLoad,
        worker_bytes: u64,
        is_heard: bool,
    ) {
        let mail_bytes = load.mail_room_bytes / load.threads;
        let can_be_saved = self.can_be_saved(load);
        let suspending_bytes = load.suspending.bytes + load.suspending.threads * mail_bytes;
        snapshot.nodes[node].suspending_bytes +=
            u64::from(can_be_saved) * (suspending_bytes + load.suspending.threads * worker_bytes);
        snapshot.nodes[node].free_bytes -= load.resuming_bytes as i64;
        let mut threads = load.threads - load.suspending.threads;
        let mut bytes = load.memory_bytes + load.mail_room_bytes - suspending_bytes;
        let job = self.job_in(snapshot, load.job);
        job.resident_bytes += bytes + load.resuming_bytes;
        job.worker_bytes += threads * worker_bytes;
        job.may_suspend &= can_be_saved;
        let is_idle = load.activity.runnable < IDLE_CPUS && load.restoring_threads == 0;
        job.is_idle &= is_idle;
        job.runnable += load.activity.runnable;
        job.used_cpus += load.activity.cpus;
        job.is_suspending |= load.suspending.threads > 0;
        if !is_heard {
            return;
        }

        let group = |thread, threads, each_bytes| Group {
            job: load.job,
            node,
            thread,
            threads,
            each_bytes,
            worker_bytes,
            is_idle,
        };
        for large in &load.notable {
            let entry = self.directory.entry(ThreadKey { job: load.job, thread: large.thread });
            if entry.is_some_and(|it| it.suspension_order().is_none() && !it.is_suspended()) {
                snapshot.groups.push(group(Some(large.thread), 1, large.bytes + mail_bytes));
                threads = threads.saturating_sub(1);
                bytes = bytes.saturating_sub(large.bytes + mail_bytes);
            }
        }
        snapshot.groups.extend(bytes.checked_div(threads).map(|each| group(None, threads, each)));
    }

    fn add_suspended(&self, snapshot: &mut Snapshot, id: JobId) {
        let thread = |(id, entry): (_, &Entry)| {
            let at = |node| snapshot.nodes.binary_search_by_key(&node, |it| it.id).ok();
            let holders = entry.restored_from().iter().filter_map(|it| at(it.node)).collect();
            SuspendedThread { id, bytes: entry.on_disk().map_or(0, |it| it.room_bytes), holders }
        };
        let first = Vec::from_iter(self.directory.suspended(id).take(MOST_RESUMED).map(thread));
        let tally = self.directory.tally(id).unwrap_or_default();
        let held_bytes = self.entries_of(id, tally).on_disk_bytes;
        let job = self.job_in(snapshot, id);
        job.suspended_bytes = held_bytes.max(first.iter().map(|thread| thread.bytes).sum());
        job.suspended = first;
    }

    /// The job must be running.
    fn job_in<'a>(&self, snapshot: &'a mut Snapshot, id: JobId) -> &'a mut memory::Job {
        snapshot.jobs.entry(id).or_insert_with(|| memory::Job {
            is_coupled: self.directory.recovers_as_a_whole(id),
            may_suspend: self.may_run_on(id),
            is_idle: true,
            awaits_peers: self.memory.peers.are_awaited_by(id),
            submitted_at_s: self.jobs[&id].submission.submitted_at,
            ..self.blank_job(self.jobs[&id].submission.job.tenant)
        })
    }

    fn blank_job(&self, tenant: TenantId) -> memory::Job {
        let weight = self.tenants.get(&tenant).map_or(1.0, |it| it.weight);
        memory::Job { tenant, weight, submitted_at_s: f64::INFINITY, ..memory::Job::default() }
    }
}
