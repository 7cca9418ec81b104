//! Carries out, on a lane, the steps that [`Source`] chooses for accepted threads.
//!
//! A move waits for the session four times, and for a small thread those wake-ups cost more than its bytes.
//! So small threads are shipped in a group. Each goes on until it has a [`Question`], and all ask at once.

use super::parking::{Parked, should_park};
use super::send::{Berth, Halt, Lane};
use super::stripes::{PIECE_BYTES, STRIPED_BYTES};
use super::turns::{Turn, Way};
use crate::Node;
use crate::cpu::spending::Work;
use crate::session::Session;
use crate::transfers::errand::{CHUNK_BYTES, CalledOff, Errand};
use crate::transfers::streams::{OfferId, Release, Shipment, write_pages};
use bytes::Bytes;
use futures::future::join_all;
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
struct Transfer {
    id: OfferId,
    errand: Errand,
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
    loan: Option<Loan>,
}

/// While this lasts, a thread that has been released has pages still to follow.
struct Loan(Errand);

/// What a move needs of the session before it can go on, in the order of asking.
enum Question {
    Luggage,
    Intent,
    Freeze,
    Release { present: PageSet, missing: PageSet },
}

enum Answer {
    NeedsLuggage(bool),
    IntentRecorded,
    Frozen(Capture, Duration, Instant),
    Released(Box<Release>),
}

impl Drop for Loan {
    fn drop(&mut self) {
        self.0.post(Session::stop_lending);
    }
}

impl Transfer {
    async fn ask(&mut self, node: &Node, question: Question) -> Result<Answer, CalledOff> {
        Ok(match question {
            Question::Luggage => {
                Answer::NeedsLuggage(self.errand.query(Session::needs_luggage).await?)
            }
            Question::Intent => {
                self.errand.await_intent().await?;
                Answer::IntentRecorded
            }
            Question::Freeze => {
                let (at, since) = (node.clock.now(), Instant::now());
                Answer::Frozen(self.errand.freeze(Purpose::Move).await?, at, since)
            }
            Question::Release { present, missing } => {
                Answer::Released(Box::new(self.release(present, missing).await?))
            }
        })
    }

    async fn release(&mut self, present: PageSet, missing: PageSet) -> Result<Release, CalledOff> {
        let (record, frozen_at, since) = self.frozen.take().expect("a freeze comes first");
        let sent_bytes = self.source.sent_bytes() + self.luggage_bytes + record.len() as u64;
        let (is_lending, is_warm) = (!missing.is_empty() && self.spill.is_none(), self.is_warm);
        let effects = (self.errand)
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
        self.loan = is_lending.then(|| Loan(self.errand.clone()));
        Ok(Release {
            record,
            present,
            missing,
            effects,
            mappings: self.mappings,
            largest_bytes: self.source.largest_bytes(),
            sent_bytes,
            frozen_at,
            frozen_for: since.elapsed(),
        })
    }

    /// Says whether the thread is to be parked.
    async fn consider_parking(&mut self) -> bool {
        if self.can_post_copy
            && !self.is_parking
            && should_park(&self.errand, self.source.uncopied_bytes()).await
        {
            self.source.cut_short();
            self.is_parking = true;
        }
        self.is_parking
    }
}

