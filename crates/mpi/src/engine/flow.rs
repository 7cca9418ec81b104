//! Flow control: when a message's payload leaves its sender.
//!
//! ```text
//! short, and the window has room:   Whole ─▶                              ◀─ credit
//! any other:                        Offer ─▶   ◀─ Ask   Part ─▶ Part ─▶   ◀─ Ask   Part ─▶ …
//! ```
//!
//! A short message takes room in its sender's *window* until it has been received. A message that is
//! only offered stays in its sender's buffer until a receive matches it, and then comes straight
//! into the receiver's, no faster than that asks for it. A short one also goes once there is room.
//!
//! Invariant: what a rank has on its way to another, or waiting there, is bounded by the window, by
//! what was asked for, and by a little for each send that it starts while it is held back, however long
//! the messages are. Only [`super::stall`] and [`super::overflow`] widen that.

use super::overflow::Overflow;
use super::parting::Watch;
use super::{Engine, Mode, Payload, Status, Transfer, Unexpected};
use crate::buffer::Cursor;
use crate::wire::{self, Arrival, Chase, Frame, Serial};
use alloc::collections::{BTreeMap, BTreeSet};
use alloc::{vec, vec::Vec};
use core::{mem, time::Duration};

pub const SHORT_BYTES: usize = 128 << 10;
pub const WINDOW_BYTES: usize = 512 << 10;
/// A receiver that owes this much credit does not wait for a frame to carry it.
const CREDIT_BYTES: usize = WINDOW_BYTES / 4;
/// What keeping a message costs beyond its payload.
const OVERHEAD_BYTES: usize = 128;
/// An offer costs about as much as a message of this length.
const SLIGHT_BYTES: usize = 2 * OVERHEAD_BYTES;
/// Each part costs a packet for its header, and a copy at each end if its buffer has gaps.
const PART_BYTES: usize = 1 << 20;
/// What a rank may have asked for and not yet had. Its senders share that, so that one which is
/// busy holds up no other, and each has at least the least.
const ASKED_BYTES: usize = 2 << 20;
const LEAST_ASKED_BYTES: usize = 32 << 10;

/// The room that a message takes in its window. A long one takes none.
pub fn cost(len: usize) -> usize {
    if len <= SHORT_BYTES { len + OVERHEAD_BYTES } else { 0 }
}

/// What this rank has under way with one other.
#[derive(Default)]
pub struct Link {
    /// What it has sent that has not been credited.
    pub used_bytes: usize,
    /// By how much the window has been widened.
    pub widened_bytes: usize,
    /// A long message of at most this length is not held back.
    pub eager_bytes: usize,
    sends: BTreeMap<Serial, Send>,
    /// Those of `sends` that go as soon as the window has room.
    queued: BTreeSet<Serial>,
    /// Those that are buffered sends to another rank, and their length.
    buffered: BTreeSet<Serial>,
    pub buffered_bytes: usize,

    owed_bytes: usize,
    /// The offers that receives have matched.
    pulls: BTreeMap<Serial, Pull>,
    /// Those of `pulls` for which more is to be asked.
    unasked: BTreeSet<Serial>,
    /// What has been asked for and has not come.
    asked_bytes: usize,
    /// Payloads that came before their offers were matched.
    pub early: BTreeMap<Serial, Vec<u8>>,
    pub overflow: Overflow,

    pub watch: Watch,
    pub has_ended: bool,
}

pub struct Send {
    request: i32,
    from: Cursor,
    pub len: usize,
    sent_bytes: usize,
    pub is_matched: bool,
    pub is_withdrawn: bool,
    /// When a call first found it stalled, and how long it had been so at its last chase, in seconds.
    pub stalled_at: Option<Duration>,
    pub chased_after: Duration,
    /// Its receiver has been told so.
    pub is_reported: bool,
}

