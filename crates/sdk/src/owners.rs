//! The threads whose channels this thread has senders for, and which of them it has joined.
//!
//! A send to a joined thread fails at once, as it does with the standard library's channels.
//! A thread is listed only while there are senders for it, or a long job's list would only grow.

use crate::ThreadId;
use std::collections::BTreeMap;
use std::sync::Mutex;

static OWNERS: Mutex<BTreeMap<ThreadId, Owner>> = Mutex::new(BTreeMap::new());

#[derive(Default)]
struct Owner {
    senders: u64,
    is_joined: bool,
}

pub fn add_sender(owner: ThreadId) {
    OWNERS.lock().unwrap().entry(owner).or_default().senders += 1;
}

pub fn remove_sender(owner: ThreadId) {
    let mut owners = OWNERS.lock().unwrap();
    let senders = &mut owners.get_mut(&owner).expect("every sender is counted").senders;
    *senders -= 1;
    if *senders == 0 {
        owners.remove(&owner);
    }
}

pub fn note_joined(child: ThreadId) {
    OWNERS.lock().unwrap().entry(child).and_modify(|owner| owner.is_joined = true);
}

pub fn is_joined(owner: ThreadId) -> bool {
    OWNERS.lock().unwrap().get(&owner).is_some_and(|owner| owner.is_joined)
}
