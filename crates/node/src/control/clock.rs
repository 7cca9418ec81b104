//! The node's time of day. [`tidewater_protocol::time`] says why it is not the wall clock's.

use crate::session::Session;
use parking_lot::Mutex;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::{Duration, SystemTime};
use tidewater_protocol::steady_time::{SteadyClock, SteadyTime};
use tidewater_protocol::time::{self, Reading};
use tidewater_worker::lease_clock;

pub struct Clock {
    /// The Unix time at which the lease clock read zero.
    origin: Mutex<Duration>,
    confirmed: AtomicBool,
    steady: Mutex<SteadyClock>,
}

impl Clock {
    pub fn new() -> Self {
        // The process may be preempted in the middle of a reading, which can only lower the origin.
        let origin = [(); 3].map(|()| read_wall().origin()).into_iter().max();
        Self {
            origin: Mutex::new(origin.expect("there are three")),
            confirmed: false.into(),
            steady: Mutex::default(),
        }
    }

    pub fn origin(&self) -> Duration {
        *self.origin.lock()
    }

    pub fn steady(&self) -> SteadyClock {
        *self.steady.lock()
    }

    /// Whether threads may see this time. Once true, it stays so.
    pub fn is_confirmed(&self) -> bool {
        self.confirmed.load(Relaxed)
    }

    /// Since the Unix epoch.
    pub fn now(&self) -> Duration {
        self.origin() + lease_clock()
    }
}

pub fn read_wall() -> Reading {
    let unix = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    Reading { unix, steady: lease_clock() }
}

impl Session {
    pub fn on_time_advice(&mut self, agreed: Option<Reading>, is_in_doubt: bool) {
        agreed.into_iter().for_each(|agreed| self.on_agreed_time(agreed));
        let clock = &self.node.clock;
        let confirms = |agreed| time::is_confirmed(clock.origin(), read_wall(), agreed);
        clock.confirmed.fetch_or(agreed.map_or(!is_in_doubt, confirms), Relaxed);
    }

    pub fn on_steady_time(&mut self, heard: SteadyTime, asked_at: Duration) {
        let now = lease_clock();
        if now.saturating_sub(asked_at) < time::TOLERANCE {
            self.node.clock.steady.lock().hear(heard, now);
        }
        let anchor = self.node.clock.steady().anchor();
        for worker in self.jobs.values().filter_map(|hosted| hosted.worker.as_ref()) {
            worker.process.set_anchor(anchor);
        }
    }

    fn on_agreed_time(&mut self, agreed: Reading) {
        let kept = self.node.clock.origin();
        let Some(origin) = time::correct(kept, read_wall(), agreed) else { return };
        tracing::warn!(
            "moving this node's time by {:+.1} s, to agree with most machines' clocks",
            origin.as_secs_f64() - kept.as_secs_f64()
        );
        *self.node.clock.origin.lock() = origin;
        for worker in self.jobs.values().filter_map(|hosted| hosted.worker.as_ref()) {
            worker.process.set_clock_origin(origin);
        }
        if origin > kept + time::TOLERANCE {
            // Should the whole cluster stop, only their records can tell how far threads' clocks are now behind.
            self.save_all(Duration::ZERO);
        }
    }
}
