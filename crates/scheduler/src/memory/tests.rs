//! Who gives way to whom. The simulator checks that every job ends.

use super::*;
use crate::parameters::HORIZON_S;
use tidewater_model::TenantId;

const MIB: u64 = 1 << 20;
const BORROWER: JobId = JobId(1);
const OWNER: JobId = JobId(2);

/// Two nodes of 100 MiB, on each of which the borrower has 10 threads of 9 MiB.
fn full_cluster(owners_weight: f64) -> Snapshot {
    let node = |id| Node {
        id: NodeId(id),
        memory_bytes: 100 * MIB,
        free_bytes: 10 << 20,
        is_open: true,
        ..Node::default()
    };
    let group = |node| Group {
        job: BORROWER,
        node,
        thread: None,
        threads: 10,
        each_bytes: 9 * MIB,
        worker_bytes: 0,
        is_idle: false,
    };
    let job = |tenant, weight| Job {
        tenant: TenantId(tenant),
        weight,
        may_suspend: true,
        ..Job::default()
    };
    Snapshot {
        pool_bytes: 187 * MIB,
        free_bytes: 7 << 20,
        nodes: vec![node(0), node(1)],
        jobs: [
            (BORROWER, Job { resident_bytes: 180 * MIB, ..job(1, 1.0) }),
            (OWNER, job(2, owners_weight)),
        ]
        .into(),
        groups: vec![group(0), group(1)],
        ..Snapshot::default()
    }
}

fn job(snapshot: &mut Snapshot, id: JobId) -> &mut Job {
    snapshot.jobs.get_mut(&id).unwrap()
}

fn asking(mut snapshot: Snapshot, mib: u64) -> Snapshot {
    let shortage =
        Shortage { job: OWNER, thread: Some((ThreadId(0), 0)), bytes: mib * MIB, has_quota: false };
    job(&mut snapshot, OWNER).shortages.push((0, shortage));
    snapshot
}

/// The plan that is made when the snapshot has stood for so long.
fn plan_after(snapshot: &Snapshot, seconds: f64) -> Plan {
    let mut shares = MemoryShares::default();
    shares.clocks.follow(snapshot);
    shares.turns.follow(snapshot);
    shares.plan(&Snapshot { now_s: seconds, ..snapshot.clone() })
}

#[test]
fn a_coupled_job_a_little_beyond_its_share_stays_while_the_owner_can_use_its_cpus() {
    let is_suspended = |owners_weight, runnable| {
        let mut snapshot = Snapshot { cpus: 2.0, ..asking(full_cluster(owners_weight), 90) };
        job(&mut snapshot, BORROWER).is_coupled = true;
        let owner = job(&mut snapshot, OWNER);
        (owner.resident_bytes, owner.runnable, owner.used_cpus) = (MIB, runnable, runnable);
        !plan_after(&snapshot, 10.0).suspend.is_empty()
    };
    assert_eq!(
        [is_suspended(1.0, 1.0), is_suspended(1.0, 0.5), is_suspended(3.0, 2.0)],
        [false, true, true]
    );
}

#[test]
fn an_owner_within_its_share_has_just_enough_suspended_on_its_own_node_at_once() {
    let plan = plan_after(&asking(full_cluster(1.0), 44), 0.0);
    let threads: u64 = plan.suspend.iter().map(|(_, threads)| threads).sum();
    assert!(plan.suspend[0].0 == 0 && plan.suspend[0].1 >= 4 && threads == 5, "{plan:?}");
    assert_eq!(plan.earmarks, [(OWNER, 44 * MIB)].into());
}

#[test]
fn a_small_thread_is_spared_if_a_large_one_must_go_anyway() {
    let mut snapshot = full_cluster(1.0);
    snapshot.groups[0] = Group { threads: 1, each_bytes: MIB, ..snapshot.groups[0].clone() };
    snapshot.groups[1] = Group { threads: 1, each_bytes: 90 * MIB, ..snapshot.groups[1].clone() };
    job(&mut snapshot, OWNER).unborn_bytes = 40 * MIB;
    assert_eq!(plan_after(&snapshot, 0.0).suspend, [(1, 1)]);
}

#[test]
fn a_request_beyond_its_tenants_share_waits_for_a_turn_and_is_never_hopeless() {
    let snapshot = asking(full_cluster(0.1), 44);
    assert_eq!(plan_after(&snapshot, 30.0), Plan::default());
    let plan = plan_after(&snapshot, 1e6);
    assert_eq!((plan.earmarks, plan.hopeless), ([(OWNER, 44 * MIB)].into(), [].into()));
}

