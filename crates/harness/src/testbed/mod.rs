//! A cluster on this machine, laid out as a scenario says.
//!
//! Invariant: dropping it leaves no process, namespace or checkpoint behind, only the logs.

mod firewall;
mod network;
mod quota;
mod s3;

use crate::{
    observe::host,
    places,
    scenario::{Fault, Label, NodeGroup},
};
use anyhow::{Context, Result};
use firewall::Firewall;
use network::Network;
use quota::Quota;
use rustix::process::Signal;
use std::{fs, path::PathBuf};
use tempfile::TempDir;
use tidewater_local::{Cluster, Layout, NodeOptions, cores};

pub struct Testbed {
    // Dropped in this order.
    pub cluster: Cluster,
    network: Option<Network>,
    firewall: Option<Firewall>,
    _quotas: Vec<Option<Quota>>,
    _folder: TempDir,
    /// Why links that should have been shaped are not.
    pub unshaped_because: Option<String>,
    /// Why nodes that should deliver less than they offer do not.
    pub unthrottled_because: Option<String>,
}

/// Which Tidewater is measured.
#[derive(Clone, Default, clap::Args)]
pub struct Subject {
    /// Measures another build of `tidewater`, such as an older one, with this harness.
    #[arg(long, value_name = "FILE")]
    pub binary: Option<PathBuf>,
    /// One more argument for every node, such as `--node-arg=--flag`.
    #[arg(long, value_name = "ARG", allow_hyphen_values = true)]
    pub node_arg: Vec<String>,
}

impl Testbed {
    pub fn start(groups: &[NodeGroup], controllers: usize, subject: &Subject) -> Result<Self> {
        let folder = places::scratch()?;
        let exe = subject.binary.clone().map_or_else(places::tidewater, Ok)?;
        let mut layout = Layout::new(exe, folder.path(), 0);
        (layout.nodes, layout.controllers) = (nodes(groups), controllers);
        if groups.iter().any(|group| group.pin) {
            layout.pin()?;
        }
        let links: Vec<_> = layout.nodes.iter().map(|node| node.link_bits_per_s).collect();
        let (network, unshaped_because) =
            match links.iter().any(Option::is_some).then(|| Network::create(&links)).transpose() {
                Ok(network) => (network, None),
                Err(error) => (None, Some(format!("{error:#}"))),
            };
        let firewall = Firewall::around(&mut layout.nodes)?;
        let parts = groups.iter().flat_map(|it| std::iter::repeat_n(it.delivers, it.count));
        let quotas = layout.nodes.iter().zip(parts).map(|(node, part)| {
            (part < 1.0).then(|| Quota::create(&node.name, part * node.cpus)).transpose()
        });
        let (quotas, unthrottled_because) = match quotas.collect::<Result<Vec<_>>>() {
            Ok(quotas) => (quotas, None),
            Err(error) => (Vec::new(), Some(format!("{error:#}"))),
        };
        for (index, node) in layout.nodes.iter_mut().enumerate() {
            node.args.extend_from_slice(&subject.node_arg);
            if let Some(network) = &network {
                layout.controller_ip = network.host_ip();
                // A pinned node stands for a whole machine, and sees its cgroups as it would there.
                let prefix = network.prefix(index, node.cores.is_empty());
                (node.ip, node.prefix) = (network.node_ip(index), prefix);
            }
            // This goes first, since `ip netns exec` hides the cgroups.
            node.prefix
                .splice(..0, quotas.get(index).into_iter().flatten().flat_map(Quota::prefix));
            // Or a controller would get no more of this machine than any one of a thousand nodes.
            if links.len() > host::cores() {
                node.prefix.extend(["nice", "-n", "15"].map(String::from));
            }
        }
        let cluster = Cluster::start(layout)?;
        Ok(Self {
            cluster,
            network,
            firewall,
            _quotas: quotas,
            _folder: folder,
            unshaped_because,
            unthrottled_because,
        })
    }

    /// The cores that nodes have to themselves. There are none unless they are pinned.
    pub fn pinned_cores(&self) -> Vec<usize> {
        self.cluster.layout().nodes.iter().flat_map(|node| node.cores.clone()).collect()
    }

    /// Keeps the calling thread, and those that it starts, off those cores.
    pub fn leave_pinned_cores(&self) -> Result<()> {
        match &self.cluster.layout().spare_cores[..] {
            [] => Ok(()),
            spare => {
                cores::confine_to(spare).context("cannot keep the harness off the nodes' cores")
            }
        }
    }

