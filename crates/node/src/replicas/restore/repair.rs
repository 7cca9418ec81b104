//! Copies to this disk the checkpoint and log of a thread that has no owner, without running it.
//!
//! Invariant: what is copied is what a restore would have chosen, so it has every confirmed write.

use super::fetch::{consult, receive_logs};
use crate::Node;
use crate::replicas::holder::{self, Intake};
use crate::transfers::errand::CHUNK_BYTES;
use crate::transfers::streams::{Deposit, Head, Opening, chunk_buffer, read_pages};
use anyhow::{Context, Result, bail, ensure};
use bytes::Bytes;
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::ThreadKey;
use tidewater_protocol::chain::{Append, Save, Summary};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::recovery::{Recovery, Sought};
use tidewater_protocol::wire::peer::{Repair, Reply};
use tidewater_transport::{Class, Flow};
use tokio::task::spawn_blocking;

const UNREADABLE: &str = "the other copy cannot be read";

pub async fn repair(node: Arc<Node>, repair: Repair) -> Result<()> {
    let Repair { chain, holders, tenant, weight } = repair;
    let session = node.session.lock().clone().context("it has no lease")?;
    let asked = session.query(move |session| session.before_asking(&holders)).await;
    let (addresses, known) = asked.context("it has no lease")?;
    let decision = consult(&node, std::slice::from_ref(&chain), &addresses, known).await.pop();
    let Some(Recovery::From { stamp, sources, log_source, log }) = decision else {
        bail!("no holder that can be believed has answered");
    };
    let (flow, disk) = (Flow { tenant, weight, class: Class::Checkpoint }, node.disk.clone());
    let copy = move || {
        // A holder that has restarted may have some or all of it already.
        let held = || node.chains.verify(chain.key).ok().filter(|it| it.stamp == stamp);
        let source = sources.iter().find_map(|source| addresses[source].as_ref());
        if let Some(source) = source.filter(|_| !stamp.is_birth() && held().is_none()) {
            let (epoch, log_from) = (chain.epoch, log.log.start);
            let save = Save { epoch, stamp, base: None, log_from, keep: Some(stamp) };
            copy_checkpoint(&node, source, flow, chain.key, save)?;
        }
        if let Some(source) = addresses[&log_source].as_ref().filter(|_| !log.log.is_empty()) {
            copy_log(&node, source, flow, &chain, &log)?;
        }
        ensure!(held().is_some_and(|it| it.log.end >= log.log.end), "the copy does not read back");
        Ok(())
    };
    tokio::select! {
        copied = spawn_blocking(copy) => copied?,
        () = disk.hung() => bail!("its disk does not answer"),
    }
}

fn copy_checkpoint(
    node: &Arc<Node>,
    source: &str,
    flow: Flow,
    key: ThreadKey,
    save: Save,
) -> Result<()> {
    let (mut writer, mut reader) = node.endpoint.open(source, flow)?.split();
    writer.send(&Opening::Fetch(vec![(key, save.stamp)]))?;
    writer.flush()?;
    let head = reader.recv::<Option<Head>>()?.context(UNREADABLE)?;
    let (mut intake, mut buffer) = (Intake::new(node), chunk_buffer());
    intake.take(&Deposit::Begin(key, save), &[]);
    let mut has_parts = !head.is_whole();
    let record = if has_parts { Bytes::new() } else { head.record };
    while has_parts {
        let part = reader.recv::<Option<Bytes>>()?.context(UNREADABLE)?;
        has_parts = !part.is_empty();
        intake.take(&Deposit::Part(part), &[]);
    }
    for pages in head.present.chunks(CHUNK_BYTES) {
        ensure!(reader.recv::<bool>()?, UNREADABLE);
        let bytes = read_pages(&mut reader, &pages, &mut buffer)?;
        intake.take(&Deposit::Pages(pages), bytes);
    }
    writer.finish()?;
    intake.take(&Deposit::Finish { record, present: head.present, log_from: save.log_from }, &[]);
    intake.take(&Deposit::Commit(node.controllers.seen()), &[]);
    Ok(intake.commit(None).into_iter().try_for_each(|(_, answer)| answer)?)
}

fn copy_log(
    node: &Arc<Node>,
    source: &str,
    flow: Flow,
    chain: &Sought,
    log: &Summary,
) -> Result<()> {
    let mut logs = BTreeMap::new();
    receive_logs(node, source, flow, vec![(chain.key, log.clone())], &mut logs)?;
    let bytes = Bytes::from(logs.remove(&chain.key).context(UNREADABLE)?);
    let here = Holder { node: Default::default(), disk: node.spec.disk, boot: node.spec.boot };
    let offsets = log.log.clone().step_by(CHUNK_BYTES as usize);
    for (piece, from) in bytes.chunks(CHUNK_BYTES as usize).zip(offsets) {
        let (lineage, since_birth) = (log.stamp.lineage, log.stamp.is_birth());
        let bytes = bytes.slice_ref(piece);
        let append = Append { epoch: chain.epoch, lineage, since_birth, from, bytes };
        let seen = node.controllers.seen();
        if let Reply::Appended(answers) =
            holder::append(node, None, here, vec![(chain.key, append)], seen)
        {
            answers.into_iter().collect::<Result<(), _>>()?;
        }
    }
    Ok(())
}
