//! What an operator tells a node, and the defaults that it takes from its machine.

use crate::moves::Method;
use crate::overhead;
use std::net::SocketAddr;
use std::path::PathBuf;
use tidewater_model::units::{parse_rate, parse_size};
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
    /// Keep one copy of each checkpoint for as long as no other machine has joined
    #[arg(long)]
    pub single_machine: bool,
    /// Nodes that share an uplink name the same rack
    #[arg(long, default_value = "")]
    pub rack: String,
    /// The link's speed, such as 10Gbit, so that moves leave room for messages. `auto` measures it
    #[arg(long, value_parser = parse_link, value_name = "RATE", default_value = "auto")]
    #[arg(overrides_with = "link")]
    pub link: Link,
    /// Send pages as fast as TCP will take them, to see what pacing buys
    #[arg(long, env = "TIDEWATER_NO_STORM_CONTROL")]
    pub no_storm_control: bool,
    /// Make threads that need memory wait for the link, to see what parking on the disk buys
    #[arg(long, env = "TIDEWATER_NO_PARKING")]
    pub no_parking: bool,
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
