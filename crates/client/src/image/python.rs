//! Asks each Python interpreter of a job what it needs beside its libraries, by having it run `imports.py`.

use super::{Variables, executable::Executable};
use crate::input_files::InputFiles;
use crate::{Error, Launch};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use std::fs::Permissions;
use std::io::{Seek, Write};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};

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
#[derive(Deserialize)]
pub struct Needs {
    pub shipped: Vec<PathBuf>,
    /// The compiled modules that go as inputs.
    pub compiled: Vec<PathBuf>,
    /// The first file of each installed module that does not go.
    pub withheld: Vec<PathBuf>,
    pub variables: Variables,
}

pub fn needs(executables: &BTreeSet<PathBuf>, launch: &Launch) -> Result<Vec<Needs>, Error> {
    let is_script =
        |path: &&PathBuf| matches!(Executable::read(path), Ok(Executable::Script { .. }));
    let (mut sources, mut pythons): (Vec<_>, Vec<_>) = executables.iter().partition(is_script);
    pythons.retain(|it| it.canonicalize().is_ok_and(|real| is_named(&real)));
    if pythons.is_empty() {
        return Ok(Vec::new());
    }
    let inputs = InputFiles::gather(launch, &[], None)?.files;
    sources.extend(inputs.values().filter(|path| path.extension().is_some_and(|it| it == "py")));
    let main = is_named(&launch.program).then(|| main_argument(&launch.args)).flatten();
    let python_path = python_path(&launch.env);
    let question = Question {
        script: main.map(Path::new).filter(|it| it.exists()),
        sources,
        stdin: launch.stdin_name().filter(|_| main == Some("-")).and_then(|it| inputs.get(it)),
        arguments: &launch.args,
        python_path: &python_path,
    };
    let bad = |error| Error::Invalid(format!("cannot ask Python what it imports: {error}"));
    let question = serde_json::to_vec(&question).map_err(bad)?;
    let images = Vec::from_iter(launch.images.iter().flat_map(|it| it.canonicalize()));
    let mut all = Vec::new();
    for python in pythons {
        let stdin = tempfile::tempfile()
            .and_then(|mut file| file.write_all(&question).and(file.rewind()).and(Ok(file)));
        let mut command = Command::new(python);
        command.envs(launch.env.iter().filter(|(name, _)| name.starts_with("PYTHON")).cloned());
        match ask(
            command.stdin(stdin.map_err(Error::file(&std::env::temp_dir()))?),
            &python_path,
            include_str!("imports.py"),
        ) {
            Ok(answer) => all.push(serde_json::from_str(&answer).map_err(bad)?),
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
