//! The source's end of a lane: offers threads, and chooses what the link carries next.
//!
//! A warm thread is [shipped](super::ship) once the destination has said which pages its disk holds.
//!
//! Invariant: every frame names its offer, and one about an offer that has been withdrawn changes nothing.

use super::method::SMALL_BYTES;
use super::parking::{Parked, should_park};
use super::stripes::Stripes;
use crate::Node;
use crate::session::Session;
use crate::transfers::buffers::{Buffer, chunk_buffer};
use crate::transfers::errand::{CalledOff, Errand, huge_spans};
use crate::transfers::streams::{Offer, OfferId, Opening, Receipt, Shipment};
use parking_lot::Mutex;
use std::collections::{HashMap, VecDeque};
use std::io;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::{Duration, Instant};
use tidewater_model::{NodeId, PageSet, TenantId, ThreadId};
use tidewater_sabotage::{Step, reach};
use tidewater_transport::{BulkReader, BulkWriter, Flow, Urge};
use tokio::sync::{mpsc, watch};

/// A thread whose destination takes longer than this to open its checkpoint is sent in full.
const DISK_TIMEOUT: Duration = Duration::from_secs(2);

/// An offer that has had no answer for this long gives way to a checkpoint that its thread waits for.
const CHECKPOINT_PATIENCE: Duration = Duration::from_secs(5);

/// The threads of a group all stand still until the last has been sent. So it has no more bytes than this,
/// nor than the link carries in this time.
const GROUP_BYTES: u64 = 2 << 20;
const GROUP_S: f64 = 0.016;

pub struct Cargo {
    pub errand: Errand,
    pub offer: Offer,
    /// The destination holds a checkpoint of the thread.
    pub warm: bool,
    /// How long the destination has to answer. Meanwhile the thread takes no checkpoints.
    pub timeout: Duration,
}

/// Where a lane and its stripes go.
#[derive(Clone)]
pub struct Path {
    pub address: String,
    pub flow: Flow,
    /// Counts what is sent, from which the destination's speed is known.
    pub sent_bytes: Arc<AtomicU64>,
}

pub enum Signal {
    /// With about how much the lane has left to send, this thread included.
    Cargo(Box<Cargo>, u64),
    /// The thread is no longer this lane's concern.
    Left(ThreadId),
    Accepted(OfferId, bool),
    Held(OfferId, PageSet),
    Preloaded(OfferId),
    Turn(OfferId, bool),
    Refused(OfferId, Option<String>),
    Broken(io::Error),
    End,
}

pub(super) enum Halt {
    Thread,
    Stream(io::Error),
}

impl From<CalledOff> for Halt {
    fn from(_: CalledOff) -> Self {
        Self::Thread
    }
}

impl From<io::Error> for Halt {
    fn from(error: io::Error) -> Self {
        Self::Stream(error)
    }
}

/// What the destination has of an offered thread that has yet to be shipped.
pub(super) struct Berth {
    pub id: OfferId,
    accepted: bool,
    offered_at: Instant,
    timeout: Duration,
    /// Whether it can take pages after the release.
    pub post_copy: bool,
    /// It has been told of unchanged pages, and has yet to say which of them it holds.
    is_looking: bool,
    is_preloading: bool,
    /// About what must be sent.
    bytes: u64,
    /// It has so few pages and so little mail that it may be shipped in a group.
    is_small: bool,
    /// The pages on its disk, as they were at the offer's scan.
    pub held: PageSet,
}

impl Berth {
    fn is_ready(&self) -> bool {
        self.accepted && !self.is_looking && !self.is_preloading
    }
}

pub(super) struct Lane<'a> {
    pub node: &'a Arc<Node>,
    pub tenant: TenantId,
    pub writer: BulkWriter,
    pub urge: Urge,
    pub buffer: Buffer,
    pub path: Path,
    pub stripes: Stripes,
    inbox: mpsc::UnboundedReceiver<Signal>,
    /// Threads that have been offered, and neither sent in full nor withdrawn.
    pub offered: HashMap<OfferId, Errand>,
    /// In the order of the offers.
    berths: VecDeque<Berth>,
    /// In the order in which their pages are sent.
    pub parked: VecDeque<Parked>,
    ended: bool,
    pub shared: &'a Shared,
}

/// Between a lane and its listener, which must not wait while the lane is busy with a large thread.
#[derive(Default)]
pub(super) struct Shared {
    pub released: Mutex<HashMap<OfferId, Errand>>,
    /// A thread waits for one page at a time.
    pub faults: Mutex<HashMap<OfferId, u64>>,
}

