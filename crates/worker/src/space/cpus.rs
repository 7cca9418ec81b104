//! The fibres that may be running in a thread's memory while the worker changes it. Only a thread of several cores has any.
//!
//! Invariant: a change that a running fibre could spoil, or see half done, first stops all those that could. A stopped
//! fibre runs again only once its runner has had the seat.

use super::Family;
use crate::cpu::Vcpu;
use std::time::Duration;

#[derive(Default)]
pub struct Cpus(Vec<OnCpu>);

/// A fibre whose registers are on a vCPU.
pub struct OnCpu {
    pub vcpu: &'static Vcpu,
    pub fibre: u32,
    pub process: u32,
    pub address_space: u64,
    pub family: Family,
    pub since: Duration,
    pub is_stopped: bool,
}

impl Cpus {
    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Those that have not been stopped.
    pub fn running(&self) -> impl Iterator<Item = &OnCpu> {
        self.0.iter().filter(|it| !it.is_stopped)
    }

    pub fn add(&mut self, fibre: OnCpu) {
        self.0.push(fibre);
    }

    /// The caller must unload it.
    pub fn remove(&mut self, is_meant: impl Fn(&OnCpu) -> bool) -> Option<OnCpu> {
        Some(self.0.swap_remove(self.0.iter().position(is_meant)?))
    }

    /// Does not wait for them.
    pub fn kick(&self, is_meant: impl Fn(&OnCpu) -> bool) {
        self.running().filter(|it| is_meant(it)).for_each(|it| it.vcpu.kick());
    }

    pub fn stop(&mut self, is_meant: impl Fn(&OnCpu) -> bool) {
        self.kick(&is_meant);
        for fibre in self.0.iter_mut().filter(|it| !it.is_stopped && is_meant(it)) {
            fibre.vcpu.stop();
            fibre.is_stopped = true;
        }
    }

    pub fn stop_all(&mut self) {
        self.stop(|_| true);
    }
}

impl Drop for Cpus {
    fn drop(&mut self) {
        self.stop_all();
    }
}
