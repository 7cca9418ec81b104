//! Child processes that cannot outlive this one, however it ends.

use crate::cores;
use anyhow::{Context, Result};
use rustix::process::{self, Pid, Signal};
use std::{
    fs::{self, File},
    io,
    os::unix::process::CommandExt,
    path::PathBuf,
    process::{Child, Command, ExitStatus, Stdio},
    sync::{LazyLock, mpsc},
    thread,
    time::{Duration, Instant},
};
use tidewater_catalog::member::die_with_this_thread;

const POLL: Duration = Duration::from_millis(5);

/// A command that can be started again and again. Dropping it kills it.
pub struct Process {
    argv: Vec<String>,
    /// It is confined to these, if there are any.
    cores: Vec<usize>,
    log: PathBuf,
    child: Option<Child>,
}

impl Process {
    pub fn new(argv: Vec<String>, cores: Vec<usize>, log: PathBuf) -> Self {
        Self { argv, cores, log, child: None }
    }

    /// Kills it first if it is running.
    pub fn start(&mut self) -> Result<()> {
        self.kill();
        let log = File::options().create(true).append(true).open(&self.log);
        let log = log.with_context(|| self.log.display().to_string())?;
        let mut command = Command::new(&self.argv[0]);
        command.args(&self.argv[1..]).stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        // In a group of its own it does not get the terminal's Ctrl-C, and can be stopped in turn.
        command.process_group(0);
        let child = spawn(command, self.cores.clone());
        self.child = Some(child.with_context(|| format!("cannot run {}", self.argv[0]))?);
        Ok(())
    }

    /// `None` once it has been killed, or reported by [`Process::take_exit`].
    pub fn pid(&self) -> Option<u32> {
        self.child.as_ref().map(Child::id)
    }

    /// The processes that it has started: for a node, its workers.
    pub fn children(&self) -> Vec<u32> {
        let tasks = self.pid().and_then(|pid| fs::read_dir(format!("/proc/{pid}/task")).ok());
        let lists = tasks.into_iter().flatten().flatten();
        let lists = lists.filter_map(|task| fs::read_to_string(task.path().join("children")).ok());
        lists.collect::<String>().split_whitespace().filter_map(|pid| pid.parse().ok()).collect()
    }

    pub fn signal(&self, signal: Signal) {
        self.pid().into_iter().for_each(|pid| send(pid, signal));
    }

    pub fn signal_children(&self, signal: Signal) {
        self.children().into_iter().for_each(|pid| send(pid, signal));
    }

    /// How it ended, if it has and nobody has been told.
    pub fn take_exit(&mut self) -> Option<ExitStatus> {
        let status = self.child.as_mut()?.try_wait().ok()??;
        self.child = None;
        Some(status)
    }

    /// Gives it until `deadline` to end by itself.
    pub fn end_by(&mut self, deadline: Instant) {
        while self.child.is_some() && self.take_exit().is_none() && Instant::now() < deadline {
            thread::sleep(POLL);
        }
        self.kill();
    }

    pub fn kill(&mut self) {
        // It fails only if the process is gone already.
        let _ = self.begin_killing().map(|mut child| child.wait());
    }

    /// Leaves it to the caller to wait for its end.
    pub fn begin_killing(&mut self) -> Option<Child> {
        let mut child = self.child.take()?;
        let _ = child.kill();
        Some(child)
    }

    /// The last lines of its log.
    pub fn last_words(&self, count: usize) -> String {
        let log = fs::read(&self.log).unwrap_or_default();
        let log = String::from_utf8_lossy(&log);
        let lines: Vec<_> = log.lines().collect();
        lines[lines.len().saturating_sub(count)..].join("\n")
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        self.kill();
    }
}

/// Waits a while for processes that are not this one's children, and are doomed, to be gone.
pub fn outlive(pids: &[u32], deadline: Instant) {
    let lives = |pid: &u32| {
        let stat = fs::read_to_string(format!("/proc/{pid}/stat")).unwrap_or_default();
        stat.rsplit_once(") ").is_some_and(|(_, rest)| !rest.starts_with('Z'))
    };
    while pids.iter().any(lives) && Instant::now() < deadline {
        thread::sleep(POLL);
    }
}

fn send(pid: u32, signal: Signal) {
    if let Some(pid) = Pid::from_raw(pid as i32) {
        // It may have just ended.
        let _ = process::kill_process(pid, signal);
    }
}

/// The kernel sends the parent-death signal when the parent *thread* ends, so every child is
/// started by one thread that never does.
fn spawn(command: Command, cores: Vec<usize>) -> io::Result<Child> {
    type Order = (Command, Vec<usize>, mpsc::SyncSender<io::Result<Child>>);
    static PARENT: LazyLock<mpsc::SyncSender<Order>> = LazyLock::new(|| {
        let (orders, inbox) = mpsc::sync_channel::<Order>(0);
        thread::spawn(move || {
            for (mut command, cores, reply) in inbox {
                die_with_this_thread(&mut command);
                reply.send(spawn_on(&cores, &mut command)).expect("the caller waits for its child");
            }
        });
        orders
    });

    let (reply, child) = mpsc::sync_channel(1);
    PARENT.send((command, cores, reply)).expect("the parent thread never ends");
    child.recv().expect("the parent thread always replies")
}

/// A child inherits its parent thread's cores, so it is confined from its first instruction.
fn spawn_on(cores: &[usize], command: &mut Command) -> io::Result<Child> {
    if cores.is_empty() {
        return command.spawn();
    }
    let ours = cores::allowed()?;
    cores::confine_to(cores)?;
    let child = command.spawn();
    cores::confine_to(&ours)?;
    child
}
