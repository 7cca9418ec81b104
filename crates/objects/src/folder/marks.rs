//! Notes which folders were made for jobs, and which task published a file.
//!
//! A mark is an extended attribute. NFS has none before 4.2, so there it is a file of the same name in [`BESIDE`].
//!
//! Invariant: nothing has its final name before it has its mark.

use super::found;
use cap_std::fs::{Dir, DirBuilder, DirBuilderExt, OpenOptions, OpenOptionsExt};
use rustix::fs::{RenameFlags, XattrFlags, fgetxattr, fsetxattr, renameat_with};
use rustix::io::Errno;
use std::io::{self, Read, Write};
use std::path::{Path, PathBuf};
use tidewater_model::output_names::MARK;

pub const BESIDE: &str = ".tidewater-marks";
const LONGEST_BYTES: usize = 16;

/// That of the file or folder at `path`, which must exist.
pub fn read(root: &Dir, path: &Path) -> io::Result<Option<String>> {
    let mut mark = [0; LONGEST_BYTES];
    let len = match fgetxattr(open_any(root, path)?, MARK, &mut mark) {
        Err(Errno::NODATA | Errno::RANGE) => None,
        Err(Errno::NOTSUP) => {
            let file = found(super::open(root, &beside(path), OpenOptions::new().read(true)))?;
            file.map(|mut file| file.read(&mut mark)).transpose()?
        }
        len => Some(len?),
    };
    Ok(len.map(|len| String::from_utf8_lossy(&mark[..len]).into()))
}

/// Marks `draft`, which is about to become `path`.
pub fn write(root: &Dir, draft: &Path, path: &Path, mark: Option<&str>) -> io::Result<()> {
    let draft = open_any(root, draft)?;
    let Some(mark) = mark else { return found(root.remove_file(beside(path))).map(drop) };
    match fsetxattr(draft, MARK, mark.as_bytes(), XattrFlags::empty()) {
        Err(Errno::NOTSUP) => {}
        set => return Ok(set?),
    }
    root.create_dir_all(path.with_file_name(BESIDE))?;
    let mut options = OpenOptions::new();
    let mut file = super::open(root, &beside(path), options.write(true).create(true))?;
    file.write_all(mark.as_bytes())?;
    file.set_len(mark.len() as u64)?;
    file.sync_all()
}

/// Makes and marks a folder, which its owner can always fill. One that is there already is left as it is.
pub fn make_folder(root: &Dir, path: &Path, mode: u16) -> io::Result<()> {
    let (None, Some(parent), Some(name)) =
        (found(root.open_dir(path))?, path.parent(), path.file_name())
    else {
        return Ok(());
    };
    let parent = root.open_dir(parent)?;
    let draft = super::PARTIAL.join(&format!("{:016x}", rand::random::<u64>()));
    parent.create_dir_with(&draft, DirBuilder::new().mode(u32::from(mode) & 0o777 | 0o700))?;
    let made = write(&parent, draft.as_ref(), name.as_ref(), Some("")).and_then(|()| {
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

fn beside(path: &Path) -> PathBuf {
    path.with_file_name(BESIDE).join(path.file_name().unwrap_or(BESIDE.as_ref()))
}

fn open_any(root: &Dir, path: &Path) -> io::Result<cap_std::fs::File> {
    root.open_with(path, OpenOptions::new().read(true).custom_flags(super::NO_WAITING))
}
