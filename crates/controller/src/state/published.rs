//! The part of the state that heartbeats show, as of the last batch that was saved.

use super::State;
use crate::member_list::MemberList;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, Member, NodeId};

/// In a cluster this small every node is told of a new member at once. In a larger one they
/// learn at their next heartbeat, or starting it would take a poke for every pair.
const SMALL_CLUSTER_NODES: usize = 64;

/// What to publish once a batch of writes is durable.
#[derive(Debug, Default)]
pub struct Batch {
    pub(super) number: u64,
    /// Each with the version of the list that it makes.
    pub(super) members: BTreeMap<NodeId, (u64, Member)>,
    /// Each job's count of recoveries, or `None` if it has ended.
    pub(super) jobs: BTreeMap<JobId, Option<u64>>,
    /// When the lags that it has were read.
    pub(super) lags_at: Option<Duration>,
}

#[derive(Debug, Default)]
pub(super) struct Published {
    pub batch: u64,
    pub lags_at: Option<Duration>,
    pub members: MemberList,
    /// For each job that has not ended.
    pub recoveries: BTreeMap<JobId, u64>,
}

impl Batch {
    pub(super) fn numbered(number: u64) -> Self {
        Self { number, ..Self::default() }
    }
}

impl State {
    /// Lets heartbeats show a batch that is now durable, and returns its number.
    pub fn publish(&mut self, batch: Batch) -> u64 {
        let died = batch.members.values().any(|(_, member)| member.session.is_none());
        if died || (!batch.members.is_empty() && self.members.nodes().len() <= SMALL_CLUSTER_NODES)
        {
            self.poke_to_heartbeat.extend(self.members.live());
        }
        batch
            .members
            .into_values()
            .for_each(|(version, it)| self.published.members.set(version, it));

        let mut changed = BTreeSet::new();
        for (job, recoveries) in batch.jobs {
            let before = match recoveries {
                Some(recoveries) => self.published.recoveries.insert(job, recoveries),
                None => self.published.recoveries.remove(&job),
            };
            if before.is_some() && before != recoveries {
                changed.insert(job);
            }
        }
        if !changed.is_empty() {
            let concerned = self
                .members
                .nodes()
                .filter(|node| node.report().jobs.iter().any(|load| changed.contains(&load.job)));
            self.poke_to_heartbeat.extend(concerned.map(|node| node.id()));
        }
        self.published.lags_at = self.published.lags_at.max(batch.lags_at);
        self.published.batch = batch.number;
        batch.number
    }
}
