//! What a local cluster is made of.

use crate::cores;
use anyhow::{Result, ensure};
use std::{
    collections::BTreeMap,
    fs,
    net::{IpAddr, Ipv4Addr},
    path::PathBuf,
    thread,
};

#[derive(Clone, Debug)]
pub struct Layout {
    /// The `tidewater` binary.
    pub exe: PathBuf,
    /// If it holds an earlier cluster, that one resumes.
    pub dir: PathBuf,
    pub nodes: Vec<NodeOptions>,
    /// One uses the embedded catalog. More share an etcd cluster.
    pub controllers: usize,
    /// Where controllers listen for nodes. They serve clients on loopback whatever this is.
    pub controller_ip: IpAddr,
    /// More flags for `tidewater controller`.
    pub controller_args: Vec<String>,
    /// Like [`NodeOptions::prefix`], for every controller.
    pub controller_prefix: Vec<String>,
    /// The same for single processes of any kind, by name. It goes first.
    pub prefixes: BTreeMap<String, Vec<String>>,
    /// The cores that [`Layout::pin`] gave to no node. If there are any, the other processes keep to them.
    pub spare_cores: Vec<usize>,
}

#[derive(Clone, Debug)]
pub struct NodeOptions {
    pub name: String,
    pub cpus: f64,
    /// If there are any, it is confined to these, and finds out for itself how many CPUs it has.
    pub cores: Vec<usize>,
    pub memory_bytes: u64,
    pub machine: String,
    pub rack: Option<String>,
    pub link_bits_per_s: Option<u64>,
    /// Where it listens, on a port of the kernel's choosing.
    pub ip: IpAddr,
    /// A command that *becomes* the node by `exec`, such as `ip netns exec NAME` or `taskset -c 3`.
    pub prefix: Vec<String>,
    /// More flags for `tidewater node`.
    pub args: Vec<String>,
}

impl Layout {
    /// One controller, and equal nodes that divide this machine's CPUs and three quarters of its
    /// memory among them.
    pub fn new(exe: impl Into<PathBuf>, dir: impl Into<PathBuf>, nodes: usize) -> Self {
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let cpus = (cores * 100 / nodes.max(1)).max(1) as f64 / 100.0;
        let memory_bytes = (machine_memory_bytes() / 4 * 3 / nodes.max(1) as u64) >> 20 << 20;
        Self {
            exe: exe.into(),
            dir: dir.into(),
            nodes: (0..nodes).map(|index| NodeOptions::new(index, cpus, memory_bytes)).collect(),
            controllers: 1,
            controller_ip: Ipv4Addr::LOCALHOST.into(),
            controller_args: Vec::new(),
            controller_prefix: Vec::new(),
            prefixes: BTreeMap::new(),
            spare_cores: Vec::new(),
        }
    }

    /// Declares that each run of `count` nodes fails together.
    pub fn nodes_per_machine(mut self, count: usize) -> Self {
        for (index, node) in self.nodes.iter_mut().enumerate() {
            node.machine = format!("machine-{}", index / count);
        }
        self
    }

    /// Gives each node its CPUs as cores of its own, out of those that the calling thread may use.
    pub fn pin(&mut self) -> Result<()> {
        self.pin_to(cores::allowed()?)
    }

    fn pin_to(&mut self, mut free: Vec<usize>) -> Result<()> {
        for &NodeOptions { cpus, .. } in &self.nodes {
            ensure!(
                cpus >= 1.0 && cpus.fract() == 0.0,
                "a pinned node needs a whole number of CPUs, not {cpus}"
            );
        }
        let needed: f64 = self.nodes.iter().map(|node| node.cpus).sum();
        ensure!(
            needed <= free.len() as f64,
            "the pinned nodes need {needed} cores, but only {} can be used here; \
             ask for fewer nodes or fewer CPUs",
            free.len()
        );
        for node in &mut self.nodes {
            node.cores = free.drain(..node.cpus as usize).collect();
        }
        self.spare_cores = free;
        Ok(())
    }

    pub(crate) fn log_of(&self, name: &str) -> PathBuf {
        self.dir.join("logs").join(format!("{name}.log"))
    }
}

impl NodeOptions {
    /// `node-INDEX`, on loopback, counted as a machine of its own.
    pub fn new(index: usize, cpus: f64, memory_bytes: u64) -> Self {
        Self {
            name: format!("node-{index}"),
            cpus,
            cores: Vec::new(),
            memory_bytes,
            machine: format!("machine-{index}"),
            rack: None,
            link_bits_per_s: None,
            ip: Ipv4Addr::LOCALHOST.into(),
            prefix: Vec::new(),
            args: Vec::new(),
        }
    }
}

/// The machine's memory, or the container's limit if that is less.
fn machine_memory_bytes() -> u64 {
    let system = rustix::system::sysinfo();
    ["/sys/fs/cgroup/memory.max", "/sys/fs/cgroup/memory/memory.limit_in_bytes"]
        .iter()
        .filter_map(|path| fs::read_to_string(path).ok()?.trim().parse().ok())
        .fold(system.totalram * u64::from(system.mem_unit), u64::min)
}

#[cfg(test)]
mod tests {
    use super::*;

    fn pinned(cpus: f64) -> Result<Layout> {
        let mut layout = Layout::new("tidewater", "cluster", 2);
        layout.nodes.iter_mut().for_each(|node| node.cpus = cpus);
        layout.pin_to(vec![4, 5, 8, 9, 12]).map(|()| layout)
    }

    #[test]
    fn pinned_nodes_share_no_core() {
        let layout = pinned(2.0).unwrap();
        assert_eq!([&layout.nodes[0].cores, &layout.nodes[1].cores], [&[4, 5], &[8, 9]]);
        assert_eq!(layout.spare_cores, [12]);
    }

    #[test]
    fn only_whole_cores_that_exist_can_be_pinned() {
        assert!(pinned(1.5).unwrap_err().to_string().contains("whole number"));
        assert!(pinned(3.0).unwrap_err().to_string().contains("need 6 cores, but only 5"));
    }
}
