//! Asks `ldd` which libraries some files need. It uses this machine's own loader, and runs none of their code.

use super::LIBRARY_PATH;
use crate::Error;
use std::collections::BTreeSet;
use std::path::PathBuf;
use std::process::{Command, Stdio};
use std::{env, thread};

/// Keeps a command line short.
const FILES_AT_ONCE: usize = 32;

#[derive(Debug, Default, PartialEq)]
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
        let library_path = env::join_paths(library_path)
            .map_err(|error| Error::Invalid(format!("cannot use {LIBRARY_PATH}: {error}")))?;
        let list = |files: &[&PathBuf]| {
            let mut ldd = Command::new("ldd");
            ldd.env_clear().env(LIBRARY_PATH, &library_path).args(files);
            ldd.stdin(Stdio::null()).stderr(Stdio::null()).output()
        };
        let files = Vec::from_iter(files);
        let cores = thread::available_parallelism().map_or(1, usize::from);
        let outputs = thread::scope(|scope| {
            let shares = files.chunks(files.len().div_ceil(cores).max(1));
            let threads = Vec::from_iter(shares.map(|share| {
                scope.spawn(move || Vec::from_iter(share.chunks(FILES_AT_ONCE).map(list)))
            }));
            Vec::from_iter(threads.into_iter().flat_map(|it| it.join().expect("it cannot panic")))
        });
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
