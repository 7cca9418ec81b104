//! Folder operations that survive a loss of power.

use std::{
    fs::{self, DirBuilder, File, Permissions},
    io,
    os::unix::fs::{DirBuilderExt, PermissionsExt},
    path::Path,
};

/// Creates `path` and any missing parents, and syncs the entry of each. They will hold tenants' data,
/// so no other user may enter them, nor `path` if it was there already.
pub fn create(path: &Path) -> io::Result<()> {
    let path = std::path::absolute(path)?;
    let Some(parent) = path.parent() else { return Ok(()) };
    if !parent.is_dir() {
        create(parent)?;
    }
    DirBuilder::new().recursive(true).mode(0o700).create(&path)?;
    let mode = fs::metadata(&path)?.permissions().mode();
    if mode & 0o077 != 0 {
        fs::set_permissions(&path, Permissions::from_mode(mode & !0o077))?;
    }
    sync(parent)
}

/// Makes the folder's entries durable.
pub fn sync(path: &Path) -> io::Result<()> {
    File::open(path)?.sync_all()
}

/// Removes a file, if it is there.
pub fn remove(path: &Path) -> io::Result<()> {
    match fs::remove_file(path) {
        Err(error) if error.kind() != io::ErrorKind::NotFound => Err(error),
        _ => Ok(()),
    }
}
