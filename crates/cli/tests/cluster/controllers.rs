//! Losing one controller ends no session. Losing them all delays work, and loses none.

use crate::support::{
    DEADLINE, TestCluster, eventually, launch,
    programs::{behave, rust},
    scratch, until,
};
use std::{
    collections::{BTreeMap, BTreeSet},
    fs::{self, File},
    io::Write,
    net::TcpListener,
    process::Command,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
    thread,
    time::Duration,
};
use tempfile::TempDir;
use tidewater_client::{Client, Config, Launch};
use tidewater_local::NodeOptions;
use tidewater_model::{JobId, Recovery};

const CONTROLLERS: [&str; 3] = ["controller-0", "controller-1", "controller-2"];
const ETCD: [&str; 3] = ["etcd-0", "etcd-1", "etcd-2"];

fn with_three_controllers() -> TestCluster {
    TestCluster::with(3, |layout| layout.controllers = 3)
}

/// Waits until one of the controllers answers, and returns its name.
fn leader(cluster: &TestCluster) -> &'static str {
    eventually("a controller leads", || {
        let mut urls = cluster.config().controllers.iter().zip(CONTROLLERS);
        let leads = |url: &String| {
            let config = Config { controllers: vec![url.clone()], ..cluster.config().clone() };
            Client::new(&config).unwrap().with_patience(Duration::ZERO).cluster().is_ok()
        };
        urls.find_map(|(url, name)| leads(url).then_some(name))
    })
}

/// Prints the numbers from 0 for longer than any test lasts.
fn counting() -> Launch {
    launch(&behave(), 1, &["count", "1000000000", "5"])
}

/// Waits for more output, and checks that none of it was lost or repeated.
#[track_caller]
fn still_counting(cluster: &TestCluster, job: JobId) {
    let client = cluster.client().with_patience(DEADLINE);
    let before = client.output(job).unwrap().stdout.len();
    let stdout = eventually("the job prints", || {
        Some(client.output(job).unwrap().stdout).filter(|stdout| stdout.len() > before + 200)
    });
    let stdout = String::from_utf8(stdout).unwrap();
    assert!(stdout.lines().zip(0..).all(|(line, n)| line.parse() == Ok(n)), "{stdout}");
}

/// Whether any node has frozen its threads for want of a lease.
pub fn a_lease_lapsed(cluster: &TestCluster) -> bool {
    cluster.layout().nodes.iter().any(|node| has_logged(cluster, &node.name, "the lease lapsed"))
}

fn has_logged(cluster: &TestCluster, name: &str, words: &str) -> bool {
    fs::read_to_string(cluster.log_of(name)).unwrap().contains(words)
}

/// When a session ends, its node's threads are rolled back.
fn sessions(cluster: &TestCluster) -> Vec<Option<u32>> {
    cluster.client().nodes().unwrap().iter().map(|node| node.session).collect()
}

#[test]
fn threads_outlive_their_only_controller_without_being_restored() {
    let cluster = TestCluster::start(2);
    let job = cluster.submit(&counting());
    let (before, epoch) = (sessions(&cluster), cluster.running(job)[0].epoch);
    for outage in [Duration::ZERO, Duration::from_secs(5)] {
        cluster.kill("controller-0").unwrap();
        thread::sleep(outage);
        cluster.restart("controller-0").unwrap();
        still_counting(&cluster, job);
    }
    assert!(a_lease_lapsed(&cluster));
    // It has heard from nobody for longer than a lease, and that is nobody's fault but its own.
    cluster.pause("controller-0").unwrap();
    thread::sleep(Duration::from_secs(5));
    cluster.resume("controller-0").unwrap();
    still_counting(&cluster, job);
    assert_eq!((sessions(&cluster), cluster.running(job)[0].epoch), (before, epoch));
}

/// That a rank of such a job has finished is not saved, so the next leader must be told again.
#[test]
fn a_coupled_job_ends_although_its_ranks_finish_under_different_leaders() {
    let cluster = TestCluster::start(2);
    let stagger = launch(&behave(), 2, &["stagger", "5"]);
    let job = cluster.submit(&Launch { recovery: Some(Recovery::Job), ..stagger });
    cluster.lines(job, 1);
    thread::sleep(Duration::from_secs(1));
    cluster.kill("controller-0").unwrap();
    cluster.restart("controller-0").unwrap();
    cluster.wait_until_up().unwrap();
    assert_eq!(cluster.succeeded(job), "done\ndone\n");
}

#[test]
fn losing_any_one_controller_or_etcd_member_ends_no_session() {
    lose_each_in_turn(&with_three_controllers());
}

