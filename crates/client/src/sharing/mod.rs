//! Which of its user's files a client may send.
//!
//! Invariant: the cluster has no say in this. Every file that leaves, ahead or on request, is opened by [`Policy::open`].
//!
//! A job may have the working folder, what its user named, and installed software. Keys, and the home folder's dot files,
//! leave only if they were named themselves. The decision is made on real paths, so no link leads round it.

mod gather;
mod keys;
#[cfg(test)]
mod tests;

use rayon::prelude::*;
use std::collections::BTreeSet;
use std::fs::{File, Metadata};
use std::io;
use std::os::fd::AsRawFd;
use std::os::unix::fs::{FileExt, MetadataExt, OpenOptionsExt};
use std::path::{Path, PathBuf};
use std::sync::{Arc, OnceLock};

/// Every path in it is real: absolute, and with no link.
#[derive(Clone, Debug, Default)]
pub struct Policy {
    working_folder: PathBuf,
    home: Option<PathBuf>,
    named: Vec<PathBuf>,
    software: Vec<PathBuf>,
    /// What the job's commands load, and where links in named folders lead.
    reached: BTreeSet<PathBuf>,
    /// The client's own config, and where the home folder's dot files lead if they are links.
    private: Vec<PathBuf>,
    /// The devices and inodes of private files, by which their hard links are known.
    private_inodes: BTreeSet<(u64, u64)>,
    /// The same for what lies in the dot folders. It is gathered only once a file of several names is wanted.
    inner_inodes: Arc<OnceLock<BTreeSet<(u64, u64)>>>,
}

/// Why a file stays on this machine. The text follows "it was not sent:".
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("it lies outside the working folder, the inputs and installed software")]
    Outside,
    #[error("a key is sent only if it is named")]
    Key,
    #[error("the home folder's dot files are sent only if they are named")]
    DotFile,
    #[error("a system file that not everyone can read is sent only if it is named")]
    Protected,
    #[error("it has changed since the job was submitted")]
    Changed,
    #[error("it cannot be read: {0}")]
    Unreadable(String),
}

/// What is known of a file once it is open.
#[derive(Clone, Copy)]
struct Facts<'a> {
    /// It is a private file by another name.
    is_alias: bool,
    /// It is a system's setting, and every user of this machine can reach it and read it.
    is_public: bool,
    head: &'a [u8],
}

impl From<io::Error> for Refusal {
    fn from(error: io::Error) -> Self {
        match error.kind() {
            io::ErrorKind::NotFound => Self::Changed,
            _ => Self::Unreadable(error.to_string()),
        }
    }
}

impl Policy {
    /// The files and folders under which all that may be sent lies.
    pub fn roots(&self) -> impl Iterator<Item = &Path> {
        [&self.working_folder].into_iter().chain(&self.named).chain(&self.software).map(|it| &**it)
    }

    pub(crate) fn allow(&mut self, reached: Vec<PathBuf>) {
        self.reached.extend(reached);
    }

    fn reaches(&self, path: &Path, top: &Path) -> bool {
        path.ancestors().take_while(|it| it.starts_with(top)).any(|it| self.reached.contains(it))
    }

    pub fn is_software(&self, path: &Path) -> bool {
        self.software.iter().any(|root| path.starts_with(root))
    }

    /// Whether its name makes it a key or one of the home folder's dot files, and it was not named.
    pub fn is_private(&self, path: &Path) -> bool {
        self.check_privacy(path).is_err()
    }

    /// All that the path alone decides. That is all there is to decide of a folder.
    pub fn check_path(&self, path: &Path) -> Result<(), Refusal> {
        self.check_privacy(path)?;
        let is_inside = self.roots().any(|root| path.starts_with(root));
        (is_inside || self.reaches(path, "/".as_ref())).then_some(()).ok_or(Refusal::Outside)
    }

    /// Opens an ordinary file that may be sent. `path` must be real.
    pub fn open(&self, path: &Path) -> Result<File, Refusal> {
        self.check_path(path)?;
        // A pipe would otherwise not open until it had a writer.
        let file = File::options().read(true).custom_flags(libc::O_NONBLOCK).open(path)?;
        let about = file.metadata()?;
        let reached = std::fs::read_link(format!("/proc/self/fd/{}", file.as_raw_fd()))?;
        if reached != path || !about.is_file() {
            return Err(Refusal::Changed);
        }
        let mut head = vec![0; about.len().min(keys::HEAD_BYTES) as usize];
        file.read_exact_at(&mut head, 0)?;
        let is_public = path.starts_with(gather::SYSTEM_SETTINGS) && is_public(path, &about);
        let inode = (about.dev(), about.ino());
        // Package managers link what they install to their caches.
        let has_aliases = about.nlink() > 1 && !self.is_software(path);
        let is_alias = self.private_inodes.contains(&inode)
            || has_aliases
                && self.inner_inodes.get_or_init(|| self.gather_inner_inodes()).contains(&inode);
        self.check_file(path, Facts { is_alias, is_public, head: &head })?;
        Ok(file)
    }

    /// Those that [`Self::open`] refuses. Thousands are looked at on several cores.
    pub(crate) fn refused(&self, paths: &[&PathBuf]) -> BTreeSet<PathBuf> {
        paths.par_iter().copied().filter(|it| self.open(it).is_err()).cloned().collect()
    }

    fn check_file(&self, path: &Path, facts: Facts) -> Result<(), Refusal> {
        self.check_path(path)?;
        let is_the_users = [&self.working_folder]
            .into_iter()
            .chain(&self.named)
            .any(|root| path.starts_with(root) && root.parent().is_some());
        let in_named_secret = || self.secrets_above(path).next().is_some();
        if self.named.iter().any(|it| it == path) {
            Ok(())
        } else if keys::is_key(facts.head) && !keys::is_in_key_folder(path) {
            Err(Refusal::Key)
        } else if facts.is_alias && !in_named_secret() {
            Err(Refusal::DotFile)
        } else if path.starts_with(gather::SYSTEM_SETTINGS) && !facts.is_public && !is_the_users {
            Err(Refusal::Protected)
        } else {
            Ok(())
        }
    }

    /// A secret is open to the job only from a root that lies within it. For a key, the user must have named that root.
    fn check_privacy(&self, path: &Path) -> Result<(), Refusal> {
        for (secret, refusal) in self.secrets_above(path) {
            let is_between = |root: &Path| root.starts_with(secret) && path.starts_with(root);
            let is_open = match refusal {
                Refusal::Key => self.named.iter().any(|root| is_between(root)),
                _ => self.roots().any(is_between) || self.reaches(path, secret),
            };
            if !is_open {
                return Err(refusal);
            }
        }
        Ok(())
    }

    /// Those of `path` and its folders that are keys or dot files.
    fn secrets_above<'a>(&'a self, path: &'a Path) -> impl Iterator<Item = (&'a Path, Refusal)> {
        path.ancestors().filter_map(|it| {
            let is_dotted = it.file_name()?.as_encoded_bytes().starts_with(b".");
            if keys::is_named_as_key(it) {
                Some((it, Refusal::Key))
            } else {
                let is_private = is_dotted && it.parent() == self.home.as_deref()
                    || self.private.iter().any(|private| private == it);
                is_private.then_some((it, Refusal::DotFile))
            }
        })
    }
}

fn is_public(path: &Path, about: &Metadata) -> bool {
    let is_open = |folder: &Path| folder.metadata().is_ok_and(|it| it.mode() & 0o001 != 0);
    about.mode() & 0o004 != 0 && path.ancestors().skip(1).all(is_open)
}
