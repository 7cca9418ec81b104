//! Decides which steps may start, and on which cores. It does no I/O.
//!
//! Invariants: an exclusive step shares no core. The other running steps declare no more cores than
//! they have between them, and all together no more memory than there is, unless one runs by itself.
//! The disk serves the steps that slow syncs could fail, then a few busy writers at a time, and then one heavy one.

use super::step::{Disk, Needs};
use crate::cores::Access;
use std::{cmp::Reverse, collections::BTreeMap};

/// Each writes about 50 MB a second, in bursts, and a cloud's disk takes about 330. Past that, every step's syncs stall.
const MOST_BUSY_WRITERS: usize = 4;

/// A step's place in the list that the queue was made from.
pub type StepId = usize;

pub struct Queue {
    cores: Vec<usize>,
    gib: u64,
    needs: Vec<Needs>,
    waiting: Vec<StepId>,
    /// With the cores that each may run on.
    running: BTreeMap<StepId, Vec<usize>>,
}

/// The step may start if `count` of these cores can be locked.
pub struct Offer {
    pub step: StepId,
    pub access: Access,
    pub among: Vec<usize>,
    pub count: usize,
}

impl Queue {
    pub fn new(cores: Vec<usize>, gib: u64, needs: Vec<Needs>) -> Self {
        let mut waiting = Vec::from_iter(0..needs.len());
        waiting.sort_by_key(|&it| Reverse(needs[it].seconds));
        Self { cores, gib, needs, waiting, running: BTreeMap::new() }
    }

    pub fn is_done(&self) -> bool {
        self.waiting.is_empty() && self.running.is_empty()
    }

    /// Only the first exclusive step and the first other one that the disk allows are considered,
    /// so that small steps cannot keep a large one waiting. Starting one voids the other offer.
    pub fn offers(&self) -> Vec<Offer> {
        let first = |exclusive| {
            let mut waiting = self.waiting.iter().map(|&step| (step, &self.needs[step]));
            let found = waiting.find(|(_, it)| it.exclusive == exclusive && self.disk_allows(it));
            let gib: u64 = self.running_needs().map(|it| it.gib).sum();
            found.filter(|(_, it)| self.running.is_empty() || gib + it.gib <= self.gib)
        };
        let exclusive = first(true).map(|(step, needs)| self.offer_exclusive(step, needs));
        let shared = first(false).map(|(step, needs)| self.offer_shared(step, needs));
        exclusive.into_iter().chain(shared).filter(|it| it.count <= it.among.len()).collect()
    }

    pub fn start(&mut self, step: StepId, cores: Vec<usize>) {
        self.waiting.retain(|&it| it != step);
        self.running.insert(step, cores);
    }

    pub fn finish(&mut self, step: StepId) {
        self.running.remove(&step);
    }

    pub fn cancel_waiting(&mut self) {
        self.waiting.clear();
    }

    /// The cores on which no exclusive step runs.
    pub fn unclaimed_cores(&self) -> Vec<usize> {
        self.without_cores_of(&self.cores, |it| it.exclusive)
    }

    fn offer_exclusive(&self, step: StepId, needs: &Needs) -> Offer {
        let among = self.without_cores_of(&self.cores[..self.reserved()], |_| true);
        Offer { step, access: Access::Exclusive, among, count: needs.whole_cores() }
    }

    fn offer_shared(&self, step: StepId, needs: &Needs) -> Offer {
        let among = self.without_cores_of(&self.cores[self.reserved()..], |it| it.exclusive);
        let used: f64 = self.running_needs().filter(|it| !it.exclusive).map(|it| it.cores).sum();
        let count = (used + needs.cores).ceil() as usize;
        let count = if used == 0.0 { count.min(among.len()).max(1) } else { count };
        Offer { step, access: Access::Shared, among, count }
    }

    /// How many cores, from the first, are kept for exclusive steps. A step keeps the cores that it
    /// started on, so without this no core would ever fall idle.
    fn reserved(&self) -> usize {
        if self.waiting_needs().filter(|it| self.is_due(it)).all(|it| it.exclusive) {
            return self.cores.len();
        }
        let exclusive = || self.unfinished_needs().filter(|it| it.exclusive && self.is_due(it));
        // One that waits for the writers must leave them some cores.
        let widest = exclusive().filter(|it| self.disk_allows(it)).map(Needs::whole_cores).max();
        let most = widest.unwrap_or(0).max(self.cores.len() / 2);
        let add_if_it_fits = |sum, cores| if sum + cores <= most { sum + cores } else { sum };
        exclusive().map(Needs::whole_cores).fold(0, add_if_it_fits)
    }

