//! What is kept only to be looked at: CPU over time, and the nodes' counters summed.
//!
//! It is sampled from the nodes' last reports on a timer, so a heartbeat costs nothing more. A new
//! leader starts afresh.

use super::{Scope, State};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_model::api::{Moving, NodeGlance, Overview, Presence, ShareNow, ShareSample};
use tidewater_model::{NodeId, SessionId, TenantId};
use tidewater_protocol::wire::control::Counters;

const SAMPLE_EVERY: Duration = Duration::from_secs(2);
const SAMPLES_KEPT: usize = 300;
const DECISIONS_SHOWN: usize = 200;
const ENDED_JOBS_SHOWN: usize = 20;

#[derive(Default)]
pub(super) struct Gauges {
    next_sample: Duration,
    nodes: BTreeMap<NodeId, Reading>,
    samples: VecDeque<(f64, BTreeMap<TenantId, ShareNow>)>,
    counted: Counters,
    /// Sessions from before this leader, each with the counters of its first report. Earlier leaders showed those.
    inherited: BTreeMap<SessionId, Option<Counters>>,
}

impl Gauges {
    pub fn inherit(&mut self, session: SessionId) {
        self.inherited.insert(session, None);
    }

    pub fn hear(&mut self, session: SessionId, counters: Counters) {
        self.inherited.entry(session).and_modify(|first| _ = first.get_or_insert(counters));
    }
}

/// One node's report, as of the last sample.
#[derive(Default)]
struct Reading {
    session: Option<SessionId>,
    reported_at: f64,
    counters: Counters,
    /// Each tenant's CPU time, and the CPUs that it had used since the reading before.
    cpu: BTreeMap<TenantId, (Duration, f64)>,
}

impl State {
    pub(super) fn sample_gauges(&mut self) {
        let gauges = &mut self.gauges;
        let Some(planner) = self.planner.get().filter(|_| self.now >= gauges.next_sample) else {
            return;
        };
        gauges.next_sample = self.now + SAMPLE_EVERY;
        let mut sample = BTreeMap::<_, ShareNow>::new();
        for node in self.members.nodes() {
            let id = &node.id();
            let (session, reported_at) = (node.member().session, node.reported_at());
            let last =
                gauges.nodes.remove(id).filter(|last| last.session == session).unwrap_or_default();
            let Some(live) = session.filter(|_| node.reports() > 0) else { continue };
            let counted = gauges.inherited.remove(&live).flatten().unwrap_or(last.counters);
            let cpu = node.report().cpu.used.iter().map(|&(tenant, time)| {
                let spent =
                    time.saturating_sub(last.cpu.get(&tenant).map_or(Duration::ZERO, |it| it.0));
                let cpus = spent.as_secs_f64() / (reported_at - last.reported_at).max(0.1);
                sample.entry(tenant).or_default().used_cpus += cpus;
                (tenant, (time, (cpus * 1e3).round() / 1e3))
            });
            let counters = node.report().counters;
            gauges
                .nodes
                .insert(*id, Reading { session, reported_at, counters, cpu: cpu.collect() });
            gauges.counted.add_growth(&counted, &counters);
        }
        for share in planner.shares() {
            sample.entry(share.tenant).or_default().entitled_cpus = share.entitled_now_cpus;
        }
        sample.retain(|_, share| share.entitled_cpus.max(share.used_cpus) >= 1e-3);
        if gauges.samples.len() == SAMPLES_KEPT {
            gauges.samples.pop_front();
        }
        gauges.samples.push_back((self.clock.unix_s(), sample));
    }

    /// All nodes' counters, which unlike theirs do not start again with each session.
    pub fn counted(&self) -> Counters {
        self.gauges.counted
    }

