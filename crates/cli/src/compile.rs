//! `tidewater mpicc` and its kin, which become the compiler, so that its status is theirs.

use crate::show;
use anyhow::{Context, Result};
use std::{ffi::OsString, os::unix::process::CommandExt, path::Path};
use tidewater_mpicc::Language;

#[derive(clap::Args)]
#[command(
    disable_help_flag = true,
    after_help = "\
Examples:
  tidewater mpicc -O2 solver.c -o solver && tidewater run -n 16 ./solver
  make CC='tidewater mpicc' CXX='tidewater mpicxx' FC='tidewater mpifort'
  ln -s $(which tidewater) bin/mpicc && cmake -DCMAKE_C_COMPILER=$PWD/bin/mpicc .

The program need not use MPI. TIDEWATER_CC, TIDEWATER_CXX and TIDEWATER_FC name other compilers
than gcc, g++ and gfortran."
)]
pub struct Args {
    /// The compiler's own; with -show among them, the command is printed instead of run
    #[arg(allow_hyphen_values = true, trailing_var_arg = true)]
    options: Vec<OsString>,
}

/// Some builds need a compiler of one word, so a link to this binary acts as the one it is named for.
pub fn as_subcommand(mut words: Vec<OsString>) -> Vec<OsString> {
    let subcommand = match words.first().and_then(|path| Path::new(path).file_name()?.to_str()) {
        Some("mpicc") => "mpicc",
        Some("mpicxx" | "mpic++" | "mpiCC") => "mpicxx",
        Some("mpifort" | "mpif90" | "mpif77") => "mpifort",
        _ => return words,
    };
    words.insert(1, subcommand.into());
    words
}

impl Args {
    pub fn run(self, language: Language) -> Result<()> {
        let is_show = |option: &OsString| option == "-show";
        let mut command = language.command(&self.options)?;
        let compiler = command.get_program().display().to_string();
        if self.options.iter().any(is_show) {
            let words = command.get_args().filter(|word| *word != "-show");
            let words = Vec::from_iter(words.map(|word| word.to_string_lossy()));
            return show::line(format_args!("{compiler} {}", words.join(" ")));
        }
        Err(command.exec()).with_context(|| format!("cannot run {compiler}; is it installed?"))
    }
}
