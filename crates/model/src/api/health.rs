//! The answer to "may I lose a machine now?".

use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// Any one machine can be lost, with its disk, and nothing confirmed goes with it. If
    /// `single_controller` is set, that controller's machine is the exception.
    pub safe: bool,
    /// One controller keeps the only copy of the catalog, the uploads and the output.
    pub single_controller: bool,
    /// All nodes are on one machine and were started with `--single-machine`, so no checkpoint will get a second copy.
    #[serde(default)]
    pub single_machine: bool,
    /// Why no whole rack of nodes may be lost yet, apart from the risks of `threads`. `null` if no rack is declared.
    #[serde(default)]
    pub rack_risks: Option<Vec<String>>,
    pub threads: PartHealth,
    /// Counted in jobs.
    pub output: PartHealth,
    pub uploads: PartHealth,
    /// Counted in etcd members.
    pub catalog: PartHealth,
}

/// One kind of thing that the cluster keeps.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct PartHealth {
    pub total: u64,
    /// How many are short of a copy. For the catalog, how many members do not vote.
    pub at_risk: u64,
    /// How many have no copy left, although every controller has answered.
    pub lost: u64,
    /// Why no machine may be lost yet, in sentences. Empty if this part is safe.
    pub risks: Vec<String>,
    /// What is lost, in sentences.
    pub losses: Vec<String>,
}

impl Health {
    pub fn parts(&self) -> [(&'static str, &PartHealth); 4] {
        [
            ("threads", &self.threads),
            ("output", &self.output),
            ("uploads", &self.uploads),
            ("catalog", &self.catalog),
        ]
    }

    /// It says nothing of the controllers' racks, which are not known.
    pub fn may_lose_a_rack(&self) -> bool {
        self.safe && self.rack_risks.as_ref().is_some_and(Vec::is_empty)
    }

    pub fn has_losses(&self) -> bool {
        self.parts().iter().any(|(_, part)| part.lost > 0)
    }
}
