//! How a rank leaves, and how those that wait for it learn of that.
//!
//! A rank that leaves stays until all do, so its thread's end tells nobody. Nor can it tell everyone, or a job's mail would
//! grow with the square of its ranks. So a rank sends [`Frame::Watch`] the first time that it waits for another, and that one
//! owes it a [`Frame::Farewell`].
//!
//! Invariant: the last barrier has frames of its own, so no receive and no collective can match it.

use super::progress::Goal;
use super::{Engine, Mode, Peer};
use crate::wire::{self, Frame, Parting};
use alloc::vec::Vec;
use core::mem;

/// What this rank and one other have told each other.
#[derive(Default)]
pub struct Watch {
    pub is_watched: bool,
    is_watcher: bool,
    parting: Option<Parting>,
    pub has_passed: bool,
}

impl Engine {
    /// Returns once every rank has called it. Until then, sends and receives that the program has freed go on.
    pub fn leave(&mut self, is_exiting: bool) {
        let has_receives = !self.posted.is_empty() || self.pulled_ranks > 0;
        self.parting = Some(Parting { is_exiting, has_receives });
        let watchers = self.links.iter().filter(|(_, link)| link.watch.is_watcher);
        Vec::from_iter(watchers.map(|(&rank, _)| rank))
            .into_iter()
            .for_each(|it| self.on_watch(it));

        let (me, size) = (wire::me(), wire::size());
        for distance in (0..u32::BITS).map(|bit| 1 << bit).take_while(|&it| it < size) {
            self.post((me + distance) % size, Frame::LastBarrier, &[]);
            let from = (me + size - distance) % size;
            let peer = Peer::Rank(from);
            let mut goal = Goal::message(&peer, true);
            while !self.link(from).watch.has_passed {
                self.advance(&mut goal);
            }
        }
    }

    pub(super) fn on_watch(&mut self, sender: u32) {
        self.link(sender).watch.is_watcher = true;
        self.waiters.ranks.insert(sender);
        if let Some(parting) = self.parting {
            self.post(sender, Frame::Farewell(parting), &[]);
        }
    }

    pub(super) fn on_farewell(&mut self, sender: u32, parting: Parting) {
        self.link(sender).watch.parting = Some(parting);
    }

    /// Whether the rank has left, and will do nothing more for the goal. If it has yet to, it will say so.
    pub(super) fn has_left(&mut self, rank: u32, goal: &Goal) -> bool {
        if self.parting.is_some() || rank == wire::me() {
            return false;
        }
        let watch = &mut self.link(rank).watch;
        let Some(Parting { is_exiting, has_receives }) = watch.parting else {
            if !mem::replace(&mut watch.is_watched, true) {
                self.post(rank, Frame::Watch, &[]);
            }
            return false;
        };
        // A right program may go on looking for messages after all others have finalized.
        (goal.waits || is_exiting)
            && goal.requests.iter().filter(|&&request| request != 0).all(|&request| {
                let request = self.requests.get(request);
                match (request.transfer.mode, request.offer) {
                    (_, None) => true,
                    (Mode::Receive, _) => false,
                    (_, Some((to, serial))) => {
                        let send = self.link(to).send(serial);
                        !(has_receives || send.is_matched || send.is_withdrawn)
                    }
                }
            })
    }
}
