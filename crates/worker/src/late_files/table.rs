//! Which late files a worker knows of, which of them it has open, and what to ask for next.

use super::{LateRequest, MOST_LATE_REQUESTS};
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use tidewater_model::ThreadId;
use tidewater_model::late::{LateFile, LateKey, Want};

/// Each takes one of the worker's mappings. The oldest is closed, and opened again if it is read again.
const MOST_OPEN: usize = 256;
const MOST_VACANT: usize = 1024;

pub struct Table<Opened> {
    by_want: HashMap<&'static Want, &'static LateFile>,
    by_address: BTreeMap<u64, &'static LateFile>,
    /// Wild pointers, which led to no file when the node was asked.
    vacant: BTreeSet<u64>,
    opened: BTreeMap<u64, Opened>,
    oldest_first: VecDeque<u64>,
    wanted: BTreeMap<LateRequest, BTreeSet<ThreadId>>,
    /// Those that have yet to be asked for.
    unasked: VecDeque<LateRequest>,
}

impl<Opened> Default for Table<Opened> {
    fn default() -> Self {
        let (by_want, by_address, vacant, opened, oldest_first, wanted, unasked) =
            Default::default();
        Self { by_want, by_address, vacant, opened, oldest_first, wanted, unasked }
    }
}

impl<Opened> Table<Opened> {
    /// The outer `None` means that the node must be asked.
    pub fn find(&self, key: &LateKey) -> Option<Option<&'static LateFile>> {
        match key {
            LateKey::Want(want) => self.by_want.get(want).copied().map(Some),
            LateKey::Address(address) => {
                let last = self.by_address.range(..=address).next_back().map(|(_, file)| *file);
                let file = last.filter(|file| file.addresses().contains(address));
                (file.is_some() || self.vacant.contains(address)).then_some(file)
            }
        }
    }

    pub fn opened(&self, address: u64) -> Option<&Opened> {
        self.opened.get(&address)
    }

    pub fn all_opened(&self) -> impl Iterator<Item = &Opened> {
        self.opened.values()
    }

    pub fn want(&mut self, request: LateRequest, waiter: Option<ThreadId>) {
        self.unasked.extend((!self.wanted.contains_key(&request)).then(|| request.clone()));
        self.wanted.entry(request).or_default().extend(waiter);
    }

    /// Wants wait for a client, which may be gone. So they leave room for requests that the cluster can answer itself.
    pub fn next_request(&mut self) -> Option<LateRequest> {
        let asked = self.wanted.len() - self.unasked.len();
        let has_room = |request: &LateRequest| match request {
            LateRequest::Find(LateKey::Want(_)) => asked < MOST_LATE_REQUESTS / 2,
            _ => asked < MOST_LATE_REQUESTS,
        };
        self.unasked.remove(self.unasked.iter().position(has_room)?)
    }

    /// Returns the threads that were waiting for it.
    pub fn insert_found(&mut self, key: LateKey, file: Option<LateFile>) -> BTreeSet<ThreadId> {
        match (file, &key) {
            (Some(file), _) => {
                let file =
                    *self.by_address.entry(file.address).or_insert_with(|| Box::leak(file.into()));
                self.by_want.insert(&file.want, file);
            }
            (None, LateKey::Address(address)) => {
                if self.vacant.len() == MOST_VACANT {
                    self.vacant.clear();
                }
                self.vacant.insert(*address);
            }
            (None, LateKey::Want(_)) => {}
        }
        self.wanted.remove(&LateRequest::Find(key)).unwrap_or_default()
    }

    /// Returns the threads that were waiting for it.
    pub fn insert_opened(&mut self, address: u64, opened: Opened) -> BTreeSet<ThreadId> {
        if self.oldest_first.len() == MOST_OPEN {
            self.oldest_first.pop_front().inspect(|oldest| _ = self.opened.remove(oldest));
        }
        self.oldest_first.push_back(address);
        self.opened.insert(address, opened);
        self.wanted.remove(&LateRequest::Open(address)).unwrap_or_default()
    }
}

#[test]
fn wants_that_no_client_answers_do_not_keep_a_moved_thread_from_its_files() {
    let mut table = Table::<()>::default();
    for nth in 0..100 {
        table.want(LateRequest::Find(LateKey::Want(Want::File(format!("/{nth}")))), None);
    }
    assert_eq!(std::iter::from_fn(|| table.next_request()).count(), MOST_LATE_REQUESTS / 2);
    table.want(LateRequest::Open(7), Some(ThreadId(1)));
    assert_eq!(table.next_request(), Some(LateRequest::Open(7)));
    assert_eq!(table.insert_opened(7, ()), [ThreadId(1)].into());
}
