//! Finds what a Python interpreter needs beside its libraries: the standard library, the script, and what that imports.
//!
//! Imports are read from the source, and none of it is run. A machine may have gigabytes of installed
//! packages, so only those that are imported go, each of them whole.

use crate::{Error, Launch};
use std::collections::BTreeSet;
use std::fs;
use std::path::{Component, Path, PathBuf};

/// No import of a package reaches these parts of it, and they import much else.
const UNIMPORTED: [&str; 6] = ["conftest.py", "distutils", "setup.py", "test", "testing", "tests"];
/// A longer file is data or a binary.
const LONGEST_SOURCE_BYTES: u64 = 4 << 20;

type Names = BTreeSet<String>;

/// The files and folders that the image needs, if any of its `executables` is Python.
pub fn modules(
    executables: &BTreeSet<PathBuf>,
    launch: &Launch,
) -> Result<BTreeSet<PathBuf>, Error> {
    let images = Vec::from_iter(launch.images.iter().flat_map(fs::canonicalize));
    let is_missing = |path: &PathBuf| !images.iter().any(|image| path.starts_with(image));
    let mut installations =
        Vec::from_iter(executables.iter().filter_map(|it| Installation::of(it)));
    installations.retain(|it| it.essentials.iter().chain(&it.sites).any(is_missing));
    if installations.is_empty() {
        return Ok(BTreeSet::new());
    }
    let (mut names, mut paths) = (named_in_arguments(launch), BTreeSet::new());
    let script = script(launch).filter(|path| path.is_absolute());
    for path in executables.iter().chain(&script) {
        paths.extend(with_neighbours(path));
    }
    let inputs = launch.input_files()?;
    for path in paths.iter().chain(inputs.values().filter(|path| is_source(path))) {
        names.extend(mentions(&read(path)));
    }
    for installation in installations {
        paths.extend(installation.packages(names.clone()));
        paths.extend(installation.essentials);
    }
    paths.retain(is_missing);
    Ok(paths)
}

/// The script that the job gives to Python by a relative path, with the modules beside it, unless they are inputs.
pub fn missing_inputs(launch: &Launch) -> Result<Vec<PathBuf>, Error> {
    let is_plain = |part: Component| matches!(part, Component::CurDir | Component::Normal(_));
    let Some(script) = script(launch).filter(|path| path.components().all(is_plain)) else {
        return Ok(Vec::new());
    };
    // An input in a subfolder gives up its base name, or `old/run.py` would be run for `run.py`.
    let is_nested = |path: &Path| {
        path.components().all(is_plain) && path.iter().filter(|part| *part != ".").count() > 1
    };
    let local = launch.inputs.iter().filter(|path| !is_nested(path));
    let local = local.map(|path| crate::launch::base_name(path));
    let mut taken = local.collect::<Result<Names, _>>()?;
    let remote =
        launch.remote_inputs.iter().filter_map(|it| Path::new(it.path()).file_name()?.to_str());
    taken.extend(remote.map(String::from));
    let from_here = |path: &Path| Path::new(".").join(path);
    let is_taken = |path: &PathBuf| {
        path.iter().any(|part| taken.iter().any(|name| part == name.as_str()))
            || launch.inputs.iter().any(|input| from_here(path).starts_with(from_here(input)))
    };
    Ok(with_neighbours(&script).into_iter().filter(|path| !is_taken(path)).collect())
}

/// The file that the job's command runs, if that is Python.
fn script(launch: &Launch) -> Option<PathBuf> {
    launch.program.file_name()?.to_str()?.strip_prefix("python")?;
    let mut args = launch.args.iter();
    loop {
        match args.next()?.as_str() {
            "-W" | "-X" => _ = args.next(),
            arg if !arg.starts_with('-') => {
                return Some(arg.into()).filter(|it: &PathBuf| it.is_file());
            }
            arg if arg.starts_with("-W") || arg.starts_with("-X") => {}
            arg if arg == "-" || arg.contains(['c', 'm']) => return None,
            _ => {}
        }
    }
}

fn named_in_arguments(launch: &Launch) -> Names {
    let line = launch.args.join(" ");
    let run_as_main = line.split("-m ").skip(1).filter_map(|rest| words(rest).next());
    run_as_main.map(String::from).chain(mentions(&line)).collect()
}

/// A script, and the modules and packages in its folder that it leads to.
fn with_neighbours(script: &Path) -> BTreeSet<PathBuf> {
    let (mut found, mut unread) = (BTreeSet::new(), vec![script.to_owned()]);
    while let Some(path) = unread.pop() {
        if found.insert(path.clone()) {
            for name in sources(&path).iter().flat_map(|it| mentions(&read(it))).collect::<Names>()
            {
                let package = script.with_file_name(name);
                unread.extend(Some(package.with_extension("py")).filter(|it| it.is_file()));
                // A package needs no `__init__.py`.
                unread.extend(Some(package).filter(|it| it.is_dir() && !sources(it).is_empty()));
            }
        }
    }
    found
}

struct Installation {
    /// The standard library, and the file that marks a virtual environment.
    essentials: Vec<PathBuf>,
    /// Where packages are installed.
    sites: Vec<PathBuf>,
}

