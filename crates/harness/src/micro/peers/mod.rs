//! `cargo xtask bench peers`: Tidewater beside what people use today, in turn in one run.
//!
//! The programs are in `scenarios/peers`. A peer that is not installed is an error that says how
//! to install it.

mod criu;
mod moves;
mod open_mpi;
mod preemption;
mod ray;

pub(super) use open_mpi::on_cluster;

use super::{Bench, Measure};
use crate::places;
use anyhow::{Context, Result, ensure};
use std::{path::PathBuf, process::Command};

pub const PARTS: [(&str, Measure); 11] = [
    ("halo", open_mpi::halo),
    ("ping-pong", open_mpi::ping_pong),
    ("one-machine", open_mpi::ping_pong_on_one_machine),
    ("solver-4", open_mpi::solver::<4>),
    ("solver-16", open_mpi::solver::<16>),
    ("seismic-4", open_mpi::seismic::<4>),
    ("seismic-16", open_mpi::seismic::<16>),
    ("uneven", open_mpi::uneven),
    ("criu", criu::moves),
    ("ray", ray::moves),
    ("slurm", preemption::compare),
];

fn source(name: &str) -> PathBuf {
    places::scenarios().join("peers").join(name)
}

impl Bench<'_> {
    /// The compiler of the Tidewater that is measured.
    pub(super) fn mpicc(&self) -> Result<Command> {
        let mut command =
            Command::new(self.subject.binary.clone().map_or_else(places::tidewater, Ok)?);
        command.arg("mpicc");
        Ok(command)
    }
}

/// Returns the program, which is named `name`.
pub(super) fn compile(mut compiler: Command, file: &str, name: &str) -> Result<PathBuf> {
    let program = places::results()?.join(name);
    stdout(compiler.arg("-O3").arg(source(file)).arg("-lm").arg("-o").arg(&program))?;
    Ok(program)
}

pub(super) fn stdout(command: &mut Command) -> Result<String> {
    let output = command.output().with_context(|| format!("cannot run {command:?}"))?;
    ensure!(output.status.success(), "{command:?}: {}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}
