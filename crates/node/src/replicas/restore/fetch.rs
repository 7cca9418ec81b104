//! Gets a batch of threads back from the holders of their checkpoints and logs.
//!
//! Invariant: a holder is sealed before it is read. Otherwise a late append could let the old copy
//! release a message that the restored one goes on to contradict.

use super::{Addresses, Footprint, Patient};
use crate::Node;
use crate::replicas::{holder, late_answers, serve};
use crate::session::Session;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, huge_spans};
use crate::transfers::streams::{Head, Opening, read_pages};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{NodeId, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Stamp, Summary};
use tidewater_protocol::durability::History;
use tidewater_protocol::entry::{Holder, Op};
use tidewater_protocol::recovery::{self, Recovery, Sought, Testimony};
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_protocol::wire::worker::Command;
use tidewater_sabotage::{Step, reach};
use tidewater_storage::Checkpoint;
use tidewater_transport::Flow;
use tokio::task::spawn_blocking;

/// The answer is small. What may be large comes by bulk stream, which has no deadline. A slow disk has longer.
const SEAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The batch's threads all have the same holders. Any that is not restored is tried again later.
pub(super) async fn restore(
    node: Arc<Node>,
    batch: Vec<Patient>,
    addresses: Addresses,
    mut known: Vec<(Holder, Testimony)>,
) {
    // This node's own copy is the cheapest to read.
    known.sort_by_key(|(holder, _)| addresses.get(&holder.node) != Some(&None));
    let sought = Vec::from_iter(batch.iter().map(Patient::sought));
    let decisions = consult(&node, &sought, &addresses, known).await;
    reach(Step::Sealed);
    let errands: Vec<_> = batch.iter().map(|patient| patient.errand.clone()).collect();
    let is_here = |holder: &NodeId| addresses[holder].is_none();
    let reads_this_disk = decisions.iter().any(|decision| {
        matches!(decision, Recovery::From { sources, log_source, .. }
            if is_here(log_source) || sources.iter().any(is_here))
    });
    let (disk, pool, flow) = (node.disk.clone(), node.pool.clone(), batch[0].flow);
    tokio::select! {
        _ = pool.run(flow, async move || carry_out(&node, batch, decisions, &addresses).await) => {}
        () = disk.hung(), if reads_this_disk => {}
    }
    // A thread that was restored has ended its errand, so this reaches only the others.
    errands.iter().for_each(|errand| errand.post(Session::retry_restore));
}

/// Seals the batch's holders, and stops listening as soon as every thread's fate is clear.
pub(super) async fn consult(
    node: &Arc<Node>,
    batch: &[Sought],
    addresses: &Addresses,
    known: Vec<(Holder, Testimony)>,
) -> Vec<Recovery> {
    let keys: Vec<_> = batch
        .iter()
        .map(|it| (it.key, it.epoch, it.point.as_ref().map(|point| point.stamp)))
        .collect();
    let seal = async |(id, address): (NodeId, Option<String>)| {
        let (keys, node, seen) = (keys.clone(), node.clone(), node.controllers.seen());
        let reply = match address {
            Some(address) => {
                let needed = node.late_answers.needed_by(&address, Instant::now());
                late_answers::call(&node, &address, Request::Seal(keys, seen), SEAL_TIMEOUT, needed)
                    .await
            }
            None => {
                let sealer = node.clone();
                tokio::select! {
                    reply = spawn_blocking(move || holder::seal(&sealer, None, keys, seen)) => reply.ok(),
                    () = node.disk.hung() => None,
                }
            }
        };
        (id, reply)
    };
    let mut calls: FuturesUnordered<_> = addresses.clone().into_iter().map(seal).collect();
    let mut heard = vec![known; batch.len()];
    loop {
        let decisions: Vec<_> =
            batch.iter().zip(&heard).map(|(patient, heard)| patient.decide(heard)).collect();
        if !decisions.contains(&Recovery::Wait) {
            for at in (0..batch.len()).filter(|&at| decisions[at] == Recovery::Lost) {
                tracing::error!(sought = ?batch[at], heard = ?heard[at], "no holder has a copy");
            }
            return decisions;
        }
        let Some((id, reply)) = calls.next().await else { return decisions };
        let Some(Reply::Sealed(now, chains)) = reply else { continue };
        for (heard, chain) in heard.iter_mut().zip(chains) {
            let (_, testimony) =
                heard.iter_mut().find(|(holder, _)| holder.node == id).expect("it was asked");
            *testimony = match chain {
                Ok(chain) => Testimony::Sealed(now, chain),
                Err(Refusal::Corrupt) => Testimony::Corrupt,
                Err(Refusal::Unreadable(_)) => Testimony::Unreadable,
                Err(_) => Testimony::Silent,
            };
        }
    }
}

