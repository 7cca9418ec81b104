//! Decides what a job's link may say on this machine. It does no I/O of its own.
//!
//! Invariant: a link is followed as in its thread, and must end at a result, at something that the job could read, or at a
//! free name among the results. Otherwise a later `--input` would send what it leads to. It keeps its text only if that takes
//! the same way here, and otherwise gets the path of the same file.

use super::item::{Author, Found, Item, Survey};
use super::roots::{Roots, path_from};
use super::steps::Places;
use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};
use tidewater_model::changes::{Base, Edit};
use tidewater_model::image::MOST_LINKS;
use tidewater_model::output_names::gives_orders;
use tidewater_model::workspace::JOB_LINK;

/// What the threads left.
pub struct Links<'a> {
    roots: &'a Roots,
    left: BTreeMap<(Author, PathBuf), &'a Item>,
    /// The first thread of each task to leave something at a path.
    first: BTreeMap<(Option<u32>, &'a Path), Author>,
    /// What the user's own links named, which the job has removed. It may have renamed them.
    vouched: BTreeSet<PathBuf>,
}

#[derive(Debug, PartialEq)]
pub enum Decision {
    Says(PathBuf),
    /// No folder here holds what the thread had in this one. So the link becomes a folder of links, a *mirror*.
    Mirror {
        of: PathBuf,
        entries: BTreeSet<String>,
    },
    LeftOut,
}

/// One thread's files, as they lie on this machine.
pub struct Follower<'a> {
    pub links: &'a Links<'a>,
    pub author: Author,
    pub places: &'a Places,
    pub survey: &'a dyn Survey,
}

#[derive(Default)]
struct Walk {
    followed: usize,
    /// Where the user's own links have led.
    opened: Vec<PathBuf>,
    /// The same text would go another way here.
    is_astray: bool,
}

impl<'a> Links<'a> {
    pub fn new(items: &'a [Item], roots: &'a Roots, survey: &dyn Survey) -> Self {
        let left = BTreeMap::from_iter(items.iter().map(|it| ((it.author(), it.path.clone()), it)));
        let kept = left.values().rev().filter(|it| !it.is_removal());
        let first = kept.map(|&it| ((it.file.task, &*it.path), it.author())).collect();
        let vouched = items.iter().filter_map(|item| {
            let was @ Base::Link(target) = item.change.was.as_ref()? else { return None };
            let is_users = roots.is_original(&item.path) && survey.found(&item.path).is(was);
            is_users
                .then(|| item.path.with_file_name(target).components().fold(PathBuf::new(), step))
        });
        Self { roots, vouched: vouched.collect(), left, first }
    }
}

pub fn step(mut path: PathBuf, part: Component) -> PathBuf {
    match part {
        Component::ParentDir => _ = path.pop(),
        Component::CurDir => {}
        other => path.push(other),
    }
    path
}

/// Whether each `..` leaves a folder that holds the link, which is `here`. Any other could later become a link, and so take it anywhere.
fn is_straight(text: &Path, here: &Path) -> bool {
    let onward = |at: PathBuf, part| {
        (part != Component::ParentDir || here.starts_with(&at)).then(|| step(at, part))
    };
    text.components().try_fold(here.to_owned(), onward).is_some()
}

