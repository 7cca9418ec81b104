//! A small spike under Tidewater, and under the two kinds of preemption that Slurm offers.
//!
//! A borrower has six nodes of one CPU, and another tenant wants four of them for a while. Slurm
//! itself is not run. Its choices are made here, with signals to ordinary processes and at their
//! best: with no scheduling delay, and with a job for each node, so that only four are preempted.

use super::compile;
use crate::{
    interrupt,
    micro::{Bench, Results, rig::Rig},
    observe::{process, unix_now},
    run::native::fields,
    scenario::NodeGroup,
    testbed::Testbed,
};
use anyhow::{Context, Result};
use rustix::process::{Pid, Signal, kill_process};
use std::{
    io,
    path::Path,
    process::{Child, Command, Stdio},
    thread,
    time::Duration,
};
use tidewater_client::Launch;
use tidewater_model::{JobId, api::TenantChange};

const NODES: usize = 6;
const WANTED: usize = 4;
const BORROWER_MIB: u64 = 256;
const ARRIVAL_MIB: u64 = 8;
const BEFORE_S: f64 = 4.0;
const SPIKE_S: f64 = 9.0;
const AFTER_S: f64 = 3.0;
const WINDOW: Duration = Duration::from_millis(250);

#[derive(Clone, Copy)]
enum Tenant {
    Borrower,
    Arrival,
}

/// One way of sharing the nodes.
trait Sharing {
    /// Starts a tenant's work, making room for it if need be.
    fn start(&mut self, tenant: Tenant, args: [String; 2]) -> Result<()>;
    fn spike_has_ended(&mut self) -> Result<()>;
    /// At most one on each node.
    fn processes(&self, tenant: Tenant) -> Vec<u32>;
    /// Waits for all the work, and returns what it printed.
    fn finish(&mut self) -> Result<String>;
}

pub fn compare(bench: &Bench, results: &mut Results) -> Result<()> {
    let program = &compile(bench.mpicc()?, "toil.c", "toil")?;
    let natively =
        |kills| Signals { program, kills, args: Default::default(), running: Default::default() };
    let suspended = play("suspend", &mut natively(false), results)?;
    let killed = play("requeue", &mut natively(true), results)?;
    let moved = play("tidewater", &mut Moves::start(bench, program)?, results)?;

    let total = |text, key| fields(text, key).filter_map(|it| it.parse::<f64>().ok()).sum::<f64>();
    let native_rate = total(&suspended, "work") / total(&suspended, "work_cpu_s");
    let possible = native_rate * NODES as f64 * (BEFORE_S + SPIKE_S + AFTER_S);
    for (name, printed) in [("suspend", &suspended), ("requeue", &killed), ("tidewater", &moved)] {
        results.add(&format!("{name}_useful_work"), total(printed, "work") / possible);
    }
    Ok(())
}

/// Adds the figures that are seen from outside. A time that was never reached is not a number.
fn play(name: &str, sharing: &mut impl Sharing, results: &mut Results) -> Result<String> {
    let spike_at = unix_now() + BEFORE_S;
    let args = |mib: u64, after_s: f64| [mib.to_string(), (spike_at + after_s).to_string()];
    sharing.start(Tenant::Borrower, args(BORROWER_MIB, SPIKE_S + AFTER_S))?;
    thread::sleep(Duration::from_secs_f64((spike_at - unix_now()).max(0.0)));
    sharing.start(Tenant::Arrival, args(ARRIVAL_MIB, SPIKE_S))?;

    let (mut share_s, mut freed_s, mut freed) = (f64::NAN, f64::NAN, 0);
    let (mut then_s, mut had_cpu_s) = (0.0, 0.0);
    while then_s + 2.0 * WINDOW.as_secs_f64() < SPIKE_S {
        interrupt::check()?;
        thread::sleep(WINDOW);
        let now_s = unix_now() - spike_at;
        let times = sharing.processes(Tenant::Arrival).into_iter().filter_map(process::cpu_time);
        let cpu_s = times.sum::<Duration>().as_secs_f64();
        if share_s.is_nan() && cpu_s - had_cpu_s >= 0.9 * WANTED as f64 * (now_s - then_s) {
            share_s = now_s;
        }
        let sizes =
            sharing.processes(Tenant::Borrower).into_iter().filter_map(process::memory_bytes);
        let free_now = NODES - sizes.filter(|&bytes| bytes > (BORROWER_MIB << 20) / 8).count();
        if free_now != freed {
            (freed, freed_s) = (free_now, now_s);
        }
        (then_s, had_cpu_s) = (now_s, cpu_s);
    }
    thread::sleep(Duration::from_secs_f64((spike_at + SPIKE_S - unix_now()).max(0.0)));
    sharing.spike_has_ended()?;
    results.add(&format!("{name}_first_share_s"), share_s);
    results.add(&format!("{name}_nodes_freed"), freed as f64);
    results.add(&format!("{name}_nodes_freed_s"), freed_s);
    sharing.finish()
}

