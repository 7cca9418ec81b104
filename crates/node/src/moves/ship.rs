//! Copies one accepted thread down a lane, and releases it. All of it blocks.
//!
//! A thread is stopped only after its destination has reserved room for it, the directory has
//! recorded the intent, and whatever was worth copying ahead has been copied. What is left is
//! copied in the pause, or follows the release: see [`super::Method`]. If that is much, the thread
//! first waits for its [turn](super::turns).

use super::method::{Method, PAUSE_BYTES};
use super::send::{Berth, Halt, Lane};
use super::turns::{Turn, Way};
use crate::errand::{CHUNK_BYTES, Errand};
use crate::session::Session;
use crate::streams::{Release, Shipment};
use std::time::{Duration, Instant};
use tidewater_model::PageSet;
use tidewater_protocol::postcopy::Postcopy;
use tidewater_protocol::precopy::Precopy;
use tidewater_protocol::wire::worker::Purpose;
use tidewater_sabotage::{Step, reach};
use tidewater_worker::host::Scan;

/// The first answer to a fault is short, so that the thread need not wait for much else.
const FAULT_BYTES: u64 = 32 << 10;
/// A paced socket still holds this much when its last byte has been written.
const DRAINING: Duration = Duration::from_millis(12);
const ASK_EVERY: Duration = Duration::from_millis(10);
/// Turns are not given in order, so a thread that has had none for this long goes without.
const TURN_PATIENCE: Duration = Duration::from_secs(60);

impl Lane<'_> {
    pub(super) fn ship(&mut self, errand: &Errand, berth: Berth) -> Result<(), Halt> {
        let Berth { held, post_copy, .. } = berth;
        // While one rank of a coupled job is stalled, the others write nothing. Pre-copying would take
        // them for cold, and then stall the job again for each. So they all stop at once instead.
        let goes_at_once = self.is_coupled && post_copy && self.node.method == Method::Auto;
        let enough_bytes = if goes_at_once { u64::MAX } else { self.node.method.enough_bytes() };
        let mut precopy = Precopy::new(held, enough_bytes);
        let mut sent_bytes = self.send_luggage(errand)?;
        let (mut scan, mut turn) = (errand.scan()?, None);
        while let Some(slice) = precopy.next(&scan.present, &scan.written) {
            sent_bytes += self.copy(errand, &slice)?;
            self.catch_up()?;
            // It is likely to stall, so it waits now, before there is much for it to undo.
            let is_hot = precopy.hot_bytes() > PAUSE_BYTES;
            if is_hot && turn.is_none() && !precopy.has_much_to_lose(&scan.present) {
                turn = Some(self.await_turn(
                    errand,
                    precopy.missing(&scan.present, &PageSet::default()).bytes(),
                )?);
            }
            scan = errand.scan()?;
        }
        self.writer.flush()?;
        errand.await_intent()?;
        reach(Step::IntentRecorded);

        let left_bytes = precopy.missing(&scan.present, &PageSet::default()).bytes();
        let is_long = left_bytes > PAUSE_BYTES;
        if is_long && turn.is_none() && !precopy.has_much_to_lose(&scan.present) {
            turn = Some(self.await_turn(errand, left_bytes)?);
        }
        self.urge.hurried = is_long;
        let outcome = self.stop_and_release(errand, precopy, sent_bytes, post_copy);
        if is_long && self.node.link_bits_per_s().is_some() {
            std::thread::sleep(DRAINING);
        }
        self.urge.hurried = false;
        self.writer.set_urge(self.urge);
        drop(turn);
        outcome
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

    /// The lane hears no signals in here: a released thread can no longer be withdrawn.
    fn stop_and_release(
        &mut self,
        errand: &Errand,
        mut precopy: Precopy,
        mut sent_bytes: u64,
        post_copy: bool,
    ) -> Result<(), Halt> {
        let (frozen_at, pause) = (self.node.clock.now(), Instant::now());
        let record = errand.freeze(Purpose::Move)?.record;
        reach(Step::Frozen);
        let Scan { present, written } = errand.scan()?;
        let mut missing = precopy.missing(&present, &written);
        sent_bytes += missing.bytes() + record.len() as u64;
        let lending = post_copy && self.node.method.sends_after(missing.bytes());
        if !lending {
            self.copy(errand, &std::mem::take(&mut missing))?;
        }
        let effects = errand.query(move |session, key| {
            session.counters.bytes_moved += sent_bytes;
            session.release(key, lending)
        })?;
        reach(Step::Released);
        let (thread, postcopy, frozen_for) =
            (errand.key.thread, Postcopy::new(missing.clone()), pause.elapsed());
        self.shared.released.lock().insert(thread, errand.clone());
        let largest_bytes = precopy.largest_bytes();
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
        let sent = self
            .writer
            .send(&Shipment::Release(thread, Box::new(release)))
            .and_then(|()| self.writer.flush());
        reach(Step::ReleaseSent);
        let lent = sent.map_err(Halt::from).and_then(|()| self.lend(errand, postcopy));
        if lending {
            errand.post(Session::stop_lending);
        }
        lent.map(|()| drop(self.offered.remove(&thread)))
    }

    /// Sends the thread's mail while it still runs, if it may have much.
    fn send_luggage(&mut self, errand: &Errand) -> Result<u64, Halt> {
        if !errand.query(Session::needs_luggage)? {
            return Ok(0);
        }
        let mut luggage = errand.freeze(Purpose::Luggage)?.record;
        errand.post(Session::thaw);
        let bytes = luggage.len() as u64;
        loop {
            let piece = luggage.split_to(luggage.len().min(CHUNK_BYTES as usize));
            self.writer.send(&Shipment::Luggage(errand.key.thread, piece.clone()))?;
            if piece.is_empty() {
                return Ok(bytes);
            }
        }
    }

    /// Sends what follows a release, if anything does.
    fn lend(&mut self, errand: &Errand, mut postcopy: Postcopy) -> Result<(), Halt> {
        loop {
            let fault =
                self.shared.fault.lock().take().filter(|(thread, _)| *thread == errand.key.thread);
            let wanted = fault.is_some_and(|(_, address)| postcopy.on_fault(address));
            let Some(pages) = postcopy.next(if wanted { FAULT_BYTES } else { CHUNK_BYTES / 2 })
            else {
                return Ok(());
            };
            self.copy(errand, &pages)?;
            self.writer.flush()?;
        }
    }

    pub(super) fn copy(&mut self, errand: &Errand, pages: &PageSet) -> Result<u64, Halt> {
        for pages in pages.chunks(CHUNK_BYTES) {
            let bytes = errand.read(&pages, &mut self.buffer)?;
            self.urge.backlog_bytes = self.urge.backlog_bytes.saturating_sub(pages.bytes());
            self.writer.set_urge(self.urge);
            self.writer.send(&Shipment::Pages(errand.key.thread, pages))?;
            self.writer.write_all(bytes)?;
        }
        Ok(pages.bytes())
    }
}
