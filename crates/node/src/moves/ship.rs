//! Carries out, on a lane, the steps that [`Source`] chooses for one accepted thread. All of it blocks.

use super::send::{Berth, Halt, Lane};
use super::turns::{Turn, Way};
use crate::errand::{CHUNK_BYTES, Errand};
use crate::session::Session;
use crate::streams::{Release, Shipment};
use bytes::Bytes;
use std::time::{Duration, Instant};
use tidewater_model::PageSet;
use tidewater_protocol::migration::{Source, Step};
use tidewater_protocol::wire::worker::{Capture, Purpose};
use tidewater_sabotage::{Step as CrashPoint, reach};

/// A paced socket still holds this much when its last byte has been written.
const DRAINING: Duration = Duration::from_millis(12);
const ASK_EVERY: Duration = Duration::from_millis(10);
/// Turns are not given in order, so a thread that has had none for this long goes without.
const TURN_PATIENCE: Duration = Duration::from_secs(60);

/// One move, and what the driver holds for it.
struct Transfer<'a> {
    errand: &'a Errand,
    source: Source,
    luggage_bytes: u64,
    turn: Option<Turn>,
    /// The end of the thread's record, and when it was frozen by the time of day and by this machine's clock.
    frozen: Option<(Bytes, Duration, Instant)>,
    /// It has been released with pages still to follow.
    is_lending: bool,
}

