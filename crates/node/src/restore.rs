//! Starts a thread that the directory has given to this node: from `main`, or from its chain.
//!
//! Invariant: a holder is sealed before it is read. Otherwise a late append could let the old copy
//! release a message that the restored one goes on to contradict.
//!
//! Invariant: a thread starts only when the node has room for all that its replay will be granted.
//! One that waits for room holds none, and is soon handed back, so recoveries cannot deadlock.

use crate::errand::{CHUNK_BYTES, CalledOff, Errand, Kind};
use crate::session::Session;
use crate::streams::{Head, Opening, chunk_buffer, read_pages};
use crate::{Node, holder};
use bytes::Bytes;
use futures::stream::{FuturesUnordered, StreamExt};
use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::{Epoch, Extent, NodeId, PageSet, ThreadKey};
use tidewater_protocol::chain::{Refusal, Stamp};
use tidewater_protocol::durability::{History, Keeper};
use tidewater_protocol::entry::{Holder, Op};
use tidewater_protocol::recovery::{self, Recovery, Testimony};
use tidewater_protocol::wire::peer::{Reply, Request};
use tidewater_protocol::wire::worker::Command;
use tidewater_sabotage::{Step, reach};
use tidewater_transport::{Class, Flow};
use tokio::task::spawn_blocking;

/// Threads restored together, and such batches at once. These bound the storm that a failure makes.
const BATCH: usize = 16;
const BATCHES: usize = 6;
const SEAL_TIMEOUT: Duration = Duration::from_secs(3);
const RETRY: Duration = Duration::from_millis(250);
/// How long room may take to be made, before the controller is asked for another node.
const ROOM_PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct State {
    waiting: Vec<Patient>,
    batches: usize,
}

struct Patient {
    errand: Errand,
    flow: Flow,
    epoch: Epoch,
    extents: Vec<Extent>,
    holders: Vec<Holder>,
}

/// Each holder's address. `None` for this node.
type Addresses = BTreeMap<NodeId, Option<String>>;

impl Session {
    pub fn start(&mut self, key: ThreadKey) {
        let hosted = self.hosted(key.job);
        let (flow, birth_bytes, has_files) =
            (hosted.flow(Class::Recovery), hosted.job.birth_bytes, hosted.files.is_some());
        if !has_files || self.thread(key).copy.duty.is_some() {
            return;
        }
        let entry = self.thread(key).entry().clone();
        if entry.holders.is_empty() {
            if self.has_room(key, birth_bytes) {
                self.set_charge(key, birth_bytes);
                self.give_birth(key, History::newborn(entry.epoch), None);
            }
            return;
        }
        let bytes = self.thread(key).copy.unhoused.map_or(birth_bytes, |(bytes, _)| bytes);
        if !self.reserve_for_restore(key, bytes) {
            return self.hand_back_if_hopeless(key);
        }
        let errand = self.begin_errand(key, Kind::Restore);
        self.restores.waiting.push(Patient {
            errand,
            flow,
            epoch: entry.epoch,
            extents: entry.extents,
            holders: entry.holders,
        });
    }

    fn give_birth(&mut self, key: ThreadKey, history: History, replay: Option<Bytes>) {
        let entry = self.thread(key).entry().clone();
        let birth = Command::Birth {
            epoch: entry.epoch,
            extents: entry.extents.clone(),
            parent: entry.parent,
            replay,
        };
        if self.enter_worker(key, entry.extents, birth) {
            self.begin_life(key, history);
        }
    }

    /// The worker has been told to run the thread.
    fn begin_life(&mut self, key: ThreadKey, history: History) {
        let thread = self.thread(key);
        thread.custody.started();
        let mut keeper = Keeper::new(history);
        keeper.observe(thread.entry());
        thread.copy.keeper = keeper;
        thread.copy.wishes.extents.told.clone_from(&thread.copy.extents);
        thread.copy.saving.begin(Duration::ZERO);
        self.counters.threads_restored += u64::from(history != History::newborn(history.lineage));
        self.end_errand(key);
        self.unpark(key);
    }

