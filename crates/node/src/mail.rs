//! Routes packets to wherever their threads are.
//!
//! Mailboxes retransmit, so dropping a packet is always safe, and is what happens when any queue
//! here is full. Locations are a cache: they are learnt from passing mail, from nodes that mail
//! reached by mistake, and as a last resort from the directory.

use crate::controllers::RETRY;
use crate::session::Session;
use crate::vigil::Vigil;
use std::collections::{BTreeMap, HashMap, VecDeque};
use std::time::Instant;
use tidewater_model::{Epoch, JobId, NodeId, ThreadId, ThreadKey};
use tidewater_protocol::custody::Phase;
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::control::{Location, Reply};
use tidewater_protocol::wire::peer::Notice;
use tidewater_protocol::wire::worker::{Packet, Purpose, ToWorker};

const MAX_HOPS: u8 = 3;
const NOTICE_BYTES: usize = 128 << 10;
const WORKER_BACKLOG_BYTES: u64 = 32 << 20;
const PARKED_PACKETS: usize = 64;
/// For each job, so that mail to threads that do not exist holds up nobody else's.
const UNROUTED_BYTES: usize = 8 << 20;
const CACHED_PER_JOB: usize = 1 << 17;
/// With less mail than this in its whole worker, a thread carries its own.
const LUGGAGE_BYTES: u64 = 1 << 20;
const ENDED_JOBS: usize = 1024;

#[derive(Default)]
pub struct State {
    locations: HashMap<JobId, HashMap<ThreadId, (NodeId, Epoch)>>,
    /// Packets that wait for the directory to say where their thread is.
    unrouted: BTreeMap<ThreadKey, Vec<Packet>>,
    unrouted_bytes: HashMap<JobId, usize>,
    looking_up: bool,
    pub vigil: Vigil,
    /// The latest jobs to end, since entries and offers of theirs may still be on their way.
    ended: VecDeque<JobId>,
}

impl State {
    /// The jobs whose locations are cached.
    pub fn jobs(&self) -> impl Iterator<Item = JobId> {
        self.locations.keys().copied()
    }

    /// The spawned threads whose locations are cached. Unlike ranks, there is no end to them.
    pub fn spawned(&self) -> Vec<ThreadKey> {
        let keys = (self.locations.iter())
            .flat_map(|(&job, cache)| cache.keys().map(move |&thread| ThreadKey { job, thread }));
        keys.filter(|key| key.thread.rank().is_none()).collect()
    }

    pub fn forget(&mut self, key: ThreadKey) {
        self.locations.entry(key.job).and_modify(|cache| _ = cache.remove(&key.thread));
    }

    pub fn note_ended(&mut self, job: JobId) {
        self.ended.truncate(ENDED_JOBS);
        self.ended.push_front(job);
    }
}

/// Where packets from another node began, and how often they have been forwarded.
pub type Via = (NodeId, u8);

fn weight(packet: &Packet) -> usize {
    packet.body.len() + size_of::<Packet>()
}

impl Session {
    pub fn has_ended(&self, job: JobId) -> bool {
        !self.jobs.contains_key(&job) && self.mail.ended.contains(&job)
    }