struct Signals<'a> {
    program: &'a Path,
    /// Kill and requeue, instead of suspending in place.
    kills: bool,
    /// For each tenant.
    args: [[String; 2]; 2],
    running: [Vec<Child>; 2],
}

impl Signals<'_> {
    fn spawn(&mut self, tenant: Tenant, copies: usize) -> Result<()> {
        let mut command = Command::new(self.program);
        command.args(&self.args[tenant as usize]).stdout(Stdio::piped());
        for _ in 0..copies {
            self.running[tenant as usize].push(command.spawn()?);
        }
        Ok(())
    }

    fn signal_preempted(&self, signal: Signal) -> Result<()> {
        let preempted = &self.running[Tenant::Borrower as usize][..WANTED];
        Ok(preempted.iter().try_for_each(|child| kill_process(Pid::from_child(child), signal))?)
    }
}

impl Sharing for Signals<'_> {
    fn start(&mut self, tenant: Tenant, args: [String; 2]) -> Result<()> {
        self.args[tenant as usize] = args;
        let Tenant::Arrival = tenant else { return self.spawn(tenant, NODES) };
        self.signal_preempted(if self.kills { Signal::KILL } else { Signal::STOP })?;
        self.spawn(tenant, WANTED)
    }

    fn spike_has_ended(&mut self) -> Result<()> {
        match self.kills {
            true => self.spawn(Tenant::Borrower, WANTED),
            false => self.signal_preempted(Signal::CONT),
        }
    }

    fn processes(&self, tenant: Tenant) -> Vec<u32> {
        self.running[tenant as usize].iter().map(Child::id).collect()
    }

    fn finish(&mut self) -> Result<String> {
        let read =
            |child: &mut Child| Ok(io::read_to_string(child.stdout.take().context("no pipe")?)?);
        self.running.iter_mut().flatten().map(read).collect()
    }
}

impl Drop for Signals<'_> {
    fn drop(&mut self) {
        for child in self.running.iter_mut().flatten() {
            // Either fails only if the child is gone already.
            let _ = child.kill().and_then(|()| child.wait());
        }
    }
}

struct Moves<'a> {
    rig: Rig,
    program: &'a Path,
    jobs: Vec<JobId>,
}

/// For each tenant: its name, its weight and its threads.
const TENANTS: [(&str, usize, usize); 2] =
    [("borrower", NODES - WANTED, NODES), ("arrival", WANTED, WANTED)];

impl<'a> Moves<'a> {
    fn start(bench: &Bench, program: &'a Path) -> Result<Self> {
        let nodes = NodeGroup {
            count: NODES,
            cpus: 1.0,
            memory_mib: 4096,
            link_mbit: Some(1000),
            delivers: 1.0,
            pin: false,
            per_machine: 1,
            rack: None,
            per_rack: None,
        };
        let rig = Rig { testbed: Testbed::start(&[nodes], 1, bench.subject)? };
        rig.testbed.unshaped_because.iter().for_each(|why| println!("  unshaped: {why}"));
        for (name, weight, _) in TENANTS {
            let settings = TenantChange { weight: Some(weight as _), ..Default::default() };
            rig.client().add_tenant(name, &settings)?;
        }
        Ok(Self { rig, program, jobs: Vec::new() })
    }
}

impl Sharing for Moves<'_> {
    fn start(&mut self, tenant: Tenant, args: [String; 2]) -> Result<()> {
        let (name, _, ranks) = TENANTS[tenant as usize];
        let (tenant, ranks, args) = (Some(name.into()), ranks as u64, args.into());
        let launch = Launch { tenant, ranks, args, ..Launch::new(self.program) };
        self.jobs.push(self.rig.client().start(&launch)?.id);
        Ok(())
    }

    fn spike_has_ended(&mut self) -> Result<()> {
        Ok(())
    }

    fn processes(&self, tenant: Tenant) -> Vec<u32> {
        let (cluster, job) = (&self.rig.testbed.cluster, self.jobs[tenant as usize]);
        let workers = cluster.layout().nodes.iter().flat_map(|node| cluster.workers(&node.name));
        workers.filter(|&pid| process::job_of_worker(pid) == Some(job)).collect()
    }

    fn finish(&mut self) -> Result<String> {
        self.jobs
            .iter()
            .map(|&job| self.rig.finish(job).and_then(|_| self.rig.stdout(job)))
            .collect()
    }
}