impl Lane<'_> {
    pub(super) fn ship(&mut self, errand: &Errand, berth: Berth) -> Result<(), Halt> {
        let source =
            Source::new(berth.held, self.node.method.limits(berth.post_copy, self.is_coupled));
        let luggage_bytes = self.send_luggage(errand)?;
        let mut transfer =
            Transfer { errand, source, luggage_bytes, turn: None, frozen: None, is_lending: false };
        let outcome = self.take_steps(&mut transfer);
        if transfer.is_lending {
            errand.post(Session::stop_lending);
        }
        if std::mem::take(&mut self.urge.hurried) && self.node.link_bits_per_s().is_some() {
            std::thread::sleep(DRAINING);
        }
        self.writer.set_urge(self.urge);
        outcome.map(|()| drop(self.offered.remove(&errand.key.thread)))
    }

    /// The lane hears no signals after the freeze: a released thread can no longer be withdrawn.
    fn take_steps(&mut self, transfer: &mut Transfer) -> Result<(), Halt> {
        let errand = transfer.errand;
        loop {
            let fault = self.shared.fault.lock().take();
            if let Some((_, address)) = fault.filter(|(thread, _)| *thread == errand.key.thread) {
                transfer.source.on_fault(address);
            }
            match transfer.source.step() {
                Step::Scan => {
                    let scan = errand.scan()?;
                    transfer.source.on_scan(scan.present, scan.written);
                }
                Step::Precopy(pages) => {
                    self.copy(errand, &pages)?;
                    self.catch_up()?;
                }
                Step::AwaitTurn(bytes) => transfer.turn = self.await_turn(errand, bytes)?,
                Step::AwaitIntent => {
                    self.writer.flush()?;
                    errand.await_intent()?;
                    reach(CrashPoint::IntentRecorded);
                }
                Step::Freeze { is_long } => {
                    self.urge.hurried = is_long;
                    let (at, since) = (self.node.clock.now(), Instant::now());
                    let Capture { record, rest_bytes, .. } = errand.freeze(Purpose::Move)?;
                    let last_part = errand.stream_record(record, rest_bytes, |part| {
                        transfer.luggage_bytes += part.len() as u64;
                        self.send_part(errand, part)
                    })?;
                    transfer.frozen = Some((last_part, at, since));
                    reach(CrashPoint::Frozen);
                }
                Step::CopyInPause(pages) => self.copy(errand, &pages)?,
                Step::Release { present, missing } => self.release(transfer, present, missing)?,
                Step::Postcopy(pages) => {
                    self.copy(errand, &pages)?;
                    self.writer.flush()?;
                }
                Step::Done => return Ok(()),
            }
        }
    }

    /// Waits, while the thread runs on, for a turn on this link and then on the destination's. It
    /// never holds one while it waits for the other, so no link stands idle for another's sake.
    fn await_turn(&mut self, errand: &Errand, bytes: u64) -> Result<Option<Turn>, Halt> {
        let (thread, began) = (errand.key.thread, Instant::now());
        while began.elapsed() < TURN_PATIENCE {
            let (kind, link) = ((self.tenant, Way::Out), self.node.link_bits_per_s());
            if let Some(turn) = self.node.turns.take(kind, bytes, link, Instant::now()) {
                self.writer.send(&Shipment::AskTurn(thread, bytes))?;
                self.writer.flush()?;
                if self.hear_turn(thread)? {
                    return Ok(Some(turn));
                }
            }
            std::thread::sleep(ASK_EVERY.mul_f64(rand::random_range(0.5..1.5)));
            self.catch_up()?;
            if !self.offered.contains_key(&thread) {
                return Err(Halt::Thread);
            }
        }
        Ok(None)
    }

    fn release(
        &mut self,
        transfer: &mut Transfer,
        present: PageSet,
        missing: PageSet,
    ) -> Result<(), Halt> {
        let (record, frozen_at, since) = transfer.frozen.take().expect("a freeze comes first");
        let sent_bytes =
            transfer.source.sent_bytes() + transfer.luggage_bytes + record.len() as u64;
        let (errand, is_lending) = (transfer.errand, !missing.is_empty());
        let effects = errand.query(move |session, key| {
            session.counters.bytes_moved += sent_bytes;
            session.release(key, is_lending)
        })?;
        transfer.is_lending = is_lending;
        reach(CrashPoint::Released);
        self.shared.released.lock().insert(errand.key.thread, errand.clone());
        let (largest_bytes, frozen_for) = (transfer.source.largest_bytes(), since.elapsed());
        let release = Release {
            record,
            present,
            missing,
            effects,
            largest_bytes,
            sent_bytes,
            frozen_at,
            frozen_for,
        };
        self.writer.send(&Shipment::Release(errand.key.thread, Box::new(release)))?;
        self.writer.flush()?;
        reach(CrashPoint::ReleaseSent);
        Ok(())
    }

    /// Sends the thread's mail while it still runs, if it may have much.
    fn send_luggage(&mut self, errand: &Errand) -> Result<u64, Halt> {
        if !errand.query(Session::needs_luggage)? {
            return Ok(0);
        }
        let Capture { record, rest_bytes, .. } = errand.freeze(Purpose::Luggage)?;
        errand.post(Session::thaw);
        let bytes = record.len() as u64 + rest_bytes;
        let last_part = errand.stream_record(record, rest_bytes, |part| {
            self.send_part(errand, part)?;
            self.catch_up()?;
            if self.offered.contains_key(&errand.key.thread) { Ok(()) } else { Err(Halt::Thread) }
        })?;
        self.send_part(errand, last_part)?;
        self.send_part(errand, Bytes::new())?;
        Ok(bytes)
    }

    fn send_part(&mut self, errand: &Errand, part: Bytes) -> Result<(), Halt> {
        Ok(self.writer.send(&Shipment::Luggage(errand.key.thread, part))?)
    }

    fn copy(&mut self, errand: &Errand, pages: &PageSet) -> Result<(), Halt> {
        for pages in pages.chunks(CHUNK_BYTES) {
            let bytes = errand.read(&pages, &mut self.buffer)?;
            self.urge.backlog_bytes = self.urge.backlog_bytes.saturating_sub(pages.bytes());
            self.writer.set_urge(self.urge);
            self.writer.send(&Shipment::Pages(errand.key.thread, pages))?;
            self.writer.write_all(bytes)?;
        }
        Ok(())
    }
}
