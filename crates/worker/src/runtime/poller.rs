//! Decides who wakes for a link or a timer: the first runner if it is asleep, and otherwise the control thread.
//!
//! What such an event makes ready then runs with no second wake-up. Each descriptor is in two epoll sets,
//! exclusively, and the kernel offers an event to them in the order in which they were added, until it finds
//! one with a sleeper.
//!
//! Invariant: after every sleep the first runner serves the links and the timers, since nobody else may have heard.

use crate::chute::Chute;
use rustix::event::epoll::{self, CreateFlags, EventData, EventFlags};
use rustix::time::{
    Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, timerfd_create, timerfd_settime,
};
use std::os::fd::OwnedFd;
use std::{io, mem::MaybeUninit, time::Duration};
use tidewater_protocol::wire::worker::LinkId;

const NO_LINK: EventData = EventData::new_u64(u64::MAX);

pub struct Poller {
    /// The first runner's set, which has everything.
    pub all: OwnedFd,
    /// The control thread's. One is readable when a link needs attention, and the other when a timer is due.
    pub links: OwnedFd,
    pub timers: OwnedFd,
    alarm: OwnedFd,
    /// The chute's, which the node has too.
    doorbell: OwnedFd,
}

impl Poller {
    pub fn new(doorbell: OwnedFd) -> io::Result<Self> {
        let new_set = || epoll::create(CreateFlags::empty());
        let (all, links, timers) = (new_set()?, new_set()?, new_set()?);
        let alarm = timerfd_create(TimerfdClockId::Boottime, TimerfdFlags::NONBLOCK)?;
        // Each ring is an edge, so it need never be read.
        epoll::add(&all, &doorbell, NO_LINK, EventFlags::IN | EventFlags::ET)?;
        for set in [&all, &timers] {
            epoll::add(set, &alarm, NO_LINK, EventFlags::IN | EventFlags::EXCLUSIVE)?;
        }
        Ok(Self { all, links, timers, alarm, doorbell })
    }

    /// Watches a link's socket for `flags`, in place of any before.
    pub fn watch(&self, socket: &OwnedFd, id: LinkId, flags: EventFlags) -> io::Result<()> {
        self.forget(socket);
        let add =
            |set| epoll::add(set, socket, EventData::new_u64(id.0), flags | EventFlags::EXCLUSIVE);
        Ok(add(&self.all).and_then(|()| add(&self.links)).inspect_err(|_| self.forget(socket))?)
    }

    pub fn forget(&self, socket: &OwnedFd) {
        for set in [&self.all, &self.links] {
            let _ = epoll::delete(set, socket);
        }
    }

    /// `at` is on the lease's clock, and after its start.
    pub fn set_alarm(&self, at: Option<Duration>) {
        let it_value = at.and_then(|at| at.try_into().ok()).unwrap_or_default();
        let setting = Itimerspec { it_interval: Default::default(), it_value };
        timerfd_settime(&self.alarm, TimerfdTimerFlags::ABSTIME, &setting)
            .expect("the worker's own timer can be set");
    }

    pub fn knock(&self, chute: &Chute) {
        chute.knock(&self.doorbell);
    }

    /// For the first runner. It returns at any event, knock or signal.
    pub fn sleep(&self, chute: &Chute) {
        // Its last look at the links may have swallowed the ring of a knock.
        if chute.is_asleep() {
            let _ = epoll::wait(&self.all, &mut [MaybeUninit::uninit()], None);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{chute::Door, kernel::lease_clock, shared_page::SharedPage};
    use rustix::event::{PollFd, PollFlags, Timespec, poll};

    #[test]
    fn a_timer_wakes_the_control_thread_only_if_the_first_runner_is_not_asleep() {
        let poller = Poller::new(Chute::new_doorbell().unwrap()).unwrap();
        let (page, _) = SharedPage::create().unwrap();
        let wakes_control = || {
            let set = PollFd::new(&poller.timers, PollFlags::IN);
            poll(&mut [set], Some(&Timespec { tv_sec: 1, tv_nsec: 0 })) == Ok(1)
        };
        page.chute.set_door(Door::Asleep);
        poller.set_alarm(Some(lease_clock() + Duration::from_secs(1)));
        poller.sleep(&page.chute);
        assert!(!wakes_control());

        poller.set_alarm(Some(lease_clock()));
        assert!(wakes_control());
    }
}
