//! Looks at folders without waiting for a server that hangs. Such a wait cannot be interrupted, not even by an exit.

use rustix::fs::{AtFlags, CWD, StatxFlags, statx};
use std::path::Path;
use std::process::{Command, Stdio};
use std::thread::sleep;
use std::time::{Duration, Instant};
use tidewater_model::image::Attributes;

const ANSWER_TIMEOUT: Duration = Duration::from_secs(2);

/// What the kernel last knew of a folder, which may be where another file system is mounted.
pub struct Known {
    pub device: (u32, u32),
    pub attributes: Attributes,
}

pub fn known(folder: &Path) -> Option<Known> {
    let flags = AtFlags::SYMLINK_NOFOLLOW | AtFlags::NO_AUTOMOUNT | AtFlags::STATX_DONT_SYNC;
    let about = statx(CWD, folder, flags, StatxFlags::BASIC_STATS).ok()?;
    let (modified_s, modified_ns) = (about.stx_mtime.tv_sec, about.stx_mtime.tv_nsec);
    let attributes =
        Attributes { mode: u32::from(about.stx_mode) & 0o1777, modified_s, modified_ns };
    Some(Known { device: (about.stx_dev_major, about.stx_dev_minor), attributes })
}

pub fn is_mount(folder: &Path) -> bool {
    let device = |it| known(it).map(|it| it.device);
    folder.parent().is_some_and(|parent| device(parent) != device(folder))
}

/// Another process asks, so that it is the one to be left waiting.
pub fn hangs(mount: &Path) -> bool {
    let mut list = Command::new("ls");
    list.arg("-f").arg(mount).stdin(Stdio::null()).stdout(Stdio::null()).stderr(Stdio::null());
    let (Ok(mut child), began) = (list.spawn(), Instant::now()) else { return false };
    while matches!(child.try_wait(), Ok(None)) {
        if began.elapsed() > ANSWER_TIMEOUT {
            _ = child.kill();
            return true;
        }
        sleep(Duration::from_millis(1));
    }
    false
}
