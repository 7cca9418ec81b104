//! Gives folders the modes and times that a killed fetch owed them.
//!
//! Nothing on the disk tells a folder that a fetch has half filled from one that its user has changed. So a fetch notes what it
//! means to do before its first step, in the user's state folder, and removes the file once it has succeeded. A zero ends each note:
//!
//! ```text
//! mode BITS PATH      the folder is about to be made
//! time NS PATH        it is to have this time in the end
//! ```
//!
//! The file is touched before each change. A folder that has changed since then is its user's, and is left alone.

use super::disk::{Disk, Entry, set_mode};
use super::item::{Found, Item, Survey};
use super::roots::Roots;
use super::steps::{Mode, Step};
use rustix::fs::{OFlags, Timespec, Timestamps, UTIME_NOW};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, Read};
use std::os::unix::{ffi::OsStrExt, fs::FileExt};
use std::path::{Path, PathBuf};
use tidewater_client::FetchRecord;
use tidewater_model::image::Attributes;

const MODE: &str = "mode";
const TIME: &str = "time";
/// How long after a touch its change may come.
const SLACK_NS: i64 = 2_000_000_000;

/// It does nothing if the notes cannot be kept.
#[derive(Default)]
pub struct Dating {
    /// It is locked.
    notes: Option<(PathBuf, File)>,
    owed: BTreeMap<PathBuf, i64>,
}

impl Dating {
    /// Must come before the plan, since it mends modes.
    pub fn resume(ledgers: Option<&Path>, roots: &Roots, disk: &Disk) -> Self {
        let output = blake3::hash(roots.output.local.as_os_str().as_bytes());
        let path = ledgers.map(|it| it.join(format!("{}-{output}.folders", roots.job)));
        path.and_then(|it| Self::open(it, disk).ok()).unwrap_or_default()
    }

    fn open(path: PathBuf, disk: &Disk) -> io::Result<Self> {
        path.parent().into_iter().try_for_each(fs::create_dir_all)?;
        let mut file =
            File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
        // A network disk may have no locks.
        _ = file.lock();
        let (mut notes, mut owed) = (Vec::new(), BTreeMap::new());
        file.read_to_end(&mut notes)?;
        let last_change_ns = Attributes::from(&file.metadata()?).time_ns() + SLACK_NS;
        for (kind, number, folder) in FetchRecord::parse(&notes) {
            if !matches!(disk.found(folder), Found::Folder(it) if it.time_ns() <= last_change_ns) {
                continue;
            } else if kind == TIME {
                owed.insert(folder.into(), number);
            } else if disk.names_in(folder).is_empty() {
                let open = |it: Entry| it.open(OFlags::PATH | OFlags::DIRECTORY, 0);
                _ = Entry::at(folder).and_then(open).and_then(|it| set_mode(&it, number as u32));
            }
        }
        Ok(Self { notes: Some((path, file)), owed })
    }

    /// Adds what is owed to the `steps`, and notes all that they will do to folders.
    pub fn begin(&mut self, steps: &mut Vec<Step>, items: &[Item], disk: &Disk) {
        let stamps = std::mem::take(&mut self.owed).into_iter().map(|(path, ns)| Step::Stamp {
            path,
            inode: None,
            mode: None,
            modified_ns: Some(ns),
        });
        // A later stamp may close the way to them.
        let last = steps.iter().rposition(|it| !matches!(it, Step::Stamp { .. }));
        let at = last.map_or(0, |it| it + 1);
        steps.splice(at..at, stamps);

        let told = BTreeSet::from_iter(items.iter().map(|it| &*it.path));
        let (mut modes, mut times) = (BTreeMap::new(), BTreeMap::new());
        for step in &*steps {
            match step {
                Step::MakeFolder { path, mode: mode @ Mode::Exact(_) }
                    if disk.found(path) == Found::Absent =>
                {
                    modes.insert(&**path, i64::from(mode.bits() | 0o700));
                }
                Step::Stamp { path, inode: None, modified_ns: Some(ns), .. } => {
                    times.insert(&**path, *ns);
                }
                // Replacing a file dates its folder for an instant.
                Step::Put(put, _)
                    if put.replaces.is_some()
                        && put.item.file.name.contains('/')
                        && !put.item.file.name.starts_with('/')
                        && let Some(folder) = put.path.parent()
                        && !told.contains(folder)
                        && !times.contains_key(folder)
                        && let Found::Folder(now) = disk.found(folder) =>
                {
                    times.insert(folder, now.time_ns());
                }
                _ => {}
            }
        }
        let mut notes = Vec::new();
        for (kind, all) in [(MODE, modes), (TIME, times)] {
            for (path, number) in all {
                let head = format!("{kind} {number} ");
                notes.extend([head.as_bytes(), path.as_os_str().as_bytes(), &[0]].concat());
            }
        }
        if let Some((_, file)) = &self.notes {
            _ = file.write_all_at(&notes, 0).and_then(|()| file.set_len(notes.len() as u64));
            _ = (!notes.is_empty()).then(|| file.sync_all());
        }
    }

    /// Something is about to be changed.
    pub fn touch(&self) {
        // The kernel's own time is the one that it gives to folders.
        let now = Timespec { tv_sec: 0, tv_nsec: UTIME_NOW };
        let times = Timestamps { last_access: now, last_modification: now };
        _ = self.notes.as_ref().map(|(_, file)| rustix::fs::futimens(file, &times));
    }

    pub fn finish(&mut self) {
        if let Some((path, file)) = self.notes.take() {
            // Another fetch may have it open.
            _ = file.set_len(0).and(fs::remove_file(path));
        }
    }
}
