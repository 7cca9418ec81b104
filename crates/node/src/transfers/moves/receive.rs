//! The destination's end of a lane: takes offers, pages and releases.
//!
//! Invariant: however the stream ends, every thread accepted here is landed with all its pages in
//! memory or on this disk, or is declined or given up to the directory. That is what lets a source that has released be sure.

use super::arrival::Released;
use super::inflow::Inflow;
use super::turns::Way;
use crate::Node;
use crate::session::{Handle, Session};
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Waiting};
use crate::transfers::streams::{Offer, OfferId, Receipt, Release, Shipment, read_pages};
use bytes::Bytes;
use futures::future::{join_all, poll_immediate};
use std::collections::HashMap;
use std::io;
use std::pin::pin;
use std::sync::Arc;
use std::time::Instant;
use tidewater_model::{Job, NodeId};
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::worker::Command;
use tidewater_sabotage::{Step, reach};
use tidewater_transport::{BulkReader, BulkWriter};
use tokio::sync::mpsc;

/// A source's window holds no more threads than this.
const MOST_PENDING: usize = 64;

/// Answers the source without waiting for it. The source's window bounds what can pile up.
#[derive(Clone)]
pub struct Receipts(mpsc::UnboundedSender<Receipt>);

impl Receipts {
    pub fn send(&self, receipt: Receipt) {
        let _ = self.0.send(receipt);
    }
}

struct Arriving {
    inflow: Arc<Inflow>,
    /// The mail that has come ahead of its record.
    luggage_bytes: u64,
    /// How much of that has room already. A little fits in what every worker has for nothing.
    foreseen_mail_bytes: u64,
}

struct Lane<'a> {
    node: &'a Arc<Node>,
    session: Handle,
    job: Arc<Job>,
    from: NodeId,
    /// The name in the source's certificate.
    sender: Arc<str>,
    to: Seat,
    receipts: Receipts,
    arriving: HashMap<OfferId, Arriving>,
}

/// Offers and releases that have come in a row. They go to the session together, and so wake it and the worker once.
#[derive(Default)]
struct Pending {
    offers: Vec<Offer>,
    releases: Vec<(OfferId, Release)>,
}

/// Serves the lane, or turns it away.
pub async fn receive(
    node: &Arc<Node>,
    job: Job,
    (from, sender): (NodeId, Arc<str>),
    to: Seat,
    writer: BulkWriter,
    mut reader: BulkReader,
) -> io::Result<()> {
    let _counted = node
        .lanes
        .count_incoming(job.tenant)
        .ok_or_else(|| io::Error::other("too many moves are arriving"))?;
    let session =
        node.session.lock().clone().ok_or_else(|| io::Error::other("this node has no lease"))?;
    let (receipts, to_send) = mpsc::unbounded_channel();
    let (job, receipts, arriving) = (Arc::new(job), Receipts(receipts), HashMap::new());
    let mut lane = Lane { node, session, job, from, sender, to, receipts, arriving };
    let serving = async {
        let result = lane.serve(&mut reader).await;
        // A worker that fails has its threads withdrawn, so a broken stream is not the job's doing.
        let give_up = if result.is_ok() { Session::lose } else { Session::abandon };
        lane.arriving.drain().for_each(|(_, it)| it.inflow.errand.post(give_up));
        lane.receipts.send(Receipt::End);
        result.inspect_err(|_| reader.abort_handle().abort())
    };
    tokio::join!(serving, answer(writer, to_send)).0
}

async fn answer(
    mut writer: BulkWriter,
    mut receipts: mpsc::UnboundedReceiver<Receipt>,
) -> io::Result<()> {
    while let Some(receipt) = receipts.recv().await {
        writer.send(&receipt).await?;
        if matches!(receipt, Receipt::End) {
            return writer.finish().await;
        } else if receipts.is_empty() {
            writer.flush().await?;
        }
    }
    Ok(())
}

