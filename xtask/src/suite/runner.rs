//! Runs steps as the queue allows, each on locked cores and with a log of its own.

use super::{
    conditions::{Conditions, Meter, SyncProbe},
    own_disk,
    process_tree::{self, ProcessTree, Usage},
    queue::{Queue, StepId},
    step::{Disk, Step},
    summary::{Summary, log_path},
    verdict::Outcome,
};
use crate::{
    cores::{self, Cores, Hold},
    tools,
};
use anyhow::{Context, Result};
use procfs::{Current, Meminfo};
use rustix::process::{Pid, Signal, kill_process, setsid};
use signal_hook::consts::{SIGINT, SIGTERM};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    os::unix::process::CommandExt,
    process::{Child, Command, Stdio},
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};

/// At most one step starts in each, since a cluster is at its busiest while it starts.
const TICK: Duration = Duration::from_millis(100);
const SAMPLE_EVERY: Duration = Duration::from_secs(1);
/// For a step that has been told to stop to take its cluster down.
const GRACE: Duration = Duration::from_secs(30);

pub struct Runner {
    pub cores: Cores,
    gib: u64,
    most_at_once: usize,
    interrupted: Arc<AtomicBool>,
    probe: SyncProbe,
}

struct Running {
    child: Child,
    tree: ProcessTree,
    meter: Meter,
    began: Instant,
    stopped_at: Option<Instant>,
    _hold: Hold,
}

impl Runner {
    pub fn new(most_at_once: usize) -> Result<Self> {
        let interrupted = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, interrupted.clone())?;
        }
        // The rest is for the kernel and its cache.
        let gib = (Meminfo::current()?.mem_total >> 30) * 3 / 4;
        Ok(Self {
            cores: Cores::of_this_process()?,
            gib,
            most_at_once,
            interrupted,
            probe: SyncProbe::start()?,
        })
    }

    pub fn is_interrupted(&self) -> bool {
        self.interrupted.load(Ordering::Relaxed)
    }

    pub fn run(&self, mut steps: Vec<Step>, summary: &mut Summary) -> Result<()> {
        steps.retain(|step| self.why_not(step).map(|why| summary.skip(&step.name, &why)).is_none());
        let needs = steps.iter().map(|step| step.needs).collect();
        let mut queue = Queue::new(self.cores.allowed.clone(), self.gib, needs);
        let mut running = BTreeMap::<StepId, Running>::new();
        let (mut sampled_at, mut was_blocked) = (Instant::now(), false);
        while !queue.is_done() {
            if self.is_interrupted() {
                queue.cancel_waiting();
            }
            let next = if running.len() < self.most_at_once { self.next(&queue)? } else { None };
            let is_blocked = next.is_none() && running.is_empty() && !queue.is_done();
            if is_blocked && !was_blocked {
                println!("waiting for cores that a benchmark or another run has locked");
            }
            was_blocked = is_blocked;

            let mut ended = Vec::new();
            if let Some((id, hold)) = next {
                queue.start(id, hold.cores.clone());
                match Running::start(&mut steps[id], hold) {
                    Ok(started) => _ = running.insert(id, started),
                    Err(error) => ended.push((id, Outcome::of_error(&error), Usage::default())),
                }
            }
            // The runner's own work stays off exclusive steps' cores too.
            if let cores @ [_, ..] = &queue.unclaimed_cores()[..] {
                cores::move_to(cores)?;
            }
            thread::sleep(TICK);
            if sampled_at.elapsed() >= SAMPLE_EVERY {
                let all = process_tree::snapshot();
                running.values_mut().for_each(|it| it.tree.sample(&all));
                sampled_at = Instant::now();
            }
            for (&id, it) in &mut running {
                let end = it.poll(&steps[id], self.is_interrupted())?;
                ended.extend(end.map(|(outcome, usage)| (id, outcome, usage)));
            }
            for (id, outcome, usage) in ended {
                let disk = (steps[id].needs.disk != Disk::Own).then_some(&self.probe);
                let conditions = match running.remove(&id) {
                    Some(it) => it.meter.finish(usage.cpu_s, disk)?,
                    None => Conditions::default(),
                };
                queue.finish(id);
                summary.record(&steps[id], outcome, usage, conditions);
            }
        }
        cores::move_to(&self.cores.allowed)
    }

    fn why_not(&self, step: &Step) -> Option<String> {
        let (needed, allowed) = (step.needs.whole_cores(), self.cores.allowed.len());
        let is_too_wide = step.needs.exclusive && needed > allowed;
        let why = || format!("it needs {needed} cores to itself, and this run has {allowed}");
        step.skip.clone().or_else(|| is_too_wide.then(why))
    }

    fn next(&self, queue: &Queue) -> Result<Option<(StepId, Hold)>> {
        for offer in queue.offers() {
            if let Some(hold) = self.cores.try_hold(offer.access, &offer.among, offer.count)? {
                return Ok(Some((offer.step, hold)));
            }
        }
        Ok(None)
    }
}

impl Running {
    fn start(step: &mut Step, hold: Hold) -> Result<Self> {
        if step.needs.disk == Disk::Own {
            step.command = own_disk::around(&step.command);
        }
        let (path, command) = (log_path(&step.name), &mut step.command);
        fs::create_dir_all(path.with_file_name(""))?;
        let log = File::create(path)?;
        command.stdin(Stdio::null()).stdout(log.try_clone()?).stderr(log);
        in_new_session(command.env("PATH", tools::search_path()));
        hold.lend_to(command)?;
        let meter = Meter::start(&hold.cores)?;
        let child = command.spawn();
        let child = child.with_context(|| format!("cannot run {:?}", command.get_program()))?;
        let tree = ProcessTree::new(child.id());
        Ok(Self { child, tree, meter, began: Instant::now(), stopped_at: None, _hold: hold })
    }

    /// Stops the step if it is overdue, and says how it went once it has ended.
    fn poll(&mut self, step: &Step, is_interrupted: bool) -> Result<Option<(Outcome, Usage)>> {
        let elapsed = self.began.elapsed();
        if let Some(status) = self.child.try_wait()? {
            let log = fs::read(log_path(&step.name))?;
            let status = self.stopped_at.is_none().then_some(status);
            let outcome = Outcome::of(step.kind, status, &String::from_utf8_lossy(&log));
            return Ok(Some((
                outcome,
                Usage { seconds: elapsed.as_secs_f64(), ..self.tree.usage },
            )));
        }
        match self.stopped_at {
            None if is_interrupted || elapsed > step.limit => {
                kill_process(Pid::from_child(&self.child), Signal::TERM)?;
                self.stopped_at = Some(Instant::now());
            }
            Some(at) if at.elapsed() > GRACE => self.tree.kill(),
            _ => (),
        }
        Ok(None)
    }
}

/// The step then gets one signal to stop, and none while it cleans up. Also, many kernels divide the
/// CPU among sessions, and the steps would otherwise have one share between them.
#[expect(unsafe_code, reason = "`CommandExt::setsid` is unstable")]
fn in_new_session(command: &mut Command) {
    // SAFETY: this is one system call, which allocates nothing and takes no lock, so it may follow a fork.
    unsafe { command.pre_exec(|| Ok(setsid().map(drop)?)) };
}
