//! P2: what was checkpointed or logged outlasts lost machines and bad disks.
//!
//! The program is `diary`, whose output breaks if a thread ever goes back on what it has printed.

use crate::support::{TestCluster, eventually, launch, programs, until};
use rand::{Rng, SeedableRng, rngs::SmallRng, seq::IndexedRandom};
use std::{
    fs::{self, File},
    io::{self, Write},
    net::{Shutdown, TcpListener, TcpStream},
    os::unix::fs::{FileExt, MetadataExt},
    path::{Path, PathBuf},
    process::Command,
    sync::Arc,
    thread,
    time::Duration,
};
use tidewater_local::Layout;
use tidewater_model::{JobId, api::JobState};

/// How long a cluster is given to do something that it must not.
const TEMPTATION: Duration = Duration::from_secs(3);

struct Diary {
    cluster: TestCluster,
    job: JobId,
    ranks: u64,
}

impl Diary {
    fn start(nodes: usize, ranks: u64) -> Self {
        let diary = Self::submit(TestCluster::start(nodes), ranks);
        diary.goes_on();
        diary
    }

    fn submit(cluster: TestCluster, ranks: u64) -> Self {
        let job = cluster.submit(&launch(&programs::rust("diary"), ranks, &["2"]));
        Self { cluster, job, ranks }
    }

    /// How many steps each rank has printed, all of them in an unbroken chain.
    #[track_caller]
    fn steps(&self) -> Vec<usize> {
        let count = |rank| {
            let text = String::from_utf8(self.cluster.stdout_of(self.job, rank)).unwrap();
            let lines: Vec<_> = text[..text.rfind('\n').unwrap_or(0)].lines().collect();
            let mut state = "0000000000000000";
            for (step, line) in lines.iter().enumerate() {
                let after = line.strip_prefix(&format!("{step} {state} "));
                state = after.unwrap_or_else(|| panic!("rank {rank}: `{line}` follows {state}"));
            }
            lines.len()
        };
        (0..self.ranks).map(count).collect()
    }

    /// Waits until every rank has passed several more checkpoints.
    #[track_caller]
    fn goes_on(&self) {
        let before = self.steps();
        until("every rank goes on", || {
            self.cluster.alive(self.job);
            self.steps().iter().zip(&before).all(|(now, before)| *now >= before + 12)
        });
    }

    /// Waits until every rank runs on a live node, with its copies on two live nodes.
    #[track_caller]
    fn is_protected(&self) {
        until("every thread has two copies", || {
            let is_up = |node: &String| self.cluster.pid(node).is_some();
            self.cluster.running(self.job).iter().all(|thread| {
                thread.holders.len() == 2 && thread.holders.iter().chain(&thread.node).all(is_up)
            })
        });
        self.goes_on();
    }

    fn owner(&self) -> String {
        self.cluster.running(self.job).remove(0).node.unwrap()
    }

    /// The node that runs rank 0 and the other one, in a cluster of two.
    fn owner_and_other(&self) -> (String, String) {
        let owner = self.owner();
        let other = if owner == "node-0" { "node-1" } else { "node-0" };
        (owner, other.into())
    }

    fn chains(&self, node: &str) -> PathBuf {
        self.cluster.dir_of(node).join("chains")
    }

    fn kill(&self, names: &[&str]) {
        names.iter().for_each(|name| self.cluster.kill(name).unwrap());
    }

    fn restart(&self, names: &[&str]) {
        names.iter().for_each(|name| self.cluster.restart(name).unwrap());
        self.cluster.wait_until_up().unwrap();
    }

    /// Copies a node's store as it is at one instant.
    fn back_up(&self, node: &str) -> PathBuf {
        let backup = self.cluster.path("backup");
        self.cluster.pause(node).unwrap();
        copy_files(&self.chains(node), &backup);
        self.cluster.resume(node).unwrap();
        backup
    }

    /// Brings `bad` back alone, sees that the job waits, and then brings `good` back too.
    #[track_caller]
    fn waits_for(&self, good: &str, bad: &str) {
        self.restart(&[bad]);
        until("the thread is given to the node that is up", || {
            self.cluster.alive(self.job);
            self.cluster.client().threads(self.job).unwrap()[0].node.as_deref() == Some(bad)
        });
        let before = self.steps();
        thread::sleep(TEMPTATION);
        self.cluster.alive(self.job);
        assert_eq!(self.steps(), before);
        self.restart(&[good]);
        self.is_protected();
    }
}

