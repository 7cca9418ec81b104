//! Where on this machine each of a job's paths belongs.
//!
//! Invariant: only the user names a root, so whatever a job or a cluster says, its changes stay beneath one.

use std::collections::BTreeSet;
use std::ffi::OsString;
use std::path::{Component, Path, PathBuf};
use tidewater_model::JobRef;
use tidewater_model::output_names::with_suffix;

#[derive(Clone, Debug)]
pub struct Root {
    /// What the job called it.
    pub seen: PathBuf,
    /// Its real path here.
    pub local: PathBuf,
    /// It is the very folder that the job began from, so what the job replaced or removed there can be found.
    pub is_original: bool,
    /// The user has named only this in it, which is no folder yet. It may be a dot file.
    pub only: Option<OsString>,
}

#[derive(Clone, Debug)]
pub struct Roots {
    pub job: JobRef,
    /// Takes what the job changed in its working folder.
    pub output: Root,
    pub named: Vec<Root>,
    /// Takes what it changed anywhere else.
    pub aside: Root,
    /// Each `.git` in which the job has changed [only data](super::repositories).
    pub repositories: BTreeSet<PathBuf>,
    /// The paths at which an earlier fetch has made the job's change. A folder, a link or a mode that is there now may equal the
    /// one that the job began from, but came afterwards.
    pub done: BTreeSet<PathBuf>,
}

impl Roots {
    /// `is_own` is false for a job whose word about its working folder counts for nothing, such as another tenant's.
    /// Each of `named` says whether it is a folder.
    pub fn new(
        job: JobRef,
        working: &Path,
        is_own: bool,
        output: &Path,
        named: &[(PathBuf, bool)],
    ) -> Self {
        let root = |seen: &Path, local: &Path, is_original| Root {
            seen: seen.into(),
            local: local.into(),
            is_original,
            only: None,
        };
        let named =
            named.iter().map(|(path, is_folder)| match path.parent().filter(|_| !is_folder) {
                Some(folder) => {
                    Root { only: path.file_name().map(Into::into), ..root(folder, folder, true) }
                }
                None => root(path, path, true),
            });
        Self {
            job,
            output: root(working, output, is_own && working == output),
            named: named.collect(),
            aside: root("/".as_ref(), &output.join(format!("outside.job-{job}")), false),
            repositories: BTreeSet::new(),
            done: BTreeSet::new(),
        }
    }

    /// The nearest root above one of the job's paths, and the way from there.
    pub fn of<'a>(&self, path: &'a Path) -> (&Root, &'a Path) {
        let all = [&self.aside, &self.output].into_iter().chain(&self.named);
        let above = all.filter_map(|root| Some((root, path.strip_prefix(&root.seen).ok()?)));
        above
            .filter(|(root, rest)| root.only.as_ref().is_none_or(|it| rest.starts_with(it)))
            .max_by_key(|(root, _)| root.seen.iter().chain(root.only.as_deref()).count())
            .expect("the path is absolute")
    }

    pub fn is_original(&self, path: &Path) -> bool {
        self.of(path).0.is_original
    }

    /// The files and folders in which the job's changes are applied where it made them.
    pub fn originals(&self) -> Vec<PathBuf> {
        let all = self.named.iter().chain([&self.output]).filter(|it| it.is_original);
        all.map(|root| root.seen.iter().chain(root.only.as_deref()).collect()).collect()
    }

    pub fn hold(&self, local: &Path) -> bool {
        let is_plain = local.components().all(|it| it != Component::ParentDir);
        is_plain && self.named.iter().chain([&self.output]).any(|it| local.starts_with(&it.local))
    }

    /// Where the job's file goes if something else has its place.
    pub fn beside(&self, place: &Path) -> PathBuf {
        suffixed(place, &format!(".job-{}", self.job))
    }
}

pub fn suffixed(path: &Path, suffix: &str) -> PathBuf {
    path.with_file_name(with_suffix(
        &path.file_name().unwrap_or_default().to_string_lossy(),
        suffix,
    ))
}

/// The relative path from one absolute path to another.
pub fn path_from(folder: &Path, to: &Path) -> PathBuf {
    let shared = folder.components().zip(to.components()).take_while(|(a, b)| a == b).count();
    let ups = folder.components().skip(shared).map(|_| Component::ParentDir);
    let path = PathBuf::from_iter(ups.chain(to.components().skip(shared)));
    if path.as_os_str().is_empty() { ".".into() } else { path }
}
