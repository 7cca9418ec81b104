//! A job's *image* is a read-only tree of its user's files, each at its own absolute path: the program, its
//! libraries, and whatever `--with` and `--image` add.
//!
//! It travels as inputs whose names no other input can have:
//!
//! | name | holds |
//! |---|---|
//! | `/manifest` | the [`Manifest`], in the form of [`crate::stored`] |
//! | `/fixed` | nothing. It says that the job may execute programs that are linked at fixed addresses. |
//! | `/code` and a path | an executable or a library, whose pages threads share |
//! | `/data` and a path | any other file |
//!
//! A [pack](crate::pack) holds only one of these kinds, and its name begins in the same way.

use crate::workspace::{SOFTWARE_VIEW, VIEW};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::{fs::Metadata, os::unix::fs::MetadataExt};

pub const MANIFEST: &str = "/manifest";
pub const FIXED: &str = "/fixed";
pub const CODE: &str = "/code";
pub const DATA: &str = "/data";
/// The input that holds the [`InputAttributes`], which threads do not see. It is no part of the image.
pub const ATTRIBUTES: &str = ".tidewater-attributes";
/// An input that lies outside the job's folder, as `../ref.fa` does, is named by this and its absolute path.
pub const OUTSIDE: &str = ".tidewater-outside";

/// As on Linux, for one path and for one `execve`.
pub const MOST_LINKS: usize = 40;
pub const MOST_NESTED_SCRIPTS: usize = 5;
/// How much of a script its `#!` line may take.
pub const SHEBANG_BYTES: usize = 256;

#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Manifest {
    /// What each thread executes at its birth, and with which `argv[0]`.
    pub command: String,
    pub first_argument: String,
    /// How many libraries that loads as it starts. Each takes some of a worker's mappings.
    pub libraries: u32,
    /// What each folder holds, by a path with no link in it. That of the top folder is empty.
    pub folders: BTreeMap<String, BTreeMap<String, Entry>>,
    /// Of the folders that were shipped whole.
    #[serde(default)]
    pub folder_attributes: BTreeMap<String, Attributes>,
    /// A script or an input lies in a scratch folder itself, so what is written beside it cannot be told from scratch.
    #[serde(default)]
    pub delivers_scratch: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Entry {
    Folder,
    Link(String),
    File(Attributes),
    /// A module, library or command that the user has, and that was not shipped. Using it fails the job.
    Withheld,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Attributes {
    pub mode: u32,
    /// Python checks its compiled files by this.
    pub modified_s: i64,
    pub modified_ns: u32,
}

/// The modes and times of a job's input files and folders, in the form of [`crate::stored`].
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct InputAttributes {
    pub by_name: BTreeMap<String, Attributes>,
    /// Release 0.2.0's second names, which are listed as first ones are.
    #[serde(default)]
    pub aliases: BTreeMap<String, String>,
    /// Names that open an input but that no walk finds, each with the input's first.
    #[serde(default)]
    pub second_names: BTreeMap<String, String>,
    /// Symbolic links in input folders, each with its target.
    #[serde(default)]
    pub links: BTreeMap<String, String>,
}

impl Attributes {
    /// When it was modified, in nanoseconds since 1970.
    pub fn time_ns(&self) -> i64 {
        self.modified_s.saturating_mul(1_000_000_000).saturating_add(self.modified_ns.into())
    }
}

impl From<&Metadata> for Attributes {
    fn from(about: &Metadata) -> Self {
        let (modified_s, modified_ns) = (about.mtime(), about.mtime_nsec() as u32);
        let bits = if about.is_dir() { 0o1777 } else { 0o777 };
        Self { mode: about.mode() & bits, modified_s, modified_ns }
    }
}

impl Manifest {
    /// `path` must be absolute, with no link before its last part.
    pub fn entry(&self, path: &str) -> Option<&Entry> {
        let (folder, name) = path.rsplit_once('/')?;
        self.folders.get(folder)?.get(name)
    }
}

/// Whether an input of this name belongs to the image.
pub fn includes(input_name: &str) -> bool {
    [MANIFEST, FIXED, VIEW, SOFTWARE_VIEW].contains(&input_name)
        || is_code(input_name)
        || input_name.starts_with(DATA)
}

pub fn is_code(input_name: &str) -> bool {
    input_name.starts_with(CODE)
}

/// The interpreter that the start of a script names, and its one argument, as Linux reads them.
pub fn shebang(head: &[u8]) -> Option<(&str, Option<&str>)> {
    const BLANKS: [char; 2] = [' ', '\t'];
    let rest = head[..head.len().min(SHEBANG_BYTES)].strip_prefix(b"#!")?;
    let line = rest.split(|byte| matches!(byte, b'\n' | 0)).next()?;
    let line = str::from_utf8(line).ok()?.trim_matches(BLANKS);
    match line.split_once(BLANKS) {
        Some((interpreter, rest)) => Some((interpreter, Some(rest.trim_start_matches(BLANKS)))),
        None => Some((line, None)).filter(|_| !line.is_empty()),
    }
}

#[test]
fn all_that_follows_an_interpreter_is_one_argument() {
    assert_eq!(shebang(b"#!/bin/sh\necho"), Some(("/bin/sh", None)));
    assert_eq!(shebang(b"#! /bin/env \t-S a b \n"), Some(("/bin/env", Some("-S a b"))));
    assert_eq!([&b"#! \n"[..], b"echo", b""].map(shebang), [None; 3]);
}
