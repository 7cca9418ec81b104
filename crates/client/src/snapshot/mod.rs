//! Takes the [view](tidewater_model::workspace) of this machine that a job is submitted with.
//!
//! It lists the folders on the way to what is [sent ahead](crate::prefetch), and the working folder as deep as that is quick.
//! Any other is sent when the job first looks into it, as the [walk] found it.

mod copies;
mod listing;
mod mounts;
mod remote;
mod walk;

use crate::late::{Needs, Source};
use crate::prefetch::{Files, Prefetch, text};
use crate::{Error, Launch, Mappings, originals, relinks};
use listing::Lister;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::fs::{self, Metadata};
use std::path::{Path, PathBuf};
use std::time::SystemTime;
use std::{env, io};
use tidewater_model::changes::Origin;
use tidewater_model::image::Attributes;
use tidewater_model::objects::Url;
use tidewater_model::workspace::{Access, Entry, Folder, JOB_LINK, Lookup, Version, View, child};
use tidewater_model::{Digest, stored};

/// How many names below the working folder are listed unasked. Each takes about 2 µs and 50 bytes.
const MOST_UNASKED_NAMES: usize = 4000;
/// A detached job cannot ask for more.
const MOST_DETACHED_NAMES: usize = 50_000;
/// Installed software looks there for all sorts of files, most of which are absent.
const SETTINGS: &str = "/etc";
const MOST_UNASKED_SETTINGS: usize = 4000;
/// A job is told its own. They describe the user's machine, and need its network.
const OWN_SETTINGS: [&str; 6] =
    ["group", "hostname", "hosts", "nsswitch.conf", "passwd", "resolv.conf"];
/// Each takes room in the catalog, so that a fetch may make links to it.
const MOST_LINKED_INPUTS: usize = 1000;
const USUAL_UMASK: u16 = 0o022;

/// Where a job runs as its user's own command would.
#[derive(Clone, Debug, PartialEq)]
pub struct Workspace {
    /// This process's current folder.
    pub(crate) folder: PathBuf,
    outputs: Vec<String>,
}

impl Workspace {
    pub fn current() -> Result<Self, Error> {
        let folder = env::current_dir().map_err(Error::file("the current folder"))?;
        text(&folder)?;
        Ok(Self { folder, outputs: Vec::new() })
    }

    /// Names the real paths of files and folders in which results are awaited, so that none is dropped as scratch.
    pub fn with_outputs(self, paths: &[PathBuf]) -> Self {
        Self { outputs: paths.iter().filter_map(|it| Some(it.to_str()?.into())).collect(), ..self }
    }

    /// What attached runs of the launch's command have wanted here.
    pub fn needs(&self, launch: &Launch) -> Option<Needs> {
        Needs::of(&self.folder, &launch.program, &launch.args)
    }
}

pub struct Snapshot {
    pub(crate) ahead: Prefetch,
    /// A static program with no workspace needs none.
    view: Option<View>,
    /// Files that the job finds in its folder under other names than they have here, and its standard input.
    pub(crate) copies: Files,
    pub(crate) remote: BTreeSet<(String, Url)>,
    pub(crate) origin: Option<Origin>,
    lister: Lister,
    /// Those that have been listed since.
    late: BTreeMap<String, Folder>,
    /// What is at the paths that have been asked for one by one.
    names: BTreeMap<String, Option<Entry>>,
    walk: walk::Walk,
    pub(crate) taken_ns: i64,
}