impl Follower<'_> {
    /// Sorts a link after the link that it names, and one to a folder after those to what is in it.
    pub fn order(&self, link: &Item) -> impl Ord + use<> {
        let mut walk = Walk::default();
        let end = self.follow(link.path.clone(), &mut walk);
        (Reverse(end.map(|it| it.iter().count())), walk.followed)
    }

    /// For a link that is to be at `place`.
    pub fn decide(&self, link: &Item, place: &Path) -> Decision {
        let (Edit::Link(text), mut walk) = (&link.change.edit, Walk::default()) else {
            return Decision::LeftOut;
        };
        let end = link.path.with_file_name(text).components().fold(PathBuf::new(), step);
        let is_straight = is_straight(text.as_ref(), place.parent().unwrap_or(place));
        if self.links.vouched.contains(&end) && !self.links.roots.is_original(&end) {
            let keeps_text = is_straight && place.parent() == link.path.parent();
            return Decision::Says(if keeps_text { text.into() } else { end });
        }
        let Some(named) = self.name(&link.path, text.as_ref(), &mut walk) else {
            // It goes round in a circle, and stays below its own folder if that is ever broken.
            let is_below =
                text.split('/').all(|it| !["", ".", ".."].contains(&it) && !gives_orders(it));
            let is_harmless = is_below && self.links.roots.is_original(&link.path);
            return if is_harmless { Decision::Says(text.into()) } else { Decision::LeftOut };
        };
        let is_plain = is_straight && !walk.is_astray;
        let is_absolute = text.starts_with('/');
        match self.lead_to(&named, place, is_absolute, walk) {
            Decision::Says(path) => {
                let end = place.with_file_name(path).components().fold(PathBuf::new(), step);
                let here = place.parent().unwrap_or(place);
                let keeps_text = is_plain
                    && end == self.local(&named)
                    && here == self.local(link.path.parent().unwrap_or(place));
                Decision::Says(if keeps_text {
                    text.into()
                } else {
                    self.text_for(&end, here, is_absolute)
                })
            }
            other => other,
        }
    }

    /// For an entry of a mirror.
    pub fn decide_entry(&self, named: &Path, place: &Path) -> Decision {
        self.lead_to(named, place, false, Walk::default())
    }

    fn text_for(&self, end: &Path, here: &Path, is_absolute: bool) -> PathBuf {
        let output = &self.links.roots.output;
        let is_movable = !output.is_original && end.starts_with(&output.local);
        if is_absolute && !is_movable { end.into() } else { path_from(here, end) }
    }

    fn lead_to(&self, named: &Path, place: &Path, is_absolute: bool, mut walk: Walk) -> Decision {
        let here = place.parent().unwrap_or(place);
        let says = |end: &Path| Decision::Says(self.text_for(end, here, is_absolute));
        let is_vouched =
            self.links.vouched.contains(named) && self.original(named) != Found::Absent;
        let is_open = |path: &Path, walk: &Walk| {
            self.survey.is_shared(path) || walk.opened.iter().any(|it| path.starts_with(it))
        };
        let was_open = is_open(named, &walk);
        let end = self.follow(named.into(), &mut walk);
        let own = self.item(named).filter(|it| !it.is_removal() && !it.is_only_stamped());
        if let Some(item) = own.filter(|it| !it.is_folder()) {
            // Links are made in order, but those of a circle cannot be.
            let local = self.local(named);
            let is_there =
                !item.is_link() || end.is_none() || self.survey.found(&local) != Found::Absent;
            let is_users_key = item.source().is_some() && self.survey.is_private(&local);
            return if is_there && !is_users_key && self.placed(named).is_some() {
                says(&local)
            } else {
                Decision::LeftOut
            };
        }
        let is_hidden =
            named.file_name().is_none() || self.survey.is_private(end.as_deref().unwrap_or(named));
        let original = self.original(named);
        let is_readable = original != Found::Absent && was_open && !is_hidden;
        if self.placed(named).is_some() || is_readable || is_vouched {
            match end.filter(|it| !self.is_all_in_place(it)) {
                Some(of) => Decision::Mirror { entries: self.entries(&of), of },
                None => says(&self.local(named)),
            }
        } else if let Some(other) =
            self.links.first.get(&(self.author.0, named)).filter(|it| **it != self.author)
            && let Some(local) = self.places.get(&(*other, named.into()))
            && !self.survey.is_users(local)
        {
            says(local)
        } else if original == Found::Absent && !is_hidden && self.is_vacant(named, here) {
            says(&self.local(named))
        } else {
            Decision::LeftOut
        }
    }

    fn item(&self, path: &Path) -> Option<&Item> {
        self.links.left.get(&(self.author, path.into())).copied()
    }

    fn placed(&self, path: &Path) -> Option<&PathBuf> {
        self.places.get(&(self.author, path.into()))
    }

    /// What the user has at a path where the thread has left nothing of its own.
    fn original(&self, path: &Path) -> Found {
        let is_gone =
            path.ancestors().filter_map(|it| self.item(it)).any(|it| !it.is_only_stamped());
        let had_view = self.links.roots.output.seen != Path::new(JOB_LINK);
        if is_gone || !had_view { Found::Absent } else { self.survey.found(path) }
    }

    /// Where one of the thread's paths is here, or would be.
    fn local(&self, path: &Path) -> PathBuf {
        match self.placed(path) {
            Some(place) if !self.is_only_a_way(path) => return place.clone(),
            _ if self.original(path) != Found::Absent => return path.into(),
            _ => {}
        }
        let (root, _) = self.links.roots.of(path);
        let folders = path.ancestors().take_while(|it| it.starts_with(&root.seen));
        let (top, local) = folders
            .into_iter()
            .find_map(|it| Some((it, self.placed(it)?)))
            .unwrap_or((&root.seen, &root.local));
        local.iter().chain(path.strip_prefix(top).unwrap_or(path)).collect()
    }

    /// A folder outside, whose copy only holds what was saved aside.
    fn is_only_a_way(&self, path: &Path) -> bool {
        self.links.roots.of(path).0.local == self.links.roots.aside.local
            && matches!(self.original(path), Found::Folder(_))
    }

    /// What a link's text names, with no link before its last part.
    fn name(&self, link: &Path, text: &Path, walk: &mut Walk) -> Option<PathBuf> {
        walk.followed += 1;
        let start = link.parent().filter(|_| walk.followed <= MOST_LINKS)?;
        text.components().try_fold(start.to_owned(), |reached, part| {
            let folder = self.follow(reached, walk)?;
            let next = step(folder.clone(), part);
            walk.is_astray |= step(self.local(&folder), part) != self.local(&next);
            Some(next)
        })
    }

    fn follow(&self, mut path: PathBuf, walk: &mut Walk) -> Option<PathBuf> {
        let working = &self.links.roots.output.seen;
        loop {
            path = match (self.item(&path).map(|it| &it.change.edit), self.original(&path)) {
                (Some(Edit::Link(text)), _) => self.name(&path, text.as_ref(), walk)?,
                (_, Found::Link(text)) => {
                    let is_open = self.survey.is_shared(&path)
                        || walk.opened.iter().any(|it| path.starts_with(it));
                    let named = self.name(&path, &text, walk)?;
                    walk.opened.extend(is_open.then(|| named.clone()));
                    named
                }
                (None, Found::Absent) if path == Path::new(JOB_LINK) && path != *working => {
                    walk.is_astray = true;
                    working.clone()
                }
                _ => return Some(path),
            };
        }
    }

    fn below<'s>(&'s self, folder: &'s Path) -> impl Iterator<Item = (&'s Path, &'s Item)> {
        let from = self.links.left.range((self.author, folder.into())..);
        let own = from.take_while(|((author, _), _)| *author == self.author);
        let inside =
            own.map_while(move |((_, path), it)| Some((path.strip_prefix(folder).ok()?, *it)));
        inside.filter(|(rest, it)| !rest.as_os_str().is_empty() && !it.is_only_stamped())
    }

    /// Whether all that the thread had below a path is below its place here, by the same names, and nothing else is.
    fn is_all_in_place(&self, folder: &Path) -> bool {
        if self.is_only_a_way(folder) {
            return true;
        }
        let (local, is_original) = (self.local(folder), self.links.roots.is_original(folder));
        let is_apart = self.placed(folder).is_some() && local != folder && {
            let has_others = matches!(self.original(folder), Found::Folder(_));
            has_others || self.survey.is_users(&local)
        };
        !is_apart
            && self.below(folder).all(|(rest, item)| match self.placed(&item.path) {
                // A link that all ranks make alike is made once.
                Some(place) => item.is_link() && is_original || *place == local.join(rest),
                None => is_original,
            })
    }

    fn entries(&self, folder: &Path) -> BTreeSet<String> {
        let own = self.below(folder).filter(|(_, it)| !it.is_removal());
        let own = own.filter_map(|(rest, _)| Some(rest.iter().next()?.to_str()?.to_owned()));
        let is_listed =
            matches!(self.original(folder), Found::Folder(_)) && self.survey.is_shared(folder);
        let mut theirs = if is_listed { self.survey.names_in(folder) } else { Vec::new() };
        let results = BTreeSet::from_iter(
            self.links
                .left
                .values()
                .filter(|it| it.change.was.is_none())
                .filter_map(|it| self.places.get(&(it.author(), it.path.clone()))),
        );
        theirs.retain(|it| {
            self.original(&folder.join(it)) != Found::Absent && !results.contains(&folder.join(it))
        });
        own.chain(theirs).collect()
    }

    /// What the user makes there later must not be laid open to whoever is sent the link's folder.
    fn is_vacant(&self, named: &Path, here: &Path) -> bool {
        let (root, rest) = self.links.roots.of(named);
        let local = self.local(named);
        let Some(holder) = local.ancestors().find(|it| self.survey.found(it) != Found::Absent)
        else {
            return false;
        };
        let is_promised =
            || self.places.values().any(|it| local.starts_with(it) && !holder.starts_with(it));
        root.local != self.links.roots.aside.local
            && !rest
                .iter()
                .map(|it| it.to_string_lossy())
                .any(|it| gives_orders(&it) || it.starts_with('.') && !root.is_original)
            && match self.survey.found(holder) {
                _ if root.is_original => true,
                Found::Folder(_) if holder != local => {
                    (!self.survey.is_users(holder) || holder.starts_with(here)) && !is_promised()
                }
                _ => false,
            }
    }
}
