//! The destination's end of a lane: takes offers, pages and releases. All of it blocks.
//!
//! Invariant: however the stream ends, every thread accepted here is landed with all its pages in
//! memory or on this disk, or is declined or given up to the directory. That is what lets a source that has released be sure.

use super::arrival::Released;
use super::lane_thread;
use super::turns::{Turn, Way};
use crate::Node;
use crate::cpu::Prompt;
use crate::replicas::holder;
use crate::session::{Handle, Session};
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand, Waiting};
use crate::transfers::streams::{
    Offer, OfferId, Receipt, Release, Shipment, chunk_buffer, read_pages,
};
use bytes::Bytes;
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use tidewater_model::{Job, NodeId, PageSet};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::migration::{Destination, Unaccounted};
use tidewater_protocol::wire::worker::Command;
use tidewater_sabotage::{Step, reach};
use tidewater_storage::Checkpoint;
use tidewater_transport::{BulkReader, BulkWriter};

/// Answers the source without waiting for it. The source's window bounds what can pile up.
#[derive(Clone)]
pub struct Receipts(mpsc::Sender<Receipt>);

impl Receipts {
    pub fn send(&self, receipt: Receipt) {
        let _ = self.0.send(receipt);
    }
}

/// A thread that has been given room, on its way to being prepared.
type Admitted = (Errand, Offer, Replica);
/// The checkpoint on this disk, once it is open, with those of its pages that were offered as unchanged.
type Replica = Arc<Mutex<Option<(Checkpoint, PageSet)>>>;

struct Arriving {
    errand: Errand,
    replica: Replica,
    pages: Destination,
    /// The mail that has come ahead of its record.
    luggage_bytes: u64,
    /// How much of that has room already. A little fits in what every worker has for nothing.
    foreseen_mail_bytes: u64,
    turn: Option<Turn>,
}

struct Lane<'a> {
    node: &'a Node,
    session: Handle,
    job: Arc<Job>,
    from: NodeId,
    /// The name in the source's certificate.
    sender: Arc<str>,
    to: Seat,
    receipts: Receipts,
    arriving: HashMap<OfferId, Arriving>,
}

/// Serves the lane on kernel threads of its own, or turns it away.
pub fn receive(
    node: Arc<Node>,
    job: Job,
    (from, sender): (NodeId, Arc<str>),
    to: Seat,
    writer: BulkWriter,
    reader: BulkReader,
) -> io::Result<()> {
    let counted = node
        .lanes
        .count_incoming(job.tenant)
        .ok_or_else(|| io::Error::other("too many moves are arriving"))?;
    let started = lane_thread().spawn(move || {
        let _counted = counted;
        if let Err(error) = run(&node, job, (from, sender), to, writer, reader) {
            tracing::debug!("moves from {from} broke off: {error}");
        }
    });
    started.map(drop)
}

fn run(
    node: &Node,
    job: Job,
    (from, sender): (NodeId, Arc<str>),
    to: Seat,
    writer: BulkWriter,
    mut reader: BulkReader,
) -> io::Result<()> {
    let session =
        node.session.lock().clone().ok_or_else(|| io::Error::other("this node has no lease"))?;
    let _prompt = Prompt::begin();
    let (receipts, to_send) = mpsc::channel();
    let receipts = Receipts(receipts);
    let mut lane = Lane {
        node,
        session,
        job: Arc::new(job),
        from,
        sender,
        to,
        receipts: receipts.clone(),
        arriving: HashMap::new(),
    };
    let abort = reader.abort_handle();
    std::thread::scope(|scope| {
        lane_thread().spawn_scoped(scope, || answer(writer, to_send))?;
        let result = std::thread::scope(|scope| {
            let ((to_prepare, admitted), (to_open, prepared)) = (mpsc::channel(), mpsc::channel());
            let preparing = lane_thread()
                .spawn_scoped(scope, || prepare_each(node, admitted, to_open, &receipts));
            let opening =
                lane_thread().spawn_scoped(scope, || open_each(node, prepared, &receipts));
            let result = preparing.and(opening).and_then(|_| lane.serve(&mut reader, to_prepare));
            // A worker that fails has its threads withdrawn, so a broken stream is not the job's doing.
            let give_up = if result.is_ok() { Session::lose } else { Session::abandon };
            lane.arriving.drain().for_each(|(_, it)| it.errand.post(give_up));
            result.inspect_err(|_| abort.abort())
        });
        receipts.send(Receipt::End);
        result
    })
}

