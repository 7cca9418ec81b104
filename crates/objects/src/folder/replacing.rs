//! Gives a draft its name in a shared folder, and keeps what had that.
//!
//! Invariant: whatever loses its name has another first, unless the caller has named it as disposable.

use super::lock::NameLock;
use super::{SharedFile, afresh, found, open, refusal, renew_names, sync_folder};
use crate::versions::describe;
use cap_std::fs::{Dir, Metadata, MetadataExt, OpenOptions};
use std::io::{self, ErrorKind};
use std::path::Path;
use std::time::{Duration, UNIX_EPOCH};
use tidewater_model::objects::{Displaced, Draft, Found, Placed};
use tidewater_model::output_names::numbered;

/// A home folder has one of these. No job can publish them.
const IN_HOMES: [&str; 6] = [".bash_profile", ".bashrc", ".cshrc", ".profile", ".ssh", ".zshrc"];

impl SharedFile {
    pub fn look(&self) -> io::Result<Found> {
        self.look_in(&self.open_root()?)
    }

    fn look_in(&self, root: &Dir) -> io::Result<Found> {
        let path = self.path_of(&self.url);
        let look = || {
            if self.url.is_folder() {
                afresh(root, &path, || root.metadata(&path))?;
                let is_users = match self.writer.as_ref().is_some_and(|it| it.marks_folders) {
                    true => !super::marks::is_marked(root, &path)?,
                    false => takes_orders(root, &path)?,
                };
                return Ok(Found::Folder { is_users });
            }
            renew_names(root, &path);
            let about = root.symlink_metadata(&path)?;
            Ok(if about.is_symlink() {
                Found::Link(root.read_link_contents(&path)?.to_string_lossy().into())
            } else if about.is_file() {
                // A network file system renews a file's attributes only when that is opened.
                let opened = open(root, &path, OpenOptions::new().read(true));
                let about = opened.and_then(|it| Metadata::from_file(&it)).unwrap_or(about);
                let object = describe(self.url.clone(), &about, &self.place_of_file(root)?);
                Found::File { object, tag: None }
            } else if about.is_dir() {
                Found::Folder { is_users: true }
            } else {
                Found::Other
            })
        };
        look().or_else(|error: io::Error| match error.raw_os_error() {
            Some(libc::ENOENT | libc::ENOTDIR) => Ok(Found::Nothing),
            Some(libc::EACCES) => Ok(Found::Hidden),
            _ => Err(error),
        })
    }

    pub fn complete(
        &self,
        upload: String,
        draft: &Draft,
        displaced: &Displaced,
    ) -> io::Result<Placed> {
        let (root, path) = (self.open_root()?, self.path_of(&self.url));
        // A late attempt must not even make folders.
        root.symlink_metadata(&upload)?;
        draft.modified_ns.inspect(|&ns| set_modified(&root, upload.as_ref(), ns));
        self.make_folders(&root, &path.with_file_name(""), &draft.folder_modes)?;
        self.displace(&root, upload.as_ref(), displaced, |draft| root.rename(draft, &root, &path))
    }

    pub fn remove(&self, upload: String, displaced: Displaced) -> io::Result<Placed> {
        let (root, path) = (self.open_root()?, self.path_of(&self.url));
        self.displace(&root, upload.as_ref(), &displaced, |draft| {
            // This fails once the lock's folder has gone.
            found(root.rename(&path, &root, draft))?;
            root.remove_file(draft)
        })
    }

    /// Does `change` to the draft, with the name locked, once nothing would be lost by it.
    fn displace(
        &self,
        root: &Dir,
        upload: &Path,
        displaced: &Displaced,
        change: impl FnOnce(&Path) -> io::Result<()>,
    ) -> io::Result<Placed> {
        let path = self.path_of(&self.url);
        let folder = root.open_dir(path.with_file_name(""))?;
        let placed = NameLock::new(root, upload, &path).hold(|draft| {
            let placed = match (self.look_in(root)?, &displaced.keep_as) {
                (Found::Nothing, _) => Placed::Done,
                (Found::Folder { .. }, _) => return Err(ErrorKind::IsADirectory.into()),
                (there, _) if displaced.disposable.as_ref() == Some(&there) => Placed::Done,
                (_, None) => return Ok(Placed::NameTaken),
                (_, Some(name)) => {
                    root.symlink_metadata(draft)?;
                    keep(root, &path, name)?;
                    sync_folder(&folder)?;
                    Placed::KeptEarlier
                }
            };
            change(draft).and(Ok(placed))
        })?;
        sync_folder(&folder).and(Ok(placed))
    }
}

/// Whether the folder is somebody's home or a repository, where any new name could be obeyed.
fn takes_orders(root: &Dir, folder: &Path) -> io::Result<bool> {
    let about = |name| found(root.symlink_metadata(folder.join(name)));
    renew_names(root, &folder.join("HEAD"));
    for name in IN_HOMES {
        if about(name)?.is_some() {
            return Ok(true);
        }
    }
    let is_named_so = folder.extension().is_some_and(|it| it.eq_ignore_ascii_case("git"));
    Ok(is_named_so && about("HEAD")?.is_some())
}

/// By a hard link if that is allowed, so that a reader never finds the name missing.
fn keep(root: &Dir, path: &Path, name: &str) -> io::Result<()> {
    let inode = root.symlink_metadata(path)?.ino();
    for kept in numbered(name).map(|name| path.with_file_name(name)) {
        match found(root.symlink_metadata(&kept))? {
            Some(there) if there.ino() == inode && there.nlink() > 1 => return Ok(()),
            Some(_) => {}
            None => match root.hard_link(path, root, &kept) {
                Err(error) if error.kind() == ErrorKind::AlreadyExists => {}
                Err(_) => return root.rename(path, root, &kept),
                Ok(()) => return Ok(()),
            },
        }
    }
    Err(refusal(format!("there is no free name like {name:?} for the file that is there")))
}

/// Only if this node is the owner.
fn set_modified(root: &Dir, path: &Path, unix_ns: i64) {
    let span = Duration::from_nanos(unix_ns.unsigned_abs());
    let time = if unix_ns < 0 { UNIX_EPOCH - span } else { UNIX_EPOCH + span };
    _ = open(root, path, OpenOptions::new().read(true)).and_then(|file| file.set_modified(time));
}
