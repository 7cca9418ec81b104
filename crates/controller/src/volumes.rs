//! Does what the leader's state has decided about volumes, and reads their chunks for clients.

use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::output::Pieces;
use crate::state::{PendingVolumeRepair, State};
use bytes::Bytes;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::{JobId, JobRef};
use tidewater_protocol::chunks::{ChunkId, Runs, Writer};
use tidewater_protocol::wire::chunks::Repaired;
use tidewater_protocol::wire::peer::{Notice, Reply, Request};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep};

const LOOK_EVERY: Duration = Duration::from_millis(100);
/// For a whole volume on a slow link. The transport notices a dead node within seconds.
const REPAIR_TIMEOUT: Duration = Duration::from_secs(3600);
const READ_TIMEOUT: Duration = Duration::from_secs(10);
/// A client whose download breaks has to begin again.
const READ_PATIENCE: Duration = Duration::from_secs(15);

pub async fn tend(leader: Arc<Leader>) {
    let (mut repairs, mut finishing) = (JoinSet::new(), JoinSet::new());
    while let Ok(chores) = leader.decide(State::take_volume_chores).await {
        for (contact, names) in chores.news {
            leader.tell_node(&contact, &Notice::Volumes(names));
        }
        for (contact, key, number) in chores.sweeps {
            leader.tell_node(&contact, &Notice::Sweep(key, number));
        }
        chores.repairs.into_iter().for_each(|it| _ = repairs.spawn(repair(leader.clone(), it)));
        finishing.try_join_next();
        if finishing.is_empty() && !chores.ended.is_empty() {
            let leader = leader.clone();
            finishing.spawn(async move {
                for writer in chores.ended {
                    // The next scan finds it again.
                    let _ = finish(&leader, writer).await;
                }
            });
        }
        tokio::select! {
            () = sleep(LOOK_EVERY) => {}
            Some(_) = repairs.join_next() => while repairs.try_join_next().is_some() {},
        }
    }
}

async fn repair(leader: Arc<Leader>, repair: PendingVolumeRepair) {
    let request = Request::RepairVolume(repair.request.clone());
    let outcome = match leader.ask_node(&repair.contact, &request, REPAIR_TIMEOUT).await {
        Ok(Reply::VolumeRepaired(outcome)) => outcome,
        _ => Repaired::Failed("it did not answer".into()),
    };
    leader.decide_at_once(|state| state.end_volume_repair(repair, outcome));
}

/// Releases all that a thread which has ended did not deliver.
async fn finish(leader: &Leader, writer: Writer) -> Result<()> {
    let (listing, segments) =
        leader.list_files(JobRef { job: writer.job, task: writer.task }).await?;
    let files = Vec::from_iter(
        listing
            .written_by((writer.task, writer.key.thread))
            .map(|(_, file)| file.span_records.clone()),
    );
    drop(listing);
    let (stored, mut delivered) =
        (leader.decide(|state| state.chunks_of(writer)).await?, Runs::default());
    for records in files {
        let mut pieces = Pieces::new(leader.store.clone(), segments.clone(), records);
        while let Some(named) = pieces.next_span().await?.map(|span| span.chunks()) {
            let runs = stored.overlapping(&named).filter(|_| !named.is_empty());
            delivered.extend(
                runs.map(|(run, _)| (run.start.max(named.start)..run.end.min(named.end), ())),
            );
        }
    }
    leader.decide(|state| state.finish_volumes(writer, delivered)).await
}

/// A chunk that the job's output names.
pub async fn read_chunk(leader: &Leader, job: JobId, id: ChunkId) -> Result<Bytes> {
    let deadline = Instant::now() + READ_PATIENCE;
    loop {
        match try_to_read(leader, job, id).await {
            Err(Error::Unavailable(_)) if Instant::now() < deadline => sleep(LOOK_EVERY).await,
            outcome => return outcome,
        }
    }
}

async fn try_to_read(leader: &Leader, job: JobId, id: ChunkId) -> Result<Bytes> {
    let find = |state: &mut State| Ok((state.copies_of(job, id)?, state.tenant_of(job)));
    let (copies, tenant) = leader.decide_at_once(find)?;
    let request = Request::ReadChunk(tenant, copies.name, id);
    for address in copies.replicas.iter().filter_map(|(_, address)| address.as_ref()) {
        if let Ok(Reply::Chunk(Some(bytes))) =
            leader.ask_node(address, &request, READ_TIMEOUT).await
        {
            return Ok(bytes);
        }
    }
    Err(Error::Unavailable("no node gives a part of the file just now".into()))
}
