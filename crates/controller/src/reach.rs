//! Has a leader give way when another controller can be reached by more nodes than it can.
//!
//! A node whose heartbeat goes unanswered asks every controller, so each knows which nodes can reach
//! it. The leader asks the others for theirs, and counts those that it does not hear itself.
//!
//! Invariant: it gives way only if those outnumber all that it does hear. So its successor has no
//! reason to give way in return.

use crate::clock;
use crate::peers::Request;
use futures::future::join_all;
use parking_lot::Mutex;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_transport::Endpoint;
use tokio::time::sleep;

/// Nodes, each by the name in its certificate, so that no node counts as many.
pub type Names = BTreeSet<String>;

/// When each node last asked this controller for a lease, or asked a steward that passed it on.
pub struct Callers {
    lease: Duration,
    heard_at: Mutex<BTreeMap<String, Duration>>,
}

impl Callers {
    pub fn new(lease: Duration) -> Self {
        Self { lease, heard_at: Mutex::default() }
    }

    pub fn hear(&self, name: &str) {
        let (now, mut heard_at) = (clock::now(), self.heard_at.lock());
        if heard_at.insert(name.into(), now).is_none() {
            heard_at.retain(|_, at| now < *at + self.lease);
        }
    }

    /// Those that are asking now, as a controller tells the leader.
    pub fn asking(&self) -> Names {
        self.heard_within(self.lease / 3)
    }

    fn heard_within(&self, time: Duration) -> Names {
        let now = clock::now();
        self.heard_at
            .lock()
            .iter()
            .filter(|(_, at)| now < **at + time)
            .map(|it| it.0.clone())
            .collect()
    }

    /// For the leader. Returns why it should give way, once two looks in a row have found a reason.
    pub async fn outnumbered(&self, endpoint: &Endpoint, others: &[&str]) -> String {
        // Nodes need this long to find a new leader.
        sleep(self.lease / 2).await;
        let mut had_reason = false;
        loop {
            sleep(self.lease / 12).await;
            let ask = async |other: &&str| {
                let asking = endpoint.call(other, &Request::Callers, self.lease / 6).await;
                asking.unwrap_or_else(|_| Names::new())
            };
            let theirs = join_all(others.iter().map(ask)).await;
            let ours = self.heard_within(self.lease / 2);
            let stranded = theirs.iter().map(|theirs| theirs.difference(&ours).count());
            let reason = stranded.zip(others).find(|(stranded, _)| *stranded > ours.len());
            if let Some((stranded, other)) = reason.filter(|_| had_reason) {
                return format!(
                    "giving way, since {stranded} nodes reach {other} and only {} reach this one",
                    ours.len()
                );
            }
            had_reason = reason.is_some();
        }
    }
}