fn answer(mut writer: BulkWriter, receipts: mpsc::Receiver<Receipt>) -> io::Result<()> {
    while let Ok(first) = receipts.recv() {
        for receipt in std::iter::once(first).chain(receipts.try_iter()) {
            writer.send(&receipt)?;
            if matches!(receipt, Receipt::End) {
                return writer.finish();
            }
        }
        writer.flush()?;
    }
    Ok(())
}

/// Has the worker map each thread's extents, after which its pages may come.
fn prepare_each(
    node: &Node,
    admitted: mpsc::Receiver<Admitted>,
    to_open: mpsc::Sender<Admitted>,
    receipts: &Receipts,
) {
    for (errand, offer, replica) in admitted {
        if errand.prepare(offer.extents.clone()).is_err() {
            refuse(offer.id, &errand, receipts);
            continue;
        }
        reach(Step::Accepted);
        receipts.send(Receipt::Accepted { offer: offer.id, post_copy: node.post_copy });
        if !offer.unchanged.is_empty() {
            to_open.send((errand, offer, replica)).expect("opening goes on until preparing ends");
        }
    }
}

/// Pins each warm thread's checkpoint. Whatever it lacks is simply sent.
fn open_each(node: &Node, prepared: mpsc::Receiver<Admitted>, receipts: &Receipts) {
    for (errand, offer, replica) in prepared {
        let serves = |held: Stamp| held.serves_as(offer.history.base, offer.history.lineage);
        let mut held = PageSet::default();
        if let Some(checkpoint) =
            node.post_copy.then(|| holder::open(node, errand.key, serves)).flatten()
        {
            held = offer.unchanged.intersection(checkpoint.present());
            *replica.lock() = Some((checkpoint, held.clone()));
        }
        receipts.send(Receipt::Held(offer.id, held));
    }
}

fn refuse(id: OfferId, errand: &Errand, receipts: &Receipts) {
    errand.post(Session::lose);
    receipts.send(Receipt::Refused(id, None));
}

