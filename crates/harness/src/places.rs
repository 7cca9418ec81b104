//! Where the harness finds things and leaves them.

use anyhow::{Context, Result, ensure};
use std::{
    env, fs,
    path::{Path, PathBuf},
};
use tempfile::TempDir;

/// In a folder from `cargo xtask pack`.
pub const PACKED_PROGRAMS: &str = "programs";

pub fn repository() -> &'static Path {
    Path::new(env!("CARGO_MANIFEST_DIR")).ancestors().nth(2).expect("crates/harness is two deep")
}

/// The folder from `cargo xtask pack` that this program is in, if it is in one.
pub fn packed() -> Option<PathBuf> {
    let folder = env::current_exe().ok()?.parent()?.to_owned();
    folder.join(PACKED_PROGRAMS).is_dir().then_some(folder)
}

pub fn scenarios() -> PathBuf {
    packed().unwrap_or_else(|| repository().into()).join("scenarios")
}

/// The `tidewater` binary, which is built beside this one.
pub fn tidewater() -> Result<PathBuf> {
    let path = env::current_exe()?.with_file_name("tidewater");
    ensure!(path.exists(), "{} is missing; run this through `cargo xtask`", path.display());
    Ok(path)
}

/// A copy of it in `dir`, so that a build in the meantime does not change what restarts.
pub fn tidewater_in(dir: &Path) -> Result<PathBuf> {
    let (copy, etcd) = (dir.join("tidewater"), tidewater()?.with_file_name("etcd"));
    fs::copy(tidewater()?, &copy)?;
    if etcd.exists() {
        std::os::unix::fs::symlink(etcd, dir.join("etcd"))?;
    }
    Ok(copy)
}

/// For reports and logs.
pub fn results() -> Result<PathBuf> {
    let path = packed().unwrap_or_else(|| repository().into()).join("target/bench");
    fs::create_dir_all(&path).with_context(|| path.display().to_string())?;
    Ok(path)
}

/// A folder for one run. It is not under `/tmp`, which may be memory and make syncing free.
pub fn scratch() -> Result<TempDir> {
    Ok(TempDir::with_prefix_in("run-", results()?)?)
}

/// A folder that outlasts the run, and that no other run has, whatever its seed.
pub fn new_results(prefix: &str) -> Result<PathBuf> {
    Ok(TempDir::with_prefix_in(prefix, results()?)?.keep())
}
