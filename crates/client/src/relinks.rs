//! Remembers which times of change a fetch gave a file by linking it, so that other jobs do not take the file for edited.
//!
//! Each such inode has a file in the user's state folder, which is locked while the link is made. A line has the file's time of
//! change before and after, in nanoseconds since 1970. Without it, the file only counts as changed.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;
use tidewater_model::workspace::Version;

/// In the state folder.
pub const FOLDER: &str = "links";

/// `link` gives `file` another name.
pub fn noting(folder: Option<&Path>, file: &File, link: impl FnOnce()) -> io::Result<()> {
    let version = || file.metadata().map(|it| Version::from(&it));
    let inode = version()?.inode;
    let notes = folder.and_then(|folder| {
        fs::create_dir_all(folder).ok()?;
        if rand::random_ratio(1, 4096) {
            crate::cache::remove_old_files(folder, crate::fetch_record::KEPT_FOR);
        }
        File::options().append(true).create(true).open(folder.join(inode.to_string())).ok()
    });
    // A network disk may have no locks.
    _ = notes.as_ref().map(File::lock);
    let before_ns = version()?.changed_ns;
    link();
    let line = format!("{before_ns} {}\n", version()?.changed_ns);
    _ = notes.map(|mut it| it.write_all(line.as_bytes()));
    Ok(())
}

/// Whether links that fetches made are all that has changed it since that time.
pub fn is_only_linked_since(now: &Version, since_ns: i64) -> bool {
    let read = || {
        let notes = File::open(crate::state_folder(FOLDER)?.join(now.inode.to_string())).ok()?;
        _ = notes.lock_shared();
        io::read_to_string(notes).ok()
    };
    let span = |line: &str| {
        let (before, after) = line.split_once(' ')?;
        Some(before.parse::<i64>().ok()?..=after.parse().ok()?)
    };
    let mut reached_ns = None;
    for span in read().unwrap_or_default().lines().filter_map(span) {
        if span.contains(&reached_ns.unwrap_or(since_ns)) {
            reached_ns = Some(*span.end());
        }
    }
    reached_ns.is_some_and(|it| (since_ns..=it).contains(&now.changed_ns))
}

/// Whether that is all that tells the two apart.
pub fn differ_by_links(now: &Version, then: &Version) -> bool {
    now != then
        && (now.inode, now.bytes, now.attributes) == (then.inode, then.bytes, then.attributes)
        && is_only_linked_since(now, then.changed_ns)
}
