//! Starts, hurts and stops the processes of one local cluster.
//!
//! Invariant: no process outlives the [`Cluster`], or the process that holds it.

use crate::{
    Keys, Layout, Signal,
    commands::Commands,
    keys::write_durably,
    ports::Ports,
    process::{self, Process},
};
use anyhow::{Context, Result, bail};
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use std::{
    collections::BTreeMap,
    fs::{self, File},
    path::{Path, PathBuf},
    process::ExitStatus,
    thread,
    time::{Duration, Instant},
};
use tidewater_catalog::member::is_voting;
use tidewater_client::{Client, Config};
use tidewater_model::api::NodeState;

const START_DEADLINE: Duration = Duration::from_secs(120);
/// How long each tier gets to end by itself before it is killed.
const STOP_GRACE: Duration = Duration::from_secs(3);
const POLL: Duration = Duration::from_millis(20);

/// Processes go by name: `node-0`, `controller-0`. Dropping it stops them, and leaves the folder.
pub struct Cluster {
    layout: Layout,
    config: Config,
    client: Client,
    /// Each tier depends on the ones before it, and is stopped before them.
    tiers: Mutex<Vec<BTreeMap<String, Process>>>,
    ports: Ports,
    _lock: File,
}

impl Cluster {
    /// Returns when every node is up.
    pub fn start(layout: Layout) -> Result<Self> {
        let cluster = Self::launch(layout)?;
        cluster.wait_until_up()?;
        Ok(cluster)
    }

    /// Starts the processes, and does not wait for them.
    pub fn launch(mut layout: Layout) -> Result<Self> {
        let made = fs::create_dir_all(layout.dir.join("logs"));
        made.with_context(|| format!("cannot make {}", layout.dir.display()))?;
        layout.dir = layout.dir.canonicalize()?;
        let lock = lock(&layout.dir)?;
        let keys = Keys::open_or_create(&layout.dir.join("keys"))?;
        let etcd_members = if layout.controllers > 1 { layout.controllers.min(3) } else { 0 };
        let ports = Ports::claim(&layout.dir.join("ports.toml"), layout.controllers, etcd_members)?;

        let commands = Commands { layout: &layout, keys: &keys, ports: &ports };
        let etcd = (0..etcd_members).map(|index| commands.etcd(index));
        let controllers = (0..layout.controllers).map(|index| commands.controller(index));
        let nodes = layout.nodes.iter().map(|node| commands.node(node));
        let mut tiers: Vec<BTreeMap<_, _>> = vec![
            etcd.collect::<Result<_>>()?,
            controllers.collect::<Result<_>>()?,
            nodes.collect::<Result<_>>()?,
        ];
        tiers.iter_mut().flat_map(BTreeMap::values_mut).try_for_each(Process::start)?;

        let urls =
            ports.controllers.iter().map(|ports| format!("https://127.0.0.1:{}", ports.http));
        let config = keys.admin_config(urls.collect())?;
        let client = Client::new(&config)?;
        Ok(Self { layout, config, client, tiers: Mutex::new(tiers), ports, _lock: lock })
    }

    /// Whether every node that has a process has joined as that process, and every etcd member
    /// that has one votes. If so, `admin.toml` is
    /// written. It is an error for a process to have died unasked.
    pub fn check_up(&self) -> Result<bool> {
        if let Some((name, status)) = self.take_exits().pop() {
            let (log, last_words) = (self.log_of(&name), self.process(&name)?.last_words(10));
            bail!("{name} ended ({status}); the end of {} reads:\n{last_words}", log.display());
        }
        let Ok(nodes) = self.client.with_patience(Duration::ZERO).nodes() else {
            return Ok(false);
        };
        let joined: BTreeMap<_, _> = (nodes.iter().filter(|node| node.state != NodeState::Down))
            .map(|node| (&node.name, node.pid))
            .collect();
        let up = self.layout.nodes.iter().all(|node| {
            self.pid(&node.name).is_none_or(|pid| joined.get(&node.name) == Some(&pid))
        });
        let up = up && self.etcd_members_vote();
        if up {
            write_durably(&self.config_path(), &self.config.to_toml())?;
        }
        Ok(up)
    }

    /// Whether every etcd member that has a process has caught up and votes.
    fn etcd_members_vote(&self) -> bool {
        (0..self.ports.etcd.len())
            .map(|index| format!("etcd-{index}"))
            .all(|name| self.pid(&name).is_none_or(|pid| is_voting(&self.dir_of(&name), pid)))
    }

