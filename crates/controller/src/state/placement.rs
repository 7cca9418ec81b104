//! Finds owners for threads that have none.
//!
//! Every heartbeat waits for the decision before it, so each decision places for only a short time.
//! What is left goes to the [backlog](super::backlog).

use super::State;
use std::iter::successors;
use std::ops::Bound::{Excluded, Unbounded};
use std::time::Duration;
use tidewater_model::api::Decision;
use tidewater_model::units::Size;
use tidewater_model::{Epoch, JobId, NodeId, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::entry::Entry;
use tidewater_scheduler::{Issued, Wait};

/// Enough for a storm. Once they are ten minutes old, fewer are kept.
const DECISIONS_KEPT: usize = 10_000;
const OLD_DECISIONS_KEPT: usize = 1_000;
const OLD_S: f64 = 600.0;
/// One decision goes on placing jobs for this long.
const SLICE: Duration = Duration::from_millis(10);

impl State {
    pub(super) fn place_waiting_threads(&mut self) {
        if self.planner.get().is_none() {
            return;
        }
        self.place_new_jobs();
        if self.members.is_gathering(self.now) || !self.backlog.placing.may_work(self.now) {
            return;
        }
        let began = self.clock.now();
        match self.backlog.sharers() {
            Some(jobs) => self.place_together(&jobs, began),
            None => self.place_one_by_one(began + SLICE),
        }
        self.backlog.placing.charge(self.now, self.clock.now() - began);
    }

    fn place_one_by_one(&mut self, deadline: Duration) {
        while let Some(job) = self.backlog.pop() {
            let began = self.clock.now();
            self.try_to_place(job);
            self.backlog.note_try(self.clock.now() - began);
            if self.clock.now() >= deadline {
                break;
            }
        }
    }

    /// Surveys once for the backlog's next jobs, and places them for as long again.
    fn place_together(&mut self, jobs: &[JobId], began: Duration) {
        // One that has found no room will probably find none now, and takes nobody's CPU.
        let lacks_room = |job| self.jobs.get(&job).is_some_and(|it| it.lacks_room);
        let threads = |job| if lacks_room(job) { 1 } else { self.unplaced_of(job).count() as u64 };
        let expected = jobs.iter().map(|&job| (job, threads(job))).collect();
        self.planner.present().share_a_survey(self.now, expected);
        let deadline = self.clock.now() + SLICE.max(self.clock.now() - began);
        for _ in jobs {
            self.backlog.pop().into_iter().for_each(|job| self.try_to_place(job));
            if self.clock.now() >= deadline {
                break;
            }
        }
        self.planner.present().stop_sharing();
    }

    fn unplaced_of(&self, job: JobId) -> impl Iterator<Item = ThreadKey> {
        let key = |thread| ThreadKey { job, thread: ThreadId(thread) };
        self.directory.unplaced().range(key(0)..=key(u64::MAX)).copied()
    }

    /// Places the threads that this decision has left without a node, as far as there is time.
    /// A job that is waiting already is left to the backlog.
    fn place_new_jobs(&mut self) {
        let mut deadline = None;
        while !self.members.is_gathering(self.now)
            && let Some(id) = self.newly_waiting.pop_first()
        {
            let Some(job) = self.jobs.get_mut(&id).filter(|it| it.unplaceable.is_none()) else {
                continue;
            };
            let began = self.clock.now();
            if began >= *deadline.get_or_insert(began + SLICE) || !self.backlog.may_admit(self.now)
            {
                job.unplaceable = Some("many jobs are being placed, and its turn is coming".into());
                self.backlog.push_front(job.submission.job.tenant, id);
            } else {
                self.try_to_place(id);
                self.backlog.note_admission(self.now, self.clock.now() - began);
            }
        }
    }

    fn try_to_place(&mut self, job: JobId) {
        if self.stays_lost(job) {
            return self.note_unplaceable(job, Some("the job has been suspended".into()), true);
        }
        let wait = self.place_job_somewhere(job).err();
        if let Some(Wait::NoMemory { .. }) = wait {
            self.directory.note_lack_of_room(job, self.jobs[&job].submission.job.birth_bytes);
        }
        let lacks_room = match wait {
            Some(Wait::NoMemory { .. } | Wait::NoNode { .. }) => true,
            Some(_) => self.jobs.get(&job).is_some_and(|it| it.lacks_room),
            None => false,
        };
        self.note_unplaceable(job, wait.map(|it| it.to_string()), lacks_room);
    }

    fn note_unplaceable(&mut self, id: JobId, why: Option<String>, lacks_room: bool) {
        let Some(job) = self.jobs.get_mut(&id) else { return };
        job.unplaceable = why;
        if std::mem::replace(&mut job.lacks_room, lacks_room) != lacks_room {
            self.directory.tally(id).into_iter().for_each(|tally| self.count_job(id, tally));
        }
    }

    /// Ranks that have had to wait for room must have the cluster's memory anew.
    fn check_pool(&self, id: JobId) -> Result<(), Wait> {
        let job = &self.jobs[&id];
        let (need, each) = (job.submission.need(), Size(job.submission.job.birth_bytes));
        let free_bytes = self.ledger.soon_free_bytes_for(id);
        match job.lacks_room && self.ledger.pool_bytes() > 0 && need.bytes > free_bytes {
            true => Err(Wait::NoMemory { threads: need.threads, each, fit: free_bytes / each.0 }),
            false => Ok(()),
        }
    }

    /// The jobs that have threads with no node.
    pub(super) fn waiting_jobs(&self) -> Vec<(TenantId, JobId)> {
        let jobs = successors(self.next_waiting_job(None), |&job| self.next_waiting_job(Some(job)));
        jobs.map(|job| (self.jobs[&job].submission.job.tenant, job)).collect()
    }

    /// Says so if lost threads of the job need more memory than any node has free.
    pub(super) fn awaited_room(&self, job: JobId) -> Option<String> {
        let is_lost = |key| self.directory.entry(key).is_some_and(|it| it.restoring || it.exited);
        let sizes = self.directory.unhoused(job).filter(|&(key, _)| is_lost(key));
        let (threads, largest) = sizes.fold((0, 0), |(n, most), (_, it)| (n + 1, it.max(most)));
        let nodes = self.members.nodes().filter(|node| threads > 0 && node.is_usable());
        let free = nodes
            .map(|node| {
                node.member().spec.memory_bytes.saturating_sub(node.report().memory.used_bytes)
            })
            .max()?;
        (largest > free).then(|| {
            format!(
                "{threads} lost threads have found no room to be restored in: the largest needs {} \
                 of memory, and no node has more than {} free; unless moving other threads makes \
                 room, it goes on when a job ends (see `tidewater jobs`) or a node is added",
                Size(largest),
                Size(free)
            )
        })
    }

    /// A job's ranks are born together. Any other thread can go on as soon as it has room itself.
    pub(super) fn is_placed_whole(&self, job: JobId) -> bool {
        let is_unborn = self.directory.entries(job).all(|(_, it)| it.epoch == Epoch::default());
        is_unborn || self.directory.recovers_as_a_whole(job)
    }

    fn next_waiting_job(&self, after: Option<JobId>) -> Option<JobId> {
        let last = |job| Excluded(ThreadKey { job, thread: ThreadId(u64::MAX) });
        let mut rest = self.directory.unplaced().range((after.map_or(Unbounded, last), Unbounded));
        rest.next().map(|key| key.job)
    }

    pub(super) fn place_job(&mut self, job: JobId) -> Result<(), Wait> {
        let key = |thread| ThreadKey { job, thread };
        // They go first, or the threads that have made way for them would take the room again.
        let awaited = Vec::from_iter(self.directory.awaited_unhoused(job));
        for &(key, bytes) in &awaited {
            if self.directory.unplaced().contains(&key) {
                self.place_unhoused(key, bytes)?;
            }
        }
        while awaited.is_empty()
            && let Some(first) = { self.unplaced_of(job).next() }
        {
            let entry = self.directory.entry(first).expect("the index lists only entries");
            let unborn = entry.epoch == Epoch::default();
            let parent = entry.parent.and_then(|parent| self.directory.entry(key(parent))?.owner);
            if unborn && first.thread.rank().is_some() {
                // Ranks are placed all at once, so none of them has had a node.
                let ranks = self.jobs[&job].submission.job.spec.ranks;
                self.check_pool(job)?;
                let shares = self.planner.present().place_ranks(self.now, job, ranks)?;
                let nodes = shares.into_iter().flat_map(|(node, n)| (0..n).map(move |_| node));
                nodes.zip(0..).for_each(|(node, rank)| self.give(key(ThreadId(rank)), node));
                self.plan_soon_for(job);
            } else if let Some(parent) = parent.filter(|_| unborn) {
                let node = self.planner.present().place_spawn(self.now, job, parent.node)?;
                self.give(first, node);
            } else if let Some(bytes) = self.directory.unhoused_bytes(first) {
                self.place_unhoused(first, bytes)?;
            } else if entry.holders.is_empty() && !unborn {
                self.place_reborn(first)?;
            } else {
                let holders = Vec::from_iter(entry.holders.iter().map(|holder| holder.node));
                if self.lacks_a_rank(job) && self.keep_repairing(first) {
                    return Err(Wait::Repair);
                }
                let node = self.planner.present().place_recovered(self.now, job, &holders)?;
                self.give(first, node);
                self.plan_soon();
            }
        }
        Ok(())
    }

    /// Such a thread may be passed from one full node to another for hours, so its copies are mended first.
    fn place_unhoused(&mut self, key: ThreadKey, bytes: u64) -> Result<(), Wait> {
        if self.keep_repairing(key) {
            return Err(Wait::Repair);
        }
        self.planner.present().place_unhoused(self.now, key, bytes).map(|node| self.give(key, node))
    }

    /// Places the run of threads from `first` that will start again from their birth. They are all
    /// alike, so neighbours are kept together. Scattered, each would need connections of its own.
    fn place_reborn(&mut self, first: ThreadKey) -> Result<(), Wait> {
        let is_alike = |key: &ThreadKey| {
            let is_reborn = |it: &Entry| it.holders.is_empty() && it.epoch != Epoch::default();
            key.job == first.job
                && self.directory.entry(*key).is_some_and(is_reborn)
                && self.directory.unhoused_bytes(*key).is_none()
        };
        let keys = self.directory.unplaced().range(first..).copied().take_while(is_alike);
        let (keys, mut nodes) = (Vec::from_iter(keys), Vec::new());
        let outcome = keys.iter().try_for_each(|_| {
            self.planner
                .present()
                .place_recovered(self.now, first.job, &[])
                .map(|node| nodes.push(node))
        });
        nodes.sort();
        if !nodes.is_empty() {
            self.plan_soon();
        }
        keys.into_iter().zip(nodes).for_each(|(key, node)| self.give(key, node));
        outcome
    }

    pub(super) fn give(&mut self, key: ThreadKey, node: NodeId) {
        let seat = self.members[node].seat().expect("the planner chooses only nodes that are up");
        self.directory.place(key, seat);
        let node = self.directory.entry(key).and_then(Entry::living_on);
        self.planner.tell(move |planner| planner.locate(key, node));
    }

    pub(super) fn remember(&mut self, Issued { from, tenant, order, reason }: Issued) {
        // A task's own id means nothing to its user, and is forgotten when it ends.
        let named = self.reference(order.job).unwrap_or(order.job.into());
        let decision = Decision {
            serial: self.decisions.back().map_or(0, |last| last.serial + 1),
            decided_at: self.clock.unix_s(),
            job: named.job,
            task: named.task,
            tenant: self.tenant_name(tenant),
            from: self.name_of(from),
            to: self.name_of(order.to),
            threads: order.threads,
            reason,
        };
        tracing::debug!("{decision:?}");
        while let Some(oldest) = self.decisions.front() {
            let is_old = oldest.decided_at + OLD_S < decision.decided_at;
            if self.decisions.len() < if is_old { OLD_DECISIONS_KEPT } else { DECISIONS_KEPT } {
                break;
            }
            self.decisions.pop_front();
        }
        self.decisions.push_back(decision);
    }
}
