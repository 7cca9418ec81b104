//! Times the planner on clusters of 10 to 1,000 nodes, with 50 tenants and 200 threads a node.
//!
//! Run it with `cargo bench -p tidewater-scheduler`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};
use tidewater_model::{
    Behaviour, Cpu, CpuNeed, Digest, Job, JobId, JobSpec, Member, NodeId, NodeSpec, SessionId,
    TenantId, ThreadId, ThreadKey,
};
use tidewater_protocol::wire::control::{JobLoad, MemoryReport, Report};
use tidewater_scheduler::Planner;

const TENANTS: u32 = 50;
const BORROWER: u32 = 0;
const SPIKER: u32 = 1;
const THREAD_BYTES: u64 = 8 << 20;

struct Cluster {
    planner: Planner,
    now: Duration,
    loads: BTreeMap<NodeId, BTreeMap<JobId, u64>>,
}

impl Cluster {
    fn new(nodes: u32) -> Self {
        let mut planner = Planner::new(Duration::ZERO, 0);
        (0..nodes).for_each(|id| planner.set_member(&member(id)));
        for id in 0..TENANTS {
            let weight = if id <= SPIKER { 50.0 } else { f64::from(1 + id % 3) };
            planner.set_tenant(TenantId(id), weight);
            planner.add_job(&job(id));
        }
        Self { planner, now: Duration::ZERO, loads: BTreeMap::new() }
    }

    fn submit(&mut self, tenant: u32, threads: u64) -> Duration {
        let job = JobId(tenant.into());
        let (placed, took) = loop {
            let start = Instant::now();
            match self.planner.place_ranks(self.now, job, threads) {
                Err(tidewater_scheduler::Wait::Crowd) => self.now += Duration::from_millis(100),
                placed => break (placed.expect("there is room"), start.elapsed()),
            }
        };
        for (node, threads) in placed {
            self.put(job, node, threads);
        }
        took
    }

    fn put(&mut self, job: JobId, node: NodeId, threads: u64) {
        self.loads.entry(node).or_default().insert(job, threads);
        for nth in 0..threads {
            let thread = ThreadId(u64::from(node.0) << 20 | nth);
            self.planner.locate(ThreadKey { job, thread }, Some(node));
        }
    }

    /// Reports and plans for some seconds, and returns how long each plan took, in order of that.
    fn run(&mut self, seconds: u32) -> Vec<Duration> {
        let mut times = Vec::new();
        for _ in 0..10 * seconds {
            self.now += Duration::from_millis(100);
            for (&node, loads) in &self.loads {
                self.planner.report(self.now, node, &report(loads));
            }
            let start = Instant::now();
            self.planner.plan(self.now);
            times.push(start.elapsed());
        }
        times.sort();
        times
    }
}

fn main() {
    println!("nodes  layout      quiet plan  placing a spike  slowest plan in it");
    for nodes in [10, 100, 1000] {
        for everywhere in [false, true] {
            let mut cluster = Cluster::new(nodes);
            if everywhere {
                for tenant in (0..TENANTS).filter(|&id| id != SPIKER) {
                    (0..nodes).for_each(|id| cluster.put(JobId(tenant.into()), NodeId(id), 4));
                }
            } else {
                cluster.submit(BORROWER, 100 * u64::from(nodes));
                (SPIKER + 1..TENANTS).for_each(|id| _ = cluster.submit(id, 2 * u64::from(nodes)));
            }
            let quiet = cluster.run(4);
            let placing = cluster.submit(SPIKER, 20 * u64::from(nodes));
            let slowest = cluster.run(2).pop().unwrap_or_default();
            let layout = if everywhere { "everywhere" } else { "as placed" };
            let quiet = quiet[quiet.len() / 2];
            println!(
                "{nodes:>5}  {layout:<10}  {quiet:>10.2?}  {placing:>15.2?}  {slowest:>18.2?}"
            );
        }
    }
}

fn report(loads: &BTreeMap<JobId, u64>) -> Report {
    let load = |(&job, &threads): (&JobId, &u64)| JobLoad {
        job,
        threads,
        runnable: threads as f64,
        memory_bytes: threads * THREAD_BYTES,
        ..JobLoad::default()
    };
    let memory_bytes = loads.values().sum::<u64>() * THREAD_BYTES;
    let memory = MemoryReport { used_bytes: memory_bytes, ..MemoryReport::default() };
    Report { jobs: loads.iter().map(load).collect(), memory, ..Report::default() }
}

fn member(id: u32) -> Member {
    let spec = NodeSpec {
        name: format!("node{id}"),
        address: String::new(),
        machine: format!("machine{id}"),
        rack: format!("rack{}", id / 40),
        cpus: 8.0,
        memory_bytes: 64 << 30,
        link_bits_per_s: None,
        cpu: Cpu { kind: 0, level: 3, can_mask: true },
        pid: 0,
        disk: 0,
        boot: 0,
    };
    Member { id: NodeId(id), spec, session: Some(SessionId(id)), draining: false, forgotten: false }
}

fn job(tenant: u32) -> Job {
    let spec = JobSpec {
        recovery: Default::default(),
        has_remote_inputs: false,
        cpus: 1,
        publishes: false,
        name: "job".into(),
        program: Digest([0; 32]),
        args: [].into(),
        env: [].into(),
        inputs: [].into(),
        ranks: 0,
        memory_cap_bytes: None,
        checkpoint_every: None,
    };
    let (id, tenant, cpu) = (JobId(tenant.into()), TenantId(tenant), CpuNeed::Level(1));
    Job {
        id,
        tenant,
        spec,
        seed: [0; 32],
        cpu,
        birth_bytes: 1 << 20,
        home_bytes: 0,
        behaviour: Behaviour::CURRENT,
        task: None,
        machine_bytes: None,
        storage_bytes: None,
        reserved_bytes: 0,
    }
}
