//! Does in a user's store what the leader asks.

use super::turns::Kind;
use crate::Node;
use crate::volumes::read::read_chunk;
use bytes::Bytes;
use futures::stream::{self, StreamExt, TryStreamExt};
use std::{ops::Range, sync::Arc};
use tidewater_model::objects::{Access, Object, StoreError};
use tidewater_objects::Location;
use tidewater_protocol::wire::stores::StoreReply::{self, Differs, Done, Id, NoChunk, Placed};
use tidewater_protocol::wire::stores::{Source, StoreCall, StoreOp};
use tidewater_transport::{Class, Flow};

const CHUNKS_AT_ONCE: usize = 2;
/// The most that is asked of a store at once.
const RANGE_BYTES: usize = 4 << 20;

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
                let _charged = tenants.work_unbroken_for(flow.tenant);
                work()
            }));
            location.list(most, unchanged_since).await.map(StoreReply::Objects)
        }
        StoreOp::Prepare => location.prepare(writer?).await.map(StoreReply::Place),
        StoreOp::Witness => location.witness(writer?).await.map(StoreReply::Place),
        StoreOp::CheckMoved { from } => location.check_moved(from).await.and(Ok(Done)),
        StoreOp::Mounts => location.mounts().map(StoreReply::Mounts),
        StoreOp::CleanUp => location.clean_up(writer?).await.and(Ok(Done)),
        StoreOp::Begin(draft) => location.begin(writer?, draft).await.map(Id),
        StoreOp::Complete { upload, parts, draft, displaced } => {
            location.complete(writer?, upload, parts, draft, displaced).await.map(Placed)
        }
        StoreOp::Remove { upload, displaced } => {
            location.remove(upload, displaced).await.map(Placed)
        }
        StoreOp::Abort { upload } => location.abort(upload).await.and(Ok(Done)),
        StoreOp::Resolve => location.resolve().await.map(StoreReply::Destination),
        StoreOp::MakeFolder { modes } => location.make_folder(writer?, modes).await.and(Ok(Done)),
        StoreOp::Look => location.look().await.map(StoreReply::Found),
        StoreOp::PutPart { upload, nth, offset, contents } => {
            match gather(node, flow, &call.access, contents).await? {
                Some(contents) => location.put_part(upload, nth, offset, contents).await.map(Id),
                None => Ok(NoChunk),
            }
        }
        StoreOp::Compare { object, offset, contents } => {
            let Some(ours) = gather(node, flow, &call.access, contents).await? else {
                return Ok(NoChunk);
            };
            let (ours, start) = (ours.concat(), offset as usize);
            let theirs = read_object(&call.access, &object, start..start + ours.len()).await?;
            Ok(if ours == theirs { Done } else { Differs })
        }
    }
}

/// `None` if no replica gives one of the chunks.
async fn gather(
    node: &Arc<Node>,
    flow: Flow,
    access: &Access,
    sources: Vec<Source>,
) -> Result<Option<Vec<Bytes>>, StoreError> {
    let read = async |source| {
        Ok(match source {
            Source::Bytes(bytes) => Some(bytes),
            Source::Zeros(len) => Some(vec![0; len].into()),
            Source::Chunk(copies, id, range) => {
                read_chunk(node, flow, &copies, id).await.ok().flatten().map(|chunk| {
                    let mut bytes = chunk.get(range.start..).unwrap_or_default().to_vec();
                    bytes.resize(range.len(), 0);
                    bytes.into()
                })
            }
            Source::Object(object, range) => {
                Some(read_object(access, &object, range).await?.into())
            }
        })
    };
    let pieces = stream::iter(sources).map(read).buffered(CHUNKS_AT_ONCE);
    pieces.try_collect::<Vec<_>>().await.map(|pieces| pieces.into_iter().collect())
}

async fn read_object(
    access: &Access,
    object: &Object,
    range: Range<usize>,
) -> Result<Vec<u8>, StoreError> {
    let (location, mut bytes) = (Location::open(access, &object.url)?, Vec::new());
    for start in range.clone().step_by(RANGE_BYTES) {
        let end = range.end.min(start + RANGE_BYTES);
        bytes = location.read(object.clone(), start as u64..end as u64, bytes).await?;
    }
    Ok(bytes)
}
