//! Works out which of this machine's files a job needs in its [image](tidewater_model::image).

mod builder;
mod commands;
mod executable;
mod libraries;
mod locales;
mod python;
mod tree;

use crate::input_names::{JOB_FOLDER, join};
use crate::{Error, Launch};
use builder::Builder;
use executable::Executable;
use std::collections::BTreeMap;
use std::fs;
use std::path::{self, Path, PathBuf};
use tidewater_model::image::Manifest;
use tree::Tree;
pub use tree::text;

const LIBRARY_PATH: &str = "LD_LIBRARY_PATH";
/// What `system` and `popen` execute.
const SHELL: &str = "/bin/sh";
/// What a job writes in these is not usually delivered.
const SCRATCH_FOLDERS: [&str; 2] = ["/tmp", "/dev/shm"];
/// Such a script may be given to its interpreter, and have no `#!`.
const SCRIPT_EXTENSIONS: [&str; 9] = ["R", "bash", "jl", "js", "lua", "pl", "py", "rb", "sh"];

type Variables = BTreeMap<String, String>;
/// Paths on this machine, by the names of the inputs that they become.
pub type Files = BTreeMap<String, PathBuf>;

pub struct Image {
    pub manifest: Manifest,
    /// The code of each `--image` folder, and its data. They do not depend on the job's program.
    pub folders: Vec<Files>,
    pub others: Files,
    /// Scripts, modules and libraries that the job opens by relative paths, and so needs as inputs.
    pub inputs: Vec<PathBuf>,
    /// A command or an interpreter is linked at fixed addresses.
    pub has_fixed_programs: bool,
    /// The job's variables, with its search paths.
    pub env: Vec<(String, String)>,
}

/// The ELF file that the job begins in, and its image. A static PIE that is alone needs none.
pub fn gather(launch: &Launch) -> Result<(PathBuf, Option<Image>), Error> {
    let mut builder = Builder::new(launch)?;
    let command = builder.commands.find(&launch.program)?;
    let mut env = Variables::from_iter(launch.env.clone());
    let mut data = locales::named_by(&env);
    let has_input_in_scratch =
        launch.inputs.iter().any(|it| is_in_scratch(&join(JOB_FOLDER, it)) && it.is_file());
    let is_alone = !has_input_in_scratch
        && launch.with.is_empty()
        && launch.images.is_empty()
        && data.is_empty()
        && launch.withheld.is_empty()
        && !launch.find_commands;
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
    for name in &launch.with {
        let path = absolute(&builder.commands.find(name)?)?;
        builder.add_command(&path, 0)?;
    }
    let program = builder.add_command(&command, 0)?;
    if launch.find_commands {
        builder.add_commands_in(&launch.args.join("\n"));
    }
    if !builder.libc_folders.is_empty() && Path::new(SHELL).is_file() {
        builder.add_executable(SHELL.as_ref(), 0)?;
    }
    if locales::need_converters(&env) || builder.executables.iter().any(|it| it.ends_with("iconv"))
    {
        data.extend(
            builder.libc_folders.iter().map(|it| it.join("gconv")).filter(|it| it.is_dir()),
        );
    }

    let mut withheld = builder.plugins();
    for needs in python::needs(&builder.executables, launch)? {
        let (relative, absolute): (Vec<_>, Vec<_>) =
            needs.shipped.into_iter().partition(|it| it.is_relative());
        builder.add_libraries_of(&needs.compiled)?;
        builder.inputs.extend(relative);
        data.extend(absolute);
        withheld.extend(needs.withheld);
        env = needs.variables.into_iter().chain(env).collect();
    }
    folders.extend(builder.add_all(data)?);
    builder.add_inherited_libraries()?;
    if launch.find_commands {
        let all = builder.commands.all();
        builder.commands.used.extend(all.iter().filter_map(|it| Some(it.parent()?.to_owned())));
        withheld.extend(all);
    }
    withheld.iter().try_for_each(|path| builder.tree.withhold(path))?;

    let Builder {
        mut tree, commands, mut library_path, inputs, libraries, has_fixed_programs, ..
    } = builder;
    for link in contents("/".as_ref()).filter(|it| it.is_symlink()) {
        tree.connect(&link);
    }
    for path in &launch.withheld {
        tree.withhold_input(path, &join(JOB_FOLDER, path));
    }
    library_path.retain(|folder| tree.connect(folder));
    extend_list(&mut env, LIBRARY_PATH, &library_path)?;
    extend_list(&mut env, "PATH", &commands.jobs_path())?;
    let Tree { mut manifest, files: others } = tree;
    manifest.command = text(&command)?.into();
    let is_by_name = commands::is_bare(&launch.program);
    manifest.first_argument = text(if is_by_name { &launch.program } else { &command })?.into();
    manifest.delivers_scratch =
        has_input_in_scratch || others.values().any(|it| is_in_scratch(it) && is_script(it));
    manifest.libraries = libraries as u32;
    let (inputs, env) = (Vec::from_iter(inputs), Vec::from_iter(env));
    Ok((program, Some(Image { manifest, folders, others, inputs, has_fixed_programs, env })))
}

fn is_in_scratch(path: &Path) -> bool {
    SCRATCH_FOLDERS.iter().any(|it| path.parent() == Some(it.as_ref()))
}

fn is_script(path: &Path) -> bool {
    path.extension().is_some_and(|it| SCRIPT_EXTENSIONS.iter().any(|known| it == *known))
        || matches!(Executable::read(path), Ok(Executable::Script { .. }))
}

/// Appends the folders that a search path lacks.
fn extend_list(env: &mut Variables, name: &str, folders: &[PathBuf]) -> Result<(), Error> {
    for folder in folders {
        let folder = text(folder)?;
        let list = env.entry(name.into()).or_insert_with(|| folder.into());
        if !list.split(':').any(|it| it == folder) {
            list.extend([":", folder]);
        }
    }
    Ok(())
}

/// Nothing, if it cannot be listed.
fn contents(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn absolute(path: &Path) -> Result<PathBuf, Error> {
    path::absolute(path).map_err(Error::file(path))
}
