//! The chunks of large files. [`tidewater_protocol::chunks`] has the rules.
//!
//! | role | modules |
//! |---|---|
//! | the thread's owner | [`requests`] serves its worker, by way of [`write`] and [`read`] |
//! | a replica | [`replica`] takes and gives chunks, [`upkeep`] deletes and checks them, [`repair`] copies them |

pub mod read;
pub mod repair;
pub mod replica;
pub mod requests;
pub mod upkeep;
mod write;

use crate::Node;
use crate::session::Handle;
use crate::transfers::streams::Opening;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io;
use std::sync::{Arc, Weak};
use std::time::Duration;
use tidewater_model::{Epoch, NodeId, TenantId, ThreadKey};
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::chunks::{VolumeOp, VolumeQuestion, VolumeReply};
use tidewater_protocol::wire::control::Reply;
use tidewater_transport::{BulkReader, BulkWriter, Flow};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many reads and batches of writes a tenant may have under way here. Each holds a few chunks' worth of memory.
const TRANSFERS_AT_ONCE: usize = 8;
const LOOK_FOR_LEASES_EVERY: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct Turns(Mutex<BTreeMap<TenantId, Weak<Semaphore>>>);

impl Turns {
    async fn take(&self, tenant: TenantId) -> OwnedSemaphorePermit {
        let semaphore = {
            let mut all = self.0.lock();
            all.retain(|_, it| it.strong_count() > 0);
            let known = all.get(&tenant).and_then(Weak::upgrade);
            let semaphore = known.unwrap_or_else(|| Semaphore::new(TRANSFERS_AT_ONCE).into());
            all.insert(tenant, Arc::downgrade(&semaphore));
            semaphore
        };
        semaphore.acquire_owned().await.expect("it is never closed")
    }
}

/// The copy of a thread that chunks are read or written for.
#[derive(Clone)]
struct Owner {
    node: Arc<Node>,
    key: ThreadKey,
    epoch: Epoch,
    flow: Flow,
}

impl Owner {
    async fn ask(&self, op: VolumeOp) -> VolumeReply {
        self.node.ask_of_volumes(VolumeQuestion::Owner(self.key, self.epoch, op)).await
    }
}

impl Node {
    async fn ask_of_volumes(&self, question: VolumeQuestion) -> VolumeReply {
        match self.controllers.put(&Question::Volumes(question)).await {
            Some(Reply::Volumes(reply)) => reply,
            _ => VolumeReply::Later,
        }
    }

    pub(crate) async fn open_stream(
        &self,
        address: &str,
        flow: Flow,
        opening: &Opening,
    ) -> io::Result<(BulkWriter, BulkReader)> {
        let (mut writer, reader) = self.endpoint.open(address, flow).await?.split();
        writer.send(opening).await?;
        writer.flush().await?;
        Ok((writer, reader))
    }

    /// Returns once one of them has no lease, or this node has none. A transfer has no deadline, since a link may
    /// be slow, and a node that has stopped may keep its connections alive.
    async fn until_down(&self, nodes: Vec<NodeId>) {
        let are_up = async |session: Handle, nodes: Vec<NodeId>| {
            let is_up = |member: &tidewater_model::Member| member.session.is_some();
            session
                .query(move |it| nodes.iter().all(|&id| it.roster.get(id).is_none_or(is_up)))
                .await
        };
        loop {
            tokio::time::sleep(LOOK_FOR_LEASES_EVERY).await;
            let Some(session) = self.session.lock().clone() else { return };
            if are_up(session, nodes.clone()).await != Some(true) {
                return;
            }
        }
    }
}
