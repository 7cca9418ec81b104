//! All that passes between one thread and the world: mail, answers, children and output (P3).
//!
//! A [`ThreadIo`] is part of its thread's record, so it moves and rolls back with the thread.
//! Three rules together make a rollback invisible to everyone else:
//!
//! 1. Every answer that could have been different is logged, and nothing leaves the thread until
//!    the log before it is safe (`log`). A replay therefore repeats all that was ever seen.
//! 2. Messages, children and output bytes are numbered, so the repeats are dropped.
//! 3. A message stays with its sender until its receiver's checkpoint covers it (`outbox`), so a
//!    replay can be fed.
//!
//! A job that recovers as a whole relaxes the first and the last of these: see `coupling`. A thread that
//! cannot replay needs none of them: see `commits`.
//!
//! This file has what the worker tells a thread; `calls` and `receive` have what the thread asks.

mod calls;
mod children;
mod commits;
mod coupling;
mod deadlock;
mod dependence;
mod exit;
mod family_mail;
mod id_set;
mod inbox;
mod incoming;
mod inline;
mod last_lines;
mod limits;
mod log;
mod luggage;
mod manifest;
mod outbox;
mod outgoing;
mod output;
mod post;
mod preemption;
mod promises;
mod receive;
mod results;
mod saves;
mod sends;
mod slack;
mod stall;
mod stop;
mod stored_chunks;
#[cfg(test)]
mod tests;
mod wait_state;

pub use commits::Commits;
pub use inline::Note;
pub use limits::NEWS_PATIENCE;
pub(crate) use log::final_charge;
pub use luggage::{LostLuggage, Luggage};
pub use receive::{Envelope, UNTIL_NEWS};
pub use stall::Waiting;

