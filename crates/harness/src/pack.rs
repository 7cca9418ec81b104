//! `cargo xtask pack`: a folder in which scenarios and the fault campaign run with no compiler
//! and no repository.
//!
//! ```text
//! tidewater-harness, tidewater, etcd
//! scenarios/     the files, with `hardware/`
//! programs/      all that they build, and the campaign's
//! ```

use crate::{faults, places, run::workshop, scenario::Scenario};
use anyhow::{Context, Result};
use std::{
    collections::BTreeSet,
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};

#[derive(clap::Args)]
pub struct Args {
    folder: PathBuf,
}

pub fn main(Args { folder }: Args) -> Result<()> {
    let mut sources = BTreeSet::new();
    for part in ["", "hardware"] {
        for entry in fs::read_dir(places::scenarios().join(part))? {
            let path = entry?.path();
            if path.extension().is_some_and(|it| it == "toml") {
                copy(&path, &folder.join("scenarios").join(part))?;
                if part.is_empty() {
                    sources.extend(Scenario::parse(&fs::read_to_string(path)?)?.build);
                }
            }
        }
    }
    for source in sources {
        for program in workshop::build(&places::scenarios().join(source))? {
            copy(&program, &folder.join(places::PACKED_PROGRAMS))?;
        }
    }
    for program in faults::programs()? {
        copy(&program, &folder.join(places::PACKED_PROGRAMS))?;
    }
    for binary in [env::current_exe()?, places::tidewater()?] {
        // Without `strip` the folder is only larger.
        _ = Command::new("strip").arg("--strip-debug").arg(copy(&binary, &folder)?).status();
    }
    let etcd = places::tidewater()?.with_file_name("etcd");
    if etcd.exists() {
        copy(&etcd, &folder)?;
    }
    println!("Now run, say: {}/tidewater-harness bench random", folder.display());
    Ok(())
}

fn copy(file: &Path, folder: &Path) -> Result<PathBuf> {
    fs::create_dir_all(folder)?;
    let to = folder.join(file.file_name().context("a file has a name")?);
    fs::copy(file, &to).with_context(|| format!("cannot write {}", to.display()))?;
    Ok(to)
}
