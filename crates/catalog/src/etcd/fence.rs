//! Reads and writes that succeed only while one term lasts.

use super::Client;
use super::api::{Compare, KeyValue, Op, Range, Txn, TxnReply};
use crate::Error;
use std::time::Duration;

pub(super) const LEADER: &str = "tidewater/leader";
pub(super) const BEAT: &str = "tidewater/beat";
const RETRY: Duration = Duration::from_millis(100);

#[derive(Clone, Copy)]
pub(super) struct Fence<'a> {
    pub client: &'a Client,
    /// The revision at which this term wrote [`LEADER`].
    pub term: i64,
    /// What this term, and no other, writes to [`BEAT`].
    pub beat: &'a [u8],
}

impl Fence<'_> {
    /// Success is one member's word, and so is certain only if the term is valid afterwards.
    pub async fn apply(self, ops: Vec<Op>) -> Result<TxnReply, Error> {
        let txn = self.txn(ops);
        loop {
            let reply = self.client.call(&txn).await;
            if reply.succeeded {
                return Ok(reply);
            }
            self.apply_on_a_majority(vec![Op::range(Range::key(LEADER))]).await?;
        }
    }

    pub async fn apply_on_a_majority(self, ops: Vec<Op>) -> Result<(), Error> {
        let txn = self.txn(ops);
        let succeeded = self.client.vote(&txn, |reply| Some(reply.succeeded)).await;
        if succeeded { Ok(()) } else { Err(Error::NotLeader) }
    }

    /// A takeover rewrites both keys, so while the beat is this term's the term has not ended.
    fn txn(self, ops: Vec<Op>) -> Txn {
        let witness = vec![Compare::has_value(BEAT, self.beat)];
        Txn::if_written_at(LEADER, self.term, ops).witnessed_by(witness)
    }
}

/// What the log is read through.
pub(super) trait Source: Copy + Send {
    fn read(self, range: Range) -> impl Future<Output = Result<Vec<KeyValue>, Error>> + Send;
}

impl Source for Fence<'_> {
    /// A `local` read sees all that earlier terms wrote, since a member that lacks any of it has yet
    /// to hear of this term, and fails the fence. A quorum is then asked after all.
    async fn read(self, range: Range) -> Result<Vec<KeyValue>, Error> {
        let txn = self.txn(vec![Op::range(range.clone())]);
        let mut reply = self.client.call(&txn).await;
        if !reply.succeeded {
            reply = self.apply(vec![Op::range(Range { local: false, ..range })]).await?;
        }
        let range = reply.replies.pop().and_then(|reply| reply.range);
        Ok(range.ok_or_else(|| Error::Damaged("etcd left a read unanswered".into()))?.pairs)
    }
}

/// One member's own copy, whoever leads. A learner answers this too.
impl Source for &Client {
    async fn read(self, range: Range) -> Result<Vec<KeyValue>, Error> {
        loop {
            match self.call_once(&range.clone().locally()).await {
                Ok(reply) => return Ok(reply.pairs),
                Err(error) if error.is::<prost::DecodeError>() => {
                    return Err(Error::Damaged(format!("{error:#}")));
                }
                Err(_) => tokio::time::sleep(RETRY).await,
            }
        }
    }
}
