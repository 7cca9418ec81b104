//! The job's [view](tidewater_model::workspace) of its user's files, as one worker knows it.
//!
//! Invariant: a file's number follows from its path alone. So it is the same in every worker, whatever has been sent.

use crate::earlier_files::{DIVERGED, EarlierFiles};
use parking_lot::RwLock;
use std::collections::{BTreeSet, HashMap};
use tidewater_model::image::Attributes;
use tidewater_model::workspace::{
    Access, Entry, Folder, JOB_LINK, Lookup, OWN_SCRATCH, Version, View, child, is_within, split,
};

/// It sets the numbers of the view's files apart from places among the inputs.
const MARK: usize = 1 << 62;

pub struct ViewFiles {
    pub view: &'static View,
    /// The folders that have been listed since the job was submitted.
    late: RwLock<HashMap<String, &'static Folder>>,
    /// What is at the paths that have been asked for one by one.
    names: RwLock<HashMap<String, Option<&'static Entry>>>,
    pub earlier: EarlierFiles,
    /// Listings leave them out until the thread has made something in them. See [`only_second_names`].
    pub unlisted: BTreeSet<String>,
    /// The files that threads have met, by number.
    files: RwLock<HashMap<usize, (&'static str, &'static Version)>>,
    /// By number, where a file's contents are among the inputs.
    places: RwLock<HashMap<usize, usize>>,
}

pub fn id_of(path: &str) -> usize {
    MARK | xxhash_rust::xxh3::xxh3_64(path.as_bytes()) as usize >> 2
}

pub fn is_viewed(id: usize) -> bool {
    id & MARK != 0
}

impl ViewFiles {
    /// `places` has the contents that came with the job, by path.
    pub fn new(
        view: View,
        earlier: EarlierFiles,
        places: impl Iterator<Item = (String, usize)>,
    ) -> Self {
        let places = RwLock::new(places.map(|(path, nth)| (id_of(&path), nth)).collect());
        let (late, names, unlisted, files) = Default::default();
        Self { view: Box::leak(view.into()), late, names, earlier, unlisted, files, places }
    }

    pub fn listing(&self, folder: &str) -> Option<&'static Folder> {
        self.view.folders.get(folder).or_else(|| self.late.read().get(folder).copied())
    }

    pub fn add_listing(&self, folder: &str, listing: Folder) {
        let mut folders = [(folder.into(), listing)].into();
        self.earlier.lay_over(folder, &mut folders);
        let mut late = self.late.write();
        for (path, listing) in folders {
            late.entry(path).or_insert_with(|| Box::leak(listing.into()));
        }
    }

    pub fn has_name(&self, path: &str) -> bool {
        self.names.read().contains_key(path)
    }

    pub fn add_name(&self, path: &str, entry: Option<Entry>) {
        let leak = || entry.map(|it| &*Box::leak(Box::new(it)));
        self.names.write().entry(path.into()).or_insert_with(leak);
    }

    pub fn why_unusable(&self, path: &str) -> &'static str {
        match self.earlier.has_diverged(path) {
            true => DIVERGED,
            false => "it is a device, a pipe or a socket, or its name is not UTF-8",
        }
    }

    pub fn entry(&self, path: &str) -> Option<&'static Entry> {
        let (folder, name) = split(path)?;
        let listing = self.listing(folder)?;
        let asked = || *self.names.read().get(path)?;
        listing.entries.get(name).or_else(|| (listing.access == Access::Enter).then(asked)?)
    }

    /// Whether it is the [`JOB_LINK`], and no link of the user's. Every call follows that, so that `cp -r` and `find` meet a folder.
    pub fn is_job_link(&self, path: &str) -> bool {
        path == JOB_LINK
            && matches!(self.entry(path), Some(Entry::Link(_, it)) if it.time_ns() == 0)
    }

    /// Of a folder or a link.
    pub fn attributes(&self, path: &str) -> Option<Attributes> {
        match self.entry(path)? {
            Entry::Folder(attributes) | Entry::Link(_, attributes) => Some(*attributes),
            Entry::File(_) | Entry::Unusable => None,
        }
    }

    /// The number of the file at `path`.
    pub fn meet(&self, path: &str, version: &'static Version) -> usize {
        let id = id_of(path);
        if !self.files.read().contains_key(&id) {
            self.files.write().entry(id).or_insert_with(|| (String::leak(path.into()), version));
        }
        id
    }

    /// The path and the version that a file has for its user. `None` for any other input.
    pub fn file(&self, id: usize) -> Option<(&'static str, &'static Version)> {
        let known = || self.files.read().get(&id).copied();
        is_viewed(id).then(|| known().or_else(|| (self.meet_all(), known()).1))?
    }

    /// A thread that has arrived may have met files in another worker.
    fn meet_all(&self) {
        for (path, &entry) in self.names.read().iter() {
            if let Some(Entry::File(version)) = entry {
                self.meet(path, version);
            }
        }
        let late = self.late.read();
        for path in self.view.folders.keys().chain(late.keys()) {
            let folder = self.view.folders.get(path).unwrap_or_else(|| late[path]);
            for (name, entry) in &folder.entries {
                if let Entry::File(version) = entry {
                    self.meet(&child(path, name), version);
                }
            }
        }
    }

    /// The numbers of the file's other hard links, in the folders that were listed at first and in `late` ones.
    pub fn twins<'a>(&self, id: usize, late: impl Iterator<Item = &'a String>) -> Vec<usize> {
        let Some(identity) = self.file(id).and_then(|(_, version)| version.identity()) else {
            return Vec::new();
        };
        let mut twins = Vec::new();
        for path in self.view.folders.keys().map(String::as_str).chain(late.map(|it| &it[..])) {
            for (name, entry) in self.listing(path).into_iter().flat_map(|it| &it.entries) {
                if let Entry::File(version) = entry
                    && version.identity() == Some(identity)
                {
                    twins.push(self.meet(&child(path, name), version));
                }
            }
        }
        twins.retain(|it| *it != id);
        twins
    }

    pub fn place(&self, id: usize) -> Option<usize> {
        self.places.read().get(&id).copied()
    }

    pub fn set_place(&self, id: usize, nth: usize) {
        self.places.write().insert(id, nth);
    }
}

