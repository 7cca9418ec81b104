//! Builds programs, makes input files, and finds both by the names that a scenario uses.

use super::native;
use crate::{interrupt, places};
use anyhow::{Context, Result, ensure};
use std::{
    env, fs,
    os::unix::fs::symlink,
    path::{Path, PathBuf},
    process::Command,
};
use tempfile::TempDir;

pub struct Workshop {
    /// The scenario's folder.
    home: PathBuf,
    /// Prepared files lie here, and native runs happen here.
    scratch: TempDir,
    built: Vec<PathBuf>,
    seed: u64,
}

/// Builds a cargo package, or an MPI program in one C file, and returns the executables.
pub fn build(source: &Path) -> Result<Vec<PathBuf>> {
    eprintln!("building {}", source.display());
    if source.extension().is_none_or(|it| it != "c") {
        return tidewater_local::build::cargo(source, &["--quiet"]);
    }
    let program = places::results()?.join(source.file_stem().context("it has no name")?);
    let mut compiler = Command::new(places::tidewater()?);
    let status =
        compiler.args(["mpicc", "-O2"]).arg(source).args(["-lm", "-o"]).arg(&program).status()?;
    ensure!(status.success(), "cannot compile {}; the reasons are above", source.display());
    Ok(vec![program])
}

impl Workshop {
    pub fn new(home: &Path, packages: &[PathBuf], seed: u64) -> Result<Self> {
        let mut built = Vec::new();
        match places::packed() {
            Some(folder) => {
                for program in fs::read_dir(folder.join(places::PACKED_PROGRAMS))? {
                    built.push(program?.path());
                }
            }
            None => {
                for package in packages {
                    built.extend(build(&home.join(package))?);
                }
            }
        }
        Ok(Self { home: home.into(), scratch: places::scratch()?, built, seed })
    }

    pub fn buckets(&self) -> PathBuf {
        self.scratch.path().join("s3")
    }

    /// Runs a command line whose first word is a program.
    pub fn prepare(&self, command: &str) -> Result<()> {
        let words = self.words(command, &[])?;
        let (program, args) = words.split_first().context("a `prepare` command is empty")?;
        native::run(&self.find(program.as_ref())?, args, self.scratch.path(), 1).map(drop)
    }

    /// Runs a program natively, with its inputs under their base names as on the cluster.
    pub fn run(
        &self,
        program: &Path,
        args: &[String],
        inputs: &[PathBuf],
        copies: usize,
    ) -> Result<native::Native> {
        interrupt::check()?;
        let folder = TempDir::new_in(self.scratch.path())?;
        for input in inputs {
            symlink(input, folder.path().join(input.file_name().context("an input has no name")?))?;
        }
        native::run(program, args, folder.path(), copies)
    }

    /// Looks among what was built, then what was prepared, beside the scenario, and here.
    pub fn find(&self, name: &Path) -> Result<PathBuf> {
        let built = self.built.iter().find(|path| path.file_name() == Some(name.as_os_str()));
        let folders =
            [self.scratch.path(), &self.home, &env::current_dir()?].map(|it| it.join(name));
        built.or(folders.iter().find(|path| path.exists())).cloned().with_context(|| {
            format!("cannot find `{}` in {} or here", name.display(), self.home.display())
        })
    }

    /// Splits a line as a shell would, after filling in `{seed}` and these other blanks.
    pub fn words(&self, line: &str, blanks: &[(&str, String)]) -> Result<Vec<String>> {
        let mut line = line.replace("{seed}", &self.seed.to_string());
        for (name, value) in blanks {
            line = line.replace(&format!("{{{name}}}"), value);
        }
        shlex::split(&line).with_context(|| format!("a quote is not closed in `{line}`"))
    }
}
