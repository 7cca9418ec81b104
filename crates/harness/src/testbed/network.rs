//! Gives each node a link of its own that the kernel shapes. Needs root.
//!
//! ```text
//! namespace twbS-N            the host: controllers and the harness
//!   eth0 ─ tbf ─▶  ◀─ tbf ─ twbS-N ── bridge twbS
//! ```
//!
//! Runs can coexist, because each locks a slot `S` that gives it its names and addresses. Whoever
//! takes a slot first removes what a killed run may have left in it.

use anyhow::{Context, Result, bail, ensure};
use std::{
    fs::{self, File},
    io::Write,
    net::{IpAddr, Ipv4Addr},
    process::{Command, Stdio},
};

/// 198.18.0.0/15 is set aside for benchmarks. It holds this many subnets of 1,024 addresses.
const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(198, 18, 0, 0);
const SLOTS: u32 = 128;
const MOST_NODES: usize = 1020;

/// How long a packet may queue for a link. A sender that overruns it delays everyone this much.
const QUEUE: &str = "20ms";

pub struct Network {
    slot: u32,
    _lock: File,
}

impl Network {
    /// One link for each node, unshaped where it has no speed.
    pub fn create(links_bits_per_s: &[Option<u64>]) -> Result<Self> {
        ensure!(rustix::process::geteuid().is_root(), "shaping needs root");
        ensure!(links_bits_per_s.len() <= MOST_NODES, "a bridge holds at most {MOST_NODES} nodes");
        let network = Self::take_slot()?;
        network.remove();
        let bridge = network.bridge();
        let host = network.host_ip();
        let setup = format!(
            "link add {bridge} type bridge\naddr add {host}/22 dev {bridge}\nlink set {bridge} up"
        );
        batch("ip", &[], &setup)?;
        for (node, &speed) in links_bits_per_s.iter().enumerate() {
            network.add(node, speed)?;
        }
        Ok(network)
    }

    pub fn host_ip(&self) -> IpAddr {
        self.address(1)
    }

    pub fn node_ip(&self, node: usize) -> IpAddr {
        self.address(2 + node as u32)
    }

    /// The words that run a command inside the node's namespace.
    pub fn prefix(&self, node: usize, hides_cgroups: bool) -> Vec<String> {
        match hides_cgroups {
            true => vec!["ip".into(), "netns".into(), "exec".into(), self.name(node)],
            false => vec!["nsenter".into(), format!("--net=/var/run/netns/{}", self.name(node))],
        }
    }

    /// Off the bridge, a node's packets vanish while its own link still looks healthy.
    pub fn set_connected(&self, node: usize, connected: bool) -> Result<()> {
        let master =
            if connected { format!("master {}", self.bridge()) } else { "nomaster".into() };
        batch("ip", &[], &format!("link set {} {master}", self.name(node)))
    }

    fn take_slot() -> Result<Self> {
        for slot in 0..SLOTS {
            let path = format!("/run/tidewater-bench-{slot}.lock");
            let lock = File::create(&path).context(path)?;
            if lock.try_lock().is_ok() {
                return Ok(Self { slot, _lock: lock });
            }
        }
        bail!("{SLOTS} other runs are shaping links on this machine")
    }

    fn add(&self, node: usize, bits_per_s: Option<u64>) -> Result<()> {
        let (name, bridge, ip) = (self.name(node), self.bridge(), self.node_ip(node));
        let outside = format!(
            "netns add {name}\nlink add {name} type veth peer name eth0 netns {name}\n\
             link set {name} master {bridge} up"
        );
        batch("ip", &[], &outside)?;
        let inside = format!("addr add {ip}/22 dev eth0\nlink set eth0 up\nlink set lo up");
        batch("ip", &["-n", &name], &inside)?;
        bits_per_s.map_or(Ok(()), |rate| self.shape(node, rate))
    }

    pub fn shape(&self, node: usize, bits_per_s: u64) -> Result<()> {
        // A millisecond's worth, but enough for the largest segment that TCP hands down.
        let (name, burst_bytes) = (self.name(node), (bits_per_s / 8 / 1000).max(128 << 10));
        let tbf = format!("root tbf rate {bits_per_s}bit burst {burst_bytes} latency {QUEUE}");
        batch("tc", &[], &format!("qdisc replace dev {name} {tbf}"))?;
        batch("tc", &["-n", &name], &format!("qdisc replace dev eth0 {tbf}"))
    }

    fn remove(&self) {
        let bridge = self.bridge();
        let namespaces = fs::read_dir("/run/netns").into_iter().flatten().flatten();
        let names = namespaces.filter_map(|entry| entry.file_name().into_string().ok());
        let ours = names.filter(|name| name.starts_with(&format!("{bridge}-")));
        let script: String =
            ours.map(|name| format!("link del {name}\nnetns del {name}\n")).collect();
        // Usually some of these are not there.
        let _ = batch("ip", &["-force"], &format!("{script}link del {bridge}"));
    }

    fn bridge(&self) -> String {
        format!("twb{}", self.slot)
    }

    fn name(&self, node: usize) -> String {
        format!("twb{}-{node}", self.slot)
    }

    fn address(&self, host: u32) -> IpAddr {
        Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + (self.slot << 10) + host).into()
    }
}

impl Drop for Network {
    fn drop(&mut self) {
        self.remove();
    }
}

fn batch(tool: &str, options: &[&str], script: &str) -> Result<()> {
    let mut command = Command::new(tool);
    command.args(options).args(["-batch", "-"]).stdin(Stdio::piped()).stderr(Stdio::piped());
    let mut child = command.spawn().with_context(|| format!("cannot run `{tool}` (iproute2)"))?;
    writeln!(child.stdin.take().expect("it is piped"), "{script}")?;
    let output = child.wait_with_output()?;
    let complaint = String::from_utf8_lossy(&output.stderr);
    ensure!(output.status.success(), "`{tool}` said: {}", complaint.trim().replace('\n', "; "));
    Ok(())
}