impl Lane<'_> {
    async fn serve(&mut self, reader: &mut BulkReader) -> io::Result<()> {
        let mut pending = Pending::default();
        loop {
            let shipment = {
                let mut next = pin!(reader.recv());
                match poll_immediate(&mut next).await {
                    Some(shipment) => shipment,
                    None => {
                        self.settle(&mut pending).await;
                        next.await
                    }
                }
            };
            let may_wait = matches!(shipment, Ok(Shipment::Offer(_) | Shipment::Release(..)));
            if !may_wait || pending.offers.len() + pending.releases.len() >= MOST_PENDING {
                self.settle(&mut pending).await;
            }
            let (id, outcome) = match shipment? {
                Shipment::Offer(offer) => {
                    pending.offers.push(offer);
                    continue;
                }
                Shipment::Pages(id, pages) => {
                    let mut buffer = chunk_buffer();
                    let bytes = read_pages(reader, &pages, &mut buffer).await?;
                    (id, self.inflow(id).and_then(|inflow| inflow.on_pages(pages, bytes)))
                }
                Shipment::Sync(serial) => {
                    self.receipts.send(Receipt::Synced(serial));
                    continue;
                }
                Shipment::Luggage(id, bytes) => (id, self.on_luggage(id, bytes).await),
                Shipment::AskTurn(id, bytes) => (id, self.on_ask_turn(id, bytes)),
                Shipment::Release(id, release) => {
                    // A repeat must find what the first has left.
                    if pending.releases.iter().any(|it| it.0 == id) {
                        self.settle(&mut pending).await;
                    }
                    pending.releases.push((id, *release));
                    continue;
                }
                Shipment::Withdraw(id) => (id, Err(CalledOff)),
                Shipment::End => return Ok(()),
            };
            if outcome.is_err() {
                self.refuse(id);
            }
        }
    }

    async fn settle(&mut self, pending: &mut Pending) {
        let lane = &*self;
        let releases = pending.releases.drain(..).map(|(id, release)| async move {
            (id, release.missing.is_empty(), lane.on_release(id, release).await)
        });
        for (id, is_whole, outcome) in join_all(releases).await {
            match outcome {
                Ok(()) if is_whole => _ = self.arriving.remove(&id),
                Ok(()) => {}
                Err(CalledOff) => self.refuse(id),
            }
        }
        if !pending.offers.is_empty() {
            self.arriving.retain(|_, it| !it.inflow.is_complete());
            let accepted = join_all(pending.offers.drain(..).map(|it| self.on_offer(it))).await;
            self.arriving.extend(accepted.into_iter().flatten());
        }
    }

    fn refuse(&mut self, id: OfferId) {
        self.arriving.remove(&id).into_iter().for_each(|it| it.inflow.refuse());
    }

    fn inflow(&self, id: OfferId) -> Result<&Inflow, CalledOff> {
        Ok(&self.arriving.get(&id).ok_or(CalledOff)?.inflow)
    }

    async fn on_offer(&self, mut offer: Offer) -> Option<(OfferId, Arriving)> {
        let (job, to, asked) = (self.job.clone(), self.to, offer.clone());
        let (from, sender) = (self.from, self.sender.clone());
        let answer = self.session.query(move |session| {
            if session.roster.is_named(from, &sender) != Some(true) {
                // It may have only just joined.
                session.urge_heartbeat.notify_one();
                return Err(None);
            }
            let errand = session.consider(&job, to, &asked)?;
            session.hosted(job.id).was_offered = true;
            Ok((errand, session.has_queue_for_cpus(job.id)))
        });
        match answer.await.unwrap_or(Err(None)) {
            Ok((errand, has_queue)) => {
                offer.urgency = offer.urgency.at_destination(has_queue);
                let (sender, receipts) = (self.sender.clone(), self.receipts.clone());
                let inflow = self.node.inflows.add(sender, offer.id, errand, receipts);
                let arriving = Arriving {
                    inflow: inflow.clone(),
                    luggage_bytes: 0,
                    foreseen_mail_bytes: offer.mail_bytes.max(CHUNK_BYTES),
                };
                let id = offer.id;
                tokio::task::spawn_local(inflow.prepare(self.node.clone(), offer));
                Some((id, arriving))
            }
            Err(why) => {
                self.receipts.send(Receipt::Refused(offer.id, why));
                None
            }
        }
    }

    async fn on_luggage(&mut self, id: OfferId, bytes: Bytes) -> Result<(), CalledOff> {
        let arriving = self.arriving.get_mut(&id).ok_or(CalledOff)?;
        arriving.luggage_bytes += bytes.len() as u64;
        let len = bytes.len() as u64;
        if arriving.luggage_bytes > arriving.foreseen_mail_bytes
            && let Err(why) =
                arriving.inflow.errand.query(move |it, key| it.reserve_for_mail(key, len)).await?
        {
            arriving.inflow.errand.post(Session::lose);
            self.arriving.remove(&id);
            self.receipts.send(Receipt::Refused(id, Some(why)));
            return Ok(());
        }
        arriving.inflow.errand.post(|session, key| {
            session.note_handed(key, bytes.len());
            session.command(key, Command::Part(bytes));
        });
        Ok(())
    }

    fn on_ask_turn(&self, id: OfferId, bytes: u64) -> Result<(), CalledOff> {
        let inflow = self.inflow(id)?;
        let (kind, link) = ((self.job.tenant, Way::In), self.node.link_bits_per_s());
        let turn = self.node.turns.take(kind, bytes, link, Instant::now());
        self.receipts.send(Receipt::Turn(id, turn.is_some()));
        inflow.hold(turn);
        Ok(())
    }

    async fn on_release(&self, id: OfferId, release: Release) -> Result<(), CalledOff> {
        let (from, at, receipts) = (self.from, Instant::now(), self.receipts.clone());
        let Arriving { inflow, luggage_bytes, .. } = self.arriving.get(&id).ok_or(CalledOff)?;
        let size_bytes = release.largest_bytes + release.record.len() as u64 + *luggage_bytes;
        let missing_bytes = release.missing.bytes();
        let (errand, on_disk) = (&inflow.errand, inflow.on_release(&release)?);
        reach(Step::ReleaseReceived);
        errand.await_intent().await?;
        errand
            .wait(move |session, key, answer| {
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
            })
            .await?;
        reach(Step::Landed);
        self.receipts.send(Receipt::Landed(id));
        Ok(())
    }
}
