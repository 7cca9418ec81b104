//! Each way of copying a thread gives the same answers, in bounded bytes.

use crate::support::{
    TestCluster, launch,
    programs::{compiled, native_stdout, rust},
    until,
};
use std::{sync::mpsc, thread, time::Duration};
use tidewater_client::Launch;

fn cluster(method: &str) -> TestCluster {
    TestCluster::with(3, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.args.push(format!("--move-method={method}")));
    })
}

fn changes_no_answer(method: &str) {
    let cluster = cluster(method);
    for job in [launch(&rust("globals"), 4, &["100"]), launch(&compiled("state.c"), 4, &["100"])] {
        let id = cluster.submit(&job);
        assert!(cluster.shuffle(id).moves > 0);
        cluster.succeeded(id);
        (0..job.ranks)
            .for_each(|rank| assert_eq!(cluster.stdout_of(id, rank), native_stdout(&job, rank)));
    }
    let storm = cluster.submit(&launch(&rust("storm"), 4, &["100"]));
    cluster.shuffle(storm);
    cluster.succeeded(storm);
    assert_eq!(cluster.threads_restored(), 0);
}

#[test]
fn stop_and_copy_changes_no_answer() {
    changes_no_answer("stop");
}

#[test]
fn pre_copy_changes_no_answer() {
    changes_no_answer("pre");
}

#[test]
fn post_copy_changes_no_answer() {
    changes_no_answer("post");
}

#[test]
fn a_hot_heap_arrives_whole_and_is_never_sent_twice_over() {
    for (method, pattern) in
        [("auto", "sweep"), ("auto", "random"), ("pre", "sweep"), ("post", "random")]
    {
        let cluster = cluster(method);
        let job = cluster.submit(&launch(&rust("scribble"), 1, &["128", "128", "0", pattern]));
        cluster.lines(job, 1);
        for _ in 0..4 {
            cluster.move_on(job);
            // The second of these was begun after the move.
            cluster.next_lines(job, 2);
        }
        let arrivals =
            || {
                Vec::from_iter((0..3).flat_map(|node| {
                    cluster.client().arrivals(&format!("node-{node}"), 0).unwrap()
                }))
            };
        until("every move to be whole", || arrivals().len() >= 4);
        assert!(arrivals().iter().all(|arrival| arrival.sent_bytes <= 2 * arrival.size_bytes));
        assert_eq!(cluster.threads_restored(), 0);
    }
}

/// Its links are so slow that a move can be caught half way.
fn paced_cluster(nodes: usize) -> TestCluster {
    TestCluster::with(nodes, |layout| {
        layout.nodes.iter_mut().for_each(|node| node.args.push("--link=400Mbit".into()));
    })
}

#[test]
fn hot_threads_that_wait_their_turn_arrive_though_the_first_ones_source_dies() {
    let cluster = paced_cluster(4);
    let hot = Launch {
        checkpoint_every: None,
        ..launch(&rust("scribble"), 1, &["64", "64", "0", "random"])
    };
    let jobs = ["node-0", "node-1", "node-2"].map(|source| {
        let job = cluster.submit(&hot);
        cluster.lines(job, 1);
        cluster.client().move_threads(job, source, None).unwrap();
        cluster.next_lines(job, 2);
        (job, source)
    });

    let (cluster, (landed, first)) = (&cluster, mpsc::channel());
    thread::scope(|scope| {
        for (job, source) in jobs {
            let landed = landed.clone();
            scope.spawn(move || {
                landed.send(cluster.client().move_threads(job, "node-3", None).map(|_| source))
            });
        }
        // A move is answered at its release, while the pages are still following.
        cluster.kill(first.recv().unwrap().unwrap()).unwrap();
    });
    assert!(first.try_iter().all(|moved| moved.is_ok()));
    jobs.iter().for_each(|(job, _)| drop(cluster.next_lines(*job, 2)));
    assert!(cluster.threads_restored() <= 1);
}

#[test]
fn a_warm_thread_keeps_its_pages_though_its_destination_dies() {
    let cluster = paced_cluster(2);
    let job = cluster.submit(&Launch {
        checkpoint_every: Some(Duration::from_millis(200)),
        ..launch(&rust("scribble"), 1, &["64", "32", "10", "random"])
    });
    let checkpoints = || -> u64 {
        cluster.client().nodes().unwrap().iter().map(|node| node.counters.checkpoints).sum()
    };
    let await_checkpoint = || {
        let before = checkpoints();
        until("there is a fresh checkpoint", || checkpoints() > before + 1);
    };

    await_checkpoint();
    let from = cluster.running(job).remove(0).node.unwrap();
    let to = if from == "node-0" { "node-1" } else { "node-0" };
    thread::scope(|scope| {
        scope.spawn(|| cluster.client().move_threads(job, to, None));
        until("the destination has a worker", || !cluster.workers(to).is_empty());
        cluster.kill(to).unwrap();
        cluster.restart(to).unwrap();
    });
    cluster.wait_until_up().unwrap();

    for _ in 0..6 {
        await_checkpoint();
        cluster.move_on(job);
    }
    cluster.next_lines(job, 2);
    let arrivals = cluster.client().arrivals(to, 0).unwrap();
    assert!(arrivals.iter().any(|it| it.sent_bytes < it.size_bytes), "{arrivals:?}");
}