use crate::job_recovery::Mode;
use crate::recovery::Watermark;
use crate::wire::mail::{Finding, Haste};
use crate::wire::worker::{Command, Event, Need, Packet, Purpose};
use bytes::Bytes;
use children::Children;
use coupling::Coupling;
use dependence::Dependence;
use exit::Life;
use family_mail::FamilyMail;
use inbox::Inbox;
use log::{Entry, Log};
use outbox::Outbox;
use output::Output;
use post::{Identity, Key, Post};
use receive::Wait;
use results::Results;
use saves::{Captured, Saves};
use sends::Sends;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use tidewater_abi::error;
use tidewater_model::{Behaviour, Epoch, ThreadId};

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ThreadIo {
    identity: Identity,
    ranks: u64,
    parent: Option<ThreadId>,
    size_bytes: u64,
    life: Life,
    log: Log,
    inbox: Inbox,
    outbox: Outbox,
    sends: Sends,
    /// What it has heard is saved of each peer that may yet be restored.
    watermarks: BTreeMap<ThreadId, Watermark>,
    /// Messages that may not leave yet, oldest first.
    held: VecDeque<Held>,
    /// The message that tells its parent of the exit, as a count of that stream's fragments, until
    /// the exit is recorded.
    exit_message: Option<u64>,
    /// A confirmed checkpoint has the thread as it was after its exit.
    is_exit_saved: bool,
    output: Output,
    results: Results,
    children: Children,
    family_mail: FamilyMail,
    /// Set once it has spawned here.
    #[serde(skip)]
    inlining: Option<Box<inline::Inlining>>,
    /// Set if it is itself a child that runs inline.
    #[serde(skip)]
    inline_run: Option<Box<inline::Run>>,
    /// Until when its log waits for more children, so that one write and one commit cover them all.
    #[serde(skip)]
    gather_until: Option<Duration>,
    saves: Saves,
    /// Set if the thread's job recovers as a whole, or one of its ranks has ever voted for that.
    coupling: Option<Coupling>,
    #[serde(skip)]
    dependence: Dependence,
    /// The receive that the thread is blocked in.
    wait: Option<Wait>,
    /// When a receive last timed out.
    #[serde(skip)]
    polled_at: Option<Duration>,
    /// Something has happened on a stream since a receive last waited [`UNTIL_NEWS`].
    #[serde(skip)]
    has_news: bool,
    /// The last receive was such a wait, and ended because the whole job stood still.
    #[serde(skip)]
    pub has_stalled: bool,
    /// The thread is blocked in a send.
    sending: bool,
    /// What the node has been asked, and its answer until the thread collects it.
    need: Option<Need>,
    answer: Option<Entry>,
    refusal: String,
    clock_ns: u64,
    /// The output's hash when the thread was last given an answer.
    logged_output_hash: u32,
    /// Since it was last given an answer, the thread has run code that could be preempted.
    is_preemptible: bool,
    /// When the preemption that waits for its checkpoint is to be called off.
    #[serde(skip)]
    call_off_at: Option<Duration>,
    captured_at: Duration,
    /// How often it has been packed, and whether any of its mail has a ticket.
    packings: u64,
    packed: bool,
    /// When to try again a send that the worker had no room for.
    #[serde(skip)]
    resend_at: Option<Duration>,
    /// Since when that send has waited, and when to tell the node of it next.
    #[serde(skip)]
    cramped: Option<(Duration, Duration)>,
    /// Its job was admitted at [`Behaviour::V1`]. The worker says so again after each landing.
    #[serde(skip)]
    is_v1: bool,
    /// Another of its fibres may yet send it mail. The worker says so before each receive.
    #[serde(skip)]
    pub may_send_itself: bool,
    /// How many messages it has sent itself since it landed.
    #[serde(skip)]
    pub own_sends: u64,
    #[serde(skip)]
    resending: stop::Resending,
    /// The node waits for [`Event::OutputFlushed`].
    #[serde(skip)]
    is_flush_awaited: bool,
    /// Set if it cannot replay. It is saved apart: see [`Self::commits`].
    #[serde(skip)]
    commits: Option<Commits>,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
struct Held {
    log_offset: u64,
    /// Any message may carry a child's id, so it waits for all the children before it.
    children: u64,
    /// A child's message may let its job succeed, which waits for no replay. So the lines that it
    /// printed before are stored first. An unfinished one is kept like a file: see `results`.
    output_offset: u64,
    key: Key,
    upto: u64,
    /// The log that it waits for has a hash of it.
    is_logged: bool,
}

/// The time going in, and what is to be done coming out. The caller drains it.
#[derive(Debug, Default)]
pub struct Effects {
    /// Any clock that is monotonic for as long as the thread stays in this worker.
    pub now: Duration,
    /// How late this worker's timers may fire. Its peers' are taken to be the same.
    pub timer_slack: Duration,
    /// How much more mail the worker has room for, if there is a limit.
    pub free_bytes: Option<u64>,
    /// The length of a message that was held up by that.
    pub lacking_bytes: u64,
    /// How much of that room a sender may use to get ahead of a receiver that only listens.
    pub spare_bytes: Option<u64>,
    /// The length of a message that was held up by that.
    pub wished_bytes: u64,
    /// The sum of [`ThreadIo::buffered_bytes`] over the worker's threads.
    pub buffered_bytes: u64,
    pub packets: Vec<Packet>,
    pub events: Vec<Event>,
    /// For other threads of this worker, or for itself. They must be on their way before the events are.
    pub notes: Vec<(ThreadId, Note)>,
    /// A call that was blocked should be made again, though it may block again.
    pub wake: bool,
}

impl Effects {
    pub fn is_empty(&self) -> bool {
        self.packets.is_empty() && self.events.is_empty() && self.notes.is_empty()
    }

    fn is_rationed(&self) -> bool {
        self.buffered_bytes >= limits::WORKER_BUFFER_BYTES
    }

    fn post(&mut self, from: Identity) -> Post<'_> {
        Post { from, now: self.now, timer_slack: self.timer_slack, packets: &mut self.packets }
    }
}

/// Why a send or a receive failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MailError {
    NoSuchThread,
    TooLarge,
    TimedOut,
    SenderEnded,
}

impl MailError {
    /// What the gate returns for it.
    pub fn code(self) -> i64 {
        match self {
            Self::NoSuchThread => error::NO_SUCH_THREAD,
            Self::TooLarge => error::TOO_LARGE,
            Self::TimedOut => error::TIMED_OUT,
            Self::SenderEnded => error::SENDER_ENDED,
        }
    }
}

