//! `poll` and `select`.

use super::fibres::Awaited;
use super::files::MOST_DESCRIPTORS;
use super::timers::{SECOND_NS, timespec, timeval};
use super::{Args, fail};
use crate::thread::{Outcome, Stop, Thread};
use libc::{EPOLLERR, EPOLLHUP, EPOLLIN, EPOLLOUT, EPOLLPRI};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// What each of `select`'s three sets asks about.
const SELECTED_EVENTS: [i32; 3] = [EPOLLIN | EPOLLHUP | EPOLLERR, EPOLLOUT | EPOLLERR, EPOLLPRI];

/// A timeout in milliseconds, which is for ever if it is negative.
pub(super) fn milliseconds(argument: u64) -> Option<u64> {
    u64::try_from(argument as i32).ok().map(|ms| ms * 1_000_000)
}

impl Thread {
    pub(super) fn poll(
        &mut self,
        list: u64,
        count: u32,
        timeout_ns: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        if count > MOST_DESCRIPTORS {
            return fail(libc::EINVAL);
        }
        self.update_timer_descriptors(fx)?;
        let (mut ready, mut watched) = (0, Vec::new());
        for address in (0..count.into()).map(|nth: u64| list.wrapping_add(8 * nth)) {
            let [entry] = self.space.words(address)?;
            let wanted = i32::from((entry >> 32) as u16) | EPOLLHUP | EPOLLERR;
            let events = match self.state.process.descriptors.get(entry) {
                _ if (entry as i32) < 0 => 0,
                Ok(file) => (self.events_of(file, &mut watched) & wanted) as i16,
                Err(_) => libc::POLLNVAL,
            };
            self.space.put(address + 6, &events.to_le_bytes())?;
            ready += u64::from(events != 0);
        }
        self.system.additions.is_rust_starting |= count == 3
            && self.behaves_as(Behaviour::V3)
            && self.space.words(list).is_ok_and(|it| it == [0, 1, 2]);
        // Without the answers, since an empty standard input has hung up.
        self.system.v4.is_rust |= count == 3
            && self
                .space
                .words(list)
                .is_ok_and(|it| it.map(|entry| entry << 16 >> 16) == [0, 1, 2]);
        self.heed_signals(ready)?;
        self.wait_unless_ready(ready, watched, timeout_ns, fx)
    }

    /// Unlike epoll, these calls are interrupted even if they have no time to wait.
    fn heed_signals(&mut self, ready: u64) -> Outcome<()> {
        let is_interrupted =
            ready == 0 && self.behaves_as(Behaviour::V3) && self.next_handler().is_some();
        if is_interrupted { fail(libc::EINTR) } else { Ok(()) }
    }

    pub(super) fn ppoll(
        &mut self,
        [list, count, timeout, mask, mask_bytes, _]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let timeout_ns = self.timeout(timeout)?;
        self.mask_during_call(mask, mask_bytes)?;
        let outcome = self.poll(list, count as u32, timeout_ns, fx);
        self.put_time_left(outcome, timeout, timeout_ns, timespec, fx)
    }

    pub(super) fn select(
        &mut self,
        [count, a, b, c, timeout, _]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let timeout_ns = match (timeout != 0).then(|| self.space.words(timeout)).transpose()? {
            Some([seconds, micros]) if ((seconds | micros) as i64) < 0 => {
                return fail(libc::EINVAL);
            }
            Some([seconds, micros]) => {
                Some(seconds.saturating_mul(SECOND_NS).saturating_add(micros.saturating_mul(1000)))
            }
            None => None,
        };
        let outcome = self.select_among(count as i32, [a, b, c], timeout_ns, fx);
        self.put_time_left(outcome, timeout, timeout_ns, timeval, fx)
    }

    pub(super) fn pselect(
        &mut self,
        [count, a, b, c, timeout, mask]: Args,
        fx: &mut Effects,
    ) -> Outcome {
        let timeout_ns = self.timeout(timeout)?;
        if mask != 0 {
            let [mask, mask_bytes] = self.space.words(mask)?;
            self.mask_during_call(mask, mask_bytes)?;
        }
        let outcome = self.select_among(count as i32, [a, b, c], timeout_ns, fx);
        self.put_time_left(outcome, timeout, timeout_ns, timespec, fx)
    }

    fn select_among(
        &mut self,
        count: i32,
        sets: [u64; 3],
        timeout_ns: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        let count = u32::try_from(count).or(fail(libc::EINVAL))?.min(MOST_DESCRIPTORS) as usize;
        self.update_timer_descriptors(fx)?;
        let (mut ready, mut watched, mut answers) = (0, Vec::new(), Vec::new());
        for (address, events) in sets.into_iter().zip(SELECTED_EVENTS).filter(|set| set.0 != 0) {
            let asked = self.space.bytes(address, 8 * count.div_ceil(64) as u64)?;
            let mut answer = vec![0; asked.len()];
            for nth in (0..count).filter(|nth| asked[nth / 8] >> (nth % 8) & 1 == 1) {
                let file = self.state.process.descriptors.get(nth as u64)?;
                if self.events_of(file, &mut watched) & events != 0 {
                    answer[nth / 8] |= 1 << (nth % 8);
                    ready += 1;
                }
            }
            answers.push((address, answer));
        }
        self.heed_signals(ready)?;
        self.wait_unless_ready(ready, watched, timeout_ns, fx)?;
        if let Some(time_ns) = timeout_ns.filter(|_| ready > 0) {
            // This may block, and the call could not be made again once its sets were changed.
            self.timeout_left_ns(time_ns, fx)?;
        }
        answers.iter().try_for_each(|(address, answer)| self.space.put(*address, answer))?;
        Ok(ready)
    }

    pub(super) fn wait_unless_ready(
        &mut self,
        ready: u64,
        mut watched: Vec<u64>,
        timeout_ns: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        if ready == 0 {
            watched.sort_unstable();
            watched.dedup();
            self.call_in_hand().watched = watched;
            self.wait(Awaited::Objects, timeout_ns.into(), libc::EINTR, fx)?;
        }
        Ok(ready)
    }

    /// Once the call has this `outcome`, puts what is left of its timeout where that was given.
    fn put_time_left(
        &mut self,
        outcome: Outcome,
        address: u64,
        timeout_ns: Option<u64>,
        form: fn(u64) -> [u64; 2],
        fx: &mut Effects,
    ) -> Outcome {
        let left_ns = match (&outcome, timeout_ns) {
            (Ok(0), Some(_)) => 0,
            (Ok(_) | Err(Stop::Errno(libc::EINTR)), Some(ns)) => self.timeout_left_ns(ns, fx)?,
            _ => return outcome,
        };
        // As on Linux, memory that is read-only is left as it is.
        let _ = self.space.put_words(address, &form(left_ns));
        outcome
    }
}
