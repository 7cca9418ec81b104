//! Routes packets of mail to wherever their threads are: this node's worker, or another node.
//!
//! Mailboxes send again whatever is not acknowledged, so dropping a packet is always safe, and is
//! what happens when any queue here is full. A packet for a thread that is not in
//! [`Locations`](crate::messages::locations::Locations) waits while the directory is asked.

use crate::control::controllers::RETRY;
use crate::cpu::spending::Work;
use crate::hosting::resident::Resident;
use crate::messages::vigil::Vigil;
use crate::session::Session;
use std::collections::{BTreeMap, HashMap};
use std::time::Instant;
use tidewater_model::{Epoch, JobId, NodeId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Location, Reply};
use tidewater_protocol::wire::peer::Notice;
use tidewater_protocol::wire::worker::{Packet, Purpose, ToWorker};

const MAX_HOPS: u8 = 3;
const NOTICE_BYTES: usize = 128 << 10;
const PARKED_PACKETS: usize = 64;
/// A thread may have as much parked as it is charged for, or this.
const PARKED_BYTES: u64 = 256 << 10;
/// For each job, so that mail to threads that do not exist holds up nobody else's.
const UNROUTED_BYTES: usize = 8 << 20;
/// Once all jobs together have twice that, each may have only this.
const LEAST_UNROUTED_BYTES: usize = 1 << 20;
/// With less mail than this in its whole worker, a thread carries its own.
const LUGGAGE_BYTES: u64 = 1 << 20;

#[derive(Default)]
pub struct State {
    /// Packets that wait for the directory to say where their thread is.
    unrouted: BTreeMap<ThreadKey, Vec<Packet>>,
    unrouted_bytes: HashMap<JobId, usize>,
    all_unrouted_bytes: usize,
    looking_up: bool,
    pub vigil: Vigil,
}

/// Where packets from another node began, and how often they have been forwarded.
pub type Via = (NodeId, u8);

fn weight(packet: &Packet) -> usize {
    packet.body.len() + size_of::<Packet>()
}

/// Whether the thread is about to start, or is frozen for a move that may yet be called off.
fn must_wait(thread: &Resident) -> bool {
    thread.copy.frozen == Some(Purpose::Move) || thread.custody.phase() == Phase::Starting
}

fn park(thread: &mut Resident, packet: Packet) {
    let (parked, most_bytes) =
        (&mut thread.copy.parked, thread.copy.charge_bytes.max(PARKED_BYTES));
    if parked.len() < PARKED_PACKETS
        && parked.iter().map(weight).sum::<usize>() < most_bytes as usize
    {
        parked.push(packet);
    }
}

impl Session {
    /// Takes packets from this node's worker, or with `via` from another node.
    pub fn route(&mut self, job: JobId, packets: Vec<Packet>, via: Option<Via>) {
        if !packets.is_empty() {
            self.mail.vigil.note_mail(Instant::now());
            self.count_work(job, Work::Mail, packets.iter().map(weight).sum::<usize>() as u64);
        }
        let mut local = Vec::new();
        let mut remote: BTreeMap<(NodeId, u8), Vec<Packet>> = BTreeMap::new();
        let (mut corrected, mut offered) = (None, None);
        for packet in packets {
            let [from, to] = [packet.from, packet.to].map(|thread| ThreadKey { job, thread });
            if let Some((origin, 0)) = via {
                self.locations.learn(from, origin, packet.epoch);
            }
            match self.threads.get_mut(&to) {
                Some(thread) if must_wait(thread) => park(thread, packet),
                Some(thread) if thread.custody.is_live() => local.push(packet),
                _ => {
                    let better = self.location(to);
                    if let Some((origin, _)) = via
                        && corrected.replace(to) != Some(to)
                    {
                        let wrong = self.seat.node;
                        self.notify(origin, &Notice::Misdirected { key: to, wrong, better });
                    }
                    if let Some(location) = better.filter(|_| via.is_none())
                        && offered.replace(to) != Some(to)
                    {
                        self.offer_route(job, to.thread, location);
                    }
                    match (better, self.hops(from, via)) {
                        (Some((node, _)), hops @ ..=MAX_HOPS) => {
                            remote.entry((node, hops)).or_default().push(packet)
                        }
                        (Some(_), _) => {}
                        (None, _) => self.await_location(to, packet),
                    }
                }
            }
        }
        if let Some((origin, 0)) = via {
            self.count_mail(job, origin, local.len());
        }
        self.pass_to_worker(job, local);
        let origin = via.map_or(self.seat.node, |(origin, _)| origin);
        for ((node, hops), packets) in remote {
            if hops == 0 {
                self.count_mail(job, node, packets.len());
            }
            self.pings.note_mail_to(node);
            self.pass_to_node(node, job, (origin, hops), packets);
        }
    }

