//! The destination's end of a lane: reserves room, takes pages, and lands threads.
//!
//! Invariant: every thread accepted here is either landed on its release or declined to the
//! directory, however the stream ends. That is what lets a source that has released be sure.

use super::ARRIVALS_KEPT;
use crate::errand::{CHUNK_BYTES, CalledOff, Errand, Kind};
use crate::session::{Handle, Session};
use crate::streams::{Offer, Receipt, Release, Shipment, chunk_buffer, read_pages};
use crate::{Node, holder};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, mpsc};
use std::time::{Duration, Instant, SystemTime};
use tidewater_model::units::Size;
use tidewater_model::{Job, NodeId, PageSet, ThreadId, ThreadKey};
use tidewater_protocol::durability::Keeper;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::peer::Arrival;
use tidewater_protocol::wire::worker::Command;
use tidewater_transport::{BulkReader, BulkWriter};

/// A move that is over but for the worker's word that the thread runs.
pub struct Landing {
    /// Its `pause` is the source's part only.
    arrival: Arrival,
    frozen_at: SystemTime,
    released_at: Instant,
}

struct Lane<'a> {
    session: Handle,
    job: Arc<Job>,
    from: NodeId,
    to: Seat,
    writer: &'a Mutex<BulkWriter>,
    arriving: HashMap<ThreadId, Errand>,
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
    let writer = Mutex::new(writer);
    let mut lane =
        Lane { session, job: Arc::new(job), from, to, writer: &writer, arriving: HashMap::new() };
    let (offers, accepted) = mpsc::channel::<(Errand, Offer)>();
    std::thread::scope(|scope| {
        scope.spawn(|| {
            accepted
                .into_iter()
                .try_for_each(|(errand, offer)| answer(&writer, &make_ready(node, &errand, offer)))
        });
        let result = lane.serve(&mut reader, offers);
        lane.arriving.values().for_each(|errand| errand.post(Session::lose));
        result
    })?;
    answer(&writer, &Receipt::End)?;
    writer.into_inner().finish()
}

fn answer(writer: &Mutex<BulkWriter>, receipt: &Receipt) -> io::Result<()> {
    let mut writer = writer.lock();
    writer.send(receipt)?;
    writer.flush()
}

/// Maps the thread's extents, and fills in what a checkpoint on this disk can supply.
fn make_ready(node: &Node, errand: &Errand, offer: Offer) -> Receipt {
    let load = || {
        errand.prepare(offer.extents.clone())?;
        let serves = |held: tidewater_protocol::chain::Stamp| {
            held.serves_as(offer.history.base, offer.history.lineage)
        };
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
    match load() {
        Ok(loaded) => Receipt::Accepted(offer.thread, loaded),
        Err(CalledOff) => {
            errand.post(Session::lose);
            Receipt::Refused(offer.thread, None)
        }
    }
}

impl Lane<'_> {
    fn serve(
        &mut self,
        reader: &mut BulkReader,
        offers: mpsc::Sender<(Errand, Offer)>,
    ) -> io::Result<()> {
        let mut buffer = chunk_buffer();
        loop {
            match reader.recv()? {
                Shipment::Offer(offer) => {
                    let (job, to, asked) = (self.job.clone(), self.to, offer.clone());
                    match self
                        .session
                        .query_blocking(move |session| session.consider(&job, to, &asked))
                        .unwrap_or(Err(None))
                    {
                        Ok(errand) => {
                            self.arriving.insert(offer.thread, errand.clone());
                            offers
                                .send((errand, offer))
                                .map_err(|_| io::Error::other("cannot answer offers"))?;
                        }
                        Err(why) => answer(self.writer, &Receipt::Refused(offer.thread, why))?,
                    }
                }
                Shipment::Pages(thread, pages) => {
                    let bytes = read_pages(reader, &pages, &mut buffer)?;
                    if self
                        .arriving
                        .get(&thread)
                        .is_some_and(|errand| errand.fill(&pages, bytes).is_err())
                    {
                        self.decline(thread);
                        answer(self.writer, &Receipt::Refused(thread, None))?;
                    }
                }
                Shipment::Release(thread, release) => {
                    let (from, at) = (self.from, Instant::now());
                    let land = |errand: Errand| {
                        errand.await_intent()?;
                        errand.query(move |session, key| session.land(key, from, *release, at))
                    };
                    if let Some(Ok(())) = self.arriving.remove(&thread).map(land) {
                        answer(self.writer, &Receipt::Landed(thread))?;
                    }
                }
                Shipment::Withdraw(thread) => self.decline(thread),
                Shipment::End => return Ok(()),
            }
        }
    }

    fn decline(&mut self, thread: ThreadId) {
        if let Some(errand) = self.arriving.remove(&thread) {
            errand.post(Session::lose);
        }
    }
}

