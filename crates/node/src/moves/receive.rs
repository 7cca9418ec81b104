//! The destination's end of a lane: takes offers, pages and releases. All of it blocks.
//!
//! Invariant: however the stream ends, every thread accepted here is landed with all its pages, or
//! is declined or given up to the directory. That is what lets a source that has released be sure.

use crate::errand::{CHUNK_BYTES, CalledOff, Errand, Waiting};
use crate::session::{Handle, Session};
use crate::streams::{Offer, Receipt, Release, Shipment, chunk_buffer, read_pages};
use crate::{Node, holder};
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::Instant;
use tidewater_model::{Job, NodeId, PageSet, ThreadId};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::worker::Command;
use tidewater_sabotage::{Step, reach};
use tidewater_transport::{BulkReader, BulkWriter};

/// Answers the source without waiting for it. The source's window bounds what can pile up.
#[derive(Clone)]
pub struct Receipts(mpsc::Sender<Receipt>);

impl Receipts {
    pub fn send(&self, receipt: Receipt) {
        let _ = self.0.send(receipt);
    }
}

/// Make accepted threads ready. There are two, so that no offer waits for another's disk.
struct Readiers {
    cold: mpsc::Sender<(Errand, Offer)>,
    warm: mpsc::Sender<(Errand, Offer)>,
}

struct Lane {
    session: Handle,
    job: Arc<Job>,
    from: NodeId,
    to: Seat,
    receipts: Receipts,
    /// Each with the bytes that it still lacks, if it has landed.
    arriving: HashMap<ThreadId, (Errand, Option<u64>)>,
}

