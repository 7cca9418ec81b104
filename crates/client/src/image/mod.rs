//! Works out which of this machine's files a job needs in its [image](tidewater_model::image).

mod executable;
mod libraries;
pub mod python;
mod tree;

use crate::{Error, Launch};
use executable::Executable;
use libraries::Libraries;
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::fs::PermissionsExt;
use std::path::{self, Path, PathBuf};
use std::{env, fs, mem};
use tidewater_model::image::{self, MOST_NESTED_SCRIPTS, Manifest};
use tree::{Tree, text};

const LIBRARY_PATH: &str = "LD_LIBRARY_PATH";
/// The loader's list of where libraries are.
const LOADER_CACHE: &str = "/etc/ld.so.cache";

/// Paths on this machine, by the names of the inputs that they become.
pub type Files = BTreeMap<String, PathBuf>;

pub struct Image {
    pub manifest: Manifest,
    /// The code of each `--image` folder, and its data. They do not depend on the job's program.
    pub folders: Vec<Files>,
    pub others: Files,
    /// A command or an interpreter is linked at fixed addresses.
    pub has_fixed_programs: bool,
    /// The job's variables, with its search paths.
    pub env: Vec<(String, String)>,
}

/// The ELF file that the job begins in, and its image. A static PIE that is alone needs none.
pub fn gather(launch: &Launch) -> Result<(PathBuf, Option<Image>), Error> {
    let mut builder = Builder::new(launch)?;
    let command = builder.find(&launch.program)?;
    let is_alone = launch.with.is_empty() && launch.images.is_empty();
    // The cluster says what is wrong with a file that is no program.
    if is_alone
        && matches!(
            Executable::read(&command)?,
            Executable::Static { is_fixed: false } | Executable::Other
        )
    {
        return Ok((command, None));
    }
    let images = launch.images.iter().map(|folder| absolute(folder));
    let mut folders = builder.add_folders(&images.collect::<Result<Vec<_>, _>>()?)?;

    let command = absolute(&command)?;
    let mut libraries = 0;
    for name in &launch.with {
        let path = absolute(&builder.find(name)?)?;
        libraries = libraries.max(builder.add_command(&path, 0)?.1);
    }
    let (program, own_libraries) = builder.add_command(&command, 0)?;
    let (packages, modules): (Vec<_>, _) =
        python::modules(&builder.executables, launch)?.into_iter().partition(|path| path.is_dir());
    folders.extend(builder.add_folders(&packages)?);
    builder.add_modules(&modules)?;
    let has_fixed_programs = builder.has_fixed_programs;
    // Each thread would deliver its own compiled copies of the modules that are inputs.
    let defaults = (!packages.is_empty()).then(|| ("PYTHONDONTWRITEBYTECODE".into(), "1".into()));
    let env = builder.env(&Vec::from_iter(defaults.into_iter().chain(launch.env.clone())))?;
    let Tree { mut manifest, files: others } = builder.tree;
    manifest.command = text(&command)?.into();
    let is_by_name = is_bare(&launch.program);
    manifest.first_argument = text(if is_by_name { &launch.program } else { &command })?.into();
    manifest.libraries = libraries.max(own_libraries) as u32;
    Ok((program, Some(Image { manifest, folders, others, has_fixed_programs, env })))
}

struct Builder {
    tree: Tree,
    /// Where commands and libraries are looked for on this machine.
    path: Vec<PathBuf>,
    library_path: Vec<PathBuf>,
    /// What the job's `PATH` must have.
    command_folders: Vec<PathBuf>,
    library_folders: BTreeSet<PathBuf>,
    /// The commands and their interpreters, as they were named.
    executables: BTreeSet<PathBuf>,
    has_fixed_programs: bool,
}

impl Builder {
    fn new(launch: &Launch) -> Result<Self, Error> {
        let bins = launch.images.iter().map(|folder| absolute(&folder.join("bin")));
        let command_folders = bins.collect::<Result<Vec<_>, _>>()?;
        let mut path = command_folders.clone();
        path.extend(env::var_os("PATH").iter().flat_map(env::split_paths));
        let given = launch.env.iter().find(|(name, _)| name == LIBRARY_PATH);
        let list = given.map(|(_, value)| value.into()).or_else(|| env::var_os(LIBRARY_PATH));
        let library_path =
            list.iter().flat_map(env::split_paths).flat_map(path::absolute).collect();
        let (tree, library_folders, executables, has_fixed_programs) = Default::default();
        Ok(Self {
            tree,
            path,
            library_path,
            command_folders,
            library_folders,
            executables,
            has_fixed_programs,
        })
    }

