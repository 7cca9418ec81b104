//! Whether a leader's catalog is the one that a node knows, or a blank, foreign or old one.
//!
//! Every batch that a leader saves has a [`Position`], and the catalog keeps the last of each term.
//! A node remembers the newest that it has been shown, and sends it with its requests. A catalog
//! that does not include that position has lost or never had what the node was told, so its leader
//! is a *stranger* to the node.
//!
//! Invariant: a node deletes no checkpoint or chunk on a stranger's word. It may join one, but first *sets
//! aside* all the jobs and volumes that it holds, until it meets a catalog that includes their position again.
//!
//! A node's memory of its position lags after a power cut. So every write to a holder carries its
//! sender's position, which is synced with it, and a node that restarts goes by those too.

use crate::chunks::VolumeName;
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use tidewater_model::JobId;

/// A position from before this many terms is believed if its cluster is the right one.
const TERMS_KEPT: usize = 4096;

/// Drawn at random when a catalog is founded.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct ClusterId(pub u64);

impl std::fmt::Display for ClusterId {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// One batch in a catalog's history. Of two in the same history, the later is the greater.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Position {
    pub cluster: ClusterId,
    /// Counts the terms that saved anything. The founding is 0.
    pub term: u64,
    /// Drawn at random for each term, since an old catalog uses the terms' numbers again.
    pub nonce: u64,
    pub batch: u64,
}

/// How far the catalog had got when a holder took a write.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Basis {
    /// The holder's [`Affiliation::departures`], since positions in two histories cannot be compared.
    pub departures: u64,
    pub position: Position,
}

/// A catalog's history, as one leader knows it.
#[derive(Clone, Debug)]
pub struct Lineage {
    /// The last position of each earlier term.
    earlier: BTreeMap<u64, Position>,
    /// The last of those, or the founding.
    inherited: Position,
    nonce: u64,
}

impl Lineage {
    /// For a term that follows those which ended at `earlier`.
    pub fn new(cluster: ClusterId, earlier: Vec<Position>, nonce: u64) -> Self {
        let earlier = BTreeMap::from_iter(earlier.into_iter().map(|last| (last.term, last)));
        let founding = Position { cluster, ..Position::default() };
        Self { inherited: earlier.values().last().copied().unwrap_or(founding), earlier, nonce }
    }

    pub fn cluster(&self) -> ClusterId {
        self.inherited.cluster
    }

    /// Where the catalog stands once this term has saved so many batches.
    pub fn after(&self, batch: u64) -> Position {
        let Self { inherited, nonce, .. } = *self;
        let own = Position { term: inherited.term + 1, nonce, batch, ..inherited };
        if batch == 0 { inherited } else { own }
    }

    /// Only a leader whose term is still valid may conclude anything from a no.
    pub fn includes(&self, seen: Position) -> bool {
        let own = self.after(u64::MAX);
        let oldest = self.earlier.values().next().unwrap_or(&own);
        let last = self.earlier.get(&seen.term).unwrap_or(&own);
        let is_within = (seen.term, seen.nonce) == (last.term, last.nonce) && seen <= *last;
        seen.cluster == own.cluster && (is_within || seen.term < oldest.term)
    }

    /// The terms whose records may be deleted.
    pub fn expired_terms(&self) -> impl Iterator<Item = u64> {
        self.earlier.keys().rev().skip(TERMS_KEPT).copied()
    }
}

/// What a node remembers of the catalogs that it has worked for.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Affiliation {
    /// `None` until it joins, and then any leader will do.
    pub seen: Option<Position>,
    /// Jobs whose checkpoints it keeps for other catalogs, by the last that it saw of each.
    pub set_aside: BTreeMap<Position, BTreeSet<JobId>>,
    /// How often it has left a catalog.
    pub departures: u64,
    /// The same as `set_aside`, for large files.
    #[serde(default)]
    pub volumes_set_aside: BTreeMap<Position, BTreeSet<VolumeName>>,
}

impl Affiliation {
    /// Notes the position in an answer to a request that was sent with `asked_at`.
    pub fn advance(&mut self, asked_at: Position, shown: Position) {
        // An answer that comes after the node has left that catalog must not count.
        if self.seen.is_some_and(|seen| seen.cluster == asked_at.cluster && seen >= asked_at) {
            self.seen = self.seen.max(Some(shown));
        }
    }

    /// Whether to leave for a stranger that is one of `its_controllers`, when no other leader answers.
    /// One that is a minority of the node's `controllers` was started by mistake.
    pub fn may_leave_for(
        &self,
        stranger: ClusterId,
        its_controllers: usize,
        controllers: usize,
    ) -> bool {
        let mut known = self.seen.iter().chain(self.set_aside.keys());
        2 * its_controllers > controllers || known.any(|position| position.cluster == stranger)
    }

    /// Sets aside the jobs that it holds for the present catalog.
    pub fn leave(&mut self, mut held: Vec<JobId>) {
        self.departures += 1;
        held.retain(|&job| !self.is_set_aside(job));
        if let Some(seen) = self.seen.take().filter(|_| !held.is_empty()) {
            self.set_aside.entry(seen).or_default().extend(held);
        }
    }