impl ThreadIo {
    /// A thread at its birth. With `replay`, it has been born before and is being restored.
    pub fn new(
        me: ThreadId,
        ranks: u64,
        parent: Option<ThreadId>,
        epoch: Epoch,
        replay: Option<Bytes>,
        fx: &mut Effects,
    ) -> Self {
        let mut io = Self {
            identity: Identity { me, epoch, departed: false },
            ranks,
            parent,
            size_bytes: 0,
            life: Life::Running,
            log: Log::default(),
            inbox: Inbox::default(),
            outbox: Outbox::default(),
            sends: Sends::default(),
            watermarks: BTreeMap::new(),
            held: VecDeque::new(),
            exit_message: None,
            is_exit_saved: false,
            output: Output::default(),
            results: Results::default(),
            children: Children::default(),
            family_mail: FamilyMail::new(parent),
            inlining: None,
            inline_run: None,
            gather_until: None,
            saves: Saves::default(),
            coupling: None,
            dependence: Dependence::default(),
            wait: None,
            polled_at: None,
            has_news: false,
            has_stalled: false,
            sending: false,
            need: None,
            answer: None,
            refusal: String::new(),
            clock_ns: 0,
            logged_output_hash: 0,
            is_preemptible: false,
            call_off_at: None,
            captured_at: fx.now,
            packings: 0,
            packed: false,
            resend_at: None,
            cramped: None,
            is_v1: false,
            may_send_itself: false,
            own_sends: 0,
            resending: Default::default(),
            is_flush_awaited: false,
            commits: None,
        };
        // A thread that is lost before it has saved anything is born again, in a later epoch.
        io.inbox.was_restored = epoch > Epoch::default().settled();
        if replay.is_some() {
            io.land(epoch, replay, fx);
        }
        io
    }

    pub fn me(&self) -> ThreadId {
        self.identity.me
    }

    pub fn ranks(&self) -> u64 {
        self.ranks
    }

    pub fn parent(&self) -> Option<ThreadId> {
        self.parent
    }

    /// Whether the thread's next answer will come from the log.
    pub fn is_replaying(&self) -> bool {
        self.log.is_replaying()
    }

    /// The same, but not if all that is left of the log only checks the replay.
    pub fn is_replaying_an_answer(&self) -> bool {
        self.log.unread().any(|entry| entry.is_answer())
    }

    /// How far its newest capture and its log go. After a restore, all of that was on a disk.
    pub fn watermark(&self) -> Watermark {
        Watermark { checkpoint: self.saves.captures, log_end: self.log.end() }
    }

    /// To be called before the thread's first call in each worker.
    pub fn set_behaviour(&mut self, behaviour: Behaviour) {
        self.is_v1 = behaviour == Behaviour::V1;
    }

    /// The memory that its mail takes.
    pub fn mail_bytes(&self) -> u64 {
        let ends = self.inbox.stream_count() + self.outbox.stream_count();
        self.inbox.bytes()
            + self.outbox.bytes()
            + limits::streams_bytes(ends)
            + self.family_mail.charged_bytes()
    }

    /// The part of that which has been received, and is kept only until its receivers' checkpoints.
    /// Mail that only a fault may have kept from being received counts too.
    pub fn received_mail_bytes(&self, now: Duration) -> u64 {
        let is_late = self.inbox.may_be_late() && !self.is_held_up(now);
        self.outbox.replay_bytes() + if is_late { self.inbox.bytes() } else { 0 }
    }

    /// The memory that its waiting output and log take, which nobody is charged for.
    pub fn buffered_bytes(&self) -> u64 {
        self.output.buffered_bytes() + self.log.buffered_bytes()
    }

    /// The thread's charge, by which the checkpoints that trim mail and logs are spaced.
    pub fn set_size(&mut self, bytes: u64) {
        self.size_bytes = bytes;
    }

    pub fn set_epoch(&mut self, epoch: Epoch) {
        self.identity.epoch = epoch;
    }

    /// To be called just before the value is serialised. Returns the length of the log. After a
    /// capture for a move, nothing but [`Self::set_epoch`] may be called until [`Self::thaw`].
    pub fn capture(&mut self, purpose: Purpose, now: Duration) -> u64 {
        self.captured_at = now;
        self.log.end_run();
        if purpose == Purpose::Checkpoint {
            self.mark_capture(now);
            let (exited, changes) = (self.has_exited(), self.results.changes);
            let may_depart = exited && self.inbox.first_unlogged().is_none();
            self.saves.capture(Captured { log_end: self.log.end(), exited, may_depart, changes });
            self.inbox.capture();
            self.coupling.iter_mut().for_each(Coupling::capture);
            if self.mode() == Mode::Job {
                // If this capture is never saved, a later one for the same cut will have no less.
                self.inbox.assume_saved();
                // The committed checkpoint needs this log, for the rounds until the new one's commit.
                self.log.need();
            }
        }
        self.log.end()
    }

