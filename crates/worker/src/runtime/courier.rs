//! Carries out what follows from a change to a thread: mail, events, timers, and a place in the
//! run queue. Each kernel thread has one courier.
//!
//! Invariant: a thread's packets and events are queued while its seat is still held, so they keep
//! their order. No seat is ever waited for while another is held.

use super::World;
use super::direct::{Link, Ready};
use super::slot::{Input, Occupant, Seat, Slot};
use crate::kernel::{lease_clock, trim_heap};
use crate::thread::Thread;
use parking_lot::MutexGuard;
use std::mem;
use std::os::fd::OwnedFd;
use std::sync::Arc;
use std::sync::atomic::Ordering::{Relaxed, SeqCst};
use tidewater_model::ThreadId;
use tidewater_protocol::thread_io::{Effects, Note};
use tidewater_protocol::wire::worker::{
    Command, Event, FromWorker, MAIL_REPORT_BYTES, Packet, ToWorker,
};

const LINK_BURST: u32 = 8;
/// Once a thread's mail has fallen this far, the memory goes back to the kernel. Otherwise it would stay
/// in one kernel thread's arena, while new mail took as much again in another's.
const TRIM_BYTES: u64 = 8 << 20;

pub struct Courier {
    world: &'static World,
    pub fx: Effects,
    /// Slots that were given input, which someone must now serve.
    rounds: Vec<Arc<Slot>>,
    for_node: Vec<Packet>,
    /// Links that were given mail. The courier's owner decides when they are flushed.
    unflushed: Vec<Arc<Link>>,
    ready_links: Vec<Ready>,
    /// Something was queued for the node. The courier's owner decides when it is sent.
    pub has_news: bool,
    /// How many threads were made runnable. The courier's owner decides when to find them runners.
    pub woken: usize,
}

impl Courier {
    pub fn new(world: &'static World) -> Self {
        let (rounds, for_node, unflushed, ready_links) = Default::default();
        let fx = Effects { timer_slack: world.timers.slack, ..Effects::default() };
        Self { world, fx, rounds, for_node, unflushed, ready_links, has_news: false, woken: 0 }
    }

    fn is_wide(&self) -> bool {
        self.world.program.is_wide()
    }

    /// Must come before a thread's calls are answered.
    pub fn offer_room(&mut self) {
        self.fx.free_bytes = Some(self.world.free_mail_bytes());
        self.fx.spare_bytes = Some(self.world.spare_mail_bytes());
        self.fx.buffered_bytes = self.world.buffered_bytes.load(Relaxed);
    }

    pub fn command(&mut self, id: ThreadId, command: Command) {
        let urgent = matches!(command, Command::Freeze(_) | Command::Drop);
        self.post_to(id, Input::Command(command), urgent);
    }

    fn post_to(&mut self, id: ThreadId, input: Input, urgent: bool) {
        // The input goes in under the table's lock, so that the slot cannot be removed first.
        let mut slots = self.world.slots.write();
        let slot = slots.entry(id).or_insert_with(|| Arc::new(Slot::new(id))).clone();
        slot.push(input);
        self.world.slot_count.store(slots.len() as u64, Relaxed);
        drop(slots);
        let runner = slot.runner.load(SeqCst);
        if urgent && runner != Slot::NO_RUNNER {
            self.world.queue.interrupt(runner);
        }
        self.rounds.push(slot);
    }

    pub fn post(&mut self, slot: Arc<Slot>, input: Input) {
        slot.push(input);
        self.rounds.push(slot);
    }

    /// The node knows which threads it has given this worker, so any other's mail is stale.
    pub fn deliver(&mut self, packets: Vec<Packet>) {
        for packet in packets {
            if !self.world.links.is_empty() {
                self.world.links.doubt_route(packet.from, packet.epoch);
            }
            self.deliver_one(packet);
        }
    }

    /// Gives the packet back if its thread is not here.
    fn deliver_one(&mut self, packet: Packet) -> Option<Packet> {
        let Some(slot) = self.find(packet.to) else { return Some(packet) };
        match self.world.mail_lacks(&packet) {
            Some(bytes) if self.world.ask_for_mail_room(bytes, lease_clock()) => {
                self.has_news = true;
                let port = packet.head.offer.map_or(0, |offer| offer.port);
                // A third of it may lie in the margin.
                self.post(
                    slot,
                    Input::NoRoom { from: packet.from, port, least_bytes: bytes / 3 * 2 },
                );
            }
            Some(_) => {}
            None => self.post(slot, Input::Packet(packet)),
        }
        None
    }

    /// Whether any link needs attention.
    pub fn poll_links(&mut self, set: &OwnedFd) -> bool {
        if self.ready_links.is_empty() {
            self.world.links.poll(set, &mut self.ready_links);
        }
        !self.ready_links.is_empty()
    }

