//! One command of the suite, and what it needs of the machine.

use serde::{Deserialize, Serialize};
use std::{process::Command, time::Duration};

/// Only a hang reaches it.
const DEFAULT_LIMIT: Duration = Duration::from_secs(1500);

pub struct Step {
    /// Such as `cases/mail/early-exit`.
    pub name: String,
    pub command: Command,
    pub kind: Kind,
    /// These hold until `tests/steps.toml` has a line for the step.
    pub needs: Needs,
    pub limit: Duration,
    /// Why this machine cannot run it.
    pub skip: Option<String>,
}

/// How a step's exit status and output are read.
#[derive(Clone, Copy)]
pub enum Kind {
    Plain,
    /// It exits as `tests/cases/rig.py` says.
    Case,
    KnownCase,
    /// So many tests in Rust, which are expected to fail.
    KnownTests(usize),
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Needs {
    /// How long it took when it was last saved.
    pub seconds: u64,
    pub cores: f64,
    pub gib: u64,
    /// It judges shares or times, so nothing else may run on its cores.
    #[serde(skip_serializing_if = "is_default")]
    pub exclusive: bool,
    #[serde(skip_serializing_if = "is_default")]
    pub disk: Disk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Disk {
    /// It runs before the writers. An exclusive step declares this only if it never waits for a disk, and then may run beside them.
    #[default]
    Light,
    /// It runs before the writers even if it is exclusive.
    Quiet,
    /// It keeps writing and syncing.
    Busy,
    /// It writes gigabytes. Such steps take turns.
    Heavy,
    /// It judges a time, a rate or a share, and gets a disk of its own. Where none can be mounted, it is `Quiet`.
    Own,
}

/// For a step that has never been measured. Most use a fifth of this.
impl Default for Needs {
    fn default() -> Self {
        Self { seconds: 120, cores: 3.0, gib: 8, exclusive: false, disk: Disk::Light }
    }
}

impl Needs {
    pub fn alone_on(cores: usize) -> Self {
        Self { cores: cores as f64, exclusive: true, disk: Disk::Quiet, ..Self::default() }
    }

    pub fn needs_calm_disk(&self) -> bool {
        self.disk == Disk::Quiet || (self.disk == Disk::Light && !self.exclusive)
    }

    pub fn whole_cores(&self) -> usize {
        self.cores.ceil() as usize
    }
}

impl Step {
    pub fn new(name: impl Into<String>, command: Command) -> Self {
        let (name, needs) = (name.into(), Needs::default());
        Self { name, command, kind: Kind::Plain, needs, limit: DEFAULT_LIMIT, skip: None }
    }

    /// A build or a lint. These have no clock to keep, so they all run at once and share the cores.
    pub fn untimed(name: impl Into<String>, command: Command) -> Self {
        let needs = Needs { cores: 1.0, gib: 4, ..Needs::default() };
        Self { needs, limit: Duration::MAX, ..Self::new(name, command) }
    }

    pub fn is_timed(&self) -> bool {
        self.limit != Duration::MAX
    }
}

fn is_default<T: Default + PartialEq>(value: &T) -> bool {
    *value == T::default()
}
