//! Lists folders.
//!
//! Invariant: a listing gives no name that was made after it began, so a loop never meets its own results.

use super::attributes::identify;
use super::fail;
use super::tree::{self, Node};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, sync::Arc};
use tidewater_model::Behaviour;

/// A folder's inode number, and the place of a name in it.
type Entry = (u64, u64);

/// A folder's names with their places, in the order of those.
type Sorted = Arc<[(u64, String)]>;

/// A shorter listing takes few calls, so it is made again for each.
const LEAST_CACHED_NAMES: usize = 4096;

/// Its times are counts of the names that have been made during any listing.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct Listings {
    now: u64,
    /// By the key of the open folder.
    begun_at: BTreeMap<u64, u64>,
    made_at: BTreeMap<Entry, u64>,
    /// A long listing that is under way, by its folder and the state of the thread's names.
    #[serde(skip)]
    cached: Option<((String, u64, usize), Sorted)>,
}

impl Listings {
    pub fn end(&mut self, key: u64) {
        if self.begun_at.remove(&key).is_some() && self.begun_at.is_empty() {
            self.made_at.clear();
            self.cached = None;
        }
    }

    fn leaves_out(&self, key: u64, entry: Entry) -> bool {
        self.begun_at.get(&key).is_some_and(|begun_at| self.made_at.get(&entry) > Some(begun_at))
    }
}

fn place(name: &str) -> u64 {
    (xxhash_rust::xxh3::xxh3_64(name.as_bytes()) >> 1).max(1)
}

impl Thread {
    /// The position is a hash of the last name given, so that removing entries while listing them
    /// skips none. They are listed in the order of those hashes.
    pub(super) fn getdents(&mut self, descriptor: u64, into: u64, capacity: u64) -> Outcome {
        const NAME_AT: usize = 19;
        let file = self.open_file(descriptor)?;
        let (Node::Folder(folder), mut position) = (file.node.clone(), file.position) else {
            return fail(libc::ENOTDIR);
        };
        if folder.ends_with(super::folders::REMOVED) {
            return fail(libc::ENOENT);
        }
        self.require_names(&folder)?;
        let all = self.sorted_names(&folder);
        let key = self.state.process.descriptors.key(descriptor)?;
        let (inode, begins) = (
            self.inode_of(&Node::Folder(folder.clone())),
            position == 0 && self.behaves_as(Behaviour::V3),
        );
        let listings = &mut self.system.additions.listings;
        if begins {
            listings.begun_at.insert(key, listings.now);
        }
        let (listings, later) =
            (&self.system.additions.listings, &all[all.partition_point(|it| it.0 <= position)..]);
        let mut left =
            later.iter().filter(|it| !listings.leaves_out(key, (inode, it.0))).peekable();
        let (has_more, mut entries) = (left.peek().is_some(), Vec::new());
        for (place, name) in left {
            let len = (NAME_AT + name.len() + 1).next_multiple_of(8);
            let end = entries.len() + len;
            if end as u64 > capacity {
                break;
            }
            let node = self.find(&tree::join(&folder, name)).unwrap_or(Node::Folder(name.clone()));
            let (inode, (_, mode)) = (self.inode_of(&node), identify(&node));
            // Whoever needs its kind must then ask, and so fails.
            let mode = if node == Node::Withheld && self.view().is_some() { 0 } else { mode };
            entries.extend([inode.to_le_bytes(), place.to_le_bytes()].as_flattened());
            entries.extend(
                (len as u16)
                    .to_le_bytes()
                    .into_iter()
                    .chain([(mode >> 12) as u8])
                    .chain(name.bytes()),
            );
            entries.resize(end, 0);
            position = *place;
        }
        if entries.is_empty() && has_more {
            return fail(libc::EINVAL);
        }
        self.space.put(into, &entries)?;
        self.open_file(descriptor)?.position = position;
        Ok(entries.len() as u64)
    }

    fn sorted_names(&mut self, folder: &str) -> Sorted {
        let tree = &self.state.process.tree;
        let state = (folder.to_owned(), tree.made.version(), tree.hidden.len());
        if let Some((_, all)) =
            self.system.additions.listings.cached.as_ref().filter(|it| it.0 == state)
        {
            return all.clone();
        }
        let names = [".".into(), "..".into()].into_iter().chain(self.list(folder));
        let mut all = Vec::from_iter(names.map(|name| (place(&name), name)));
        all.sort_unstable();
        let all = Sorted::from(all);
        // Those of `/proc` and `/dev` change by themselves.
        if all.len().min(tree.made.len()) >= LEAST_CACHED_NAMES
            && !self.is_descriptor_folder(folder)
            && self.list_proc_folder(folder).is_none()
        {
            self.system.additions.listings.cached = Some((state, all.clone()));
        }
        all
    }

    /// Nothing had this path until now.
    pub(super) fn hide_from_listings(&mut self, path: &str) {
        if !self.system.additions.listings.begun_at.is_empty() {
            let (entry, listings) = (self.entry_at(path), &mut self.system.additions.listings);
            listings.now += 1;
            listings.made_at.insert(entry, listings.now);
        }
    }

    pub(super) fn stop_hiding_from_listings(&mut self, path: &str) {
        let entry = self.entry_at(path);
        self.system.additions.listings.made_at.remove(&entry);
    }

    fn entry_at(&self, path: &str) -> Entry {
        let name = path.rsplit_once('/').map_or(path, |(_, name)| name);
        (self.inode_of(&Node::Folder(tree::join(path, ".."))), place(name))
    }
}
