//! `tidewater dev`: what it starts, what it leaves behind, and what survives it.

use crate::support::{
    TIDEWATER,
    command::{Ran, Running},
    eventually, launch,
    programs::behave,
    scratch, show_logs, system, until,
};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    fs,
    os::unix::fs::{PermissionsExt, symlink},
    path::PathBuf,
    thread,
};
use tempfile::TempDir;
use tidewater_local::{Cluster, Layout, cores};

struct Dev {
    process: Running,
    dir: TempDir,
}

impl Dev {
    fn start(options: &str) -> Self {
        let dir = scratch();
        let mut dev = Self { process: Self::launch(&dir, options), dir };
        until("admin.toml appears", || {
            dev.process.assert_alive();
            dev.config().exists()
        });
        dev
    }

    fn launch(dir: &TempDir, options: &str) -> Running {
        Running::tidewater(dir.path(), None, &format!("dev --dir cluster {options}"))
    }

    fn config(&self) -> PathBuf {
        self.dir.path().join("cluster/admin.toml")
    }

    fn spawn(&self, words: &str) -> Running {
        Running::tidewater(self.dir.path(), Some(&self.config()), words)
    }

    fn tidewater(&self, words: &str) -> Ran {
        self.spawn(words).finish()
    }

    /// Starts a thread on each of two nodes, and returns every process of the cluster.
    fn busy_processes(&self) -> Vec<u32> {
        let job = self.tidewater(&format!("run -d -n 2 '{}' spin", behave().display())).job();
        until("both spin", || self.tidewater(&format!("logs {job}")).ok().lines().count() == 2);
        self.tidewater(&format!("move {job} --rank 0 --to node-0")).ok();
        self.tidewater(&format!("move {job} --rank 1 --to node-1")).ok();
        let processes = system::descendants(self.process.pid());
        assert!(processes.len() >= 4, "a controller, two nodes and workers: {processes:?}");
        processes
    }

    /// The node's state and pid.
    fn node(&self, name: &str) -> (String, u32) {
        let nodes = self.tidewater("nodes --json").json();
        let node = nodes.iter().find(|node| node["name"] == name).unwrap();
        (node["state"].as_str().unwrap().into(), node["pid"].as_u64().unwrap() as u32)
    }
}

impl Drop for Dev {
    fn drop(&mut self) {
        if thread::panicking() {
            show_logs(&self.dir.path().join("cluster"));
        }
    }
}

fn crash(pid: u32) {
    kill_process(Pid::from_raw(pid as i32).unwrap(), Signal::KILL).unwrap();
}

#[test]
fn every_node_is_up_once_the_config_appears_and_is_a_process_on_loopback() {
    let dev = Dev::start("--nodes 3 --cpus 0.5 --memory 1GiB");
    let nodes = dev.tidewater("nodes --json").json();
    let processes = system::descendants(dev.process.pid());

    assert_eq!(nodes.len(), 3);
    for (index, node) in nodes.iter().enumerate() {
        assert_eq!(node["name"], format!("node-{index}"));
        assert_eq!((&node["state"], &node["threads"]), (&"up".into(), &0.into()));
        assert_eq!((&node["memory_bytes"], &node["cpus"]), (&0.into(), &0.5.into()));
        assert!(processes.contains(&(node["pid"].as_u64().unwrap() as u32)));
    }
    let addresses: Vec<_> = processes.iter().flat_map(|&pid| system::listening(pid)).collect();
    assert!(addresses.len() >= 5 && addresses.iter().all(|address| address.ip().is_loopback()));
    assert_eq!(fs::metadata(dev.config()).unwrap().permissions().mode() & 0o077, 0);
}

#[test]
fn a_pinned_node_and_its_workers_keep_to_cores_of_their_own() {
    let allowed = cores::allowed().unwrap();
    let dev = Dev::start("--nodes 2 --cpus 1 --pin");
    dev.busy_processes();
    for (index, node) in dev.tidewater("nodes --json").json().iter().enumerate() {
        let pid = node["pid"].as_u64().unwrap() as u32;
        assert_eq!(node["cpus"], 1.0);
        assert!(!fs::read_to_string(format!("/proc/{pid}/cmdline")).unwrap().contains("--cpus"));
        let workers = system::descendants(pid);
        assert!(!workers.is_empty());
        for pid in workers.into_iter().chain([pid]) {
            let only_core = system::status_number(pid, "Cpus_allowed_list");
            assert_eq!(only_core, Some(allowed[index] as u64));
        }
    }
}