impl Snapshot {
    pub fn take(launch: &Launch) -> Result<Self, Error> {
        let since = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        let mut ahead = Prefetch::gather(launch)?;
        let real = |paths: &[PathBuf]| Vec::from_iter(paths.iter().flat_map(fs::canonicalize));
        let here = launch.workspace.as_ref().map(|it| it.folder.clone());
        let lister = Lister::new(ahead.policy.clone(), here.clone(), real(&launch.images));
        let mut remote = remote::name_all(&launch.remote_inputs);
        let mut view = None;
        if here.is_some() || ahead.manifest.is_some() {
            let folder = here.as_deref().map_or(Ok(JOB_LINK), text)?;
            remote.iter_mut().for_each(|it| it.find(folder, here.as_deref(), &mut ahead.listed));
            let local =
                launch.inputs.iter().filter(|it| !launch.is_stdin(it)).chain(&launch.images);
            let local = local.filter(|_| here.is_some() && !remote.is_empty());
            let ways =
                local.flat_map(|it| names_on_the_way(it).into_iter().map(move |way| (way, it)));
            let ways = BTreeMap::from_iter(ways);
            remote.iter_mut().try_for_each(|it| it.give_way(folder, &ways))?;
            ahead.listed.extend(here.iter().flat_map(|it| it.ancestors()).map(PathBuf::from));
            let taken = view.insert(take_view(launch, &ahead, &lister, folder));
            remote.iter().for_each(|it| it.make_room(taken, &ahead.inputs));
        }
        remote::check(&remote)?;
        let origin = here.as_ref().map(|here| {
            let inputs =
                Vec::from_iter(launch.inputs.iter().filter(|it| !launch.is_stdin(it)).cloned());
            let outside = real(&[&inputs[..], &launch.images].concat()).into_iter();
            let shared = remote.iter().filter_map(|it| it.path_here(&ahead.listed));
            let outside = outside
                .chain(shared.take(MOST_LINKED_INPUTS).map(PathBuf::from))
                .filter(|it| !it.starts_with(here));
            let linked = ahead
                .linked_inputs
                .iter()
                .filter(|it| !it.starts_with(here) && !ahead.policy.is_software(it));
            let outside = outside.chain(linked.take(MOST_LINKED_INPUTS).cloned());
            let inputs = outside.map(|it| it.to_string_lossy().into()).collect();
            let program = ahead.manifest.is_none().then_some(&ahead.program);
            let copied = program.into_iter().chain(&launch.stdin_source);
            let copied = copied.filter(|_| !launch.batch.after.is_empty());
            Origin {
                folder: here.to_string_lossy().into(),
                inputs,
                copied: copied.flat_map(|it| names_on_the_way(it)).collect(),
                taken_ns: since.as_nanos() as i64,
                ..Origin::default()
            }
        });
        let asks = view.as_ref().filter(|_| here.is_some() && launch.batch.attached);
        Ok(Self {
            walk: asks.map(|it| walk::Walk::begin(it, &lister)).unwrap_or_default(),
            names: BTreeMap::new(),
            copies: copies::gather(launch)?,
            remote: remote.into_iter().map(remote::Names::into_input).collect(),
            taken_ns: since.as_nanos() as i64,
            late: BTreeMap::new(),
            ahead,
            view,
            origin,
            lister,
        })
    }

    /// A file that is sent ahead, and is no longer as the view has it. Its upload may then not match the view.
    pub fn changed_file(&self) -> Option<&Path> {
        let has_changed = |path: &&PathBuf| match path.to_str().map(|it| self.lookup(it)) {
            Some(Lookup::Found(Entry::File(then))) => path.metadata().is_ok_and(|now| {
                let now = Version::from(&now);
                (now.bytes, now.attributes, now.inode) != (then.bytes, then.attributes, then.inode)
            }),
            _ => false,
        };
        let mut sent = self.ahead.inputs.values().chain(self.ahead.others.values());
        sent.find(has_changed).map(PathBuf::as_path)
    }

    /// What the job may be sent.
    pub fn policy(&self) -> &crate::sharing::Policy {
        &self.ahead.policy
    }

    /// The view without its folders of installed software, and those.
    pub(crate) fn encode_view(&self) -> Option<(Vec<u8>, Vec<u8>)> {
        let mut view = self.view.clone()?;
        let is_software = |path: &String, folder: &mut Folder| {
            folder.access != Access::Write && self.policy().is_software(path.as_ref())
        };
        let folders = view.folders.extract_if(.., is_software).collect();
        Some((stored::encode(&view), stored::encode(&View { folders, ..View::default() })))
    }

