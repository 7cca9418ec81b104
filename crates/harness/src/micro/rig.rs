//! A small cluster, and the few things that every micro benchmark does with it.

use super::Bench;
use crate::{
    interrupt,
    observe::process,
    scenario::NodeGroup,
    testbed::{Subject, Testbed},
};
use anyhow::{Context, Result, bail, ensure};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    thread,
    time::{Duration, Instant},
};
use tidewater_client::{Client, Launch};
use tidewater_model::{
    JobId,
    api::{JobInfo, JobState},
};

pub const PATIENCE: Duration = Duration::from_secs(180);

pub struct Rig {
    pub testbed: Testbed,
}

fn nodes(count: usize, cpus: f64) -> NodeGroup {
    NodeGroup {
        count,
        cpus,
        memory_mib: 8192,
        link_mbit: None,
        delivers: 1.0,
        pin: false,
        per_machine: 1,
        rack: None,
        per_rack: None,
    }
}

impl Bench<'_> {
    pub fn rig(&self, count: usize, cpus: f64) -> Result<Rig> {
        Ok(Rig { testbed: Testbed::start(&[nodes(count, cpus)], 1, self.subject)? })
    }

    /// Two nodes that each own so many cores.
    pub fn pinned_pair(&self, cores: usize) -> Result<Rig> {
        let nodes = NodeGroup { pin: true, ..nodes(2, cores as f64) };
        Ok(Rig { testbed: Testbed::start(&[nodes], 1, self.subject)? })
    }

    /// Nodes of one CPU. The first two declare the same machine, and a third holds their checkpoints.
    pub fn pair_on_one_machine(&self) -> Result<Rig> {
        let nodes = NodeGroup { per_machine: 2, ..nodes(3, 1.0) };
        Ok(Rig { testbed: Testbed::start(&[nodes], 1, self.subject)? })
    }

    /// Two nodes behind shaped links, with these flags besides the subject's.
    pub fn shaped_pair(&self, link_mbit: u64, flags: &[String]) -> Result<Rig> {
        self.shaped(2, 1.0, link_mbit, flags)
    }

    pub fn shaped(&self, count: usize, cpus: f64, link_mbit: u64, flags: &[String]) -> Result<Rig> {
        let nodes = NodeGroup { link_mbit: Some(link_mbit), ..nodes(count, cpus) };
        let subject = Subject {
            binary: self.subject.binary.clone(),
            node_arg: [&self.subject.node_arg, flags].concat(),
        };
        let testbed = Testbed::start(&[nodes], 1, &subject)?;
        testbed.unshaped_because.iter().for_each(|why| println!("  unshaped: {why}"));
        Ok(Rig { testbed })
    }

    /// A job that never checkpoints by itself, from a command line.
    pub fn launch(&self, ranks: u64, command: &str) -> Result<Launch> {
        let mut args = self.workshop.words(command, &[])?;
        let program = self.workshop.find(args.remove(0).as_ref())?;
        Ok(Launch { args, ranks, checkpoint_every: None, ..Launch::new(program) })
    }
}

impl Rig {
    pub fn client(&self) -> &Client {
        self.testbed.cluster.client()
    }

    /// Starts `probe hold`, and waits until every rank has filled its heap.
    pub fn hold(&self, launch: &Launch) -> Result<JobId> {
        let job = self.client().start(launch)?.id;
        self.until("the threads to fill their heaps", || {
            let info = self.client().job(job)?;
            ensure!(!info.state.has_ended(), "{}", failure(&info));
            Ok(info.progress >= launch.ranks)
        })?;
        Ok(job)
    }

    /// Waits for a job to succeed.
    pub fn finish(&self, job: JobId) -> Result<JobInfo> {
        self.until("the job to end", || {
            Ok(self.client().wait_for(job, Duration::from_secs(1))?.state.has_ended())
        })?;
        let info = self.client().job(job)?;
        ensure!(info.state == JobState::Succeeded, "{}", failure(&info));
        Ok(info)
    }

    pub fn stdout(&self, job: JobId) -> Result<String> {
        Ok(String::from_utf8_lossy(&self.client().output(job)?.stdout).into_owned())
    }

    pub fn place(
        &self,
        job: JobId,
        ranks: impl IntoIterator<Item = u64>,
        node: usize,
    ) -> Result<()> {
        let ranks = Some(ranks.into_iter().collect());
        Ok(self.client().move_threads(job, self.testbed.node_name(node), ranks).map(drop)?)
    }

    /// Keeps new threads off these nodes while `start` runs, so that a later move to them is cold.
    pub fn avoiding<T>(
        &self,
        nodes: std::ops::Range<usize>,
        start: impl FnOnce() -> Result<T>,
    ) -> Result<T> {
        let names = || nodes.clone().map(|node| self.testbed.node_name(node));
        names().try_for_each(|name| self.client().drain(name, PATIENCE).map(drop))?;
        let started = start()?;
        names().try_for_each(|name| self.client().undrain(name))?;
        Ok(started)
    }

    /// Ends a job, and waits until its workers have given their memory back.
    pub fn cancel(&self, job: JobId) -> Result<()> {
        self.client().cancel(job)?;
        let cluster = &self.testbed.cluster;
        let nodes = || cluster.layout().nodes.iter();
        self.until("the workers to end", || {
            Ok(nodes().all(|it| cluster.workers(&it.name).is_empty()))
        })
    }

    /// What the nodes' own processes have used.
    pub fn nodes_cpu_s(&self) -> f64 {
        self.cpu_s_of(|node| self.testbed.cluster.pid(node))
    }

    /// The same, with their present workers.
    pub fn cpu_s(&self) -> f64 {
        self.nodes_cpu_s() + self.cpu_s_of(|node| self.testbed.cluster.workers(node))
    }

    fn cpu_s_of<P: IntoIterator<Item = u32>>(&self, pids: impl Fn(&str) -> P) -> f64 {
        let pids = self.testbed.cluster.layout().nodes.iter().flat_map(|node| pids(&node.name));
        pids.filter_map(process::cpu_time).sum::<Duration>().as_secs_f64()
    }

    pub fn kill_a_worker(&self) -> Result<()> {
        let cluster = &self.testbed.cluster;
        let mut workers =
            cluster.layout().nodes.iter().flat_map(|node| cluster.workers(&node.name));
        let worker = workers.next().and_then(|pid| Pid::from_raw(pid as i32));
        Ok(kill_process(worker.context("the job has ended already")?, Signal::KILL)?)
    }

    pub fn until(&self, what: &str, mut is_done: impl FnMut() -> Result<bool>) -> Result<()> {
        let began = Instant::now();
        while !is_done()? {
            interrupt::check()?;
            if began.elapsed() > PATIENCE {
                bail!("waited {} s for {what}; see target/bench/logs", PATIENCE.as_secs());
            }
            thread::sleep(Duration::from_millis(10));
        }
        Ok(())
    }
}

fn failure(info: &JobInfo) -> String {
    format!(
        "`{}` ended as {:?}: {}",
        info.name,
        info.state,
        info.reason.as_deref().unwrap_or("no reason")
    )
}

pub fn timed<T>(work: impl FnOnce() -> Result<T>) -> Result<(f64, T)> {
    let began = Instant::now();
    let value = work()?;
    Ok((began.elapsed().as_secs_f64(), value))
}