    pub fn wait_until_up(&self) -> Result<()> {
        let deadline = Instant::now() + START_DEADLINE;
        while !self.check_up()? {
            if Instant::now() > deadline {
                let logs = self.layout.dir.join("logs");
                bail!("not every node was up within {START_DEADLINE:?}; see {}", logs.display());
            }
            thread::sleep(POLL);
        }
        Ok(())
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The administrator's.
    pub fn client(&self) -> &Client {
        &self.client
    }

    pub fn config(&self) -> &Config {
        &self.config
    }

    pub fn config_path(&self) -> PathBuf {
        self.layout.dir.join("admin.toml")
    }

    /// The process's data: its disk, for the purposes of a fault.
    pub fn dir_of(&self, name: &str) -> PathBuf {
        self.layout.dir.join(name)
    }

    pub fn log_of(&self, name: &str) -> PathBuf {
        self.layout.log_of(name)
    }

    /// `None` if it is known to be dead.
    pub fn pid(&self, name: &str) -> Option<u32> {
        self.process(name).ok()?.pid()
    }

    /// The name of the controller that nodes reach at this address.
    pub fn controller_at(&self, address: &str) -> Option<String> {
        let port = address.rsplit_once(':')?.1.parse::<u16>().ok()?;
        let index = self.ports.controllers.iter().position(|ports| ports.nodes == port)?;
        Some(format!("controller-{index}"))
    }

    /// The pids of a node's workers.
    pub fn workers(&self, name: &str) -> Vec<u32> {
        self.process(name).map(|process| process.children()).unwrap_or_default()
    }

    /// A crash. A node's workers die with it.
    pub fn kill(&self, name: &str) -> Result<()> {
        self.process(name).map(|mut process| process.kill())
    }

    /// The same for many at one moment. A large process takes a while to end.
    pub fn kill_together<'a>(&self, names: impl Iterator<Item = &'a str>) -> Result<()> {
        let dying = names.map(|name| Ok(self.process(name)?.begin_killing()));
        for mut child in dying.collect::<Result<Vec<_>>>()?.into_iter().flatten() {
            child.wait()?;
        }
        Ok(())
    }

    /// Starts it anew, after a crash if it was running. See [`Cluster::wait_until_up`].
    pub fn restart(&self, name: &str) -> Result<()> {
        self.process(name)?.start()
    }

    /// Stops it together with its workers, as if its machine were suspended.
    pub fn pause(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        process.signal(Signal::STOP);
        process.signal_children(Signal::STOP);
        Ok(())
    }

    /// Wakes the workers first, which is the order that tests their lease the hardest.
    pub fn resume(&self, name: &str) -> Result<()> {
        let process = self.process(name)?;
        process.signal_children(Signal::CONT);
        process.signal(Signal::CONT);
        Ok(())
    }

    /// Signals that process alone.
    pub fn signal(&self, name: &str, signal: Signal) -> Result<()> {
        self.process(name).map(|process| process.signal(signal))
    }

    /// The processes that have ended since the last call, other than by [`Cluster::kill`].
    pub fn take_exits(&self) -> Vec<(String, ExitStatus)> {
        let mut tiers = self.tiers.lock();
        let all = tiers.iter_mut().flatten();
        all.filter_map(|(name, process)| process.take_exit().map(|status| (name.clone(), status)))
            .collect()
    }

    fn process(&self, name: &str) -> Result<MappedMutexGuard<'_, Process>> {
        MutexGuard::try_map(self.tiers.lock(), |tiers| {
            tiers.iter_mut().find_map(|tier| tier.get_mut(name))
        })
        .ok()
        .with_context(|| format!("this cluster has no process named {name}"))
    }
}

impl Drop for Cluster {
    fn drop(&mut self) {
        for tier in self.tiers.get_mut().iter_mut().rev() {
            let workers: Vec<_> = tier.values().flat_map(Process::children).collect();
            for process in tier.values() {
                // On SIGTERM a node would begin to drain.
                process.signal(Signal::INT);
                process.signal(Signal::CONT);
            }
            let deadline = Instant::now() + STOP_GRACE;
            tier.values_mut().for_each(|process| process.end_by(deadline));
            process::outlive(&workers, Instant::now() + STOP_GRACE);
        }
    }
}

fn lock(dir: &Path) -> Result<File> {
    let file = File::create(dir.join("lock")).with_context(|| dir.display().to_string())?;
    // A cluster that has just been killed, or a child not yet past its exec, may hold it briefly.
    for _ in 0..50 {
        if file.try_lock().is_ok() {
            return Ok(file);
        }
        thread::sleep(POLL);
    }
    bail!("a cluster is already running in {}; stop it, or use another folder", dir.display())
}
