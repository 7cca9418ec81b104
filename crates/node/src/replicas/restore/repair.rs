//! Copies to this disk the checkpoint and log of a thread that has no owner, without running it.
//!
//! Invariant: what is copied is what a restore would have chosen, so it has every confirmed write.

use super::fetch::{consult, receive_logs};
use crate::Node;
use crate::replicas::holder;
use crate::replicas::spool::Spool;
use crate::transfers::errand::CHUNK_BYTES;
use crate::transfers::streams::{Deposit, Head, Opening, read_pages};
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
    let (pool, key) = (node.pool.clone(), chain.key);
    let copy = async move || {
        // A holder that has restarted may have some or all of it already.
        let held = || {
            node.blocking(tenant, move |node| {
                node.chains.verify(key).ok().filter(|it| it.stamp == stamp)
            })
        };
        let source = sources.iter().find_map(|source| addresses[source].as_ref());
        if let Some(source) = source.filter(|_| !stamp.is_birth())
            && held().await.is_none()
        {
            let (epoch, log_from) = (chain.epoch, log.log.start);
            let save = Save { epoch, stamp, base: None, log_from, keep: Some(stamp) };
            copy_checkpoint(&node, source, flow, chain.key, save).await?;
        }
        if let Some(source) = addresses[&log_source].as_ref().filter(|_| !log.log.is_empty()) {
            copy_log(&node, source, flow, &chain, &log).await?;
        }
        ensure!(
            held().await.is_some_and(|it| it.log.end >= log.log.end),
            "the copy does not read back"
        );
        Ok(())
    };
    tokio::select! {
        copied = pool.run(flow, copy) => copied,
        () = disk.hung() => bail!("its disk does not answer"),
    }
}

async fn copy_checkpoint(
    node: &Arc<Node>,
    source: &str,
    flow: Flow,
    key: ThreadKey,
    save: Save,
) -> Result<()> {
    let (mut writer, mut reader) = node.endpoint.open(source, flow).await?.split();
    writer.send(&Opening::Fetch(vec![(key, save.stamp)])).await?;
    writer.flush().await?;
    let head = reader.recv::<Option<Head>>().await?.context(UNREADABLE)?;
    let mut spool = Spool::new(node, flow.tenant);
    spool.take(Deposit::Begin(key, save)).await;
    let mut has_parts = !head.is_whole();
    let record = if has_parts { Bytes::new() } else { head.record };
    while has_parts {
        let part = reader.recv::<Option<Bytes>>().await?.context(UNREADABLE)?;
        has_parts = !part.is_empty();
        spool.take(Deposit::Part(part)).await;
    }
    for pages in head.present.chunks(CHUNK_BYTES) {
        ensure!(reader.recv::<bool>().await?, UNREADABLE);
        read_pages(&mut reader, &pages, spool.add(Deposit::Pages(pages.clone())).await).await?;
    }
    writer.finish().await?;
    spool.take(Deposit::Finish { record, present: head.present, log_from: save.log_from }).await;
    spool.take(Deposit::Commit(node.controllers.seen())).await;
    Ok(spool.commit(None).await.into_iter().try_for_each(|(_, answer)| answer)?)
}

async fn copy_log(
    node: &Arc<Node>,
    source: &str,
    flow: Flow,
    chain: &Sought,
    log: &Summary,
) -> Result<()> {
    let mut logs = BTreeMap::new();
    receive_logs(node, source, flow, vec![(chain.key, log.clone())], &mut logs).await?;
    let bytes = Bytes::from(logs.remove(&chain.key).context(UNREADABLE)?);
    let here = Holder { node: Default::default(), disk: node.spec.disk, boot: node.spec.boot };
    let offsets = log.log.clone().step_by(CHUNK_BYTES as usize);
    for (piece, from) in bytes.chunks(CHUNK_BYTES as usize).zip(offsets) {
        let (lineage, since_birth) = (log.stamp.lineage, log.stamp.is_birth());
        let bytes = bytes.slice_ref(piece);
        let append = Append { epoch: chain.epoch, lineage, since_birth, from, bytes };
        let (appends, seen) = (vec![(chain.key, append)], node.controllers.seen());
        if let Reply::Appended(answers) = node
            .blocking(flow.tenant, move |node| holder::append(node, None, here, appends, seen))
            .await
        {
            answers.into_iter().collect::<Result<(), _>>()?;
        }
    }
    Ok(())
}
