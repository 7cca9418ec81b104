//! The side of a thread whose children run inline.

use super::Note;
use super::policy::Policy;
use crate::job_recovery::Mode;
use crate::thread_io::limits::{INLINE_LIFE, INLINE_MAIL_BYTES, LOAN_LINGER};
use crate::thread_io::log::Entry;
use crate::thread_io::post::{Key, cost};
use crate::thread_io::{Effects, ThreadIo};
use crate::wire::worker::{Event, Loan, LoanSize, Need};
use bytes::Bytes;
use std::collections::{BTreeMap, BTreeSet};
use std::mem;
use std::task::{Poll, ready};
use std::time::Duration;
use tidewater_model::ThreadId;

/// It is no part of the thread's record, and begins afresh wherever the thread lands.
#[derive(Clone, Debug, Default)]
pub struct Inlining {
    pub policy: Policy,
    /// And when it was last used.
    loan: Option<(Loan, Duration)>,
    /// A loan is to be returned once the log is safe up to here.
    returning: Option<u64>,
    running: BTreeMap<ThreadId, Child>,
    /// A spawn waits for one of those to end.
    is_full: bool,
    /// The children that end in the part of the log that a replay has yet to read.
    foreseen: BTreeSet<ThreadId>,
}

#[derive(Clone, Debug)]
struct Child {
    spawned_at: Duration,
    mail_bytes: u64,
}

impl Inlining {
    pub fn timer(&self) -> Option<Duration> {
        let idle_at = self.loan.as_ref()?.1 + LOAN_LINGER;
        Some(self.running.values().next().map_or(idle_at, |oldest| oldest.spawned_at + INLINE_LIFE))
    }
}

impl ThreadIo {
    /// Takes all notes but those that are for the worker.
    pub fn note(&mut self, note: Note, fx: &mut Effects) {
        self.step(fx, |io, fx| {
            match note {
                Note::Mail { port, bytes } if let Some(peer) = io.parent => {
                    io.inbox.push_inline(Key { peer, port }, &bytes);
                }
                Note::Finished { child, mail, cpu_time } if io.runs_inline(child) => {
                    let inlining = io.inlining();
                    inlining.running.remove(&child);
                    fx.wake |= mem::take(&mut inlining.is_full);
                    inlining.policy.on_finish(cpu_time);
                    inlining.loan.iter_mut().for_each(|(_, used_at)| *used_at = fx.now);
                    io.take_inline_mail(child, &mail, fx);
                    io.log.append(&Entry::Inlined(child, mail));
                    io.withdraw(child);
                }
                Note::Failed { child, charge_bytes } if io.runs_inline(child) => {
                    io.inlining().policy.on_shortage(charge_bytes);
                    io.end_loan(fx);
                }
                _ => {}
            }
            io.note_news(fx);
            fx.wake |= io.wait_is_over();
        });
    }

    /// To be called before the thread is captured for a move, or dropped.
    pub fn stop_inlining(&mut self, fx: &mut Effects) {
        if self.inlining.is_some() {
            self.end_loan(fx);
            self.step(fx, |_, _| ());
        }
    }

    pub(in crate::thread_io) fn inlining(&mut self) -> &mut Inlining {
        self.inlining.get_or_insert_default()
    }

    /// Whether any wait of the thread is only for work of its own, which is done inline.
    pub fn is_inlining(&self) -> bool {
        self.is_inline() || self.inlining.as_ref().is_some_and(|it| !it.running.is_empty())
    }

    pub(in crate::thread_io) fn awaits_inline_child(&self) -> bool {
        self.inlining.as_ref().is_some_and(|it| it.is_full)
    }

    fn runs_inline(&self, child: ThreadId) -> bool {
        self.inlining.as_ref().is_some_and(|it| it.running.contains_key(&child))
    }

    pub(in crate::thread_io) fn is_foreseen(&self, child: ThreadId) -> bool {
        self.inlining.as_ref().is_some_and(|it| it.foreseen.contains(&child))
    }

    /// `None`: the child is to be spawned in the ordinary way.
    pub(in crate::thread_io) fn try_spawn_inline(
        &mut self,
        fx: &mut Effects,
    ) -> Poll<Option<ThreadId>> {
        if matches!(self.need, Some(Need::Loan(_))) {
            return Poll::Pending;
        }
        let may_inline = !self.is_v1
            && self.mode() == Mode::Thread
            && self.need.is_none()
            && self.answer.is_none()
            && !self.log.is_replaying()
            && self.inbox.bytes() < INLINE_MAIL_BYTES;
        let Inlining { policy, loan, returning, running, is_full, .. } = self.inlining();
        let wanted = policy.wanted(fx.now).filter(|_| may_inline);
        let covers = |it: &Loan| !it.ids.is_empty() && (running.len() as u64) < it.size.children;
        let (child, most_bytes) = match (wanted, &loan) {
            (Some(_), Some((it, _))) if covers(it) => (ThreadId(it.ids.start), it.size.child_bytes),
            // A new loan would hold no more, and those that run would have to be thrown away for it.
            (Some(size), Some((it, _)))
                if size.children <= it.size.children && !running.is_empty() =>
            {
                *is_full = true;
                return Poll::Pending;
            }
            (Some(size), None) if returning.is_none() => return self.ask_for_loan(size, fx),
            _ => {
                self.end_loan(fx);
                return Poll::Ready(None);
            }
        };
        ready!(self.decide(Entry::Child(Ok(child)), fx));
        let Inlining { loan, running, .. } = self.inlining();
        if let Some((loan, used_at)) = loan {
            (loan.ids.start, *used_at) = (child.0 + 1, fx.now);
        }
        running.insert(child, Child { spawned_at: fx.now, mail_bytes: 0 });
        self.children.add(child, self.log.end());
        fx.notes.push((child, Note::Start { parent: self.me(), most_bytes }));
        Poll::Ready(Some(child))
    }