fn copy_files(from: &Path, to: &Path) {
    fs::create_dir_all(to).unwrap();
    for file in fs::read_dir(from).unwrap().map(Result::unwrap) {
        fs::copy(file.path(), to.join(file.file_name())).unwrap();
    }
}

/// Flips a bit in every `stride` bytes.
fn corrupt(path: &Path, stride: usize) {
    let file = File::options().write(true).open(path).unwrap();
    for (at, byte) in fs::read(path).unwrap().into_iter().enumerate().skip(1).step_by(stride) {
        file.write_all_at(&[byte ^ 4], at as u64).unwrap();
    }
}

#[test]
fn threads_outlast_each_machine_in_turn_being_lost_with_its_disk() {
    let diary = Diary::start(3, 6);
    for node in ["node-0", "node-1", "node-2"] {
        diary.kill(&[node]);
        fs::remove_dir_all(diary.cluster.dir_of(node)).unwrap();
        diary.is_protected();
        diary.restart(&[node]);
    }
    diary.is_protected();
}

#[test]
fn two_nodes_of_one_machine_are_never_a_threads_only_holders() {
    let cluster = TestCluster::with(6, |layout| *layout = layout.clone().nodes_per_machine(2));
    let diary = Diary::submit(cluster, 12);
    diary.is_protected();
    diary.kill(&["node-0", "node-1"]);
    for node in ["node-0", "node-1"] {
        fs::remove_dir_all(diary.cluster.dir_of(node)).unwrap();
    }
    diary.is_protected();
}

#[test]
fn jobs_carry_on_after_every_process_is_killed_at_once() {
    let everything = ["node-0", "node-1", "node-2", "controller-0"];
    let diary = Diary::start(3, 6);
    for _ in 0..2 {
        everything.iter().for_each(|name| diary.cluster.pause(name).unwrap());
        diary.kill(&everything);
        diary.restart(&everything);
        diary.is_protected();
    }
}

#[test]
fn a_thread_names_the_machine_that_it_waits_for_and_goes_on_once_that_is_forgotten() {
    let diary = Diary::start(3, 1);
    diary.is_protected();
    let holders = diary.cluster.running(diary.job).remove(0).holders;
    let (gone, back) = (holders[0].as_str(), holders[1].as_str());
    diary.cluster.tidewater(&format!("forget {gone}")).refused(&["is up"]);
    [gone, back].iter().for_each(|name| diary.cluster.pause(name).unwrap());
    diary.kill(&[gone, back]);
    diary.restart(&[back]);
    until("the job says what it waits for", || {
        let why = diary.cluster.alive(diary.job).waiting.unwrap_or_default();
        why.contains(&format!("tidewater forget {gone}")) && !why.contains(back)
    });
    diary.cluster.tidewater(&format!("forget {gone}")).ok();
    diary.is_protected();

    diary.kill(&["controller-0"]);
    diary.restart(&["controller-0"]);
    assert!(diary.cluster.client().nodes().unwrap().iter().all(|node| node.name != gone));
    // If it turns up after all, it is a new node.
    diary.restart(&[gone]);
    diary.cluster.client().move_threads(diary.job, gone, None).unwrap();
    diary.is_protected();
}

#[test]
fn the_last_copy_of_a_checkpoint_is_forgotten_only_by_force_and_its_job_fails() {
    let diary = Diary::start(3, 1);
    diary.is_protected();
    let holders = diary.cluster.running(diary.job).remove(0).holders;
    holders.iter().for_each(|name| diary.cluster.pause(name).unwrap());
    diary.kill(&[&holders[0], &holders[1]]);
    until("both are down", || {
        let nodes = diary.cluster.client().nodes().unwrap();
        nodes.iter().filter(|node| node.session.is_none()).count() == 2
    });
    diary.cluster.tidewater(&format!("forget {}", holders[0])).refused(&["is down", "--force"]);
    diary.cluster.tidewater(&format!("forget --force {}", holders[0])).ok();
    diary.cluster.tidewater(&format!("forget {}", holders[1])).refused(&["last copy", "--force"]);
    diary.cluster.tidewater(&format!("forget --force {}", holders[1])).ok();
    assert!(diary.cluster.ended(diary.job).reason.unwrap().contains("lost"));
}

