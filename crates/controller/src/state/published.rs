//! The part of the state that heartbeats show, as of the last batch that was saved.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::{JobId, Member, NodeId};

/// In a cluster this small every node is told of a new member at once. In a larger one they
/// learn at their next heartbeat, or starting it would take a poke for every pair.
const SMALL_CLUSTER_NODES: usize = 64;

/// What to publish once a batch of writes is durable.
#[derive(Debug, Default)]
pub struct Batch {
    pub(super) number: u64,
    pub(super) members: BTreeMap<NodeId, Member>,
    /// Each job's count of recoveries, or `None` if it has ended.
    pub(super) jobs: BTreeMap<JobId, Option<u64>>,
}

#[derive(Debug)]
pub(super) struct Published {
    /// The high half is the term, so that a version from another leader is never mistaken.
    pub members_version: u64,
    /// Each member, under the version at which it last changed.
    members: BTreeMap<u64, Member>,
    member_versions: BTreeMap<NodeId, u64>,
    /// For each job that has not ended.
    pub recoveries: BTreeMap<JobId, u64>,
}

impl Batch {
    pub(super) fn numbered(number: u64) -> Self {
        Self { number, ..Self::default() }
    }
}

impl Published {
    pub fn new(term: u64) -> Self {
        let (members, member_versions, recoveries) = Default::default();
        Self { members_version: term << 32, members, member_versions, recoveries }
    }

    pub fn members_since(&self, version: u64) -> Vec<Member> {
        let same_term = version >> 32 == self.members_version >> 32;
        let first = if same_term { version.saturating_add(1) } else { 0 };
        self.members.range(first..).map(|(_, member)| member.clone()).collect()
    }

    pub fn set_member(&mut self, member: Member) {
        self.members_version += 1;
        if let Some(old) = self.member_versions.insert(member.id, self.members_version) {
            self.members.remove(&old);
        }
        self.members.insert(self.members_version, member);
    }
}

impl State {
    /// Lets heartbeats show a batch that is now durable, and returns its number.
    pub fn publish(&mut self, batch: Batch) -> u64 {
        let died = batch.members.values().any(|member| member.session.is_none());
        if died || (!batch.members.is_empty() && self.nodes.len() <= SMALL_CLUSTER_NODES) {
            self.poke_to_heartbeat.extend(self.sessions.values());
        }
        batch.members.into_values().for_each(|member| self.published.set_member(member));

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
            let concerned = self.nodes.iter().filter(|(_, node)| {
                node.report.jobs.iter().any(|load| changed.contains(&load.job))
            });
            self.poke_to_heartbeat.extend(concerned.map(|(id, _)| id));
        }
        batch.number
    }
}
