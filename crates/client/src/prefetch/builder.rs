//! Collects commands and folders, with the interpreters and libraries that they need.

use super::commands::{self, Commands};
use super::executable::{Executable, inherited_search_path, may_execute_others, search_path};
use super::libraries::Libraries;
use super::tree::Tree;
use super::{Files, LIBRARY_PATH, absolute, contents};
use crate::{Error, Launch};
use std::collections::BTreeSet;
use std::path::{self, Path, PathBuf};
use std::{env, fs, mem};
use tidewater_model::image::{self, MOST_NESTED_SCRIPTS};

/// The loader's list of where libraries are.
pub const LOADER_CACHE: &str = "/etc/ld.so.cache";
const LIBC: &str = "libc.so.6";
/// It has a folder of libraries for each level of processor.
const VARIANTS: &str = "glibc-hwcaps";
const LONGEST_SCRIPT_BYTES: u64 = 64 << 10;

pub struct Builder {
    pub tree: Tree,
    pub commands: Commands,
    /// Where libraries are looked for on this machine.
    pub library_path: Vec<PathBuf>,
    /// The commands and their interpreters, as they were named.
    pub executables: BTreeSet<PathBuf>,
    pub libc_folders: BTreeSet<PathBuf>,
    /// The most that any command loads.
    pub libraries: usize,
    pub has_fixed_programs: bool,
    /// Libraries that a command may load as it runs, by their real paths.
    modules: BTreeSet<PathBuf>,
}

impl Builder {
    pub fn new(launch: &Launch, tree: Tree) -> Result<Self, Error> {
        let given = launch.env.iter().find(|(name, _)| name == LIBRARY_PATH);
        let list = given.map(|(_, value)| value.into()).or_else(|| env::var_os(LIBRARY_PATH));
        let entries = list.iter().filter(|it| !it.is_empty()).flat_map(env::split_paths);
        Ok(Self {
            tree,
            commands: Commands::new(launch)?,
            library_path: entries.flat_map(|it| path::absolute(Path::new(".").join(it))).collect(),
            executables: BTreeSet::new(),
            libc_folders: BTreeSet::new(),
            libraries: 0,
            has_fixed_programs: false,
            modules: BTreeSet::new(),
        })
    }

    /// Returns the code and the data that each of them adds.
    pub fn add_folders(&mut self, paths: &[PathBuf]) -> Result<Vec<Files>, Error> {
        let (others, mut folders) = (mem::take(&mut self.tree.files), Vec::new());
        for path in paths {
            self.tree.add_folder(path)?;
            let mut files = mem::take(&mut self.tree.files);
            folders.push(files.extract_if(.., |name, _| image::is_code(name)).collect::<Files>());
            folders.push(files);
        }
        self.tree.files = others;
        let code = folders.iter().flatten().filter(|(name, _)| image::is_code(name));
        self.modules
            .extend(code.clone().filter(|(name, _)| is_library(name)).map(|(_, it)| it.clone()));
        // A folder may well have plugins that cannot be loaded here, so what they lack is no error.
        let needed = Libraries::of(code.map(|(_, path)| path), &self.library_path)?;
        self.add_libraries(&needed).and(Ok(folders))
    }

    /// Adds files and folders, and returns what the folders add.
    pub fn add_all(&mut self, paths: Vec<PathBuf>) -> Result<Vec<Files>, Error> {
        let (folders, files): (Vec<_>, Vec<_>) = paths.into_iter().partition(|path| path.is_dir());
        for path in &files {
            self.tree.add(path)?;
        }
        self.add_libraries_of(&files)?;
        self.add_folders(&folders)
    }

    /// Adds what the compiled modules among `files` need.
    pub fn add_libraries_of(&mut self, files: &[PathBuf]) -> Result<(), Error> {
        let code = files.iter().filter(|path| path.extension().is_some_and(|it| it == "so"));
        let real = Vec::from_iter(code.flat_map(fs::canonicalize));
        self.modules.extend(real.clone());
        self.add_libraries(&Libraries::of(&real, &self.library_path)?)
    }

    /// Adds what the modules find only through the search path of a command that loads them.
    pub fn add_inherited_libraries(&mut self) -> Result<(), Error> {
        let lists = self.executables.iter().filter_map(|it| inherited_search_path(it));
        for mut folders in BTreeSet::from_iter(lists) {
            if !folders.iter().all(|it| self.tree.has_all_of(it)) {
                folders.extend(self.library_path.clone());
                self.add_libraries(&Libraries::of(&self.modules, &folders)?)?;
            }
        }
        Ok(())
    }

    /// Returns the ELF file that it begins in.
    pub fn add_command(&mut self, path: &Path, depth: usize) -> Result<PathBuf, Error> {
        self.commands.used.extend(path.parent().map(Path::to_owned));
        self.add_executable(path, depth)
    }

    /// A word may be a command's name only by chance, so one that cannot be shipped is no error.
    pub fn add_commands_in(&mut self, text: &str) {
        for word in commands::words(text) {
            if let Ok(path) = self.commands.search(word.as_ref())
                && !self.executables.contains(&path)
            {
                _ = self.add_command(&path, 0);
            }
        }
    }