/// The checkpoint to load, and the log to replay from it.
struct Plan {
    patient: Patient,
    stamp: Stamp,
    log: Bytes,
}

async fn carry_out(
    node: &Arc<Node>,
    batch: Vec<Patient>,
    decisions: Vec<Recovery>,
    addresses: &Addresses,
) {
    let mut by_source: BTreeMap<Option<String>, Vec<Plan>> = BTreeMap::new();
    let mut logs = fetch_logs(node, &batch, &decisions, addresses).await;
    for (patient, decision) in batch.into_iter().zip(decisions) {
        match (decision, logs.remove(&patient.errand.key)) {
            (Recovery::Lost, _) => patient.give_up(),
            (Recovery::Wait, _) | (_, None) => {}
            (Recovery::From { stamp, .. }, Some(log)) if stamp.is_birth() => {
                patient.replay_from_birth(stamp, log)
            }
            (Recovery::From { stamp, sources, .. }, Some(log)) => {
                let nearest = sources
                    .iter()
                    .map(|source| addresses[source].clone())
                    .min()
                    .expect("a holder has it");
                let plan = Plan { patient, stamp, log: log.into() };
                by_source.entry(nearest).or_default().push(plan);
            }
        }
    }
    for (source, plans) in by_source {
        match source {
            None => {
                for plan in plans {
                    load_from_disk(node, plan).await;
                }
            }
            Some(address) => load_from_peer(node, &address, plans)
                .await
                .unwrap_or_else(|error| tracing::info!("cannot restore from {address}: {error}")),
        }
    }
}

/// The logs that were decided on, but for any that cannot be had now.
async fn fetch_logs(
    node: &Arc<Node>,
    batch: &[Patient],
    decisions: &[Recovery],
    addresses: &Addresses,
) -> BTreeMap<ThreadKey, Vec<u8>> {
    let (mut logs, mut remote) = (BTreeMap::new(), BTreeMap::<_, (Flow, Vec<_>)>::new());
    for (patient, decision) in batch.iter().zip(decisions) {
        let Recovery::From { log_source, log: part, .. } = decision else { continue };
        let key = patient.errand.key;
        match &addresses[log_source] {
            _ if part.log.is_empty() => logs.extend([(key, Vec::new())]),
            None => logs.extend(
                serve::read_log(node, patient.flow.tenant, key, part.clone())
                    .await
                    .map(|log| (key, log)),
            ),
            Some(address) => {
                let (_, wanted) = remote.entry(address).or_insert((patient.flow, Vec::new()));
                wanted.push((key, part.clone()));
            }
        }
    }
    for (address, (flow, wanted)) in remote {
        receive_logs(node, address, flow, wanted, &mut logs)
            .await
            .unwrap_or_else(|error| tracing::info!("cannot get logs from {address}: {error}"));
    }
    logs
}

pub(super) async fn receive_logs(
    node: &Node,
    address: &str,
    flow: Flow,
    wanted: Vec<(ThreadKey, Summary)>,
    logs: &mut BTreeMap<ThreadKey, Vec<u8>>,
) -> io::Result<()> {
    let (mut writer, mut reader) = node.endpoint.open(address, flow).await?.split();
    writer.send(&Opening::FetchLogs(wanted.clone())).await?;
    writer.flush().await?;
    for (key, _) in wanted {
        let mut log = Vec::new();
        while let Some(piece) = reader.recv::<Option<Bytes>>().await? {
            if piece.is_empty() {
                logs.insert(key, log);
                break;
            }
            log.extend_from_slice(&piece);
        }
    }
    writer.finish().await
}

async fn load_from_disk(node: &Arc<Node>, plan: Plan) -> Option<()> {
    let tenant = plan.patient.flow.tenant;
    let (checkpoint, head) = serve::open(node, tenant, plan.patient.errand.key, plan.stamp).await?;
    plan.prepare(&head).await.ok()?;
    let load = move |node: &Arc<Node>| {
        (head.is_whole() || holder::scan_record(&checkpoint, |part| plan.send_part(part)))
            .then_some(())?;
        // Without the kernel's help a thread cannot run before it has all its pages.
        if !node.post_copy {
            let mut buffer = chunk_buffer();
            for pages in head.present.chunks(CHUNK_BYTES) {
                let bytes = holder::read(&node.disk, &checkpoint, &pages, &mut buffer)?;
                plan.patient.errand.fill(&pages, bytes).ok()?;
            }
        }
        plan.land(head, node.post_copy.then_some(checkpoint));
        Some(())
    };
    node.blocking(tenant, load).await
}

