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
    shares.plan(&Snapshot { now_s: seconds, ..snapshot.clone() })
}

#[test]
fn a_coupled_job_a_little_beyond_its_share_stays_while_the_owner_can_use_its_cpus() {
    let is_suspended = |owners_weight, runnable| {
        let mut snapshot = Snapshot { cpus: 2.0, ..asking(full_cluster(owners_weight), 90) };
        job(&mut snapshot, BORROWER).is_coupled = true;
        let owner = job(&mut snapshot, OWNER);
        (owner.resident_bytes, owner.runnable) = (MIB, runnable);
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
fn a_request_beyond_its_tenants_share_waits_and_is_never_hopeless() {
    assert_eq!(plan_after(&asking(full_cluster(0.1), 44), 1e6), Plan::default());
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
