//! What an operator tells a node, and the defaults that it takes from its machine.

use crate::memory::overhead;
use crate::transfers::moves::Method;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;
use tidewater_model::units::{parse_duration, parse_rate, parse_size};
use tidewater_model::{Cpu, NodeSpec};

#[derive(Debug, clap::Args)]
pub struct Args {
    /// The node's name, which must be the one in its certificate [default: that name]
    #[arg(long)]
    pub name: Option<String>,
    /// Where to keep checkpoints, logs, programs and inputs
    #[arg(long)]
    pub dir: PathBuf,
    /// The folder with the node's certificate and key
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// The address to listen on
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// The address at which others reach this node [default: --listen, or the host's name]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// The controllers' addresses
    #[arg(long, required = true, value_delimiter = ',', value_name = "HOST:PORT")]
    pub controllers: Vec<String>,
    /// The CPUs that threads may use, fractions too [default: all]
    #[arg(long, value_parser = parse_cpus)]
    pub cpus: Option<f64>,
    /// The memory that the node, its workers and their threads may use together [default: four fifths of the machine's]
    #[arg(long, value_parser = parse_size, value_name = "SIZE")]
    pub memory: Option<u64>,
    /// Nodes that fail together must name the same machine [default: the host's name]
    #[arg(long)]
    pub machine: Option<String>,
    // With this, `checkpoint()` returns on a cluster of one machine, and does not wait for a
    // second. No gain in speed was measured. It is off because a cluster that is starting looks
    // like a cluster of one: when nodes guessed, seven of a million simulated runs lost a job's
    // only copy. Turn it on only if there is one machine, and its disk may take the jobs with it.
    // See journal/holders.md.
    /// Keep one copy of each checkpoint for as long as no other machine has joined
    #[arg(long)]
    pub single_machine: bool,
    /// Nodes that share an uplink or a power supply name the same rack. A checkpoint's copies go to different ones
    #[arg(long, default_value = "")]
    pub rack: String,
    /// How long the node may take, after SIGTERM, to hand its threads and checkpoints to others
    #[arg(long, default_value = "80s", value_parser = parse_duration, value_name = "TIME")]
    pub drain_timeout: Duration,
    /// The link's speed, such as 10Gbit, so that moves leave room for messages. `auto` measures it
    #[arg(long, value_parser = parse_link, value_name = "RATE", default_value = "auto")]
    #[arg(overrides_with = "link")]
    pub link: Link,
    // Without pacing, a link carried about two points more payload (95.4% against 93.5%), and a
    // small spike's borrower was packed in 8.8 to 10.5 s against 9.6 to 12.2. It is off because
    // other tenants' messages then queue behind pages: their p99 in the handover was 15 to 122 ms
    // against 4.5 to 6. Turn it on only to measure pacing. See journal/storm-control.md.
    /// Send pages as fast as TCP will take them, to see what pacing buys
    #[arg(long, env = "TIDEWATER_NO_STORM_CONTROL")]
    pub no_storm_control: bool,
    // Without parking, the borrower's longest stall was 3.8 to 4.7 s against 8.7 to 9.1. It is off
    // because the owner, who was promised the machines, then waited 9.7 to 11.7 s for its share
    // against 1.5 to 2.7. Turn it on only to measure parking. See journal/parking.md.
    /// Make threads that need memory wait for the link, to see what parking on the disk buys
    #[arg(long, env = "TIDEWATER_NO_PARKING")]
    pub no_parking: bool,
    // With this, a node that has no privilege keeps shares as well as one that has. It is off because
    // such a node can never take its runners out of the kernel's idle class, so any other program on
    // its cores starves them. Turn it on where the node has a machine or a cgroup to itself.
    // See journal/arbiter-by-default.md.
    /// Hand out whole cores even without an RLIMIT_NICE of 20. Other programs then always go ahead of threads
    #[arg(long, env = "TIDEWATER_ARBITER")]
    pub arbiter: bool,
    // Pacing spends 1 to 3 points less of the CPU on the node itself beside ranks in lockstep. It is
    // off because it leaves up to 15% idle there, and misses those ranks' shares by 7 to 19%. Turn it
    // on only to measure the arbiter. See journal/arbiter-by-default.md.
    /// Always pace workers, to see what handing out whole cores buys
    #[arg(long, env = "TIDEWATER_NO_ARBITER", conflicts_with = "arbiter")]
    pub no_arbiter: bool,
    /// Has no effect. Units that were written for 0.3.0 may have it
    #[arg(long, hide = true)]
    pub cgroups: bool,
    // Forcing a method gains little. At best `post` paused a swept heap for 19 ms against 29, and
    // `stop` and `post` send each byte once, where `auto` sent up to 22% more. None is forced by
    // default, because each paused some heap for 750 ms or more where `auto` took under 50. Force
    // one to measure or test it. See journal/move-methods.md.
    /// How threads are copied when they leave this node
    #[arg(long, value_enum, default_value_t, env = "TIDEWATER_MOVE_METHOD")]
    pub move_method: Method,
}

#[derive(Clone, Copy, Debug)]
pub enum Link {
    Measured,
    BitsPerS(u64),
}

fn parse_link(text: &str) -> Result<Link, String> {
    match text {
        "auto" => Ok(Link::Measured),
        rate => parse_rate(rate).map(Link::BitsPerS).map_err(|error| error.to_string()),
    }
}

fn parse_cpus(text: &str) -> Result<f64, &'static str> {
    text.parse()
        .ok()
        .filter(|cpus: &f64| cpus.is_finite() && *cpus > 0.0)
        .ok_or("expected a number above zero")
}

fn host_name() -> String {
    rustix::system::uname().nodename().to_string_lossy().into_owned()
}

impl Args {
    pub(crate) fn link_bits_per_s(&self) -> Option<u64> {
        match self.link {
            Link::Measured => None,
            Link::BitsPerS(bits) => Some(bits),
        }
    }

    pub(crate) fn declared_memory_bytes(&self) -> u64 {
        let machine = rustix::system::sysinfo();
        self.memory.unwrap_or(machine.totalram * u64::from(machine.mem_unit) / 5 * 4)
    }

    pub(crate) fn spec(&self, name: String, bound: SocketAddr, cpu: Cpu, disk: u64) -> NodeSpec {
        let host = host_name();
        let address = if bound.ip().is_unspecified() {
            format!("{host}:{}", bound.port())
        } else {
            bound.to_string()
        };
        NodeSpec {
            name,
            address: self.advertise.clone().unwrap_or(address),
            machine: self.machine.clone().unwrap_or(host),
            rack: self.rack.clone(),
            cpus: self.cpus.unwrap_or_else(|| {
                std::thread::available_parallelism().map_or(1.0, |n| n.get() as f64)
            }),
            memory_bytes: overhead::capacity_bytes(self.declared_memory_bytes()),
            link_bits_per_s: self.link_bits_per_s(),
            cpu,
            pid: std::process::id(),
            disk,
            boot: rand::random(),
        }
    }
}