    /// For each tenant with threads, the longest that any has gone without a checkpoint.
    pub fn checkpoint_ages(&self, scope: Scope) -> BTreeMap<String, Duration> {
        let mut ages = BTreeMap::<_, Duration>::new();
        let loads = self.members.nodes().flat_map(|node| &node.report().jobs);
        for load in loads.filter(|load| load.threads > 0 && self.can_see(scope, load.job)) {
            let age = ages.entry(&self.jobs[&load.job].submission.tenant_name).or_default();
            *age = load.unsaved_for.max(*age);
        }
        ages.into_iter().map(|(tenant, age)| (tenant.clone(), age)).collect()
    }

    pub fn overview(&self, scope: Scope, shares_after: f64) -> Overview {
        let samples = self.gauges.samples.iter().filter(|(at, _)| *at > shares_after);
        let shares = samples.map(|(at, sample)| {
            let visible = sample.iter().filter(|(tenant, _)| scope.covers(**tenant));
            let tenants = visible.map(|(tenant, share)| (self.tenant_name(*tenant), *share));
            ShareSample { sampled_at: *at, tenants: tenants.collect() }
        });
        let decisions = self.decisions.iter().rev().filter(|it| self.can_see(scope, it.job));
        let mut decisions = Vec::from_iter(decisions.take(DECISIONS_SHOWN).cloned());
        decisions.reverse();
        let newest = self.gauges.samples.back();
        let recent = self.tenants.keys().filter(|&&tenant| scope.covers(tenant)).map(|&tenant| {
            (self.tenant_name(tenant), self.thread_times.of_tenant(self.now, tenant).recent_threads)
        });
        Overview {
            now_at: self.clock.unix_s(),
            nodes: self.glances(scope),
            used_cpus: newest.into_iter().flat_map(|it| it.1.values()).map(|it| it.used_cpus).sum(),
            recent_threads: recent.filter(|(_, threads)| !threads.is_empty()).collect(),
            jobs: self.recent_jobs(scope, ENDED_JOBS_SHOWN),
            shares: shares.collect(),
            decisions,
            moving: self.moving(scope),
        }
    }

    fn glances(&self, scope: Scope) -> Vec<NodeGlance> {
        let glances = self.members.nodes().map(|node| {
            let id = &node.id();
            let mut tenants = BTreeMap::<_, Presence>::new();
            let loads = node.report().jobs.iter().filter(|load| load.threads > 0);
            for load in loads.filter(|load| self.can_see(scope, load.job)) {
                let submission = &self.jobs[&load.job].submission;
                let cpu =
                    self.gauges.nodes.get(id).and_then(|it| it.cpu.get(&submission.job.tenant));
                let presence = tenants.entry(submission.tenant_name.clone()).or_default();
                presence.threads += load.threads;
                presence.memory_bytes += load.memory_bytes;
                presence.used_cpus = cpu.map_or(0.0, |(_, cpus)| *cpus);
            }
            let (spec, (state, threads)) = (&node.member().spec, self.standing(node));
            NodeGlance {
                name: spec.name.clone(),
                state,
                cpus: spec.cpus,
                threads,
                memory_bytes: node.report().memory.used_bytes,
                memory_capacity_bytes: spec.memory_bytes,
                tenants,
            }
        });
        let mut glances = Vec::from_iter(glances);
        glances.sort_by(|a, b| (a.name.len(), &a.name).cmp(&(b.name.len(), &b.name)));
        glances
    }

    fn moving(&self, scope: Scope) -> Vec<Moving> {
        let Some(planner) = self.planner.get() else { return Vec::new() };
        let from = |node: NodeId| planner.orders(node).into_iter().map(move |it| (node, it));
        let orders = self.members.nodes().map(|node| node.id()).flat_map(from);
        let moving =
            orders.filter(|(_, order)| self.can_see(scope, order.job)).map(|(from, order)| {
                Moving {
                    tenant: self.jobs[&order.job].submission.tenant_name.clone(),
                    from: self.name_of(from),
                    to: self.name_of(order.to),
                    threads: order.threads,
                }
            });
        moving.collect()
    }
}