#[test]
fn a_leader_that_most_nodes_cannot_reach_gives_way_to_another_on_the_same_etcd() {
    // Two of the nodes start under a shell that strikes an address from their list of controllers.
    let dir = scratch();
    let edit = dir.path().join("edit");
    fs::write(&edit, "").unwrap();
    let shell = format!("exec $(echo \"$@\" | sed -f {})", edit.display());
    let cluster = TestCluster::with(3, |layout| {
        layout.controllers = 3;
        for node in &mut layout.nodes[1..] {
            node.prefix = ["sh", "-c", &shell, "sh"].map(String::from).into();
        }
    });
    let (first, address) = (leader(&cluster), cluster.client().cluster().unwrap().leader);
    fs::write(&edit, format!("s/{address}/127.0.0.1:1/")).unwrap();
    for node in ["node-1", "node-2"] {
        cluster.kill(node).unwrap();
        cluster.restart(node).unwrap();
    }
    until("another controller leads", || leader(&cluster) != first);
    cluster.wait_until_up().unwrap();
    still_counting(&cluster, cluster.submit(&counting()));
}

/// Three nodes: the leader serves one, and each other controller is steward to another.
pub fn in_cells(dir: TempDir) -> TestCluster {
    let cluster = TestCluster::in_folder(dir, 3, |layout| {
        layout.controllers = 3;
        layout.controller_args = vec!["--cell-nodes=1".into()];
    });
    until("two stewards serve", || stewards(&cluster).len() == 2);
    cluster
}

/// Each controller that is serving as a steward, with one of its nodes.
fn stewards(cluster: &TestCluster) -> BTreeMap<String, String> {
    let steward_of = |node: &NodeOptions| {
        let log = fs::read_to_string(cluster.log_of(&node.name)).unwrap();
        let address = log.rsplit_once("now served by ")?.1.lines().next()?.to_owned();
        Some((cluster.controller_at(&address)?, node.name.clone()))
    };
    cluster.layout().nodes.iter().filter_map(steward_of).collect()
}

#[test]
fn in_cells_losing_any_one_controller_ends_no_session() {
    lose_stewards_and_leaders_in_turn(&in_cells(scratch()));
}

pub fn lose_stewards_and_leaders_in_turn(cluster: &TestCluster) {
    let job = cluster.submit(&counting());
    let (before, epoch) = (sessions(cluster), cluster.running(job)[0].epoch);
    for (is_leader, is_killed) in [(false, true), (false, false), (true, true), (true, false)] {
        let (steward, node) = eventually("two stewards serve", || {
            let mut stewards = stewards(cluster);
            stewards.remove(leader(cluster));
            stewards.pop_first().filter(|_| stewards.len() == 1)
        });
        cluster.client().move_threads(job, &node, None).unwrap();
        let victim = if is_leader { leader(cluster) } else { &steward };
        if is_killed { cluster.kill(victim) } else { cluster.pause(victim) }.unwrap();
        // Until every lease and warrant from before the fault is over.
        thread::sleep(Duration::from_secs(11));
        still_counting(cluster, job);
        if is_killed { cluster.restart(victim) } else { cluster.resume(victim) }.unwrap();
    }
    let thread = &cluster.running(job)[0];
    assert_eq!((sessions(cluster), thread.epoch), (before, epoch + thread.moves));
}

#[test]
fn in_cells_a_node_that_dies_is_given_up_with_or_without_its_steward() {
    let cluster = in_cells(scratch());
    let job = cluster.submit(&counting());
    for with_steward in [false, true] {
        let (steward, node) = eventually("a steward serves", || stewards(&cluster).pop_first());
        cluster.client().move_threads(job, &node, None).unwrap();
        still_counting(&cluster, job);
        cluster.kill(&node).unwrap();
        if with_steward {
            cluster.kill(&steward).unwrap();
        }
        until("it has another node", || cluster.running(job)[0].node.as_ref() != Some(&node));
        still_counting(&cluster, job);
        cluster.restart(&node).unwrap();
        cluster.wait_until_up().unwrap();
    }
}

pub fn lose_each_in_turn(cluster: &TestCluster) {
    let job = cluster.submit(&counting());
    let (before, epoch) = (sessions(cluster), cluster.running(job)[0].epoch);
    for member in ETCD {
        for victim in [leader(cluster), member] {
            cluster.kill(victim).unwrap();
            still_counting(cluster, job);
            cluster.restart(victim).unwrap();
        }
        // It is still lost until then, and the next would be a second.
        until("the member votes again", || has_logged(cluster, member, "votes again"));
    }
    let paused = leader(cluster);
    cluster.pause(paused).unwrap();
    still_counting(cluster, job);
    cluster.resume(paused).unwrap();
    still_counting(cluster, job);
    assert_eq!((sessions(cluster), cluster.running(job)[0].epoch), (before, epoch));
}

