//! The task that connects an endpoint's [`Ledger`] to its sockets and tethers.
//!
//! It wakes when a flow starts or a signal arrives, and ticks only while some flow is under way.

use super::appetite::Appetite;
use super::ledger::{FlowId, Ledger, Signal, differs};
use super::meter::Meter;
use super::socket::{self, Status};
use crate::bulk::{Socket, Tether};
use crate::{Class, Flow, Options, Urge};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;
use tokio::runtime::Handle;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

/// The part of a link that is handed out. The rest drains whatever queue has formed.
pub const FILL: f64 = 0.995;
/// Bulk keeps this part of a link, however busy it is with messages.
const MIN_FOR_BULK: f64 = 0.25;
/// How soon a flow that has stopped is noticed. The runtime's timer adds up to a millisecond.
const TICK: Duration = Duration::from_millis(3);
const TICK_WHILE_FAST: Duration = Duration::from_millis(1);
/// Any other flow takes its rate from one in the background at once, so that need not be watched closely.
const TICK_IN_BACKGROUND: Duration = Duration::from_millis(12);
const TICK_WHILE_ONLY_RECEIVING: Duration = Duration::from_millis(10);
/// How often rates are bargained over again, while the same flows go on.
const ROUND: Duration = Duration::from_millis(10);
/// Above this rate bursts are so close together that the kernel's timer falls behind.
const FAST: f64 = 300e6;
/// A fast flow may make up for this much lost time, over [`CATCH_UP`].
const MAX_ARREARS: Duration = Duration::from_micros(600);
const CATCH_UP: Duration = Duration::from_millis(4);

#[derive(Clone)]
pub(crate) struct Pacer {
    /// Holds at most one start for each stream, and the signals of one turn of this same thread.
    events: mpsc::UnboundedSender<Event>,
    pub meter: Arc<Meter>,
    storm_control: bool,
    /// In bits a second. Zero while it is not known.
    link: Arc<AtomicU64>,
}

/// What an endpoint tells its peers when they meet.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum Pacing {
    Off,
    /// It does not know the speed of its own link, but will respect a peer's.
    Willing,
    Wanted,
}

impl Pacing {
    pub fn applies_with(self, peer: Self) -> bool {
        [self, peer].contains(&Self::Wanted) && ![self, peer].contains(&Self::Off)
    }
}

enum Event {
    Start(Arc<Tether>, Weak<Socket>, Flow),
    Heard(Arc<Tether>, Signal),
}

impl Pacer {
    pub fn spawn(options: &Options, background: &Handle) -> Self {
        let (events, queue) = mpsc::unbounded_channel();
        let meter = Arc::<Meter>::default();
        let link = options.link_bits_per_s.filter(|_| options.storm_control);
        let link = Arc::new(AtomicU64::new(link.unwrap_or(0)));
        background.spawn(Task::new(link.clone(), meter.clone()).run(queue));
        Self { events, meter, storm_control: options.storm_control, link }
    }

    pub fn link_bits_per_s(&self) -> Option<u64> {
        Some(self.link.load(Relaxed)).filter(|bits| *bits > 0)
    }

    pub fn set_link(&self, bits_per_s: u64) {
        self.link.store(if self.storm_control { bits_per_s } else { 0 }, Relaxed);
    }

    pub fn pacing(&self) -> Pacing {
        match self.link_bits_per_s() {
            Some(_) => Pacing::Wanted,
            None if self.storm_control => Pacing::Willing,
            None => Pacing::Off,
        }
    }

    /// The socket's valve will be opened once the peer has granted a rate. If the endpoint closes
    /// first, the tether breaks it.
    pub fn start(&self, tether: &Arc<Tether>, socket: &Arc<Socket>, flow: Flow) {
        let _ = self.events.send(Event::Start(tether.clone(), Arc::downgrade(socket), flow));
    }

    pub fn heard(&self, tether: &Arc<Tether>, signal: Signal) {
        let _ = self.events.send(Event::Heard(tether.clone(), signal));
    }
}

/// A tether's id, and which end of it this is: an endpoint may dial itself.
type Peer = (u128, bool);

struct Task {
    link: Arc<AtomicU64>,
    ledger: Ledger<Peer>,
    tethers: BTreeMap<Peer, Arc<Tether>>,
    outflows: BTreeMap<FlowId, Outflow>,
    next_id: FlowId,
    meter: Arc<Meter>,
    /// The rates of unpaced traffic, out and in.
    messages: (f64, f64),
    ticked_at: Instant,
    round_at: Instant,
}

struct Outflow {
    peer: Peer,
    flow: Flow,
    socket: Weak<Socket>,
    link_bytes_per_s: f64,
    /// What the socket is set to, once there is a grant.
    rate: Option<f64>,
    /// How far a fast flow has fallen behind that rate, because the kernel's timer fired late.
    arrears_bytes: f64,
    appetite: Appetite,
    urge: Urge,
    status: Status,
    observed_at: Instant,
}

impl Task {
    fn new(link: Arc<AtomicU64>, meter: Arc<Meter>) -> Self {
        let (ledger, tethers, outflows, messages) = Default::default();
        let (ticked_at, round_at) = (Instant::now(), Instant::now());
        Self { link, ledger, tethers, outflows, next_id: 0, meter, messages, ticked_at, round_at }
    }

    fn link_bytes_per_s(&self) -> f64 {
        match self.link.load(Relaxed) {
            0 => f64::INFINITY,
            bits => bits as f64 / 8.0,
        }
    }