    /// Starts an S3 server beside the controllers.
    pub fn serve_s3(&self, buckets: &std::path::Path) -> Result<s3::S3Server> {
        let start = || {
            self.leave_pinned_cores()?;
            s3::S3Server::start(self.cluster.layout().controller_ip, buckets)
        };
        std::thread::scope(|scope| scope.spawn(start).join()).expect("it does not panic")
    }

    pub fn is_shaped(&self) -> bool {
        self.network.is_some()
    }

    pub fn reshape(&self, node: usize, bits_per_s: u64) -> Result<()> {
        self.network.as_ref().context("only a shaped link can be slowed")?.shape(node, bits_per_s)
    }

    pub fn node_name(&self, node: usize) -> &str {
        &self.cluster.layout().nodes[node].name
    }

    /// Without namespaces nothing can be cut off, and the nearest thing is a pause.
    pub fn nearest_fault(&self, fault: Fault) -> Fault {
        let can_cut = self.network.is_some() || self.firewall.is_some();
        if fault == Fault::Isolate && !can_cut { Fault::Pause } else { fault }
    }

    pub fn strike(&self, nodes: &[usize], fault: Fault) -> Result<()> {
        let names = || nodes.iter().map(|&node| self.node_name(node));
        match self.nearest_fault(fault) {
            Fault::Crash => self.cluster.kill_together(names()),
            Fault::Preempt => names().try_for_each(|name| self.cluster.signal(name, Signal::TERM)),
            Fault::Isolate => self.set_connected(nodes, false),
            Fault::Pause => names().try_for_each(|name| self.cluster.pause(name)),
        }
    }

    /// Kills the nodes, and empties their disks.
    pub fn take_away(&self, nodes: &[usize]) -> Result<()> {
        self.strike(nodes, Fault::Crash)?;
        let mut disks = nodes.iter().map(|&node| self.cluster.dir_of(self.node_name(node)));
        Ok(disks.try_for_each(fs::remove_dir_all)?)
    }

    pub fn heal(&self, nodes: &[usize], fault: Fault) -> Result<()> {
        let mut names = nodes.iter().map(|&node| self.node_name(node));
        match self.nearest_fault(fault) {
            Fault::Crash | Fault::Preempt => names.try_for_each(|name| self.cluster.restart(name)),
            Fault::Isolate => self.set_connected(nodes, true),
            Fault::Pause => names.try_for_each(|name| self.cluster.resume(name)),
        }
    }

    fn set_connected(&self, nodes: &[usize], connected: bool) -> Result<()> {
        if let Some(network) = &self.network {
            return nodes.iter().try_for_each(|&node| network.set_connected(node, connected));
        }
        self.firewall.iter().try_for_each(|firewall| firewall.set_connected(nodes, connected))
    }

    /// Copies every process's log to where it outlasts the run, replacing the last run's.
    fn keep_logs(&self) -> Result<PathBuf> {
        let kept = places::results()?.join("logs");
        if kept.exists() {
            fs::remove_dir_all(&kept)?;
        }
        fs::create_dir_all(&kept)?;
        for log in fs::read_dir(self.cluster.layout().dir.join("logs"))? {
            let log = log?;
            fs::copy(log.path(), kept.join(log.file_name()))?;
        }
        Ok(kept)
    }
}

impl Drop for Testbed {
    fn drop(&mut self) {
        if let Err(error) = self.keep_logs() {
            eprintln!("cannot keep the cluster's logs: {error:#}");
        }
    }
}

pub(crate) fn nodes(groups: &[NodeGroup]) -> Vec<NodeOptions> {
    let mut nodes = Vec::new();
    for group in groups {
        for nth in 0..group.count {
            nodes.push(NodeOptions {
                // A machine is named after its first node.
                machine: format!("machine-{}", nodes.len() - nth % group.per_machine),
                rack: match (&group.rack, group.per_rack) {
                    (_, Some(size)) => Some(format!("rack-at-{}", nodes.len() - nth % size)),
                    (Some(Label::Number(number)), _) => Some(format!("rack-{number}")),
                    (Some(Label::Name(name)), _) => Some(name.clone()),
                    (None, None) => None,
                },
                link_bits_per_s: group.link_mbit.map(|mbit| mbit * 1_000_000),
                ..NodeOptions::new(nodes.len(), group.cpus, group.memory_mib << 20)
            });
        }
    }
    nodes
}
