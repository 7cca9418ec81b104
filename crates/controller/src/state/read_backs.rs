//! Before a node goes with its copy of a volume, the copy that remains is read back, since it may have rotted.
//!
//! That can take longer than one request, so what has been read is remembered until all of it has.

use super::State;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, NodeId};
use tidewater_protocol::chunks::{Volume, VolumeId};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::holders::as_holder;
use tidewater_protocol::wire::chunks::{Repaired, VolumeRepair};

/// After so long with no progress, it all begins again.
const KEPT_FOR: Duration = Duration::from_secs(300);

/// For each node that is to go: when a copy was last found whole, and all that have been.
pub(super) type ReadBacks = BTreeMap<NodeId, (Duration, BTreeSet<(VolumeId, Holder)>)>;

pub struct ReadBack {
    pub contact: String,
    pub request: VolumeRepair,
    leaving: NodeId,
    reader: Holder,
}

impl State {
    /// The node's volumes that have something to lose, each with the copy that counts if it reads back.
    fn remaining_replicas(
        &self,
        leaving: NodeId,
    ) -> impl Iterator<Item = (&Volume, Option<Holder>)> {
        let volumes =
            self.volumes.on(leaving).filter(|it| !it.chunks.is_empty() && !it.is_all_lost());
        volumes.map(move |volume| {
            let others = volume.replicas.iter().filter(|it| it.node != leaving);
            let mut others = others.filter_map(|it| self.roster.live(it.node)).map(as_holder);
            (volume, others.find(|it| self.roster.counts(it)))
        })
    }

    fn is_read_back(&self, leaving: NodeId, volume: &Volume, reader: Holder) -> bool {
        self.read_backs.get(&leaving).is_some_and(|it| it.1.contains(&(volume.name.id, reader)))
    }

    /// Each should be passed to [`State::end_read_back`].
    pub fn due_read_backs(&mut self, leaving: NodeId) -> Vec<ReadBack> {
        self.read_backs.retain(|_, (last_at, _)| self.now < *last_at + KEPT_FOR);
        let due = self.remaining_replicas(leaving).filter_map(|(volume, reader)| {
            let reader = reader.filter(|&it| !self.is_read_back(leaving, volume, it))?;
            let request =
                VolumeRepair { chunks: volume.sound_chunks(), ..self.request_for(volume)? };
            Some(ReadBack { contact: self.contact_of(reader.node)?, request, leaving, reader })
        });
        due.collect()
    }

    pub fn end_read_back(&mut self, read_back: ReadBack, outcome: Repaired) {
        let ReadBack { request: VolumeRepair { copies, .. }, leaving, reader, .. } = read_back;
        let Repaired::Synced { boot, missing } = outcome else { return };
        if missing.is_empty() {
            let (last_at, whole) = self.read_backs.entry(leaving).or_default();
            whole.insert((copies.name.id, Holder { boot, ..reader }));
            *last_at = self.now;
        }
        missing.into_iter().for_each(|it| self.note_damaged_chunk(reader.node, copies.name, it));
    }

    /// The job of each volume on the node of which no other copy has been read back. If there is none, the next
    /// check begins afresh.
    pub fn conclude_read_backs(&mut self, leaving: NodeId) -> Vec<JobId> {
        let unproven = self.remaining_replicas(leaving).filter(|(volume, reader)| {
            !reader.is_some_and(|it| self.is_read_back(leaving, volume, it))
        });
        let jobs = Vec::from_iter(unproven.map(|(volume, _)| volume.writer.job));
        if jobs.is_empty() {
            self.read_backs.remove(&leaving);
        }
        jobs
    }
}
