//! The members in the order in which they last changed, so that whoever has an earlier version of
//! the list can be sent just the difference. Versions are saved, so they outlive a leader.

use std::collections::BTreeMap;
use tidewater_model::{Member, NodeId};

#[derive(Debug, Default)]
pub struct MemberList {
    members: BTreeMap<u64, Member>,
    versions: BTreeMap<NodeId, u64>,
}

impl MemberList {
    pub fn version(&self) -> u64 {
        self.members.last_key_value().map_or(0, |(version, _)| *version)
    }

    pub fn set(&mut self, version: u64, member: Member) {
        if let Some(old) = self.versions.insert(member.id, version) {
            self.members.remove(&old);
        }
        self.members.insert(version, member);
    }

    pub fn get(&self, id: NodeId) -> Option<&Member> {
        self.members.get(self.versions.get(&id)?)
    }

    pub fn since(&self, version: u64) -> impl Iterator<Item = (u64, Member)> {
        let later = self.members.range(version.saturating_add(1)..);
        later.map(|(version, member)| (*version, member.clone()))
    }
}
