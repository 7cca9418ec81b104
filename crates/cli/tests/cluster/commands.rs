//! The everyday commands, as a script sees them.

use crate::support::{
    TestCluster,
    command::Running,
    launch,
    programs::{behave, repository},
    until,
};
use rustix::process::Signal;
use std::process::Command;
use tidewater_model::api::JobState;

#[test]
fn each_rank_gets_its_arguments_and_its_users_home_and_no_other_variable_unasked() {
    let cluster = TestCluster::start(2);
    let words = format!(
        "run -n 3 --env 'A=b c=d' '{}' -- greet A HOME TIDEWATER_CONFIG '-n 2'",
        behave().display()
    );
    let stdout = cluster.tidewater(&words).ok();

    let mut lines: Vec<_> = stdout.lines().collect();
    lines.sort();
    let home = std::env::var("HOME").unwrap_or("unset".into());
    let line = |rank| {
        format!("rank {rank} of 3 [A]=b c=d [HOME]={home} [TIDEWATER_CONFIG]=unset [-n 2]=unset")
    };
    assert_eq!(lines, [0, 1, 2].map(line));
}

#[test]
fn output_arrives_unaltered_on_both_streams_and_can_be_read_again() {
    let cluster = TestCluster::start(2);
    let native = Command::new(behave()).args(["babble", "5000000"]).output().unwrap();

    let run = cluster.tidewater(&format!("run '{}' babble 5000000", behave().display()));
    let job = cluster.client().jobs().unwrap()[0].id;
    for ran in [
        run,
        cluster.tidewater(&format!("logs {job}")),
        cluster.tidewater(&format!("logs -f {job}")),
    ] {
        assert_eq!(ran.status, Some(0));
        assert!(ran.stdout == native.stdout && ran.stderr == native.stderr);
    }
}

#[test]
fn logs_can_say_which_thread_wrote_what() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&behave(), 4, &["greet"]));
    cluster.succeeded(job);
    assert_eq!(cluster.tidewater(&format!("logs {job} --rank 2 --label")).ok(), "2: rank 2 of 4\n");
}

#[test]
fn one_ranks_failure_ends_the_job_with_its_status() {
    let cluster = TestCluster::start(2);
    let program = behave().display().to_string();
    cluster.tidewater(&format!("run -n 4 '{program}' fail 2 17")).failed(17, &["rank 2"]);

    let job = cluster.tidewater(&format!("run --detach -n 4 '{program}' fail 0 3")).job();
    cluster.tidewater(&format!("wait {job}")).failed(3, &[]);
    until("the other ranks are gone", || {
        cluster.tidewater("nodes --json").json().iter().all(|node| node["threads"] == 0)
    });
}

#[test]
fn a_job_can_be_listed_and_cancelled_by_a_prefix_of_its_id() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&behave(), 3, &["spin"]));
    let prefix = &job.to_string()[..4];
    cluster.lines(job, 3);
    let mut wait = cluster.spawn(&format!("wait {prefix}"));

    let jobs = cluster.tidewater("jobs --json").json();
    assert_eq!((&jobs[0]["id"], &jobs[0]["state"]), (&job.to_string().into(), &"running".into()));
    assert!(cluster.tidewater("jobs").ok().contains(&job.to_string()));
    let threads = cluster.tidewater(&format!("threads {prefix} --json")).json();
    assert_eq!(threads.len(), 3);
    for (rank, thread) in threads.iter().enumerate() {
        assert_eq!((&thread["id"], &thread["rank"]), (&rank.into(), &rank.into()));
        assert!(thread["node"].as_str().unwrap().starts_with("node-"));
        assert!(thread["state"].is_string() && thread["moves"].is_u64());
        assert!(thread["memory_bytes"].as_u64().unwrap() > 0);
    }

    cluster.tidewater(&format!("cancel {prefix}")).ok();
    wait.finish().failed(130, &["cancelled"]);
    assert_eq!(cluster.tidewater(&format!("logs {job}")).ok(), "spinning\n".repeat(3));
    until("its workers end", || {
        ["node-0", "node-1"].iter().all(|node| cluster.workers(node).is_empty())
    });
    cluster.tidewater("wait zzz").refused(&["zzz"]);
}

