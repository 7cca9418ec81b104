//! Notes which folders were made for jobs. Only those that 0.3.0 admitted go by that.
//!
//! A mark is a file of the same name in [`BESIDE`], which any node can read, and also an extended attribute where
//! there are such. The file is left out only if every node is sure to see the attribute.
//!
//! Invariant: no folder has its final name before it has its mark.

use super::{afresh, found, set_mode};
use cap_std::fs::{Dir, DirBuilder, DirBuilderExt, MetadataExt, OpenOptions, OpenOptionsExt};
use rustix::fs::{RenameFlags, XattrFlags, fgetxattr, fsetxattr, renameat_with};
use rustix::io::Errno;
use std::io;
use std::path::{Path, PathBuf};
use tidewater_model::output_names::MARK;

pub const BESIDE: &str = ".tidewater-marks";
const LONGEST_BYTES: usize = 16;
/// How the places of ext4, XFS, Btrfs, ZFS, tmpfs and overlays begin.
const LOCAL: [&str; 6] = ["ef53:", "58465342:", "9123683e:", "2fc12fc1:", "1021994:", "794c7630:"];

/// Whether a node reaches the place with no network's protocol between.
pub fn is_local(place: &str) -> bool {
    LOCAL.iter().any(|kind| place.starts_with(kind))
}

/// `path` must exist.
pub fn is_marked(root: &Dir, path: &Path) -> io::Result<bool> {
    let (attribute, path) = (has_attribute(root, path), beside(path));
    if let Ok(true) = attribute {
        return attribute;
    }
    found(afresh(root, &path, || root.metadata(&path)))?.map_or(attribute, |_| Ok(true))
}

fn has_attribute(root: &Dir, path: &Path) -> io::Result<bool> {
    match fgetxattr(open_any(root, path)?, MARK, &mut [0; LONGEST_BYTES]) {
        Err(Errno::NODATA | Errno::RANGE | Errno::NOTSUP) => Ok(false),
        len => Ok(len.map(|_| true)?),
    }
}

/// Makes and marks a folder, which its owner can always fill. If `is_local`, no node reaches it over a network.
pub fn make_folder(root: &Dir, path: &Path, mode: u16, is_local: bool) -> io::Result<()> {
    place_folder(root, path, mode, |draft| {
        match fsetxattr(open_any(root, draft)?, MARK, b"", XattrFlags::empty()) {
            Ok(()) if is_local => Ok(()),
            Ok(()) | Err(Errno::NOTSUP) => mark_beside(root, path),
            Err(error) => Err(error.into()),
        }
    })
}

fn mark_beside(root: &Dir, path: &Path) -> io::Result<()> {
    let folder = path.with_file_name(BESIDE);
    // Whoever may make a folder may mark it, whatever this node's uid and umask.
    place_folder(root, &folder, 0o777, |draft| {
        let outer = root.metadata(path.with_file_name(""))?;
        _ = std::os::unix::fs::fchown(open_any(root, draft)?, None, Some(outer.gid()));
        set_mode(root, draft, outer.mode());
        Ok(())
    })?;
    match super::open(root, &beside(path), OpenOptions::new().write(true).create_new(true)) {
        Err(error) if error.kind() == io::ErrorKind::AlreadyExists => {}
        file => file?.sync_all()?,
    }
    super::sync_folder(&root.open_dir(folder)?)
}

/// The folder gets its name only once it has been prepared under another.
fn place_folder(
    root: &Dir,
    path: &Path,
    mode: u16,
    prepare: impl FnOnce(&Path) -> io::Result<()>,
) -> io::Result<()> {
    let (None, Some(parent), Some(name)) =
        (found(root.open_dir(path))?, path.parent(), path.file_name())
    else {
        return Ok(());
    };
    let (parent, draft) = (root.open_dir(parent)?, draft_name());
    parent.create_dir_with(&draft, DirBuilder::new().mode(u32::from(mode) & 0o777 | 0o700))?;
    let made = prepare(&path.with_file_name(&draft)).and_then(|()| {
        match renameat_with(&parent, &draft, &parent, name, RenameFlags::NOREPLACE) {
            // NFS takes no flags. At worst this replaces an empty folder that was made just now.
            Err(Errno::INVAL) => parent.rename(&draft, &parent, name),
            renamed => Ok(renamed?),
        }
    });
    if made.is_err() {
        _ = parent.remove_dir(&draft);
    }
    made.or_else(|error| root.open_dir(path).map(drop).or(Err(error)))?;
    super::sync_folder(&parent)
}

fn draft_name() -> String {
    super::PARTIAL.join(&format!("{:016x}", rand::random::<u64>()))
}

fn beside(path: &Path) -> PathBuf {
    path.with_file_name(BESIDE).join(path.file_name().unwrap_or(BESIDE.as_ref()))
}

fn open_any(root: &Dir, path: &Path) -> io::Result<cap_std::fs::File> {
    root.open_with(path, OpenOptions::new().read(true).custom_flags(super::NO_WAITING))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_node_that_sees_no_attribute_still_finds_the_mark() {
        let dir = tempfile::tempdir().unwrap();
        let root = Dir::open_ambient_dir(dir.path(), cap_std::ambient_authority()).unwrap();
        let paths @ [jobs, users] = ["./jobs", "./users"].map(Path::new);
        make_folder(&root, jobs, 0o755, false).unwrap();
        root.create_dir(users).unwrap();
        _ = rustix::fs::removexattr(dir.path().join(jobs), MARK);
        assert_eq!(paths.map(|it| is_marked(&root, it).unwrap()), [true, false]);
    }
}