    /// The steps that need a calm disk go first. They are most of the suite, so most failures show early.
    fn is_due(&self, needs: &Needs) -> bool {
        needs.needs_calm_disk() || !self.unfinished_needs().any(Needs::needs_calm_disk)
    }

    fn disk_allows(&self, needs: &Needs) -> bool {
        let writers = || {
            self.running_needs().filter(|it| matches!(it.disk, Disk::Busy | Disk::Heavy)).count()
        };
        self.is_due(needs)
            && match needs.disk {
                Disk::Light | Disk::Quiet | Disk::Own => true,
                Disk::Busy => writers() < MOST_BUSY_WRITERS,
                Disk::Heavy => {
                    writers() == 0 && self.waiting_needs().all(|it| it.disk != Disk::Busy)
                }
            }
    }

    fn without_cores_of(&self, cores: &[usize], counts: impl Fn(&Needs) -> bool) -> Vec<usize> {
        let is_taken = |core| {
            self.running.iter().any(|(&step, own)| counts(&self.needs[step]) && own.contains(core))
        };
        cores.iter().filter(|core| !is_taken(core)).copied().collect()
    }

    fn running_needs(&self) -> impl Iterator<Item = &Needs> {
        self.running.keys().map(|&step| &self.needs[step])
    }

    fn unfinished_needs(&self) -> impl Iterator<Item = &Needs> {
        self.running_needs().chain(self.waiting_needs())
    }

    fn waiting_needs(&self) -> impl Iterator<Item = &Needs> {
        self.waiting.iter().map(|&step| &self.needs[step])
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::suite::table::Table;

    /// Plays the steps on an idle machine, checks the invariants, and returns when each ended.
    fn play(cores: usize, gib: u64, needs: &[Needs]) -> Vec<u64> {
        let mut queue = Queue::new((0..cores).collect(), gib, needs.into());
        let (mut now_s, mut ends_s) = (0, vec![0; needs.len()]);
        while !queue.is_done() {
            while let Some(mut offer) = queue.offers().into_iter().next() {
                if offer.access == Access::Exclusive {
                    offer.among.truncate(offer.count);
                }
                ends_s[offer.step] = now_s + needs[offer.step].seconds;
                queue.start(offer.step, offer.among);
                check(&queue);
            }
            let next = *queue.running.keys().min_by_key(|&&it| ends_s[it]).expect("it is stuck");
            now_s = ends_s[next];
            queue.finish(next);
        }
        ends_s
    }

    fn check(queue: &Queue) {
        for (_, own) in queue.running.iter().filter(|(step, _)| queue.needs[**step].exclusive) {
            let uses = queue.running.values().flatten().filter(|core| own.contains(core));
            assert_eq!(uses.count(), own.len());
        }
        let shared = Vec::from_iter(queue.running_needs().filter(|it| !it.exclusive));
        let cores: f64 = shared.iter().map(|it| it.cores).sum();
        assert!(shared.len() == 1 || cores <= queue.unclaimed_cores().len() as f64);
        let gib: u64 = queue.running_needs().map(|it| it.gib).sum();
        assert!(queue.running.len() == 1 || gib <= queue.gib);
        let with = |disk| queue.running_needs().filter(|it| it.disk == disk).count();
        let others = with(Disk::Quiet) + shared.iter().filter(|it| it.disk == Disk::Light).count();
        assert!(matches!(
            [with(Disk::Heavy), with(Disk::Busy), others],
            [1, 0, 0] | [0, ..=MOST_BUSY_WRITERS, 0] | [0, 0, _]
        ));
    }

    fn shared(seconds: u64, cores: f64) -> Needs {
        Needs { seconds, cores, gib: 1, ..Needs::default() }
    }

    #[test]
    fn the_longest_start_first_and_small_steps_do_not_overtake_a_large_one() {
        let steps = [shared(5, 1.0), shared(20, 2.0), shared(30, 1.0)];
        assert_eq!(play(2, 8, &steps), [55, 50, 30]);
    }

    #[test]
    fn exclusive_steps_run_beside_the_others_and_then_take_all_the_cores() {
        let alone = Needs { seconds: 10, ..Needs::alone_on(4) };
        assert_eq!(play(8, 64, &[alone, alone, alone, shared(10, 4.0)]), [10, 20, 20, 10]);
    }

    #[test]
    fn the_whole_suite_ends_on_a_machine_of_any_size_and_never_crowds_it() {
        let table = Table::load().unwrap();
        for (cores, gib) in [(1, 2), (2, 18), (4, 12), (6, 12), (8, 24), (32, 94), (256, 768)] {
            let fits = |it: &Needs| !it.exclusive || it.whole_cores() <= cores;
            play(cores, gib, &Vec::from_iter(table.0.values().copied().filter(fits)));
        }
    }
}
