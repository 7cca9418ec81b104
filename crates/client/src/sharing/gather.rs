//! Finds out where this machine has installed software, and where its user keeps private files.

use super::{Policy, keys};
use crate::CONFIG_VARIABLE;
use std::collections::{BTreeSet, VecDeque};
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::{env, fs};

/// Software reads its settings there, beside passwords that only some users can read.
pub const SYSTEM_SETTINGS: &str = "/etc";
const SYSTEM_FOLDERS: [&str; 17] = [
    "/bin",
    "/sbin",
    "/lib",
    "/lib32",
    "/lib64",
    "/usr",
    "/opt",
    SYSTEM_SETTINGS,
    "/nix/store",
    "/gnu/store",
    "/snap",
    "/cvmfs",
    "/var/cache/fontconfig",
    "/var/lib/R",
    "/var/lib/texmf",
    "/var/lib/ghostscript",
    "/var/lib/locales",
];
/// Python and R look there for their user's packages, whatever `PATH` says.
const HOME_FOLDERS: [&str; 3] = [".local/lib", "R", "perl5"];
/// What belongs to the commands in a `bin` beside them.
const CODE_FOLDERS: [&str; 8] =
    ["bin", "sbin", "lib", "lib32", "lib64", "libexec", "include", "jre"];
/// So do these, but in the home folder and `~/.local` they hold their user's own data.
const DATA_FOLDERS: [&str; 4] = ["share", "etc", "conf", "release"];
/// A folder that has one of these holds nothing but software.
const ENVIRONMENT_MARKS: [&str; 3] = ["conda-meta", "pyvenv.cfg", "shims"];
/// Variables that list folders of commands, libraries or modules.
const SEARCH_PATHS: [&str; 9] = [
    "LD_LIBRARY_PATH",
    "PYTHONPATH",
    "PERL5LIB",
    "R_LIBS",
    "R_LIBS_USER",
    "R_LIBS_SITE",
    "R_HOME",
    "JAVA_HOME",
    "CLASSPATH",
];

/// Projects hold hard links to the packages in these.
const CACHES: [&str; 6] = [".cache", ".conda", ".npm", "pkgs", "pnpm", "site-packages"];
/// So many names in the dot folders are searched for hard links, nearest first.
const MOST_PRIVATE_NAMES: usize = 50_000;

impl Policy {
    /// Of the private files in the home folder's dot folders that have other names too.
    pub(super) fn gather_inner_inodes(&self) -> BTreeSet<(u64, u64)> {
        let mut unseen = VecDeque::from_iter(self.home.iter().flat_map(|home| entries(home)));
        unseen.extend(self.private.iter().cloned());
        let (mut inodes, mut left) = (BTreeSet::new(), MOST_PRIVATE_NAMES);
        while let Some(path) = unseen.pop_front() {
            let is_private = self.is_private(&path) && !CACHES.iter().any(|it| path.ends_with(it));
            let Some(about) = is_private.then(|| path.symlink_metadata().ok()).flatten() else {
                continue;
            };
            if about.is_dir() {
                unseen.extend(entries(&path).take(left).inspect(|_| left -= 1));
            } else if about.nlink() > 1 {
                inodes.insert((about.dev(), about.ino()));
            }
        }
        inodes
    }

    /// `named` has the files and folders that the user gave by name, and `commands` the executables that the job is known to use.
    pub fn gather(working_folder: &Path, named: &[PathBuf], commands: &[PathBuf]) -> Self {
        let listed =
            |name| env::var_os(name).map_or(Vec::new(), |it| env::split_paths(&it).collect());
        let surroundings = Surroundings {
            home: env::home_dir(),
            path: listed("PATH"),
            modules: SEARCH_PATHS.into_iter().flat_map(listed).collect(),
            config: env::var_os(CONFIG_VARIABLE).map(PathBuf::from),
        };
        surroundings.policy(working_folder, named, commands)
    }
}

/// What the environment's variables say.
#[derive(Default)]
pub struct Surroundings {
    pub home: Option<PathBuf>,
    pub path: Vec<PathBuf>,
    pub modules: Vec<PathBuf>,
    pub config: Option<PathBuf>,
}

