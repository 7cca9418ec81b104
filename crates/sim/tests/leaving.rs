//! Runs the shipped rule for whether a machine may go, under overlapping drains, repairs, restarts and bad disks.
//!
//! The operator scraps a machine as soon as `drain`, `forget` or `health` allows that, or at any time after its
//! drain has returned. Every file must always have a recorded copy on a disk that nobody has been allowed to scrap.

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rayon::prelude::*;
use std::collections::BTreeSet;
use tidewater_model::{JobId, Member, NodeId, NodeSpec, SessionId, ThreadId, ThreadKey};
use tidewater_protocol::entry::Holder;
use tidewater_protocol::holders::{Roster, as_holder, note_failure};

const SEEDS: u64 = 4000;
const STEPS: usize = 1500;
const FILES: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq)]
enum Bug {
    DrainOnlyWhatCouldImprove,
    RecordRepairsAsPlanned,
    CountHoldersThatAreDown,
}

struct File {
    key: ThreadKey,
    holders: Vec<Holder>,
    /// The disks that really have it.
    disks: BTreeSet<NodeId>,
    /// Its target, and the holder that was to be kept.
    repair: Option<(Holder, Option<Holder>)>,
    failed: Vec<NodeId>,
}

struct World {
    rng: SmallRng,
    bug: Option<Bug>,
    roster: Roster,
    nodes: u32,
    files: Vec<File>,
    /// The nodes whose drains have returned.
    drained: BTreeSet<NodeId>,
    scrapped_copies: u64,
}

impl World {
    fn new(seed: u64, bug: Option<Bug>) -> Self {
        let (nodes, mut roster) = (2 + seed as u32 % 5, Roster::new(false));
        roster.update((0..nodes).map(|id| member(id, seed.is_multiple_of(3))));
        let (rng, (files, drained)) = (SmallRng::seed_from_u64(seed), Default::default());
        Self { rng, bug, roster, nodes, files, drained, scrapped_copies: 0 }
    }

    /// Returns how many copies were scrapped.
    fn run(mut self) -> Result<u64, String> {
        for step in 0..STEPS {
            self.step();
            for File { holders, disks, .. } in &self.files {
                let is_safe = |node| disks.contains(node) && !self.drained.contains(node);
                if !holders.iter().any(|it| is_safe(&it.node)) {
                    return Err(format!("step {step}: none of {holders:?} has a copy that stays"));
                }
            }
        }
        Ok(self.scrapped_copies)
    }

    fn step(&mut self) {
        let node = NodeId(self.rng.random_range(0..self.nodes));
        let (is_up, file) = (self.roster.live(node).is_some(), self.rng.random_range(0..FILES));
        match self.rng.random_range(0..24) {
            0..2 => self.change(node, |it| it.draining = true),
            2..4 => {
                self.drained.remove(&node);
                self.change(node, |it| it.draining = false);
            }
            4 => self.change(node, |it| it.session = None),
            5..8 if !is_up => {
                let boots = self.rng.random_range(0..2);
                self.change(node, |it| {
                    (it.session, it.spec.boot) = (Some(SessionId(1)), it.spec.boot + boots)
                });
            }
            8 => _ = self.roster.set_bad_disks(Vec::from_iter((file == 0).then_some(node))),
            9..12 if self.is_drained(node) => _ = self.drained.insert(node),
            12 if self.drained.contains(&node) => self.scrap(node),
            13 if !is_up && self.may_forget(node) => self.scrap(node),
            14 if self.files.iter().all(|it| self.roster.any_may_go(&it.holders)) => {
                // That was about one machine. If it is the last that stays, the drained ones are needed again.
                let mut others = (0..self.nodes).map(NodeId).filter(|it| *it != node);
                if others.all(|it| self.roster.is_draining(it)) {
                    self.drained.clear();
                }
                self.scrap(node);
            }
            15 if is_up && !self.drained.contains(&node) => self.write_file(node),
            16.. if file < self.files.len() => self.begin_or_end_repair(file),
            _ => {}
        }
    }

    fn change(&mut self, node: NodeId, change: impl FnOnce(&mut Member)) {
        let mut member = self.roster.get(node).unwrap().clone();
        change(&mut member);
        self.roster.update([member]);
    }

