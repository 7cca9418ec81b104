//! What must hold whatever kind a job is taken for. The model has no pools, so the reports here are
//! written by hand, after those of real nodes.

use std::time::Duration;
use tidewater_fluid::{Habit, MB, World};
use tidewater_model::{JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::wire::control::{Activity, JobLoad, Report, ThreadLoad};

/// One job on nodes of one CPU, whose threads are all large enough to be listed one by one.
struct Scene {
    world: World,
    job: JobId,
    /// For each node, the job's ranks there.
    ranks: Vec<Vec<u64>>,
}

impl Scene {
    fn new(threads_on_each_node: &[u64]) -> Self {
        let mut world = World::uniform(threads_on_each_node.len() as u32, 1.0, &[1.0]);
        let job = world.submit(0, threads_on_each_node.iter().sum(), MB, Habit::Busy);
        let mut all = 0..;
        let ranks = threads_on_each_node.iter().map(|&n| all.by_ref().take(n as usize).collect());
        let ranks: Vec<Vec<u64>> = ranks.collect();
        for (node, ranks) in (0..).zip(&ranks) {
            for &rank in ranks {
                world.planner.locate(ThreadKey { job, thread: ThreadId(rank) }, Some(NodeId(node)));
            }
        }
        world.planner.pin(world.now, job);
        Self { world, job, ranks }
    }

    /// Has each node report its activity for so long, and returns the job's demand.
    fn report(&mut self, seconds: u32, activities: &[Activity]) -> f64 {
        let Self { world, job, ranks } = self;
        for _ in 0..10 * seconds {
            world.now += Duration::from_millis(100);
            for ((node, ranks), &activity) in (0..).zip(&*ranks).zip(activities) {
                let threads = ranks.len() as u64;
                let cpus = f64::from(activity.waits_per_s > 0.0) * activity.cpus / threads as f64;
                let thread =
                    |&rank| ThreadLoad { thread: ThreadId(rank), cpus, ..ThreadLoad::default() };
                let (notable, runnable) = (ranks.iter().map(thread).collect(), activity.runnable);
                let load = JobLoad {
                    job: *job,
                    threads,
                    runnable,
                    activity,
                    notable,
                    ..JobLoad::default()
                };
                let report = Report { jobs: vec![load], ..Report::default() };
                world.planner.report(world.now, NodeId(node), &report);
            }
            world.planner.plan(world.now);
        }
        world.planner.shares()[0].demand_now_cpus
    }
}

/// A node that the job keeps busy.
fn full(runnable: f64, waits_per_s: f64) -> Activity {
    Activity { cpus: 1.0, runnable, busy: 1.0, waits_per_s }
}

#[test]
fn the_workers_of_a_pool_each_want_a_cpu_wherever_they_are() {
    let master_alone = Activity { cpus: 0.01, runnable: 0.01, busy: 0.01, waits_per_s: 30.0 };
    for (threads, activities) in [
        ([2, 3, 2], [full(1.0, 30.0), full(3.0, 0.0), full(2.0, 0.0)]),
        ([1, 5, 1], [master_alone, full(5.0, 0.0), full(1.0, 0.0)]),
        ([3, 3, 1], [full(2.0, 30.0), full(3.0, 2.0), full(1.0, 0.0)]),
    ] {
        let demand = Scene::new(&threads).report(15, &activities);
        assert!((5.7..6.3).contains(&demand), "placed as {threads:?}, six workers want {demand}");
    }
}

#[test]
fn ranks_that_take_turns_on_one_node_each_want_a_cpu() {
    // Each waits at the barrier once it has had its turn, so only some are ever in the queue.
    let demand = Scene::new(&[4]).report(15, &[full(2.5, 100.0)]);
    assert!(demand > 3.9, "four like ranks want {demand}");
}

#[test]
fn a_job_never_wants_less_than_it_uses() {
    let mut scene = Scene::new(&[1, 1, 1]);
    let using = |cpus| [Activity { cpus, runnable: cpus, busy: cpus, waits_per_s: 50.0 }; 3];
    let mut slow = using(0.1);
    slow[0] = full(1.0, 0.0);
    assert!((1.15..1.3).contains(&scene.report(30, &slow)));
    assert!(scene.report(1, &using(0.9)) >= 2.7 - 1e-9);
}

#[test]
fn a_job_in_lockstep_that_has_been_pushed_back_grows_again_without_a_rest() {
    let mut world = World::uniform(7, 0.5, &[4.0, 1.0, 15.0]);
    world.submit(1, 8, 8 * MB, Habit::Busy);
    world.submit(0, 100, 4 * MB, Habit::Lockstep);
    world.run(15.0);
    let owner = world.submit(2, 14, 8 * MB, Habit::Busy);
    world.run(10.0);
    world.cancel(owner);
    world.run(25.0);
    let used = world.ledger.used(0, 20.0);
    assert!(used >= 0.9 * 2.8, "it had {used:.2} of 2.8 CPUs\n{}", world.picture());
}

#[test]
fn one_checkpoint_does_not_hide_the_naps_of_a_job_that_runs_freely() {
    let mut scene = Scene::new(&[2, 2]);
    scene.report(30, &[full(2.0, 0.0); 2]);
    scene.report(2, &[Activity { busy: 0.9, ..full(1.8, 2.0) }; 2]);
    assert_eq!(scene.report(1, &[Activity::default(); 2]), 0.0);
}

#[test]
fn threads_that_were_last_seen_waiting_keep_their_weight() {
    let mut scene = Scene::new(&[4, 4]);
    let waiting = Activity { cpus: 0.01, runnable: 0.01, busy: 0.5, waits_per_s: 0.0 };
    scene.report(3, &[full(4.0, 0.0), waiting]);
    let [busy, waiting] = [0, 1].map(|node| scene.world.planner.weights(NodeId(node))[0].1);
    assert!(waiting >= 0.9 * busy, "their weight is {waiting}, and the busy ones' is {busy}");
}

#[test]
fn ranks_that_end_do_not_keep_the_others_from_moving() {
    let mut world = World::uniform(2, 1.0, &[1.0]);
    let job = world.submit(0, 8, MB, Habit::Busy);
    world.run(5.0);
    for thread in world.nodes[0].workers.remove(&job).expect("it is on both nodes").threads {
        world.planner.end(ThreadKey { job, thread: thread.id });
    }
    world.run(4.0);
    assert_eq!(world.nodes_of(job).len(), 2, "\n{}", world.picture());
}

#[test]
fn a_brief_job_that_was_last_seen_idle_says_nothing_of_its_tenants_next() {
    let mut scene = Scene::new(&[1]);
    scene.report(1, &[Activity::default()]);
    let world = &mut scene.world;
    world.cancel(scene.job);
    world.submit(0, 1, MB, Habit::Busy);
    world.planner.plan(world.now);
    assert_eq!(world.planner.shares()[0].demand_now_cpus, 1.0);
}

#[test]
fn moves_do_not_keep_up_the_first_guess_at_a_jobs_demand() {
    let mut scene = Scene::new(&[2, 2]);
    // Nobody carries out the orders that this causes, so the job is always being moved.
    scene.world.set_draining(0, true);
    let light = Activity { cpus: 0.02, runnable: 0.02, busy: 0.02, waits_per_s: 50.0 };
    let demand = scene.report(6, &[light; 2]);
    assert!(demand < 0.2, "four ranks that use 0.04 CPUs and never queue want {demand}");
}

#[test]
fn a_light_tenant_has_its_part_of_what_a_stalled_job_leaves() {
    assert_a_stalled_jobs_cpu_is_shared(12);
}

#[test]
fn a_light_tenant_has_its_part_though_the_stalled_job_wants_more_than_its_share() {
    assert_a_stalled_jobs_cpu_is_shared(24);
}

#[track_caller]
fn assert_a_stalled_jobs_cpu_is_shared(ranks: u64) {
    let mut world = World::uniform(12, 0.25, &[1.0, 4.0, 25.0]);
    world.submit(0, 12, MB, Habit::Busy);
    world.submit(1, 24, MB, Habit::Busy);
    let stalled = world.submit(2, ranks, MB, Habit::Lockstep);
    world.run(20.0);
    // Its ranks wait for memory that no node has, and are taken to want as much CPU as before.
    let workers = world.nodes.iter_mut().filter_map(|node| node.workers.get_mut(&stalled));
    workers.flat_map(|it| &mut it.threads).for_each(|thread| thread.wanted_bytes = 1 << 40);
    world.run(6.0);
    let [light, heavy] = [0, 1].map(|tenant| world.ledger.used(tenant, 3.0));
    assert!((3.0..4.4).contains(&(heavy / light)), "they had {light:.2} and {heavy:.2} CPUs");
}

/// A node says that it lacks memory for mail, but not whose. So the planner does not see that the
/// lack goes wherever the ranks go.
#[test]
#[ignore = "expected to fail"]
fn known_issue_ranks_whose_mail_fits_on_no_node_are_left_where_they_are() {
    let Scene { mut world, job, .. } = Scene::new(&[1, 0]);
    let (mut at, mut moves) = (NodeId(0), 0);
    for _ in 0..600 {
        world.now += Duration::from_millis(100);
        let mut orders_done = Vec::new();
        if let Some(order) = world.planner.orders(at).pop() {
            orders_done.push(order.id);
            (at, moves) = (order.to, moves + 1);
            world.planner.locate(ThreadKey { job, thread: ThreadId(0) }, Some(at));
        }
        for node in [NodeId(0), NodeId(1)] {
            let mut report = Report::default();
            report.transfers.orders_done = orders_done.clone();
            if node == at {
                report.jobs =
                    vec![JobLoad { job, threads: 1, memory_bytes: MB, ..JobLoad::default() }];
                report.memory.wanted_bytes = world.nodes[0].member.spec.memory_bytes;
            }
            world.planner.report(world.now, node, &report);
        }
        world.planner.plan(world.now);
    }
    assert!(moves <= 2, "it was moved {moves} times in a minute");
}

#[test]
fn a_tenant_keeps_its_part_though_the_planner_has_never_seen_it_run() {
    let mut world = World::uniform(3, 0.25, &[1.0, 3.0]);
    let [light, heavy] = [0, 1].map(|tenant| world.submit(tenant, 6, MB, Habit::Busy));
    let activity = Activity { cpus: 0.06, runnable: 2.0, busy: 1.0, waits_per_s: 0.0 };
    let jobs = vec![
        JobLoad { job: light, threads: 2, runnable: 2.0, activity, ..JobLoad::default() },
        JobLoad { job: heavy, threads: 2, restoring_threads: 2, ..JobLoad::default() },
    ];
    let report = Report { jobs, ..Report::default() };
    for _ in 0..60 {
        world.now += Duration::from_millis(100);
        (0..3).for_each(|node| world.planner.report(world.now, NodeId(node), &report));
        world.planner.plan(world.now);
    }
    assert_eq!(world.planner.expected(NodeId(0)).len(), 2);
}

#[test]
fn a_tenant_is_owed_no_more_for_an_outage_because_its_rivals_threads_had_no_node() {
    let mut world = World::uniform(2, 0.25, &[1.0, 3.0]);
    let [light, heavy] = [0, 1].map(|tenant| world.submit(tenant, 4, MB, Habit::Busy));
    world.run(30.0);
    world.lose(1);
    let jobs = vec![JobLoad { job: light, threads: 1, restoring_threads: 1, ..JobLoad::default() }];
    let report = Report { jobs, ..Report::default() };
    world.fail_over();
    for (job, rank) in (0..4).map(|rank| (heavy, rank)).chain((1..4).map(|rank| (light, rank))) {
        world.planner.locate(ThreadKey { job, thread: ThreadId(rank) }, None);
    }
    for _ in 0..40 {
        world.now += Duration::from_millis(100);
        world.planner.report(world.now, NodeId(0), &report);
        world.planner.plan(world.now);
    }
    let lags = world.planner.lags();
    assert!((lags[0].1 - lags[1].1 / 3.0).abs() < 0.05, "{lags:?}");
}

#[test]
fn ranks_that_ended_before_a_failover_are_owed_nothing() {
    let [if_lost, if_ended] = [0, 4].map(|ended_ranks| {
        let mut world = World::uniform(2, 0.25, &[1.0, 3.0]);
        let [job, absent] = [0, 1].map(|tenant| world.submit(tenant, 4, MB, Habit::Busy));
        world.run(30.0);
        world.fail_over();
        for rank in 0..4 {
            world.planner.locate(ThreadKey { job: absent, thread: ThreadId(rank) }, None);
        }
        world.planner.inherit_ended_ranks(absent, ended_ranks);
        let activity = Activity { cpus: 0.25, runnable: 2.0, busy: 1.0, waits_per_s: 0.0 };
        let load = JobLoad { job, threads: 2, runnable: 2.0, activity, ..JobLoad::default() };
        let mut report = Report { jobs: vec![load], ..Report::default() };
        let tenant = world.planner.lags()[0].0;
        for step in 0..40 {
            world.now += Duration::from_millis(100);
            report.cpu.used = vec![(tenant, Duration::from_millis(25) * step)];
            (0..2).for_each(|node| world.planner.report(world.now, NodeId(node), &report));
            world.planner.plan(world.now);
        }
        world.planner.lags()[1].1
    });
    assert!(if_lost > 0.2 && if_ended < 0.05, "it was owed {if_lost} and {if_ended}");
}
