//! Asks each Python interpreter of a job what it needs beside its libraries, by having it run `imports.py`.

use super::{contents, executable::Executable};
use crate::cache::{Sources, remembered};
use crate::{Error, Launch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::Permissions;
use std::io::{Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

const SEARCH: &str = include_str!("imports.py");

#[derive(Serialize)]
struct Question<'a> {
    /// The file that the job's command gives to Python.
    script: Option<&'a Path>,
    /// Scripts of any language, and Python's sources among the inputs. These are shipped already.
    sources: Vec<&'a PathBuf>,
    stdin: Option<&'a PathBuf>,
    arguments: &'a [String],
    /// The job's `PYTHONPATH`.
    python_path: &'a str,
}

/// A path is relative if the job will open it so.
#[derive(Serialize, Deserialize)]
pub struct Needs {
    pub shipped: Vec<PathBuf>,
    /// The folders in which it looks for modules, and the files that it reads as it starts.
    pub probed: Vec<PathBuf>,
}

pub fn needs(executables: &BTreeSet<PathBuf>, launch: &Launch) -> Result<Vec<Needs>, Error> {
    let is_script =
        |path: &&PathBuf| matches!(Executable::read(path), Ok(Executable::Script { .. }));
    let (mut sources, mut pythons): (Vec<_>, Vec<_>) = executables.iter().partition(is_script);
    pythons.retain(|it| it.canonicalize().is_ok_and(|real| is_named(&real)));
    if pythons.is_empty() {
        return Ok(Vec::new());
    }
    let inputs = Vec::from_iter(launch.inputs.iter().flat_map(|it| sources_in(it)));
    sources.extend(&inputs);
    let main = is_named(&launch.program).then(|| main_argument(&launch.args)).flatten();
    let python_path = python_path(&launch.env);
    let question = Question {
        script: main.map(Path::new).filter(|it| it.exists()),
        sources,
        stdin: launch.inputs.iter().find(|it| main == Some("-") && launch.is_stdin(it)),
        arguments: &launch.args,
        python_path: &python_path,
    };
    let bad = |error| Error::Invalid(format!("cannot ask Python what it imports: {error}"));
    let own = question.sources.iter().map(|it| it.as_path()).chain(question.script);
    let own = Vec::from_iter(own.chain(question.stdin.map(PathBuf::as_path)));
    let question = serde_json::to_vec(&question).map_err(bad)?;
    let variables = std::env::vars_os()
        .map(|(name, value)| (name.to_string_lossy().into(), value.to_string_lossy().into()));
    let variables = variables.chain(launch.env.iter().cloned());
    let variables =
        Vec::from_iter(variables.filter(|it| it.0.starts_with("PYTHON") || it.0 == "HOME"));
    let images = Vec::from_iter(launch.images.iter().flat_map(|it| it.canonicalize()));
    let mut all = Vec::new();
    for python in pythons {
        let sources = |needs: &Needs, sources: &mut Sources| {
            own.iter().copied().chain([python.as_path()]).for_each(|it| sources.add_file(it));
            needs.shipped.iter().for_each(|it| add_modules(it, true, sources));
            needs.probed.iter().for_each(|it| add_modules(it, false, sources));
        };
        let work_out = || {
            let stdin = tempfile::tempfile()
                .and_then(|mut file| file.write_all(&question).and(file.rewind()).and(Ok(file)));
            let mut command = Command::new(python);
            command.envs(launch.env.iter().filter(|(name, _)| name.starts_with("PYTHON")).cloned());
            command.stdin(stdin.map_err(Error::file(&std::env::temp_dir()))?);
            serde_json::from_str(&ask(&mut command, &python_path, SEARCH)?).map_err(bad)
        };
        let asked = (SEARCH, python, std::env::current_dir().ok(), &variables, &question);
        match remembered(&asked, sources, work_out) {
            Ok(needs) => all.push(needs),
            // One that is too old to answer can still be shipped whole.
            Err(_)
                if python
                    .canonicalize()
                    .is_ok_and(|real| images.iter().any(|it| real.starts_with(it))) => {}
            Err(error) => return Err(error),
        }
    }
    Ok(all)
}

/// Adds what decides which modules are found in a folder, and if it `is_shipped` what they import. Results that arrive there do not count.
fn add_modules(path: &Path, is_shipped: bool, sources: &mut Sources) {
    const ENDINGS: [&str; 6] = ["py", "so", "pth", "dist-info", "egg-info", "egg-link"];
    let Ok(entries) = path.read_dir() else { return sources.add_file(path) };
    // A package is installed whole, under a new name for its metadata. What the standard library imports is all there.
    let is_installed = is_shipped
        && (path.join("os.py").exists()
            || path.parent().is_some_and(|it| it.ends_with("site-packages")));
    let entries =
        entries.flatten().map(|it| (it.path(), it.file_type().is_ok_and(|it| it.is_dir())));
    for (inner, is_folder) in BTreeSet::from_iter(entries) {
        let is_module = inner.extension().is_some_and(|own| ENDINGS.iter().any(|it| own == *it));
        match (is_folder, is_shipped && !is_installed) {
            _ if inner.ends_with("__pycache__") || !is_folder && !is_module => {}
            (true, true) => add_modules(&inner, true, sources),
            (false, true) => sources.add_file(&inner),
            (_, false) => sources.add_name(&inner),
        }
    }
}

fn sources_in(path: &Path) -> Vec<PathBuf> {
    match path.is_dir() {
        true => contents(path)
            .filter(|it| !it.is_symlink() || !it.is_dir())
            .flat_map(|it| sources_in(&it))
            .collect(),
        false => Vec::from_iter(path.extension().filter(|it| *it == "py").map(|_| path.into())),
    }
}

/// As `python`, `python3.13t` and `pypy3` are.
pub fn is_named(path: &Path) -> bool {
    let name = path.file_name().unwrap_or_default().to_string_lossy();
    let stem = name
        .trim_end_matches(['d', 'm', 't'])
        .trim_end_matches(|it: char| it.is_ascii_digit() || it == '.');
    ["python", "pypy"].contains(&stem)
}

pub fn behind_shim(shim: &Path) -> Result<PathBuf, Error> {
    ask(
        Command::new(shim).stdin(Stdio::null()),
        &python_path(&[]),
        "import sys; print(sys.executable)",
    )
    .map(PathBuf::from)
}

fn python_path(given: &[(String, String)]) -> String {
    let given = given.iter().rfind(|(name, _)| name == "PYTHONPATH").map(|(_, it)| it.clone());
    given.or_else(|| std::env::var("PYTHONPATH").ok()).unwrap_or_default()
}

/// The last line that `code` prints, since what Python runs as it starts may print too.
///
/// The current folder may hold an earlier job's files, so it is kept off the path, where `-c` would put it.
fn ask(python: &mut Command, python_path: &str, code: &str) -> Result<String, Error> {
    let path = PathBuf::from(python.get_program());
    let folder = tempfile::Builder::new().permissions(Permissions::from_mode(0o700)).tempdir();
    let folder = folder.map_err(Error::file(&std::env::temp_dir()))?;
    let script = folder.path().join("tidewater-question.py");
    std::fs::write(&script, code).map_err(Error::file(&script))?;
    let here = std::env::current_dir().ok();
    let is_elsewhere = |it: &&str| it.starts_with('/') && Path::new(it).canonicalize().ok() != here;
    python.env("PYTHONPATH", Vec::from_iter(python_path.split(':').filter(is_elsewhere)).join(":"));
    let output = python.arg("-B").arg(script).output().map_err(Error::file(&path))?;
    let last = |bytes| String::from_utf8_lossy(bytes).lines().last().unwrap_or_default().to_owned();
    match output.status.success() {
        true => Ok(last(&output.stdout)),
        false => Err(Error::Invalid(format!(
            "cannot ask {} what it imports ({}); if it is older than 3.7, give --image its installation",
            path.display(),
            last(&output.stderr)
        ))),
    }
}

/// The script among Python's arguments, or `-` for its standard input. With `-c` or `-m` there is none.
fn main_argument(args: &[String]) -> Option<&str> {
    let mut args = args.iter();
    loop {
        match args.next().map_or("-", String::as_str) {
            "-W" | "-X" => _ = args.next(),
            arg if arg == "-" || !arg.starts_with('-') => return Some(arg),
            arg if arg.starts_with("-W") || arg.starts_with("-X") => {}
            arg if arg.contains(['c', 'm']) => return None,
            _ => {}
        }
    }
}
