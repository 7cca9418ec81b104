//! Makes harmless the changes of threads that did not get as far as their native runs would have, or that are not all here.
//!
//! Such a thread may have emptied a result that it was about to write, and the record that is missing may be the only copy of
//! what another replaces. So all that it leaves is taken for new files, which replace nothing.

use super::item::Item;
use super::notices::Notice;
use super::roots::Roots;
use std::collections::BTreeSet;
use std::path::PathBuf;
use tidewater_model::changes::Edit;

pub fn disarm(
    items: &mut Vec<Item>,
    is_unfinished: impl Fn(&Item) -> bool,
    roots: &Roots,
) -> Vec<Notice> {
    let finished = items.iter().filter(|it| !is_unfinished(it) && !it.is_folder());
    let (claimed, mut notices) =
        (BTreeSet::from_iter(finished.map(|it| it.path.clone())), Vec::new());
    items.retain_mut(|item| {
        if !is_unfinished(item) {
            return true;
        }
        let is_users = item.change.was.is_some() && !(item.is_folder() && item.is_only_stamped());
        notices.extend(is_users.then(|| Notice::Unfinished(item.path.clone())));
        if item.is_removal() || item.is_only_stamped() || item.source().is_some() {
            return false;
        } else if item.is_append() {
            item.change.edit = Edit::Written;
        }
        if claimed.contains(&item.path) && !item.is_folder() {
            item.path = roots.beside(&item.path);
        }
        (item.change.was, item.change.first_name) = (None, None);
        true
    });
    notices
}

/// The job will be run again, and must not then take its half-written files for results. Returns where they go, if any do.
pub fn set_aside(
    items: &mut [Item],
    is_meant: impl Fn(&Item) -> bool,
    roots: &Roots,
) -> Option<PathBuf> {
    let (name, mut is_any) = (format!("unfinished.job-{}", roots.job), false);
    for item in items.iter_mut().filter(|it| is_meant(it) && roots.is_original(&it.path)) {
        let rest = item.path.strip_prefix(&roots.output.seen).or(item.path.strip_prefix("/"));
        item.path = roots.output.seen.join(&name).join(rest.expect("the path is absolute"));
        is_any = true;
    }
    is_any.then(|| roots.output.local.join(name))
}
