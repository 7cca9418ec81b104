//! Finds the user's edits that moved no time, as a store through a mapping may not.
//!
//! Invariant: a file that would be replaced or removed counts as changed if it lacks the bytes that the job was sent, if it is
//! mapped for writing, or if it was so at the submission and was never sent.

use super::disk::{Disk, Entry};
use super::item::{Item, Survey};
use super::notices::Notice;
use super::roots::Roots;
use rustix::fs::OFlags;
use std::collections::BTreeMap;
use std::io;
use std::path::{Path, PathBuf};
use tidewater_client::{Mappings, Originals};
use tidewater_model::changes::Base;

/// Has the changes to such files begin from a version that no file has.
pub fn disown(items: &mut [Item], taken_ns: i64, roots: &Roots, disk: &Disk) -> Vec<Notice> {
    let destroys = |it: &Item| !it.is_append() && !it.is_only_stamped();
    let due = items.iter().filter(|it| destroys(it) && !roots.done.contains(&it.path));
    let mut at_risk = BTreeMap::<PathBuf, bool>::new();
    for item in due.filter(|it| roots.is_original(&it.path)) {
        if let Some(was @ Base::File(then)) = &item.change.was
            && disk.found(&item.path).is(was)
        {
            at_risk.insert(item.path.clone(), then.is_earlier());
        }
    }
    // A renamed file takes its edits along.
    items.iter().filter_map(Item::source).for_each(|(from, _)| _ = at_risk.remove(from));
    if at_risk.is_empty() {
        return Vec::new();
    }
    let (originals, mapped) = (Originals::of(taken_ns), Mappings::now());
    let is_in_doubt = |path: &Path, is_earlier: bool| -> io::Result<bool> {
        let entry = Entry::at(path)?;
        let file = entry.open(OFlags::RDONLY, 0).or_else(|_| entry.open(OFlags::PATH, 0))?;
        Ok(mapped.has(path, &file.metadata()?)
            || originals.may_have_changed((!is_earlier).then_some(path), &file)?)
    };
    at_risk.retain(|path, &mut is_earlier| is_in_doubt(path, is_earlier).unwrap_or(true));
    for item in items.iter_mut().filter(|it| destroys(it) && at_risk.contains_key(&it.path)) {
        if let Some(Base::File(then)) = &mut item.change.was {
            then.changed_ns = i64::MAX;
        }
    }
    at_risk.into_keys().map(Notice::Mapped).collect()
}
