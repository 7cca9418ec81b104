//! Merges the changes of the jobs that a job runs after. It does no I/O.
//!
//! A job's change takes the place of those that it saw. Changes that did not see each other stand if they agree, or only append.
//! Otherwise the path is disputed, and reading it fails the job. So does any use of a path that the user has changed too.

use crate::state::EarlierJob;
use std::collections::{BTreeMap, BTreeSet};
use std::hash::{DefaultHasher, Hash, Hasher};
use tidewater_model::JobId;
use tidewater_model::api::OutputFile;
use tidewater_model::changes::{Base, Change, Edit};
use tidewater_model::image::Attributes;
use tidewater_model::workspace::{
    Bytes, Earlier, Entry, Left, Part, States, Version, child, is_within,
};

#[derive(Default)]
pub struct Merged {
    /// Each with the jobs that left it.
    left: BTreeMap<String, (Left, Vec<JobId>)>,
    /// The user's files that have only got more names. Any change takes the place of that.
    linked: BTreeMap<String, Left>,
    expected: BTreeMap<String, States>,
}

/// What one thread left at a path.
struct Offer {
    left: Left,
    /// It changed no more than a mode or a time.
    is_slight: bool,
    new_mode: Option<u16>,
    /// Of the file or folder that it began from.
    was: Option<Attributes>,
    /// Where its own bytes begin, if it appended.
    at: u64,
}

impl Merged {
    /// Each job must follow those that it ran after.
    pub fn add(&mut self, job: &EarlierJob, changes: &[OutputFile]) {
        let mut by_path = BTreeMap::<String, Vec<Offer>>::new();
        let (mut names, linked) =
            (BTreeMap::<_, BTreeSet<_>>::new(), linked_originals(job, changes));
        let all = changes.iter().map(|it| (it, false)).chain(linked.iter().map(|it| (it, true)));
        for (file, _) in all.clone() {
            _ = shared_inode(job.id, file)
                .map(|it| names.entry(it).or_default().insert(&file.name));
        }
        for (file, is_only_linked) in all {
            let path = path_of(job, file);
            if let Some(change) = &file.change
                && path.split('/').skip(1).all(|it| !["", ".", ".."].contains(&it))
                && !job.applied_in.iter().any(|it| is_within(&path, it))
            {
                let mut offer = self.offer(job, &path, file, change);
                if let (Left::File(version, _), Some(inode)) =
                    (&mut offer.left, shared_inode(job.id, file))
                    && names[&inode].len() > 1
                {
                    (version.inode, version.links) = (inode, names[&inode].len() as u32);
                }
                self.expect(&path, change.was.clone(), state_of(&offer.left));
                if let Edit::Kept { from, version } = &change.edit {
                    let source = Some(Base::File(*version));
                    self.expect(from, source.clone(), source);
                }
                match is_only_linked {
                    true => _ = self.linked.insert(path, offer.left),
                    false => by_path.entry(path).or_default().push(offer),
                }
            }
        }
        for (path, mut offers) in by_path {
            if offers.iter().any(|it| !it.is_slight) {
                let mode = offers.iter().filter(|it| it.is_slight).find_map(|it| it.new_mode);
                offers.retain(|it| !it.is_slight);
                for offer in &mut offers {
                    if let (Left::File(version, _), None, Some(mode)) =
                        (&mut offer.left, offer.new_mode, mode)
                    {
                        version.attributes.mode = u32::from(mode) & 0o777;
                    }
                }
            }
            let (mut left, mut authors) = match self.left.remove(&path) {
                Some((_, authors)) if authors.iter().all(|it| job.earlier.contains(it)) => {
                    (None, Vec::new())
                }
                Some((old, authors)) => (Some(old), authors),
                None => (None, Vec::new()),
            };
            for offer in offers {
                left = Some(match left {
                    Some(first) => join(&path, first, offer),
                    None => offer.left,
                });
            }
            authors.push(job.id);
            self.left.extend(left.map(|it| (path, (it, authors))));
        }
    }

