//! Alarms, POSIX timers and timer descriptors.
//!
//! Invariant: a timer expires only by a logged reading of the clock: at a change of turns, or in a call
//! that asks about timers. To the [fibres](super::fibres), the next expiry is as a fibre that sleeps.

use super::objects::Object;
use super::signals::{Info, SIGNAL_COUNT};
use super::{fail, tree::Node};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_protocol::thread_io::Effects;

pub(super) const SECOND_NS: u64 = 1_000_000_000;
/// A timer that repeats more often than this has its expiries counted together.
const LEAST_PERIOD_NS: u64 = 1_000_000;
/// For each process. They are in the record.
const MOST_TIMERS: u32 = 512;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Timers(BTreeMap<Key, Timer>);

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Key {
    Alarm { process: u32 },
    Posix { process: u32, id: u32 },
    Descriptor { object: u64 },
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Timer {
    at_ns: Option<u64>,
    period_ns: u64,
    /// It has just expired, and wakes nobody before this.
    resting_until_ns: u64,
    /// The expiries that its last signal stood for, less one.
    overruns: u32,
    /// 0 if it sends none.
    signal: i32,
    value: u64,
    fibre: Option<u32>,
}

/// A period, and the time to the next expiry, in the order of an `itimerspec`. 0 is never.
type Setting = [u64; 2];

impl Timers {
    pub fn next_expiry_ns(&self) -> Option<u64> {
        self.0.values().filter_map(|it| Some(it.at_ns?.max(it.resting_until_ns))).min()
    }
}

impl Timer {
    /// How often it has expired since this was last asked.
    fn advance(&mut self, now_ns: u64) -> Option<u64> {
        let at_ns = self.at_ns.take_if(|at_ns| *at_ns <= now_ns)?;
        let Some(missed) = (now_ns - at_ns).checked_div(self.period_ns) else { return Some(1) };
        self.at_ns = Some(at_ns.saturating_add((missed + 1).saturating_mul(self.period_ns)));
        self.resting_until_ns =
            if self.period_ns < LEAST_PERIOD_NS { now_ns + LEAST_PERIOD_NS } else { 0 };
        Some(missed + 1)
    }
}

pub(super) fn timespec(ns: u64) -> [u64; 2] {
    [ns / SECOND_NS, ns % SECOND_NS]
}

pub(super) fn timeval(ns: u64) -> [u64; 2] {
    [ns / SECOND_NS, ns % SECOND_NS / 1000]
}

impl Thread {
    pub(super) fn expire_timers(&mut self, now_ns: u64) {
        self.system.additions.cpu_check.advance(now_ns);
        let timers = self.system.timers.0.iter_mut();
        let due = timers.filter_map(|(key, timer)| Some((*key, timer.advance(now_ns)?, *timer)));
        for (key, count, timer) in Vec::from_iter(due) {
            match key {
                Key::Alarm { process } => {
                    let info =
                        Info { signal: libc::SIGALRM, code: libc::SI_KERNEL, fields: [0; 2] };
                    self.send_signal(process, None, info);
                }
                Key::Posix { .. } if timer.signal == 0 => {}
                Key::Posix { process, id } => self.signal_expiries(process, id, timer, count),
                Key::Descriptor { object } => self.count_expiries(object, count),
            }
        }
        self.note_next_expiry();
    }

    /// A timer has at most one signal pending, which counts its overruns above the timer's id.
    fn signal_expiries(&mut self, process: u32, id: u32, timer: Timer, count: u64) {
        let field = |overruns: u64| u64::from(id) | overruns.min(i32::MAX as u64) << 32;
        let is_its = |info: &&mut Info| info.code == libc::SI_TIMER && info.fields[0] as u32 == id;
        if let Some(pending) = self.signal_queues(process).flatten().find(is_its) {
            return pending.fields[0] = field((pending.fields[0] >> 32).saturating_add(count));
        }
        let (signal, fields) = (timer.signal, [field(count - 1), timer.value]);
        self.send_signal(process, timer.fibre, Info { signal, code: libc::SI_TIMER, fields });
    }

    /// The running process has taken this signal.
    pub(super) fn note_overruns(&mut self, info: Info) {
        if let (libc::SI_TIMER, Ok(key)) = (info.code, self.posix_timer(info.fields[0])) {
            self.system
                .timers
                .0
                .entry(key)
                .and_modify(|it| it.overruns = (info.fields[0] >> 32) as u32);
        }
    }

    /// Must come before a call looks at a timer descriptor.
    pub(super) fn update_timer_descriptors(&mut self, fx: &mut Effects) -> Outcome<()> {
        if self
            .system
            .timers
            .0
            .range(Key::Descriptor { object: 0 }..)
            .any(|it| it.1.at_ns.is_some())
        {
            let now_ns = self.call_time_ns(fx)?;
            self.expire_timers(now_ns);
        }
        Ok(())
    }

    pub(super) fn note_next_expiry(&mut self) {
        let grace_ns = self.system.additions.failure.as_ref().and_then(|it| it.until_ns);
        self.state.process.fibres.expiry_ns = self
            .system
            .timers
            .next_expiry_ns()
            .into_iter()
            .chain(grace_ns)
            .chain(self.system.additions.cpu_check.at_ns())
            .min();
    }

    /// Deletes the running process's. Its alarm outlives `execve`.
    pub(super) fn delete_timers(&mut self, with_alarm: bool) {
        let me = self.system.processes.running.number;
        let stays = |key: &Key| match *key {
            Key::Alarm { process } => process != me || !with_alarm,
            Key::Posix { process, .. } => process != me,
            Key::Descriptor { .. } => true,
        };
        self.system.timers.0.retain(|key, _| stays(key));
        self.system.additions.wall_timers.retain(stays);
        self.note_next_expiry();
    }

    pub(super) fn delete_timer(&mut self, key: Key) -> Outcome {
        self.system.timers.0.remove(&key);
        self.system.additions.wall_timers.remove(&key);
        self.note_next_expiry();
        Ok(0)
    }

    /// Returns the setting that it had.
    fn set_timer(
        &mut self,
        key: Key,
        new: Option<Setting>,
        is_absolute: bool,
        fx: &mut Effects,
    ) -> Outcome<Setting> {
        let now_ns = self.call_time_ns(fx)?;
        self.expire_timers(now_ns);
        let is_on_wall = self.system.additions.wall_timers.contains(&key);
        let lead_ns = if is_on_wall { self.lead_ns(libc::CLOCK_REALTIME) } else { 0 };
        let timer = self.system.timers.0.entry(key).or_default();
        let old = [timer.period_ns, timer.at_ns.map_or(0, |at_ns| at_ns - now_ns)];
        if let Some([period_ns, first_ns]) = new {
            let at_ns = if is_absolute {
                first_ns.saturating_sub(lead_ns)
            } else {
                now_ns.saturating_add(first_ns)
            };
            timer.at_ns = (first_ns > 0).then_some(at_ns);
            (timer.period_ns, timer.resting_until_ns, timer.overruns) = (period_ns, 0, 0);
            if let Key::Descriptor { object } = key {
                *self.system.objects.get_mut(object) = Object::Timer { expiries: 0 };
            }
            self.expire_timers(now_ns);
        }
        Ok(old)
    }

    pub(super) fn alarm_call(&mut self, seconds: u32, fx: &mut Effects) -> Outcome {
        let key = Key::Alarm { process: self.system.processes.running.number };
        let [_, left_ns] =
            self.set_timer(key, Some([0, u64::from(seconds) * SECOND_NS]), false, fx)?;
        Ok((left_ns.saturating_add(SECOND_NS / 2) / SECOND_NS).max(left_ns.min(1)))
    }

    /// Without a `new` setting it only reads the old one.
    pub(super) fn itimer(
        &mut self,
        which: i32,
        new: Option<u64>,
        old: u64,
        fx: &mut Effects,
    ) -> Outcome {
        match which {
            libc::ITIMER_REAL => {}
            libc::ITIMER_VIRTUAL | libc::ITIMER_PROF => {
                self.check_timer_clock(libc::CLOCK_PROCESS_CPUTIME_ID)?
            }
            _ => return fail(libc::EINVAL),
        }
        let setting = match new {
            None => None,
            Some(0) => Some([0, 0]),
            Some(at) => Some([self.read_timeval(at)?, self.read_timeval(at + 16)?]),
        };
        let key = Key::Alarm { process: self.system.processes.running.number };
        let before = self.set_timer(key, setting, false, fx)?;
        if old != 0 || new.is_none() {
            self.space
                .put_words(old, before.map(|ns| timeval(ns.saturating_add(999))).as_flattened())?;
        }
        Ok(0)
    }

    fn read_timeval(&self, address: u64) -> Outcome {
        match self.space.words(address)? {
            [seconds, micros] if micros >= 1_000_000 || (seconds as i64) < 0 => fail(libc::EINVAL),
            [seconds, micros] => {
                Ok(seconds.saturating_mul(SECOND_NS).saturating_add(micros * 1000))
            }
        }
    }

    pub(super) fn check_timer_clock(&mut self, clock: i32) -> Outcome<()> {
        match clock {
            libc::CLOCK_REALTIME
            | libc::CLOCK_MONOTONIC
            | libc::CLOCK_BOOTTIME
            | libc::CLOCK_TAI => Ok(()),
            -1 | 10 | 12.. => fail(libc::EINVAL),
            ..-1 | libc::CLOCK_PROCESS_CPUTIME_ID | libc::CLOCK_THREAD_CPUTIME_ID => {
                self.unsupported("a timer of CPU time", libc::EINVAL)
            }
            _ => fail(libc::EOPNOTSUPP),
        }
    }

    pub(super) fn timer_create(&mut self, clock: i32, event: u64, into: u64) -> Outcome {
        self.check_timer_clock(clock)?;
        let process = self.system.processes.running.number;
        let Some(id) = (0..MOST_TIMERS).find(|&id| self.posix_timer(id.into()).is_err()) else {
            return self.unsupported(&format!("having over {MOST_TIMERS} timers"), libc::EAGAIN);
        };
        let mut timer = Timer { signal: libc::SIGALRM, value: id.into(), ..Timer::default() };
        if event != 0 {
            let [value, signal_and_kind, fibre] = self.space.words(event)?;
            (timer.signal, timer.value) = (signal_and_kind as i32, value);
            match (signal_and_kind >> 32) as i32 {
                libc::SIGEV_NONE => timer.signal = 0,
                _ if !(1..=SIGNAL_COUNT).contains(&timer.signal) => return fail(libc::EINVAL),
                libc::SIGEV_SIGNAL | libc::SIGEV_THREAD => {}
                libc::SIGEV_THREAD_ID
                    if self.process_of_fibre(fibre).is_ok_and(|it| it == process) =>
                {
                    timer.fibre = Some(self.number_of(fibre));
                }
                _ => return fail(libc::EINVAL),
            }
        }
        self.space.put(into, &id.to_le_bytes())?;
        self.system.timers.0.insert(Key::Posix { process, id }, timer);
        self.note_timer_clock(Key::Posix { process, id }, clock);
        Ok(0)
    }

    pub(super) fn note_timer_clock(&mut self, key: Key, clock: i32) {
        if super::clock_setting::is_wall_clock(clock)
            && self.behaves_as(tidewater_model::Behaviour::V3)
        {
            self.system.additions.wall_timers.insert(key);
        }
    }

    pub(super) fn posix_timer(&self, id: u64) -> Outcome<Key> {
        let key = Key::Posix { process: self.system.processes.running.number, id: id as u32 };
        if self.system.timers.0.contains_key(&key) { Ok(key) } else { fail(libc::EINVAL) }
    }

    pub(super) fn timer_of_descriptor(&mut self, descriptor: u64) -> Outcome<Key> {
        match self.open_file(descriptor)?.node.clone() {
            Node::Object(object)
                if matches!(self.system.objects.get(object), Object::Timer { .. }) =>
            {
                Ok(Key::Descriptor { object })
            }
            _ => fail(libc::EINVAL),
        }
    }

    pub(super) fn timer_settime(
        &mut self,
        key: Key,
        flags: i32,
        new: u64,
        old: u64,
        fx: &mut Effects,
    ) -> Outcome {
        if flags & !(libc::TIMER_ABSTIME | libc::TFD_TIMER_CANCEL_ON_SET) != 0 {
            return fail(libc::EINVAL);
        }
        let read = |at| self.timeout(at)?.ok_or(Stop::Errno(libc::EINVAL));
        let setting = [read(new)?, read(new + 16)?];
        let before = self.set_timer(key, Some(setting), flags & libc::TIMER_ABSTIME != 0, fx)?;
        self.put_if_wanted(old, before.map(timespec).as_flattened())
    }

    pub(super) fn timer_gettime(&mut self, key: Key, into: u64, fx: &mut Effects) -> Outcome {
        let setting = self.set_timer(key, None, false, fx)?;
        self.space.put_words(into, setting.map(timespec).as_flattened())?;
        Ok(0)
    }

    pub(super) fn timer_getoverrun(&self, id: u64) -> Outcome {
        Ok(self.system.timers.0[&self.posix_timer(id)?].overruns.into())
    }
}
