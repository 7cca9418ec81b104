//! Reads this machine's folders as a job is to see them.

use crate::sharing::Policy;
use rayon::prelude::*;
use rustix::fs::{Access as Right, access};
use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, DirEntry, Metadata};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use tidewater_model::workspace::{Access, Entry, Folder, SCRATCH_FOLDERS, Version, split};

/// What these hold describes this machine, and is not made of files.
const KERNEL_FOLDERS: [&str; 2] = ["/proc", "/sys"];
/// A job has its own devices.
const DEVICES: &str = "/dev";
/// Java describes this machine's processes in scratch folders whose names begin so.
const JAVAS_PROCESSES: &str = "hsperfdata_";
/// A larger folder is looked at on several cores.
const NAMES_FOR_A_CORE: usize = 512;

#[derive(Clone)]
pub struct Lister {
    policy: Policy,
    working_folder: Option<PathBuf>,
    images: Vec<PathBuf>,
    user: u32,
}

pub fn is_scratch(folder: &Path) -> bool {
    SCRATCH_FOLDERS.iter().any(|it| folder == Path::new(it))
}

impl Lister {
    pub fn new(policy: Policy, working_folder: Option<PathBuf>, images: Vec<PathBuf>) -> Self {
        Self { policy, working_folder, images, user: rustix::process::geteuid().as_raw() }
    }

    pub fn is_private(&self, path: &Path) -> bool {
        self.policy.is_private(path)
    }

    /// Lists the top, and those real paths. Each one's parent must be among them.
    pub fn list_all(&self, paths: &BTreeSet<PathBuf>) -> BTreeMap<String, Folder> {
        let own =
            [Path::new("/"), DEVICES.as_ref()].into_iter().chain(SCRATCH_FOLDERS.map(Path::new));
        let all = BTreeSet::from_iter(own.chain(paths.iter().map(PathBuf::as_path)));
        let mut folders = BTreeMap::<String, Folder>::new();
        let listed = all.into_par_iter().filter_map(|path| {
            let (spelling, about) = (path.to_str()?, fs::symlink_metadata(path).ok()?);
            let is_listed = about.is_dir() && !KERNEL_FOLDERS.iter().any(|it| path.starts_with(it));
            is_listed.then(|| (spelling, about, self.list(path)))
        });
        for (spelling, about, listing) in listed.collect::<Vec<_>>() {
            // The devices show only this one.
            if let Some((parent, name)) = split(spelling) {
                let Some(parent) = folders.get_mut(parent) else { continue };
                parent.entries.entry(name.into()).or_insert(Entry::Folder((&about).into()));
            }
            folders.insert(spelling.into(), listing);
        }
        folders
    }

    pub fn list(&self, folder: &Path) -> Folder {
        self.list_at_most(folder, usize::MAX).expect("no folder has so many names")
    }

    /// `None` if it has more.
    pub fn list_at_most(&self, folder: &Path, most_names: usize) -> Option<Folder> {
        if folder == Path::new(DEVICES) {
            return Some(Folder { access: Access::Read, ..Folder::default() });
        }
        let Ok(names) = fs::read_dir(folder) else {
            let may_enter = access(folder, Right::EXEC_OK).is_ok();
            let access = if may_enter { Access::Enter } else { Access::Denied };
            return Some(Folder { access, ..Folder::default() });
        };
        let Ok(names) = names.take(most_names.saturating_add(1)).collect::<Result<Vec<_>, _>>()
        else {
            return Some(Folder { access: Access::Enter, ..Folder::default() });
        };
        if names.len() > most_names {
            return None;
        }
        let names = names.par_iter().with_min_len(NAMES_FOR_A_CORE);
        let access = self.access(folder);
        let mut entries: BTreeMap<_, _> = names.filter_map(|it| self.read(it, access)).collect();
        if folder == Path::new("/") {
            KERNEL_FOLDERS.iter().for_each(|it| _ = entries.remove(&it[1..]));
        } else if is_scratch(folder) {
            entries.retain(|name, _| !name.starts_with(JAVAS_PROCESSES));
        }
        Some(Folder { access, entries })
    }

    fn access(&self, folder: &Path) -> Access {
        let is_software = self.policy.is_software(folder) || folder.parent().is_none();
        match self.working_folder.as_deref() {
            here if here == Some(folder) || is_scratch(folder) => Access::Write,
            _ if self.images.iter().any(|it| {
                folder.starts_with(it)
                    && self
                        .working_folder
                        .as_ref()
                        .is_none_or(|here| !here.starts_with(it) || !folder.starts_with(here))
            }) =>
            {
                Access::Read
            }
            // Its results may be fetched somewhere else, so its user need not be able to write there.
            Some(here) if folder.starts_with(here) && here.parent().is_some() => Access::Write,
            Some(_) if !is_software && access(folder, Right::WRITE_OK).is_ok() => Access::Write,
            _ => Access::Read,
        }
    }

    /// `None` if it has gone meanwhile.
    fn read(&self, found: &DirEntry, in_folder: Access) -> Option<(String, Entry)> {
        if found.file_type().is_ok_and(|it| it.is_dir())
            && let Ok(name) = found.file_name().into_string()
            && let path = found.path()
            && super::mounts::is_mount(&path)
            && let Some(known) = super::mounts::known(&path)
        {
            return Some((name, Entry::Folder(known.attributes)));
        }
        match (found.file_name().into_string(), found.metadata()) {
            (_, Err(error)) if error.kind() == std::io::ErrorKind::NotFound => None,
            (Ok(name), Ok(about)) => Some((name, self.describe(&found.path(), &about, in_folder))),
            (Ok(name), Err(_)) => Some((name, Entry::Unusable)),
            (Err(name), _) => {
                Some((name.as_encoded_bytes().escape_ascii().to_string(), Entry::Unusable))
            }
        }
    }

    /// What is at one path, without a listing of its folder.
    pub fn find(&self, path: &Path) -> Option<Entry> {
        match fs::symlink_metadata(path) {
            Ok(about) => Some(self.describe(path, &about, Access::Enter)),
            Err(error) if error.kind() == std::io::ErrorKind::NotFound => None,
            Err(_) => Some(Entry::Unusable),
        }
    }

    fn describe(&self, path: &Path, about: &Metadata, in_folder: Access) -> Entry {
        if about.is_dir() {
            Entry::Folder(about.into())
        } else if about.is_file() {
            let bit = if about.uid() == self.user { 0o400 } else { 0o004 };
            let is_readable = about.mode() & bit != 0 || access(path, Right::READ_OK).is_ok();
            let is_locked = in_folder == Access::Write
                && about.uid() != self.user
                && access(path, Right::WRITE_OK) == Err(rustix::io::Errno::ACCESS);
            Entry::File(Version { is_readable, is_locked, ..about.into() })
        } else {
            let target =
                fs::read_link(path).ok().and_then(|it| it.into_os_string().into_string().ok());
            target.map_or(Entry::Unusable, |it| Entry::Link(it, about.into()))
        }
    }
}
