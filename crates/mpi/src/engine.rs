//! Requests and matching.
//!
//! Invariant: a message goes to the oldest posted receive that it matches, and a receive takes the
//! oldest such message. A message has its place in that order from the moment that it is started,
//! whenever its payload follows.

mod behind_a_poll;
mod flow;
mod overflow;
mod parting;
mod progress;
mod stall;

use crate::buffer::{Buffer, Cursor};
use crate::communicator::Group;
use crate::constants::{MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_PROC_NULL};
use crate::table::{Global, Table};
use crate::wire::{self, Envelope, Parting, Serial, Wire};
use alloc::collections::{BTreeMap, VecDeque};
use alloc::vec::Vec;
use behind_a_poll::Waiters;
use core::time::Duration;
use flow::Link;
use progress::{Duties, Goal, Polls};

pub static ENGINE: Global<Engine> = Global::new(Engine {
    wire: Wire::new(),
    requests: Table::new("request", 1),
    posted: VecDeque::new(),
    unexpected: VecDeque::new(),
    links: BTreeMap::new(),
    last_serial: 0,
    pulled_ranks: 0,
    duties: Duties::new(),
    polls: Polls::new(),
    waiters: Waiters::new(),
    parting: None,
    links_synchronous_sends: false,
    links_cancel: false,
});

/// `MPI_Status`, which Fortran sees as six integers.
#[repr(C, packed(4))]
#[derive(Clone, Copy)]
pub struct Status {
    pub source: i32,
    pub tag: i32,
    pub error: i32,
    pub cancelled: i32,
    pub len: usize,
}

impl Status {
    pub const EMPTY: Self =
        Self { source: MPI_ANY_SOURCE, tag: MPI_ANY_TAG, error: 0, cancelled: 0, len: 0 };
    const OF_NOBODY: Self = Self { source: MPI_PROC_NULL, ..Self::EMPTY };
    const CANCELLED: Self = Self { cancelled: 1, ..Self::EMPTY };

    fn of(envelope: Envelope, len: usize) -> Self {
        Self { source: envelope.source, tag: envelope.tag, len, ..Self::EMPTY }
    }
}

/// The other end of a transfer.
#[derive(Clone)]
pub enum Peer {
    /// In `MPI_COMM_WORLD`.
    Rank(u32),
    AnyOf(Group),
    Nobody,
}

impl Peer {
    fn ranks(&self) -> Vec<u32> {
        match self {
            Self::AnyOf(group) => Vec::from_iter(group.members()),
            _ => Vec::from_iter(self.rank()),
        }
    }

    fn rank(&self) -> Option<u32> {
        if let Self::Rank(rank) = *self { Some(rank) } else { None }
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Send,
    /// A send that completes only once it is matched.
    Synchronous,
    /// A send that completes at once, and keeps a copy if it must.
    Buffered,
    Receive,
}

#[derive(Clone)]
pub struct Transfer {
    pub mode: Mode,
    pub peer: Peer,
    pub envelope: Envelope,
    pub buffer: Buffer,
}

#[derive(Clone, Copy)]
pub enum Phase {
    /// A persistent request between uses.
    Idle,
    Pending,
    Complete(Status),
}

struct Request {
    transfer: Transfer,
    phase: Phase,
    persistent: bool,
    /// The program has freed it, so it goes when it completes.
    abandoned: bool,
    /// Set while it is pending, once it has made an offer or matched one: the other rank, and the offer.
    offer: Option<(u32, Serial)>,
    /// What it adds to [`Duties`] while it is pending.
    duty: Option<(Option<u32>, usize)>,
}

impl Request {
    /// Whose frames can complete it.
    fn peer(&self) -> Peer {
        self.offer.map_or_else(|| self.transfer.peer.clone(), |(rank, _)| Peer::Rank(rank))
    }
}

/// A message that no receive has matched.
struct Unexpected {
    sender: u32,
    envelope: Envelope,
    len: usize,
    payload: Payload,
}

enum Payload {
    Here(Vec<u8>),
    Offered(Serial),
}

pub struct Engine {
    wire: Wire,
    requests: Table<Request>,
    /// Unmatched receives, oldest first.
    posted: VecDeque<(Envelope, i32)>,
    /// Oldest first. Each sender's window bounds the payloads, and its requests bound the offers.
    unexpected: VecDeque<Unexpected>,
    links: BTreeMap<u32, Link>,
    last_serial: Serial,
    /// How many ranks have payloads that matched receives wait for.
    pulled_ranks: usize,
    duties: Duties,
    polls: Polls,
    waiters: Waiters,
    /// Set once this rank is leaving.
    parting: Option<Parting>,
    /// Any rank may be waiting for a posted receive here, however short.
    pub links_synchronous_sends: bool,
    /// With synchronous sends, any rank may be waiting to hear that one was cancelled.
    pub links_cancel: bool,
}

impl Engine {
    /// Makes a request that [`Self::start`] can start again and again.
    pub fn prepare(&mut self, transfer: Transfer) -> i32 {
        let (phase, persistent, abandoned) = (Phase::Idle, true, false);
        let (offer, duty) = (None, None);
        self.requests.insert(Request { transfer, phase, persistent, abandoned, offer, duty })
    }

