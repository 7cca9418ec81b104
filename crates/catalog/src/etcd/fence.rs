//! Reads and writes that succeed only while one term lasts.

use super::Client;
use super::api::{KeyValue, Op, Range, Txn, TxnReply};
use crate::Error;

pub(super) const LEADER: &str = "tidewater/leader";

#[derive(Clone, Copy)]
pub(super) struct Fence<'a> {
    pub client: &'a Client,
    /// The revision at which this term wrote [`LEADER`].
    pub term: i64,
}

impl Fence<'_> {
    pub async fn apply(self, ops: Vec<Op>) -> Result<TxnReply, Error> {
        let reply = self.client.call(&Txn::if_written_at(LEADER, self.term, ops)).await;
        if reply.succeeded { Ok(reply) } else { Err(Error::NotLeader) }
    }

    /// A `local` read sees all that earlier terms wrote, since a member that lacks any of it has yet
    /// to hear of this term, and fails the fence. A quorum is then asked after all.
    pub async fn read(self, range: Range) -> Result<Vec<KeyValue>, Error> {
        let mut reply = self.apply(vec![Op::range(range.clone())]).await;
        if reply.is_err() && range.local {
            reply = self.apply(vec![Op::range(Range { local: false, ..range })]).await;
        }
        let mut reply = reply?;
        let range = reply.replies.pop().and_then(|reply| reply.range);
        Ok(range.ok_or_else(|| Error::Damaged("etcd left a read unanswered".into()))?.pairs)
    }
}