    /// Resumes a value that was deserialised. With `replay`, it came from a checkpoint.
    pub fn land(&mut self, epoch: Epoch, replay: Option<Bytes>, fx: &mut Effects) {
        self.set_epoch(epoch);
        if let Some(wait) = &mut self.wait {
            wait.change_clocks(self.captured_at, fx.now);
        }
        if let Some(replay) = replay {
            self.log.restore(&replay);
            self.results.restore();
            self.commits.iter_mut().for_each(Commits::restore);
            self.inbox.was_restored = true;
            self.coupling.iter_mut().for_each(Coupling::restore);
            // The log may hold this answer already, or the node that gave it may be gone.
            self.answer = None;
        }
        self.foresee_inline_children();
        self.thaw(fx);
    }

    /// Carries on after a capture for a move, and repeats all that the node may have forgotten.
    pub fn thaw(&mut self, fx: &mut Effects) {
        (self.need, self.dependence) = (None, Dependence::default());
        self.log.repeat();
        self.output.repeat(fx.now);
        self.commits.iter_mut().for_each(|it| it.repeat(fx.now));
        self.children.repeat();
        self.saves.repeat();
        self.results.repeat(self.log.end());
        self.life.repeat();
        self.coupling.iter_mut().for_each(Coupling::repeat);
        self.inbox.abandon_capture();
        self.note_news(fx);
        fx.wake = true;
        self.step(fx, |io, fx| {
            if io.log.is_restored() {
                io.saves.ask(true, &mut fx.events);
            }
            io.inbox.announce(&mut fx.post(io.identity));
            io.outbox.resume(io.size_bytes, &mut fx.post(io.identity));
        });
    }

    /// Takes the node's answers and confirmations, and ignores its other commands.
    pub fn command(&mut self, command: Command, fx: &mut Effects) {
        match command {
            Command::Stored(mark) if self.is_stopped() => return self.stored_after_stop(mark, fx),
            Command::Saved if self.is_stopped() => return self.saved_after_stop(fx),
            _ => {}
        }
        self.step(fx, |io, fx| {
            match (command, io.need) {
                (Command::Progress(job), _) => io.on_progress(job, fx),
                (Command::Cut(cut), _) => {
                    io.coupling.iter_mut().for_each(|it| it.set_next_cut(cut))
                }
                (Command::TellParent, _) => io.tell_parent_of_exit(fx),
                (Command::FilesRecorded, Some(Need::Files)) => {
                    (io.need, io.results.are_recorded, fx.wake) = (None, true, true);
                }
                (Command::Loan(loan), Some(Need::Loan(_))) => io.on_loan(loan, fx),
                (Command::RecallLoan, _) => io.on_recall(fx),
                (Command::Epoch(epoch), _) => io.set_epoch(epoch),
                (Command::Logged(offset), _) => {
                    fx.wake |= io.log.buffered_bytes() >= limits::RATION_BYTES;
                    io.log.logged(offset);
                }
                (Command::Saved, _) => io.saved(fx),
                (Command::Spawned(count), _) => {
                    fx.wake |= io.children.is_full();
                    // What it asked a child that had no entry yet was dropped.
                    let unasked =
                        io.named_stream().filter(|key| io.children.is_unrecorded(key.peer));
                    io.children.record(count);
                    if let Some(key) = unasked {
                        io.inbox.poll(key, &mut fx.post(io.identity));
                    }
                }
                (Command::Stored(mark), _) => {
                    fx.wake |= io.output.is_full() || io.may_have_void_output();
                    io.output.stored(mark);
                }
                (
                    Command::Memory(answer),
                    Some(Need::Memory { charge_bytes, .. } | Need::Regain { charge_bytes }),
                ) => {
                    io.answered(Entry::Memory(charge_bytes, answer), fx);
                }
                (Command::Child(answer), Some(Need::Child)) => {
                    io.answered(Entry::Child(answer), fx);
                }
                (Command::Extents(extents), Some(Need::Extent { .. })) => {
                    io.answered(Entry::Extents(extents), fx);
                }
                _ => {}
            };
        });
    }