    fn lookup<'a>(&'a self, path: &'a str) -> Lookup<'a> {
        let listing = |it: &str| self.view.as_ref()?.folders.get(it).or_else(|| self.late.get(it));
        Lookup::of(path, &listing, &|it| self.names.get(it).map(Option::as_ref))
    }

    fn disown_if_changed(&self, entry: &mut Entry) {
        if let Entry::File(version) = entry
            && version.changed_ns > self.taken_ns
            && !relinks::is_only_linked_since(version, self.taken_ns)
        {
            *version = version.disowned();
        }
    }
}

impl Source for Snapshot {
    /// A folder that the walk has not been to has the names that it has now, as a native run would find them.
    fn list(&mut self, folder: &Path) -> io::Result<Vec<u8>> {
        let path = text(folder).map_err(io::Error::other)?;
        if let Some(listing) = self.late.get(path) {
            return Ok(stored::encode(listing));
        }
        if !matches!(self.lookup(path), Lookup::Found(Entry::Folder(_))) {
            return Err(io::Error::other("the job's view has no such folder"));
        }
        let mut listing = match self.walk.take(path) {
            Some(listing) => listing,
            None if folder.canonicalize()? == folder && folder.is_dir() => self.lister.list(folder),
            None => return Err(io::ErrorKind::NotFound.into()),
        };
        listing.entries.values_mut().for_each(|it| self.disown_if_changed(it));
        Ok(stored::encode(self.late.entry(path.into()).or_insert(listing)))
    }

    fn name(&mut self, path: &Path) -> io::Result<Vec<u8>> {
        let spelling = text(path).map_err(io::Error::other)?;
        let folder = path.parent().filter(|_| path.file_name().is_some());
        let is_real = |it: &Path| it.canonicalize().is_ok_and(|real| real == it);
        let entry = match self.lookup(spelling) {
            Lookup::Found(entry) => Some(entry.clone()),
            Lookup::Unasked(_) | Lookup::Unlisted(_) if folder.is_some_and(is_real) => {
                let mut entry = self.lister.find(path);
                entry.iter_mut().for_each(|it| self.disown_if_changed(it));
                self.names.insert(spelling.into(), entry.clone());
                entry
            }
            _ => None,
        };
        Ok(stored::encode(&entry))
    }

    fn note_sent(&self, file: &Path, digest: Digest) {
        if self.origin.is_some() {
            originals::note(self.taken_ns, &[(file, digest)], &Mappings::default());
        }
    }

    fn is_unchanged(&self, file: &Path, now: &Metadata) -> bool {
        let now = Version::from(now);
        let is_it = |shown: &Entry| {
            let &Entry::File(then) = shown else { return false };
            let then = Version { is_locked: false, ..then };
            now == then || relinks::differ_by_links(&now, &then)
        };
        file.to_str().is_some_and(|path| match self.lookup(path) {
            // A job before this one has renamed it.
            Lookup::Unlisted(_) | Lookup::Unasked(_) => {
                self.names.get(path).and_then(Option::as_ref).is_some_and(is_it)
            }
            shown => matches!(shown, Lookup::Found(it) if is_it(it)),
        })
    }
}

