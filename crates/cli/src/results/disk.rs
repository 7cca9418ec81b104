//! The calls that look at and change this machine's files.
//!
//! Invariant: no link is followed. Each path is walked from `/` a folder at a time, and used through the last one's
//! descriptor, so a link that is put in its way meanwhile leads nowhere.

use super::item::{Found, Survey};
use super::ownership::Ownership;
use rustix::fs::{self, AtFlags, FileType, FlockOperation, Mode, OFlags, RenameFlags, XattrFlags};
use rustix::io::Errno;
use std::collections::BTreeSet;
use std::ffi::{OsStr, OsString};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::ffi::OsStringExt;
use std::path::{Path, PathBuf};
use tidewater_client::sharing::Policy;
use tidewater_model::image::Attributes;
use tidewater_model::output_names::MARK;
use tidewater_model::workspace::Version;

const NO_LINK: OFlags = OFlags::NOFOLLOW.union(OFlags::CLOEXEC);

#[derive(Default)]
pub struct Disk {
    /// What the job could read, if it is the user's own and had a view.
    pub policy: Option<Policy>,
    /// Folders that were made on a disk without extended attributes. The next fetch takes them for the user's.
    unmarked: BTreeSet<PathBuf>,
}

/// A name in an open folder.
pub struct Entry {
    folder: OwnedFd,
    name: OsString,
}

impl Entry {
    pub fn at(path: &Path) -> io::Result<Self> {
        let flags = NO_LINK | OFlags::PATH | OFlags::DIRECTORY;
        let mut folder = fs::open("/", flags, Mode::empty())?;
        for name in path.parent().into_iter().flatten().skip(1) {
            folder = fs::openat(folder, name, flags, Mode::empty())?;
        }
        Ok(Self { folder, name: path.file_name().unwrap_or(".".as_ref()).into() })
    }

    pub fn file_name(&self) -> &OsStr {
        &self.name
    }

    pub fn sibling(&self, name: &OsStr) -> io::Result<Self> {
        Ok(Self { folder: self.folder.try_clone()?, name: name.into() })
    }

    pub fn found(&self) -> io::Result<Found> {
        let file = match self.open(OFlags::PATH, 0) {
            Err(error) if error.kind() == ErrorKind::NotFound => return Ok(Found::Absent),
            file => file?,
        };
        let about = file.metadata()?;
        Ok(match () {
            _ if about.is_file() => Found::File(Version::from(&about)),
            _ if about.is_dir() => Found::Folder((&about).into()),
            _ if about.is_symlink() => {
                Found::Link(OsString::from_vec(fs::readlinkat(file, "", [])?.into()).into())
            }
            _ => Found::Other,
        })
    }

    pub fn open(&self, flags: OFlags, mode: u32) -> io::Result<File> {
        // A pipe would otherwise not open until it had another end.
        let flags = flags | NO_LINK | OFlags::NONBLOCK;
        Ok(fs::openat(&self.folder, &self.name, flags, Mode::from(mode))?.into())
    }

    /// Keeps other fetches from changing the folder's names until it is dropped, on a disk that has locks.
    pub fn lock_folder(&self) -> Option<File> {
        let folder = self.sibling(".".as_ref()).ok()?.open(OFlags::RDONLY, 0).ok()?;
        fs::flock(&folder, FlockOperation::LockExclusive).ok().map(|()| folder)
    }

    /// Replaces what has this name, and leaves its folder the time that it had, as writing in a file does.
    pub fn keeping_folders_time(&self, replace: impl FnOnce() -> io::Result<()>) -> io::Result<()> {
        let folder = File::from(self.folder.try_clone()?);
        let ns = Attributes::from(&folder.metadata()?).time_ns();
        replace().map(|()| set_time(&folder, ns))
    }

    pub fn sync_folder(&self) -> io::Result<()> {
        use ErrorKind::{InvalidInput, PermissionDenied, Unsupported};
        match self.sibling(".".as_ref())?.open(OFlags::RDONLY, 0).and_then(|it| it.sync_all()) {
            // It may be written but not read, or its file system has no such call.
            Err(error) if matches!(error.kind(), PermissionDenied | InvalidInput | Unsupported) => {
                Ok(())
            }
            outcome => outcome,
        }
    }

    pub fn rename_over(&self, to: &Self) -> io::Result<()> {
        Ok(fs::renameat(&self.folder, &self.name, &to.folder, &to.name)?)
    }

    /// The caller has locked the folder and found the name free, which must do on a network disk.
    pub fn rename_to_free(&self, to: &Self) -> io::Result<()> {
        let flags = RenameFlags::NOREPLACE;
        match fs::renameat_with(&self.folder, &self.name, &to.folder, &to.name, flags) {
            Err(Errno::INVAL) => self.rename_over(to),
            outcome => Ok(outcome?),
        }
    }

    pub fn remove(&self, is_folder: bool) -> io::Result<()> {
        let flags = if is_folder { AtFlags::REMOVEDIR } else { AtFlags::empty() };
        Ok(fs::unlinkat(&self.folder, &self.name, flags)?)
    }