impl Surroundings {
    pub fn policy(self, working_folder: &Path, named: &[PathBuf], commands: &[PathBuf]) -> Policy {
        let home = self.home.as_deref().and_then(real);
        let dot_files = home.iter().flat_map(|home| entries(home)).filter(|path| {
            path.file_name().is_some_and(|name| name.as_encoded_bytes().starts_with(b"."))
        });
        let dot_files = Vec::from_iter(dot_files);
        let key_folders = dot_files.iter().filter(|it| keys::is_named_as_key(it));
        let keys = Vec::from_iter(key_folders.flat_map(|folder| entries(folder)));
        let private = Vec::from_iter(dot_files.iter().chain(&keys).chain(&self.config));
        let files = private.iter().filter_map(|it| it.metadata().ok()).filter(|it| it.is_file());
        let elsewhere = private.iter().filter(|it| it.is_symlink()).copied().chain(&self.config);
        Policy {
            working_folder: real(working_folder).unwrap_or_else(|| working_folder.into()),
            named: named.iter().filter_map(|it| real(it)).collect(),
            software: self.software(home.as_deref(), commands),
            private: elsewhere.filter_map(|it| real(it)).collect(),
            private_inodes: files.map(|it| (it.dev(), it.ino())).collect(),
            reached: BTreeSet::new(),
            inner_inodes: Default::default(),
            home,
        }
    }

    fn software(&self, home: Option<&Path>, commands: &[PathBuf]) -> Vec<PathBuf> {
        let system = Vec::from_iter(SYSTEM_FOLDERS.iter().filter_map(|it| real(it.as_ref())));
        let is_system = |path: &Path| system.iter().any(|root| path.starts_with(root));
        let on_path = self.path.iter().filter(|it| it.is_absolute()).filter_map(|it| real(it));
        let on_path = BTreeSet::from_iter(on_path.filter(|it| !is_system(it)));
        // As with pipx, a command on `PATH` may be a link into an installation of its own.
        let links = on_path.iter().flat_map(|bin| entries(bin)).filter(|it| it.is_symlink());
        let commands = Vec::from_iter(links.chain(commands.iter().cloned()));
        let files = Vec::from_iter(
            commands.iter().filter_map(|it| real(it)).filter(|it| is_executable(it)),
        );
        // A virtual environment's interpreter is a link out of it.
        let bins = commands.iter().chain(&files).filter_map(|it| real(it.parent()?));
        let bins = BTreeSet::from_iter(bins.chain(on_path.iter().cloned()));
        let installed = bins.iter().flat_map(|bin| installation(bin, home));
        let own = home.into_iter().flat_map(|home| HOME_FOLDERS.map(|it| home.join(it)));
        let modules = self.modules.iter().filter(|it| it.is_absolute()).cloned();
        let found = installed.chain(own).chain(modules).chain(on_path.iter().cloned()).chain(files);
        // A variable that names the home folder, or one above it, does not make all that software.
        let is_apart = |root: &PathBuf| {
            root.parent().is_some() && home.is_none_or(|home| !home.starts_with(root))
        };
        let found = found.filter_map(|it| real(&it)).filter(|it| is_apart(it) && !is_system(it));
        Vec::from_iter(BTreeSet::from_iter(found.chain(system.iter().cloned())))
    }
}

/// The folders that were installed together with the commands in `bin`.
fn installation(bin: &Path, home: Option<&Path>) -> Vec<PathBuf> {
    let is_bin = ["bin", "sbin", "condabin", "shims"].iter().any(|name| bin.ends_with(name));
    let Some(prefix) = bin.parent().filter(|_| is_bin) else { return Vec::new() };
    let is_personal = home.is_some_and(|home| prefix == home || prefix == home.join(".local"));
    if !is_personal && ENVIRONMENT_MARKS.iter().any(|mark| prefix.join(mark).exists()) {
        return vec![prefix.into()];
    }
    let data = DATA_FOLDERS.iter().filter(|_| !is_personal);
    CODE_FOLDERS.iter().chain(data).map(|name| prefix.join(name)).collect()
}

fn is_executable(path: &Path) -> bool {
    path.metadata().is_ok_and(|it| it.is_file() && it.mode() & 0o111 != 0)
}

fn real(path: &Path) -> Option<PathBuf> {
    path.canonicalize().ok()
}

/// None if it cannot be listed.
fn entries(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}