    pub fn start_restores(&mut self) {
        while self.restores.batches < BATCHES && !self.restores.waiting.is_empty() {
            // Threads with the same holders go together, so a silent holder delays no others.
            let (holders, mut room) = (self.restores.waiting[0].holders.clone(), BATCH);
            let same = |patient: &mut Patient| {
                patient.holders == holders
                    && room.checked_sub(1).inspect(|left| room = *left).is_some()
            };
            let batch: Vec<_> = self.restores.waiting.extract_if(.., same).collect();
            let address = |holder: &Holder| {
                let member = self.roster.get(holder.node)?;
                Some((
                    holder.node,
                    (holder.node != self.seat.node).then(|| member.spec.address.clone()),
                ))
            };
            let addresses = holders.iter().filter_map(address).collect();
            let (node, handle) = (self.node.clone(), self.handle.clone());
            self.restores.batches += 1;
            tokio::spawn(async move {
                let decisions = consult(&node, &batch, &addresses).await;
                reach(Step::Sealed);
                let _ =
                    spawn_blocking(move || carry_out(&node, batch, decisions, &addresses)).await;
                handle.post(|session| session.restores.batches -= 1);
            });
        }
    }

    fn retry_restore(&mut self, key: ThreadKey) {
        if self.thread(key).copy.unhoused.is_none() {
            self.evict(key);
            self.thread(key).copy.not_before = Some(Instant::now() + RETRY);
        }
        self.set_charge(key, 0);
        self.end_errand(key);
    }

    fn reserve_for_restore(&mut self, key: ThreadKey, bytes: u64) -> bool {
        let hosted = self.hosted(key.job);
        // The size is a worker's word, and must not make others give up more than the job may have.
        let cap = hosted.job.spec.memory_cap_bytes.unwrap_or(u64::MAX).min(hosted.most_bytes);
        let (bytes, charged) =
            (bytes.min(cap).max(hosted.job.birth_bytes), self.thread(key).copy.charge_bytes);
        let fits = bytes <= self.node.spec.memory_bytes
            && self.has_room(key, bytes.saturating_sub(charged));
        let copy = &mut self.thread(key).copy;
        let since = copy.unhoused.take().map_or_else(Instant::now, |(_, since)| since);
        if fits {
            self.set_charge(key, bytes.max(charged));
        } else {
            copy.unhoused = Some((bytes, since));
        }
        fits
    }

    fn hand_back_if_hopeless(&mut self, key: ThreadKey) {
        let (bytes, since) = self.thread(key).copy.unhoused.expect("it has just found no room");
        if bytes > self.node.spec.memory_bytes || since.elapsed() > ROOM_PATIENCE {
            let petition = self.thread(key).custody.hand_back(bytes);
            self.evict(key);
            self.petition(key, petition);
        }
    }
}

/// Seals the batch's holders, and stops listening as soon as every thread's fate is clear.
async fn consult(node: &Arc<Node>, batch: &[Patient], addresses: &Addresses) -> Vec<Recovery> {
    let keys: Vec<_> = batch.iter().map(|patient| (patient.errand.key, patient.epoch)).collect();
    let seal = async |(id, address): (NodeId, Option<String>)| {
        let (keys, node) = (keys.clone(), node.clone());
        let reply = match address {
            Some(address) => {
                node.endpoint.call(&address, &Request::Seal(keys), SEAL_TIMEOUT).await.ok()
            }
            None => spawn_blocking(move || holder::seal(&node, keys)).await.ok(),
        };
        (id, reply)
    };
    let mut calls: FuturesUnordered<_> = addresses.clone().into_iter().map(seal).collect();
    let silence: Vec<_> =
        batch[0].holders.iter().map(|holder| (*holder, Testimony::Silent)).collect();
    let mut heard = vec![silence; batch.len()];
    loop {
        let decisions: Vec<_> = heard.iter().map(|heard| recovery::decide(heard)).collect();
        if !decisions.contains(&Recovery::Wait) {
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
                Err(_) => Testimony::Silent,
            };
        }
    }
}

struct Plan {
    patient: Patient,
    stamp: Stamp,
    log: Bytes,
}

