//! Has nodes make one job's calls to its stores.
//!
//! Invariant: one node's failure is never taken for the store's, while there is another node to ask.

use super::claims::Claim;
use super::lanes::Lane;
use crate::leader::Leader;
use crate::records::JobStores;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::objects::{Found, StoreError, Url, Writer};
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_protocol::wire::stores::{StoreCall, StoreOp, StoreReply};
use tokio::time::{Instant, timeout};

/// A shared folder may hang on one node. This doubles whenever it runs out, so a slow one still gets through.
const FIRST_PATIENCE: Duration = Duration::from_secs(20);
/// For S3 from the start, since a node gives up on a silent server itself.
const MOST_PATIENCE: Duration = Duration::from_secs(900);
/// A call is reported as trouble once it has taken this long, and then so often.
const SLOW: Duration = Duration::from_secs(10);
const REPORT_EVERY: Duration = Duration::from_secs(2);
/// About S3. In a shared folder, a single node may have the uid that it takes.
const MOST_OPINIONS: usize = 8;

pub type Result<T> = std::result::Result<T, StoreError>;
/// Is told why a call has yet to succeed, and says whether to go on.
pub type CarriesOn<'a> = &'a (dyn Fn(&StoreError) -> bool + Sync);

pub struct StoreClient<'a> {
    pub(super) leader: &'a Leader,
    pub(super) stores: &'a JobStores,
    /// Set if the calls are about the job's output.
    pub(super) writer: Option<Writer>,
    pub(super) carries_on: CarriesOn<'a>,
    /// One node writes in a shared folder while it can, since another may have other caches, or another uid.
    writing_node: Mutex<Option<String>>,
    patience: Arc<Mutex<Duration>>,
}

impl<'a> StoreClient<'a> {
    pub fn new(
        leader: &'a Leader,
        stores: &'a JobStores,
        writer: Option<Writer>,
        carries_on: CarriesOn<'a>,
    ) -> Self {
        Self {
            leader,
            stores,
            writer,
            carries_on,
            writing_node: None.into(),
            patience: Arc::new(FIRST_PATIENCE.into()),
        }
    }

    pub(super) fn for_writer(&self, writer: Writer) -> Self {
        Self {
            writer: Some(writer),
            writing_node: None.into(),
            patience: self.patience.clone(),
            ..*self
        }
    }

    pub(super) fn lane(&self, url: &Url) -> Arc<Lane> {
        self.leader.stores.lanes.of(self.stores.tenant, &self.stores.access, url)
    }

