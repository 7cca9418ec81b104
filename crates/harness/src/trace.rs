//! All that was observed in one run. Every figure is a pure function of this.
//!
//! Times are seconds from the start of the timeline, and an observation is dated by when it was
//! *complete*, so that nothing is seen earlier than it happened. Nodes, tenants and jobs are
//! named by their positions in the lists here.

use crate::scenario::{Bystander, Fault, Hindrance, Scenario, Schedule};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::thread_time::ByState;

/// The tier of a cluster that the harness did not start.
pub const SEPARATE_MACHINES: &str = "separate machines";

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Trace {
    pub conditions: Conditions,
    pub nodes: Vec<Node>,
    pub tenants: Vec<Tenant>,
    /// The weight of one more tenant, who is taken to want CPU throughout and is not judged.
    #[serde(default)]
    pub witness_weight: f64,
    pub jobs: Vec<Job>,
    pub spike: Option<Span>,
    /// The spike had no set end, and lasted until its jobs had finished.
    #[serde(default)]
    pub spike_ran_out: bool,
    pub cycle: Span,
    pub share_window_s: f64,
    /// The figures that the scenario need not give, and the kinds of bystander that it has.
    #[serde(default)]
    pub may_lack: Vec<String>,
    #[serde(default)]
    pub bystanders: Vec<Bystander>,
    pub demands: Vec<Demand>,
    /// What each kind of job whose threads wait for one another can use.
    #[serde(default)]
    pub coupled: Vec<Coupled>,
    #[serde(default)]
    pub hindered: Vec<Hindered>,
    pub outages: Vec<Outage>,
    /// Threads that went back to a checkpoint while preempted nodes had their notice.
    #[serde(default)]
    pub restored_in_notices: u64,
    pub samples: Vec<Sample>,
    pub views: Vec<View>,
    #[serde(default)]
    pub thread_times: Vec<ThreadTimes>,
    /// For each kind of job, what its work cost in long native runs before and after, over its cost in the first.
    #[serde(default)]
    pub native_costs: Option<BTreeMap<String, [f64; 2]>>,
    /// Where every thread was just before the spike.
    pub before: Vec<PlacedThread>,
    pub moves: Vec<Move>,
    #[serde(default)]
    pub orders: Vec<Order>,
    pub trips: Vec<Trip>,
    /// How long the cluster took to start, if the harness started it.
    pub up_s: Option<f64>,
    #[serde(default)]
    pub costs: Vec<Cost>,
    /// On nodes that no fault struck: leases renewed too late, and sessions that ended.
    #[serde(default)]
    pub leases_lapsed: usize,
    #[serde(default)]
    pub leases_lost: usize,
}

/// What a cluster's own processes had used at one moment. If none could be seen, it has only the leader's `effort`.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Cost {
    pub at: f64,
    pub nodes_cpu_s: f64,
    pub controllers_cpu_s: f64,
    #[serde(default)]
    pub busiest_controller_cpu_s: f64,
    pub nodes_bytes: u64,
    /// Of the largest.
    pub controller_bytes: u64,
    /// For a sample of the nodes.
    pub node_sockets: Vec<usize>,
    pub effort: Option<tidewater_model::api::Effort>,
}

/// What a reader must know in order to judge the figures.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Conditions {
    pub scenario: String,
    pub tier: String,
    pub seed: u64,
    pub links_shaped: bool,
    pub notes: Vec<String>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Span {
    pub from: f64,
    pub until: f64,
}

impl Span {
    pub fn seconds(self) -> f64 {
        (self.until - self.from).max(0.0)
    }

    pub fn contains(self, at: f64) -> bool {
        (self.from..=self.until).contains(&at)
    }