impl Session {
    /// Reserves room for an offered thread. A refusal has a reason if trying again will not help.
    fn consider(&mut self, job: &Job, to: Seat, offer: &Offer) -> Result<Errand, Option<String>> {
        let (key, name) = (ThreadKey { job: job.id, thread: offer.thread }, &self.node.spec.name);
        if !self.node.spec.cpu.meets(job.cpu) {
            return Err(Some(format!(
                "{name} has a processor that job {} cannot run on; choose another node",
                job.id
            )));
        }
        if offer.charge_bytes > self.free_bytes() {
            let (free, wanted) = (Size(self.free_bytes()), Size(offer.charge_bytes));
            return Err(Some(format!(
                "{name} is full: it has {free} free, and thread {} needs {wanted}; choose another node",
                key.thread
            )));
        }
        // With a rival for its addresses, one of the two is stale, and time will tell which.
        let contested = self
            .jobs
            .get(&job.id)
            .is_some_and(|hosted| !hosted.rivals(key.thread, &offer.extents).is_empty());
        if to != self.seat || contested || self.has_ended(job.id) {
            return Err(None);
        }
        self.admit(key, job);
        let ask = self.thread(key).custody.arrive(offer.epoch).ok_or(None)?;
        self.petition(key, ask);
        self.evict(key);
        self.hand_over_quota(key);
        self.set_charge(key, offer.charge_bytes);
        self.claim_extents(key, offer.extents.clone());
        Ok(self.begin_errand(key, Kind::Arrival))
    }

    fn land(&mut self, key: ThreadKey, from: NodeId, release: Release, released_at: Instant) {
        let Release { record, present, effects, sent_bytes, frozen_at, frozen_for } = release;
        self.bring_charge(key, effects.charge_bytes, effects.tickets);
        let thread = self.thread(key);
        let commit = thread.custody.land();
        let (epoch, copy) = (thread.custody.epoch(), &mut thread.copy);
        copy.keeper = Keeper::new(effects.history);
        copy.tracker.lock().unsaved = effects.unsaved;
        copy.saving.begin(effects.checkpoint_age);
        copy.wishes.extents.told.clone_from(&copy.extents);
        let arrival = Arrival {
            serial: 0,
            key,
            from,
            at: Duration::ZERO,
            size_bytes: present.bytes(),
            sent_bytes,
            pause: frozen_for,
        };
        copy.arrival = Some(Landing { arrival, frozen_at, released_at });
        let extents = copy.extents.clone();
        self.command(
            key,
            Command::Land {
                epoch,
                extents,
                record,
                present,
                missing: PageSet::default(),
                replay: None,
            },
        );
        self.petition(key, commit);
        self.end_errand(key);
    }

    pub fn note_arrival(&mut self, Landing { mut arrival, frozen_at, released_at }: Landing) {
        let now = SystemTime::now();
        // The machines' own clocks miss the time in transit, and wall clocks may differ: take the worse.
        arrival.pause = (arrival.pause + released_at.elapsed())
            .max(now.duration_since(frozen_at).unwrap_or_default());
        arrival.at = now.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
        arrival.serial = self.counters.threads_moved;
        self.counters.threads_moved += 1;
        if self.moves.arrivals.len() == ARRIVALS_KEPT {
            self.moves.arrivals.pop_front();
        }
        self.moves.arrivals.push_back(arrival);
    }
}