fn carry_out(node: &Node, batch: Vec<Patient>, decisions: Vec<Recovery>, addresses: &Addresses) {
    let errands: Vec<_> = batch.iter().map(|patient| patient.errand.clone()).collect();
    let mut by_source: BTreeMap<Option<String>, Vec<Plan>> = BTreeMap::new();
    for (patient, decision) in batch.into_iter().zip(decisions) {
        let epoch = patient.epoch;
        match decision {
            Recovery::Wait => {}
            Recovery::Lost => patient.errand.post(move |session, key| {
                let reason = format!("both copies of the checkpoint of thread {} are lost or corrupt; run the job again", key.thread);
                session.petition(key, (epoch, Op::FailJob { reason }));
            }),
            Recovery::From { stamp, log, .. } if stamp.is_birth() => {
                let bytes = recovery::charge_bytes(&[], &log);
                patient.errand.post(move |session, key| {
                    if session.reserve_for_restore(key, bytes) {
                        session.give_birth(key, History::restored(epoch, stamp), Some(log.into()));
                    }
                });
            }
            Recovery::From { stamp, sources, log } => {
                let nearest = sources.iter().map(|source| addresses[source].clone()).min().expect("a holder has it");
                by_source.entry(nearest).or_default().push(Plan { patient, stamp, log: log.into() });
            }
        }
    }
    for (source, plans) in by_source {
        match source {
            None => load_from_disk(node, plans),
            Some(address) => fetch(node, &address, plans)
                .unwrap_or_else(|error| tracing::info!("cannot restore from {address}: {error}")),
        }
    }
    // A thread that was restored has ended its errand, so this reaches only the others.
    errands.iter().for_each(|errand| errand.post(Session::retry_restore));
}

fn load_from_disk(node: &Node, plans: Vec<Plan>) {
    let mut buffer = chunk_buffer();
    for plan in plans {
        let Some(checkpoint) =
            holder::open(node, plan.patient.errand.key, |held| held == plan.stamp)
        else {
            continue;
        };
        let head = holder::head(&checkpoint);
        let mut fill = |pages: PageSet| {
            plan.patient
                .errand
                .fill(&pages, holder::read(&checkpoint, &pages, &mut buffer).ok_or(CalledOff)?)
        };
        if plan
            .prepare(&head)
            .and_then(|()| head.present.chunks(CHUNK_BYTES).try_for_each(&mut fill))
            .is_ok()
        {
            plan.land(head);
        }
    }
}

fn fetch(node: &Node, address: &str, plans: Vec<Plan>) -> io::Result<()> {
    let flow = plans[0].patient.flow;
    let (mut writer, mut reader) = node.endpoint.open(address, flow)?.split();
    writer.send(&Opening::Fetch(
        plans.iter().map(|plan| (plan.patient.errand.key, plan.stamp)).collect(),
    ))?;
    writer.flush()?;
    let mut buffer = chunk_buffer();
    for plan in plans {
        let Some(head) = reader.recv::<Option<Head>>()? else { continue };
        let mut whole = plan.prepare(&head).is_ok();
        for pages in head.present.chunks(CHUNK_BYTES) {
            if !reader.recv::<bool>()? {
                whole = false;
                break;
            }
            let bytes = read_pages(&mut reader, &pages, &mut buffer)?;
            whole = whole && plan.patient.errand.fill(&pages, bytes).is_ok();
        }
        if whole {
            plan.land(head);
        }
    }
    writer.finish()
}

impl Plan {
    fn prepare(&self, head: &Head) -> Result<(), CalledOff> {
        let errand = &self.patient.errand;
        let bytes = recovery::charge_bytes(&head.record, &self.log).max(head.present.bytes());
        if !errand.query(move |session, key| session.reserve_for_restore(key, bytes))? {
            return Err(CalledOff);
        }
        errand.prepare(self.patient.extents.clone())
    }

    fn land(self, Head { record, present }: Head) {
        let Plan { patient: Patient { errand, epoch, extents, .. }, stamp, log } = self;
        errand.post(move |session, key| {
            session.command(
                key,
                Command::Land {
                    epoch,
                    extents,
                    record,
                    present,
                    missing: Default::default(),
                    replay: Some(log),
                },
            );
            session.begin_life(key, History::restored(epoch, stamp));
            reach(Step::Restored);
        });
    }
}
