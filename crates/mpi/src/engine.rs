//! Requests, matching and progress.
//!
//! Invariants: a message goes to the oldest posted receive that it matches, and a receive takes the
//! oldest such message. Messages are read only when a call needs one, and from one named rank
//! whenever that is all that the call can be waiting for, so that nothing is logged.

use crate::buffer::Buffer;
use crate::constants::{MPI_ANY_SOURCE, MPI_ANY_TAG, MPI_PROC_NULL};
use crate::process::give_way;
use crate::table::{Global, Table};
use crate::wire::{self, Arrival, Envelope, Header, Wire};
use alloc::{collections::VecDeque, vec, vec::Vec};

/// A poll that has failed `n` times in a row looks for mail once in `n / POLL_PATIENCE` calls.
/// Each look is logged; this keeps the log short, and adds under 2% to a wait.
const POLL_PATIENCE: u32 = 64;
const MOST_POLLS_SKIPPED: u32 = 255;
/// How many calls may pass over a pending request before one looks for its message.
const CALLS_BETWEEN_LOOKS: u32 = 16;

pub static ENGINE: Global<Engine> = Global::new(Engine {
    wire: Wire::new(),
    requests: Table::new("request", 1),
    posted: VecDeque::new(),
    unexpected: VecDeque::new(),
    failed_polls: 0,
    polls_to_skip: 0,
    passed_over: 0,
    synchronous_sends: false,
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

    fn of(Header { envelope, len, .. }: Header) -> Self {
        Self { source: envelope.source, tag: envelope.tag, len, ..Self::EMPTY }
    }
}

/// The other end of a transfer.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Peer {
    /// In `MPI_COMM_WORLD`.
    Rank(u32),
    Anyone,
    Nobody,
}

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Mode {
    Send,
    /// A send that completes only once it is matched.
    Synchronous,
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
}

pub struct Engine {
    wire: Wire,
    requests: Table<Request>,
    /// Pending receives, oldest first.
    posted: VecDeque<(Envelope, i32)>,
    /// Messages that were read on the way to another. Only the rank's memory bounds them.
    unexpected: VecDeque<(Arrival, Vec<u8>)>,
    failed_polls: u32,
    polls_to_skip: u32,
    passed_over: u32,
    /// The program links a synchronous send, so any rank may be waiting for a posted receive here.
    pub synchronous_sends: bool,
}

impl Engine {
    /// Makes a request that [`Self::start`] can start again and again.
    pub fn prepare(&mut self, transfer: Transfer) -> i32 {
        let (phase, persistent, abandoned) = (Phase::Idle, true, false);
        self.requests.insert(Request { transfer, phase, persistent, abandoned })
    }

    pub fn begin(&mut self, transfer: Transfer) -> i32 {
        let request = self.prepare(transfer);
        self.requests.get(request).persistent = false;
        self.start(request);
        request
    }

    pub fn start(&mut self, request: i32) {
        self.requests.get(request).phase = Phase::Pending;
        let Transfer { mode, peer, envelope, buffer } = self.requests.get(request).transfer.clone();
        match (mode, peer) {
            (_, Peer::Nobody) => self.complete(request, Status::OF_NOBODY),
            (Mode::Send, Peer::Rank(to)) => {
                self.send(to, envelope, 0, &buffer.packed());
                self.complete(request, Status::EMPTY);
            }
            (Mode::Synchronous, Peer::Rank(to)) => {
                self.send(to, envelope, request, &buffer.packed());
            }
            _ => match self.find_unexpected(envelope).and_then(|at| self.unexpected.remove(at)) {
                Some((arrival, payload)) => {
                    buffer.unpack(&payload);
                    self.matched(request, &arrival);
                }
                None => self.posted.push_back((envelope, request)),
            },
        }
    }

    pub fn send(&mut self, to: u32, envelope: Envelope, receipt: i32, payload: &[u8]) {
        let header = Header { envelope, len: payload.len(), receipt };
        (self.failed_polls, self.polls_to_skip) = (0, 0);
        if to == wire::me() {
            self.arrive(Arrival { sender: to, header }, |_, into| into.copy_from_slice(payload));
        } else {
            self.wire.send(to, header, payload);
        }
    }

    /// Receives a message of any length. No posted receive may match it.
    pub fn receive_bytes(&mut self, from: u32, envelope: Envelope) -> Vec<u8> {
        self.probe(Peer::Rank(from), envelope, true);
        let found = self.find_unexpected(envelope).and_then(|at| self.unexpected.remove(at));
        found.expect("the probe found it").1
    }

    pub fn probe(&mut self, peer: Peer, envelope: Envelope, wait: bool) -> Option<Status> {
        if peer == Peer::Nobody {
            return Some(Status::OF_NOBODY);
        }
        let mut found = self.find_unexpected(envelope);
        while found.is_none() {
            if !self.advance(peer, wait) {
                return None;
            }
            let newest = self.unexpected.back();
            let matches = newest.is_some_and(|(new, _)| accepts(envelope, new.header.envelope));
            found = matches.then(|| self.unexpected.len() - 1);
        }
        found.map(|at| Status::of(self.unexpected[at].0.header))
    }

