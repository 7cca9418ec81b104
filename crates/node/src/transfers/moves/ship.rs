//! Carries out, on a lane, the steps that [`Source`] chooses for one accepted thread.

use super::parking::{Parked, should_park};
use super::send::{Berth, Halt, Lane};
use super::stripes::{PIECE_BYTES, STRIPED_BYTES};
use super::turns::{Turn, Way};
use crate::cpu::spending::Work;
use crate::session::Session;
use crate::transfers::errand::{CHUNK_BYTES, Errand};
use crate::transfers::streams::{OfferId, Release, Shipment, write_pages};
use bytes::Bytes;
use std::io;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};
use tidewater_model::PageSet;
use tidewater_protocol::migration::{Source, Step};
use tidewater_protocol::wire::worker::{Capture, Purpose};
use tidewater_sabotage::{Step as CrashPoint, reach};
use tidewater_storage::Spill;

/// A paced socket still holds this much when its last byte has been written.
const DRAINING: Duration = Duration::from_millis(12);
const ASK_EVERY: Duration = Duration::from_millis(10);
/// Turns are not given in order, so a thread that has had none for this long goes without.
const TURN_PATIENCE: Duration = Duration::from_secs(60);

/// One move, and what the driver holds for it.
struct Transfer<'a> {
    id: OfferId,
    errand: &'a Errand,
    source: Source,
    is_warm: bool,
    /// Whether the destination can take pages after the release.
    can_post_copy: bool,
    is_parking: bool,
    spill: Option<Spill>,
    luggage_bytes: u64,
    turn: Option<Turn>,
    /// The end of the thread's record, and when it was frozen by the time of day and by this machine's clock.
    frozen: Option<(Bytes, Duration, Instant)>,
    mappings: u64,
    /// It has been released with pages still to follow.
    is_lending: bool,
}

impl Transfer<'_> {
    /// Says whether the thread is to be parked.
    async fn consider_parking(&mut self) -> bool {
        if self.can_post_copy
            && !self.is_parking
            && should_park(self.errand, self.source.uncopied_bytes()).await
        {
            self.source.cut_short();
            self.is_parking = true;
        }
        self.is_parking
    }
}