#[test]
fn a_stale_disk_is_not_believed_while_the_other_holder_is_down() {
    let diary = Diary::start(2, 1);
    let (owner, other) = diary.owner_and_other();
    let backup = diary.back_up(&other);
    diary.goes_on();
    diary.kill(&[&owner, &other]);
    copy_files(&backup, &diary.chains(&other));
    diary.waits_for(&owner, &other);
}

#[test]
fn an_empty_disk_is_not_believed_while_the_other_holder_is_down() {
    let diary = Diary::start(2, 1);
    let (owner, other) = diary.owner_and_other();
    diary.kill(&[&owner, &other]);
    fs::remove_dir_all(diary.cluster.dir_of(&other)).unwrap();
    diary.waits_for(&owner, &other);
}

#[test]
fn a_damaged_journal_is_not_believed_while_the_other_holder_is_down() {
    let diary = Diary::start(2, 1);
    let (owner, other) = diary.owner_and_other();
    diary.kill(&[&owner, &other]);
    corrupt(&diary.chains(&other).join("journal"), 5000);
    diary.waits_for(&owner, &other);
}

#[test]
fn corrupt_pages_are_noticed_and_the_other_copy_is_used() {
    let diary = Diary::start(2, 1);
    let (owner, other) = diary.owner_and_other();
    diary.kill(&[&owner, &other]);
    corrupt(&diary.chains(&other).join("heap"), 4096);
    diary.waits_for(&owner, &other);
}

/// Passes on all connections to `address`, as if whoever listens at `to` had been given it.
fn take_address(address: &str, to: String) {
    let listener = eventually("the address is free", || TcpListener::bind(address).ok());
    thread::spawn(move || {
        for near in listener.incoming().flatten() {
            let Ok(far) = TcpStream::connect(&to) else { return };
            let (near, far) = (Arc::new(near), Arc::new(far));
            for (from, to) in [(near.clone(), far.clone()), (far, near)] {
                thread::spawn(move || {
                    let _ = io::copy(&mut &*from, &mut &*to);
                    to.shutdown(Shutdown::Both)
                });
            }
        }
    });
}

#[test]
fn a_node_at_the_address_of_an_absent_holder_does_not_answer_for_it() {
    let diary = Diary::start(3, 1);
    diary.is_protected();
    let holders = diary.cluster.running(diary.job).remove(0).holders;
    let (good, bad) = (holders[0].as_str(), holders[1].as_str());
    let nodes = diary.cluster.client().nodes().unwrap();
    let absent = nodes.iter().find(|node| node.name == good).unwrap();
    let stranger = nodes.iter().find(|node| !holders.contains(&node.name)).unwrap();
    [good, bad].iter().for_each(|name| diary.cluster.pause(name).unwrap());
    diary.kill(&[good, bad]);
    take_address(&absent.address, stranger.address.clone());
    corrupt(&diary.chains(bad).join("heap"), 4096);

    diary.restart(&[bad]);
    until("the job waits for the good copy", || {
        let why = diary.cluster.alive(diary.job).waiting.unwrap_or_default();
        why.contains(&format!("tidewater forget {good}"))
    });
    thread::sleep(TEMPTATION);
    diary.cluster.alive(diary.job);
    diary.restart(&[good]);
    diary.is_protected();
}

#[test]
fn an_owner_that_comes_straight_back_with_a_stale_disk_catches_up() {
    let diary = Diary::start(2, 1);
    let (owner, other) = diary.owner_and_other();
    let backup = diary.back_up(&owner);
    diary.goes_on();
    diary.kill(&[&owner]);
    copy_files(&backup, &diary.chains(&owner));
    diary.restart(&[&owner]);
    diary.is_protected();

    // The copy that was rebuilt is now the only one.
    diary.kill(&[&other]);
    fs::remove_dir_all(diary.cluster.dir_of(&other)).unwrap();
    diary.restart(&[&other]);
    diary.is_protected();
}

#[test]
fn a_warm_move_does_not_load_corrupt_pages() {
    let diary = Diary::start(2, 1);
    let (_, other) = diary.owner_and_other();
    corrupt(&diary.chains(&other).join("heap"), 9 * 4096);
    diary.cluster.client().move_threads(diary.job, &other, None).unwrap();
    diary.is_protected();
}

