//! Each way of copying a thread gives the same answers, in bounded bytes.

use crate::support::{
    TestCluster, launch,
    programs::{compiled, native_stdout, rust},
    until,
};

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