/// This strikes wherever the replacement has got to. The next two force the overlap.
#[test]
fn losing_an_etcd_member_just_as_another_is_being_replaced_only_delays_work() {
    let cluster = with_three_controllers();
    let job = cluster.submit(&counting());
    still_counting(&cluster, job);
    cluster.restart("etcd-0").unwrap();
    until("it has given up its vote", || {
        cluster.dir_of("etcd-0").join("joining").exists()
            || has_logged(&cluster, "etcd-0", "votes again")
    });
    cluster.kill("etcd-1").unwrap();
    thread::sleep(Duration::from_secs(2));
    cluster.restart("etcd-1").unwrap();
    until("it has its vote back", || has_logged(&cluster, "etcd-0", "votes again"));
    still_counting(&cluster, job);
}

#[test]
fn losing_an_etcd_member_while_another_is_still_catching_up_only_delays_work() {
    lose_a_member_while_another_has_no_vote(false);
}

#[test]
fn losing_an_etcd_members_disk_while_another_is_still_catching_up_only_delays_work() {
    lose_a_member_while_another_has_no_vote(true);
}

fn lose_a_member_while_another_has_no_vote(wipe: bool) {
    let cluster = with_three_controllers();
    let job = cluster.submit(&counting());
    still_counting(&cluster, job);
    let (before, epoch) = (sessions(&cluster), cluster.running(job)[0].epoch);
    cluster.kill("etcd-0").unwrap();
    // With its port taken it can give up its vote, but cannot run to get it back.
    let ports = fs::read_to_string(cluster.dir_of("ports.toml")).unwrap();
    let ports: toml::Table = ports.parse().unwrap();
    let peer = format!("127.0.0.1:{}", ports["etcd"][0]["peer"]);
    let blocker = eventually("its port is free", || TcpListener::bind(&peer).ok());
    let log = || fs::read_to_string(cluster.log_of("etcd-0")).unwrap();
    let earlier = log().len();
    let has_logged = |words| log()[earlier..].contains(words);
    cluster.restart("etcd-0").unwrap();
    until("it has been added as a learner", || has_logged("etcd ended"));
    still_counting(&cluster, job);

    cluster.kill("etcd-1").unwrap();
    drop(blocker);
    if wipe {
        fs::remove_dir_all(cluster.dir_of("etcd-1")).unwrap();
    }
    let client = cluster.client().with_patience(Duration::ZERO);
    until("no controller can lead", || client.cluster().is_err());
    assert!(!has_logged("votes again"), "the faults did not overlap");
    cluster.restart("etcd-1").unwrap();

    until("it has its vote back", || has_logged("votes again"));
    cluster.wait_until_up().unwrap();
    still_counting(&cluster, job);
    assert_eq!((sessions(&cluster), cluster.running(job)[0].epoch), (before, epoch));
}

#[test]
fn losing_every_controller_and_etcd_member_delays_work_and_loses_none() {
    let cluster = with_three_controllers();
    let job = cluster.submit(&counting());
    let spawning = cluster.submit(&launch(&rust("churn"), 3, &["1000", "8", "4"]));
    still_counting(&cluster, job);
    let all = || CONTROLLERS.into_iter().chain(ETCD);
    all().for_each(|name| cluster.kill(name).unwrap());
    thread::sleep(Duration::from_secs(5));
    all().for_each(|name| cluster.restart(name).unwrap());

    still_counting(&cluster, job);
    let joined = BTreeSet::from_iter(cluster.succeeded(spawning).lines().map(String::from));
    assert_eq!(joined, (0..3).map(|rank| format!("rank {rank} joined 1000")).collect());
}

#[test]
fn submissions_retried_through_etcd_failovers_each_make_one_job() {
    let (cluster, done) = (with_three_controllers(), AtomicBool::new(false));
    let (client, greet) =
        (cluster.client().with_patience(DEADLINE), launch(&behave(), 1, &["greet"]));
    let submit_until_done = || {
        let mut made = Vec::new();
        while !done.load(Relaxed) {
            let submit = client.prepare(&greet, &mut |_| ()).unwrap();
            let job = client.submit(&submit).unwrap().id;
            client.wait(job).unwrap();
            assert_eq!(client.submit(&submit).unwrap().id, job);
            made.push(job);
        }
        made
    };
    let made = thread::scope(|scope| {
        let submitters = [(); 4].map(|()| scope.spawn(submit_until_done));
        for _ in 0..3 {
            let so_far = client.jobs().unwrap().len();
            until("jobs are being made", || client.jobs().unwrap().len() > so_far + 8);
            cluster.restart(leader(&cluster)).unwrap();
        }
        done.store(true, Relaxed);
        BTreeSet::from_iter(submitters.into_iter().flat_map(|submitter| submitter.join().unwrap()))
    });
    assert_eq!(made, client.jobs().unwrap().iter().map(|job| job.id).collect());
    made.into_iter().for_each(|job| assert_eq!(cluster.succeeded(job), "rank 0 of 1\n"));
}

