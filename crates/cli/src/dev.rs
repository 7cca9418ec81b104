//! `tidewater dev`: a real cluster on this machine, for as long as the command runs.
//!
//! It stands in for a service manager: a process that dies is started again, and takes no other
//! down with it.

use crate::cluster::ONE_MACHINE;
use crate::show::note;
use anyhow::Result;
use signal_hook::consts::{SIGINT, SIGTERM};
use std::{
    collections::VecDeque,
    env,
    num::NonZeroUsize,
    path::PathBuf,
    sync::Arc,
    sync::atomic::{AtomicBool, Ordering},
    thread,
    time::{Duration, Instant},
};
use tidewater_client::CONFIG_VARIABLE;
use tidewater_local::{Cluster, Layout};
use tidewater_model::units::{Elapsed, Size, parse_size};

/// Longer than a lease, so that a killed node can be seen to be down and its threads to recover.
const RESTART_AFTER: Duration = Duration::from_secs(8);
const GLANCE: Duration = Duration::from_millis(50);

/// Run a cluster on this machine, in the foreground
///
/// Each node is a process of its own, listening on loopback only. Ctrl-C or SIGTERM stops
/// everything, and starting again on the same folder resumes the jobs.
#[derive(clap::Args)]
#[command(after_help = "\
Examples:
  tidewater dev --nodes 4 --dir cluster
  tidewater dev --nodes 16 --cpus 0.5 --memory 1GiB --controllers 3
  tidewater dev --nodes 4 --cpus 2 --pin")]
pub struct Args {
    /// How many nodes to start, named node-0, node-1 and so on
    #[arg(long, default_value = "2", value_name = "N")]
    nodes: NonZeroUsize,
    /// CPUs for each node; fractions are fine [default: an equal part of this machine's]
    #[arg(long, value_name = "F", value_parser = crate::parse_positive)]
    cpus: Option<f64>,
    // This makes a node pay for its own work, as on a real machine. It is off because it needs a
    // core for each CPU, and leaves a quiet node's cores unused. Turn it on to measure shares or
    // speed. See journal/net-figures.md.
    /// Give each node --cpus whole cores of its own, as a real machine has
    #[arg(long)]
    pin: bool,
    /// Memory for each node [default: an equal part of three quarters of this machine's]
    #[arg(long, value_name = "SIZE", value_parser = parse_size)]
    memory: Option<u64>,
    /// Where to keep the cluster's data, keys and logs, and the client config admin.toml
    #[arg(long, default_value = "tidewater-dev")]
    dir: PathBuf,
    /// How many controllers to start; more than one needs `etcd` installed
    #[arg(long, default_value = "1", value_name = "N")]
    controllers: NonZeroUsize,
    /// How many nodes count as one machine, and so never hold both copies of a checkpoint
    #[arg(long, default_value = "1", value_name = "N")]
    nodes_per_machine: NonZeroUsize,
    // This lets you watch a cluster carry on without a member. Nothing was measured. It is off so
    // that a local cluster mends itself, as it would under systemd. Turn it on to try a lasting
    // failure. See journal/the-users-side.md.
    /// Leave a node or controller that dies dead
    #[arg(long)]
    no_restart: bool,
}

impl Args {
    pub fn run(self) -> Result<()> {
        let stop = Arc::new(AtomicBool::new(false));
        for signal in [SIGINT, SIGTERM] {
            signal_hook::flag::register(signal, stop.clone())?;
        }
        let carry_on = || {
            thread::sleep(GLANCE);
            !stop.load(Ordering::Relaxed)
        };

        let cluster = Cluster::launch(self.layout()?)?;
        while !cluster.check_up()? {
            if !carry_on() {
                return Ok(());
            }
        }
        let node = &cluster.layout().nodes[0];
        let (count, cpus, memory) = (self.nodes, node.cpus, Size(node.memory_bytes));
        note(format_args!(
            "up, with {count} node(s) of {cpus} CPUs and {memory}; Ctrl-C stops it. To use it:\n\n    \
             export {CONFIG_VARIABLE}={}\n",
            cluster.config_path().display()
        ));

        if self.nodes <= self.nodes_per_machine {
            note(ONE_MACHINE);
        }

        let mut dead = VecDeque::new();
        while carry_on() {
            for (name, status) in cluster.take_exits() {
                note(format_args!(
                    "{name} ended ({status}); see {}",
                    cluster.log_of(&name).display()
                ));
                if !self.no_restart {
                    note(format_args!("{name} will start again in {}", Elapsed(RESTART_AFTER)));
                    dead.push_back((Instant::now() + RESTART_AFTER, name));
                }
            }
            while let Some((_, name)) = dead.pop_front_if(|(due, _)| *due <= Instant::now()) {
                if let Err(error) = cluster.restart(&name) {
                    note(format_args!("cannot start {name}: {error:#}"));
                    dead.push_back((Instant::now() + RESTART_AFTER, name));
                }
            }
        }
        note("stopping");
        Ok(())
    }

    fn layout(&self) -> Result<Layout> {
        let mut layout = Layout::new(env::current_exe()?, &self.dir, self.nodes.get())
            .nodes_per_machine(self.nodes_per_machine.get());
        layout.controllers = self.controllers.get();
        for node in &mut layout.nodes {
            let equal_part = if self.pin { node.cpus.floor().max(1.0) } else { node.cpus };
            node.cpus = self.cpus.unwrap_or(equal_part);
            node.memory_bytes = self.memory.unwrap_or(node.memory_bytes);
        }
        if self.pin {
            layout.pin()?;
        }
        Ok(layout)
    }
}
