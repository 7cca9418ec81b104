//! Moves that a user asks for by hand. The directory alone says when one is done.
//!
//! Invariant: a tenant's move never stands in the planner's way. It pins nothing, it waits while the
//! planner is moving that tenant, and it takes no thread to a node that other tenants need. Only the
//! administrator's moves overrule the planner.

use super::{Scope, State};
use crate::error::{Error, Result};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, NodeId, TenantId, ThreadId, ThreadKey};
use tidewater_protocol::wire::control::Order;
use tidewater_scheduler::Issued;

/// A tenant's threads go this many at a time, so that the planner's orders and the tenant's rate limit
/// can come in between.
const TENANT_BATCH_THREADS: usize = 256;

/// A move that is not done yet.
pub struct PendingMove {
    pub job: JobId,
    pub to: NodeId,
    scope: Scope,
    threads: BTreeSet<ThreadId>,
    is_on_show: bool,
}

impl PendingMove {
    pub fn threads_left(&self) -> u64 {
        self.threads.len() as u64
    }
}

impl State {
    /// Checks a move asked for by hand. `None` stands for all the job's threads.
    pub fn begin_move(
        &mut self,
        scope: Scope,
        job: JobId,
        to: &str,
        threads: Option<Vec<u64>>,
    ) -> Result<PendingMove> {
        let member = self.members.named(to)?.member();
        let spec = &self.jobs[&job].submission.job;
        if self.jobs[&job].history.is_queued {
            return Err(Error::Refused(format!(
                "job {job} has not started, so it has no threads to move; see `tidewater jobs`"
            )));
        }
        if !member.spec.cpu.meets(spec.cpu) {
            return Err(Error::Refused(format!(
                "node {to} has another kind of processor than job {job} started on; choose another"
            )));
        }
        let threads: BTreeSet<_> = match threads {
            Some(threads) => threads.into_iter().map(ThreadId).collect(),
            None => self.directory.entries(job).map(|(id, _)| id).collect(),
        };
        let ranks = spec.spec.ranks;
        if let Some(thread) = threads.iter().find(|thread| thread.rank() >= Some(ranks)) {
            let last = ranks - 1;
            let text = format!("job {job} has no rank {thread}; its ranks are 0 to {last}");
            return Err(Error::NotFound(text));
        }
        let mut pending = PendingMove { job, to: member.id, scope, threads, is_on_show: false };
        let names_a_thread = !pending.threads.is_empty();
        self.drop_arrived(&mut pending);
        self.check_destination(&pending)?;
        if names_a_thread {
            self.pin_for_administrator(&pending);
        }
        Ok(pending)
    }

    /// Forgets the threads that have arrived or exited.
    pub fn drop_arrived(&self, pending: &mut PendingMove) {
        let (job, to) = (pending.job, pending.to);
        pending.threads.retain(|&thread| {
            let entry = self.directory.entry(ThreadKey { job, thread }).filter(|it| !it.exited);
            entry.is_some_and(|entry| entry.owner.is_none_or(|owner| owner.node != to))
        });
    }

    /// The threads to move now, by the address of their owner.
    pub fn continue_move(
        &mut self,
        pending: &mut PendingMove,
    ) -> Result<BTreeMap<String, Vec<ThreadId>>> {
        self.drop_arrived(pending);
        self.check_destination(pending)?;
        if pending.threads.is_empty() {
            return Ok(BTreeMap::new());
        }
        self.pin_for_administrator(pending);
        let most = match pending.scope {
            Scope::Admin => usize::MAX,
            Scope::Tenant(tenant) if self.is_being_moved(tenant) => return Ok(BTreeMap::new()),
            Scope::Tenant(_) => TENANT_BATCH_THREADS,
        };
        if !std::mem::replace(&mut pending.is_on_show, true) {
            self.remember_move_by_hand(pending);
        }
        let sources = self.by_owner(pending, most).into_iter();
        Ok(sources.filter_map(|(node, threads)| Some((self.contact_of(node)?, threads))).collect())
    }

    fn pin_for_administrator(&mut self, pending: &PendingMove) {
        if pending.scope == Scope::Admin {
            let (now, job) = (self.now, pending.job);
            self.planner.tell(move |planner| planner.pin(now, job));
        }
    }

    fn check_destination(&self, pending: &PendingMove) -> Result<()> {
        let forgotten = || Error::NotFound("that node has been forgotten; choose another".into());
        let member = self.members.get(pending.to).ok_or_else(forgotten)?.member();
        let name = &member.spec.name;
        let why = if pending.threads.is_empty() {
            return Ok(());
        } else if member.session.is_none() {
            format!("node {name} is down; see `tidewater nodes`")
        } else if member.draining {
            format!("node {name} is drained; let it take threads with `tidewater undrain {name}`")
        } else if pending.scope.tenant().is_some_and(|it| self.is_needed_by_others(pending.to, it))
        {
            format!("other tenants need node {name} for their share; choose another")
        } else {
            return Ok(());
        };
        Err(Error::Refused(why))
    }

    /// Whether other tenants' threads are short of memory there, or have its CPUs to themselves and
    /// want them all.
    fn is_needed_by_others(&self, node: NodeId, tenant: TenantId) -> bool {
        let node = &self.members[node];
        let loads = node.report().jobs.iter().filter(|load| load.threads > 0);
        let (own, others): (Vec<_>, Vec<_>) =
            loads.partition(|load| self.can_see(Scope::Tenant(tenant), load.job));
        let wanted_cpus: f64 = others.iter().map(|load| load.runnable).sum();
        (!others.is_empty() && node.report().memory.wanted_bytes > 0)
            || (own.is_empty() && wanted_cpus >= node.member().spec.cpus)
    }

    fn is_being_moved(&self, tenant: TenantId) -> bool {
        let Some(planner) = self.planner.get() else { return true };
        let mut orders = self.members.nodes().flat_map(|node| planner.orders(node.id()));
        orders.any(|order| self.can_see(Scope::Tenant(tenant), order.job))
    }

    /// The first `most` of the threads that have a node.
    fn by_owner(&self, pending: &PendingMove, most: usize) -> BTreeMap<NodeId, Vec<ThreadId>> {
        let owned = pending.threads.iter().filter_map(|&thread| {
            Some((self.directory.entry(ThreadKey { job: pending.job, thread })?.owner?, thread))
        });
        let mut owners = BTreeMap::<_, Vec<_>>::new();
        owned.take(most).for_each(|(owner, it)| owners.entry(owner.node).or_default().push(it));
        owners
    }

    /// Puts a user's own move beside the planner's, so that every move has its reason on show.
    fn remember_move_by_hand(&mut self, pending: &PendingMove) {
        let (job, to) = (pending.job, pending.to);
        let tenant = self.jobs[&job].submission.job.tenant;
        for (from, threads) in self.by_owner(pending, usize::MAX) {
            let order = Order {
                id: 0,
                job,
                to,
                threads: threads.len() as u64,
                named: Vec::new(),
                is_exact: true,
            };
            self.remember(Issued { from, tenant, order, reason: "asked for by hand".into() });
        }
    }
}
