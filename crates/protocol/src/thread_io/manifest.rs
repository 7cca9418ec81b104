//! Lets a parent that has joined a child find all the child's mail without waiting for it.
//!
//! Ports are independent, so the news of an exit can pass mail that the child sent before it. The child's
//! worker therefore sends a *manifest* just before that news, on the same stream. It says where each of the
//! child's other streams to the parent ends. The parent's worker takes it, and the program never sees it.
//!
//! It also lists streams to threads that may be ancestors, and each parent passes those on: see `family_mail`.
//!
//! Invariants: no receive times out while a manifest has promised it a message. A child's mail counts as
//! having arrived between its spawn and its manifest, so a receive from anyone keeps the order that joins have made.

use super::family_mail::StreamEnd;
use super::post::Key;
use super::{Effects, ThreadIo};
use tidewater_abi::port;
use tidewater_model::ThreadId;

/// No message of a program's begins like this: see `tidewater_abi::join`. Each stream follows, as four words.
const MARK: &[u8] = b"\xffstreams";

impl ThreadIo {
    /// `None` if there is no stream to list but that of the result. A replay makes the same one.
    pub(super) fn manifest(&self, parent: ThreadId) -> Option<Vec<u8>> {
        let from = self.me();
        let to_parent = self.outbox.ends_to(parent).map(|(to, end)| StreamEnd { from, to, end });
        let all = self.family_mail.streams(from).chain(to_parent);
        let streams = all.filter(|it| !it.to.is_join() && it.end > 0);
        let words = streams.flat_map(|it| [it.from.0, it.to.peer.0, it.to.port, it.end]);
        let list = Vec::from_iter(words.flat_map(u64::to_le_bytes));
        (!list.is_empty()).then(|| [MARK, &list].concat())
    }

    /// Takes the manifests that a receive from `from` on the join port would find.
    pub(super) fn take_manifests(&mut self, from: Option<ThreadId>, fx: &mut Effects) {
        while let Some(peer) = from.or_else(|| self.inbox.first_ready(port::JOIN))
            && let key = (Key { peer, port: port::JOIN })
            && let Some(len) = self.inbox.next_len(key)
            && self.inbox.next_begins_with(key, MARK)
        {
            let mut manifest = vec![0; len];
            self.inbox.take(key, &mut manifest, &mut fx.post(self.identity));
            let (words, _) = manifest[MARK.len()..].as_chunks();
            let streams = words.as_chunks().0.iter().map(|words| {
                let [from, to, port, end] = words.map(u64::from_le_bytes);
                StreamEnd { from: ThreadId(from), to: Key { peer: ThreadId(to), port }, end }
            });
            let (mine, others): (Vec<_>, _) = streams.partition(|it| it.to.peer == self.me());
            for StreamEnd { from, to, end } in mine.into_iter().flat_map(StreamEnd::each) {
                self.inbox.expect(Key { peer: from, ..to }, end);
            }
            self.family_mail.on_manifest(peer, others);
        }
    }
}