struct Pull {
    request: i32,
    into: Cursor,
    status: Status,
    got_bytes: usize,
    /// Never less than `got_bytes`.
    asked_bytes: usize,
}

impl Link {
    pub fn window_bytes(&self) -> usize {
        WINDOW_BYTES + self.widened_bytes
    }

    fn has_room_for(&self, len: usize) -> bool {
        self.used_bytes + cost(len) <= self.window_bytes()
    }

    /// The requests of the pending sends.
    pub fn sending(&self) -> impl Iterator<Item = i32> {
        self.sends.values().map(|send| send.request)
    }

    pub fn oldest_buffered(&self) -> Option<i32> {
        self.buffered.first().map(|serial| self.sends[serial].request)
    }

    pub fn send(&mut self, serial: Serial) -> &mut Send {
        self.sends.get_mut(&serial).expect("its request is pending")
    }

    /// Another request takes over the send, and no longer reads the program's buffer.
    pub fn hand_over(&mut self, serial: Serial, request: i32) {
        self.send(serial).request = request;
        self.send(serial).from.detach();
    }

    fn forget(&mut self, serial: Serial) -> Option<Send> {
        self.queued.remove(&serial);
        if self.buffered.remove(&serial) {
            self.buffered_bytes -= self.send(serial).len;
        }
        self.sends.remove(&serial)
    }
}

impl Engine {
    pub(super) fn link(&mut self, rank: u32) -> &mut Link {
        self.links.entry(rank).or_default()
    }

    /// Every frame carries the credit that is owed.
    pub(super) fn post(&mut self, to: u32, frame: Frame, payload: &[u8]) {
        let credit_bytes = mem::take(&mut self.link(to).owed_bytes);
        self.wire.send(to, frame, credit_bytes, payload);
    }

    pub(super) fn start_send(&mut self, request: i32, to: u32) {
        let Transfer { mode, envelope, buffer, .. } = self.requests.get(request).transfer.clone();
        let (len, is_own) = (buffer.len(), to == wire::me());
        let may_go_unasked = mode != Mode::Synchronous && !is_own;
        let needs_window = may_go_unasked && len <= SHORT_BYTES;
        self.polls.begin_afresh();
        // Behind a send that the program must wait for anyway, nothing is gained by holding a slight one.
        let is_slight = |link: &mut Link| len <= SLIGHT_BYTES && !link.queued.is_empty();
        if needs_window && (self.make_room(to, len) || is_slight(self.link(to))) {
            self.link(to).used_bytes += cost(len);
            self.post(to, Frame::Whole { envelope, len }, &buffer.packed());
            return self.complete(request, Status::EMPTY);
        }

        self.last_serial += 1;
        let (serial, from) = (self.last_serial, Cursor::new(buffer));
        let (sent_bytes, is_matched, stalled_at, chased_after) = (0, false, None, Duration::ZERO);
        let send = Send {
            request,
            from,
            len,
            sent_bytes,
            is_matched,
            stalled_at,
            chased_after,
            is_reported: false,
            is_withdrawn: false,
        };
        self.link(to).sends.insert(serial, send);
        self.link(to).queued.extend(needs_window.then_some(serial));
        if mode == Mode::Buffered && !is_own {
            self.link(to).buffered.insert(serial);
            self.link(to).buffered_bytes += len;
        }
        self.requests.get(request).offer = Some((to, serial));
        self.note_duty(request);
        if is_own {
            self.arrive(Unexpected {
                sender: to,
                envelope,
                len,
                payload: Payload::Offered(serial),
            });
        } else {
            self.post(to, Frame::Offer { envelope, len, serial }, &[]);
        }
        if may_go_unasked && !needs_window && len <= self.link(to).eager_bytes {
            self.serve(to, serial, len);
        }
        if mode == Mode::Buffered && self.requests.get(request).offer.is_some() {
            self.complete_with_copy(request);
        }
    }

