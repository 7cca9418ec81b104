//! How a worker tells its node's arbiter that it wants more cores, or has given one up.
//!
//! Each core has a datagram socket, which a thread of the node on that core reads. Ringing the nearest wakes no other core.
//! The kernel tells the node who has rung.

use crate::grants::Grants;
use crate::kernel::{lease_clock, slice::allowed_cores};
use std::os::fd::OwnedFd;
use std::sync::atomic::Ordering::SeqCst;
use std::time::Duration;

pub struct Bells {
    grants: &'static Grants,
    /// In order of their cores. There are none on a node without an arbiter.
    sockets: Vec<(usize, OwnedFd)>,
}

impl Bells {
    /// Call it before any runner has been pinned.
    pub fn new(grants: &'static Grants, sockets: Vec<OwnedFd>) -> Self {
        Self { grants, sockets: allowed_cores().into_iter().zip(sockets).collect() }
    }

    pub fn has_arbiter(&self) -> bool {
        !self.sockets.is_empty()
    }

    pub fn are_grants_required(&self) -> bool {
        self.has_arbiter() && self.grants.are_required.load(SeqCst)
    }

    /// The caller must hold no lock, since the node's thread takes its core at once.
    pub fn ring(&self) {
        // SAFETY: takes no pointer.
        let here = unsafe { libc::sched_getcpu() } as usize;
        let nearest = self.sockets.binary_search_by_key(&here, |it| it.0).unwrap_or(0);
        if let Some((_, socket)) = self.sockets.get(nearest) {
            // If it is full, the arbiter's next tick finds out.
            _ = rustix::io::write(socket, &[0]);
        }
    }
}

/// For a runner that has just been given its core. The kernel may run it while the last holder, a control thread or
/// the arbiter is half done there, and not look again for 4 ms.
pub fn let_others_finish() {
    const MOST_YIELDS: usize = 8;
    /// A yield that takes less has found nobody to yield to.
    const QUICK: Duration = Duration::from_micros(3);
    for _ in 0..MOST_YIELDS {
        let began = lease_clock();
        std::thread::yield_now();
        if lease_clock() - began < QUICK {
            break;
        }
    }
}