    pub(super) async fn claim_name(&self, url: &Url) -> Claim<'_> {
        self.leader.stores.claims.take(&self.stores.access, url).await
    }

    /// In a random order.
    pub(super) fn nodes(&self) -> Vec<String> {
        self.leader.decide_at_once(|state| state.nodes_for_stores())
    }

    fn is_out_of_reach(&self, contact: &str) -> bool {
        self.leader.decide_at_once(|state| state.is_out_of_reach(name_in(contact)))
    }

    /// A folder that no node has mounted is left to the caller, who may find that it has moved.
    pub async fn call(&self, url: &Url, op: StoreOp) -> Result<StoreReply> {
        tidewater_objects::retry(|| self.attempt(url, &op), |why| self.tries_again(why)).await
    }

    pub(super) fn tries_again(&self, why: &StoreError) -> bool {
        why.may_pass() && !matches!(why, StoreError::Unmounted(_)) && (self.carries_on)(why)
    }

    pub(super) async fn attempt(&self, url: &Url, op: &StoreOp) -> Result<StoreReply> {
        let mut nodes = self.nodes();
        let writing = self.writing_node.lock().clone();
        nodes.retain(|node| Some(node) != writing.as_ref());
        nodes.splice(..0, writing);
        self.ask_in_turn(nodes, url, op).await.inspect_err(|_| *self.writing_node.lock() = None)
    }

    /// Goes on until one of them succeeds, or the fault is seen to be the store's.
    pub(super) async fn ask_in_turn(
        &self,
        mut nodes: Vec<String>,
        url: &Url,
        op: &StoreOp,
    ) -> Result<StoreReply> {
        let (lane, is_shared) = (self.lane(url), url.bucket().is_none());
        let suspects = lane.suspects();
        nodes.sort_by_key(|node| suspects.get(node));
        let (mut refusals, mut fault, mut silence, mut out_of_reach) =
            (Vec::new(), None, None, None);
        let (mut hidden, mut unmounted, mut lacks_chunk) = (Vec::new(), None, false);
        for node in nodes.into_iter().take(if is_shared { usize::MAX } else { MOST_OPINIONS }) {
            let error = match self.ask(&node, url, op).await {
                Some(Ok(StoreReply::Found(Found::Hidden))) => {
                    hidden.push(node);
                    continue;
                }
                // It may be cut off from the replicas. In a shared folder the file begins again, so that one node writes it.
                Some(Ok(StoreReply::NoChunk)) => {
                    lane.suspect(&node);
                    if is_shared {
                        return Ok(StoreReply::NoChunk);
                    }
                    lacks_chunk = true;
                    continue;
                }
                Some(Ok(reply)) => {
                    *self.writing_node.lock() =
                        (is_shared && self.writer.is_some()).then_some(node);
                    return Ok(reply);
                }
                // S3 has said so itself, or else the node has checked that it sees the writer's folder.
                Some(Err(missing @ StoreError::Missing(_)))
                    if !is_shared || self.writer.is_some() =>
                {
                    return Err(missing);
                }
                answer => answer.and_then(Result::err),
            };
            if error.as_ref().is_none_or(StoreError::may_pass) {
                lane.suspect(&node);
            }
            match error {
                // It may yet write that part, so the upload is spoilt.
                None if is_shared && matches!(op, StoreOp::PutPart { .. }) => {
                    return Err(StoreError::Missing(url.clone()));
                }
                None if self.is_out_of_reach(&node) => out_of_reach = Some(no_answer(&node, url)),
                None => silence = Some(no_answer(&node, url)),
                Some(why @ StoreError::Node(_)) => fault = Some(why),
                Some(why @ StoreError::Unmounted(_)) => unmounted = Some(why),
                Some(error @ StoreError::Unavailable(_)) => return Err(error),
                Some(refusal) => refusals.push(refusal),
            }
        }
        if silence.is_none()
            && hidden.len() > usize::from(fault.is_some())
            && (out_of_reach.is_none() || self.is_admitted(&hidden[0], url).await)
        {
            return Ok(StoreReply::Found(Found::Hidden));
        }
        if lacks_chunk && refusals.len() < 2 {
            return Ok(StoreReply::NoChunk);
        }
        // The store may admit only the node that is out of reach, and a refusal is final.
        let (fault, silence) = (fault.or(unmounted), silence.or(out_of_reach));
        let is_agreed = silence.is_none() && (refusals.len() > 1 || fault.is_none());
        let unavailable = match fault {
            Some(unmounted @ StoreError::Unmounted(_)) => unmounted,
            Some(fault) => StoreError::Unavailable(fault.to_string()),
            None => StoreError::Node("no node is up".into()),
        };
        Err(refusals.pop().filter(|_| is_agreed).or(silence).unwrap_or(unavailable))
    }

    /// S3 hides every name from a node that it does not admit, so that is told by beginning an upload.
    async fn is_admitted(&self, node: &str, url: &Url) -> bool {
        url.bucket().is_some()
            && matches!(self.ask(node, url, &StoreOp::Prepare).await, Some(Ok(_)))
    }

    /// `None` if the node does not answer, in which case it may still act.
    pub(super) async fn ask(
        &self,
        node: &str,
        url: &Url,
        op: &StoreOp,
    ) -> Option<Result<StoreReply>> {
        let lane = self.lane(url);
        let _turn = match op {
            StoreOp::Mounts => None,
            _ => Some(lane.calls.acquire().await),
        };
        let patience = url.bucket().map_or(*self.patience.lock(), |_| MOST_PATIENCE);
        let request = Request::Store(Box::new(StoreCall {
            tenant: self.stores.tenant,
            access: self.stores.current_access(),
            url: url.clone(),
            op: op.clone(),
            writer: self.writer.clone(),
            patience,
        }));
        let began = Instant::now();
        let mut reply = std::pin::pin!(self.leader.ask_node(node, &request, patience));
        loop {
            match timeout(REPORT_EVERY, &mut reply).await {
                Ok(Ok(Reply::Store(outcome))) => return Some(outcome),
                Ok(_) if began.elapsed() >= patience => {
                    *self.patience.lock() = MOST_PATIENCE.min(2 * patience);
                    return None;
                }
                Err(_) if began.elapsed() < SLOW || (self.carries_on)(&no_answer(node, url)) => {}
                _ => return None,
            }
        }
    }
}

fn name_in(contact: &str) -> &str {
    contact.rsplit_once('@').map_or(contact, |(name, _)| name)
}

fn no_answer(contact: &str, url: &Url) -> StoreError {
    StoreError::Node(format!("{} has not answered about {url}", name_in(contact)))
}

pub fn odd_reply() -> StoreError {
    StoreError::Node("a node did not answer as it should".into())
}