    pub fn overlap_s(self, other: Self) -> f64 {
        Self { from: self.from.max(other.from), until: self.until.min(other.until) }.seconds()
    }
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Node {
    pub name: String,
    pub machine: String,
    pub rack: String,
    pub cpus: f64,
    /// The part of those that the scenario keeps from it.
    #[serde(default)]
    pub shortfall: f64,
    /// Its CPUs are cores of its own, on which its own work runs too.
    #[serde(default)]
    pub is_pinned: bool,
    pub memory_bytes: u64,
    pub link_bits_per_s: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Tenant {
    pub name: String,
    /// Like tenants share a group, and a colour in the report.
    pub group: String,
    pub weight: f64,
    pub max_threads: Option<u64>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Job {
    pub tenant: usize,
    pub kind: String,
    #[serde(default)]
    pub threads: usize,
    /// It has `wants_cpus = 0`. In the net figures, such a job demands what it used.
    #[serde(default)]
    pub is_light: bool,
    pub lived: Span,
    pub outcome: Outcome,
    /// When all its threads had been seen to run, if its kind says how to tell.
    pub running_at: Option<f64>,
    /// Each new high in the sum of its `progress` calls.
    pub progress: Vec<(f64, u64)>,
    /// The native CPU time of all the work that it did, had it run to its end.
    pub worth_cpu_s: Option<f64>,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Outcome {
    Right,
    /// It succeeded, and the scenario expects no answer of it.
    Unchecked,
    /// The timeline cancelled it.
    Cancelled,
    /// It would have exceeded a quota.
    Refused,
    /// It gave another answer or none, failed, or overran the time limit.
    Wrong(String),
    #[default]
    Running,
}

/// CPUs that the scenario has a tenant ask for.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Demand {
    pub tenant: usize,
    pub during: Span,
    pub cpus: f64,
    pub spike: bool,
    /// How many threads ask for them, if each runs free and can use a whole CPU.
    #[serde(default)]
    pub free_threads: usize,
    /// How many CPUs each of its threads can use beyond the first.
    #[serde(default)]
    pub extra_cpus: usize,
    /// What it was measured to want instead, if its threads wait for one another.
    pub coupled_cpus: Option<f64>,
}

/// The CPUs that one job of a kind uses with the cluster to itself, and with no cluster.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Coupled {
    pub kind: String,
    pub alone_cpus: f64,
    pub native_cpus: f64,
}

/// Running totals for the machine that all the nodes are on, or for their own cores if they are pinned.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Host {
    pub idle_s: f64,
    pub workers_cpu_s: f64,
    /// Of the nodes and controllers themselves.
    pub runtime_cpu_s: f64,
    /// The part of that which came out of the CPUs of nodes that fall short or are pinned.
    pub throttled_cpu_s: f64,
    /// Of the nodes that share their cores with a stranger, with their workers.
    pub crowded_cpu_s: f64,
}

/// Running totals of the CPU time on the nodes that was the runtime's and not the programs'.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Overhead {
    /// Of the nodes' own processes.
    pub nodes_cpu_s: f64,
    /// Of the workers' control threads. This is also part of their tenants' CPU time.
    pub control_cpu_s: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Hindered {
    pub node: usize,
    pub hindrance: Hindrance,
    pub from: f64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Outage {
    pub node: usize,
    pub fault: Fault,
    pub during: Span,
}

/// What the kernel said at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Sample {
    pub at: f64,
    /// For each tenant, its workers' CPU time so far.
    pub cpu_s: Vec<f64>,
    /// For each tenant, the part of that which the runtime spent spinning. Empty if none was seen.
    #[serde(default)]
    pub spun_s: Vec<f64>,
    /// For each tenant, the nodes' work on its checkpoints that came out of its share, by the kernel's clocks of the
    /// threads that did it. It is no part of `cpu_s`. Empty if none was seen.
    #[serde(default)]
    pub charged_s: Vec<f64>,
    /// For each tenant, the part of `cpu_s` that its light jobs used. Empty if jobs were not seen apart.
    #[serde(default)]
    pub light_cpu_s: Vec<f64>,
    pub host: Option<Host>,
    pub overhead: Option<Overhead>,
    /// For each node. Empty if the nodes are on other machines.
    pub memory: Vec<Memory>,
}

/// One node's private and shared memory, as seen from outside.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Memory {
    /// By tenant.
    pub workers_bytes: BTreeMap<usize, u64>,
    pub node_bytes: u64,
    /// Dirty page cache and files that live in memory. Dear to find, so not always known.
    pub files_bytes: Option<u64>,
}