    /// Whether the window has room, after reading any credit that has come.
    fn make_room(&mut self, to: u32, len: usize) -> bool {
        while !self.link(to).has_room_for(len) {
            let Ok(arrival) = self.wire.next(Some(to), Some(Duration::ZERO)) else { return false };
            self.take_in(arrival);
        }
        true
    }

    pub(super) fn take_in(&mut self, Arrival { sender, frame, credit_bytes }: Arrival) {
        match frame {
            Frame::Whole { envelope, len } => match self.take_posted(envelope) {
                Some(request) => {
                    self.room_of(request, len).write(len, |into| self.wire.read(sender, into));
                    self.received(request, sender, Status::of(envelope, len));
                }
                None => {
                    let mut bytes = vec![0; len];
                    self.wire.read(sender, &mut bytes);
                    let payload = Payload::Here(bytes);
                    self.unexpected.push_back(Unexpected { sender, envelope, len, payload });
                }
            },
            Frame::Offer { envelope, len, serial } => {
                self.arrive(Unexpected {
                    sender,
                    envelope,
                    len,
                    payload: Payload::Offered(serial),
                });
            }
            Frame::Ask { serial, upto } => self.serve(sender, serial, upto),
            Frame::Part { serial, len } => self.take_part(sender, serial, len),
            Frame::Cancel { serial } => {
                if let Some(at) = self.find_offer(sender, serial) {
                    self.unexpected.remove(at);
                    self.post(sender, Frame::Cancelled { serial }, &[]);
                }
            }
            Frame::Cancelled { serial } => self.drop_send(sender, serial, Status::CANCELLED),
            Frame::Stalled { serial } | Frame::Chase(Chase { via: Some(serial), .. }) => {
                self.note_stalled(sender, serial)
            }
            Frame::Room { serial, upto } => self.send_parts(sender, serial, upto),
            Frame::Watch => self.on_watch(sender),
            Frame::Farewell(parting) => self.on_farewell(sender, parting),
            Frame::LastBarrier => self.link(sender).watch.has_passed = true,
            Frame::Polling => self.link(sender).watch.is_watched = false,
            Frame::Credit | Frame::Chase(_) => {}
        }
        if credit_bytes > 0 {
            self.link(sender).used_bytes -= credit_bytes;
            self.send_queued(sender);
        }
    }

    pub(super) fn send_queued(&mut self, to: u32) {
        while let link = self.link(to)
            && let Some(&serial) = link.queued.first()
            && let len = link.send(serial).len
            && link.has_room_for(len)
        {
            self.serve(to, serial, len);
        }
    }

    /// Sends an offer's payload as far as `upto`, unless it has gone already.
    pub(super) fn serve(&mut self, to: u32, serial: Serial, upto: usize) {
        self.link(to).sends.entry(serial).and_modify(|send| send.is_matched = true);
        self.send_parts(to, serial, upto);
    }

    fn send_parts(&mut self, to: u32, serial: Serial, upto: usize) {
        let link = self.links.entry(to).or_default();
        let Some(send) = link.sends.get_mut(&serial) else { return };
        while send.sent_bytes < upto {
            let len = PART_BYTES.min(upto - send.sent_bytes);
            let credit_bytes = mem::take(&mut link.owed_bytes);
            self.wire.send(to, Frame::Part { serial, len }, credit_bytes, &send.from.read(len));
            send.sent_bytes += len;
        }
        if send.sent_bytes == send.len {
            link.used_bytes += cost(send.len);
            self.drop_send(to, serial, Status::EMPTY);
        }
    }

    pub(super) fn drop_send(&mut self, to: u32, serial: Serial, status: Status) {
        if let Some(send) = self.link(to).forget(serial) {
            self.complete(send.request, status);
        }
    }

