//! The two builds of the `tidewater` binary and the harness. Neither overwrites the other, or the tests'.

use crate::{cargo, root, target_dir};
use std::{path::PathBuf, process::Command};

#[derive(Clone, Copy)]
pub enum Build {
    Release,
    /// It has crash points, so it is never for release. Overflow checks and debug assertions come too.
    Sabotage,
}

impl Build {
    pub fn command(self) -> Command {
        let mut cargo = cargo(root());
        cargo.args(["build", "--package", "tidewater-cli", "--package", "tidewater-harness"]);
        match self {
            Self::Release => cargo.arg("--release"),
            Self::Sabotage => (cargo.args(["--features", "tidewater-cli/sabotage"]))
                .arg("--target-dir")
                .arg(target_dir().join("sabotage")),
        };
        cargo
    }

    pub fn dir(self) -> PathBuf {
        target_dir().join(match self {
            Self::Release => "release",
            Self::Sabotage => "sabotage/debug",
        })
    }

    pub fn harness(self) -> PathBuf {
        self.dir().join("tidewater-harness")
    }
}