/// For each tenant, its threads' time so far in each state, by the cluster's own account.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct ThreadTimes {
    pub at: f64,
    pub total_s: Vec<ByState>,
}

/// What the cluster said at one moment.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct View {
    pub at: f64,
    pub nodes: Vec<NodeView>,
    /// For each tenant, its living threads according to the directory.
    pub threads: Vec<u64>,
    /// How many threads of any tenant are on disk.
    #[serde(default)]
    pub suspended_threads: u64,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct NodeView {
    pub up: bool,
    /// By tenant.
    pub loads: BTreeMap<usize, Load>,
    /// Of its threads' memory, what is still only on its disk. The model does not say.
    pub unloaded_bytes: Option<u64>,
    /// Since the timeline began, across restarts.
    pub sent: Sent,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Load {
    pub threads: u64,
    pub bytes: u64,
    /// Used since the node's previous report.
    pub cpus: f64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct Sent {
    pub threads_moved: u64,
    pub bytes_moved: u64,
    pub bytes_replicated: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct PlacedThread {
    pub tenant: usize,
    pub node: usize,
    /// Its charge, which may be more than it has touched.
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Move {
    pub landed_at: f64,
    pub tenant: usize,
    pub from: usize,
    pub to: usize,
    pub size_bytes: u64,
    pub sent_bytes: u64,
    pub pause_ms: f64,
}

/// The planner's order to move some threads.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Order {
    pub at: f64,
    pub tenant: usize,
    pub from: usize,
    pub to: usize,
    pub threads: u64,
    pub reason: String,
}

/// One round trip of a bystander, timed from when it was due to be sent.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Trip {
    pub kind: Bystander,
    pub due_at: f64,
    pub took_ms: f64,
    pub from: usize,
    pub via: usize,
}

impl Trace {
    /// As many of these CPUs as a tenant could use within its quota of threads.
    pub fn within_quota(&self, tenant: usize, cpus: f64) -> f64 {
        let quota = self.tenants[tenant].max_threads.filter(|&it| (it as f64) < cpus);
        let Some(quota) = quota else { return cpus };
        let extra_cpus =
            self.demands.iter().filter(|it| it.tenant == tenant).map(|it| it.extra_cpus);
        cpus.min(quota as f64 * (1 + extra_cpus.max().unwrap_or(0)) as f64)
    }

    /// With nothing yet but the scenario's rules for judging it.
    pub fn of(scenario: &Scenario) -> Self {
        Self {
            share_window_s: scenario.share_window_s,
            may_lack: scenario.may_lack.clone(),
            bystanders: scenario.jobs.values().filter_map(|kind| kind.bystander).collect(),
            ..Self::default()
        }
    }

    /// Whether capacity and demand are meant to be just what the scenario declares.
    pub fn is_as_declared(&self) -> bool {
        self.coupled.is_empty()
            && self.hindered.is_empty()
            && self.nodes.iter().all(|node| node.shortfall == 0.0)
    }

    /// Whether the nodes were seen only through their own reports.
    pub fn is_on_separate_machines(&self) -> bool {
        self.conditions.tier == SEPARATE_MACHINES
    }

    pub fn is_pinned(&self) -> bool {
        self.nodes.iter().any(|node| node.is_pinned)
    }

    pub fn has_stranger(&self, node: usize, at: f64) -> bool {
        let strangers = self.hindered.iter().filter(|it| it.hindrance == Hindrance::Stranger);
        strangers.into_iter().any(|it| it.node == node && it.from <= at)
    }

    /// Puts right the ends of the spike and the cycle, where it was the jobs that decided them.
    pub fn close(&mut self, margin_s: f64, ended_s: f64) {
        if let Some(spike) = self.spike.as_mut().filter(|_| self.spike_ran_out) {
            let demands = self.demands.iter().filter(|demand| demand.spike);
            spike.until = demands.map(|demand| demand.during.until).fold(spike.from, f64::max);
        }
        self.cycle = Schedule::cycle(self.spike, margin_s, ended_s);
    }

    /// Whether a node can run threads: the cluster says so, and the harness has not struck it.
    pub fn usable(&self, view: &View, node: usize) -> bool {
        let struck = |outage: &Outage| outage.node == node && outage.during.contains(view.at);
        view.nodes[node].up && !self.outages.iter().any(struck)
    }

    /// The first tenant of this one's group, who stands for it.
    pub fn group_of(&self, tenant: usize) -> usize {
        let alike = |other: &Tenant| other.group == self.tenants[tenant].group;
        self.tenants.iter().position(alike).unwrap_or(tenant)
    }

    /// The newest view at `at`, or else the first.
    pub fn view_at(&self, at: f64) -> &View {
        &self.views[self.views.partition_point(|view| view.at <= at).saturating_sub(1)]
    }

    /// The newest sample at `at`, or else the first.
    pub fn sample_at(&self, at: f64) -> &Sample {
        &self.samples[self.samples.partition_point(|sample| sample.at <= at).saturating_sub(1)]
    }

    /// What a tenant's threads did in a span. Between two samples, they are taken to have done it evenly.
    pub fn thread_s(&self, tenant: usize, span: Span) -> ByState {
        let first = self.thread_times.partition_point(|it| it.at <= span.from).saturating_sub(1);
        let pairs = self.thread_times[first..].windows(2).take_while(|it| it[0].at < span.until);
        let mut times = ByState::new();
        for pair in pairs.filter(|pair| pair[1].at > pair[0].at) {
            let between = Span { from: pair[0].at, until: pair[1].at };
            for (state, total_s) in &pair[1].total_s[tenant] {
                let grown_s = total_s - pair[0].total_s[tenant].get(state).unwrap_or(&0.0);
                *times.entry(*state).or_default() +=
                    grown_s * between.overlap_s(span) / between.seconds();
            }
        }
        times
    }

    pub fn views_during(&self, span: Span) -> &[View] {
        let first = self.views.partition_point(|view| view.at < span.from);
        &self.views[first..self.views.partition_point(|view| view.at <= span.until).max(first)]
    }

    /// Whether all a tenant's threads have their memory on nodes that can run them.
    pub fn is_whole(&self, view: &View, tenant: usize) -> bool {
        let nodes = (0..self.nodes.len()).filter(|&node| self.usable(view, node));
        let loads = nodes.filter_map(|node| view.nodes[node].loads.get(&tenant));
        loads.map(|load| load.threads).sum::<u64>() >= view.threads[tenant]
    }
}

impl Node {
    pub fn delivered_cpus(&self) -> f64 {
        self.cpus * (1.0 - self.shortfall)
    }
}

impl Coupled {
    /// A runtime that is slow with the cluster to itself must not lower the bar by much.
    pub fn demand_cpus(&self) -> f64 {
        self.alone_cpus.max(0.85 * self.native_cpus)
    }
}

impl Sample {
    pub fn served_s(&self, tenant: usize) -> f64 {
        self.cpu_s[tenant] - self.spun_s.get(tenant).unwrap_or(&0.0)
    }
}

impl View {
    pub fn sent(&self) -> Sent {
        self.nodes.iter().fold(Sent::default(), |sum, node| Sent {
            threads_moved: sum.threads_moved + node.sent.threads_moved,
            bytes_moved: sum.bytes_moved + node.sent.bytes_moved,
            bytes_replicated: sum.bytes_replicated + node.sent.bytes_replicated,
        })
    }
}

impl Job {
    pub fn progress_at(&self, at: f64) -> f64 {
        let seen = self.progress.partition_point(|&(time, _)| time <= at);
        self.progress[..seen].last().map_or(0.0, |&(_, units)| units as f64)
    }

    pub fn add_progress(&mut self, at: f64, units: u64) {
        if self.progress.last().map_or(0, |&(_, last)| last) < units {
            self.progress.push((at, units));
        }
    }
}