    /// Whether a program is at fixed addresses must be known when the job is admitted. That costs a job of one thread little,
    /// so it is taken for granted if its `program` may execute others. For any other job, the words of its script decide.
    pub fn allow_for_children(&mut self, launch: &Launch, program: &Path) {
        if self.has_fixed_programs || !may_execute_others(program) {
            return;
        }
        let files =
            launch.args.iter().map(Path::new).chain(self.executables.iter().map(|it| &**it));
        let scripts = files.filter(|it| {
            it.metadata().is_ok_and(|it| it.is_file() && it.len() <= LONGEST_SCRIPT_BYTES)
        });
        let text = Vec::from_iter(scripts.flat_map(fs::read_to_string).chain(launch.args.clone()))
            .join("\n");
        self.has_fixed_programs = launch.ranks == 1
            || commands::words(&text).into_iter().any(|word| {
                let found = self.commands.on_path(word.as_ref());
                found.is_some_and(|it| Executable::read(&it).is_ok_and(|it| it.is_fixed()))
            });
    }

    /// As [`Self::add_command`], but it does not join the job's `PATH`.
    pub fn add_executable(&mut self, path: &Path, depth: usize) -> Result<PathBuf, Error> {
        let refuse = |why: &str| Error::Invalid(format!("cannot run {}: {why}", path.display()));
        let kind = Executable::read(path)?;
        let real = self.tree.add(path)?;
        self.executables.insert(path.into());
        self.has_fixed_programs |= kind.is_fixed();
        match kind {
            Executable::Static { .. } => Ok(real),
            Executable::Dynamic { loader, .. } => {
                let needed = Libraries::of([&real], &self.library_path)?;
                if let Some(name) = needed.missing.first() {
                    return Err(refuse(&format!(
                        "it needs {name}, which is not found here; install it, or set {LIBRARY_PATH}"
                    )));
                }
                if let Some(loader) = loader {
                    let added = self.tree.add(&absolute(&loader)?);
                    added.map_err(|error| refuse(&format!("its loader is missing: {error}")))?;
                }
                self.add_libraries(&needed)?;
                search_path(&real).iter().for_each(|it| self.tree.list(it));
                self.libraries = self.libraries.max(needed.found.len());
                Ok(real)
            }
            Executable::Script { .. } if depth == MOST_NESTED_SCRIPTS => {
                Err(refuse("too many scripts name one another as their interpreters"))
            }
            Executable::Script { interpreter, argument } => {
                if !interpreter.is_absolute() || !interpreter.is_file() {
                    return Err(refuse(&format!(
                        "its interpreter {interpreter:?} is not the absolute path of a file"
                    )));
                }
                let program = self.add_executable(&interpreter, depth + 1)?;
                let words = argument.iter().flat_map(|it| it.split_whitespace());
                let mut names = words.filter(|it| !it.starts_with('-') && !it.contains('='));
                let name = names.next().filter(|_| interpreter.ends_with("env")).map(Path::new);
                if let Some(name) = name {
                    let command = self.commands.search(name)?;
                    self.add_command(&command, depth + 1)?;
                }
                // Its user cannot be expected to know that an installed command, such as zcat, runs others.
                let is_installed = path.parent().is_some_and(|it| it.ends_with("bin"));
                if commands::is_shell(name.unwrap_or(&interpreter)) && is_installed {
                    self.add_commands_in(&String::from_utf8_lossy(
                        &fs::read(path).map_err(Error::file(path))?,
                    ));
                }
                Ok(program)
            }
            Executable::Other => Err(refuse(
                "it is neither a script that begins with `#!` nor a whole ELF file for x86-64",
            )),
        }
    }

    fn add_libraries(&mut self, needed: &Libraries) -> Result<(), Error> {
        let mut extras = Vec::new();
        for path in &needed.found {
            self.tree.add(&absolute(path)?)?;
            let (Some(folder), Some(name)) = (path.parent(), path.file_name()) else { continue };
            // The job may see another level of processor than this machine's.
            let folder = folder
                .parent()
                .filter(|it| it.ends_with(VARIANTS))
                .and_then(Path::parent)
                .unwrap_or(folder);
            extras.extend(
                contents(&folder.join(VARIANTS)).chain([folder.into()]).map(|it| it.join(name)),
            );
            if name == LIBC && self.libc_folders.insert(folder.into()) {
                // glibc loads its unwinder only once a pthread exits or is cancelled.
                let folders = self.library_path.iter().map(PathBuf::as_path).chain([folder]);
                extras.extend(
                    folders.map(|it| it.join("libgcc_s.so.1")).chain([LOADER_CACHE.into()]),
                );
            }
        }
        for path in extras.iter().flat_map(path::absolute) {
            match path.is_file() {
                true => _ = self.tree.add(&path)?,
                false => _ = self.tree.probe(&path),
            }
        }
        Ok(())
    }
}

fn is_library(name: &str) -> bool {
    name.ends_with(".so") || name.contains(".so.")
}
