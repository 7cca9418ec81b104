//! The names, sizes, modes and times of a user's files, as they were when a job was submitted.
//!
//! Invariant: what a thread is told follows from the view alone, and never from which contents have been sent.
//!
//! The view travels as the input [`VIEW`], in the form of [`crate::stored`]. Contents that are sent ahead are inputs too,
//! named as those of an [image](crate::image) are: `/code` or `/data`, and the file's path. Every path here is absolute,
//! and has no link before its last part.

use super::{is_within, split};
use crate::{changes::Base, image::Attributes};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{fs::Metadata, os::unix::fs::MetadataExt};

pub const VIEW: &str = "/view";
/// More of its folders, as a view that has nothing else. Installed software seldom changes, so jobs share this upload.
pub const SOFTWARE_VIEW: &str = "/software";
/// A link to the working folder, unless the user's machine has this name.
pub const JOB_LINK: &str = "/job";
/// What a job leaves in them is dropped, unless its user has something of that name there.
pub const SCRATCH_FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];
/// A scratch folder that begins empty in every thread, so a script may clear it. There is none if `/tmp` is a link.
pub const OWN_SCRATCH: &str = "/tmp/tidewater-tmpdir";

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct View {
    pub working_folder: String,
    /// By the second path of each remote input that has two, its first.
    #[serde(default)]
    pub second_names: BTreeMap<String, String>,
    /// As `HOME` and `USER` say.
    pub home: Option<String>,
    pub user: Option<String>,
    pub umask: u16,
    /// The user may write a file whatever its mode.
    pub is_root: bool,
    /// A script or an input lies in a scratch folder itself, so what is written beside it cannot be told from scratch.
    pub delivers_scratch: bool,
    /// Those that are listed, beginning with `/`. Any other is listed when a thread first looks into it.
    pub folders: BTreeMap<String, Folder>,
    /// The files and folders in which its user awaits results. They need not exist, and nothing in them is scratch.
    #[serde(default)]
    pub outputs: Vec<String>,
    /// For a job with no image. Any other's manifest says this.
    #[serde(default)]
    pub lone_program: Option<LoneProgram>,
}

/// Where a static program lies, so that it can find the files beside it.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoneProgram {
    pub first_argument: String,
    /// It has no link in it. The file there has the bytes of the job's program, and needs no sending.
    pub path: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Folder {
    pub access: Access,
    pub entries: BTreeMap<String, Entry>,
}

/// What a job may do in a folder.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum Access {
    /// What it changes there comes back to its user.
    #[default]
    Write,
    /// It holds installed software, or its user cannot write there either.
    Read,
    /// Its user can neither list it nor enter it.
    Denied,
    /// Its user can enter it, but not list it. It has only some of its entries, and any other name is asked for by itself.
    Enter,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    File(Version),
    Folder(Attributes),
    Link(String, Attributes),
    /// A device, a pipe, a socket, or something whose name is not UTF-8. It is listed, and using it fails the job.
    Unusable,
}