    pub fn finish(self) -> Earlier {
        let mut earlier = Earlier { expected: self.expected, ..Earlier::default() };
        let mut all = self.linked;
        all.extend(self.left.into_iter().map(|(path, (left, _))| (path, left)));
        all.into_iter().for_each(|(path, left)| earlier.insert(&path, left));
        earlier
    }

    /// If two jobs began from different files of the user's, whatever the user has now is a change that one of them missed.
    fn expect(&mut self, path: &str, was: Option<Base>, left: Option<Base>) {
        let states = self.expected.entry(path.into()).or_insert_with(|| States(vec![was.clone()]));
        let is_from_a_job = matches!(&was, Some(Base::File(it)) if it.is_earlier());
        if states.0.is_empty() || !is_from_a_job && !states.include(was.as_ref()) {
            states.0.clear();
        } else if states.0.last() != Some(&left) {
            states.0.push(left);
        }
    }

    fn offer(&self, job: &EarlierJob, path: &str, file: &OutputFile, change: &Change) -> Offer {
        let dated = |usual_ns: i64| {
            let ns = change.modified_ns.unwrap_or(usual_ns);
            let (modified_s, modified_ns) = (ns.div_euclid(BILLION), ns.rem_euclid(BILLION) as u32);
            let bits = if change.edit == Edit::Folder { 0o1777 } else { 0o777 };
            Attributes { mode: u32::from(change.mode) & bits, modified_s, modified_ns }
        };
        let (task, thread, name) = (file.task, file.thread, file.name.clone());
        let part = Part { job: job.id, task, thread, name, skipped_bytes: 0 };
        let (version, mut is_slight, mut at) =
            (Version::earlier(file.bytes, dated(job.ended_ns), job.ended_ns), false, 0);
        let left = match &change.edit {
            Edit::Removed => Left::Nothing,
            Edit::Folder => {
                is_slight = matches!(change.was, Some(Base::Folder(_)));
                Left::Other(Entry::Folder(version.attributes))
            }
            Edit::Link(target) => Left::Other(Entry::Link(
                target.clone(),
                Attributes { mode: 0o777, ..version.attributes },
            )),
            Edit::Written => Left::File(version, Bytes::Delivered(part)),
            // It added to a file that had changed, and so delivered only its own part.
            Edit::Appended { at: 0 }
                if let Some(Base::File(old @ Version { bytes: 1.., .. })) = change.was =>
            {
                Left::File(
                    Version { bytes: old.bytes.saturating_add(file.bytes), ..version },
                    Bytes::Disputed,
                )
            }
            Edit::Appended { at: start } => {
                at = file.bytes.min(*start);
                Left::File(version, Bytes::Appended(vec![part]))
            }
            Edit::Kept { from, version: old } => {
                is_slight = from == path;
                let bytes = match self.left.get(from) {
                    Some((Left::File(_, bytes), _)) if old.is_earlier() => bytes.clone(),
                    _ => Bytes::Users(from.clone()),
                };
                let mut version =
                    Version::earlier(old.bytes, dated(old.attributes.time_ns()), job.ended_ns);
                // Its hard links are known by their inode and time of change.
                if old.is_earlier() && old.links > 1 {
                    version = Version { attributes: version.attributes, ..*old };
                }
                Left::File(version, bytes)
            }
        };
        let was = match change.was {
            Some(Base::File(Version { attributes, .. }) | Base::Folder(attributes)) => {
                Some(attributes)
            }
            _ => None,
        };
        Offer { left, is_slight, new_mode: change.new_mode(), was, at }
    }
}

const BILLION: i64 = 1_000_000_000;

fn path_of(job: &EarlierJob, file: &OutputFile) -> String {
    if file.name.starts_with('/') { file.name.clone() } else { child(&job.folder, &file.name) }
}

/// The user's file that it was linked or renamed from, if that had no other name.
fn original_of(change: &Change) -> Option<(&String, &Version)> {
    let Edit::Kept { from, version } = &change.edit else { return None };
    (version.links == 1 && !version.is_earlier()).then_some((from, version))
}