    /// Asks the receiver to forget an offer. The send goes on if that has been matched.
    pub(super) fn withdraw(&mut self, to: u32, serial: Serial) {
        if to != wire::me() {
            self.link(to).send(serial).is_withdrawn = true;
            self.post(to, Frame::Cancel { serial }, &[]);
        } else if let Some(at) = self.find_offer(to, serial) {
            self.unexpected.remove(at);
            self.drop_send(to, serial, Status::CANCELLED);
        }
    }

    /// Completes a send of this rank to itself.
    pub(super) fn copy_own(&mut self, serial: Serial, mut into: Cursor) {
        let mut send = self.link(wire::me()).forget(serial).expect("it was offered");
        into.copy_from(&mut send.from, send.len);
        self.complete(send.request, Status::EMPTY);
    }

    /// A receive has matched an offer.
    pub(super) fn pull(
        &mut self,
        request: i32,
        (sender, serial): (u32, Serial),
        status: Status,
        mut into: Cursor,
    ) {
        self.link(sender).overflow.note_match(serial);
        let early = self.link(sender).early.remove(&serial).unwrap_or_default();
        into.write(early.len(), |into| into.copy_from_slice(&early));
        if early.len() == status.len {
            if early.is_empty() {
                self.post(sender, Frame::Ask { serial, upto: 0 }, &[]);
            }
            return self.received(request, sender, status);
        }
        self.requests.get(request).offer = Some((sender, serial));
        self.note_duty(request);
        let link = self.links.entry(sender).or_default();
        self.pulled_ranks += usize::from(link.pulls.is_empty());
        let (got_bytes, asked_bytes) = (early.len(), early.len());
        link.pulls.insert(serial, Pull { request, into, status, got_bytes, asked_bytes });
        link.unasked.insert(serial);
        self.ask(sender);
    }

    /// Keeps a sender's share on its way.
    fn ask(&mut self, sender: u32) {
        let share_bytes = (ASKED_BYTES / self.pulled_ranks.max(1)).max(LEAST_ASKED_BYTES);
        while let link = self.link(sender)
            && link.asked_bytes <= share_bytes / 2
            && let Some(&serial) = link.unasked.first()
        {
            let pull = link.pulls.get_mut(&serial).expect("it is not complete");
            let more_bytes =
                (share_bytes - link.asked_bytes).min(pull.status.len - pull.asked_bytes);
            link.asked_bytes += more_bytes;
            pull.asked_bytes += more_bytes;
            let upto = pull.asked_bytes;
            if upto == pull.status.len {
                link.unasked.remove(&serial);
            }
            self.post(sender, Frame::Ask { serial, upto }, &[]);
        }
    }

    fn take_part(&mut self, sender: u32, serial: Serial, len: usize) {
        let link = self.links.entry(sender).or_default();
        let Some(pull) = link.pulls.get_mut(&serial) else {
            let early = link.early.entry(serial).or_default();
            let start = early.len();
            early.resize(start + len, 0);
            return self.wire.read(sender, &mut early[start..]);
        };
        pull.into.write(len, |into| self.wire.read(sender, into));
        link.asked_bytes -= len.min(pull.asked_bytes - pull.got_bytes);
        pull.got_bytes += len;
        pull.asked_bytes = pull.asked_bytes.max(pull.got_bytes);
        if pull.got_bytes == pull.status.len {
            let Pull { request, status, .. } = *pull;
            link.pulls.remove(&serial);
            link.unasked.remove(&serial);
            self.pulled_ranks -= usize::from(link.pulls.is_empty());
            self.received(request, sender, status);
        }
        self.ask(sender);
    }

    /// Completes a receive from another rank, and gives its room in the window back.
    pub(super) fn received(&mut self, request: i32, sender: u32, status: Status) {
        self.complete(request, status);
        let link = self.link(sender);
        link.overflow.note_receipt();
        link.owed_bytes += cost(status.len);
        if link.owed_bytes >= CREDIT_BYTES {
            self.post(sender, Frame::Credit, &[]);
        }
    }
}