async fn load_from_peer(node: &Node, address: &str, plans: Vec<Plan>) -> io::Result<()> {
    let flow = plans[0].patient.flow;
    let (mut writer, mut reader) = node.endpoint.open(address, flow).await?.split();
    writer
        .send(&Opening::Fetch(
            plans.iter().map(|plan| (plan.patient.errand.key, plan.stamp)).collect(),
        ))
        .await?;
    writer.flush().await?;
    let mut buffer = chunk_buffer();
    'plans: for plan in plans {
        let Some(head) = reader.recv::<Option<Head>>().await? else { continue };
        let mut whole = plan.prepare(&head).await.is_ok();
        let mut has_parts = !head.is_whole();
        while has_parts {
            let Some(part) = reader.recv::<Option<Bytes>>().await? else { continue 'plans };
            has_parts = !part.is_empty();
            if whole && has_parts {
                plan.send_part(part);
            }
        }
        for pages in head.present.chunks(CHUNK_BYTES) {
            if !reader.recv::<bool>().await? {
                whole = false;
                break;
            }
            let bytes = read_pages(&mut reader, &pages, &mut buffer).await?;
            whole = whole && plan.patient.errand.fill(&pages, bytes).is_ok();
        }
        if whole {
            plan.land(head, None);
        }
    }
    writer.finish().await
}

impl Patient {
    fn sought(&self) -> Sought {
        Sought {
            key: self.errand.key,
            epoch: self.epoch,
            point: self.point.clone(),
            needs_newest: self.needs_newest,
        }
    }

    fn give_up(self) {
        let Self { errand, epoch, .. } = self;
        let reason = format!(
            "both copies of the checkpoint of thread {} are lost or corrupt; run the job again",
            errand.key.thread
        );
        errand.post(move |session, key| session.petition(key, (epoch, Op::FailJob { reason })));
    }

    fn replay_from_birth(self, stamp: Stamp, log: Vec<u8>) {
        let history = History::restored(self.epoch, stamp);
        let footprint =
            Footprint { final_bytes: recovery::final_charge(0, &log), ..Footprint::default() };
        self.errand.post(move |session, key| {
            if session.reserve_for_restore(key, footprint) {
                session.give_birth(key, history, Some(log.into()));
            }
        });
    }
}

impl Plan {
    async fn prepare(&self, head: &Head) -> Result<(), CalledOff> {
        let errand = &self.patient.errand;
        let charge_bytes = recovery::captured_charge(&head.record).max(head.present.bytes());
        let mail_bytes = if head.is_whole() { 0 } else { head.record_bytes };
        let final_bytes = recovery::final_charge(charge_bytes, &self.log);
        let footprint = Footprint { charge_bytes, mail_bytes, final_bytes };
        if !errand.query(move |session, key| session.reserve_for_restore(key, footprint)).await? {
            return Err(CalledOff);
        }
        errand.prepare(self.patient.extents.clone(), huge_spans(&head.present)).await
    }

    fn send_part(&self, part: Bytes) {
        self.patient.errand.post(|session, key| {
            session.note_handed(key, part.len());
            session.command(key, Command::Part(part));
        });
    }

    /// With `on_disk`, the pages have not been filled in, and are loaded from it later.
    fn land(self, head: Head, on_disk: Option<Checkpoint>) {
        let record = if head.is_whole() { head.record } else { Bytes::new() };
        let present = head.present;
        let Plan { patient: Patient { errand, epoch, extents, .. }, stamp, log } = self;
        errand.post(move |session, key| {
            let mut missing = PageSet::default();
            if let Some(mut checkpoint) = on_disk {
                checkpoint.drop_record();
                missing = present.clone();
                session.leave_unloaded(key, checkpoint.into(), present.clone());
            }
            session.note_handed(key, record.len() + log.len());
            let (replay, stop) = (Some(log), session.thread(key).entry().stop_order());
            session.command(
                key,
                Command::Land {
                    epoch,
                    extents,
                    record,
                    present,
                    missing,
                    replay,
                    stop,
                    is_planned: false,
                },
            );
            session.begin_life(key, History::restored(epoch, stamp));
            reach(Step::Restored);
        });
    }
}