/// A change that changes nothing, for each file in the job's folder that it has only linked.
fn linked_originals(job: &EarlierJob, changes: &[OutputFile]) -> Vec<OutputFile> {
    let mut known = BTreeSet::from_iter(changes.iter().map(|it| path_of(job, it)));
    let stand_in = |file: &OutputFile| {
        let link = file.change.as_ref()?;
        let (from, &version) = original_of(link)?;
        let (was, mode) = (Some(Base::File(version)), version.attributes.mode as u16);
        let change = Some(Change::new(was, link.edit.clone(), mode, None));
        (is_within(from, &job.folder) && known.insert(from.clone())).then(|| OutputFile {
            name: from.clone(),
            change,
            ..file.clone()
        })
    };
    changes.iter().filter_map(stand_in).collect()
}

/// A number that all the names of a file have, if it may have several.
fn shared_inode(job: JobId, file: &OutputFile) -> Option<u64> {
    let change = file.change.as_ref().filter(|it| it.edit != Edit::Folder)?;
    let mut hasher = DefaultHasher::new();
    match original_of(change) {
        Some((from, _)) => (job, from).hash(&mut hasher),
        None => (job, file.task, file.thread, change.first_name.as_ref()?).hash(&mut hasher),
    }
    Some(hasher.finish())
}

fn state_of(left: &Left) -> Option<Base> {
    match left {
        Left::File(version, _) => Some(Base::File(*version)),
        Left::Other(entry) => entry.as_base(),
        Left::Nothing | Left::Parent => None,
    }
}

/// The first one's mode, unless only the second has changed that.
fn joined_mode(first: Attributes, second: Attributes, was: Option<Attributes>) -> u32 {
    if was.is_some_and(|it| it.mode & 0o1777 == first.mode) { second.mode } else { first.mode }
}

/// Neither saw the other.
fn join(path: &str, first: Left, Offer { left: second, at, is_slight, was, .. }: Offer) -> Left {
    match (first, second) {
        (first, second) if first == second => first,
        (Left::File(one, bytes), Left::File(other, same))
            if bytes == same && one.attributes == other.attributes =>
        {
            Left::File(one, bytes)
        }
        (Left::File(mut one, bytes), Left::File(other, _)) if is_slight => {
            one.attributes.mode = joined_mode(one.attributes, other.attributes, was);
            Left::File(one, bytes)
        }
        (first @ Left::File(..), _) if is_slight => first,
        // The first has changed no more than a mode or a time.
        (
            Left::File(one, Bytes::Users(from)),
            Left::File(mut other, bytes @ Bytes::Appended(_)),
        ) if from == path => {
            other.attributes.mode = joined_mode(one.attributes, other.attributes, was);
            Left::File(other, bytes)
        }
        (Left::Nothing, other) | (other, Left::Nothing) => other,
        (Left::Other(Entry::Folder(one)), Left::Other(Entry::Folder(other))) => {
            let rank = |it: &Attributes| {
                (was.is_none_or(|was| was.time_ns() != it.time_ns()), it.time_ns())
            };
            let dated = std::cmp::max_by_key(one, other, rank);
            Left::Other(Entry::Folder(Attributes { mode: joined_mode(one, other, was), ..dated }))
        }
        (Left::Other(Entry::Link(one, attributes)), Left::Other(Entry::Link(other, _)))
            if one == other =>
        {
            Left::Other(Entry::Link(one, attributes))
        }
        (
            Left::File(mut version, Bytes::Appended(mut parts)),
            Left::File(added, Bytes::Appended(more)),
        ) if more.len() == 1 => {
            version.bytes = version.bytes.saturating_add(added.bytes - at);
            version.attributes.mode = joined_mode(version.attributes, added.attributes, was);
            if added.attributes.time_ns() > version.attributes.time_ns() {
                version.attributes =
                    Attributes { mode: version.attributes.mode, ..added.attributes };
            }
            parts.extend(more.into_iter().map(|it| Part { skipped_bytes: at, ..it }));
            Left::File(version, Bytes::Appended(parts))
        }
        // It must not pass for empty, since nobody asks for the bytes of such a file.
        (Left::File(version, _), _) | (_, Left::File(version, _)) => {
            Left::File(Version { bytes: version.bytes.max(1), ..version }, Bytes::Disputed)
        }
        _ => Left::Other(Entry::Unusable),
    }
}