impl Lane<'_> {
    pub(super) async fn ship(&mut self, group: Vec<Berth>) -> io::Result<()> {
        let begun = group.into_iter().filter_map(|berth| self.begin(berth));
        let (node, mut asking) =
            (self.node, Vec::from_iter(begun.map(|it| (it, Question::Luggage))));
        while !asking.is_empty() {
            let answers = asking.drain(..).map(|(mut transfer, question)| async move {
                let answer = transfer.ask(node, question).await;
                (transfer, answer)
            });
            let (mut going_on, mut released) = (Vec::new(), 0);
            for (mut transfer, answer) in join_all(answers).await {
                released += usize::from(matches!(answer, Ok(Answer::Released(_))));
                match self.act_on(&mut transfer, answer).await {
                    Ok(()) => going_on.push(transfer),
                    Err(halt) => self.give_up(transfer, halt).await?,
                }
            }
            self.writer.flush().await?;
            (0..released).for_each(|_| reach(CrashPoint::ReleaseSent));
            for mut transfer in going_on {
                match self.take_steps(&mut transfer).await {
                    Ok(Some(question)) => asking.push((transfer, question)),
                    Ok(None) => self.finish(transfer),
                    Err(halt) => self.give_up(transfer, halt).await?,
                }
            }
        }
        if std::mem::take(&mut self.urge.hurried) && self.node.link_bits_per_s().is_some() {
            tokio::time::sleep(DRAINING).await;
        }
        self.writer.set_urge(self.urge);
        Ok(())
    }

    fn begin(&self, berth: Berth) -> Option<Transfer> {
        let errand = self.offered.get(&berth.id)?.clone();
        let limits = self.node.method.limits(berth.post_copy, errand.is_coupled);
        Some(Transfer {
            id: berth.id,
            errand,
            is_warm: !berth.held.is_empty(),
            source: Source::new(berth.held, limits).striped(self.streams()),
            can_post_copy: berth.post_copy,
            is_parking: false,
            spill: None,
            luggage_bytes: 0,
            turn: None,
            frozen: None,
            mappings: 0,
            loan: None,
        })
    }

    fn finish(&mut self, Transfer { id, source, spill, .. }: Transfer) {
        self.offered.remove(&id);
        self.parked.extend(spill.map(|spill| Parked { id, source, spill: spill.into() }));
    }

    async fn give_up(&mut self, mut transfer: Transfer, halt: Halt) -> io::Result<()> {
        transfer.loan = None;
        self.halt(transfer.id, &transfer.errand, halt).await
    }

    async fn act_on(
        &mut self,
        transfer: &mut Transfer,
        answer: Result<Answer, CalledOff>,
    ) -> Result<(), Halt> {
        let (id, errand) = (transfer.id, &transfer.errand);
        match answer? {
            Answer::NeedsLuggage(false) => {}
            Answer::NeedsLuggage(true) => {
                transfer.luggage_bytes = self.send_luggage(id, errand).await?
            }
            Answer::IntentRecorded => reach(CrashPoint::IntentRecorded),
            Answer::Frozen(Capture { record, rest_bytes, mappings, .. }, at, since) => {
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
            Answer::Released(release) => {
                reach(CrashPoint::Released);
                self.shared.released.lock().insert(id, errand.clone());
                self.writer.send(&Shipment::Release(id, release)).await?;
            }
        }
        Ok(())
    }

    /// Goes on until the move has a question, or is done.
    ///
    /// The lane hears no signals after the freeze: a released thread can no longer be withdrawn.
    async fn take_steps(&mut self, transfer: &mut Transfer) -> Result<Option<Question>, Halt> {
        let (id, errand) = (transfer.id, &transfer.errand.clone());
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
                Step::AwaitIntent => return Ok(Some(Question::Intent)),
                Step::Freeze { is_long } => {
                    self.urge.hurried |= is_long;
                    return Ok(Some(Question::Freeze));
                }
                Step::CopyInPause(pages) => self.copy(id, errand, &pages).await?,
                Step::Release { present, missing } => {
                    if transfer.is_parking {
                        transfer.spill = self.spill(errand, &missing).await;
                    }
                    return Ok(Some(Question::Release { present, missing }));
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
                Step::Done => return self.stripes.sync().await.map(|()| None),
            }
        }
        Ok(None)
    }

    /// Waits, while the thread runs on, for a turn on this link and then on the destination's. It
    /// never holds one while it waits for the other, so no link stands idle for another's sake.
    async fn await_turn(
        &mut self,
        transfer: &mut Transfer,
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

    /// Sends the thread's mail while it still runs.
    async fn send_luggage(&mut self, id: OfferId, errand: &Errand) -> Result<u64, Halt> {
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
