//! A call that waits keeps the open files that it began with, whatever becomes of their numbers.
//! With `--cpus`, so does one that blocks with a part of its bytes written.
//!
//! Invariant: an open file lasts for as long as a number or such a call leads to it.

use super::{Args, tree::Node};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::{BTreeMap, BTreeSet};
use syscalls::Sysno;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// By fibre, the key that each of its call's descriptors had.
#[derive(Default, Serialize, Deserialize)]
pub(super) struct HeldFiles(BTreeMap<u32, BTreeMap<u32, u64>>);

impl HeldFiles {
    pub fn all(&self) -> impl Iterator<Item = &BTreeMap<u32, u64>> {
        self.0.values()
    }
}

/// Those of a call that can wait. As on Linux, `poll` and `select` look theirs up anew whenever they wake.
fn descriptors_of(call: Sysno, [a, b, c, ..]: Args) -> Vec<u64> {
    match call {
        Sysno::read | Sysno::readv | Sysno::preadv2 | Sysno::recvfrom => vec![a],
        Sysno::write | Sysno::writev | Sysno::pwritev2 | Sysno::sendto => vec![a],
        Sysno::epoll_wait | Sysno::epoll_pwait | Sysno::epoll_pwait2 => vec![a],
        Sysno::flock | Sysno::fcntl | Sysno::vmsplice => vec![a],
        Sysno::sendfile => vec![a, b],
        Sysno::splice | Sysno::copy_file_range => vec![a, c],
        _ => Vec::new(),
    }
}

impl Thread {
    /// The call has begun to wait, perhaps not for the first time.
    pub(super) fn hold_files(&mut self, call: Sysno, args: Args) {
        let process = &self.state.process;
        let with_key = |number| Some((number as u32, process.descriptors.key(number).ok()?));
        let files =
            BTreeMap::from_iter(descriptors_of(call, args).into_iter().filter_map(with_key));
        if !files.is_empty() && self.behaves_as(Behaviour::V3) {
            self.system
                .additions
                .held_files
                .0
                .entry(process.fibres.running.number)
                .or_insert(files);
        }
    }

    /// Whether a descriptor of the running fibre's call has been closed while that waited.
    pub(super) fn holds_a_closed_file(&self) -> bool {
        let process = &self.state.process;
        let files = self.system.additions.held_files.0.get(&process.fibres.running.number);
        let is_open = |(&number, key): (&u32, _)| {
            process.descriptors.key(number.into()).ok().as_ref() == Some(key)
        };
        !files.into_iter().flatten().all(is_open)
    }

    pub(super) fn is_held_by(&self, fibre: u32, node: &Node) -> bool {
        let files = self.system.additions.held_files.0.get(&fibre);
        let mut keys = files.into_iter().flat_map(BTreeMap::values);
        keys.any(|&key| self.state.process.descriptors.by_key(key).node == *node)
    }

    /// Must come before each try at a call.
    pub(super) fn take_up_held_files(&mut self) {
        let process = &mut self.state.process;
        if let Some(files) = self.system.additions.held_files.0.get(&process.fibres.running.number)
        {
            process.descriptors.held = Some(files.clone());
        }
    }

    /// Must follow each try. Says whether the call has any.
    pub(super) fn put_down_held_files(&mut self) -> bool {
        self.state.process.descriptors.held.take().is_some()
    }

    /// The running fibre's call has ended.
    pub(super) fn release_held_files(&mut self, fx: &mut Effects) -> Outcome<()> {
        let files =
            self.system.additions.held_files.0.remove(&self.state.process.fibres.running.number);
        let keys = BTreeSet::from_iter(files.unwrap_or_default().into_values());
        keys.into_iter().try_for_each(|key| self.close_if_unused(key, fx))
    }

    /// Fibres have been ended in the middle of their calls.
    pub(super) fn release_abandoned_files(&mut self, fx: &mut Effects) -> Outcome<()> {
        let calling = self.state.process.fibres.all().filter(|it| it.task.call.is_some());
        let calling = BTreeSet::from_iter(calling.map(|it| it.number));
        let ended =
            self.system.additions.held_files.0.extract_if(.., |it, _| !calling.contains(it));
        let keys = BTreeSet::from_iter(ended.flat_map(|(_, files)| files.into_values()));
        keys.into_iter().try_for_each(|key| self.close_if_unused(key, fx))
    }
}