pub fn receive(
    node: &Node,
    job: Job,
    from: NodeId,
    to: Seat,
    writer: BulkWriter,
    mut reader: BulkReader,
) -> io::Result<()> {
    let session =
        node.session.lock().clone().ok_or_else(|| io::Error::other("this node has no lease"))?;
    let (receipts, to_send) = mpsc::channel();
    let receipts = Receipts(receipts);
    let mut lane = Lane {
        session,
        job: Arc::new(job),
        from,
        to,
        receipts: receipts.clone(),
        arriving: HashMap::new(),
    };
    std::thread::scope(|scope| {
        scope.spawn(|| answer(writer, to_send));
        let result = std::thread::scope(|scope| {
            let readier = || {
                let ((offers, accepted), receipts) = (mpsc::channel(), receipts.clone());
                scope.spawn(move || {
                    for (errand, offer) in accepted {
                        receipts.send(make_ready(node, &errand, offer));
                    }
                });
                offers
            };
            let result = lane.serve(&mut reader, Readiers { cold: readier(), warm: readier() });
            lane.arriving.values().for_each(|(errand, _)| errand.post(Session::lose));
            result.inspect_err(|_| reader.abort_handle().abort())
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

/// Maps the thread's extents, and fills in what a checkpoint on this disk can supply.
fn make_ready(node: &Node, errand: &Errand, offer: Offer) -> Receipt {
    let load = || {
        errand.prepare(offer.extents.clone())?;
        let serves = |held: Stamp| held.serves_as(offer.history.base, offer.history.lineage);
        let checkpoint =
            (!offer.unchanged.is_empty()).then(|| holder::open(node, errand.key, serves)).flatten();
        let Some(checkpoint) = checkpoint else { return Ok(PageSet::default()) };
        let (mut buffer, mut loaded) = (chunk_buffer(), Vec::new());
        for pages in offer.unchanged.intersection(checkpoint.present()).chunks(CHUNK_BYTES) {
            // What cannot be read is simply sent.
            let Some(bytes) = holder::read(&checkpoint, &pages, &mut buffer) else { break };
            errand.fill(&pages, bytes)?;
            loaded.extend_from_slice(pages.runs());
        }
        Ok(loaded.into())
    };
    match load().inspect(|_| reach(Step::Accepted)) {
        Ok(held) => Receipt::Accepted { thread: offer.thread, held, post_copy: node.post_copy },
        Err(CalledOff) => {
            errand.post(Session::lose);
            Receipt::Refused(offer.thread, None)
        }
    }
}

impl Lane {
    fn serve(&mut self, reader: &mut BulkReader, readiers: Readiers) -> io::Result<()> {
        let mut buffer = chunk_buffer();
        loop {
            let (thread, outcome) = match reader.recv()? {
                Shipment::Offer(offer) => {
                    self.on_offer(offer, &readiers);
                    continue;
                }
                Shipment::Pages(thread, pages) => {
                    let bytes = read_pages(reader, &pages, &mut buffer)?;
                    (thread, self.on_pages(thread, pages, bytes))
                }
                Shipment::Luggage(thread, bytes) => {
                    let pass_on =
                        |session: &mut Session, key| session.command(key, Command::Luggage(bytes));
                    let arriving = self.arriving.get(&thread).ok_or(CalledOff);
                    (thread, arriving.map(|(errand, _)| errand.post(pass_on)))
                }
                Shipment::Release(thread, release) => (thread, self.on_release(thread, *release)),
                Shipment::Withdraw(thread) => (thread, Err(CalledOff)),
                Shipment::End => return Ok(()),
            };
            if outcome.is_err()
                && let Some((errand, _)) = self.arriving.remove(&thread)
            {
                errand.post(Session::lose);
                self.receipts.send(Receipt::Refused(thread, None));
            }
        }
    }

    fn on_offer(&mut self, offer: Offer, readiers: &Readiers) {
        let (job, to, asked) = (self.job.clone(), self.to, offer.clone());
        let answer = self.session.query_blocking(move |session| session.consider(&job, to, &asked));
        match answer.unwrap_or(Err(None)) {
            Ok(errand) => {
                self.arriving.insert(offer.thread, (errand.clone(), None));
                let readier =
                    if offer.unchanged.is_empty() { &readiers.cold } else { &readiers.warm };
                readier.send((errand, offer)).expect("offers are read until the lane ends");
            }
            Err(why) => self.receipts.send(Receipt::Refused(offer.thread, why)),
        }
    }

    fn on_pages(
        &mut self,
        thread: ThreadId,
        pages: PageSet,
        bytes: &[u8],
    ) -> Result<(), CalledOff> {
        let (errand, lacking) = self.arriving.get_mut(&thread).ok_or(CalledOff)?;
        errand.fill(&pages, bytes)?;
        reach(Step::PagesFilled);
        if let Some(lacking) = lacking {
            *lacking = lacking.saturating_sub(pages.bytes());
            errand.post(|session, key| session.command(key, Command::Delivered(pages)));
            if *lacking == 0 {
                self.arriving.remove(&thread);
            }
        }
        Ok(())
    }

    fn on_release(&mut self, thread: ThreadId, release: Release) -> Result<(), CalledOff> {
        let (from, at, receipts) = (self.from, Instant::now(), self.receipts.clone());
        let (errand, lacking) = self.arriving.get_mut(&thread).ok_or(CalledOff)?;
        let missing_bytes = release.missing.bytes();
        *lacking = Some(missing_bytes);
        reach(Step::ReleaseReceived);
        errand.await_intent()?;
        errand.wait(move |session, key, answer| {
            // It may have grown since its offer. Declining sends it back to its source unharmed.
            let reserved_bytes = session.thread(key).copy.charge_bytes;
            if release.effects.charge_bytes > reserved_bytes + session.free_bytes() {
                return;
            }
            session.land(key, from, release, at, receipts);
            if missing_bytes == 0 {
                let _ = answer.send(());
            } else {
                // The worker must clear the missing pages' places before any is filled.
                session.await_on(key, Waiting::Landing(answer));
            }
        })?;
        reach(Step::Landed);
        self.receipts.send(Receipt::Landed(thread));
        if missing_bytes == 0 {
            self.arriving.remove(&thread);
        }
        Ok(())
    }
}