    pub fn make_link(&self, target: &Path, modified_ns: Option<i64>) -> io::Result<()> {
        fs::symlinkat(target, &self.folder, &self.name)?;
        if let Some(ns) = modified_ns {
            _ = fs::utimensat(&self.folder, &self.name, &times(ns), AtFlags::SYMLINK_NOFOLLOW);
        }
        Ok(())
    }

    /// Gives a name to a file that has none.
    pub fn name(&self, file: &File) -> io::Result<()> {
        let flags = AtFlags::SYMLINK_FOLLOW;
        Ok(fs::linkat(fs::CWD, path_of(file), &self.folder, &self.name, flags)?)
    }
}

/// Leads to an open file, wherever that is by now.
pub fn path_of(file: impl AsFd) -> PathBuf {
    format!("/proc/self/fd/{}", file.as_fd().as_raw_fd()).into()
}

/// It keeps a folder's own set-id bits.
pub fn set_mode(file: &File, bits: u32) -> io::Result<()> {
    let old = fs::fstat(file)?.st_mode;
    let mode = match FileType::from_raw_mode(old) {
        FileType::Directory => old & 0o6000 | bits & 0o1777,
        FileType::RegularFile => bits & 0o777,
        _ => return Err(Errno::LOOP.into()),
    };
    if mode != old & 0o7777 {
        fs::chmod(path_of(file), mode.into())?;
    }
    Ok(())
}

/// Some network disks keep no times, which is no reason to go without a file.
pub fn set_time(file: &File, ns: i64) {
    _ = fs::utimensat(fs::CWD, path_of(file), &times(ns), AtFlags::empty());
}

fn times(ns: i64) -> fs::Timestamps {
    let time = |tv_sec, tv_nsec| fs::Timespec { tv_sec, tv_nsec };
    fs::Timestamps {
        last_access: time(0, fs::UTIME_OMIT),
        last_modification: time(ns.div_euclid(1_000_000_000), ns.rem_euclid(1_000_000_000)),
    }
}

/// Passes over a folder that has been removed.
pub fn sync_folder(path: &Path) -> io::Result<()> {
    match Entry::at(&path.join("entry")) {
        Err(error) if matches!(error.kind(), ErrorKind::NotFound | ErrorKind::NotADirectory) => {
            Ok(())
        }
        entry => entry?.sync_folder(),
    }
}

pub fn attribute(folder: &Path, name: &str) -> Option<Vec<u8>> {
    let folder = Entry::at(folder).ok()?.open(OFlags::PATH | OFlags::DIRECTORY, 0).ok()?;
    let mut value = [0; 64];
    fs::getxattr(path_of(&folder), name, &mut value).ok().map(|len| value[..len].into())
}

pub fn set_attribute(folder: &File, name: &str, value: &[u8]) -> io::Result<()> {
    Ok(fs::setxattr(path_of(folder), name, value, XattrFlags::empty())?)
}

impl Disk {
    /// Returns `None` if something has its name. The umask applies.
    pub fn make_folder(&mut self, path: &Path, mode: u32) -> io::Result<Option<File>> {
        let entry = Entry::at(path)?;
        match fs::mkdirat(&entry.folder, &entry.name, Mode::from(mode & 0o777 | 0o700)) {
            Err(Errno::EXIST) => return Ok(None),
            made => made?,
        }
        let folder = entry.open(OFlags::PATH | OFlags::DIRECTORY, 0)?;
        if set_attribute(&folder, MARK, &[]).is_err() {
            self.unmarked.insert(path.into());
        }
        Ok(Some(folder))
    }
}

impl Survey for Disk {
    fn found(&self, path: &Path) -> Found {
        match Entry::at(path).map(|it| it.found()) {
            Ok(Ok(found)) => found,
            Ok(Err(error)) if error.kind() != ErrorKind::PermissionDenied => Found::Other,
            // Whatever is tried there fails with the reason.
            _ => Found::Absent,
        }
    }

    fn ownership(&self, folder: &Path) -> Option<Ownership> {
        Ownership::of(&Entry::at(folder).ok()?.open(OFlags::PATH | OFlags::DIRECTORY, 0).ok()?).ok()
    }

    fn names_in(&self, folder: &Path) -> Vec<String> {
        let open = |it: Entry| it.open(OFlags::PATH | OFlags::DIRECTORY, 0);
        let all = Entry::at(folder).and_then(open).and_then(|it| std::fs::read_dir(path_of(&it)));
        all.into_iter().flatten().flatten().flat_map(|it| it.file_name().into_string()).collect()
    }

    fn is_users(&self, folder: &Path) -> bool {
        let folder = &PathBuf::from_iter(folder);
        matches!(self.found(folder), Found::Folder(_))
            && !self.unmarked.contains(folder)
            && attribute(folder, MARK).is_none()
    }

    fn is_shared(&self, path: &Path) -> bool {
        // Whether a system's settings may be sent depends on more than their names.
        let is_setting = |policy: &Policy| path.starts_with("/etc") && policy.is_software(path);
        self.policy.as_ref().is_some_and(|it| it.check_path(path).is_ok() && !is_setting(it))
    }

    fn is_private(&self, path: &Path) -> bool {
        self.policy.as_ref().is_some_and(|it| it.is_private(path))
    }
}