    /// Returns the code and the data that each of them adds.
    fn add_folders(&mut self, paths: &[PathBuf]) -> Result<Vec<Files>, Error> {
        let (others, mut folders) = (mem::take(&mut self.tree.files), Vec::new());
        for path in paths {
            self.tree.add_folder(path)?;
            let mut files = mem::take(&mut self.tree.files);
            folders.push(files.extract_if(.., |name, _| image::is_code(name)).collect::<Files>());
            folders.push(files);
        }
        self.tree.files = others;
        let code = folders.iter().flatten().filter(|(name, _)| image::is_code(name));
        // A folder may well have plugins that cannot be loaded here, so what they lack is no error.
        let needed = Libraries::of(code.map(|(_, path)| path), &self.library_path)?;
        self.add_libraries(&needed).and(Ok(folders))
    }

    fn add_modules(&mut self, paths: &[PathBuf]) -> Result<(), Error> {
        let real = paths.iter().map(|path| self.tree.add(path)).collect::<Result<Vec<_>, _>>()?;
        let code = real.iter().filter(|path| path.extension().is_some_and(|it| it == "so"));
        self.add_libraries(&Libraries::of(code, &self.library_path)?)
    }

    /// A bare name is a file in the current folder, or else a command on the path.
    fn find(&self, name: &Path) -> Result<PathBuf, Error> {
        if is_bare(name) && !name.is_file() { self.search(name) } else { Ok(name.into()) }
    }

    fn search(&self, name: &Path) -> Result<PathBuf, Error> {
        let can_run = |it: fs::Metadata| it.is_file() && it.permissions().mode() & 0o111 != 0;
        let mut places = self.path.iter().map(|folder| folder.join(name));
        places.find(|path| path.metadata().is_ok_and(can_run)).ok_or_else(|| {
            Error::Invalid(format!("{}: no such file here, nor a command on PATH", name.display()))
        })
    }

    fn add_command(&mut self, path: &Path, depth: usize) -> Result<(PathBuf, usize), Error> {
        self.command_folders.extend(path.parent().map(Path::to_owned));
        self.add_executable(path, depth)
    }

    /// Returns the ELF file that it begins in, and how many libraries it loads.
    fn add_executable(&mut self, path: &Path, depth: usize) -> Result<(PathBuf, usize), Error> {
        let refuse = |why: &str| Error::Invalid(format!("cannot run {}: {why}", path.display()));
        let kind = Executable::read(path)?;
        let real = self.tree.add(path)?;
        self.executables.insert(path.into());
        self.has_fixed_programs |= kind.is_fixed();
        match kind {
            Executable::Static { .. } => Ok((real, 0)),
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
                Ok((real, needed.found.len()))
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
                let (program, mut libraries) = self.add_executable(&interpreter, depth + 1)?;
                let words = argument.iter().flat_map(|it| it.split_whitespace());
                let mut commands = words.filter(|it| !it.starts_with('-') && !it.contains('='));
                if let Some(name) = commands.next().filter(|_| interpreter.ends_with("env")) {
                    let command = absolute(&self.search(name.as_ref())?)?;
                    libraries = libraries.max(self.add_command(&command, depth + 1)?.1);
                }
                Ok((program, libraries))
            }
            Executable::Other => Err(refuse(
                "it is neither a script that begins with `#!` nor a whole ELF file for x86-64",
            )),
        }
    }

    fn add_libraries(&mut self, needed: &Libraries) -> Result<(), Error> {
        // glibc loads its unwinder only once a pthread exits or is cancelled.
        let libcs = needed.found.iter().filter(|path| path.ends_with("libc.so.6"));
        let extras = libcs.flat_map(|it| [it.with_file_name("libgcc_s.so.1"), LOADER_CACHE.into()]);
        for path in needed.found.iter().cloned().chain(extras.filter(|path| path.is_file())) {
            self.tree.add(&absolute(&path)?)?;
            self.library_folders.extend(path.ancestors().map(Path::to_owned));
        }
        Ok(())
    }

    fn env(&self, given: &[(String, String)]) -> Result<Vec<(String, String)>, Error> {
        let mut env = BTreeMap::from_iter(given.iter().cloned());
        let mut path = Vec::from_iter(env.get("PATH").into_iter().flat_map(|it| it.split(':')));
        for folder in &self.command_folders {
            path.extend(Some(text(folder)?).filter(|it| !path.contains(it)));
        }
        env.insert("PATH".into(), path.join(":"));
        let used = self.library_path.iter().filter(|it| self.library_folders.contains(*it));
        let used = used.map(|folder| text(folder)).collect::<Result<Vec<_>, _>>()?;
        if !used.is_empty() {
            env.entry(LIBRARY_PATH.into()).or_insert(used.join(":"));
        }
        Ok(Vec::from_iter(env))
    }
}

fn is_bare(name: &Path) -> bool {
    !name.as_os_str().as_encoded_bytes().contains(&b'/')
}

fn absolute(path: &Path) -> Result<PathBuf, Error> {
    path::absolute(path).map_err(Error::file(path))
}