    pub fn route(&mut self, job: JobId, packets: Vec<Packet>, via: Option<Via>) {
        if !packets.is_empty() {
            self.mail.vigil.note_mail(Instant::now());
        }
        let mut local = Vec::new();
        let mut remote: BTreeMap<(NodeId, u8), Vec<Packet>> = BTreeMap::new();
        let mut corrected = None;
        for packet in packets {
            let (from, to) =
                (ThreadKey { job, thread: packet.from }, ThreadKey { job, thread: packet.to });
            if let Some((origin, 0)) = via {
                self.learn_location(from, origin, packet.epoch);
            }
            if let Some(thread) = self.threads.get_mut(&to) {
                let (copy, phase) = (&mut thread.copy, thread.custody.phase());
                if copy.frozen == Some(Purpose::Move) || phase == Phase::Starting {
                    if copy.parked.len() < PARKED_PACKETS {
                        copy.parked.push(packet);
                    }
                    continue;
                }
                if thread.custody.is_live() {
                    local.push(packet);
                    continue;
                }
            }
            let location = self.location(to);
            if let Some((origin, _)) = via
                && corrected.replace(to) != Some(to)
            {
                self.notify(
                    origin,
                    &Notice::Misdirected { key: to, wrong: self.seat.node, better: location },
                );
            }
            let hops = match via {
                Some((_, hops)) => hops + 1,
                // A packet that is only passing through says nothing of where its sender is.
                None => u8::from(
                    !self.threads.get(&from).is_some_and(|thread| thread.custody.is_live()),
                ),
            };
            match location {
                Some((node, _)) if hops <= MAX_HOPS => {
                    remote.entry((node, hops)).or_default().push(packet)
                }
                None if self.mail.unrouted_bytes.get(&job) < Some(&UNROUTED_BYTES) => {
                    *self.mail.unrouted_bytes.entry(job).or_default() += weight(&packet);
                    self.mail.unrouted.entry(to).or_default().push(packet);
                }
                _ => {}
            }
        }
        if !local.is_empty()
            && self
                .worker(job)
                .is_some_and(|worker| worker.sender.backlog_bytes() < WORKER_BACKLOG_BYTES)
        {
            self.tell_worker(job, ToWorker::Mail(local));
        }
        let origin = via.map_or(self.seat.node, |(origin, _)| origin);
        for ((node, hops), packets) in remote {
            let mut packets = packets.into_iter().peekable();
            while packets.peek().is_some() {
                let mut bytes = 0;
                let batch = std::iter::from_fn(|| {
                    packets.next_if(|_| bytes < NOTICE_BYTES).inspect(|it| bytes += weight(it))
                });
                self.notify(node, &Notice::Mail { job, origin, hops, packets: batch.collect() });
            }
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
        let known = self.mail.locations.get(&key.job)?.get(&key.thread).copied();
        known.filter(|(node, _)| *node != self.seat.node && self.roster.live(*node).is_some())
    }

    pub fn learn_location(&mut self, key: ThreadKey, node: NodeId, epoch: Epoch) {
        let cache = self.mail.locations.entry(key.job).or_default();
        if cache.len() >= CACHED_PER_JOB {
            cache.clear();
        }
        let known = cache.entry(key.thread).or_insert((node, epoch));
        if epoch >= known.1 {
            *known = (node, epoch);
        }
    }

    pub fn forget_locations(&mut self, job: JobId) {
        self.mail.locations.remove(&job);
    }

    pub fn on_misdirected(
        &mut self,
        key: ThreadKey,
        wrong: NodeId,
        better: Option<(NodeId, Epoch)>,
    ) {
        let Some(cache) = self.mail.locations.get_mut(&key.job) else { return };
        let Some(&(node, epoch)) = cache.get(&key.thread) else { return };
        match better {
            Some(better) if better.1 > epoch => drop(cache.insert(key.thread, better)),
            _ if node == wrong => drop(cache.remove(&key.thread)),
            _ => {}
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
        *waiting -= packets.iter().map(weight).sum::<usize>();
        if *waiting == 0 {
            self.mail.unrouted_bytes.remove(&key.job);
        }
        match location {
            Location::At(node, epoch) => self.learn_location(key, node, epoch),
            Location::Gone => return self.tell_worker(key.job, ToWorker::Gone(key.thread)),
            Location::Nowhere => {}
        }
        let here = |thread: &crate::resident::Resident| {
            thread.custody.is_live() || thread.custody.phase() == Phase::Starting
        };
        if self.location(key).is_some() || self.threads.get(&key).is_some_and(here) {
            self.route(key.job, packets, None);
        }
    }
}
