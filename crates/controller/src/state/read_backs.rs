//! Before a node goes with a copy that nothing is rewriting, the copy that remains is read back, since it may have rotted.
//!
//! That can take longer than one request, so what has been read is remembered until all of it has.

use super::State;
use super::absent::may_be_lost;
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;
use tidewater_model::{JobId, NodeId, ThreadKey};
use tidewater_protocol::chunks::VolumeId;
use tidewater_protocol::entry::{Entry, Holder};
use tidewater_protocol::holders::as_holder;
use tidewater_protocol::wire::chunks::{Repaired, VolumeRepair};
use tidewater_protocol::wire::peer::{Reply, Request};

/// After so long with no progress, it all begins again.
const KEPT_FOR: Duration = Duration::from_secs(300);

/// For each node that is to go: when a copy was last found whole, and all that have been.
pub(super) type ReadBacks = BTreeMap<NodeId, (Duration, BTreeSet<(Data, Holder)>)>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Data {
    Checkpoint(ThreadKey),
    Volume(JobId, VolumeId),
}

pub struct ReadBack {
    pub contact: String,
    pub request: Request,
    data: Data,
    leaving: NodeId,
    reader: Holder,
}

impl State {
    /// What the node holds that has yet to be read back elsewhere, each with any copy that would then count.
    fn unproven(&self, leaving: NodeId) -> Vec<(Data, Option<Holder>)> {
        let Some(member) = self.members.get(leaving).map(|it| it.member()) else {
            return Vec::new();
        };
        let is_at_stake = |entry: &Entry| {
            (entry.owner.is_none() || member.session.is_none() && may_be_lost(entry))
                && entry
                    .restored_from()
                    .iter()
                    .any(|it| (it.node, it.disk) == (leaving, member.spec.disk))
        };
        let checkpoints = self
            .directory
            .held_by(leaving)
            .filter(|(key, entry)| self.is_running(key.job) && is_at_stake(entry));
        let checkpoints = checkpoints.map(|(key, it)| (Data::Checkpoint(key), it.restored_from()));
        let volumes =
            self.volumes.on(leaving).filter(|it| !it.chunks.is_empty() && !it.is_all_lost());
        let volumes = volumes.map(|it| (Data::Volume(it.writer.job, it.name.id), &it.replicas[..]));
        let with_reader = |(data, holders): (Data, &[Holder])| {
            let others = holders.iter().filter(|it| it.node != leaving);
            let mut others =
                others.filter_map(|it| self.members.roster().live(it.node)).map(as_holder);
            (data, others.find(|it| self.members.roster().counts(it)))
        };
        let whole = self.read_backs.get(&leaving).map(|it| &it.1);
        let is_unproven = |&(data, reader): &(Data, Option<Holder>)| {
            whole.zip(reader).is_none_or(|(whole, reader)| !whole.contains(&(data, reader)))
        };
        checkpoints.chain(volumes).map(with_reader).filter(is_unproven).collect()
    }

    fn request_to_read(&self, data: Data) -> Option<Request> {
        Some(match data {
            Data::Checkpoint(key) => {
                let entry = self.directory.entry(key)?;
                let log_end = entry.committed().map_or(entry.watermark.log_end, |it| it.log_end);
                Request::Verify(vec![(key, log_end)])
            }
            Data::Volume(_, id) => {
                let volume = self.volumes.get(id)?;
                Request::VerifyVolume(VolumeRepair {
                    chunks: volume.sound_chunks(),
                    ..self.request_for(volume)?
                })
            }
        })
    }

    /// Each should be passed to [`State::end_read_back`].
    pub fn due_read_backs(&mut self, leaving: NodeId) -> Vec<ReadBack> {
        self.read_backs.retain(|_, (last_at, _)| self.now < *last_at + KEPT_FOR);
        let due = self.unproven(leaving).into_iter().filter_map(|(data, reader)| {
            let (reader, request) = (reader?, self.request_to_read(data)?);
            Some(ReadBack {
                contact: self.contact_of(reader.node)?,
                request,
                data,
                leaving,
                reader,
            })
        });
        due.collect()
    }

    /// A damaged copy is then repaired.
    pub fn end_read_back(&mut self, read_back: ReadBack, reply: Reply) {
        let ReadBack { request, data, leaving, reader, .. } = read_back;
        let is_whole = match (request, reply) {
            (_, Reply::Verified { corrupt: None }) => true,
            (_, Reply::Verified { corrupt: Some(key) })
                if self.members.roster().live(leaving).is_some() =>
            {
                self.directory.note_damaged_copy(key, reader.node);
                false
            }
            (
                Request::VerifyVolume(asked),
                Reply::VolumeRepaired(Repaired::Synced { boot, missing }),
            ) => {
                missing
                    .iter()
                    .for_each(|&it| self.note_damaged_chunk(reader.node, asked.copies.name, it));
                missing.is_empty() && boot == reader.boot
            }
            _ => false,
        };
        if is_whole {
            let (last_at, whole) = self.read_backs.entry(leaving).or_default();
            whole.insert((data, reader));
            *last_at = self.now;
        }
    }

    /// For a stopping node, which asks until it has gone. What was read is kept until its session ends.
    pub(super) fn is_all_read_back(&self, leaving: NodeId) -> bool {
        self.unproven(leaving).is_empty()
    }

    /// All on the node of which no other copy has been read back. If there is none, the next check begins afresh.
    pub fn conclude_read_backs(&mut self, leaving: NodeId) -> Vec<Data> {
        let unproven = Vec::from_iter(self.unproven(leaving).into_iter().map(|(data, _)| data));
        if unproven.is_empty() {
            self.read_backs.remove(&leaving);
        }
        unproven
    }
}