    pub fn begin(&mut self, transfer: Transfer) -> i32 {
        let request = self.prepare(transfer);
        self.requests.get(request).persistent = false;
        self.start(request);
        request
    }

    /// The length of its message, if it is a buffered send.
    pub fn buffered_len(&mut self, request: i32) -> Option<usize> {
        let transfer = &self.requests.get(request).transfer;
        (transfer.mode == Mode::Buffered).then(|| transfer.buffer.len())
    }

    pub fn start(&mut self, request: i32) {
        self.requests.get(request).phase = Phase::Pending;
        let Transfer { mode, peer, envelope, .. } = self.requests.get(request).transfer.clone();
        match (mode, peer) {
            (_, Peer::Nobody) => self.complete(request, Status::OF_NOBODY),
            (Mode::Receive, _) | (_, Peer::AnyOf(_)) => {
                match self.find_unexpected(envelope).and_then(|at| self.unexpected.remove(at)) {
                    Some(message) => self.deliver(message, request),
                    None => {
                        self.posted.push_back((envelope, request));
                        self.note_duty(request);
                    }
                }
            }
            (_, Peer::Rank(to)) => self.start_send(request, to),
        }
    }

    pub fn probe(&mut self, peer: &Peer, envelope: Envelope, wait: bool) -> Option<Status> {
        if let Peer::Nobody = peer {
            return Some(Status::OF_NOBODY);
        }
        let (mut found, mut goal) = (self.find_unexpected(envelope), Goal::message(peer, wait));
        while found.is_none() {
            if !self.advance(&mut goal) {
                return None;
            }
            let matches = self.unexpected.back().is_some_and(|new| accepts(envelope, new.envelope));
            found = matches.then(|| self.unexpected.len() - 1);
        }
        found.map(|at| Status::of(self.unexpected[at].envelope, self.unexpected[at].len))
    }

    /// The null request is idle.
    pub fn phase(&mut self, request: i32) -> Phase {
        if request == 0 { Phase::Idle } else { self.requests.get(request).phase }
    }

    /// Goes on until one of the requests is complete or none is pending, and says whether that is
    /// so. Without `wait` it also stops when there is no mail.
    pub fn settle_any(&mut self, requests: &[i32], wait: bool) -> bool {
        let mut goal = Goal::requests(requests, wait);
        loop {
            let mut is_pending = false;
            for &request in requests {
                match self.phase(request) {
                    Phase::Idle => {}
                    Phase::Complete(_) => return true,
                    Phase::Pending => is_pending = true,
                }
            }
            if !is_pending || !self.advance(&mut goal) {
                return !is_pending;
            }
        }
    }

    /// Waits for the request, and frees it unless it is persistent.
    pub fn finish(&mut self, request: &mut i32) -> Status {
        self.settle_any(&[*request], true);
        let Phase::Complete(status) = self.phase(*request) else { return Status::EMPTY };
        let finished = self.requests.get(*request);
        finished.phase = Phase::Idle;
        if !finished.persistent {
            self.requests.remove(core::mem::take(request));
        }
        status
    }

    pub fn free(&mut self, request: i32) {
        match self.phase(request) {
            Phase::Pending => self.requests.get(request).abandoned = true,
            _ => self.requests.remove(request),
        }
    }

    /// Only an unmatched receive or synchronous send is cancelled. Another send completes at once.
    pub fn cancel(&mut self, request: i32) {
        let Request { transfer: Transfer { mode, .. }, offer, .. } = *self.requests.get(request);
        match (mode, offer) {
            (Mode::Receive, _) | (_, None) => {
                if let Some(at) = self.posted.iter().position(|&(_, posted)| posted == request) {
                    self.posted.remove(at);
                    self.complete(request, Status::CANCELLED);
                }
            }
            (Mode::Synchronous, Some((to, serial))) => self.withdraw(to, serial),
            (_, Some(_)) => self.complete_with_copy(request),
        }
    }