#[test]
fn pinning_is_refused_without_enough_whole_cores() {
    let dir = scratch();
    Dev::launch(&dir, "--pin --cpus 0.5").finish().refused(&["whole number", "0.5"]);
    Dev::launch(&dir, "--pin --nodes 5000").finish().refused(&["5000 cores", "fewer nodes"]);
    assert!(!dir.path().join("cluster").exists());
}

#[test]
fn stopping_it_leaves_no_process_behind() {
    for signal in [Signal::INT, Signal::TERM] {
        let mut dev = Dev::start("--nodes 2");
        let processes = dev.busy_processes();
        dev.process.signal(signal);
        dev.process.finish().ok();
        assert!(!processes.into_iter().any(system::is_alive));
    }
}

#[test]
fn killing_it_leaves_no_process_behind() {
    let dev = Dev::start("--nodes 2");
    let processes = dev.busy_processes();
    dev.process.signal(Signal::KILL);
    until("all are gone", || !processes.iter().any(|&pid| system::is_alive(pid)));
}

#[test]
fn starting_again_resumes_a_job_and_its_follower_misses_nothing() {
    for signal in [Signal::TERM, Signal::KILL] {
        let mut dev = Dev::start("--nodes 2");
        let program = behave().display().to_string();
        let mut run = dev.spawn(&format!("run --checkpoint-every 1s '{program}' count 200 25"));
        until("it is under way", || run.stdout().len() > 150);

        dev.process.signal(signal);
        dev.process.finish();
        dev.process = Dev::launch(&dev.dir, "--nodes 2");

        assert_eq!(run.finish().ok(), (0..200).map(|n| format!("{n}\n")).collect::<String>());
    }
}

#[test]
fn a_node_or_controller_that_dies_comes_back() {
    let mut dev = Dev::start("--nodes 2");
    let [(_, first), (_, second)] = ["node-0", "node-1"].map(|name| dev.node(name));
    let processes = system::descendants(dev.process.pid());
    let controller = processes.into_iter().find(|&pid| system::listening(pid).len() == 2).unwrap();

    crash(first);
    crash(controller);
    until("the controller is back", || dev.tidewater("nodes").status == Some(0));
    until(
        "node-0 is back",
        || matches!(dev.node("node-0"), (up, pid) if up == "up" && pid != first),
    );

    until("node-1 is up, as it was", || dev.node("node-1") == ("up".into(), second));
    dev.process.assert_alive();
    assert_eq!(dev.tidewater(&format!("run '{}' greet", behave().display())).ok(), "rank 0 of 1\n");
}

#[test]
fn a_dead_node_can_be_left_dead() {
    let mut dev = Dev::start("--nodes 3 --no-restart");
    crash(dev.node("node-2").1);
    until("it is down", || dev.node("node-2").0 == "down");
    let said = eventually("dev notices", || {
        String::from_utf8(dev.process.stderr()).ok().filter(|said| said.contains("node-2 ended"))
    });
    assert!(!said.contains("start again"), "{said}");
    dev.process.assert_alive();
}

#[test]
fn two_clusters_cannot_share_a_folder() {
    let dev = Dev::start("--nodes 1");
    Dev::launch(&dev.dir, "--nodes 1").finish().refused(&["already running"]);
    assert_eq!(dev.node("node-0").0, "up");
}

#[test]
fn with_no_cluster_configured_run_makes_its_own_and_other_commands_say_what_to_do() {
    let dir = scratch();
    let tidewater = |words: &str| Running::tidewater(dir.path(), None, words).finish();
    assert_eq!(tidewater(&format!("run '{}' greet", behave().display())).ok(), "rank 0 of 1\n");
    tidewater("jobs").refused(&["TIDEWATER_CONFIG", "tidewater dev"]);
    tidewater("no-such-command").refused(&["--help"]);
}

#[test]
fn a_log_that_cannot_be_written_stops_nothing() {
    let dir = scratch();
    let logs = dir.path().join("logs");
    fs::create_dir(&logs).unwrap();
    for log in ["controller-0.log", "node-0.log"] {
        symlink("/dev/full", logs.join(log)).unwrap();
    }
    let cluster = Cluster::launch(Layout::new(TIDEWATER, dir.path(), 1)).unwrap();
    until("the node is up", || {
        assert_eq!(cluster.take_exits(), []);
        cluster.client().nodes().is_ok_and(|nodes| nodes.len() == 1)
    });
    let job = cluster.client().start(&launch(&behave(), 1, &["greet"])).unwrap().id;
    until("a job succeeds", || cluster.client().job(job).unwrap().exit_status == Some(0));
}