    /// Attends to the links that the last poll found.
    pub fn serve_links(&mut self) {
        let World { links, uplink, .. } = self.world;
        while let Some(ready) = self.ready_links.pop() {
            links.serve(&ready, uplink, |packet| self.deliver_one(packet));
        }
    }

    pub fn serve_timers(&mut self) {
        self.fx.now = lease_clock();
        for id in self.world.timers.take_due(self.fx.now) {
            if let Some(slot) = self.find(id) {
                self.post(slot, Input::Timer);
            }
        }
    }

    /// With `is_busy`, a link that has had a burst of writes is left to the control thread, which
    /// gathers what follows into fewer.
    pub fn flush_links(&mut self, is_busy: bool) {
        let World { links, uplink, .. } = self.world;
        if self.unflushed.is_empty() {
            return;
        }
        for link in self.unflushed.drain(..) {
            if !is_busy {
                link.burst.store(0, Relaxed);
            }
            match link.burst.fetch_add(1, Relaxed) {
                ..LINK_BURST => links.flush(&link, uplink),
                _ => links.defer(link, uplink),
            }
        }
        self.world.see_that_links_are_watched();
    }

    pub fn has_unflushed_links(&self) -> bool {
        !self.unflushed.is_empty()
    }

    /// When this returns, all that was in the chute is in inboxes, whoever took it out.
    pub fn empty_chute(&mut self) {
        let (world, chute) = (self.world, &self.world.page.chute);
        if chute.is_empty() {
            return;
        }
        let mut buffer = world.chute_buffer.lock();
        while let Some(message) = chute.first(&mut buffer) {
            match postcard::from_bytes(message) {
                Ok(ToWorker::Mail(packets)) => self.deliver(packets),
                _ => panic!("something other than mail came down the chute"),
            }
            chute.remove();
        }
    }

    pub fn find(&self, id: ThreadId) -> Option<Arc<Slot>> {
        self.world.slots.read().get(&id).cloned()
    }

    /// Serves every slot that was given input, but for those that someone else is holding.
    /// The time in `fx` must be recent.
    pub fn make_rounds(&mut self) {
        while let Some(slot) = self.rounds.pop() {
            if let Some(mut seat) = slot.seat.try_lock() {
                self.serve(&slot, &mut seat);
                if !self.is_wide() && seat.wants_cpu() && !mem::replace(&mut seat.queued, true) {
                    self.world.queue.push_woken(slot.clone(), &mut seat.turn);
                    self.woken += 1;
                }
                self.leave(&slot, seat);
            }
        }
    }

    /// Gives a seat up. Input that came while it was held goes on this courier's rounds.
    pub fn leave(&mut self, slot: &Arc<Slot>, mut seat: MutexGuard<Seat>) {
        if self.is_wide() {
            self.woken += seat.call_for_runners(slot, self.world);
        }
        if matches!(seat.occupant, Occupant::Nobody) {
            let mut slots = self.world.slots.write();
            let listed = slots.get(&slot.id).is_some_and(|listed| Arc::ptr_eq(listed, slot));
            if listed && !slot.has_input() {
                slots.remove(&slot.id);
                self.world.slot_count.store(slots.len() as u64, Relaxed);
            }
        }
        drop(seat);
        if slot.has_input() {
            self.rounds.push(slot.clone());
        }
    }

    /// Empties the slot's inbox.
    pub fn serve(&mut self, slot: &Arc<Slot>, seat: &mut Seat) {
        while let Some(input) = slot.pop() {
            self.for_node.extend(seat.take(slot.id, input, self.world, &mut self.fx));
            self.dispatch(slot, seat);
        }
    }

    /// Drains the effects of whatever was just done to the thread in `seat`.
    pub fn dispatch(&mut self, slot: &Arc<Slot>, seat: &mut Seat) {
        if mem::take(&mut self.fx.wake) {
            seat.blocked = false;
            seat.thread().filter(|it| it.is_parallel()).into_iter().for_each(Thread::wake_fibres);
        }
        if !self.fx.notes.is_empty() {
            for (to, note) in mem::take(&mut self.fx.notes) {
                let urgent = to != slot.id && matches!(note, Note::Cancel);
                self.post_to(to, Input::Note(note), urgent);
            }
        }
        // The node stops reserving a thread's mappings when it hears that the thread has started.
        seat.publish_mappings(self.world.page);
        for event in self.fx.events.drain(..) {
            self.world.uplink.push(&FromWorker::Thread(slot.id, event));
            self.has_news = true;
        }
        if !self.fx.packets.is_empty() {
            let mut packets = mem::take(&mut self.fx.packets);
            packets.drain(..).for_each(|packet| self.route(slot, packet));
            self.fx.packets = packets;
        }
        if !self.for_node.is_empty() {
            self.world.uplink.push_mail(mem::take(&mut self.for_node));
            self.has_news = true;
        }
        self.set_timer(slot.id, seat);
        self.publish_load(slot.id, seat);
    }

