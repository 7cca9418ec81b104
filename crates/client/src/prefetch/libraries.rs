//! Asks `ldd` which libraries some files need. It uses this machine's own loader, and runs none of their code.

use super::{LIBRARY_PATH, builder::LOADER_CACHE};
use crate::Error;
use crate::cache::{Sources, remembered};
use rayon::prelude::*;
use std::collections::BTreeSet;
use std::env;
use std::path::PathBuf;
use std::process::{Command, Stdio};

/// Keeps a command line short.
const FILES_AT_ONCE: usize = 32;

#[derive(Debug, Default, PartialEq, serde::Serialize, serde::Deserialize)]
pub struct Libraries {
    /// By the paths that the loader opens.
    pub found: BTreeSet<PathBuf>,
    pub missing: BTreeSet<String>,
}

impl Libraries {
    /// The paths must be absolute, with no link in them, or `$ORIGIN` would be wrong.
    pub fn of<'a>(
        files: impl IntoIterator<Item = &'a PathBuf>,
        library_path: &[PathBuf],
    ) -> Result<Self, Error> {
        let files = Vec::from_iter(files);
        // One is quickly asked about, and what a program lacks may be installed anywhere.
        if files.len() <= 1 {
            return Self::ask(&files, library_path);
        }
        let sources = |answer: &Self, sources: &mut Sources| {
            let all = files.iter().copied().chain(&answer.found).chain(library_path);
            all.for_each(|it| sources.add_file(it));
            sources.add_file(LOADER_CACHE.as_ref());
        };
        remembered(&("ldd", &files, library_path), sources, || Self::ask(&files, library_path))
    }

    fn ask(files: &[&PathBuf], library_path: &[PathBuf]) -> Result<Self, Error> {
        let library_path = env::join_paths(library_path)
            .map_err(|error| Error::Invalid(format!("cannot use {LIBRARY_PATH}: {error}")))?;
        let list = |files: &[&PathBuf]| {
            let mut ldd = Command::new("ldd");
            ldd.env_clear().env(LIBRARY_PATH, &library_path).args(files);
            ldd.stdin(Stdio::null()).stderr(Stdio::null()).output()
        };
        let at_once = files.len().div_ceil(rayon::current_num_threads()).clamp(1, FILES_AT_ONCE);
        let outputs: Vec<_> = files.par_chunks(at_once).map(list).collect();
        let mut this = Self::default();
        for output in outputs {
            let output = output.map_err(|error| {
                Error::Invalid(format!("cannot run `ldd` to find the program's libraries: {error}"))
            })?;
            String::from_utf8_lossy(&output.stdout).lines().for_each(|line| this.note(line));
        }
        Ok(this)
    }

    fn note(&mut self, line: &str) {
        let Some(line) = line.strip_prefix('\t') else { return };
        let (name, place) = line.split_once(" => ").unwrap_or((line, line));
        match place.rsplit_once(" (0x") {
            Some((path, _)) if path.contains('/') => _ = self.found.insert(path.into()),
            None if place == "not found" => _ = self.missing.insert(name.into()),
            _ => {}
        }
    }
}

#[test]
fn every_kind_of_line_is_understood() {
    let output = "/a (0x1:\n\tlinux-vdso.so.1 (0x01)\n\tlibz.so.1 => /my libs/libz.so.1 (0x02)\n\
                  \tlibq.so => not found\n\t/lib64/ld.so (0x03)\n/b:\n\tstatically linked\n";
    let mut libraries = Libraries::default();
    output.lines().for_each(|line| libraries.note(line));
    let found = ["/my libs/libz.so.1", "/lib64/ld.so"].map(PathBuf::from).into();
    assert_eq!(libraries, Libraries { found, missing: ["libq.so".into()].into() });
}