fn take_view(launch: &Launch, ahead: &Prefetch, lister: &Lister, folder: &str) -> View {
    let is_real = launch.workspace.is_some();
    let variable = |name: &str| ahead.env.iter().find(|it| it.0 == name).map(|it| it.1.clone());
    let sent = [&ahead.others, &ahead.inputs].into_iter().flat_map(Files::values);
    let sent = sent.filter(|it| !ahead.is_code(it));
    let mut view = View {
        working_folder: folder.into(),
        second_names: BTreeMap::new(),
        home: variable("HOME"),
        user: variable("USER").or_else(|| variable("LOGNAME")),
        umask: own_umask().filter(|_| is_real).unwrap_or(USUAL_UMASK),
        is_root: rustix::process::geteuid().is_root(),
        delivers_scratch: sent.filter_map(|it| it.parent()).any(listing::is_scratch),
        folders: lister.list_all(&ahead.listed),
        outputs: launch.workspace.iter().flat_map(|it| it.outputs.clone()).collect(),
        lone_program: ahead.lone_program.clone(),
    };
    if is_real {
        let most = if launch.batch.attached { MOST_UNASKED_NAMES } else { MOST_DETACHED_NAMES };
        list_below(&mut view, lister, folder, most);
    }
    if ahead.manifest.is_some() {
        list_below(&mut view, lister, SETTINGS, MOST_UNASKED_SETTINGS);
    }
    let program = ahead.lone_program.as_ref().map(|it| PathBuf::from(&it.path));
    for file in ahead.inputs.values().chain(ahead.others.values()).chain(&program) {
        if let Some(path) = file.to_str().filter(|it| view.lookup(it) == Lookup::Unasked(it)) {
            lister.find(file).into_iter().for_each(|entry| view.insert(path, entry));
        }
    }
    let sent = BTreeSet::from_iter(ahead.inputs.values());
    if let Some(settings) = view.folders.get_mut(SETTINGS).filter(|_| folder != SETTINGS) {
        let is_own = |name: &&str| !sent.contains(&Path::new(SETTINGS).join(name));
        OWN_SETTINGS.into_iter().filter(is_own).for_each(|name| _ = settings.entries.remove(name));
    }
    let attributes = Attributes { mode: 0o777, modified_s: 0, modified_ns: 0 };
    if !is_real {
        view.remove(JOB_LINK);
        view.insert(JOB_LINK, Entry::Folder(Attributes { mode: 0o755, ..attributes }));
    } else if view.lookup(JOB_LINK) == Lookup::Absent {
        view.insert(JOB_LINK, Entry::Link(folder.into(), attributes));
    }
    view
}

/// The real path of each folder and link that leads to a file, and its own.
fn names_on_the_way(file: &Path) -> BTreeSet<String> {
    let (mut names, mut ways) = (BTreeSet::new(), Vec::from_iter(std::path::absolute(file)));
    while let Some(way) = ways.pop() {
        for (above, name) in way.ancestors().filter_map(|it| it.parent().zip(it.file_name())) {
            let Ok(folder) = above.canonicalize() else { continue };
            if names.insert(folder.join(name).to_string_lossy().into()) {
                ways.extend(folder.join(name).read_link().map(|target| folder.join(target)));
            }
        }
    }
    names
}

/// Lists the folders below `top`, nearest first, and such as `.git` last. Another file system may be slow to answer.
fn list_below(view: &mut View, lister: &Lister, top: &str, most_names: usize) {
    let device = |path: &str| mounts::known(path.as_ref()).map(|it| it.device);
    let (own, mut left) = (device(top), most_names);
    let mut queue = VecDeque::from([top.to_owned()]);
    let mut hidden = VecDeque::new();
    while let Some(path) = queue.pop_front().or_else(|| hidden.pop_front()).filter(|_| left > 0) {
        if !view.folders.contains_key(&path) {
            if lister.is_private(path.as_ref()) || device(&path) != own {
                continue;
            }
            // One large folder must leave room for its neighbours.
            let Some(listing) = lister.list_at_most(path.as_ref(), left / 2) else {
                left -= left / 8 + 1;
                continue;
            };
            left -= listing.entries.len().max(1);
            view.folders.insert(path.clone(), listing);
        }
        let inner =
            view.folders[&path].entries.iter().filter(|it| matches!(it.1, Entry::Folder(_)));
        for (name, _) in inner {
            if name.starts_with('.') { &mut hidden } else { &mut queue }
                .push_back(child(&path, name));
        }
    }
}

/// The call that tells it also sets it, for all threads.
fn own_umask() -> Option<u16> {
    let status = fs::read_to_string("/proc/self/status").ok()?;
    u16::from_str_radix(status.lines().find_map(|it| it.strip_prefix("Umask:"))?.trim(), 8).ok()
}

#[cfg(test)]
mod tests;
