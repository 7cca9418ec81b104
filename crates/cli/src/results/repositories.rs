//! Decides whether what a job has changed in a `.git` is only data, as after `git commit`, and so can be applied.
//!
//! Invariant: a repository gets all of a job's changes or none. It gets none if it has [moved on](super::git_state), or if git
//! would take orders from one. Whatever is not known here to be data counts as an order.

use super::item::{Found, Item, Survey};
use super::roots::Roots;
use anyhow::Result;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Path, PathBuf};
use tidewater_model::changes::Edit;

/// All that lies in these folders is data, but for [`NEVER_BELOW`].
const DATA_FOLDERS: [&str; 5] = ["lfs/objects", "logs", "objects", "refs", "rr-cache"];
/// They lead git to other repositories, or would make a folder of data into one.
const NEVER_BELOW: [&str; 4] = ["alternates", "commondir", "http-alternates", "objects"];
const DATA_FILES: [&str; 6] =
    ["description", "index", "info/exclude", "info/refs", "packed-refs", "shallow"];
/// By section. They name no program and no other file.
const SETTINGS: [(&str, &[&str]); 4] = [
    ("branch", &["merge"]),
    (
        "core",
        &[
            "bare",
            "filemode",
            "ignorecase",
            "logallrefupdates",
            "repositoryformatversion",
            "symlinks",
        ],
    ),
    ("extensions", &["objectformat"]),
    ("user", &["email", "name"]),
];
/// They say where the user's commits will be sent, so only a new repository may have them from a job.
const REMOTE_SETTINGS: [(&str, &[&str]); 2] =
    [("branch", &["remote"]), ("remote", &["fetch", "url"])];
const LONGEST_READ_BYTES: u64 = 256 << 20;

/// Gives the bytes that the job left at an item's path, and those that the user has there.
pub type Reader<'a> = &'a dyn Fn(&Item) -> Result<(Vec<u8>, Option<Vec<u8>>)>;

#[derive(Default)]
pub struct Verdicts {
    /// The path of each `.git` whose changes can be applied.
    pub harmless: BTreeSet<PathBuf>,
    /// The tasks that wrote in one of the user's whose changes cannot. What they replaced or removed elsewhere may have been
    /// saved only there, as by `git stash`.
    pub refused_tasks: BTreeSet<Option<u32>>,
}

/// The outermost `.git` on a path, and the way from there.
fn split(path: &Path) -> Option<(&Path, &str)> {
    let top = path.ancestors().filter(|it| it.ends_with(".git")).last()?;
    Some((top, path.strip_prefix(top).ok()?.to_str()?))
}

pub fn top_of(path: &Path) -> Option<&Path> {
    split(path).map(|it| it.0)
}

/// Whether it lies in a `.git`, and is more than an index, which any command may write. Submodules and worktrees have their own.
pub fn is_history(path: &Path) -> bool {
    let is_inner = |name: &str| name.starts_with("modules/") || name.starts_with("worktrees/");
    let is_index = |name: &str| name == "index" || is_inner(name) && name.ends_with("/index");
    split(path).is_some_and(|(_, name)| !is_index(name))
}

/// Drops each index that differs from the user's only in what it caches of their files, which `git status` renews.
pub fn drop_refreshed_indexes(items: &mut Vec<Item>, read: Reader) -> Result<()> {
    for item in std::mem::take(items) {
        let is_index = split(&item.path).is_some_and(|(_, name)| name == "index");
        if is_index && item.change.was.is_some() && is_readable(&item) {
            let (ours, theirs) = read(&item)?;
            let staged = index_entries(&ours);
            if staged.is_some() && staged == theirs.as_deref().and_then(index_entries) {
                continue;
            }
        }
        items.push(item);
    }
    Ok(())
}

/// Only a finished item can be applied.
pub fn judge(
    items: &[Item],
    is_finished: impl Fn(&Item) -> bool,
    has_moved_on: impl Fn(&Path) -> bool,
    roots: &Roots,
    survey: &dyn Survey,
    read: Reader,
) -> Result<Verdicts> {
    let (mut by_top, mut verdicts) = (BTreeMap::<_, Vec<_>>::new(), Verdicts::default());
    for item in items.iter().filter(|it| !it.is_only_dated()) {
        if let Some((top, name)) = split(&item.path) {
            by_top.entry(top).or_default().push((name, item));
        }
    }
    for (top, all) in by_top {
        let changed = || all.iter().map(|it| it.1).filter(|it| is_history(&it.path));
        // One that is only saved aside matters if files of its own would be changed, as in a working folder below it.
        let is_in_its_tree = |it: &Item| {
            top.parent().is_some_and(|tree| it.path.starts_with(tree))
                && roots.is_original(&it.path)
        };
        if !roots.is_original(top) && !items.iter().any(is_in_its_tree) {
            continue;
        }
        let mut is_harmless =
            roots.is_original(top) && BTreeSet::from_iter(changed().map(Item::author)).len() <= 1;
        for &(name, item) in &all {
            is_harmless = is_harmless && is_finished(item) && is_data(name, item, read)?;
        }
        if is_harmless && !has_moved_on(top) {
            verdicts.harmless.insert(top.into());
        } else if matches!(survey.found(top), Found::Folder(_)) {
            let is_written =
                |it: &&Item| !it.is_folder() && !it.is_removal() && !it.is_only_stamped();
            let is_saved = |it: &&Item| {
                it.source().is_none_or(|(from, _)| split(from).is_none_or(|it| it.0 == top))
            };
            verdicts
                .refused_tasks
                .extend(changed().filter(is_written).filter(is_saved).map(|it| it.file.task));
        }
    }
    Ok(verdicts)
}