    /// Waits until the copies that buffered sends have kept are all sent.
    pub fn flush_buffered_sends(&mut self) {
        let mut pending = Vec::from_iter(self.links.values().flat_map(Link::sending));
        pending.retain(|&request| self.requests.get(request).transfer.mode == Mode::Buffered);
        pending.iter().for_each(|&request| self.requests.get(request).abandoned = false);
        for request in pending {
            self.settle_any(&[request], true);
            self.free(request);
        }
    }

    /// Lets earlier buffered sends go on, and waits until their copies take no more than `most_bytes`.
    /// A rank that only sends would otherwise never answer its receivers, and would keep every copy.
    pub fn advance_buffered_sends(&mut self, most_bytes: usize) {
        while self.buffered_bytes() > 0
            && let Ok(arrival) = self.wire.next(None, Some(Duration::ZERO))
        {
            self.take_in(arrival);
        }
        while self.buffered_bytes() > most_bytes {
            let oldest = Vec::from_iter(self.links.values().filter_map(Link::oldest_buffered));
            oldest.iter().for_each(|&request| self.requests.get(request).abandoned = false);
            self.settle_any(&oldest, true);
            oldest.into_iter().for_each(|request| self.free(request));
        }
    }

    fn buffered_bytes(&self) -> usize {
        self.links.values().map(|link| link.buffered_bytes).sum()
    }

    /// Hands a pending send over to a request of the library's own, which has a copy of the rest.
    fn complete_with_copy(&mut self, request: i32) {
        let Request { ref transfer, offer, .. } = *self.requests.get(request);
        let (transfer, (to, serial)) = (transfer.clone(), offer.expect("the send is pending"));
        let heir = self.prepare(transfer);
        let inherited = self.requests.get(heir);
        (inherited.phase, inherited.abandoned, inherited.offer) = (Phase::Pending, true, offer);
        self.note_duty(heir);
        self.link(to).hand_over(serial, heir);
        self.complete(request, Status::EMPTY);
    }

    /// Takes the oldest posted receive that the envelope matches.
    fn take_posted(&mut self, envelope: Envelope) -> Option<i32> {
        let at = self.posted.iter().position(|&(wanted, _)| accepts(wanted, envelope))?;
        self.posted.remove(at).map(|(_, request)| request)
    }

    fn arrive(&mut self, message: Unexpected) {
        match self.take_posted(message.envelope) {
            Some(request) => self.deliver(message, request),
            None => self.unexpected.push_back(message),
        }
    }

    fn deliver(&mut self, Unexpected { sender, envelope, len, payload }: Unexpected, request: i32) {
        let mut into = self.room_of(request, len);
        match payload {
            Payload::Here(bytes) => {
                into.write(len, |into| into.copy_from_slice(&bytes));
                self.received(request, sender, Status::of(envelope, len));
            }
            Payload::Offered(serial) if sender == wire::me() => {
                self.copy_own(serial, into);
                self.complete(request, Status::of(envelope, len));
            }
            Payload::Offered(serial) => {
                self.pull(request, (sender, serial), Status::of(envelope, len), into);
            }
        }
    }

    /// Where a receive stores a message of this length.
    fn room_of(&mut self, request: i32, len: usize) -> Cursor {
        let buffer = &self.requests.get(request).transfer.buffer;
        buffer.check_fits(len);
        Cursor::new(buffer.clone())
    }

    fn complete(&mut self, request: i32, status: Status) {
        let done = self.requests.get(request);
        (done.phase, done.offer) = (Phase::Complete(status), None);
        self.duties.remove(done.duty.take());
        if done.abandoned {
            self.requests.remove(request);
        }
    }

    fn find_unexpected(&self, wanted: Envelope) -> Option<usize> {
        self.unexpected.iter().position(|message| accepts(wanted, message.envelope))
    }

    fn find_offer(&self, sender: u32, serial: Serial) -> Option<usize> {
        self.unexpected.iter().rposition(|message| {
            message.sender == sender
                && matches!(message.payload, Payload::Offered(it) if it == serial)
        })
    }
}

fn accepts(wanted: Envelope, sent: Envelope) -> bool {
    wanted.context == sent.context
        && (wanted.source == sent.source || wanted.source == MPI_ANY_SOURCE)
        && (wanted.tag == sent.tag || wanted.tag == MPI_ANY_TAG)
}
