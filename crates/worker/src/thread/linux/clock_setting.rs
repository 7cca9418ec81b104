//! What a thread's clock shows when it comes to a node, and how far the wall clock is ahead of it.
//!
//! Invariant: after its birth the clock advances only by [steady time](tidewater_protocol::steady_time), here or
//! away. A node whose time of day is later adds to the wall clock alone, on which no sleep or timer is counted.

use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use std::cell::Cell;
use std::time::Duration;
use tidewater_model::Behaviour;
use tidewater_protocol::steady_time::Anchor;
use tidewater_protocol::thread_io::Effects;
use tidewater_protocol::time::{LEAST_CORRECTION, TOLERANCE};

/// In the log, this tells a new lead of the wall clock from a new anchor.
const IS_LEAD: u64 = 1 << 63;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct ClockSetting {
    anchor: Anchor,
    /// How far the clock was behind its node's time, for when the anchor's era is over.
    lag: Duration,
    /// What the wall clock shows more. It changes only through the log, and never falls.
    wall_lead_ns: u64,
    /// What the clock showed when this machine's steady one read zero.
    #[serde(skip)]
    origin: Cell<Option<Duration>>,
}

impl ClockSetting {
    fn origin_on(&self, node_origin: Duration, node: Anchor) -> Duration {
        match self.anchor.lead_over(node) {
            // The two agree, as far as the count is exact. So threads whose nodes agree see one time.
            Some(it) if node_origin <= it + LEAST_CORRECTION && it <= node_origin + TOLERANCE => {
                node_origin
            }
            Some(origin) => origin,
            None => node_origin.saturating_sub(self.lag),
        }
    }
}

pub(super) fn is_wall_clock(clock: i32) -> bool {
    use libc::{CLOCK_REALTIME, CLOCK_REALTIME_ALARM, CLOCK_REALTIME_COARSE, CLOCK_TAI};
    matches!(clock, CLOCK_REALTIME | CLOCK_REALTIME_COARSE | CLOCK_REALTIME_ALARM | CLOCK_TAI)
}

impl Thread {
    fn node_origin(&self) -> Duration {
        Duration::from_nanos(self.program.page.clock_origin_ns())
    }

    /// What the clock showed when this machine's steady one read zero, unless that would take it back.
    pub(super) fn clock_origin(&self) -> Duration {
        if !self.behaves_as(Behaviour::V3) {
            return self.node_origin();
        }
        let setting = &self.system.additions.clock_setting;
        let arrive = || setting.origin_on(self.node_origin(), self.program.page.anchor());
        let origin = setting.origin.get().unwrap_or_else(arrive);
        setting.origin.set(Some(origin));
        origin
    }

    fn fresh_anchor(&self) -> Option<Anchor> {
        self.program.page.anchor().ahead_by(self.clock_origin())
    }

    /// Must come before the thread is captured.
    pub(super) fn anchor_clock(&mut self) {
        if self.behaves_as(Behaviour::V3) {
            let (anchor, lag) =
                (self.fresh_anchor(), self.node_origin().saturating_sub(self.clock_origin()));
            let setting = &mut self.system.additions.clock_setting;
            (setting.anchor, setting.lag) = (anchor.unwrap_or(setting.anchor), lag);
        }
    }

    /// Must come before the clock is read, so that a replay sets its own as this run did.
    pub(super) fn log_clock_setting(&mut self, fx: &mut Effects) -> Outcome<()> {
        while self.behaves_as(Behaviour::V3) {
            let (news, is_replaying) = (self.unlogged_setting(), self.io.is_replaying());
            if news.is_none() && !is_replaying {
                break;
            }
            let Some(value) = ready(self.io.try_observe_before_clock(news, fx))? else { break };
            let (origin, setting) = (self.clock_origin(), &mut self.system.additions.clock_setting);
            if value & IS_LEAD != 0 {
                setting.wall_lead_ns = value & !IS_LEAD;
                continue;
            }
            setting.anchor = Anchor(value);
            if is_replaying {
                setting.origin.take();
                self.take_back_time(origin.saturating_sub(self.clock_origin()));
            }
        }
        Ok(())
    }

    fn unlogged_setting(&self) -> Option<u64> {
        let (setting, page) = (&self.system.additions.clock_setting, self.program.page);
        let lead_ns = page.clock_origin_ns().saturating_sub(self.running_origin_ns());
        if lead_ns > setting.wall_lead_ns + LEAST_CORRECTION.as_nanos() as u64 {
            Some(lead_ns | IS_LEAD)
        } else if setting.anchor.lead_over(page.anchor()).is_none() {
            self.fresh_anchor().filter(|&it| it != setting.anchor).map(|it| it.0)
        } else {
            None
        }
    }

    /// What `clock` shows more than the thread's own.
    pub(super) fn lead_ns(&self, clock: i32) -> u64 {
        if is_wall_clock(clock) { self.system.additions.clock_setting.wall_lead_ns } else { 0 }
    }

    pub(super) fn wall_ns(&mut self, fx: &mut Effects) -> Outcome {
        Ok(self.now_ns(fx)? + self.lead_ns(libc::CLOCK_REALTIME))
    }

    /// Reads a futex's timeout, and puts a time on the wall clock in terms of the thread's own.
    pub(super) fn futex_timeout(&self, operation: i32, address: u64) -> Outcome<Option<u64>> {
        let clock = match operation & libc::FUTEX_CMD_MASK {
            libc::FUTEX_WAIT => libc::CLOCK_MONOTONIC,
            libc::FUTEX_LOCK_PI => libc::CLOCK_REALTIME,
            _ if operation & libc::FUTEX_CLOCK_REALTIME != 0 => libc::CLOCK_REALTIME,
            _ => libc::CLOCK_MONOTONIC,
        };
        Ok(self.timeout(address)?.map(|ns| ns.saturating_sub(self.lead_ns(clock))))
    }
}
