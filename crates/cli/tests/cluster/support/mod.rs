//! What the tests share: a cluster of their own, the command line, programs, and patience.

pub mod command;
pub mod ordeal;
pub mod programs;
pub mod shuffle;
pub mod system;

use command::{Ran, Running};
use std::{
    fs,
    ops::Deref,
    path::{Path, PathBuf},
    thread,
    time::{Duration, Instant},
};
use tempfile::TempDir;
use tidewater_client::Launch;
use tidewater_local::{Cluster, Layout};
use tidewater_model::{
    JobId,
    api::{JobInfo, JobState, LogStream, ThreadInfo, ThreadPhase},
};

pub const TIDEWATER: &str = env!("CARGO_BIN_EXE_tidewater");

/// Far more than anything takes on a small, busy machine. Only a hang reaches it.
pub const DEADLINE: Duration = Duration::from_secs(240);

/// Asks until there is an answer.
#[track_caller]
pub fn eventually<T>(what: &str, mut ask: impl FnMut() -> Option<T>) -> T {
    let deadline = Instant::now() + DEADLINE;
    loop {
        if let Some(answer) = ask() {
            return answer;
        }
        assert!(Instant::now() < deadline, "gave up waiting until {what}");
        thread::sleep(Duration::from_millis(20));
    }
}

#[track_caller]
pub fn until(what: &str, mut holds: impl FnMut() -> bool) {
    eventually(what, || holds().then_some(()))
}

/// For the output of several threads, which may come in any order.
pub fn sorted_lines(text: &str) -> Vec<&str> {
    let mut lines = Vec::from_iter(text.lines());
    lines.sort_unstable();
    lines
}

/// A folder on a real disk, which `/tmp` may not be.
pub fn scratch() -> TempDir {
    TempDir::with_prefix_in("cluster-", env!("CARGO_TARGET_TMPDIR")).unwrap()
}

/// A job of `ranks` threads. Set the rest with `..launch(…)`.
pub fn launch(program: &Path, ranks: u64, args: &[&str]) -> Launch {
    Launch { ranks, args: args.iter().map(|&arg| arg.into()).collect(), ..Launch::new(program) }
}

/// A [`Cluster`] in a folder of its own. If the test fails, it shows the end of every log, how
/// far the jobs had got, and why threads were moved. A panic in a member fails the test, and so does
/// a worker's crash that it did not ask for.
pub struct TestCluster {
    cluster: Cluster,
    dir: TempDir,
    workers_may_crash: bool,
}

impl TestCluster {
    /// Nodes of one CPU and 4 GiB.
    pub fn start(nodes: usize) -> Self {
        Self::with(nodes, |_| ())
    }

    pub fn with(nodes: usize, adjust: impl FnOnce(&mut Layout)) -> Self {
        Self::in_folder(scratch(), nodes, adjust)
    }

    pub fn in_folder(dir: TempDir, nodes: usize, adjust: impl FnOnce(&mut Layout)) -> Self {
        let mut layout = Layout::new(TIDEWATER, dir.path().join("cluster"), nodes);
        for node in &mut layout.nodes {
            (node.cpus, node.memory_bytes) = (1.0, 4 << 30);
        }
        adjust(&mut layout);
        Self { cluster: Cluster::start(layout).unwrap(), dir, workers_may_crash: false }
    }

    /// For a test that makes a worker crash.
    pub fn letting_workers_crash(mut self) -> Self {
        self.workers_may_crash = true;
        self
    }

    /// The lines of the members' logs that tell of one.
    fn crashes(&self) -> Vec<String> {
        let is_crash = |line: &&str| {
            line.contains("panicked at ")
                || !self.workers_may_crash && line.contains("crashed, or broke its protocol")
        };
        let mut crashes = Vec::new();
        for log in fs::read_dir(self.layout().dir.join("logs")).unwrap() {
            let text = fs::read(log.unwrap().path()).unwrap();
            crashes
                .extend(String::from_utf8_lossy(&text).lines().filter(is_crash).map(String::from));
        }
        crashes
    }

    /// A path in the folder where commands run.
    pub fn path(&self, name: &str) -> PathBuf {
        self.dir.path().join(name)
    }

    /// Runs `tidewater` with these words, as the administrator.
    pub fn tidewater(&self, words: &str) -> Ran {
        self.spawn(words).finish()
    }

    pub fn spawn(&self, words: &str) -> Running {
        Running::tidewater(self.dir.path(), Some(&self.config_path()), words)
    }

    pub fn submit(&self, launch: &Launch) -> JobId {
        self.client().start(launch).unwrap().id
    }

    /// Waits for the job to end, however it does.
    #[track_caller]
    pub fn ended(&self, job: JobId) -> JobInfo {
        eventually("the job ends", || {
            let info = self.client().wait_for(job, Duration::from_secs(1)).unwrap();
            info.state.has_ended().then_some(info)
        })
    }