    async fn run(mut self, mut events: mpsc::UnboundedReceiver<Event>) {
        let mut batch = Vec::new();
        loop {
            let tick = self.outflows.values().map(Outflow::tick).min();
            let tick = tick.unwrap_or(TICK_WHILE_ONLY_RECEIVING);
            tokio::select! {
                count = events.recv_many(&mut batch, usize::MAX) => if count == 0 {
                    return;
                },
                () = sleep_until(self.ticked_at + tick), if !self.ledger.is_idle() => {}
            }
            batch.drain(..).for_each(|event| self.note(event));
            if self.ticked_at.elapsed() >= tick {
                self.tick();
            }
            self.settle();
        }
    }

    fn note(&mut self, event: Event) {
        let (Event::Start(tether, ..) | Event::Heard(tether, _)) = &event;
        let peer = (tether.id, tether.dialled);
        self.tethers.insert(peer, tether.clone());
        match event {
            Event::Heard(_, signal) => self.ledger.hear(peer, signal),
            Event::Start(_, socket, flow) => {
                let seen = |it: Arc<Socket>| Some((status_of(&it)?, it.urge()));
                let Some((status, urge)) = socket.upgrade().and_then(seen) else { return };
                let (appetite, observed_at) = (Appetite::default(), Instant::now());
                self.next_id += 1;
                self.ledger.want(peer, self.next_id, flow, appetite.limit(), urge);
                let outflow = Outflow {
                    peer,
                    flow,
                    socket,
                    link_bytes_per_s: self.link_bytes_per_s(),
                    rate: None,
                    arrears_bytes: 0.0,
                    appetite,
                    urge,
                    status,
                    observed_at,
                };
                self.outflows.insert(self.next_id, outflow);
            }
        }
    }

    fn tick(&mut self) {
        let elapsed = std::mem::replace(&mut self.ticked_at, Instant::now()).elapsed();
        self.meter.sent.average_into(&mut self.messages.0, elapsed);
        self.meter.received.average_into(&mut self.messages.1, elapsed);
        self.outflows.retain(|&id, outflow| {
            let going = outflow.observe();
            match going {
                true => self.ledger.want(
                    outflow.peer,
                    id,
                    outflow.flow,
                    outflow.appetite.limit(),
                    outflow.urge,
                ),
                false => self.ledger.stop(outflow.peer, id),
            }
            going
        });
        for (&peer, _) in self.tethers.iter().filter(|(_, tether)| tether.has_ended()) {
            self.ledger.forget(peer);
        }
    }

    fn settle(&mut self) {
        let link = self.link_bytes_per_s();
        let for_bulk = |messages: f64| (link * FILL - messages).max(link * MIN_FOR_BULK);
        let is_round = self.round_at.elapsed() >= ROUND;
        if is_round {
            self.round_at = Instant::now();
        }
        let (out_capacity, in_capacity) = (for_bulk(self.messages.0), for_bulk(self.messages.1));
        let settlement = self.ledger.settle(out_capacity, in_capacity, is_round);
        for (id, rate) in settlement.rates {
            self.outflows.get_mut(&id).expect("the ledger has the same flows").set_rate(rate);
        }
        for (peer, signal) in settlement.signals {
            if let Some(tether) = self.tethers.get(&peer) {
                tether.signal(signal);
            }
        }
        self.tethers.retain(|&peer, _| self.ledger.knows(peer));
    }
}

impl Outflow {
    fn tick(&self) -> Duration {
        if self.flow.class == Class::Background && !self.urge.hurried {
            TICK_IN_BACKGROUND
        } else if self.rate.is_some_and(|rate| rate > FAST) {
            TICK_WHILE_FAST
        } else {
            TICK
        }
    }

    /// Returns whether the flow goes on.
    fn observe(&mut self) -> bool {
        let Some(socket) = self.socket.upgrade() else { return false };
        let Some(status) = status_of(&socket) else { return false };
        let elapsed = std::mem::replace(&mut self.observed_at, Instant::now()).elapsed();
        if let Some(rate) = self.rate.filter(|rate| rate.is_finite()) {
            let sent = status.acknowledged_bytes - self.status.acknowledged_bytes;
            let sent = sent as f64 / status.efficiency();
            self.appetite.observe(elapsed, rate, sent);
            let arrears = self.arrears_bytes + rate * elapsed.as_secs_f64() - sent;
            self.arrears_bytes = arrears.clamp(0.0, rate * MAX_ARREARS.as_secs_f64());
            if rate > FAST {
                self.apply(&socket, rate + self.arrears_bytes / CATCH_UP.as_secs_f64());
            }
        }
        (self.status, self.urge) = (status, socket.urge());
        !socket.valve.shut_if_drained(&socket.tcp, &self.status)
    }

    fn set_rate(&mut self, rate: f64) {
        if self.rate.is_none_or(|old| differs(old, rate))
            && let Some(socket) = self.socket.upgrade()
        {
            if self.rate.replace(rate).is_none() {
                self.observed_at = Instant::now();
            }
            self.apply(&socket, rate);
        }
    }

    fn apply(&self, socket: &Socket, rate: f64) {
        if let Err(error) =
            socket.valve.open(&socket.tcp, &self.status, rate, self.link_bytes_per_s)
        {
            socket.break_off(error.kind(), &format!("cannot pace the stream: {error}"));
        }
    }
}

/// A socket that cannot be watched is broken off, so that its writer does not wait for ever.
fn status_of(socket: &Socket) -> Option<Status> {
    let unwatchable = |error: &std::io::Error| socket.break_off(error.kind(), &error.to_string());
    socket::status(&socket.tcp).inspect_err(unwatchable).ok()
}
