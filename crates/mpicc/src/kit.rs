//! The headers and the library, unpacked from this binary into the user's cache.
//!
//! Invariant: the folder is named after its contents, and each file appears whole, so parallel
//! builds and different versions never disturb one another. It lasts, because the dependency
//! files that compilers write name the headers.

use anyhow::{Context, Result, ensure};
use std::{
    env, fs,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;
use xxhash_rust::xxh3::Xxh3;

const FILES: [(&str, &[u8]); 5] = [
    ("libmpi.a", include_bytes!(concat!(env!("OUT_DIR"), "/libmpi.a"))),
    ("mpi.h", include_bytes!(concat!(env!("OUT_DIR"), "/mpi.h"))),
    ("mpif.h", include_bytes!(concat!(env!("OUT_DIR"), "/mpif.h"))),
    ("mpi.f90", b"module mpi\n  implicit none\n  include 'mpif.h'\nend module\n"),
    ("tidewater.h", include_bytes!("../../sdk/include/tidewater.h")),
];

/// Returns the folder.
pub fn unpack() -> Result<PathBuf> {
    let set = |name| env::var_os(name).filter(|value| !value.is_empty()).map(PathBuf::from);
    let cache = set("XDG_CACHE_HOME").or_else(|| Some(env::home_dir()?.join(".cache")));
    let mut hash = Xxh3::new();
    FILES.iter().for_each(|(_, bytes)| hash.update(bytes));
    let dir = cache.context(REMEDY)?.join(format!("tidewater/mpi-{:016x}", hash.digest()));
    for (name, bytes) in FILES {
        ensure_file(&dir, name, |draft| Ok(fs::write(draft.join(name), bytes)?))
            .with_context(|| format!("cannot write to {}; {REMEDY}", dir.display()))?;
    }
    Ok(dir)
}

const REMEDY: &str = "set XDG_CACHE_HOME to a folder where the MPI library can be unpacked";

/// Returns the folder of the module for `use mpi`, whose format depends on the compiler's version.
pub fn fortran_module(kit: &Path, compiler: &str) -> Result<PathBuf> {
    let version = Command::new(compiler).arg("-dumpversion").output();
    let version = version.with_context(|| format!("cannot run {compiler}; is it installed?"))?;
    let dir = kit.join(format!("gfortran-{}", String::from_utf8_lossy(&version.stdout).trim()));
    ensure_file(&dir, "mpi.mod", |draft| {
        let mut command = Command::new(compiler);
        command.arg("-fsyntax-only").arg(kit.join("mpi.f90")).current_dir(draft);
        ensure!(command.status()?.success(), "{compiler} cannot compile the module `mpi`");
        Ok(())
    })?;
    Ok(dir)
}

/// If `dir` lacks the file, `make` makes it in the folder that it is given.
fn ensure_file(dir: &Path, name: &str, make: impl FnOnce(&Path) -> Result<()>) -> Result<()> {
    if !dir.join(name).exists() {
        fs::create_dir_all(dir)?;
        let draft = TempDir::new_in(dir)?;
        make(draft.path())?;
        fs::rename(draft.path().join(name), dir.join(name))?;
    }
    Ok(())
}
