//! The example programs give their native answers and files, however they are moved or hurt.

use crate::support::{TestCluster, launch, programs::repository, until};
use std::{fs, path::Path, process::Command, time::Duration};
use tidewater_client::Launch;
use tidewater_local::build;
use tidewater_model::{JobId, Recovery};

/// A job, and what the same program did as one ordinary process.
struct Example {
    launch: Launch,
    answer: String,
    file_name: &'static str,
    file: Vec<u8>,
    /// What its threads' `progress` adds up to.
    work: u64,
}

fn natively(cluster: &TestCluster, program: &Path, args: &str) -> String {
    let mut command = Command::new(program);
    let output = command.args(args.split(' ')).current_dir(cluster.path("")).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    String::from_utf8(output.stdout).unwrap()
}

impl Example {
    fn seismic(cluster: &TestCluster) -> Self {
        Self::seismic_of(cluster, 1500, 4000)
    }

    fn seismic_of(cluster: &TestCluster, height: u64, steps: u64) -> Self {
        let program = build::binary(&repository().join("examples"), "seismic").unwrap();
        let args =
            format!("--seed 5 --width 200 --height {height} --steps {steps} --image wave.png");
        Self::new(cluster, &program, &args, "wave.png", 200 * height * steps)
    }

    fn align(cluster: &TestCluster) -> Self {
        let program = build::binary(&repository().join("examples"), "align").unwrap();
        natively(cluster, &program, "simulate genome.fa reads.fq --bases 1000000 --reads 20000");
        natively(cluster, &program, "index genome.fa genome.idx");
        let args = "map genome.idx reads.fq --passes 6 --sam out.sam";
        let mut example = Self::new(cluster, &program, args, "out.sam", 6 * 20_000);
        example.launch.inputs = vec![cluster.path("genome.idx"), cluster.path("reads.fq")];
        example
    }

    fn new(
        cluster: &TestCluster,
        program: &Path,
        args: &str,
        file_name: &'static str,
        work: u64,
    ) -> Self {
        let answer = natively(cluster, program, args);
        assert!(answer.starts_with("answer "), "{answer}");
        let launch = Launch {
            checkpoint_every: Some(Duration::from_millis(300)),
            ..launch(program, 6, &args.split(' ').collect::<Vec<_>>())
        };
        Self { launch, answer, file_name, file: fs::read(cluster.path(file_name)).unwrap(), work }
    }

    #[track_caller]
    fn check(&self, cluster: &TestCluster, job: JobId) {
        assert_eq!(cluster.succeeded(job), self.answer);
        cluster.tidewater(&format!("fetch {job} --output-dir {job}")).ok();
        let fetched = fs::read(cluster.path(&format!("{job}/{}", self.file_name))).unwrap();
        assert!(fetched == self.file, "{} differs from the native one", self.file_name);
    }
}

fn is_right_while_moved(example: fn(&TestCluster) -> Example) {
    let cluster = TestCluster::start(3);
    let example = example(&cluster);
    let mut moves = 0;
    while moves < 50 {
        let job = cluster.submit(&example.launch);
        let ended = cluster.shuffle(job);
        example.check(&cluster, job);
        // Progress comes in heartbeats, the last of which may follow the job's end.
        let progress = || cluster.client().job(job).unwrap().progress;
        until("all its progress is counted", || progress() >= example.work);
        assert_eq!(progress(), example.work);
        moves += ended.moves;
    }
}

fn is_right_when_a_node_is_killed(example: fn(&TestCluster) -> Example) {
    // Slow nodes make the job last long enough to be hurt.
    let cluster =
        TestCluster::with(3, |layout| layout.nodes.iter_mut().for_each(|node| node.cpus = 0.15));
    let example = example(&cluster);
    let job = cluster.submit(&example.launch);
    until("it is under way", || cluster.alive(job).progress > example.work / 5);
    let victim = cluster.client().threads(job).unwrap().remove(0).node.unwrap();
    cluster.kill(&victim).unwrap();

    example.check(&cluster, job);
    let nodes = cluster.client().nodes().unwrap();
    assert!(nodes.iter().any(|node| node.counters.threads_restored > 0), "{nodes:?}");
}

#[test]
fn seismic_is_right_while_moved() {
    is_right_while_moved(Example::seismic);
}

#[test]
fn align_is_right_while_moved() {
    is_right_while_moved(Example::align);
}

#[test]
fn seismic_is_right_when_a_node_is_killed() {
    is_right_when_a_node_is_killed(Example::seismic);
}

#[test]
fn a_young_job_comes_to_recover_as_a_whole_with_no_checkpoint_and_survives_a_crash() {
    let cluster =
        TestCluster::with(3, |layout| layout.nodes.iter_mut().for_each(|node| node.cpus = 0.1));
    // Its ranks are so large that the mail which they keep calls for no checkpoint.
    let mut example = Example::seismic_of(&cluster, 30_000, 150);
    example.launch.checkpoint_every = None;
    let job = cluster.submit(&example.launch);
    until("it has changed over", || cluster.alive(job).recovery == Recovery::Job);
    let threads = cluster.client().threads(job).unwrap();
    assert!(threads.iter().any(|it| it.checkpoint_age_s.is_none()), "{threads:?}");
    cluster.kill(threads[0].node.as_ref().unwrap()).unwrap();

    example.check(&cluster, job);
    assert!(cluster.threads_restored() >= example.launch.ranks);
}

#[test]
fn align_is_right_when_a_node_is_killed() {
    is_right_when_a_node_is_killed(Example::align);
}