    /// Takes a packet, from the node or straight from another thread of this worker.
    pub fn packet(&mut self, mut packet: Packet, fx: &mut Effects) {
        if packet.head.ack.is_some_and(|ack| ack.resend) {
            self.resending.begin();
        }
        self.step_of_mail(fx, |io, fx| {
            if !io.admit_head(&mut packet.head, fx) {
                return;
            }
            let (from, head, me) = (packet.from, packet.head, io.me());
            let mut post = fx.post(io.identity);
            if head.ack.is_some_and(|ack| ack.resend) {
                // It may have been restored, and should compare hashes before it gets any further.
                io.inbox.ask_to_log(Key::all_with(from), &mut post);
            }
            if head.departed {
                io.outbox.forget(from);
                io.watermarks.remove(&from);
            } else if head.saved != Watermark::default() && !io.outbox.has_departed(from) {
                let known = io.watermarks.entry(from).or_default();
                *known = known.join(head.saved);
            }
            if let Some(chase) = head.chase {
                if chase.origin == from && io.inbox.has_read_from(from) {
                    post.finding(from, Finding::Reading);
                } else if chase.origin != me && io.is_listening(chase.origin, post.now) {
                    post.finding(chase.origin, Finding::Listening);
                }
                let awaited = io.awaited_stream();
                io.outbox.on_chase(from, chase, awaited, &mut post);
            }
            if let Some(finding) = head.finding {
                io.outbox.on_finding(finding);
            }
            if let Some(ack) = head.ack
                && io.outbox.hear(from, packet.epoch, ack, io.size_bytes, &mut post).is_err()
            {
                return io.diverged(me, "sent other messages", fx);
            }
            // A coupled rank lets go of mail sooner, and is rolled back together with its receiver.
            if let Some(ack) = head.ack.filter(|ack| ack.resend && io.coupling.is_none())
                && io.outbox.is_receiver_behind(Key { peer: from, port: ack.port })
            {
                io.life = Life::Broken;
                return fx.events.push(Event::Broken(crate::recovery::lost_state(from)));
            }
            if let Some(ack) = head.ack.filter(|ack| ack.wants_logged > 0) {
                io.on_log_request(Key { peer: from, port: ack.port }, ack.wants_logged, fx);
            }
            let mut post = fx.post(io.identity);
            if let Some(offer) = head.offer {
                let is_held_up = offer.fragment.is_none() && io.is_held_up(post.now);
                match io.inbox.offer(packet, offer, is_held_up, &mut post) {
                    Ok(None) => {}
                    Ok(Some(_)) if io.is_ack_enough_for(head.position) => {}
                    Ok(Some(Haste::Eventually)) => {
                        io.saves.ask_by(fx.now + limits::linger(io.size_bytes));
                    }
                    Ok(Some(Haste::Soon)) if io.outbox.yields_turn(io.size_bytes, &mut post) => {
                        io.saves.ask_by(fx.now + limits::TURN);
                    }
                    Ok(Some(haste)) => io.saves.ask(haste == Haste::Now, &mut fx.events),
                    Err(_) => return io.diverged(from, "sent other messages", fx),
                }
                io.note_news(fx);
            }
            fx.wake |= io.sending || io.wait_is_over();
        });
    }

    /// `peer` has retired. This does nothing unless the two share a stream.
    pub fn gone(&mut self, peer: ThreadId, fx: &mut Effects) {
        let known = self.outbox.knows(peer) || self.inbox.knows(peer);
        if known && !self.children.is_unrecorded(peer) {
            self.step(fx, |io, fx| {
                if io.inbox.awaits_farewell_from(peer) {
                    return io.diverged(peer, "sent fewer messages", fx);
                }
                io.outbox.forget(peer);
                io.watermarks.remove(&peer);
                io.inbox.sender_retired(peer);
                io.note_news(fx);
                fx.wake |= io.sending || io.wait_is_over();
            });
        }
    }

    /// The job's count of recoveries: whenever it changes, and after each birth, landing and thaw.
    pub fn recoveries(&mut self, count: u64, fx: &mut Effects) {
        self.resending.begin();
        self.step_of_mail(fx, |io, fx| io.outbox.recoveries(count, &mut fx.post(io.identity)));
    }

    /// The worker has no room for more mail, so receivers should let this thread drop what it keeps.
    pub fn cramped(&mut self, fx: &mut Effects) {
        self.step(fx, |io, fx| {
            io.outbox.urge(&mut fx.post(io.identity));
            if io.coupling.as_ref().is_some_and(Coupling::is_behind) {
                io.saves.ask(true, &mut fx.events);
            }
        });
    }

