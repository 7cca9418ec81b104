//! Tells the folders that were made for a job's files from the user's own.
//!
//! Such a folder is marked with an extended attribute, so that a later fetch knows it too. On a disk
//! that has none, it counts as the user's from then on.

use rustix::fs::{XattrFlags, lgetxattr, lsetxattr};
use std::collections::BTreeSet;
use std::fs::{self, DirBuilder};
use std::io::{self, ErrorKind};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use tidewater_model::output_names::MARK;

#[derive(Default)]
pub struct OwnFolders {
    unmarked: BTreeSet<PathBuf>,
}

impl OwnFolders {
    /// Makes the folder, unless something has its name. The umask applies.
    pub fn make(&mut self, path: &Path, mode: u32) -> io::Result<()> {
        match DirBuilder::new().mode(mode).create(path) {
            Err(error) if error.kind() == ErrorKind::AlreadyExists => return Ok(()),
            made => made?,
        }
        if lsetxattr(path, MARK, &[], XattrFlags::empty()).is_err() {
            self.unmarked.insert(path.into());
        }
        Ok(())
    }

    /// Whether there is a folder at `path` that no fetch has made.
    pub fn is_users(&self, path: &Path) -> bool {
        fs::symlink_metadata(path).is_ok_and(|found| found.is_dir())
            && !self.unmarked.contains(path)
            && lgetxattr(path, MARK, &mut [0u8; 0]).is_err()
    }
}
