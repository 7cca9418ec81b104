//! A stopped thread is captured as it was before it began to deliver its files.
//!
//! Another copy may void what this one has delivered, so one that is restored must begin again. The thread
//! therefore keeps its memory until it is told not to deliver, which means that the directory has recorded a delivery.

use super::Modes;
use super::change_delivery::Changes;
use super::names::Names;
use super::tree::Node;
use crate::thread::{Next, Thread};
use std::collections::BTreeSet;
use std::mem::swap;
use tidewater_protocol::thread_io::Effects;

/// What a delivery uses up.
pub(in crate::thread) struct Undelivered {
    made: Names,
    hidden: BTreeSet<String>,
    changes: Changes,
    handed_over_bytes: u64,
    modes: Modes,
    next: Next,
    has_finished: bool,
}

impl Thread {
    pub(in crate::thread) fn begin_delivery(&mut self) {
        let tree = &self.state.process.tree;
        self.undelivered = Some(Box::new(Undelivered {
            made: tree.made.clone(),
            hidden: tree.hidden.clone(),
            changes: tree.layer.changes.clone(),
            handed_over_bytes: tree.handed_over_bytes,
            modes: self.modes.clone(),
            next: Next::Stop,
            has_finished: false,
        }));
        self.state.next = Next::Deliver;
    }

    /// 0.1.0 captured threads in mid-delivery. Such a one begins again too, unless files have
    /// left, whose names it has lost. Then the controllers keep what it had delivered.
    pub fn rewind_old_delivery(&mut self, fx: &Effects) {
        if !matches!(self.state.next, Next::Deliver) {
            return;
        }
        let tree = &mut self.state.process.tree;
        let names = tree.made.values().filter(|node| matches!(node, Node::Written(_))).count();
        if names == tree.contents.values().filter(|it| it.named).count() {
            (tree.handed_over_bytes, self.state.next) = (0, Next::Stop);
        } else {
            self.io.renew_delivery(fx);
        }
    }

    /// Takes the thread back to the start of any delivery. A second call undoes that.
    pub(in crate::thread) fn swap_undelivered(&mut self) {
        let Some(other) = &mut self.undelivered else { return };
        let tree = &mut self.state.process.tree;
        swap(&mut tree.made, &mut other.made);
        swap(&mut tree.hidden, &mut other.hidden);
        swap(&mut tree.layer.changes, &mut other.changes);
        swap(&mut tree.handed_over_bytes, &mut other.handed_over_bytes);
        swap(&mut self.modes, &mut other.modes);
        swap(&mut self.state.next, &mut other.next);
        other.has_finished = self.io.set_finished_stopping(other.has_finished);
    }
}