fn is_readable(item: &Item) -> bool {
    matches!(item.change.edit, Edit::Written | Edit::Appended { .. })
        && item.file.bytes <= LONGEST_READ_BYTES
}

fn is_data(name: &str, item: &Item, read: Reader) -> Result<bool> {
    Ok(match name {
        _ if item.is_link() || name.contains(char::is_control) => false,
        "" | "branches" | "hooks" | "info" | "lfs" if item.is_folder() => true,
        "config" if item.change.edit == Edit::Written && is_readable(item) => {
            let (ours, theirs) = read(item)?;
            is_harmless_config(&ours, theirs.as_deref())
        }
        _ => has_data_name(name),
    })
}

fn has_data_name(name: &str) -> bool {
    let is_plain = |part: &str| {
        !part.starts_with('.') && !NEVER_BELOW.iter().any(|it| it.eq_ignore_ascii_case(part))
    };
    let mut below = DATA_FOLDERS.iter().filter_map(|it| Path::new(name).strip_prefix(it).ok());
    // Such as `ORIG_HEAD` and `COMMIT_EDITMSG`. A disk that ignores case would take `CONFIG` for the settings.
    let is_state = name == "HEAD"
        || name.contains('_') && name.bytes().all(|it| it.is_ascii_uppercase() || it == b'_');
    let sample = name.strip_prefix("hooks/").filter(|it| it.ends_with(".sample"));
    is_state
        || DATA_FILES.contains(&name)
        || sample.is_some_and(|it| !it.contains('/'))
        || below.any(|rest| rest.iter().all(|it| it.to_str().is_some_and(is_plain)))
}

/// Whether each setting is a harmless one, or one that the user has.
fn is_harmless_config(ours: &[u8], theirs: Option<&[u8]>) -> bool {
    let known = theirs.and_then(settings).unwrap_or_default();
    let is_listed = |(header, line): &(&str, &str)| {
        let section = header.split(' ').next().unwrap_or_default();
        let key = line.split('=').next().unwrap_or_default().trim();
        let mut listed = SETTINGS.iter().chain(REMOTE_SETTINGS.iter().filter(|_| theirs.is_none()));
        listed.any(|(its, keys)| *its == section && keys.contains(&key))
    };
    settings(ours).is_some_and(|all| all.iter().all(|it| is_listed(it) || known.contains(it)))
}

/// Each line with its section's header. Returns `None` unless git is sure to divide the text in the same way.
fn settings(text: &[u8]) -> Option<Vec<(&str, &str)>> {
    let (mut header, mut all) = ("", Vec::new());
    for line in str::from_utf8(text).ok()?.lines().map(str::trim_ascii) {
        if line.ends_with('\\') {
            return None;
        } else if let Some(rest) = line.strip_prefix('[') {
            header = rest.strip_suffix(']').filter(|it| !it.contains(']'))?;
        } else if !line.is_empty() {
            all.push((header, line));
        }
    }
    Some(all)
}

/// The mode of each, and its object, flags and name. Returns `None` unless the format is version 2, as is usual.
fn index_entries(index: &[u8]) -> Option<Vec<(&[u8], &[u8])>> {
    // An entry has ten numbers, of which the seventh is its mode, and then an object's id and two bytes of flags.
    const MODE: std::ops::Range<usize> = 24..28;
    const ID_AT: usize = 40;
    const NAME_AT: usize = 62;
    let (count, mut rest) = index.strip_prefix(b"DIRC\0\0\0\x02")?.split_first_chunk()?;
    let mut entries = Vec::new();
    for _ in 0..u32::from_be_bytes(*count) {
        let len = NAME_AT + rest.get(NAME_AT..)?.iter().position(|&it| it == 0)?;
        entries.push((&rest[MODE], &rest[ID_AT..len]));
        rest = rest.get((len + 1).next_multiple_of(8)..)?;
    }
    // A split index has most of its entries in another file.
    (!rest.starts_with(b"link")).then_some(entries)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_names_that_git_takes_no_orders_from_are_data() {
        let data = ["HEAD", "ORIG_HEAD", "refs/remotes/a/HEAD", "objects/ab/cd", "hooks/a.sample"];
        assert!(data.into_iter().all(has_data_name));
        let orders = "CONFIG config config.worktree commondir hooks/pre-commit info/attributes modules/a/config \
                      objects/info/alternates refs/a/objects/b refs/a/.envrc rebase-merge/git-rebase-todo";
        assert_eq!(orders.split(' ').find(|it| has_data_name(it)), None);
    }

    #[test]
    fn a_job_adds_only_harmless_settings() {
        let theirs = "[core]\n\tpager = less\n[remote \"a\"]\n\turl = here\n";
        let adding = |more| {
            is_harmless_config(format!("{theirs}{more}").as_bytes(), Some(theirs.as_bytes()))
        };
        assert!(adding("[user]\n\tname = A B\n"));
        for order in [
            "[core]\nfsmonitor = x\n",
            "[core] fsmonitor = x\n",
            "[core] fsmonitor = x]\n",
            "[include]\npath = x\n",
            "[alias]\npager = less\n",
            "\turl = elsewhere\n",
            "[user]\nname = \\\n",
        ] {
            assert!(!adding(order), "{order}");
        }
    }
}