#[test]
fn the_job_fails_with_the_reason_when_both_copies_are_gone() {
    let diary = Diary::start(2, 1);
    diary.kill(&["node-0", "node-1"]);
    corrupt(&diary.chains("node-0").join("heap"), 4096);
    fs::remove_dir_all(diary.cluster.dir_of("node-1")).unwrap();
    diary.restart(&["node-0", "node-1"]);

    let job = diary.cluster.ended(diary.job);
    assert_eq!(job.state, JobState::Failed);
    assert!(job.reason.as_ref().unwrap().contains("checkpoint"), "{job:?}");
    diary.steps();
}

/// A cluster in which `node-0` keeps its store on a filesystem of its own, which is full, and the
/// file that fills it. `None` where user namespaces are not allowed.
fn with_a_full_disk(nodes: usize) -> Option<(TestCluster, PathBuf)> {
    if !Command::new("unshare").args(["-rm", "true"]).status().is_ok_and(|ran| ran.success()) {
        eprintln!("skipped: this system does not allow user namespaces");
        return None;
    }
    let cluster = TestCluster::with(nodes, |layout: &mut Layout| {
        let script = r#"mkdir -p "$0" && mount -t tmpfs -o size=64m none "$0" && exec "$@""#;
        let chains = layout.dir.join("node-0/chains").display().to_string();
        layout.nodes[0].prefix =
            ["unshare", "-rm", "sh", "-c", script, &chains].map(From::from).into();
    });
    let root = format!("/proc/{}/root", cluster.pid("node-0").unwrap());
    let ballast =
        PathBuf::from(format!("{root}{}/chains/ballast", cluster.dir_of("node-0").display()));
    let mut file = File::create(&ballast).unwrap();
    while file.write_all(&[1; 4096]).is_ok() {}
    Some((cluster, ballast))
}

#[test]
fn a_checkpoint_waits_while_its_second_disk_is_full() {
    let Some((cluster, ballast)) = with_a_full_disk(2) else { return };
    let diary = Diary::submit(cluster, 2);
    eventually("a checkpoint is refused", || {
        let log = |node| fs::read_to_string(diary.cluster.log_of(node)).unwrap();
        (log("node-0") + &log("node-1")).find("No space left")
    });
    thread::sleep(TEMPTATION);
    assert_eq!(diary.steps(), [0, 0]);

    fs::remove_file(ballast).unwrap();
    diary.is_protected();
}

#[test]
fn checkpoints_go_elsewhere_when_one_disk_is_full() {
    let Some((cluster, _)) = with_a_full_disk(4) else { return };
    let diary = Diary::submit(cluster, 8);
    diary.is_protected();
    diary.kill(&["node-1"]);
    diary.is_protected();
}

#[test]
fn a_node_that_was_replaced_while_it_was_down_gives_its_space_back() {
    let cluster = TestCluster::start(3);
    let diary = Diary::submit(cluster, 1);
    diary.is_protected();
    let owner = diary.owner();
    diary.kill(&[&owner]);
    diary.is_protected();
    diary.restart(&[&owner]);
    diary.cluster.client().drain(&owner, Duration::from_secs(60)).unwrap();

    let heap = diary.chains(&owner).join("heap");
    until("its copy is dropped", || heap.metadata().unwrap().blocks() * 512 < 64 << 10);
    diary.is_protected();
}

#[test]
fn one_bad_disk_after_another_breaks_nothing_while_threads_move() {
    const NODES: [&str; 4] = ["node-0", "node-1", "node-2", "node-3"];
    let diary = Diary::start(NODES.len(), 8);
    let mut random = SmallRng::seed_from_u64(1);
    for round in 0..8 {
        let [victim, bystander, target] = [(); 3].map(|()| *NODES.choose(&mut random).unwrap());
        let backup = diary.back_up(victim);
        diary.goes_on();
        thread::scope(|scope| {
            // The move may be cut short by the crash, and then it may fail.
            scope.spawn(|| diary.cluster.client().move_threads(diary.job, target, None));
            thread::sleep(Duration::from_millis(random.random_range(0..30)));
            diary.kill(&[victim, bystander]);
            match round % 4 {
                0 => copy_files(&backup, &diary.chains(victim)),
                1 => corrupt(&diary.chains(victim).join("heap"), 37 * 4096),
                2 => fs::write(diary.chains(victim).join("heap"), b"").unwrap(),
                _ => fs::remove_dir_all(diary.cluster.dir_of(victim)).unwrap(),
            }
            diary.restart(&[victim, bystander]);
        });
        diary.is_protected();
    }
}
