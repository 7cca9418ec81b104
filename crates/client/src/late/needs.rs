//! Remembers what attached runs wanted, so that later runs, detached ones above all, are sent that ahead.
//!
//! The lists hold only paths, and the [`Policy`] judges each again when it is sent. They lie in `tidewater/needs` in the
//! user's cache, and may be deleted at any time.
//!
//! Installed software is listed for the program in its working folder, so a trial on a small sample serves the full run.
//! The user's own files are listed for the very same arguments, since others would name other data.

use crate::sharing::Policy;
use std::collections::BTreeSet;
use std::io::{self, Write};
use std::os::unix::fs::DirBuilderExt;
use std::path::{Path, PathBuf};
use std::{fs, time::Duration};
use tidewater_model::late::Want;

/// After a list was last used.
const KEPT_FOR: Duration = Duration::from_secs(180 * 24 * 3600);

/// The two lists of one command.
pub struct Needs {
    software: PathBuf,
    own: PathBuf,
}

impl Needs {
    /// `None` if the user has no cache.
    pub fn of(working_folder: &Path, program: &Path, args: &[String]) -> Option<Self> {
        Some(Self::within(&crate::cache::folder("needs")?, working_folder, program, args))
    }

    fn within(folder: &Path, working_folder: &Path, program: &Path, args: &[String]) -> Self {
        let mut hasher = blake3::Hasher::new();
        for path in [working_folder, program] {
            hasher.update(path.as_os_str().as_encoded_bytes()).update(&[0]);
        }
        let software = folder.join(format!("{}.software", hasher.finalize()));
        args.iter().for_each(|arg| _ = hasher.update(arg.as_bytes()).update(&[0]));
        Self { software, own: folder.join(format!("{}.own", hasher.finalize())) }
    }

    /// Those that still exist.
    pub fn load(&self) -> BTreeSet<Want> {
        read(&self.software).chain(read(&self.own)).collect()
    }

    pub fn add(&self, wants: BTreeSet<Want>, policy: &Policy) -> io::Result<()> {
        let is_software = |want: &Want| {
            matches!(want, Want::Listing(_)) || policy.is_software(want.path().as_ref())
        };
        let (software, own) = wants.into_iter().partition(is_software);
        append(&self.software, software).and(append(&self.own, own))
    }
}

/// Each line is one want, as JSON. A line that a crash cut short is passed over.
fn read(list: &Path) -> impl Iterator<Item = Want> + use<> {
    let text = fs::read(list).unwrap_or_default();
    let lines = text.split(|&byte| byte == b'\n');
    let wants = Vec::from_iter(lines.filter_map(|line| serde_json::from_slice::<Want>(line).ok()));
    wants.into_iter().filter(|want| Path::new(want.path()).exists())
}

/// In one write, so that runs which end together lose none of each other's lines.
fn append(list: &Path, mut wants: BTreeSet<Want>) -> io::Result<()> {
    read(list).for_each(|known| _ = wants.remove(&known));
    if wants.is_empty() {
        return Ok(());
    }
    let lines = wants.iter().map(|want| format!("\n{}", serde_json::json!(want)));
    let folder = list.parent().expect("it lies in the cache");
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if !list.exists() {
        crate::cache::remove_old_files(folder, KEPT_FOR);
    }
    let mut file = fs::File::options().append(true).create(true).open(list)?;
    file.write_all(lines.collect::<String>().as_bytes())
}

#[test]
fn software_is_remembered_for_any_arguments_and_data_only_for_the_same() {
    let folder = tempfile::tempdir().unwrap();
    let here = folder.path().canonicalize().unwrap();
    let file = |path: &Path| Want::File(path.canonicalize().unwrap().to_str().unwrap().into());
    fs::write(here.join("a.txt"), "").unwrap();
    let (shell, data) = (file("/bin/sh".as_ref()), file(&here.join("a.txt")));
    let needs = |arg: &str| Needs::within(&here.join("cache"), &here, "sh".as_ref(), &[arg.into()]);
    let policy = Policy::gather(&here, &[], &[]);

    needs("a").add([shell.clone()].into(), &policy).unwrap();
    needs("a").add([data.clone(), Want::File("/gone".into())].into(), &policy).unwrap();

    assert_eq!(needs("a").load(), [shell.clone(), data].into());
    assert_eq!(needs("b").load(), [shell].into());
}