impl Installation {
    fn of(executable: &Path) -> Option<Self> {
        let real = executable.canonicalize().ok()?;
        let (version, prefix) = (real.file_name()?, real.ancestors().nth(2)?);
        let library =
            Some(prefix.join("lib").join(version)).filter(|it| it.join("os.py").is_file())?;
        let mut sites = vec![
            library.join("site-packages"),
            prefix.join("lib/python3/dist-packages"),
            prefix.join("local/lib").join(version).join("dist-packages"),
        ];
        let (mut essentials, environment) = (vec![library], executable.ancestors().nth(2)?);
        let settings = environment.join("pyvenv.cfg");
        if let Ok(text) = fs::read_to_string(&settings) {
            sites.retain(|_| text.contains("include-system-site-packages = true"));
            sites.push(environment.join("lib").join(version).join("site-packages"));
            essentials.push(settings);
        }
        Some(Self { essentials, sites })
    }

    /// The packages of these names and those that they import, each with its metadata.
    fn packages(&self, mut names: Names) -> Vec<PathBuf> {
        let mut installed = Vec::from_iter(self.sites.iter().flat_map(|site| contents(site)));
        // These run at every start, and may need what is not shipped.
        installed.retain(|path| path.extension().is_none_or(|it| it != "pth"));
        let mut found = Vec::new();
        while let Some(name) = names.pop_first() {
            let is_named = |path: &mut PathBuf| {
                let file_name = path.file_name().unwrap_or_default().to_string_lossy();
                words(&file_name).next().is_some_and(|it| it.eq_ignore_ascii_case(&name))
            };
            for path in installed.extract_if(.., is_named) {
                names.extend(sources(&path).iter().flat_map(|it| eager_imports(&read(it))));
                found.push(path);
            }
        }
        found
    }
}

fn contents(folder: &Path) -> impl Iterator<Item = PathBuf> + use<> {
    fs::read_dir(folder).into_iter().flatten().flatten().map(|entry| entry.path())
}

fn is_source(path: &Path) -> bool {
    path.extension().is_some_and(|it| it == "py")
}

/// The file itself, or a package's modules.
fn sources(path: &Path) -> Vec<PathBuf> {
    if !path.is_dir() {
        return vec![path.into()];
    }
    let inner = contents(path).filter(|it| !UNIMPORTED.iter().any(|name| it.ends_with(name)));
    let inner = inner.filter(|it| !it.is_symlink() && (is_source(it) || it.is_dir()));
    inner.flat_map(|it| sources(&it)).collect()
}

/// Empty unless the file is text. One that cannot be read is reported when it is shipped.
fn read(path: &Path) -> String {
    let is_short = path.metadata().is_ok_and(|it| it.is_file() && it.len() <= LONGEST_SOURCE_BYTES);
    let bytes = is_short.then(|| fs::read(path).ok()).flatten().filter(|it| !it.contains(&0));
    String::from_utf8_lossy(&bytes.unwrap_or_default()).into()
}

fn words(text: &str) -> impl Iterator<Item = &str> {
    text.split(|it: char| !it.is_alphanumeric() && it != '_').filter(|word| !word.is_empty())
}

/// The top-level modules that a statement imports.
fn imported_by(statement: &str) -> impl Iterator<Item = String> {
    let (list, most) = match statement.trim_start().split_once(' ') {
        Some(("import", list)) => (list, usize::MAX),
        Some(("from", rest)) if !rest.starts_with('.') && rest.contains(" import") => (rest, 1),
        _ => ("", 0),
    };
    list.split(',').take(most).filter_map(|item| Some(words(item).next()?.into()))
}

/// All that the user's own text may import, even from within a function or a shell's quotes.
fn mentions(text: &str) -> Names {
    let text = text.replace('\r', "").replace("\\\n", " ");
    let statements = text.split(['\n', ';', ':', '"', '\'', '\u{feff}']);
    statements.flat_map(|it| imported_by(it.rsplit("-c ").next().unwrap_or(it))).collect()
}

/// What an installed module imports as it is loaded.
fn eager_imports(text: &str) -> Names {
    let mut is_run = true;
    let lines = text.split("\"\"\"").step_by(2).flat_map(str::lines).filter(|line| {
        if line.starts_with(char::is_alphabetic) {
            let defers = |it| ["def", "class", "TYPE_CHECKING", "__main__"].contains(&it);
            is_run = !words(line).any(defers);
        }
        is_run
    });
    lines.flat_map(imported_by).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_package_brings_only_what_it_imports_as_it_is_loaded() {
        let text = "import a.x as y, b\nfrom c.x import y, z\nfrom .x import y\n\"\"\"\nimport d\n\"\"\"\n\
                    try:\n    import e\nexcept E: pass\ndef f():\n    import g\n";
        assert_eq!(Vec::from_iter(eager_imports(text)), ["a", "b", "c", "e"]);
        assert_eq!(Vec::from_iter(mentions(text)), ["a", "b", "c", "d", "e", "g"]);
    }

    #[test]
    fn imports_are_found_in_arguments() {
        let named = |args: &[&str]| {
            let args = args.iter().map(|&it| it.into()).collect();
            Vec::from_iter(named_in_arguments(&Launch { args, ..Launch::new("") }))
        };
        assert_eq!(named(&["-c", "import a; from b import x"]), ["a", "b"]);
        assert_eq!(named(&["-c", "python3 -c 'import a' | python3 -m b.x"]), ["a", "b"]);
    }
}