pub async fn run(
    node: &Arc<Node>,
    path: Path,
    opening: &Opening,
    signals: mpsc::UnboundedSender<Signal>,
    inbox: mpsc::UnboundedReceiver<Signal>,
) -> io::Result<()> {
    let Opening::Move { job, to, .. } = opening else { unreachable!("a lane opens with a move") };
    let (mut writer, reader) = node.endpoint.open(&path.address, path.flow).await?.split();
    let abort = writer.abort_handle();
    writer.send(opening).await?;
    let synced = watch::Sender::new(0);
    let (shared, offered, berths) = Default::default();
    let mut lane = Lane {
        node,
        tenant: job.tenant,
        writer,
        urge: Urge::default(),
        buffer: chunk_buffer(),
        path,
        stripes: Stripes::new(synced.subscribe()),
        inbox,
        offered,
        berths,
        parked: VecDeque::new(),
        ended: false,
        shared: &shared,
    };
    let serving = async { lane.serve().await.inspect_err(|_| abort.abort()) };
    let ((), served) = tokio::join!(listen(reader, to.node, &shared, signals, synced), serving);
    served?;
    lane.writer.finish().await
}

async fn listen(
    mut reader: BulkReader,
    to: NodeId,
    shared: &Shared,
    signals: mpsc::UnboundedSender<Signal>,
    synced: watch::Sender<u64>,
) {
    loop {
        let signal = match reader.recv().await {
            Ok(Receipt::End) => return,
            Ok(Receipt::Landed(id)) => {
                if let Some(errand) = shared.released.lock().remove(&id) {
                    errand.post(move |session, key| session.on_landed(key, to));
                }
                continue;
            }
            Ok(Receipt::Synced(serial)) => {
                synced.send_replace(serial);
                continue;
            }
            Ok(Receipt::Fault(id, address)) => {
                shared.faults.lock().insert(id, address);
                continue;
            }
            Ok(Receipt::Accepted { offer: id, post_copy }) => Signal::Accepted(id, post_copy),
            Ok(Receipt::Held(id, pages)) => Signal::Held(id, pages),
            Ok(Receipt::Preloaded(id)) => Signal::Preloaded(id),
            Ok(Receipt::Turn(id, given)) => Signal::Turn(id, given),
            Ok(Receipt::Refused(id, why)) => Signal::Refused(id, why),
            Err(error) => return drop(signals.send(Signal::Broken(error))),
        };
        let _ = signals.send(signal);
    }
}

