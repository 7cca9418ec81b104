//! Ports that stay a cluster's own while the process that listens on them is restarted.
//!
//! They lie outside the kernel's ephemeral range, so no outgoing connection takes one. Local
//! clusters keep out of each other's way by holding an abstract socket named after each.

use anyhow::{Context, Result, bail};
use serde::{Deserialize, Serialize};
use std::{
    fs, io,
    net::{Ipv4Addr, TcpListener},
    ops::Range,
    os::linux::net::SocketAddrExt,
    os::unix::net::{SocketAddr, UnixListener},
    path::Path,
    thread,
    time::Duration,
};

const CANDIDATES: Range<u16> = 12_000..30_000;

pub struct Ports {
    pub controllers: Vec<ControllerPorts>,
    /// Empty with a single controller.
    pub etcd: Vec<EtcdPorts>,
    _claims: Vec<UnixListener>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ControllerPorts {
    pub nodes: u16,
    pub http: u16,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct EtcdPorts {
    pub client: u16,
    pub peer: u16,
    pub supervisor: u16,
}

#[derive(Serialize, Deserialize)]
struct Saved {
    controllers: Vec<ControllerPorts>,
    etcd: Vec<EtcdPorts>,
}

impl Ports {
    /// The ports in `file`, or new ones, which are then written there.
    pub fn claim(file: &Path, controllers: usize, etcd_members: usize) -> Result<Self> {
        let saved: Saved = match fs::read_to_string(file) {
            Ok(text) => toml::from_str(&text).with_context(|| file.display().to_string())?,
            Err(error) if error.kind() == io::ErrorKind::NotFound => {
                return Self::draw(file, controllers, etcd_members);
            }
            Err(error) => return Err(error).with_context(|| file.display().to_string()),
        };
        if saved.controllers.len() != controllers {
            bail!(
                "this folder's cluster has {} controller(s), not {controllers}; \
                 ask for as many again, or use another folder",
                saved.controllers.len()
            );
        }
        let wanted = saved.controllers.iter().flat_map(|ports| [ports.nodes, ports.http]);
        let wanted = wanted.chain(
            saved.etcd.iter().flat_map(|ports| [ports.client, ports.peer, ports.supervisor]),
        );
        match wanted.map(|port| claim_soon(port).ok_or(port)).collect() {
            Ok(claims) => {
                Ok(Self { controllers: saved.controllers, etcd: saved.etcd, _claims: claims })
            }
            // Only etcd writes its addresses into its data.
            Err(_) if saved.etcd.is_empty() => Self::draw(file, controllers, 0),
            Err(port) => bail!("this folder's cluster needs port {port}, which is in use"),
        }
    }

    fn draw(file: &Path, controllers: usize, etcd_members: usize) -> Result<Self> {
        let (mut claims, ephemeral) = (Vec::new(), ephemeral_ports());
        let mut next = || {
            let drawn = || (0..1000).map(|_| rand::random_range(CANDIDATES));
            // If the kernel has taken them all, a restart will just have to be lucky.
            let mut drawn = drawn().filter(|port| !ephemeral.contains(port)).chain(drawn());
            let (port, claim) = drawn
                .find_map(|port| Some((port, claim(port)?)))
                .context("cannot listen on any loopback port")?;
            claims.push(claim);
            anyhow::Ok(port)
        };
        let saved = Saved {
            controllers: (0..controllers)
                .map(|_| Ok(ControllerPorts { nodes: next()?, http: next()? }))
                .collect::<Result<_>>()?,
            etcd: (0..etcd_members)
                .map(|_| Ok(EtcdPorts { client: next()?, peer: next()?, supervisor: next()? }))
                .collect::<Result<_>>()?,
        };
        crate::keys::write_durably(file, &toml::to_string(&saved)?)?;
        Ok(Self { controllers: saved.controllers, etcd: saved.etcd, _claims: claims })
    }
}

/// A process that dials one of these while nobody listens may be given that very port, and so
/// connect to itself and keep the port from its owner.
fn ephemeral_ports() -> Range<u16> {
    let text = fs::read_to_string("/proc/sys/net/ipv4/ip_local_port_range").unwrap_or_default();
    let mut ends = text.split_whitespace().filter_map(|port| port.parse::<u16>().ok());
    ends.next().zip(ends.next()).map_or(0..0, |(first, last)| first..last.saturating_add(1))
}

fn claim(port: u16) -> Option<UnixListener> {
    let name = SocketAddr::from_abstract_name(format!("tidewater-port-{port}")).ok()?;
    let claim = UnixListener::bind_addr(&name).ok()?;
    TcpListener::bind((Ipv4Addr::LOCALHOST, port)).ok().map(|_| claim)
}

/// The processes of a cluster that was just killed take a moment to go.
fn claim_soon(port: u16) -> Option<UnixListener> {
    (0..50).find_map(|_| {
        claim(port).or_else(|| {
            thread::sleep(Duration::from_millis(100));
            None
        })
    })
}
