//! What a node declares about itself.

use crate::{NodeId, SessionId};
use serde::{Deserialize, Serialize};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct NodeSpec {
    pub name: String,
    /// `host:port`, as other nodes and controllers reach it.
    pub address: String,
    /// Nodes that fail together name the same machine.
    pub machine: String,
    /// Machines that may fail together name the same rack. Empty if none is declared.
    pub rack: String,
    pub cpus: f64,
    pub memory_bytes: u64,
    /// The link's speed each way, if the operator gave it.
    pub link_bits_per_s: Option<u64>,
    pub cpu: Cpu,
    pub pid: u32,
    /// Drawn when the node's folder is made, so an empty disk gives itself away.
    pub disk: u64,
    /// Drawn when the process starts. An old disk can only appear with a new boot.
    pub boot: u64,
}

impl NodeSpec {
    /// What to dial. It reaches this node or nobody, even once another has been given the address.
    pub fn contact(&self) -> String {
        format!("{}@{}", self.name, self.address)
    }

    pub fn shares_rack_with(&self, other: &Self) -> bool {
        !self.rack.is_empty() && self.rack == other.rack
    }
}

/// A node as the cluster knows it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Member {
    pub id: NodeId,
    pub spec: NodeSpec,
    /// `None` once its lease is certainly over.
    pub session: Option<SessionId>,
    pub draining: bool,
    /// It is gone for good, and its disk with it.
    pub forgotten: bool,
}

impl Member {
    /// It takes no threads just now, but may again.
    pub fn is_away(&self) -> bool {
        !self.forgotten && (self.session.is_none() || self.draining)
    }
}

/// Where a node finds the memory that another on its machine has made for a link between two workers.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LinkMemoryName {
    pub pid: u32,
    pub descriptor: i32,
    pub tag: u64,
}

/// A node's processor.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Cpu {
    /// A hash of the vendor, model and features.
    pub kind: u64,
    /// The x86-64 level, 1 to 4.
    pub level: u8,
    /// Whether CPUID can be made to fault, and so to show fewer features.
    pub can_mask: bool,
}

/// The processors that a job's threads may run on, fixed when it is admitted.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum CpuNeed {
    /// Only this kind, whose own features the threads see.
    Kind(u64),
    /// Any that can mask its features down to this level.
    Level(u8),
}

impl Cpu {
    pub fn meets(self, need: CpuNeed) -> bool {
        match need {
            CpuNeed::Kind(kind) => self.kind == kind,
            CpuNeed::Level(level) => self.can_mask && self.level >= level,
        }
    }
}
