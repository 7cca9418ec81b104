//! Notes which folders were made for jobs, and which task published a file.
//!
//! A mark is a file of the same name in [`BESIDE`], which any node can read, and also an extended attribute where
//! there are such. The file is left out only if every node is sure to see the attribute.
//!
//! Invariant: nothing has its final name before it has its mark.

use super::{afresh, found, set_mode};
use cap_std::fs::{Dir, DirBuilder, DirBuilderExt, MetadataExt, OpenOptions, OpenOptionsExt};
use rustix::fs::{RenameFlags, XattrFlags, fgetxattr, fsetxattr, renameat_with};
use rustix::io::Errno;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use tidewater_model::output_names::MARK;

pub const BESIDE: &str = ".tidewater-marks";
const LONGEST_BYTES: usize = 16;

/// That of the file or folder at `path`, which must exist.
pub fn read(root: &Dir, path: &Path) -> io::Result<Option<String>> {
    let attribute = attribute(root, path);
    if let Ok(Some(_)) = attribute {
        return attribute;
    }
    let path = beside(path);
    let open = || super::open(root, &path, OpenOptions::new().read(true));
    let Some(mut file) = found(afresh(root, &path, open))? else { return attribute };
    let mut mark = [0; LONGEST_BYTES];
    let len = file.read(&mut mark)?;
    Ok(Some(String::from_utf8_lossy(&mark[..len]).into()))
}

fn attribute(root: &Dir, path: &Path) -> io::Result<Option<String>> {
    let mut mark = [0; LONGEST_BYTES];
    match fgetxattr(open_any(root, path)?, MARK, &mut mark) {
        Err(Errno::NODATA | Errno::RANGE | Errno::NOTSUP) => Ok(None),
        len => Ok(Some(String::from_utf8_lossy(&mark[..len?]).into())),
    }
}

/// Only the node that made the draft is sure to be allowed this.
pub fn begin(root: &Dir, draft: &Path, mark: &str) -> io::Result<()> {
    match fsetxattr(open_any(root, draft)?, MARK, mark.as_bytes(), XattrFlags::empty()) {
        Err(Errno::NOTSUP) => Ok(()),
        set => Ok(set?),
    }
}

/// `draft` is about to become `path`. If `is_local`, no node reaches it over a network.
pub fn finish(
    root: &Dir,
    draft: &Path,
    path: &Path,
    mark: Option<&str>,
    is_local: bool,
) -> io::Result<()> {
    let about = root.metadata(draft)?;
    // A node that may not read a folder has nothing to publish in it.
    let is_readable = about.is_dir() || about.mode() & 0o044 == 0o044;
    let is_seen = || is_local && is_readable && matches!(attribute(root, draft), Ok(Some(_)));
    let Some(mark) = mark.filter(|_| !is_seen()) else {
        return found(root.remove_file(beside(path))).map(drop);
    };
    let folder = path.with_file_name(BESIDE);
    // Whoever may replace a file may replace its mark, whatever this node's uid and umask.
    place_folder(root, &folder, 0o777, |draft| {
        let outer = root.metadata(path.with_file_name(""))?;
        _ = std::os::unix::fs::fchown(open_any(root, draft)?, None, Some(outer.gid()));
        set_mode(root, draft, outer.mode());
        Ok(())
    })?;
    let new = folder.join(draft_name());
    let mut file = super::open(root, &new, OpenOptions::new().write(true).create_new(true))?;
    set_mode(root, &new, 0o644);
    let written = file.write_all(mark.as_bytes()).and_then(|()| file.sync_all());
    drop(file);
    written
        .and_then(|()| root.rename(&new, root, beside(path)))
        .inspect_err(|_| _ = root.remove_file(&new))?;
    super::sync_folder(&root.open_dir(folder)?)
}

/// Makes and marks a folder, which its owner can always fill. One that is there already is left as it is.
pub fn make_folder(root: &Dir, path: &Path, mode: u16, is_local: bool) -> io::Result<()> {
    place_folder(root, path, mode, |draft| {
        begin(root, draft, "")?;
        finish(root, draft, path, Some(""), is_local)
    })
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

pub fn open_any(root: &Dir, path: &Path) -> io::Result<cap_std::fs::File> {
    root.open_with(path, OpenOptions::new().read(true).custom_flags(super::NO_WAITING))
}