    pub fn basis(&self, position: Position) -> Basis {
        Basis { departures: self.departures, position }
    }

    /// After a restart, sets aside each job whose checkpoints rest on more than the node remembers.
    /// Returns the latest position that any does.
    pub fn doubt(&mut self, bases: Vec<(JobId, Basis)>) -> Option<Position> {
        let mut latest = None;
        for (job, Basis { departures, position }) in bases {
            let is_later = |seen: Position| seen.cluster == position.cluster && seen < position;
            if departures >= self.departures
                && self.seen.is_none_or(is_later)
                && !self.is_set_aside(job)
            {
                self.set_aside.entry(position).or_default().insert(job);
                latest = latest.max(Some(position));
            }
        }
        latest
    }

    pub fn set_volumes_aside(&mut self, seen: Position, mut held: Vec<VolumeName>) {
        held.retain(|&name| !self.is_volume_set_aside(name));
        if !held.is_empty() {
            self.volumes_set_aside.entry(seen).or_default().extend(held);
        }
    }

    pub fn is_volume_set_aside(&self, name: VolumeName) -> bool {
        self.volumes_set_aside.values().any(|names| names.contains(&name))
    }

    /// Takes back the jobs that were set aside at the `included` positions.
    pub fn join(&mut self, shown: Position, included: &[Position]) {
        self.seen = Some(shown);
        self.set_aside.retain(|position, _| !included.contains(position));
        self.volumes_set_aside.retain(|position, _| !included.contains(position));
    }

    pub fn is_set_aside(&self, job: JobId) -> bool {
        self.set_aside.values().any(|jobs| jobs.contains(&job))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OURS: ClusterId = ClusterId(1);

    #[test]
    fn a_catalog_includes_its_own_past_and_nothing_else() {
        let first = Lineage::new(OURS, Vec::new(), 11);
        let second = Lineage::new(OURS, vec![first.after(9)], 22);
        let third = Lineage::new(OURS, vec![first.after(9), second.after(4)], 33);
        for seen in [first.after(0), first.after(9), second.after(4), third.after(1)] {
            assert!(third.includes(seen), "{seen:?}");
        }

        // However long the old catalog has gone on since, it never catches up.
        let old = Lineage::new(OURS, vec![first.after(5)], 44);
        let later = Lineage::new(OURS, vec![first.after(5), old.after(1000)], 55);
        let blank = Lineage::new(ClusterId(2), Vec::new(), 11);
        for seen in [first.after(6), second.after(1), third.after(1)] {
            assert!([&old, &later, &blank].iter().all(|it| !it.includes(seen)), "{seen:?}");
        }
        assert!(old.includes(first.after(5)) && !blank.includes(first.after(0)));
    }

    #[test]
    fn a_job_that_was_written_past_the_remembered_position_waits_for_a_catalog_that_has_that() {
        let at = |batch| Lineage::new(OURS, Vec::new(), 11).after(batch);
        let mut node = Affiliation { seen: Some(at(3)), ..Affiliation::default() };

        node.doubt(
            [(1, 2), (2, 4), (3, 9)].map(|(job, batch)| (JobId(job), node.basis(at(batch)))).into(),
        );
        node.join(at(5), &[at(4)]);

        assert_eq!([1, 2, 3].map(|job| node.is_set_aside(JobId(job))), [false, false, true]);
    }

    #[test]
    fn a_write_for_a_catalog_that_the_node_has_left_condemns_no_job_after_a_restart() {
        let [right, wrong] = [11, 22].map(|nonce| Lineage::new(OURS, Vec::new(), nonce).after(3));
        let mut node = Affiliation { seen: Some(wrong), ..Affiliation::default() };
        let written = node.basis(wrong);
        node.leave(Vec::new());
        node.join(right, &[]);

        node.doubt(vec![(JobId(1), written)]);

        assert!(!node.is_set_aside(JobId(1)) && written < node.basis(right));
    }

    #[test]
    fn jobs_stay_set_aside_until_their_own_catalog_is_back() {
        let ours = Lineage::new(OURS, Vec::new(), 11).after(3);
        let theirs = Lineage::new(ClusterId(2), Vec::new(), 22).after(1);
        let mut node = Affiliation { seen: Some(ours), ..Affiliation::default() };
        assert!(!node.may_leave_for(theirs.cluster, 1, 3));
        assert!(node.may_leave_for(theirs.cluster, 1, 1));

        node.leave(vec![JobId(1)]);
        node.join(theirs, &[]);
        node.advance(ours, Position { batch: 4, ..ours });
        assert!(node.is_set_aside(JobId(1)) && node.seen == Some(theirs));

        assert!(node.may_leave_for(OURS, 1, 3));
        node.leave(vec![JobId(1), JobId(2)]);
        node.join(ours, &[ours]);
        assert!(!node.is_set_aside(JobId(1)) && node.is_set_aside(JobId(2)));
    }
}