impl Lane<'_> {
    pub(super) async fn ship(&mut self, errand: &Errand, berth: Berth) -> Result<(), Halt> {
        let (id, is_warm) = (berth.id, !berth.held.is_empty());
        let limits = self.node.method.limits(berth.post_copy, errand.is_coupled);
        let source = Source::new(berth.held, limits).striped(self.streams());
        let luggage_bytes = self.send_luggage(id, errand).await?;
        let mut transfer = Transfer {
            id,
            errand,
            source,
            is_warm,
            can_post_copy: berth.post_copy,
            is_parking: false,
            spill: None,
            luggage_bytes,
            turn: None,
            frozen: None,
            mappings: 0,
            is_lending: false,
        };
        let outcome = self.take_steps(&mut transfer).await;
        if transfer.is_lending {
            errand.post(Session::stop_lending);
        }
        if std::mem::take(&mut self.urge.hurried) && self.node.link_bits_per_s().is_some() {
            tokio::time::sleep(DRAINING).await;
        }
        self.writer.set_urge(self.urge);
        if let Some(spill) = transfer.spill.filter(|_| outcome.is_ok()) {
            self.parked.push_back(Parked { id, source: transfer.source, spill: spill.into() });
        }
        outcome.map(|()| drop(self.offered.remove(&id)))
    }

    /// The lane hears no signals after the freeze: a released thread can no longer be withdrawn.
    async fn take_steps(&mut self, transfer: &mut Transfer<'_>) -> Result<(), Halt> {
        let (id, errand) = (transfer.id, transfer.errand);
        while transfer.spill.is_none() {
            let fault = self.shared.faults.lock().remove(&id);
            fault.into_iter().for_each(|address| transfer.source.on_fault(address));
            transfer.consider_parking().await;
            match transfer.source.step() {
                Step::Scan => {
                    let scan = errand.scan_sparing(transfer.source.hot()).await?;
                    transfer.source.on_scan(scan.present, scan.written);
                }
                Step::Precopy(pages) => {
                    self.copy(id, errand, &pages).await?;
                    self.catch_up().await?;
                }
                Step::AwaitTurn(bytes) => transfer.turn = self.await_turn(transfer, bytes).await?,
                Step::AwaitIntent => {
                    self.writer.flush().await?;
                    errand.await_intent().await?;
                    reach(CrashPoint::IntentRecorded);
                }
                Step::Freeze { is_long } => {
                    self.urge.hurried = is_long;
                    let (at, since) = (self.node.clock.now(), Instant::now());
                    let Capture { record, rest_bytes, mappings, .. } =
                        errand.freeze(Purpose::Move).await?;
                    transfer.mappings = mappings;
                    let last_part = errand
                        .stream_record(record, rest_bytes, async |part| {
                            transfer.luggage_bytes += part.len() as u64;
                            self.send_part(id, part).await
                        })
                        .await?;
                    transfer.frozen = Some((last_part, at, since));
                    reach(CrashPoint::Frozen);
                }
                Step::CopyInPause(pages) => self.copy(id, errand, &pages).await?,
                Step::Release { present, missing } => {
                    self.release(transfer, present, missing).await?
                }
                Step::Postcopy(pages) => {
                    // A stripe could overtake the release.
                    let has_landed = !self.shared.released.lock().contains_key(&id);
                    let may_stripe = has_landed
                        && fault.is_none()
                        && transfer.source.sent_bytes() >= STRIPED_BYTES;
                    self.send_piece(id, errand, pages, may_stripe).await?;
                    self.writer.flush().await?;
                }
                Step::Done => return self.stripes.sync().await,
            }
        }
        Ok(())
    }

    /// Waits, while the thread runs on, for a turn on this link and then on the destination's. It
    /// never holds one while it waits for the other, so no link stands idle for another's sake.
    async fn await_turn(
        &mut self,
        transfer: &mut Transfer<'_>,
        bytes: u64,
    ) -> Result<Option<Turn>, Halt> {
        let (id, began) = (transfer.id, Instant::now());
        while began.elapsed() < TURN_PATIENCE && !transfer.consider_parking().await {
            let (kind, link) = ((self.tenant, Way::Out), self.node.link_bits_per_s());
            if let Some(turn) = self.node.turns.take(kind, bytes, link, Instant::now()) {
                self.writer.send(&Shipment::AskTurn(id, bytes)).await?;
                self.writer.flush().await?;
                if self.hear_turn(id).await? {
                    return Ok(Some(turn));
                }
            }
            tokio::time::sleep(ASK_EVERY.mul_f64(rand::random_range(0.5..1.5))).await;
            self.catch_up().await?;
            if !self.offered.contains_key(&id) {
                return Err(Halt::Thread);
            }
        }
        Ok(None)
    }

    async fn release(
        &mut self,
        transfer: &mut Transfer<'_>,
        present: PageSet,
        missing: PageSet,
    ) -> Result<(), Halt> {
        let (record, frozen_at, since) = transfer.frozen.take().expect("a freeze comes first");
        let sent_bytes =
            transfer.source.sent_bytes() + transfer.luggage_bytes + record.len() as u64;
        let (id, errand) = (transfer.id, transfer.errand);
        if transfer.is_parking {
            transfer.spill = self.spill(errand, &missing).await;
        }
        let is_lending = !missing.is_empty() && transfer.spill.is_none();
        let is_warm = transfer.is_warm;
        let effects = errand
            .query(move |session, key| {
                if is_warm {
                    let bytes = session.thread(key).copy.charge_bytes;
                    session.dispatcher().on_warm_move(key.job, bytes, sent_bytes);
                }
                session.counters.bytes_moved += sent_bytes;
                let effects = session.release(key, is_lending);
                if !effects.is_planned {
                    session.count_work(key.job, Work::Move, sent_bytes);
                }
                effects
            })
            .await?;
        transfer.is_lending = is_lending;
        reach(CrashPoint::Released);
        self.shared.released.lock().insert(id, errand.clone());
        let (largest_bytes, frozen_for) = (transfer.source.largest_bytes(), since.elapsed());
        let release = Release {
            record,
            present,
            missing,
            effects,
            mappings: transfer.mappings,
            largest_bytes,
            sent_bytes,
            frozen_at,
            frozen_for,
        };
        self.writer.send(&Shipment::Release(id, Box::new(release))).await?;
        self.writer.flush().await?;
        reach(CrashPoint::ReleaseSent);
        Ok(())
    }

    /// Sends the thread's mail while it still runs, if it may have much.
    async fn send_luggage(&mut self, id: OfferId, errand: &Errand) -> Result<u64, Halt> {
        if !errand.query(Session::needs_luggage).await? {
            return Ok(0);
        }
        let Capture { record, rest_bytes, .. } = errand.freeze(Purpose::Luggage).await?;
        errand.post(Session::thaw);
        let bytes = record.len() as u64 + rest_bytes;
        let last_part = errand
            .stream_record(record, rest_bytes, async |part| {
                self.send_part(id, part).await?;
                self.catch_up().await?;
                if self.offered.contains_key(&id) { Ok(()) } else { Err(Halt::Thread) }
            })
            .await?;
        self.send_part(id, last_part).await?;
        self.send_part(id, Bytes::new()).await?;
        Ok(bytes)
    }

    async fn send_part(&mut self, id: OfferId, part: Bytes) -> Result<(), Halt> {
        Ok(self.writer.send(&Shipment::Luggage(id, part)).await?)
    }

    async fn copy(&mut self, id: OfferId, errand: &Errand, pages: &PageSet) -> Result<(), Halt> {
        let may_stripe = pages.bytes() >= STRIPED_BYTES && self.streams() > 1;
        if may_stripe {
            self.sync().await?;
        }
        for piece in pages.chunks(PIECE_BYTES) {
            self.send_piece(id, errand, piece, may_stripe).await?;
        }
        self.stripes.sync().await
    }

    async fn send_piece(
        &mut self,
        id: OfferId,
        errand: &Errand,
        pages: PageSet,
        may_stripe: bool,
    ) -> Result<(), Halt> {
        if may_stripe && self.give_to_stripe(id, errand, &pages) {
            return Ok(());
        }
        for pages in pages.chunks(CHUNK_BYTES) {
            errand.read(&pages, &mut self.buffer).await?;
            self.send_buffer(id, pages).await?;
        }
        Ok(())
    }

    /// The front of the buffer holds these pages.
    pub(super) async fn send_buffer(&mut self, id: OfferId, pages: PageSet) -> io::Result<()> {
        let bytes = pages.bytes();
        self.urge.backlog_bytes = self.urge.backlog_bytes.saturating_sub(bytes);
        self.writer.set_urge(self.urge);
        write_pages(&mut self.writer, &Shipment::Pages(id, pages), &self.buffer[..bytes as usize])
            .await?;
        self.path.sent_bytes.fetch_add(bytes, Relaxed);
        Ok(())
    }
}
