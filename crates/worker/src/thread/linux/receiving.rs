//! Receives for a thread whose fibres take turns.
//!
//! Invariant: no receive waits while another fibre has anything to do. A wait holds up all
//! fibres, and that one may have been about to send what the sender needs. So the receive only looks,
//! which is logged. If nothing has come it gives way, and is made again in its fibre's next turn.
//! Before [`Behaviour::V3`], a fibre of the same process counted only if its turn was cut short, or after a preemption.
//!
//! But a fibre that had to be preempted would keep the turn for a whole slice. So if only such fibres are ready,
//! a receive's first look waits for as long as that would take.
//!
//! Nor does a receive wait past the time at which a timer or another fibre needs the turn. But one with
//! no timeout that has given way once waits for news, or a repeating timer would keep it from counting as blocked.
//!
//! Once every ready fibre has looked in vain, the last waits for news on any stream, and then they all
//! look again. So their thread counts as blocked, and a sender that must get ahead of it can.

use super::fibres::{Fibre, Leaving};
use crate::cpu::Reg;
use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use std::{mem, time::Duration};
use tidewater_abi::{GATE_ADDRESS, Receive};
use tidewater_model::{Behaviour, ThreadId};
use tidewater_protocol::thread_io::{Effects, Envelope, MailError, NEWS_PATIENCE, UNTIL_NEWS};

/// When a receive that may take several turns times out.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct Deadline {
    at_ns: u64,
    /// By this turn's reading of the clock, which a call that blocks must not log twice.
    left_ns: Option<u64>,
}

/// What has happened so far to a receive that takes several turns.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    has_looked: bool,
    has_stalled: bool,
}

/// What a receive must mind of the other fibres.
struct Rivals {
    is_one_delayed: bool,
    need_ns: Option<u64>,
    need_only_mail: bool,
}

impl Thread {
    fn rivals(&self) -> Rivals {
        let (fibres, is_v3) = (&self.state.process.fibres, self.behaves_as(Behaviour::V3));
        let task = &fibres.running.task;
        // Until the receive has given way once, a spinner has not seen what came before it.
        let spins = |it: &Fibre| {
            task.receive.has_looked && self.system.additions.spinners.contains(&it.number)
        };
        let counts = |it: &Fibre| if is_v3 { !spins(it) } else { it.task.process != task.process };
        let need_ns = fibres.next_need_ns(counts);
        let is_one_ready = is_v3 && need_ns.is_none() && fibres.has_rival_by(0);
        Rivals {
            is_one_delayed: fibres.is_one_delayed() || is_one_ready,
            need_ns,
            need_only_mail: fibres.others_need_mail(spins),
        }
    }

