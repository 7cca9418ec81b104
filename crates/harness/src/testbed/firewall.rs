//! Cuts nodes off on loopback, for a cluster too large to give each node a link of its own.
//!
//! A node that is cut off can send nothing, and nothing reaches its address. Its packets are known
//! by its group, since it dials from the same address as every other. No connection is tracked, so
//! the firewall costs next to nothing.

use crate::enclosure::{self, FIRST_GROUP, run};
use anyhow::Result;
use std::net::{IpAddr, Ipv4Addr};
use tidewater_local::NodeOptions;

const FIRST_ADDRESS: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

/// Packets vanish on arrival, so their senders are told nothing.
const RULES: &str = "table ip testbed {
    set groups { type gid; };
    set addresses { type ipv4_addr; };
    chain marks { type filter hook output priority 0; meta skgid @groups meta mark set 1; };
    chain cuts { type filter hook input priority 0; meta mark 1 drop; ip daddr @addresses drop; };
}";

pub struct Firewall(());

impl Firewall {
    /// `None` unless the harness is in its [`enclosure`].
    pub fn around(nodes: &mut [NodeOptions]) -> Result<Option<Self>> {
        if !enclosure::is_entered() {
            return Ok(None);
        }
        run("nft", &[RULES])?;
        for (index, node) in nodes.iter_mut().enumerate() {
            node.ip = address(index);
            node.prefix.extend(enclosure::in_group(FIRST_GROUP + index));
        }
        Ok(Some(Self(())))
    }

    /// All at one instant.
    pub fn set_connected(&self, nodes: &[usize], connected: bool) -> Result<()> {
        let verb = if connected { "delete" } else { "add" };
        let change = |set: &str, element: fn(usize) -> String| {
            let elements = Vec::from_iter(nodes.iter().copied().map(element)).join(", ");
            format!("{verb} element ip testbed {set} {{ {elements} }};")
        };
        let groups = change("groups", |node| (FIRST_GROUP + node).to_string());
        run("nft", &[&groups, &change("addresses", |node| address(node).to_string())])
    }
}

fn address(node: usize) -> IpAddr {
    Ipv4Addr::from_bits(FIRST_ADDRESS.to_bits() + node as u32).into()
}