impl Lane<'_> {
    async fn serve(&mut self) -> io::Result<()> {
        loop {
            self.catch_up().await?;
            self.withdraw_unanswered().await?;
            if self.ended && self.parked.is_empty() {
                self.writer.send(&Shipment::End).await?;
                return self.writer.flush().await;
            }
            match self.next_ready().await {
                Some(berth) => {
                    let group = self.group_with(berth);
                    self.ship(group).await?
                }
                None if self.parked.is_empty() => self.rest().await?,
                None => self.send_parked().await?,
            }
        }
    }

    async fn withdraw_unanswered(&mut self) -> io::Result<()> {
        let now = Instant::now();
        let is_slow = |it: &&Berth| !it.accepted && now > it.offered_at + CHECKPOINT_PATIENCE;
        for berth in self.berths.iter().filter(is_slow) {
            self.offered[&berth.id].post(Session::on_slow_offer);
        }
        let is_late = |berth: &&Berth| !berth.accepted && now > berth.offered_at + berth.timeout;
        let late = self.berths.iter().filter(is_late).map(|berth| (berth.id, berth.timeout));
        for (id, timeout) in Vec::from_iter(late) {
            self.attempt(id, async |_, errand| {
                errand.post(move |session, key| session.on_unanswered_offer(key, timeout));
                Err(Halt::Thread)
            })
            .await?;
        }
        Ok(())
    }

    /// A parked thread is stalled, so only one that is to be parked too goes ahead of its pages.
    async fn next_ready(&mut self) -> Option<Berth> {
        for (at, it) in self.berths.iter().enumerate().filter(|(_, it)| it.is_ready()) {
            if self.parked.is_empty()
                || it.post_copy && should_park(&self.offered[&it.id], it.bytes).await
            {
                return self.berths.remove(at);
            }
        }
        None
    }

    /// Takes the other small threads that are ready, and waits for none.
    fn group_with(&mut self, first: Berth) -> Vec<Berth> {
        let carried_bytes = self.node.link_bits_per_s().map(|bits| bits as f64 / 8.0 * GROUP_S);
        let most_bytes = carried_bytes.map_or(GROUP_BYTES, |it| GROUP_BYTES.min(it as u64));
        let (mut bytes, mut group) = (first.bytes, vec![first]);
        while group[0].is_small
            && let Some(at) = self.berths.iter().position(|it| it.is_small && it.is_ready())
            && bytes + self.berths[at].bytes <= most_bytes
        {
            bytes += self.berths[at].bytes;
            group.extend(self.berths.remove(at));
        }
        group
    }

    async fn rest(&mut self) -> io::Result<()> {
        self.writer.flush().await?;
        match tokio::time::timeout(DISK_TIMEOUT, self.inbox.recv()).await {
            Ok(Some(signal)) => return self.hear(signal).await,
            Ok(None) => self.ended = true,
            Err(_) => self.berths.iter_mut().for_each(|berth| berth.is_looking &= !berth.accepted),
        }
        Ok(())
    }

    /// Deals with the signals that have come, without waiting for more. Their offers leave together.
    pub async fn catch_up(&mut self) -> io::Result<()> {
        while let Ok(signal) = self.inbox.try_recv() {
            self.hear(signal).await?;
        }
        self.writer.flush().await
    }

    /// Waits for the answer to [`Shipment::AskTurn`].
    pub async fn hear_turn(&mut self, id: OfferId) -> Result<bool, Halt> {
        while self.offered.contains_key(&id) {
            match self.inbox.recv().await.ok_or(Halt::Thread)? {
                Signal::Turn(whose, given) if whose == id => return Ok(given),
                signal => self.hear(signal).await?,
            }
        }
        Err(Halt::Thread)
    }

    async fn hear(&mut self, signal: Signal) -> io::Result<()> {
        match signal {
            Signal::Cargo(cargo, backlog_bytes) => {
                self.urge.backlog_bytes = backlog_bytes;
                self.offer(*cargo).await?
            }
            Signal::Accepted(id, post_copy) => {
                if let Some(berth) = self.berth(id) {
                    (berth.accepted, berth.post_copy) = (true, post_copy);
                }
            }
            Signal::Held(id, pages) => {
                if let Some(berth) = self.berth(id) {
                    (berth.is_looking, berth.is_preloading) = (false, !pages.is_empty());
                    berth.held = pages;
                }
            }
            Signal::Preloaded(id) => {
                self.berth(id).into_iter().for_each(|it| it.is_preloading = false)
            }
            Signal::Refused(id, why) => {
                if let Some(errand) = self.strike_off(id) {
                    errand.post(|session, key| session.on_refused(key, why));
                }
            }
            Signal::Left(thread) => {
                if let Some(&id) = self.offered.keys().find(|id| id.thread == thread) {
                    self.attempt(id, async |_, _| Err(Halt::Thread)).await?;
                }
            }
            // Its thread has been withdrawn since it asked.
            Signal::Turn(..) => {}
            Signal::Broken(error) => return Err(error),
            Signal::End => self.ended = true,
        }
        Ok(())
    }

    fn berth(&mut self, id: OfferId) -> Option<&mut Berth> {
        self.berths.iter_mut().find(|berth| berth.id == id)
    }

    fn strike_off(&mut self, id: OfferId) -> Option<Errand> {
        self.berths.retain(|berth| berth.id != id);
        self.offered.remove(&id)
    }

    /// Takes a step for an offered thread. If it cannot, the thread is withdrawn and stays here.
    async fn attempt(
        &mut self,
        id: OfferId,
        step: impl AsyncFnOnce(&mut Self, &Errand) -> Result<(), Halt>,
    ) -> io::Result<()> {
        let Some(errand) = self.offered.get(&id).cloned() else { return Ok(()) };
        match step(self, &errand).await {
            Ok(()) => Ok(()),
            Err(halt) => self.halt(id, &errand, halt).await,
        }
    }

    pub async fn halt(&mut self, id: OfferId, errand: &Errand, halt: Halt) -> io::Result<()> {
        match halt {
            Halt::Stream(error) => Err(error),
            Halt::Thread => {
                self.strike_off(id);
                errand.post(Session::abort_departure);
                self.writer.send(&Shipment::Withdraw(id)).await
            }
        }
    }

    async fn offer(&mut self, Cargo { errand, mut offer, warm, timeout }: Cargo) -> io::Result<()> {
        let id = offer.id;
        // It is back here, so an earlier move of it has failed.
        self.parked.retain(|parked| parked.id.thread != id.thread);
        self.shared.faults.lock().retain(|faulted, _| faulted.thread != id.thread);
        self.offered.insert(id, errand);
        self.attempt(id, async |lane, errand| {
            // From this scan on, a page that is written counts as hot. The next is the first that
            // `ship` takes, so it sees every write that could have overtaken a page in the berth.
            let scan = errand.scan().await?;
            offer.huge = huge_spans(&scan.present);
            if warm {
                offer.unchanged = scan.present.difference(&errand.unsaved()?);
            }
            let bytes = scan.present.bytes() - offer.unchanged.bytes();
            let is_looking = !offer.unchanged.is_empty();
            let (accepted, post_copy, held) = Default::default();
            lane.berths.push_back(Berth {
                id,
                accepted,
                offered_at: Instant::now(),
                timeout,
                post_copy,
                is_looking,
                is_preloading: false,
                bytes,
                is_small: scan.present.bytes() + offer.mail_bytes <= SMALL_BYTES,
                held,
            });
            lane.writer.send(&Shipment::Offer(offer)).await?;
            if lane.inbox.is_empty() {
                lane.writer.flush().await?;
            }
            reach(Step::Offered);
            Ok(())
        })
        .await
    }
}