#[test]
fn a_request_waits_for_its_own_tenants_running_jobs() {
    let mut snapshot = asking(full_cluster(1.0), 44);
    job(&mut snapshot, OWNER).tenant = TenantId(1);
    assert_eq!(plan_after(&snapshot, 1e6), Plan::default());
}

#[test]
fn nobody_is_suspended_while_moves_may_make_room() {
    let mut snapshot = asking(full_cluster(1.0), 44);
    snapshot.nodes.push(Node { id: NodeId(2), free_bytes: 100 << 20, ..snapshot.nodes[0].clone() });
    (snapshot.pool_bytes, snapshot.free_bytes) = (281 * MIB, 101 << 20);
    assert_eq!(plan_after(&snapshot, 100.0).suspend, []);
}

#[test]
fn no_large_thread_is_suspended_because_moves_make_the_nodes_seem_full() {
    let mut snapshot = asking(full_cluster(1.0), 1);
    snapshot.groups[0] = Group { threads: 1, each_bytes: 90 * MIB, ..snapshot.groups[0].clone() };
    (snapshot.nodes[0].free_bytes, snapshot.nodes[0].has_orders) = (0, true);
    assert_eq!(plan_after(&snapshot, 0.0).suspend, []);
}

#[test]
fn a_coupled_job_is_suspended_whole() {
    let mut snapshot = asking(full_cluster(1.0), 20);
    job(&mut snapshot, BORROWER).is_coupled = true;
    assert_eq!(plan_after(&snapshot, 0.0).suspend, [(0, 10), (1, 10)]);
}

#[test]
fn a_tenants_suspended_thread_gets_its_turn_but_not_soon() {
    let mut snapshot = full_cluster(1.0);
    let borrower = job(&mut snapshot, BORROWER);
    borrower.suspended.push(SuspendedThread {
        id: ThreadId(20),
        bytes: 9 * MIB,
        holders: Vec::new(),
    });
    borrower.suspended_bytes = 9 * MIB;
    assert_eq!(plan_after(&snapshot, HORIZON_S - 1.0), Plan::default());
    assert_eq!(plan_after(&snapshot, HORIZON_S).suspend.len(), 1);
}

#[test]
fn a_lone_thread_that_its_nodes_overhead_keeps_out_is_hopeless_unless_a_node_is_away() {
    let mut snapshot = asking(full_cluster(1.0), 44);
    snapshot.jobs.remove(&BORROWER);
    snapshot.groups.clear();
    assert_eq!(plan_after(&snapshot, HORIZON_S).hopeless, [(OWNER, NodeId(0))].into());
    assert_eq!(
        plan_after(&Snapshot { is_any_away: true, ..snapshot }, HORIZON_S).hopeless,
        [].into()
    );
}

/// Tenants with one coupled job each, of one thread for each node. Swaps take no time.
struct Rivals {
    /// Each one's weight, its threads' MiB, and whether it is in memory.
    jobs: Vec<(f64, u64, bool)>,
    shares: MemoryShares,
    now_s: f64,
}

impl Rivals {
    const STEP_S: f64 = 0.25;

    fn new(jobs: &[(f64, u64, bool)]) -> Self {
        Self { jobs: jobs.into(), shares: MemoryShares::default(), now_s: 0.0 }
    }

    fn snapshot(&self) -> Snapshot {
        let mut snapshot = Snapshot { now_s: self.now_s, cpus: 2.0, ..full_cluster(1.0) };
        (snapshot.jobs, snapshot.groups) = Default::default();
        let resident = self.jobs.iter().filter(|it| it.2);
        let used_bytes = resident.clone().map(|it| (it.1 * MIB) as i64).sum::<i64>();
        snapshot.free_bytes = snapshot.pool_bytes as i64 - 2 * used_bytes;
        snapshot.nodes.iter_mut().for_each(|it| it.free_bytes = (100 << 20) - used_bytes);
        for (at, &(weight, mib, is_resident)) in self.jobs.iter().enumerate() {
            let (id, bytes) = (JobId(at as u64), mib * MIB);
            let tenant = TenantId(at as u32);
            let mut job =
                Job { tenant, weight, is_coupled: true, may_suspend: true, ..Job::default() };
            for node in 0..2 {
                let thread = ThreadId(node as u64);
                if is_resident {
                    job.resident_bytes += bytes;
                    job.used_cpus += 1.0 / resident.clone().count() as f64;
                    let like = full_cluster(1.0).groups.remove(node);
                    snapshot.groups.push(Group { job: id, threads: 1, each_bytes: bytes, ..like });
                } else {
                    job.suspended_bytes += bytes;
                    job.suspended.push(SuspendedThread { id: thread, bytes, holders: Vec::new() });
                }
            }
            snapshot.jobs.insert(id, job);
        }
        snapshot
    }

