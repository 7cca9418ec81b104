//! Does in a user's store what the leader asks.

use super::turns::Kind;
use crate::Node;
use crate::volumes::read::read_chunk;
use bytes::Bytes;
use futures::stream::{self, StreamExt};
use std::sync::Arc;
use tidewater_model::objects::StoreError;
use tidewater_objects::Location;
use tidewater_protocol::wire::stores::StoreReply::{self, Done, Id, NoChunk};
use tidewater_protocol::wire::stores::{Source, StoreCall, StoreOp};
use tidewater_transport::{Class, Flow};

const CHUNKS_AT_ONCE: usize = 2;

pub async fn answer(node: Arc<Node>, call: StoreCall) -> Result<StoreReply, StoreError> {
    let flow = Flow { tenant: call.tenant, weight: 1.0, class: Class::Checkpoint };
    let take =
        |kind| node.store_turns.take(call.tenant, &call.access, &call.url, kind, call.patience);
    let turn = match call.op {
        // It reaches no store, and must be answered while that hangs.
        StoreOp::Mounts => None,
        StoreOp::List { .. } if call.url.is_folder() => Some(take(Kind::Listing).await?),
        _ => Some(take(Kind::Call).await?),
    };
    let work = node.pool.clone();
    let outcome = work.run(flow, async move || carry_out(&node, flow, call).await).await;
    drop(turn);
    outcome
}

async fn carry_out(
    node: &Arc<Node>,
    flow: Flow,
    call: StoreCall,
) -> Result<StoreReply, StoreError> {
    let location = Location::open(&call.access, &call.url)?;
    let location = call.writer.iter().fold(location, Location::for_writer);
    let writer = call.writer.ok_or(StoreError::Refused("the job has no output URL".into()));
    match call.op {
        StoreOp::List { most, unchanged_since } => {
            let tenants = node.tenants.clone();
            let location = location.paid_by(Arc::new(move |work| {
                let _charged = tenants.work_for(flow.tenant);
                work()
            }));
            location.list(most, unchanged_since).await.map(StoreReply::Objects)
        }
        StoreOp::Prepare => location.prepare(writer?).await.map(StoreReply::Place),
        StoreOp::Witness => location.witness(writer?).await.map(StoreReply::Place),
        StoreOp::CheckMoved { from } => location.check_moved(from).await.and(Ok(Done)),
        StoreOp::Mounts => location.mounts().map(StoreReply::Mounts),
        StoreOp::CleanUp => location.clean_up(writer?).await.and(Ok(Done)),
        StoreOp::Begin { mode } => location.begin(writer?, mode).await.map(Id),
        StoreOp::Complete { upload, parts, folder_modes, modified_ns } => {
            let is_published = location.complete(upload, parts, folder_modes, modified_ns).await?;
            Ok(if is_published { Done } else { StoreReply::NameTaken })
        }
        StoreOp::Abort { upload } => location.abort(upload).await.and(Ok(Done)),
        StoreOp::Resolve => location.resolve().await.map(StoreReply::Destination),
        StoreOp::MakeFolder { modes } => location.make_folder(writer?, modes).await.and(Ok(Done)),
        StoreOp::Maker => location.maker().await.map(StoreReply::Maker),
        StoreOp::PutPart { upload, nth, offset, contents } => {
            match gather(node, flow, contents).await {
                Some(contents) => location.put_part(upload, nth, offset, contents).await.map(Id),
                None => Ok(NoChunk),
            }
        }
    }
}

async fn gather(node: &Arc<Node>, flow: Flow, sources: Vec<Source>) -> Option<Vec<Bytes>> {
    let read = async |source| match source {
        Source::Bytes(bytes) => Some(bytes),
        Source::Zeros(len) => Some(vec![0; len].into()),
        Source::Chunk(copies, id, range) => {
            let chunk = read_chunk(node, flow, &copies, id).await.ok()??;
            let mut bytes = chunk.get(range.start..).unwrap_or_default().to_vec();
            bytes.resize(range.len(), 0);
            Some(bytes.into())
        }
    };
    let pieces: Vec<_> = stream::iter(sources).map(read).buffered(CHUNKS_AT_ONCE).collect().await;
    pieces.into_iter().collect()
}