#[test]
fn an_interrupt_cancels_a_run_but_only_detaches_a_follower() {
    let cluster = TestCluster::start(1);
    let mut run = cluster.spawn(&format!("run '{}' spin", behave().display()));
    until("it spins", || run.stdout() == b"spinning\n");
    let job = cluster.client().jobs().unwrap()[0].id;

    let mut logs = cluster.spawn(&format!("logs -f {job}"));
    until("the follower has caught up", || logs.stdout() == b"spinning\n");
    logs.signal(Signal::TERM);
    logs.finish();
    cluster.alive(job);

    run.signal(Signal::INT);
    let ran = run.finish();
    // It dies of the signal, or else a script would go on.
    assert!(
        ran.signal == Some(2) && String::from_utf8_lossy(&ran.stderr).contains("cancel"),
        "{ran:?}"
    );
    assert_eq!(cluster.client().job(job).unwrap().state, JobState::Cancelled);
}

#[test]
fn move_and_drain_return_when_the_threads_have_moved() {
    let cluster = TestCluster::start(3);
    let job = cluster.submit(&launch(&behave(), 6, &["idle"]));
    cluster.running(job);
    let places = || -> Vec<_> {
        cluster.client().threads(job).unwrap().into_iter().map(|t| t.node.unwrap()).collect()
    };

    cluster.tidewater(&format!("move {job} --to node-2")).ok();
    assert_eq!(places(), ["node-2"; 6]);
    cluster.tidewater(&format!("move {job} --to node-0 --rank 4")).ok();
    assert_eq!(places(), ["node-2", "node-2", "node-2", "node-2", "node-0", "node-2"]);

    cluster.tidewater("drain node-2").ok();
    assert!(!places().contains(&"node-2".into()));
    assert_ne!(cluster.tidewater("nodes --json").json()[2]["state"], "up");
    cluster.tidewater(&format!("move {job} --to node-2")).refused(&["node-2", "drain"]);

    cluster.tidewater("undrain node-2").ok();
    assert_eq!(cluster.tidewater("nodes --json").json()[2]["state"], "up");
    cluster.tidewater(&format!("move {job} --to node-2")).ok();
    assert_eq!(places(), ["node-2"; 6]);
}

#[test]
fn followers_sit_through_a_controllers_crash() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&launch(&behave(), 1, &["count", "300", "10"]));
    let mut followers = ["logs -f", "wait"].map(|verb| cluster.spawn(&format!("{verb} {job}")));
    until("it is under way", || followers[0].stdout().len() > 50);

    cluster.restart("controller-0").unwrap();

    assert_eq!(followers[0].finish().ok(), (0..300).map(|n| format!("{n}\n")).collect::<String>());
    followers[1].finish().ok();
}

#[test]
fn a_repeated_submission_makes_one_job() {
    let cluster = TestCluster::start(1);
    let client = cluster.client();
    let submit = client.prepare(&launch(&behave(), 1, &["greet"]), &mut |_| ()).unwrap();
    let job = client.submit(&submit).unwrap().id;
    cluster.succeeded(job);

    cluster.restart("controller-0").unwrap();

    assert_eq!(client.submit(&submit).unwrap().id, job);
    assert_eq!(client.jobs().unwrap().len(), 1);
}

#[test]
fn build_prints_the_path_of_a_program_that_runs() {
    let package = repository().join("tests/programs");
    let built = Running::tidewater(&package, None, "build --quiet --bin panics").finish().ok();
    let program = built.strip_suffix('\n').unwrap();

    let ran = TestCluster::start(1).tidewater(&format!("run '{program}' caught"));
    assert_eq!(ran.ok(), "unwound\ncarried on\n");
}

/// As `docs/OPERATIONS.md` says to upgrade a cluster.
#[test]
fn every_node_can_be_restarted_in_turn_with_no_thread_restarted() {
    let cluster = TestCluster::start(3);
    let checkpoint_every = Some(std::time::Duration::from_secs(1));
    let counting = launch(&behave(), 6, &["count", "1000000", "50"]);
    let job = cluster.submit(&tidewater_client::Launch { checkpoint_every, ..counting });
    cluster.running(job);

    for node in ["node-0", "node-1", "node-2"] {
        cluster.tidewater(&format!("drain {node}")).ok();
        cluster.signal(node, Signal::INT).unwrap();
        until("it has stopped", || !cluster.take_exits().is_empty());
        cluster.restart(node).unwrap();
        until("it is back", || {
            let nodes = cluster.client().nodes().unwrap();
            nodes.iter().any(|it| it.session.is_some() && Some(it.pid) == cluster.pid(node))
        });
        cluster.tidewater(&format!("undrain {node}")).ok();
        cluster.next_lines(job, 12);
        assert_eq!(cluster.threads_restored(), 0);
    }
}