    fn ask_for_loan<T>(&mut self, size: LoanSize, fx: &mut Effects) -> Poll<T> {
        self.need = Some(Need::Loan(size));
        fx.events.push(Event::Need(Need::Loan(size)));
        Poll::Pending
    }

    pub(in crate::thread_io) fn on_loan(&mut self, loan: Option<Loan>, fx: &mut Effects) {
        (self.need, fx.wake) = (None, true);
        let inlining = self.inlining();
        inlining.policy.on_loan(loan.as_ref());
        inlining.loan = loan.map(|loan| (loan, fx.now));
    }

    pub(in crate::thread_io) fn on_recall(&mut self, fx: &mut Effects) {
        self.inlining().policy.on_loan(None);
        self.end_loan(fx);
    }

    /// Shows a message to the inline child that it is for, and says whether there is one. Any other
    /// message may carry a child's id, and must not wait for it to end.
    pub(in crate::thread_io) fn send_to_inline(
        &mut self,
        key: Key,
        message: &[u8],
        fx: &mut Effects,
    ) -> bool {
        let Some(inlining) = self.inlining.as_mut().filter(|it| !it.running.is_empty()) else {
            return false;
        };
        if let Some(child) = inlining.running.get_mut(&key.peer)
            && child.mail_bytes + cost(message) <= 8 * INLINE_MAIL_BYTES
        {
            child.mail_bytes += cost(message);
            let bytes = Bytes::copy_from_slice(message);
            fx.notes.push((key.peer, Note::Mail { port: key.port, bytes }));
            return true;
        }
        self.end_loan(fx);
        false
    }

    /// Throws away the children that are running, which makes ordinary ones of them.
    pub(in crate::thread_io) fn end_loan(&mut self, fx: &mut Effects) {
        let Some(inlining) = &mut self.inlining else { return };
        let Some((loan, _)) = inlining.loan.take() else { return };
        inlining.returning = Some(self.log.need());
        fx.wake |= mem::take(&mut inlining.is_full);
        inlining.policy.on_return(&loan);
        if !inlining.running.is_empty() {
            fx.events.push(Event::LoanSpent { children: inlining.running.len() as u64 });
        }
        for (id, child) in mem::take(&mut inlining.running) {
            inlining.policy.on_waste(fx.now.saturating_sub(child.spawned_at));
            fx.notes.push((id, Note::Cancel));
        }
    }

    /// Returns the first child that the directory must not hear of.
    pub(in crate::thread_io) fn tend_loan(&mut self, fx: &mut Effects) -> Option<ThreadId> {
        let is_due = self.inlining.as_ref()?.timer().is_some_and(|at| at <= fx.now);
        if is_due || self.has_exited() || self.mode() != Mode::Thread {
            self.end_loan(fx);
        }
        let inlining = self.inlining.as_mut()?;
        if inlining.returning.take_if(|end| self.log.is_safe(*end)).is_some() {
            fx.events.push(Event::LoanReturned);
        }
        inlining.running.keys().next().copied()
    }

    /// A node that was asked for such a child would remember that there is none, though a crash may yet make one.
    pub(in crate::thread_io) fn answer_for_ended_children(
        &mut self,
        first_packet: usize,
        fx: &mut Effects,
    ) {
        let Some(ended) = self.inbox.inlined() else { return };
        for packet in
            Vec::from_iter(fx.packets.extract_if(first_packet.., |it| ended.contains(it.to)))
        {
            if !self.is_foreseen(packet.to) {
                self.inbox.sender_retired(packet.to);
                (self.has_news, fx.wake) = (true, true);
            }
        }
    }

    /// No child that ends later in the log may be spawned before the replay has come that far.
    pub(in crate::thread_io) fn foresee_inline_children(&mut self) {
        for child in Vec::from_iter(self.log.unread().filter_map(ended_child)) {
            self.inlining().foreseen.insert(child);
            self.withdraw(child);
        }
    }

    /// Forgets what was kept to spawn the child in the ordinary way.
    fn withdraw(&mut self, child: ThreadId) {
        self.inbox.note_inlined(child);
        self.outbox.forget(child);
        if let Some(ordinal) = self.children.withdraw(child, self.log.end()) {
            self.held.retain_mut(|held| {
                held.children -= u64::from(held.children > ordinal);
                held.key.peer != child
            });
        }
    }

    pub(in crate::thread_io) fn take_inline_mail(
        &mut self,
        peer: ThreadId,
        mail: &[(u64, Bytes)],
        fx: &mut Effects,
    ) {
        self.inlining().foreseen.remove(&peer);
        mail.iter()
            .for_each(|&(port, ref bytes)| self.inbox.push_inline(Key { peer, port }, bytes));
        self.inbox.sender_retired(peer);
        self.note_news(fx);
        fx.wake |= self.sending || self.wait_is_over();
    }
}

fn ended_child(entry: Entry) -> Option<ThreadId> {
    if let Entry::Inlined(child, _) = entry { Some(child) } else { None }
}