/// Tells one state of a file from another, without reading it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Version {
    pub bytes: u64,
    pub attributes: Attributes,
    /// Its `ctime`, in nanoseconds since 1970. No program can set that back.
    pub changed_ns: i64,
    pub inode: u64,
    /// How many names it has.
    pub links: u32,
    /// Whether its user may read it. [`Version::from`] takes that for granted.
    pub is_readable: bool,
    /// It is somebody else's, and its user may not write it. [`Version::from`] does not look.
    pub is_locked: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Lookup<'a> {
    Found(&'a Entry),
    Absent,
    /// This folder on the way has not been listed.
    Unlisted(&'a str),
    /// A folder on the way is [`Access::Denied`].
    Denied,
    /// This path on the way lies in a folder that is [`Access::Enter`], and has not been asked for.
    Unasked(&'a str),
}

impl Entry {
    pub fn as_base(&self) -> Option<Base> {
        match self {
            Self::File(version) => Some(Base::File(*version)),
            Self::Folder(attributes) => Some(Base::Folder(*attributes)),
            Self::Link(target, _) => Some(Base::Link(target.clone())),
            Self::Unusable => None,
        }
    }
}

impl From<&Metadata> for Version {
    fn from(about: &Metadata) -> Self {
        let changed_ns =
            about.ctime().saturating_mul(1_000_000_000).saturating_add(about.ctime_nsec());
        let (bytes, inode) = (about.len(), about.ino());
        Self {
            bytes,
            attributes: about.into(),
            changed_ns,
            inode,
            links: about.nlink() as u32,
            is_readable: true,
            is_locked: false,
        }
    }
}

impl Version {
    /// Of a file that an [earlier job](super::Earlier) has left. It is told by a negative time of change.
    pub fn earlier(bytes: u64, attributes: Attributes, ended_ns: i64) -> Self {
        let changed_ns = -ended_ns.max(1);
        Self {
            bytes,
            attributes,
            changed_ns,
            inode: 0,
            links: 1,
            is_readable: true,
            is_locked: false,
        }
    }

    /// Of a file that has changed since the submission. No file has such a version, so it is neither sent, replaced nor removed.
    pub fn disowned(self) -> Self {
        Self { inode: u64::MAX, changed_ns: 0, links: 1, ..self }
    }

    pub fn is_disowned(&self) -> bool {
        *self == self.disowned()
    }

    pub fn is_earlier(&self) -> bool {
        self.changed_ns < 0
    }

    /// What a job is told. `None` if that is not known.
    pub fn time_of_change_ns(&self) -> Option<u64> {
        Some(self.changed_ns.unsigned_abs()).filter(|&it| it > 0)
    }

    /// Whether it is what fetching the `earlier` one has made. That has no inode to go by.
    pub fn is_copy_of(&self, earlier: &Self) -> bool {
        earlier.is_earlier()
            && (self.bytes, self.attributes.time_ns())
                == (earlier.bytes, earlier.attributes.time_ns())
    }

    /// What its hard links have in common, if it has any. With the time, that differs between file systems too.
    pub fn identity(&self) -> Option<(u64, i64)> {
        (self.links > 1).then_some((self.inode, self.changed_ns))
    }
}

impl<'a> Lookup<'a> {
    /// What is at `path`, given each folder's listing, and the answer for each path that has been `asked` for by itself.
    /// It follows no link, and `/` itself is absent.
    pub fn of(
        path: &'a str,
        listing: &impl Fn(&str) -> Option<&'a Folder>,
        asked: &impl Fn(&str) -> Option<Option<&'a Entry>>,
    ) -> Self {
        let Some((folder, name)) = split(path) else { return Self::Absent };
        match listing(folder) {
            Some(listed) => match listed.entries.get(name) {
                Some(entry) => Self::Found(entry),
                None if listed.access == Access::Denied => Self::Denied,
                None if listed.access == Access::Enter => asked(path)
                    .map_or(Self::Unasked(path), |it| it.map_or(Self::Absent, Self::Found)),
                None => Self::Absent,
            },
            None => match Self::of(folder, listing, asked) {
                Self::Found(Entry::Folder(_)) => Self::Unlisted(folder),
                Self::Found(_) => Self::Absent,
                other => other,
            },
        }
    }
}

impl View {
    pub fn lookup<'a>(&'a self, path: &'a str) -> Lookup<'a> {
        Lookup::of(path, &|folder| self.folders.get(folder), &|_| None)
    }

    /// Puts something that the user does not have at `path`, with any folders that it needs.
    pub fn insert(&mut self, path: &str, entry: Entry) {
        let Some((folder, name)) = split(path) else { return };
        if !self.folders.contains_key(folder) {
            let attributes = match &entry {
                Entry::File(Version { attributes, .. })
                | Entry::Folder(attributes)
                | Entry::Link(_, attributes) => *attributes,
                Entry::Unusable => return,
            };
            self.insert(folder, Entry::Folder(Attributes { mode: 0o755, ..attributes }));
        }
        if matches!(entry, Entry::Folder(_)) {
            self.folders.entry(path.into()).or_default();
        }
        self.folders.entry(folder.into()).or_default().entries.insert(name.into(), entry);
    }

    /// Takes out what is at `path`, and all inside it.
    pub fn remove(&mut self, path: &str) {
        let Some((folder, name)) = split(path) else { return };
        if self.folders.get_mut(folder).and_then(|it| it.entries.remove(name)).is_some() {
            self.folders.retain(|folder, _| !is_within(folder, path));
        }
    }
}

#[test]
fn nothing_below_an_unlisted_folder_passes_for_absent() {
    let folder = Entry::Folder(Attributes { mode: 0o755, modified_s: 0, modified_ns: 0 });
    let entries = [("data".into(), folder.clone()), ("pipe".into(), Entry::Unusable)].into();
    let folders = [("/".into(), Folder { access: Access::Read, entries })].into();
    let view = View { folders, ..View::default() };
    assert_eq!(view.lookup("/data"), Lookup::Found(&folder));
    assert_eq!(view.lookup("/data/deep/file"), Lookup::Unlisted("/data"));
    assert_eq!([view.lookup("/other/file"), view.lookup("/pipe/file")], [Lookup::Absent; 2]);
}
