//! A member's folder.
//!
//! ```text
//! data/        etcd's own
//! joining      there from before the member is removed until its successor has a vote
//! replaced/    the former data, kept until then in case an operator needs it
//! voting       the supervisor's pid, once its member has caught up and votes
//! etcd.pid     the process that was last started
//! ```

use super::admission::Holding;
use super::wal;
use anyhow::Context;
use std::path::{Path, PathBuf};
use std::{fs, io};

#[derive(Clone)]
pub(super) struct Disk(PathBuf);

impl Disk {
    /// The folder is this process's alone for as long as it keeps the file.
    pub fn open(dir: &Path) -> anyhow::Result<(Self, fs::File)> {
        fs::create_dir_all(dir).with_context(|| format!("cannot make {}", dir.display()))?;
        let lock = fs::File::open(dir)?;
        lock.try_lock().with_context(|| format!("another member is using {}", dir.display()))?;
        Ok((Self(dir.into()), lock))
    }

    pub fn data_dir(&self) -> PathBuf {
        self.0.join("data")
    }

    pub fn holding(&self) -> io::Result<Holding> {
        if self.0.join("joining").try_exists()? {
            return Ok(Holding::Joining);
        }
        Ok(wal::last_position(&self.data_dir())?.map_or(Holding::Nothing, Holding::Log))
    }

    pub fn note_pid(&self, pid: u32) -> io::Result<()> {
        fs::write(self.0.join("etcd.pid"), pid.to_string())
    }

    pub fn note_voting(&self, voting: bool) -> io::Result<()> {
        let note = if voting { std::process::id().to_string() } else { String::new() };
        fs::write(self.0.join("voting"), note)
    }

    /// Call it only once the other members hold everything in this one's log.
    pub fn begin_joining(&self) -> io::Result<()> {
        if self.0.join("joining").try_exists()? && self.0.join("replaced").try_exists()? {
            unless_absent(fs::remove_dir_all(self.data_dir()))?;
        } else {
            fs::File::create(self.0.join("joining"))?.sync_all()?;
            self.sync()?;
            unless_absent(fs::remove_dir_all(self.0.join("replaced")))?;
            unless_absent(fs::rename(self.data_dir(), self.0.join("replaced")))?;
        }
        self.sync()
    }

    pub fn end_joining(&self) -> io::Result<()> {
        fs::remove_file(self.0.join("joining"))?;
        self.sync()?;
        unless_absent(fs::remove_dir_all(self.0.join("replaced")))
    }

    fn sync(&self) -> io::Result<()> {
        fs::File::open(&self.0)?.sync_all()
    }
}

/// Whether the member that the process `supervisor_pid` runs in `dir` has caught up and votes. Until
/// it does, the cluster cannot spare another.
pub fn is_voting(dir: &Path, supervisor_pid: u32) -> bool {
    fs::read_to_string(dir.join("voting")).is_ok_and(|pid| pid == supervisor_pid.to_string())
}

fn unless_absent(outcome: io::Result<()>) -> io::Result<()> {
    outcome
        .or_else(|error| if error.kind() == io::ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
