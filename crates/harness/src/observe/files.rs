//! The page cache of a node's folder.

use rustix::fs::{Advice, fadvise};
use std::{
    fs::{self, File},
    io,
    os::{fd::AsRawFd, unix::fs::MetadataExt},
    path::Path,
};
use tidewater_model::PAGE_BYTES;

const SYS_CACHESTAT: libc::c_long = 451;

/// So that a replica has to be read from the disk, as it would be an hour after it was written.
pub fn drop_from_page_cache(folder: &Path) {
    // Advice cannot fail in any way that matters more than the file's having vanished.
    each_file(folder, &mut |file| _ = fadvise(file, 0, None, Advice::DontNeed));
}

pub fn disk_bytes(folder: &Path) -> u64 {
    let mut total = 0;
    each_file(folder, &mut |file| total += file.metadata().map_or(0, |it| it.blocks() * 512));
    total
}

/// Bytes written but not yet on the disk. Kernels before 6.5 cannot say.
pub fn dirty_bytes(folder: &Path) -> io::Result<u64> {
    let mut total = Ok(0);
    each_file(folder, &mut |file| {
        if let Ok(so_far) = total {
            total = dirty_pages(file).map(|pages| so_far + pages * PAGE_BYTES);
        }
    });
    total
}

fn dirty_pages(file: &File) -> io::Result<u64> {
    let whole_file = [0_u64; 2];
    let mut counts = [0_u64; 5];
    #[allow(unsafe_code)]
    // SAFETY: `cachestat` reads two words at its second argument and writes five at its third.
    // Both arrays are that long, and outlive the call.
    let status = unsafe {
        libc::syscall(SYS_CACHESTAT, file.as_raw_fd(), whole_file.as_ptr(), counts.as_mut_ptr(), 0)
    };
    let [_cached, dirty, being_written, ..] = counts;
    if status == 0 { Ok(dirty + being_written) } else { Err(io::Error::last_os_error()) }
}

/// The node is running, so files that vanish meanwhile are skipped.
fn each_file(folder: &Path, visit: &mut dyn FnMut(&File)) {
    for entry in fs::read_dir(folder).into_iter().flatten().flatten() {
        match entry.file_type() {
            Ok(kind) if kind.is_dir() => each_file(&entry.path(), visit),
            Ok(kind) if kind.is_file() => File::open(entry.path()).iter().for_each(&mut *visit),
            _ => {}
        }
    }
}