impl Lane<'_> {
    fn serve(
        &mut self,
        reader: &mut BulkReader,
        to_prepare: mpsc::Sender<Admitted>,
    ) -> io::Result<()> {
        let mut buffer = chunk_buffer();
        loop {
            let (id, outcome) = match reader.recv()? {
                Shipment::Offer(offer) => {
                    self.on_offer(offer, &to_prepare);
                    continue;
                }
                Shipment::Pages(id, pages) => {
                    let bytes = read_pages(reader, &pages, &mut buffer)?;
                    (id, self.on_pages(id, pages, bytes))
                }
                Shipment::Luggage(id, bytes) => (id, self.on_luggage(id, bytes)),
                Shipment::AskTurn(id, bytes) => (id, self.on_ask_turn(id, bytes)),
                Shipment::Release(id, release) => (id, self.on_release(id, *release)),
                Shipment::Withdraw(id) => (id, Err(CalledOff)),
                Shipment::End => return Ok(()),
            };
            if outcome.is_err()
                && let Some(arriving) = self.arriving.remove(&id)
            {
                refuse(id, &arriving.errand, &self.receipts);
            }
        }
    }

    fn on_offer(&mut self, offer: Offer, to_prepare: &mpsc::Sender<Admitted>) {
        let (job, to, asked) = (self.job.clone(), self.to, offer.clone());
        let (from, sender) = (self.from, self.sender.clone());
        let answer = self.session.query_blocking(move |session| {
            if session.roster.is_named(from, &sender) != Some(true) {
                // It may have only just joined.
                session.urge_heartbeat.notify_one();
                return Err(None);
            }
            session.consider(&job, to, &asked)
        });
        match answer.unwrap_or(Err(None)) {
            Ok(errand) => {
                let replica = Replica::default();
                let arriving = Arriving {
                    errand: errand.clone(),
                    replica: replica.clone(),
                    pages: Destination::default(),
                    luggage_bytes: 0,
                    foreseen_mail_bytes: offer.mail_bytes.max(CHUNK_BYTES),
                    turn: None,
                };
                self.arriving.insert(offer.id, arriving);
                to_prepare
                    .send((errand, offer, replica))
                    .expect("offers are read until the lane ends");
            }
            Err(why) => self.receipts.send(Receipt::Refused(offer.id, why)),
        }
    }

    fn on_luggage(&mut self, id: OfferId, bytes: Bytes) -> Result<(), CalledOff> {
        let arriving = self.arriving.get_mut(&id).ok_or(CalledOff)?;
        arriving.luggage_bytes += bytes.len() as u64;
        let len = bytes.len() as u64;
        if arriving.luggage_bytes > arriving.foreseen_mail_bytes
            && let Err(why) = arriving.errand.query(move |it, key| it.reserve_for_mail(key, len))?
        {
            arriving.errand.post(Session::lose);
            self.arriving.remove(&id);
            self.receipts.send(Receipt::Refused(id, Some(why)));
            return Ok(());
        }
        arriving.errand.post(|session, key| session.command(key, Command::Part(bytes)));
        Ok(())
    }

    fn on_ask_turn(&mut self, id: OfferId, bytes: u64) -> Result<(), CalledOff> {
        let arriving = self.arriving.get_mut(&id).ok_or(CalledOff)?;
        let (kind, link) = ((self.job.tenant, Way::In), self.node.link_bits_per_s());
        arriving.turn = self.node.turns.take(kind, bytes, link, Instant::now());
        self.receipts.send(Receipt::Turn(id, arriving.turn.is_some()));
        Ok(())
    }

    fn on_pages(&mut self, id: OfferId, pages: PageSet, bytes: &[u8]) -> Result<(), CalledOff> {
        let Arriving { errand, pages: destination, .. } =
            self.arriving.get_mut(&id).ok_or(CalledOff)?;
        match destination.is_released() {
            true => errand.fill_missing(&pages, bytes)?,
            false => errand.fill(&pages, bytes)?,
        }
        reach(Step::PagesFilled);
        if destination.on_pages(&pages) {
            let is_last = destination.is_complete();
            errand.post(move |session, key| {
                session.command(key, Command::Delivered(pages));
                if let Some(worker) = &mut session.hosted(key.job).worker {
                    worker.scales.have_pages_come = true;
                }
                if is_last {
                    session.on_transferred(key);
                }
            });
            if is_last {
                self.arriving.remove(&id);
            }
        }
        Ok(())
    }

    fn on_release(&mut self, id: OfferId, release: Release) -> Result<(), CalledOff> {
        let (from, at, receipts) = (self.from, Instant::now(), self.receipts.clone());
        let Arriving { errand, replica, pages, luggage_bytes, .. } =
            self.arriving.get_mut(&id).ok_or(CalledOff)?;
        let size_bytes = release.largest_bytes + release.record.len() as u64 + *luggage_bytes;
        let missing_bytes = release.missing.bytes();
        let (checkpoint, held) = replica.lock().take().unzip();
        let accounted =
            pages.on_release(&release.present, &release.missing, &held.unwrap_or_default());
        let unloaded = accounted.map_err(|Unaccounted { bytes }| {
            let key = errand.key;
            tracing::error!(
                "declining thread {key}: {bytes} bytes of it were neither sent nor held"
            );
            CalledOff
        })?;
        let on_disk = checkpoint.zip(Some(unloaded));
        reach(Step::ReleaseReceived);
        errand.await_intent()?;
        errand.wait(move |session, key, answer| {
            // Only its owner can release a thread, or it would run here while it still runs there.
            if session.thread(key).owner != Some(from) {
                return;
            }
            // It may have grown since its offer. Declining sends it back to its source unharmed.
            let reserved_bytes = session.thread(key).copy.charge_bytes;
            if release.effects.charge_bytes > reserved_bytes + session.free_bytes()
                || !session.reserve_mappings(key, release.mappings)
            {
                return;
            }
            session.land(
                key,
                from,
                Released { offer: id, release, size_bytes, at, on_disk },
                receipts,
            );
            if missing_bytes == 0 {
                let _ = answer.send(());
            } else {
                // The worker must clear the missing pages' places before any is filled.
                session.await_on(key, Waiting::Landing(answer));
            }
        })?;
        reach(Step::Landed);
        self.receipts.send(Receipt::Landed(id));
        if missing_bytes == 0 {
            self.arriving.remove(&id);
        }
        Ok(())
    }
}