    fn route(&mut self, sender: &Arc<Slot>, packet: Packet) {
        match self.find(packet.to) {
            Some(receiver) => self.post(receiver, Input::Packet(packet)),
            None if self.world.gone.lock().contains(&packet.to) => {
                self.post(sender.clone(), Input::Gone(packet.to))
            }
            None => match self.world.links.queue(packet) {
                Ok(link) if self.unflushed.iter().any(|other| other.id == link.id) => {}
                Ok(link) => self.unflushed.push(link),
                Err(packet) => self.for_node.push(packet),
            },
        }
    }

    fn set_timer(&mut self, id: ThreadId, seat: &mut Seat) {
        let (may_sleep, now) = (seat.blocked || self.is_wide() && seat.may_run(), self.fx.now);
        let wanted = seat.thread().and_then(|thread| {
            let alarm = thread.alarm().filter(|_| may_sleep).map(|left| now + left);
            alarm.into_iter().chain(thread.io.timer()).min()
        });
        // One that is too early is left, since it costs less than moving it after every message.
        let stale = matches!(seat.occupant, Occupant::Nobody) && seat.timer.is_some();
        let sooner = wanted.is_some_and(|wanted| seat.timer.is_none_or(|set| wanted < set));
        if stale || sooner {
            self.world.timers.replace(id, mem::replace(&mut seat.timer, wanted), wanted);
        }
    }

    fn publish_load(&mut self, id: ThreadId, seat: &mut Seat) {
        let page = self.world.page;
        let runnable = if self.is_wide() {
            seat.publish_demand(self.world, self.fx.now)
        } else {
            seat.publish_wait_state(page, self.fx.now);
            seat.wants_cpu().into()
        };
        let is_parked = seat.blocked && seat.thread().is_some_and(|it| it.is_parked());
        if mem::replace(&mut seat.counted_parked, is_parked) != is_parked {
            self.world.queue.count_parked(is_parked);
        }
        let counted = mem::replace(&mut seat.counted_runnable, runnable);
        if counted != runnable {
            self.world.queue.count_runnable(runnable as i64 - counted as i64, self.fx.now);
            if runnable == 0 {
                seat.turn.is_parked = seat.thread().is_some_and(|it| it.is_parked());
            }
            if seat.blocked
                && !seat.turn.is_parked
                && seat.thread().is_some_and(|it| {
                    it.io.is_blocked_on_mail() && it.alarm().is_none() && !it.io.is_inlining()
                })
            {
                page.waits.fetch_add(1, Relaxed);
            }
        }
        let (mail_bytes, received_bytes, buffered_bytes, progress) = match &mut seat.occupant {
            Occupant::Thread(thread) => (
                thread.io.mail_bytes(),
                thread.io.received_mail_bytes(self.fx.now),
                thread.io.buffered_bytes(),
                if thread.io.is_tentative() { 0 } else { mem::take(&mut thread.progress) },
            ),
            _ => (0, 0, 0, 0),
        };
        seat.publish_waiting(page);
        if mail_bytes.abs_diff(seat.reported_mail_bytes) > MAIL_REPORT_BYTES {
            seat.reported_mail_bytes = mail_bytes;
            self.world.uplink.push(&FromWorker::Thread(id, Event::Mail { bytes: mail_bytes }));
            self.has_news = true;
        }
        let retained_bytes = seat.export.count_retained_bytes(mail_bytes);
        let mail_bytes = mail_bytes + retained_bytes;
        seat.most_mail_bytes = seat.most_mail_bytes.max(mail_bytes);
        if seat.most_mail_bytes - mail_bytes > TRIM_BYTES {
            seat.most_mail_bytes = mail_bytes;
            trim_heap();
        }
        // Reported coarsely, or every message would contend for this line.
        const GRAIN_BYTES: u64 = 4096;
        let recount = |counted: &mut u64, bytes: u64| {
            let bytes = bytes / GRAIN_BYTES * GRAIN_BYTES;
            bytes.wrapping_sub(mem::replace(counted, bytes))
        };
        let grown = recount(&mut seat.counted_mail_bytes, mail_bytes);
        let received = recount(&mut seat.counted_received_bytes, received_bytes + retained_bytes);
        let buffered = recount(&mut seat.counted_buffered_bytes, buffered_bytes);
        for (field, change) in [
            (&self.world.mail_page.mail_bytes, grown),
            (&page.received_mail_bytes, received),
            (&self.world.buffered_bytes, buffered),
            (&page.progress, progress),
        ] {
            if change != 0 {
                field.fetch_add(change, Relaxed);
            }
        }
        let lacking_bytes = mem::take(&mut self.fx.lacking_bytes);
        if grown as i64 > 0 || lacking_bytes > 0 {
            self.has_news |= self.world.ask_for_mail_room(lacking_bytes, self.fx.now);
        }
        let wished_bytes = mem::take(&mut self.fx.wished_bytes);
        if wished_bytes > 0 {
            self.has_news |= self.world.wish_for_mail_room(wished_bytes, self.fx.now);
        }
    }
}