    /// Zero says that the sender is on this node, which one that has just left is not.
    fn hops(&self, sender: ThreadKey, via: Option<Via>) -> u8 {
        match via {
            Some((_, hops)) => hops.saturating_add(1),
            None => u8::from(!self.threads.get(&sender).is_some_and(|it| it.custody.is_live())),
        }
    }

    fn pass_to_worker(&self, job: JobId, packets: Vec<Packet>) {
        if !packets.is_empty()
            && let Some(worker) = self.worker(job)
        {
            worker.senders.send_mail(packets);
        }
    }

    fn pass_to_node(&self, node: NodeId, job: JobId, (origin, hops): Via, packets: Vec<Packet>) {
        let mut packets = packets.into_iter().peekable();
        while packets.peek().is_some() {
            let mut bytes = 0;
            let batch = std::iter::from_fn(|| {
                packets.next_if(|_| bytes < NOTICE_BYTES).inspect(|it| bytes += weight(it))
            });
            self.notify(node, &Notice::Mail { job, origin, hops, packets: batch.collect() });
        }
    }

    fn await_location(&mut self, to: ThreadKey, packet: Packet) {
        let waiting_bytes = self.mail.unrouted_bytes.entry(to.job).or_default();
        let is_crowded = self.mail.all_unrouted_bytes >= 2 * UNROUTED_BYTES;
        if *waiting_bytes < if is_crowded { LEAST_UNROUTED_BYTES } else { UNROUTED_BYTES } {
            self.mail.all_unrouted_bytes += weight(&packet);
            *waiting_bytes += weight(&packet);
            self.mail.unrouted.entry(to).or_default().push(packet);
        }
    }

    /// Whether a thread that is leaving should send its mail ahead.
    pub fn needs_luggage(&mut self, key: ThreadKey) -> bool {
        let mail_bytes = self.worker(key.job).map_or(0, |worker| worker.process.load().mail_bytes);
        let copy = &mut self.thread(key).copy;
        copy.has_luggage |= mail_bytes >= LUGGAGE_BYTES;
        copy.has_luggage
    }

    pub fn unpark(&mut self, key: ThreadKey) {
        let parked = std::mem::take(&mut self.thread(key).copy.parked);
        self.route(key.job, parked, None);
    }

    fn location(&self, key: ThreadKey) -> Option<(NodeId, Epoch)> {
        self.locations
            .get(key)
            .filter(|(node, _)| *node != self.seat.node && self.roster.live(*node).is_some())
    }

    /// If the thread has retired, only the node `wrong` has been told so, and the sender here would wait to send again.
    pub fn on_misdirected(
        &mut self,
        key: ThreadKey,
        wrong: NodeId,
        better: Option<(NodeId, Epoch)>,
    ) {
        let was_known = self.locations.get(key).is_some();
        self.locations.correct(key, wrong, better);
        if was_known && self.locations.get(key).is_none() {
            self.mail.unrouted.entry(key).or_default();
        }
    }

    pub fn send_lookups(&mut self) {
        if self.mail.looking_up || self.mail.unrouted.is_empty() {
            return;
        }
        self.mail.looking_up = true;
        let keys: Vec<_> = self.mail.unrouted.keys().copied().collect();
        let (node, handle) = (self.node.clone(), self.handle.clone());
        tokio::spawn(async move {
            match node.controllers.put(&Question::Locate(keys.clone())).await {
                Some(Reply::Located(locations)) => handle.post(move |session| {
                    session.mail.looking_up = false;
                    keys.into_iter()
                        .zip(locations)
                        .for_each(|(key, location)| session.on_located(key, location));
                }),
                _ => handle.post_after(RETRY, |session| session.mail.looking_up = false),
            }
        });
    }

    fn on_located(&mut self, key: ThreadKey, location: Location) {
        let packets = self.mail.unrouted.remove(&key).unwrap_or_default();
        let waiting = self.mail.unrouted_bytes.entry(key.job).or_default();
        let bytes: usize = packets.iter().map(weight).sum();
        *waiting -= bytes;
        self.mail.all_unrouted_bytes -= bytes;
        if *waiting == 0 {
            self.mail.unrouted_bytes.remove(&key.job);
        }
        match location {
            Location::At(node, epoch) => self.locations.learn(key, node, epoch),
            Location::Gone => return self.tell_worker(key.job, ToWorker::Gone(key.thread)),
            Location::Nowhere => {}
        }
        let here = |thread: &Resident| {
            thread.custody.is_live() || thread.custody.phase() == Phase::Starting
        };
        if self.location(key).is_some() || self.threads.get(&key).is_some_and(here) {
            self.route(key.job, packets, None);
        }
    }
}