    /// The null request is idle.
    pub fn phase(&mut self, request: i32) -> Phase {
        if request == 0 { Phase::Idle } else { self.requests.get(request).phase }
    }

    /// Goes on until one of the requests is complete or none is pending, and says whether that is
    /// so. Without `wait` it also stops when there is no mail.
    pub fn settle_any(&mut self, requests: &[i32], wait: bool) -> bool {
        loop {
            let mut awaited = None;
            for &request in requests {
                match self.phase(request) {
                    Phase::Idle => {}
                    Phase::Complete(_) => return true,
                    Phase::Pending => {
                        let peer = self.requests.get(request).transfer.peer;
                        let alone = awaited.is_none_or(|other| other == peer);
                        awaited = Some(if alone { peer } else { Peer::Anyone });
                    }
                }
            }
            let Some(peer) = awaited else { return true };
            if !self.advance(peer, wait) {
                return false;
            }
        }
    }

    /// Now and then looks for mail for the pending requests, although others are complete. Sends
    /// complete at once, so a receive that shares a list with them would otherwise never do so.
    pub fn catch_up(&mut self, requests: &[i32]) {
        if requests.iter().any(|&request| matches!(self.phase(request), Phase::Pending)) {
            self.passed_over = (self.passed_over + 1) % CALLS_BETWEEN_LOOKS;
            if self.passed_over == 0 {
                self.advance(Peer::Anyone, false);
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

    /// Only a receive that is still unmatched can be cancelled.
    pub fn cancel(&mut self, request: i32) {
        if let Some(at) = self.posted.iter().position(|&(_, posted)| posted == request) {
            self.posted.remove(at);
            self.complete(request, Status { cancelled: 1, ..Status::EMPTY });
        }
    }

    /// Reads one message, for a call that needs one of `peer`. False if there is none yet.
    fn advance(&mut self, peer: Peer, wait: bool) -> bool {
        if !wait && self.polls_to_skip > 0 {
            self.polls_to_skip -= 1;
            self.failed_polls = self.failed_polls.saturating_add(1);
            return false;
        }
        let owes_receipts = self.synchronous_sends && self.has_posted_for_other_than(peer);
        let from = match peer {
            // A poll is logged anyway, and polls of several peers in turn must not starve one.
            Peer::Rank(rank) if wait && !owes_receipts => Some(rank),
            _ => None,
        };
        let Some(arrival) = self.wire.next(from, wait) else {
            self.failed_polls = self.failed_polls.saturating_add(1);
            self.polls_to_skip = (self.failed_polls / POLL_PATIENCE).min(MOST_POLLS_SKIPPED);
            if self.polls_to_skip > 0 {
                give_way();
            }
            return false;
        };
        (self.failed_polls, self.polls_to_skip) = (0, 0);
        let sender = arrival.sender;
        self.arrive(arrival, |wire, into| wire.read(sender, into));
        true
    }

    fn has_posted_for_other_than(&mut self, peer: Peer) -> bool {
        self.posted.iter().any(|&(_, request)| self.requests.get(request).transfer.peer != peer)
    }

    fn arrive(&mut self, arrival: Arrival, read: impl FnOnce(&Wire, &mut [u8])) {
        let Header { envelope, len, receipt } = arrival.header;
        if receipt < 0 {
            return self.complete(-receipt, Status::EMPTY);
        }
        let at = self.posted.iter().position(|&(wanted, _)| accepts(wanted, envelope));
        if let Some((_, request)) = at.and_then(|at| self.posted.remove(at)) {
            self.requests.get(request).transfer.buffer.fill(len, |into| read(&self.wire, into));
            self.matched(request, &arrival);
        } else {
            let mut payload = vec![0; len];
            read(&self.wire, &mut payload);
            self.unexpected.push_back((arrival, payload));
        }
    }

    fn matched(&mut self, request: i32, arrival: &Arrival) {
        self.complete(request, Status::of(arrival.header));
        if arrival.header.receipt > 0 {
            self.send(arrival.sender, Envelope::default(), -arrival.header.receipt, &[]);
        }
    }

    fn complete(&mut self, request: i32, status: Status) {
        self.requests.get(request).phase = Phase::Complete(status);
        if self.requests.get(request).abandoned {
            self.requests.remove(request);
        }
    }

    fn find_unexpected(&self, wanted: Envelope) -> Option<usize> {
        self.unexpected.iter().position(|(arrival, _)| accepts(wanted, arrival.header.envelope))
    }
}

fn accepts(wanted: Envelope, sent: Envelope) -> bool {
    wanted.context == sent.context
        && (wanted.source == sent.source || wanted.source == MPI_ANY_SOURCE)
        && (wanted.tag == sent.tag || wanted.tag == MPI_ANY_TAG)
}
