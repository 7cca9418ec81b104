//! Draws faults from the fault model: any number of crashes, pauses and partitions at once, and
//! one machine whose disk may come back old or empty.

use crate::chains::Disk;
use crate::world::{CONTROLLER, NODES, STORM, World, ms};
use rand::Rng;
use std::time::Duration;

impl World {
    pub fn schedule_fault(&mut self) {
        let gap = ms(self.rng.random_range(0..700));
        if self.now + gap < STORM {
            self.after(gap, |world| {
                world.strike();
                world.schedule_fault();
            });
        }
    }

    fn strike(&mut self) {
        let (victim, lasts) =
            (self.rng.random_range(0..NODES), ms(self.rng.random_range(10..1_200)));
        self.checker.coverage.faults += 1;
        if !self.stewards.is_empty() && self.rng.random() {
            self.strike_steward(lasts);
        }
        match self.rng.random_range(0..20) {
            0..=4 => self.crash(victim, lasts, None),
            5 => {
                let empty = Disk::empty(self.serial());
                self.crash(self.unlucky, lasts, Some(empty));
            }
            6..=8 => {
                let old = self.nodes[self.unlucky].disk.clone();
                self.after(lasts, move |world| {
                    world.crash(world.unlucky, lasts / 8, Some(old.clone()))
                });
            }
            9 => {
                (0..NODES).for_each(|at| self.crash(at, lasts * (at as u32 + 1) / 2, None));
                self.fail_over(lasts);
            }
            10 | 11 => self.nodes[victim].paused_until = self.now + lasts,
            12 | 13 => self.fail_over(lasts),
            14 => {
                // The worker dies, and its node does not.
                let Some(session) = &mut self.nodes[victim].session else { return };
                let threads = session.threads.iter().filter(|(_, thread)| thread.copy.is_some());
                Vec::from_iter(threads.map(|(thread, _)| *thread))
                    .into_iter()
                    .for_each(|thread| session.lose(thread));
            }
            kind => {
                let links = (0..=CONTROLLER + self.stewards.len())
                    .filter(|other| *other != victim)
                    .flat_map(|other| [(victim, other), (other, victim)]);
                let links: Vec<_> = links.filter(|_| kind < 17 || self.rng.random()).collect();
                self.cut.extend(&links);
                self.after(lasts, move |world| world.cut.retain(|link| !links.contains(link)));
            }
        }
    }

    fn crash(&mut self, at: usize, lasts: Duration, disk: Option<Disk>) {
        let boot = self.serial();
        let node = &mut self.nodes[at];
        (node.up, node.session, node.boot) = (false, None, boot);
        disk.into_iter().for_each(|disk| node.disk = disk);
        self.after(lasts, move |world| world.nodes[at].up |= world.nodes[at].boot == boot);
    }

    fn fail_over(&mut self, lasts: Duration) {
        if std::mem::take(&mut self.controller.up) {
            self.after(lasts, |world| world.controller.take_over(world.now));
        }
    }
}