    /// When [`Self::tick`] is next due. An early tick is harmless.
    pub fn timer(&self) -> Option<Duration> {
        let wait = self.wait.as_ref().and_then(Wait::timer);
        let (outbox, inbox) = (self.outbox.timer(), self.inbox.timer());
        if self.resending == stop::Resending::Begun {
            return outbox;
        }
        let round = self.coupling.as_ref().and_then(Coupling::timer);
        [outbox, inbox, round, self.output.timer(), self.saves.timer(), wait, self.resend_at]
            .into_iter()
            .flatten()
            .chain(self.gather_until)
            .chain(self.call_off_at)
            .chain(self.commit_timer())
            .chain(self.inlining.as_ref().and_then(|inlining| inlining.timer()))
            .min()
            .filter(|_| !self.life.is_silent())
    }

    pub fn tick(&mut self, fx: &mut Effects) {
        self.step_of_mail(fx, |io, fx| {
            io.outbox.tick(&mut fx.post(io.identity));
            if io.is_stopped() {
                return;
            }
            fx.wake |= io.outbox.slack.tick(fx.now);
            io.inbox.tick(&mut fx.post(io.identity));
            io.output.tick(fx.now);
            io.saves.tick(fx.now, &mut fx.events);
            io.tick_commits(fx);
            io.tick_wait(fx);
            fx.wake |= io.call_off_at.take_if(|at| *at <= fx.now).is_some();
            fx.wake |= io.resend_at.take_if(|at| *at <= fx.now).is_some();
        });
    }

    fn answered(&mut self, answer: Entry, fx: &mut Effects) {
        (self.need, self.answer, fx.wake) = (None, Some(answer), true);
    }

    fn saved(&mut self, fx: &mut Effects) {
        let is_awaited = self.saves.is_call_captured();
        let Some(captured) = self.saves.confirm() else { return };
        self.log.checkpointed(captured.log_end);
        self.confirm_mark(fx.now);
        let is_awaited = self.results_saved(captured.changes) || is_awaited;
        fx.wake = true;
        self.coupling.iter_mut().for_each(|coupling| coupling.saved(is_awaited));
        if self.mode() == Mode::Job {
            return self.outbox.probe_unsaved(&mut fx.post(self.identity));
        }
        self.is_exit_saved |= captured.exited && self.mode() == Mode::Thread;
        self.identity.departed |= captured.may_depart && self.mode() == Mode::Thread;
        self.inbox.confirm_capture(&mut fx.post(self.identity));
        if captured.exited && self.outbox.is_finished() {
            self.say_farewell(fx);
        }
    }

    /// Makes a change, then lets out all that may now leave. Does nothing once broken or stopped.
    fn step<T>(
        &mut self,
        fx: &mut Effects,
        change: impl FnOnce(&mut Self, &mut Effects) -> T,
    ) -> Option<T> {
        if self.life.is_silent() {
            return None;
        }
        let (first_event, first_packet) = (fx.events.len(), fx.packets.len());
        let was_replaying = self.log.is_replaying();
        let result = change(self, fx);
        if self.is_inline() {
            self.confine(first_event, first_packet, fx);
            return (!self.life.is_silent()).then_some(result);
        }
        self.check_sends(fx);
        if was_replaying && !self.log.is_replaying() {
            fx.events.push(Event::Replayed);
        }
        if self.life != Life::Broken && self.output.differs() {
            self.diverged(self.me(), "wrote other output", fx);
        }
        if self.life != Life::Broken {
            self.advance_commits(fx);
        }
        if self.life != Life::Broken {
            self.release_mail(fx);
            self.answer_log_requests(fx);
            let inline = self.tend_loan(fx);
            self.children.flush(&self.log, inline, &mut fx.events);
            self.flush_output(fx);
            self.advance_exit(fx);
            self.catch_up(fx);
            self.report_to_job(fx);
            let is_spawning = self.wait.is_none() && !self.children.is_full();
            self.gather_until.take_if(|until| !is_spawning || *until <= fx.now);
            if self.gather_until.is_none() {
                self.log.flush(&mut fx.events);
            }
        }
        if self.life == Life::Broken {
            fx.packets.truncate(first_packet);
            return None;
        }
        self.finish_packets(first_packet, fx);
        Some(result)
    }

