//! Decides whether a repository is still the one that a job began from.
//!
//! Git keeps one fact in several files. A branch is a file of its own or a line of `packed-refs`, and an object stays only while
//! some branch leads to it. So a file that is as the job found it may have come to mean something else.

use super::item::{Found, Item, Survey};
use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

/// They say what the other files mean.
const BEARINGS: [&str; 3] = ["HEAD", "packed-refs", "shallow"];

/// Whether anyone has changed the `.git` at `top` since `taken_ns`, other than by fetching `items` or the `earlier` jobs' changes.
pub fn has_moved_on(
    top: &Path,
    items: &[Item],
    earlier: &[Item],
    taken_ns: i64,
    survey: &dyn Survey,
) -> bool {
    let own = Vec::from_iter(items.iter().filter(|it| it.path.starts_with(top) && !it.is_folder()));
    let is_object = |it: &Item| it.path.starts_with(top.join("objects"));
    let can_be_applied = |item: &&Item| match (survey.found(&item.path), &item.change.was) {
        // An object's name says what it holds, and a log takes lines from anyone.
        _ if is_object(item) || item.is_append() => true,
        (Found::Absent, was) => was.is_none() || item.is_removal(),
        (found, was) => was.as_ref().is_some_and(|it| found.is(it)) || is_left_by(item, &found),
    };
    let mut watched = Vec::from(BEARINGS.map(|it| top.join(it)));
    if own.iter().any(|it| is_object(it) && it.is_removal()) {
        watched.push(top.join("index"));
        add_files(top.join("refs"), survey, &mut watched);
    }
    let changed = BTreeSet::from_iter(own.iter().map(|it| &it.path));
    let is_new = |path: &PathBuf| {
        let found = survey.found(path);
        matches!(found, Found::File(it) if it.changed_ns > taken_ns)
            && !earlier.iter().any(|it| it.path == *path && is_left_by(it, &found))
    };
    !own.iter().all(can_be_applied) || watched.iter().filter(|it| !changed.contains(it)).any(is_new)
}

fn is_left_by(item: &Item, found: &Found) -> bool {
    match (item.source(), found) {
        (Some((_, version)), _) => found.as_kept(&version, &item.change).is_some(),
        (None, Found::File(now)) => item.change.modified_ns == Some(now.attributes.time_ns()),
        _ => false,
    }
}

fn add_files(path: PathBuf, survey: &dyn Survey, files: &mut Vec<PathBuf>) {
    survey.names_in(&path).iter().for_each(|name| add_files(path.join(name), survey, files));
    files.push(path);
}
