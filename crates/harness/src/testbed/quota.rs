//! Holds a node and its workers to fewer CPUs than it offers, through a cgroup. Needs root.

use anyhow::{Context, Result};
use std::{
    fs,
    path::{Path, PathBuf},
    process,
};

/// Short, so that a node that has used its quota is not stopped for long.
const PERIOD_US: u64 = 20_000;

/// It must outlive the node's processes.
pub struct Quota {
    folder: PathBuf,
}

impl Quota {
    pub fn create(node: &str, cpus: f64) -> Result<Self> {
        let (first_version, name) =
            (Path::new("/sys/fs/cgroup/cpu"), format!("tidewater-{}-{node}", process::id()));
        let quota_us = (cpus * PERIOD_US as f64).round().max(1000.0);
        let (root, settings) = match first_version.is_dir() {
            true => (
                first_version,
                vec![
                    ("cpu.cfs_period_us", PERIOD_US.to_string()),
                    ("cpu.cfs_quota_us", quota_us.to_string()),
                ],
            ),
            false => {
                (Path::new("/sys/fs/cgroup"), vec![("cpu.max", format!("{quota_us} {PERIOD_US}"))])
            }
        };
        let quota = Self { folder: root.join(name) };
        fs::create_dir(&quota.folder)
            .with_context(|| format!("cannot make a cgroup in {}", root.display()))?;
        for (file, value) in settings {
            let mut options = fs::OpenOptions::new();
            let written = (options.write(true).open(quota.folder.join(file)))
                .and_then(|mut it| std::io::Write::write_all(&mut it, value.as_bytes()));
            written.with_context(|| format!("cannot set a cgroup's {file}"))?;
        }
        Ok(quota)
    }

    /// The words that run a command under the quota.
    pub fn prefix(&self) -> Vec<String> {
        let script = format!("echo $$ > {}/cgroup.procs && exec \"$@\"", self.folder.display());
        vec!["sh".into(), "-c".into(), script, "sh".into()]
    }
}

impl Drop for Quota {
    fn drop(&mut self) {
        // The last workers may still be dying.
        for _ in 0..100 {
            if fs::remove_dir(&self.folder).is_ok() || !self.folder.exists() {
                return;
            }
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    }
}
