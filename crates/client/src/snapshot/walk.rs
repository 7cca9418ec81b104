//! Lists the rest of the working folder as an attached job is submitted, so that a late listing has the names of that moment.
//!
//! The listings stay on this machine until the job asks for them.

use super::listing::Lister;
use super::mounts;
use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Mutex, Weak, mpsc};
use std::thread;
use std::time::Duration;
use tidewater_model::stored;
use tidewater_model::workspace::{Entry, Folder, View, child, is_within};

/// Each takes about 50 bytes for as long as the job runs.
const MOST_NAMES: usize = 1_000_000;
/// The job is then submitted, and the walk goes on beside it.
const LONGEST_WAIT: Duration = Duration::from_millis(400);

type Listings = Mutex<HashMap<String, Vec<u8>>>;

/// It stops when it is dropped.
#[derive(Default)]
pub struct Walk(Arc<Listings>);

impl Walk {
    pub fn begin(view: &View, lister: &Lister) -> Self {
        let top = view.working_folder.clone();
        let listed = view.folders.iter().filter(|(path, _)| is_within(path, &top));
        let inner = listed.flat_map(|(path, listing)| folders_in(path, listing));
        let unlisted = VecDeque::from_iter(inner.filter(|it| !view.folders.contains_key(it)));
        let (this, (is_running, has_ended)) = (Self::default(), mpsc::channel::<()>());
        if !unlisted.is_empty() {
            let (listings, lister) = (Arc::downgrade(&this.0), lister.clone());
            thread::spawn(move || {
                walk(&top, unlisted, &lister, &listings);
                drop(is_running);
            });
            _ = has_ended.recv_timeout(LONGEST_WAIT);
        }
        this
    }

    #[cfg(test)]
    pub fn has(&self, folder: &str) -> bool {
        self.0.lock().unwrap().contains_key(folder)
    }

    /// `None` unless the walk has been there.
    pub fn take(&self, folder: &str) -> Option<Folder> {
        stored::decode(&self.0.lock().ok()?.remove(folder)?).ok()
    }
}

fn folders_in(path: &str, listing: &Folder) -> impl Iterator<Item = String> {
    let inner = listing.entries.iter().filter(|it| matches!(it.1, Entry::Folder(_)));
    inner.map(move |(name, _)| child(path, name))
}

/// Nearest first. Another file system may be slow to answer.
fn walk(top: &str, mut unlisted: VecDeque<String>, lister: &Lister, listings: &Weak<Listings>) {
    let device = |path: &str| mounts::known(path.as_ref()).map(|it| it.device);
    let (own, mut left) = (device(top), MOST_NAMES);
    while let Some(path) = unlisted.pop_front() {
        if lister.is_private(path.as_ref()) || device(&path) != own {
            continue;
        }
        let listed = lister.list_at_most(path.as_ref(), left).zip(listings.upgrade());
        let Some((listing, listings)) = listed else { return };
        left -= listing.entries.len();
        unlisted.extend(folders_in(&path, &listing));
        listings.lock().expect("no holder panics").insert(path, stored::encode(&listing));
    }
}