    /// Waits for the job to succeed, and returns its standard output.
    #[track_caller]
    pub fn succeeded(&self, job: JobId) -> String {
        let info = self.ended(job);
        assert_eq!(info.state, JobState::Succeeded, "{info:?}\n{}", self.stderr(job));
        self.stdout(job)
    }

    /// Waits until every rank is running, and returns all the threads.
    #[track_caller]
    pub fn running(&self, job: JobId) -> Vec<ThreadInfo> {
        eventually("every rank runs", || {
            let ranks = self.alive(job).ranks;
            let threads = self.client().threads(job).unwrap();
            let runs = |t: &&ThreadInfo| t.rank.is_some() && t.state == ThreadPhase::Running;
            (threads.iter().filter(runs).count() as u64 == ranks).then_some(threads)
        })
    }

    /// Waits until the job has printed `count` more lines than it has now, and returns those.
    #[track_caller]
    pub fn next_lines(&self, job: JobId, count: usize) -> Vec<String> {
        let before = self.stdout(job).matches('\n').count();
        self.lines(job, before + count).split_off(before)
    }

    /// Waits until the job has printed `count` whole lines, and returns those.
    #[track_caller]
    pub fn lines(&self, job: JobId, count: usize) -> Vec<String> {
        eventually("the job prints", || {
            let ended = self.client().job(job).unwrap();
            let stdout = self.stdout(job);
            if stdout.matches('\n').count() >= count {
                return Some(stdout.lines().take(count).map(String::from).collect());
            }
            assert!(!ended.state.has_ended(), "{ended:?}\n{}", self.stderr(job));
            None
        })
    }

    /// The job, which must not have ended.
    #[track_caller]
    pub fn alive(&self, job: JobId) -> JobInfo {
        let info = self.client().job(job).unwrap();
        assert!(!info.state.has_ended(), "{info:?}\n{}", self.stderr(job));
        info
    }

    /// Counted by each node since it last started.
    pub fn threads_restored(&self) -> u64 {
        self.client().nodes().unwrap().iter().map(|node| node.counters.threads_restored).sum()
    }

    pub fn stdout(&self, job: JobId) -> String {
        String::from_utf8_lossy(&self.client().output(job).unwrap().stdout).into()
    }

    pub fn stderr(&self, job: JobId) -> String {
        String::from_utf8_lossy(&self.client().output(job).unwrap().stderr).into()
    }

    /// What one thread has written to its standard output.
    pub fn stdout_of(&self, job: JobId, thread: u64) -> Vec<u8> {
        let mut stdout = Vec::new();
        let read = self.client().read_log(job, false, |record| {
            if (record.thread, record.stream) == (thread, LogStream::Stdout) {
                stdout.extend(&record.bytes);
            }
            Ok(())
        });
        read.unwrap();
        stdout
    }

    /// Moves a job of one thread to the next node, and returns that node's name.
    #[track_caller]
    pub fn move_on(&self, job: JobId) -> String {
        let from = self.running(job).remove(0).node.unwrap();
        let nodes = &self.layout().nodes;
        let at = nodes.iter().position(|node| node.name == from).unwrap();
        let to = &nodes[(at + 1) % nodes.len()].name;
        self.client().move_threads(job, to, None).unwrap();
        to.clone()
    }
}

impl Deref for TestCluster {
    type Target = Cluster;

    fn deref(&self) -> &Cluster {
        &self.cluster
    }
}

impl Drop for TestCluster {
    fn drop(&mut self) {
        if thread::panicking() {
            show_logs(&self.layout().dir);
            let client = self.client().with_patience(Duration::ZERO);
            let jobs = client.jobs().unwrap_or_default();
            eprintln!("── the last jobs");
            jobs.iter().rev().take(5).for_each(|job| eprintln!("{job:?}"));
            let decisions = client.decisions(0).unwrap_or_default();
            eprintln!("── the planner's last orders, newest first");
            decisions.iter().rev().take(25).for_each(|decision| eprintln!("{decision:?}"));
        } else {
            let crashes = self.crashes();
            assert!(crashes.is_empty(), "recovery hid these crashes: {crashes:#?}");
        }
    }
}

/// Prints the end of each log of the cluster in `dir`.
pub fn show_logs(dir: &Path) {
    for log in fs::read_dir(dir.join("logs")).into_iter().flatten().flatten() {
        let text = fs::read_to_string(log.path()).unwrap_or_default();
        // etcd prints one of these whenever a caller hangs up.
        let lines: Vec<_> = text.lines().filter(|line| !line.contains("[core] grpc:")).collect();
        let tail = lines[lines.len().saturating_sub(25)..].join("\n");
        eprintln!("── the end of {}\n{tail}", log.file_name().display());
    }
}