    fn is_drained(&self, node: NodeId) -> bool {
        let holds_up = |File { holders, .. }: &File| match self.bug {
            Some(Bug::DrainOnlyWhatCouldImprove) => self.roster.could_improve(holders),
            _ => self.roster.holds_up_drain(node, holders),
        };
        self.roster.is_draining(node) && !self.files.iter().any(holds_up)
    }

    fn may_forget(&self, node: NodeId) -> bool {
        let stays = |it: &Holder| {
            let member = self.roster.get(it.node).unwrap();
            it.node != node && !member.draining && member.spec.boot == it.boot
        };
        self.files.iter().all(|it| {
            self.roster.may_go(node, &it.holders)
                || self.bug == Some(Bug::CountHoldersThatAreDown) && it.holders.iter().any(stays)
        })
    }

    /// A machine with an empty disk may come in its place.
    fn scrap(&mut self, node: NodeId) {
        self.change(node, |it| (it.session, it.spec.disk) = (None, it.spec.disk + 1));
        for file in &mut self.files {
            self.scrapped_copies += u64::from(file.disks.remove(&node));
        }
    }

    fn write_file(&mut self, writer: NodeId) {
        let key = ThreadKey { job: JobId(self.rng.random()), thread: ThreadId(0) };
        let full = NodeId(self.rng.random_range(0..2 * self.nodes));
        if let Some(holders) = self.roster.choose(key, writer, &[], None, &[], |it| it != full)
            && holders.iter().any(|it| it.node == writer || !self.roster.is_draining(it.node))
        {
            let disks = holders.iter().map(|it| it.node).collect();
            self.files.truncate(FILES - 1);
            self.files.push(File { key, holders, disks, repair: None, failed: Vec::new() });
        }
    }

    fn begin_or_end_repair(&mut self, index: usize) {
        let (file, roster) = (&mut self.files[index], &self.roster);
        let Some((target, planned)) = file.repair.take() else {
            file.repair = roster.choose_repair(file.key, &file.holders, &file.failed);
            return;
        };
        let is_source =
            |it: &Holder| file.disks.contains(&it.node) && roster.live(it.node).is_some();
        // The reply may be from just before its node went down.
        let has_same_boot = roster.get(target.node).map(as_holder) == Some(target);
        if !has_same_boot || !file.holders.iter().any(is_source) || self.rng.random_ratio(1, 8) {
            note_failure(&mut file.failed, target.node);
            return;
        }
        file.disks.insert(target.node);
        file.failed.clear();
        let kept = roster.keep_beside(target, &file.holders, |it| Some(*it) == planned);
        if self.bug == Some(Bug::RecordRepairsAsPlanned) {
            file.holders = planned.into_iter().chain([target]).collect();
        } else if roster.may_replace(&file.holders, target, kept) {
            file.holders = kept.into_iter().chain([target]).collect();
        }
    }
}

fn member(id: u32, has_rack: bool) -> Member {
    let spec = NodeSpec {
        name: format!("node-{id}"),
        machine: id.to_string(),
        rack: if has_rack { (id % 2).to_string() } else { String::new() },
        ..NodeSpec::default()
    };
    Member { id: NodeId(id), session: Some(SessionId(1)), draining: false, forgotten: false, spec }
}

#[test]
fn no_machine_is_let_go_with_a_last_copy() {
    let scrapped = (0..SEEDS).into_par_iter().map(|seed| {
        World::new(seed, None).run().unwrap_or_else(|why| panic!("seed {seed}: {why}"))
    });
    assert!(scrapped.sum::<u64>() > 10 * SEEDS, "too few copies were ever let go");
}

#[test]
fn each_part_of_the_rule_is_needed() {
    use Bug::*;
    for bug in [DrainOnlyWhatCouldImprove, RecordRepairsAsPlanned, CountHoldersThatAreDown] {
        let is_caught = |seed| World::new(seed, Some(bug)).run().is_err();
        assert!((0..SEEDS).into_par_iter().any(is_caught), "{bug:?} went unnoticed");
    }
}