#[test]
fn output_and_programs_outlive_every_disk_of_etcds_controllers_one_at_a_time() {
    let cluster = with_three_controllers();
    let ended = cluster.submit(&launch(&behave(), 1, &["count", "100", "0"]));
    let output = cluster.succeeded(ended);
    let job = cluster.submit(&counting());
    for name in CONTROLLERS {
        still_counting(&cluster, job);
        cluster.kill(name).unwrap();
        fs::remove_dir_all(cluster.dir_of(name)).unwrap();
        cluster.restart(name).unwrap();
        still_counting(&cluster, job);
        assert_eq!(cluster.stdout(ended), output);
        let log = || fs::read_to_string(cluster.log_of(name)).unwrap();
        let since_start = || log().rsplit("listening for nodes").next().unwrap().to_owned();
        until("its copies are rebuilt", || since_start().contains("holds a copy of all"));
    }
    // A node with an empty disk can only get the program from one of the rebuilt copies.
    cluster.kill("node-0").unwrap();
    fs::remove_dir_all(cluster.dir_of("node-0")).unwrap();
    cluster.restart("node-0").unwrap();
    cluster.wait_until_up().unwrap();
    cluster.client().move_threads(job, "node-0", None).unwrap();
    still_counting(&cluster, job);
}

#[test]
fn a_controller_whose_disk_is_full_confirms_nothing_and_carries_on_once_there_is_room() {
    if !Command::new("unshare").args(["-rm", "true"]).status().is_ok_and(|ran| ran.success()) {
        return eprintln!("skipped: this system does not allow user namespaces");
    }
    let cluster = TestCluster::with(2, |layout| {
        let script = r#"mkdir -p "$0" && mount -t tmpfs -o size=64m none "$0" && exec "$@""#;
        let dir = layout.dir.join("controller-0").display().to_string();
        layout.controller_prefix =
            ["unshare", "-rm", "sh", "-c", script, &dir].map(From::from).into();
    });
    let job = cluster.submit(&counting());
    still_counting(&cluster, job);
    let (pid, dir) = (cluster.pid("controller-0").unwrap(), cluster.dir_of("controller-0"));
    let ballast = format!("/proc/{pid}/root{}/ballast", dir.display());
    let mut file = File::create(&ballast).unwrap();
    while file.write_all(&[1; 4096]).is_ok() {}

    fs::write(cluster.path("input"), vec![7; 8 << 20]).unwrap();
    let with_input =
        Launch { inputs: vec![cluster.path("input")], ..launch(&behave(), 1, &["greet"]) };
    assert!(cluster.client().start(&with_input).is_err());
    // Fill what room the catalog has inside its own file, too.
    let (client, padding) = (cluster.client().with_patience(Duration::ZERO), "x".repeat(100_000));
    let padded = launch(&behave(), 1, &["idle", &padding]);
    let confirmed = Vec::from_iter((0..1_000).map_while(|_| client.start(&padded).ok()));
    assert!(confirmed.len() < 1_000);

    drop(file);
    fs::remove_file(ballast).unwrap();
    still_counting(&cluster, job);
    confirmed.iter().for_each(|job| drop(cluster.running(job.id)));
    assert_eq!(cluster.succeeded(cluster.submit(&with_input)), "rank 0 of 1\n");
}

/// Each child checks that its heap is its own, and each new leader that no two extents overlap.
#[test]
fn no_address_is_handed_out_twice_while_nodes_and_the_controller_die_amid_churn() {
    let cluster = TestCluster::start(4);
    let job = cluster.submit(&launch(&rust("churn"), 4, &["1000000000", "8", "256"]));
    let churn_on = || {
        let before = cluster.alive(job).progress;
        until("threads come and go", || cluster.alive(job).progress > before + 200);
    };
    for node in &cluster.layout().nodes {
        churn_on();
        cluster.restart(&node.name).unwrap();
        cluster.wait_until_up().unwrap();
        churn_on();
        cluster.restart("controller-0").unwrap();
    }
    churn_on();
    // An entry that a crash had leaked would still count as a thread.
    until("only the ranks and their children live", || cluster.alive(job).threads <= 4 * (1 + 9));
    assert!(cluster.take_exits().is_empty());
}
