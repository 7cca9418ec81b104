//! Asks nodes to read back the copies that would remain without another.

use crate::leader::Leader;
use futures::StreamExt;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::NodeId;
use tokio::sync::watch;

const AT_ONCE: usize = 8;
/// For the largest copy on a slow disk. The transport notices a dead node within seconds.
const READ_TIMEOUT: Duration = Duration::from_secs(600);
/// Less than a client waits for a reply.
const PATIENCE: Duration = Duration::from_secs(12);

/// The passes that are under way, one at most for each node. Each closes its channel as it ends.
#[derive(Default)]
pub struct Passes(Mutex<BTreeMap<NodeId, watch::Receiver<()>>>);

/// Waits for as long as one request can. The reading goes on after that, for the sake of the next.
pub async fn read_back(leader: &Arc<Leader>, leaving: NodeId) {
    leader.wait_for(ensure_pass(leader, leaving).changed(), PATIENCE).await;
}

/// Begins one, unless one is under way.
pub fn ensure_pass(leader: &Arc<Leader>, leaving: NodeId) -> watch::Receiver<()> {
    let mut passes = leader.read_backs.0.lock();
    passes.retain(|_, pass| pass.has_changed().is_ok());
    passes.entry(leaving).or_insert_with(|| begin_pass(leader.clone(), leaving)).clone()
}

fn begin_pass(leader: Arc<Leader>, leaving: NodeId) -> watch::Receiver<()> {
    let (under_way, pass) = watch::channel(());
    tokio::spawn(async move {
        let (due, leader) = (leader.decide_at_once(|state| state.due_read_backs(leaving)), &leader);
        let reads = futures::stream::iter(due).for_each_concurrent(AT_ONCE, |due| async move {
            if leader.is_valid()
                && let Ok(reply) = leader.ask_node(&due.contact, &due.request, READ_TIMEOUT).await
            {
                leader.decide_at_once(|state| state.end_read_back(due, reply));
            }
        });
        reads.await;
        drop(under_way);
    });
    pass
}