    /// If the call is to be made again, its caller never sees the result.
    pub(in crate::thread) fn find_message(
        &mut self,
        from: Option<ThreadId>,
        port: u64,
        timeout_ns: u64,
        fx: &mut Effects,
    ) -> Outcome<Result<Envelope, MailError>> {
        let Rivals { is_one_delayed, need_ns, need_only_mail } = self.rivals();
        let spare_time = match need_ns {
            Some(at_ns @ 1..) => {
                let left = Duration::from_nanos(at_ns.saturating_sub(self.call_time_ns(fx)?));
                self.count_as_sleep(at_ns, left, fx);
                Some(left)
            }
            _ => None,
        };
        let only_looks = is_one_delayed || need_ns.is_some();
        let is_timed = (1..Receive::UNTIL_STALLED).contains(&timeout_ns);
        let takes_turns = only_looks || self.state.process.fibres.running.deadline.is_some();
        let left_ns =
            if is_timed && takes_turns { self.time_left_ns(timeout_ns, fx)? } else { timeout_ns };
        let is_endless = timeout_ns >= Receive::UNTIL_STALLED;
        let timeout = match only_looks {
            true if let Some(spare) = spare_time.filter(|_| !is_one_delayed) => {
                let may_be_late = self.task().receive.has_looked && !spare.is_zero();
                Some(if is_endless && (spare >= NEWS_PATIENCE || may_be_late) {
                    UNTIL_NEWS
                } else {
                    spare.min(Duration::from_nanos(left_ns))
                })
            }
            true if is_endless && need_only_mail => Some(UNTIL_NEWS),
            true if self.behaves_as(Behaviour::V2) && !self.task().receive.has_looked => {
                Some(self.cost_of_giving_way().min(Duration::from_nanos(left_ns)))
            }
            true => Some(Duration::ZERO),
            false => (left_ns != Receive::FOREVER).then(|| Duration::from_nanos(left_ns)),
        };
        let own_sends = (from == Some(self.io.me())).then_some(self.io.own_sends);
        self.io.may_send_itself = only_looks
            && self.behaves_as(Behaviour::V4)
            && own_sends.is_some_and(|it| !self.state.process.fibres.others_cannot_send(it));
        let found = ready(self.io.try_receive(from, port, timeout, fx))?;

        let fibres = &mut self.state.process.fibres;
        let deadline = fibres.running.deadline.take();
        (fibres.running.task.now_ns, fibres.running.awaits_own_mail) = (None, None);
        if spare_time == Some(Duration::ZERO) {
            fibres.leaving = Some(Leaving::ForNow);
        }
        let has_stalled =
            mem::take(&mut fibres.running.task.receive).has_stalled || self.io.has_stalled;
        if timeout == Some(UNTIL_NEWS) {
            for (fibre, _) in &mut fibres.others {
                fibre.task.receive.has_stalled |=
                    mem::take(&mut fibre.has_looked_in_vain) && self.io.has_stalled;
            }
        }
        if only_looks && matches!(found, Err(MailError::TimedOut)) {
            fibres.running.has_looked_in_vain = is_endless;
            fibres.running.awaits_own_mail = own_sends.filter(|_| is_endless);
            if left_ns > 0 && !(has_stalled && timeout_ns == Receive::UNTIL_STALLED) {
                fibres.running.task.receive.has_looked = true;
                fibres.running.deadline = deadline.map(|it| Deadline { left_ns: None, ..it });
                self.state.registers[Reg::Rip] = GATE_ADDRESS as u64;
            }
            self.give_way();
        }
        Ok(found)
    }

    /// What a handler's frame keeps of a receive that it interrupts, since the handler may make its own or never return.
    pub(super) fn receive_in_hand(&self) -> [u64; 2] {
        let fibre = &self.state.process.fibres.running;
        let Progress { has_looked, has_stalled } = fibre.task.receive;
        let flags = u64::from(has_looked) | u64::from(has_stalled) << 1;
        let at_ns = fibre.deadline.map_or(0, |it| it.at_ns);
        if self.behaves_as(Behaviour::V3) { [at_ns, flags] } else { [0; 2] }
    }

    pub(super) fn set_receive_in_hand(&mut self, [at_ns, flags]: [u64; 2]) {
        if self.behaves_as(Behaviour::V3) {
            let fibre = &mut self.state.process.fibres.running;
            fibre.awaits_own_mail = None;
            fibre.deadline = (at_ns != 0).then_some(Deadline { at_ns, left_ns: None });
            fibre.task.receive =
                Progress { has_looked: flags & 1 != 0, has_stalled: flags & 2 != 0 };
        }
    }

    fn time_left_ns(&mut self, timeout_ns: u64, fx: &mut Effects) -> Outcome {
        let deadline = self.state.process.fibres.running.deadline;
        if let Some(left_ns) = deadline.and_then(|it| it.left_ns) {
            return Ok(left_ns);
        }
        let now_ns = self.now_ns(fx)?;
        let at_ns = deadline.map_or(now_ns.saturating_add(timeout_ns), |it| it.at_ns);
        let left_ns = at_ns.saturating_sub(now_ns);
        self.state.process.fibres.running.deadline =
            Some(Deadline { at_ns, left_ns: Some(left_ns) });
        Ok(left_ns)
    }
}
