//! Keeps a node's disk free of rot, and of chains that nobody needs; and its memory free of what
//! is long past, and of room that only its busiest moment needed.
//!
//! A holder that was down when it was replaced, or whose notice was lost, cannot tell by itself. So
//! it shows each owner what it keeps. The owner replaces the copies that are corrupt, and dismisses
//! those that are no longer named.

use crate::Node;
use crate::session::Session;
use std::collections::BTreeMap;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::{Epoch, NodeId, ThreadKey};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::entry::Op;
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Location, Reply};
use tidewater_protocol::wire::peer::Notice;
use tokio::task::spawn_blocking;

/// There is most to find just after a restart, so the pauses start short, and double.
const FIRST_PAUSE: Duration = Duration::from_secs(2);
const LONGEST_PAUSE: Duration = Duration::from_secs(60);
/// Read back at each tending, so that rot is found while the other copy is still good.
const SCRUB_BYTES: u64 = 64 << 20;
pub const KEYS_AT_ONCE: usize = 4096;

/// Never returns.
pub async fn tend(node: Arc<Node>) {
    let mut pause = FIRST_PAUSE;
    loop {
        tokio::time::sleep(pause.mul_f64(rand::random_range(0.5..1.5))).await;
        pause = LONGEST_PAUSE.min(2 * pause);
        node.library.scrub().await;
        let store = node.clone();
        let found = spawn_blocking(move || {
            store.library.sweep();
            (store.chains.scrub(SCRUB_BYTES), store.chains.keys(), store.chains.forgotten_spawns())
        });
        let Ok((corrupt, keys, forgotten)) = found.await else { continue };
        let corrupt = if node.is_disk_failing.load(Relaxed) { keys.clone() } else { corrupt };
        node.writers.keep_only(&keys);
        for keys in keys.chunks(KEYS_AT_ONCE) {
            let Some(located) = locate(&node, keys).await else { break };
            show_owners(&node, located, &corrupt);
        }
        for key in ended(&node, &forgotten).await {
            node.chains.forget(key, Stamp::LAST);
        }
        tidy_session(&node).await;
    }
}

async fn tidy_session(node: &Node) -> Option<()> {
    let session = node.session.lock().clone()?;
    session.post(Session::shrink);
    let ended = ended(node, &session.query(|session| session.locations.spawned()).await?).await;
    session.post(|session| ended.into_iter().for_each(|key| session.locations.forget(key)));
    Some(())
}

/// Those that the directory says have ended, for as long as it answers.
async fn ended(node: &Node, keys: &[ThreadKey]) -> Vec<ThreadKey> {
    let mut ended = Vec::new();
    for keys in keys.chunks(KEYS_AT_ONCE) {
        let Some(located) = locate(node, keys).await else { break };
        let gone = located.into_iter().filter(|(_, location)| *location == Location::Gone);
        ended.extend(gone.map(|(key, _)| key));
    }
    ended
}

/// Leaves out the threads of other catalogs.
pub async fn locate(node: &Node, keys: &[ThreadKey]) -> Option<Vec<(ThreadKey, Location)>> {
    let keys = Vec::from_iter(keys.iter().copied().filter(|key| !node.is_set_aside(key.job)));
    let reply = node.controllers.put(&Question::Locate(keys.clone())).await?;
    let Reply::Located(locations) = reply else { return None };
    Some(keys.into_iter().zip(locations).collect())
}

/// `corrupt` is in order.
fn show_owners(node: &Node, located: Vec<(ThreadKey, Location)>, corrupt: &[ThreadKey]) {
    let mut by_owner: BTreeMap<NodeId, Vec<ThreadKey>> = BTreeMap::new();
    let mut unattended = Vec::new();
    for (key, location) in located {
        match location {
            Location::At(owner, _) => by_owner.entry(owner).or_default().push(key),
            Location::Gone => node.chains.forget(key, Stamp::LAST),
            Location::Nowhere => unattended.extend(corrupt.binary_search(&key).map(|_| key)),
        }
    }
    let Some(session) = node.session.lock().clone() else { return };
    for key in unattended {
        session.post(move |session| session.petition(key, (Epoch(0), Op::CopyDamaged)));
    }
    for (owner, keys) in by_owner {
        let (corrupt, sound) = keys.into_iter().partition(|key| corrupt.binary_search(key).is_ok());
        session.post(move |session| {
            session.notify(owner, &Notice::Holding { holder: session.seat.node, sound, corrupt });
        });
    }
}

impl Session {
    fn shrink(&mut self) {
        self.threads.shrink_to(2 * self.threads.len());
        self.locations.shrink();
        self.moves.forget_old_arrivals(self.node.clock.now());
    }

    pub fn on_holding(&mut self, holder: NodeId, sound: &[ThreadKey], corrupt: &[ThreadKey]) {
        let mut needless = Vec::new();
        let sound = sound.iter().map(|key| (*key, false));
        for (key, is_corrupt) in sound.chain(corrupt.iter().map(|key| (*key, true))) {
            let Some(thread) = self.threads.get_mut(&key) else { continue };
            if !thread.custody.is_settled() || !thread.copy.started {
                continue;
            }
            let is_named = thread
                .entry()
                .holders
                .iter()
                .chain(thread.entry().relied_on())
                .any(|named| named.node == holder);
            let keeper = &mut thread.copy.keeper;
            if !is_named {
                // However late this arrives, it cannot touch a copy that was written later.
                needless.push((key, keeper.history().base));
            } else if is_corrupt {
                keeper.mark_broken();
                self.stir(key);
            }
        }
        if !needless.is_empty() {
            self.notify(holder, &Notice::Forget(needless));
        }
    }
}