/// The outermost paths in the working folder that will be there only for second names. A walk must find each input
/// once, so listings leave them out until a thread has made something in them.
pub fn only_second_names(view: &View) -> BTreeSet<String> {
    let seconds = view.second_names.keys().filter(|it| is_within(it, &view.working_folder));
    let outermost = seconds.filter_map(|path| {
        let way = std::iter::successors(Some(&path[..]), |it| Some(split(it)?.0));
        way.take_while(|it| view.lookup(it) == Lookup::Absent).last()
    });
    outermost.map(String::from).collect()
}

/// Returns its path, if the view can have it.
pub fn add_own_scratch(view: &mut View) -> Option<String> {
    let Lookup::Found(&Entry::Folder(above)) = view.lookup(split(OWN_SCRATCH)?.0) else {
        return None;
    };
    (!is_within(&view.working_folder, OWN_SCRATCH)).then(|| {
        view.remove(OWN_SCRATCH);
        view.insert(OWN_SCRATCH, Entry::Folder(Attributes { mode: 0o755, ..above }));
        OWN_SCRATCH.into()
    })
}

/// Puts an input that is not its user's file into the view. If `path` ends in `/`, it stands for a folder.
pub fn graft(view: &mut View, path: &str, bytes: u64, attributes: Attributes) {
    let version = Version {
        bytes,
        attributes,
        changed_ns: 0,
        inode: 0,
        links: 1,
        is_readable: true,
        is_locked: false,
    };
    match path.strip_suffix('/') {
        Some(folder) => {
            view.insert(folder, Entry::Folder(Attributes { mode: 0o755, ..attributes }))
        }
        None => view.insert(path, Entry::File(version)),
    }
}

#[test]
fn a_file_that_another_worker_met_is_found_by_its_number() {
    let mut view = View::default();
    let given = Attributes { mode: 0o644, modified_s: 7, modified_ns: 0 };
    graft(&mut view, "/work/ref/a.fa", 12, given);
    let files = ViewFiles::new(view, EarlierFiles::default(), [].into_iter());
    let (path, version) = files.file(id_of("/work/ref/a.fa")).unwrap();
    assert_eq!((path, version.bytes), ("/work/ref/a.fa", 12));
    assert!(matches!(files.entry("/work/ref"), Some(Entry::Folder(_))));
    assert_eq!(files.file(3), None);
}
