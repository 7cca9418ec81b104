//! One thread's change to one path, and what may be found in its way.

use super::ownership::Ownership;
use std::collections::BTreeMap;
use std::path::{Component, Path, PathBuf};
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Base, Change, Edit};
use tidewater_model::image::Attributes;
use tidewater_model::workspace::Version;

/// A task, if the job is an array, and a thread.
pub type Author = (Option<u32>, u64);

#[derive(Clone, Debug)]
pub struct Item {
    /// Absolute, as the job saw it.
    pub path: PathBuf,
    pub change: Change,
    pub file: OutputFile,
    /// Its bytes are only those that the job appended, since the file had changed before it could be sent.
    pub is_tail: bool,
}

/// What is at a path on this machine. No link is followed to get there.
#[derive(Clone, Debug, PartialEq)]
pub enum Found {
    Absent,
    File(Version),
    Folder(Attributes),
    Link(PathBuf),
    /// A pipe or a device, or something that cannot be looked at.
    Other,
}

/// All that a plan may ask of this machine.
pub trait Survey {
    fn found(&self, path: &Path) -> Found;
    fn ownership(&self, folder: &Path) -> Option<Ownership>;
    fn names_in(&self, folder: &Path) -> Vec<String>;
    /// Whether there is a folder that no fetch has made.
    fn is_users(&self, folder: &Path) -> bool;
    /// Whether the job was allowed to read what is there.
    fn is_shared(&self, path: &Path) -> bool;
    /// Whether its name keeps it from being sent to any job.
    fn is_private(&self, path: &Path) -> bool;
}

impl Item {
    /// A job without a view began from nothing. Returns `None` if a name is not a plain path.
    pub fn new(file: OutputFile, working_folder: &Path) -> Option<Self> {
        let edit = match &file.link {
            Some(target) => Edit::Link(target.clone()),
            None if file.is_folder => Edit::Folder,
            None => Edit::Written,
        };
        let plain = Change::new(None, edit, file.mode, file.modified_ns);
        let mut change = file.change.clone().unwrap_or(plain);
        change.mode &= if change.edit == Edit::Folder { 0o1777 } else { 0o777 };
        let path = PathBuf::from_iter(working_folder.join(&file.name).components());
        let source = match &change.edit {
            Edit::Kept { from, .. } => from.as_ref(),
            _ => change.first_name.as_ref().map_or(path.as_path(), Path::new),
        };
        let is_sound = is_plain(&path) && is_plain(source) && path != working_folder;
        let is_tail = change.edit == Edit::Appended { at: 0 }
            && matches!(change.was, Some(Base::File(it)) if it.bytes > 0);
        is_sound.then_some(Self { path, change, file, is_tail })
    }

    pub fn author(&self) -> Author {
        (self.file.task, self.file.thread)
    }

    pub fn is_folder(&self) -> bool {
        self.change.edit == Edit::Folder
    }

    pub fn is_removal(&self) -> bool {
        self.change.edit == Edit::Removed
    }

    pub fn is_link(&self) -> bool {
        matches!(self.change.edit, Edit::Link(_))
    }

    pub fn is_append(&self) -> bool {
        matches!(self.change.edit, Edit::Appended { .. })
    }

    /// It has got no more than another mode or time.
    pub fn is_only_stamped(&self) -> bool {
        match &self.change.edit {
            Edit::Kept { from, .. } => self.path == *from,
            Edit::Folder => matches!(self.change.was, Some(Base::Folder(_))),
            _ => false,
        }
    }

    /// It is a folder whose time is all that has changed.
    pub fn is_only_dated(&self) -> bool {
        let has_its_mode = |it: &Base| matches!(it, Base::Folder(then) if then.mode == u32::from(self.change.mode));
        self.is_folder()
            && self.change.first_name.is_none()
            && self.change.was.as_ref().is_some_and(has_its_mode)
    }

    /// What all the names of a written file have in common, if it has several.
    pub fn shared_name(&self) -> Option<&str> {
        let is_written = matches!(self.change.edit, Edit::Written | Edit::Appended { .. });
        self.change.first_name.as_deref().filter(|_| is_written)
    }

    /// The file that was renamed or linked to make it.
    pub fn source(&self) -> Option<(&Path, Version)> {
        match &self.change.edit {
            Edit::Kept { from, version } if self.path != *from => Some((from.as_ref(), *version)),
            _ => None,
        }
    }
}

/// A mode that one thread gave to a file holds for what others wrote in it, unless they set one too.
pub fn share_modes(items: &mut [Item]) {
    let stamped = items.iter().rev().filter(|it| !it.is_folder() && it.is_only_stamped());
    let modes = stamped.filter_map(|it| Some((it.path.clone(), it.change.new_mode()?)));
    let modes = BTreeMap::from_iter(modes);
    for Item { path, change, .. } in items {
        if matches!(change.edit, Edit::Written | Edit::Appended { .. }) {
            change.mode = change.new_mode().or(modes.get(path).copied()).unwrap_or(change.mode);
        }
    }
}

pub fn is_plain(path: &Path) -> bool {
    let is_name = |part| matches!(part, Component::Normal(_));
    path.has_root() && path.file_name().is_some() && path.components().skip(1).all(is_name)
}

impl Found {
    /// A folder is always the one that was there, since only an empty one is ever removed.
    pub fn is(&self, base: &Base) -> bool {
        match (self, base) {
            (Self::File(now), Base::File(then)) => {
                now.is_copy_of(then) || is_same_file(now, then) && now.changed_ns == then.changed_ns
            }
            (Self::Link(now), Base::Link(then)) => now.as_os_str() == then.as_str(),
            (Self::Folder(_), Base::Folder(_)) => true,
            _ => false,
        }
    }

    /// Whether it is that file, which may since have been renamed and given the time that `change` names.
    pub fn as_kept(&self, then: &Version, change: &Change) -> Option<Version> {
        let Self::File(now) = self else { return None };
        let times = [Some(then.attributes.time_ns()), change.modified_ns];
        let is_it = (now.inode == then.inode || then.is_earlier()) && now.bytes == then.bytes;
        (is_it && times.contains(&Some(now.attributes.time_ns()))).then_some(*now)
    }
}

/// All but the `ctime`, which a rename changes too.
pub fn is_same_file(one: &Version, other: &Version) -> bool {
    (one.inode, one.bytes, one.attributes) == (other.inode, other.bytes, other.attributes)
}
