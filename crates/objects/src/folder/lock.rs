//! Lets one job at a time look what has a name, keep that and take the name, by whichever mount each has come.
//!
//! The lock is a folder beside the name, with its holder's draft in it. A rename replaces only an empty folder, so:
//! - Publishing the draft, or aborting its upload, frees the name in the same step.
//! - A holder whose lock has been broken has no draft left to publish.

use super::{PARTIAL, afresh, found, open_any, set_mode};
use cap_std::fs::{Dir, MetadataExt};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, UNIX_EPOCH};

const PATIENCE: Duration = Duration::from_secs(2);
const RETRY: Duration = Duration::from_millis(10);
/// Its holder's cluster may be gone, and then nobody aborts the upload.
const BROKEN_AFTER_S: i64 = 300;

pub struct NameLock<'a> {
    root: &'a Dir,
    upload: &'a Path,
    /// The folder before it is in place, and after.
    ready: PathBuf,
    held: PathBuf,
}

impl<'a> NameLock<'a> {
    pub fn new(root: &'a Dir, upload: &'a Path, path: &Path) -> Self {
        let name = path.file_name().unwrap_or_default().to_string_lossy().to_lowercase();
        let hash = BuildHasherDefault::<DefaultHasher>::new().hash_one(name);
        let held = path.with_file_name(PARTIAL.join(&format!("lock-{hash:016x}")));
        Self { root, upload, ready: upload.with_extension("lock"), held }
    }

    /// `work` is given the draft's path. If it leaves the draft, that goes back to where it was.
    pub fn hold<T>(&self, work: impl FnOnce(&Path) -> io::Result<T>) -> io::Result<T> {
        let root = self.root;
        let outer = root.metadata(self.held.with_file_name(""))?;
        root.create_dir_all(&self.ready)?;
        // Whoever may publish here may abort it.
        _ = std::os::unix::fs::fchown(open_any(root, &self.ready)?, None, Some(outer.gid()));
        set_mode(root, &self.ready, outer.mode() & 0o777 | 0o700);
        root.rename(self.upload, root, self.draft_in(&self.ready))?;
        let (folder, outcome) = match self.take() {
            Ok(()) => (&self.held, work(&self.draft_in(&self.held))),
            Err(error) => (&self.ready, Err(error)),
        };
        _ = root.rename(self.draft_in(folder), root, self.upload);
        _ = root.remove_dir(folder);
        outcome
    }

    fn take(&self) -> io::Result<()> {
        let began = Instant::now();
        while let Err(error) = self.root.rename(&self.ready, self.root, &self.held) {
            // Some file systems replace no folder, however empty.
            let was_empty = self.root.remove_dir(&self.held).is_ok();
            let is_held =
                matches!(error.kind(), ErrorKind::DirectoryNotEmpty | ErrorKind::AlreadyExists);
            if !is_held && !was_empty {
                return Err(error);
            } else if began.elapsed() > PATIENCE {
                _ = self.break_if_old();
                return Err(io::Error::other("another job is publishing under this name"));
            }
            std::thread::sleep(RETRY);
        }
        Ok(())
    }

    fn break_if_old(&self) -> io::Result<()> {
        let now_s = UNIX_EPOCH.elapsed().unwrap_or_default().as_secs() as i64;
        self.root.read_dir(&self.held)?.try_for_each(|draft| {
            let draft = draft?;
            let is_old = draft.metadata()?.ctime() < now_s - BROKEN_AFTER_S;
            if is_old { draft.remove_file() } else { Ok(()) }
        })
    }

    /// Removes the draft, following it along the way that an attempt may be taking it.
    pub fn discard(&self) -> io::Result<()> {
        let mut removed = found(self.root.remove_file(self.upload))?;
        for folder in [&self.ready, &self.held] {
            if removed.is_none() {
                let draft = self.draft_in(folder);
                removed = match afresh(self.root, &draft, || self.root.remove_file(&draft)) {
                    // No lock can be where the path leads.
                    Err(it)
                        if matches!(
                            it.raw_os_error(),
                            None | Some(libc::ENOTDIR | libc::ELOOP)
                        ) =>
                    {
                        None
                    }
                    outcome => found(outcome)?,
                };
                _ = self.root.remove_dir(folder);
            }
        }
        removed.map_or_else(|| self.root.remove_file(self.upload), Ok)
    }

    fn draft_in(&self, folder: &Path) -> PathBuf {
        folder.join(self.upload.file_name().unwrap_or_default())
    }
}
