//! Decides which node may read, change or drop a chain that this node holds.
//!
//! Invariant: a chain that is here is touched only by the node that began it, by one that the directory has
//! named as its thread's owner, or by one that such a node has released the thread to. So a stolen key reaches
//! only the threads that its own node has run, and those only until a later owner has written.
//!
//! The holder remembers those nodes, so it has to ask the directory only after a restore or a lost notice.

use crate::Node;
use crate::control::controllers::RETRY;
use crate::session::Session;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{NodeId, ThreadKey};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Location, Reply};
use tidewater_protocol::wire::peer::Notice;
use tokio::sync::oneshot;

/// Enough to outlast a change of leader.
const PATIENCE: Duration = Duration::from_millis(2500);

/// A thread may move many times without writing, and only its last few owners can have a write on its way.
const MOST_WRITERS: usize = 4;

/// The name in a certificate.
pub type Name = Arc<str>;

/// For each chain, the nodes that are let at it, in the order in which they have owned its thread.
#[derive(Default)]
pub struct Writers(Mutex<HashMap<ThreadKey, Vec<Name>>>);

impl Writers {
    /// Whether this node is one of them. If so, those before it no longer are.
    fn admit(&self, key: ThreadKey, name: &str) -> bool {
        let mut writers = self.0.lock();
        let Some(names) = writers.get_mut(&key) else { return false };
        let at = names.iter().position(|it| **it == *name);
        at.map(|at| drop(names.drain(..at))).is_some()
    }

    /// This node is known to be the owner.
    fn note_owner(&self, key: ThreadKey, name: &str) {
        if !self.admit(key, name) {
            self.0.lock().insert(key, vec![name.into()]);
        }
    }

    pub fn note_release(&self, key: ThreadKey, from: &str, to: &str) {
        if let Some(names) = self.0.lock().get_mut(&key)
            && let Some(at) = names.iter().position(|it| **it == *from)
        {
            names.truncate(at + 1);
            names.retain(|it| **it != *to);
            names.push(to.into());
            names.drain(..names.len().saturating_sub(MOST_WRITERS));
        }
    }

    /// `held` is in order.
    pub fn keep_only(&self, held: &[ThreadKey]) {
        let mut writers = self.0.lock();
        writers.retain(|key, _| held.binary_search(key).is_ok());
        let len = writers.len();
        writers.shrink_to(2 * len);
    }
}

/// Whether the sender is let at the chain without a word from the directory.
fn is_known(node: &Node, sender: &str, key: ThreadKey) -> bool {
    let is_vacant = node.chains.is_vacant(key);
    if is_vacant {
        node.writers.0.lock().insert(key, vec![sender.into()]);
    }
    is_vacant || node.writers.admit(key, sender)
}

/// Notes each thread's owner, and returns the threads that have gone.
async fn ask_directory(node: &Node, mut keys: Vec<ThreadKey>) -> Option<Vec<ThreadKey>> {
    keys.retain(|key| !node.is_set_aside(key.job));
    let (question, began) = (Question::Owners(keys.clone()), Instant::now());
    while began.elapsed() < PATIENCE {
        let Some(Reply::Owners(owners)) = node.controllers.put(&question).await else {
            tokio::time::sleep(RETRY).await;
            continue;
        };
        let mut gone = Vec::new();
        for (key, owner) in keys.into_iter().zip(owners) {
            match owner {
                (_, Some(name)) => node.writers.note_owner(key, &name),
                (Location::Gone, _) => gone.push(key),
                _ => {}
            }
        }
        return Some(gone);
    }
    None
}

/// Whether `sender` may touch each chain. No sender is this node itself. It blocks.
pub fn allow(node: &Arc<Node>, sender: Option<&Name>, keys: &[ThreadKey]) -> Vec<bool> {
    let Some(sender) = sender else {
        for &key in keys.iter().filter(|key| !is_known(node, &node.spec.name, **key)) {
            node.writers.note_owner(key, &node.spec.name);
        }
        return vec![true; keys.len()];
    };
    let is_allowed = |key: &ThreadKey| is_known(node, sender, *key);
    let doubtful = Vec::from_iter(keys.iter().copied().filter(|key| !is_allowed(key)));
    if doubtful.is_empty() {
        return vec![true; keys.len()];
    }
    let ((tell, told), asker) = (oneshot::channel(), node.clone());
    tokio::spawn(async move { tell.send(ask_directory(&asker, doubtful).await) });
    let _ = told.blocking_recv();
    keys.iter().map(is_allowed).collect()
}

/// A refusal breaks the stream, since any answer would be taken to mean that the copy is lost. It blocks.
pub fn allow_reading<T>(
    node: &Arc<Node>,
    sender: &Name,
    wanted: &[(ThreadKey, T)],
) -> io::Result<()> {
    let keys = Vec::from_iter(wanted.iter().map(|(key, _)| *key));
    if allow(node, Some(sender), &keys).contains(&false) {
        return Err(io::Error::other(format!("{sender} asked for a thread that it does not own")));
    }
    Ok(())
}

/// Drops what the sender may have dropped. Whatever is wrongly kept is dismissed again at the next tending.
pub fn forget(node: &Arc<Node>, sender: Name, chains: Vec<(ThreadKey, Stamp)>) {
    let is_allowed = move |node: &Node, key| is_known(node, &sender, key);
    let (known, doubtful): (Vec<_>, Vec<_>) =
        chains.into_iter().partition(|(key, _)| is_allowed(node, *key));
    known.into_iter().for_each(|(key, before)| node.chains.forget(key, before));
    if doubtful.is_empty() {
        return;
    }
    let node = node.clone();
    tokio::spawn(async move {
        let mut gone = ask_directory(&node, doubtful.iter().map(|(key, _)| *key).collect()).await?;
        gone.sort();
        for (key, before) in doubtful {
            if gone.binary_search(&key).is_ok() || is_allowed(&node, key) {
                node.chains.forget(key, before);
            }
        }
        Some(())
    });
}

impl Session {
    /// Spares the thread's next write a wait for the directory.
    pub fn tell_holders_of_release(&mut self, key: ThreadKey, to: NodeId) {
        let Some(to) = self.roster.get(to).map(|member| member.spec.name.clone()) else { return };
        for holder in self.threads[&key].copy.keeper.holders() {
            if holder.node == self.seat.node {
                self.node.writers.note_owner(key, &self.node.spec.name);
                self.node.writers.note_release(key, &self.node.spec.name, &to);
            } else {
                self.notify(holder.node, &Notice::Released { key, to: to.clone() });
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use tidewater_model::{JobId, ThreadId};

    #[test]
    fn a_chain_passes_from_owner_to_owner_and_to_nobody_else() {
        let (writers, key) = (Writers::default(), ThreadKey { job: JobId(1), thread: ThreadId(0) });
        writers.note_owner(key, "a");
        writers.note_release(key, "thief", "thief");
        writers.note_release(key, "a", "b");
        writers.note_release(key, "b", "c");
        assert!(!writers.admit(key, "thief"));
        assert!(writers.admit(key, "a"), "its last write may be on its way");
        assert!(writers.admit(key, "c"));
        assert!(!writers.admit(key, "a") && !writers.admit(key, "b"));
    }
}