    fn finish_packets(&mut self, first_packet: usize, fx: &mut Effects) {
        if !self.children.are_recorded(self.children.spawned()) {
            let unborn = |packet: &mut Packet| self.children.is_unrecorded(packet.to);
            fx.packets.extract_if(first_packet.., unborn).for_each(drop);
        }
        self.answer_for_ended_children(first_packet, fx);
        let position = self.coupling.as_ref().and_then(Coupling::position);
        if self.coupling.is_some() && position.is_none() {
            // It has been restored, and does not know in which incarnation.
            fx.packets.truncate(first_packet);
        }
        let saved = match self.mode() {
            Mode::Thread => {
                Watermark { checkpoint: self.saves.confirmed, log_end: self.log.safe_end() }
            }
            _ => Watermark::default(),
        };
        for packet in &mut fx.packets[first_packet..] {
            (packet.head.position, packet.head.saved) = (position, saved);
            packet.head.ack = packet.head.ack.or_else(|| self.inbox.owed_ack(packet.to));
        }
    }

    fn flush_output(&mut self, fx: &mut Effects) {
        while self.output.first_held().is_some_and(|point| self.is_certain(point)) {
            self.output.clear_first_held();
        }
        let earlier_events = fx.events.len();
        if !self.awaits_fresh_checkpoint() {
            self.output.flush(&mut fx.events);
        }
        if fx.events.len() > earlier_events {
            self.note_output_after_results(fx);
        }
        if self.is_flush_awaited && self.output.is_stored() && !self.has_uncommitted_output() {
            self.is_flush_awaited = false;
            fx.events.push(Event::OutputFlushed { has_output: self.has_logged_lines() });
        }
    }

    /// To be called after the capture of a paused thread that [has output](Self::has_unstored_output).
    pub fn flush_for_suspension(&mut self, fx: &mut Effects) {
        self.is_flush_awaited = true;
        self.step(fx, |io, _| io.output.finish_line());
    }

    /// Keeps a message, to leave once all that it may depend on is safe.
    fn hold(&mut self, key: Key, message: &[u8], fx: &mut Effects) {
        if self.is_inline() {
            return self.send_inline(key, message, fx);
        }
        let is_shown = self.send_to_inline(key, message, fx);
        let digest = self.sends.add(key, message);
        self.family_mail.on_send(key, message.len() as u64, self.is_v1);
        let is_log_full = self.mode() != Mode::Job && !is_shown && !self.log_lines(fx);
        // Its hash may as well go in a write that it waits for anyway.
        let is_logged = self.mode() == Mode::Thread
            && self.log.has_unsent()
            && !self.log.is_replaying()
            && !is_shown;
        if is_logged {
            self.log_sends();
        }
        let log_offset = match self.mode() {
            Mode::Job => 0,
            // It is kept in case the child is thrown away, and only then needs the log.
            _ if is_shown => self.log.mark(),
            _ => self.log.need(),
        };
        let children = self.children.spawned();
        let awaits_store = self.parent.is_some() || (is_log_full && self.mode() == Mode::Thread);
        let output_offset = if awaits_store { self.output.end_of_lines() } else { 0 };
        let held = Held { log_offset, children, output_offset, key, upto: 0, is_logged };
        let free = self.held.is_empty() && self.may_release(held);
        match self.outbox.push(key, message, digest, free, &mut fx.post(self.identity)) {
            Ok(_) if free => {}
            Ok(upto) => self.held.push_back(Held { upto, ..held }),
            Err(_) => self.diverged(self.me(), "sent other messages", fx),
        }
    }

    fn may_release(&self, held: Held) -> bool {
        self.may_send(held.log_offset)
            && self.children.are_recorded(held.children)
            && self.output.is_stored_to(held.output_offset)
    }

    fn release_mail(&mut self, fx: &mut Effects) {
        while let Some(&held) = self.held.front()
            && self.may_release(held)
        {
            self.held.pop_front();
            if held.is_logged {
                self.outbox.set_logged(held.key, held.upto);
            }
            self.outbox.release(held.key, held.upto, &mut fx.post(self.identity));
        }
    }

    fn diverged(&mut self, thread: ThreadId, how: &str, fx: &mut Effects) {
        self.life = Life::Broken;
        fx.events.push(Event::Broken(format!(
            "thread {thread} was restored after a failure and {how} than it had before, so the \
             job's answer could be wrong; either a machine gave it old or damaged state, or it \
             uses results that cannot be logged, as from rdrand or a native rdtsc; run the job again"
        )));
    }
}