    /// Returns the part of the time for which each was in memory, and the shortest stay that both began and ended.
    fn run(&mut self, seconds: f64) -> (Vec<f64>, f64) {
        let (mut parts, mut shortest_s) = (vec![0.0; self.jobs.len()], f64::INFINITY);
        let mut came_s = vec![f64::NEG_INFINITY; self.jobs.len()];
        for _ in 0..(seconds / Self::STEP_S) as u64 {
            self.now_s += Self::STEP_S;
            let snapshot = self.snapshot();
            let plan = self.shares.plan(&snapshot);
            for at in plan.suspend.iter().map(|it| snapshot.groups[it.0].job.0 as usize) {
                self.jobs[at].2 = false;
                shortest_s = shortest_s.min(self.now_s - came_s[at]);
            }
            for at in plan.resume.keys().map(|it| it.0 as usize) {
                (self.jobs[at].2, came_s[at]) = (true, self.now_s);
            }
            for (part, job) in parts.iter_mut().zip(&self.jobs) {
                *part += f64::from(job.2) * Self::STEP_S / seconds;
            }
        }
        (parts, shortest_s)
    }
}

#[track_caller]
fn assert_turns(jobs: &[(f64, u64, bool)], due: &[f64]) {
    let (parts, shortest_s) = Rivals::new(jobs).run(20_000.0);
    let is_near = |(part, due): (&f64, &f64)| (part / due - 1.0).abs() < 0.1;
    assert!(parts.iter().zip(due).all(is_near), "{parts:?} for {due:?}");
    // Ten swaps of the smallest job here.
    assert!(shortest_s >= 6.0, "a turn lasted {shortest_s} s");
}

#[test]
fn tenants_that_exclude_one_another_have_the_memory_by_their_weights() {
    assert_turns(&[(1.0, 90, true), (1.0, 90, false)], &[0.5, 0.5]);
    assert_turns(&[(3.0, 90, true), (1.0, 90, false)], &[0.75, 0.25]);
    assert_turns(&[(1.0, 90, true), (1.0, 90, false), (1.0, 90, false)], &[1.0 / 3.0; 3]);
    assert_turns(&[(1.0, 45, true), (1.0, 45, true), (1.0, 45, false)], &[2.0 / 3.0; 3]);
}

#[test]
fn a_tenant_within_its_share_gives_turns_by_its_weight() {
    assert_turns(&[(1.0, 40, true), (1.0, 90, false)], &[0.5, 0.5]);
    assert_turns(&[(100.0, 40, true), (1.0, 90, false)], &[0.99, 0.01]);
}

#[test]
fn a_tenant_that_comes_during_a_turn_does_not_wait_for_its_end() {
    let mut rivals = Rivals::new(&[(1.0, 40, true), (1.0, 90, false)]);
    while !rivals.jobs[1].2 {
        rivals.run(Rivals::STEP_S);
    }
    rivals.jobs.push((1.0, 20, false));
    rivals.run(1.0);
    assert!(rivals.jobs[2].2);
}

#[test]
fn tenants_that_both_have_the_use_of_their_shares_come_to_rest() {
    let mut snapshot = full_cluster(1.0);
    snapshot.groups[1].job = OWNER;
    for id in [BORROWER, OWNER] {
        let thread = SuspendedThread { id: ThreadId(20), bytes: 20 * MIB, holders: Vec::new() };
        let job = job(&mut snapshot, id);
        (job.resident_bytes, job.suspended, job.suspended_bytes) =
            (90 * MIB, vec![thread], 20 * MIB);
    }
    let mut shares = MemoryShares::default();
    for second in 0..HORIZON_S as u32 {
        snapshot.now_s = second.into();
        assert_eq!(shares.plan(&snapshot), Plan::default());
    }
}

#[test]
fn a_whole_job_gets_its_turn_though_its_first_rank_could_have_room_by_relocations() {
    let mut snapshot = Rivals::new(&[(1.0, 30, true), (1.0, 90, false)]).snapshot();
    job(&mut snapshot, JobId(0)).is_coupled = false;
    let mut shares = MemoryShares::default();
    shares.plan(&snapshot);
    assert_eq!(shares.plan(&Snapshot { now_s: HORIZON_S, ..snapshot }).suspend, [(0, 1), (1, 1)]);
}
