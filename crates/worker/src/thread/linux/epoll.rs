//! Epoll sets. A wait looks at each watch in turn, and one that is reported goes to the back.

use super::objects::Object;
use super::{Args, fail, tree::Node};
use crate::thread::{Outcome, Thread};
use libc::{EPOLL_CTL_ADD, EPOLL_CTL_DEL, EPOLL_CTL_MOD, EPOLLERR, EPOLLET, EPOLLHUP};
use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use tidewater_protocol::thread_io::Effects;

/// For all of a thread's sets. They are in the record.
const MOST_WATCHES: usize = 16_384;
/// As on Linux.
const MOST_NESTED_SETS: usize = 5;
const EVENT_BYTES: u64 = size_of::<libc::epoll_event>() as u64;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Watch {
    descriptor: u32,
    /// The key of the open file, which may outlive that descriptor.
    file: u64,
    events: i32,
    data: u64,
    /// The object's count of edges when this was last reported.
    reported_at: Option<u64>,
}

impl Thread {
    pub(super) fn epoll_create(&mut self, flags: i32) -> Outcome {
        match flags {
            0 | libc::EPOLL_CLOEXEC => self.open_object(Object::Epoll(Vec::new()), flags),
            _ => fail(libc::EINVAL),
        }
    }

    pub(super) fn epoll_ctl(
        &mut self,
        set: u64,
        operation: i32,
        descriptor: u64,
        event: u64,
    ) -> Outcome {
        let (mut events, mut data) = (EPOLLHUP | EPOLLERR, 0);
        if operation != EPOLL_CTL_DEL {
            events |= self.space.words::<1>(event)?[0] as i32;
            [data] = self.space.words(event + 4)?;
        }
        self.usable_file(set)?;
        let node = self.usable_file(descriptor)?.node.clone();
        if !self.is_pipe(&node) {
            return fail(libc::EPERM);
        }
        let (id, file) = (self.epoll_of(set)?, self.state.process.descriptors.key(descriptor)?);
        if node == Node::Object(id) {
            return fail(libc::EINVAL);
        }
        let count: usize = self.all_watches().map(|watches| watches.len()).sum();
        let watch = Watch { descriptor: descriptor as u32, file, events, data, reported_at: None };
        let watches = self.watches(id);
        let place =
            watches.iter().position(|it| (it.descriptor, it.file) == (watch.descriptor, file));
        match (operation, place) {
            (EPOLL_CTL_ADD, Some(_)) => return fail(libc::EEXIST),
            (EPOLL_CTL_ADD, None) if count >= MOST_WATCHES => {
                return self.too_many(MOST_WATCHES, "epoll watches", libc::ENOSPC);
            }
            (EPOLL_CTL_ADD, None) => watches.push(watch),
            (EPOLL_CTL_MOD, Some(at)) => watches[at] = watch,
            (EPOLL_CTL_DEL, Some(at)) => drop(watches.remove(at)),
            (EPOLL_CTL_MOD | EPOLL_CTL_DEL, None) => return fail(libc::ENOENT),
            _ => return fail(libc::EINVAL),
        }
        if operation == EPOLL_CTL_ADD
            && self.epoll_of(descriptor).is_ok()
            && self.are_sets_too_deep()
        {
            self.watches(id).pop();
            return fail(libc::ELOOP);
        }
        self.announce(id, libc::EPOLLIN);
        Ok(0)
    }

    /// Sets that watch one another in a circle are endlessly deep.
    fn are_sets_too_deep(&self) -> bool {
        let descriptors = &self.state.process.descriptors;
        let watches_of = |key: &u64| match descriptors.by_key(*key).node {
            Node::Object(id) if let Object::Epoll(watches) = self.system.objects.get(id) => {
                Some(watches)
            }
            _ => None,
        };
        let mut level = BTreeSet::from_iter(descriptors.keys());
        for _ in 0..MOST_NESTED_SETS {
            level = level.iter().filter_map(watches_of).flatten().map(|it| it.file).collect();
        }
        level.iter().any(|key| watches_of(key).is_some())
    }

    /// Takes the arguments of `epoll_pwait`, but for its timeout.
    pub(super) fn epoll_wait(
        &mut self,
        args: Args,
        timeout_ns: Option<u64>,
        fx: &mut Effects,
    ) -> Outcome {
        let [set, into, most, _, mask, mask_bytes] = args;
        if most as i32 <= 0 {
            return fail(libc::EINVAL);
        }
        let id = self.epoll_of(set)?;
        self.mask_during_call(mask, mask_bytes)?;
        self.update_timer_descriptors(fx)?;
        let (mut quiet, mut reported, mut watched) = (Vec::new(), Vec::new(), vec![id]);
        for mut watch in self.watches(id).clone() {
            let events = self.due_events(&watch, &mut watched);
            if events == 0 || reported.len() == most as u32 as usize {
                quiet.push(watch);
                continue;
            }
            let event = [&events.to_le_bytes()[..], &watch.data.to_le_bytes()].concat();
            self.space.put(into.wrapping_add(EVENT_BYTES * reported.len() as u64), &event)?;
            watch.reported_at = self.edges_of(&watch);
            if watch.events & libc::EPOLLONESHOT != 0 {
                watch.events = 0;
            }
            reported.push(watch);
        }
        let ready = reported.len() as u64;
        *self.watches(id) = [quiet, reported].concat();
        self.wait_unless_ready(ready, watched, timeout_ns, fx)
    }

    pub(super) fn due_events(&self, watch: &Watch, watched: &mut Vec<u64>) -> i32 {
        let events = self.events_of(self.state.process.descriptors.by_key(watch.file), watched);
        let is_stale = watch.reported_at.is_some() && watch.reported_at == self.edges_of(watch);
        if watch.events & EPOLLET != 0 && is_stale { 0 } else { events & watch.events }
    }

    /// `None` if they are not counted, so that it is reported for as long as it has an event.
    fn edges_of(&self, watch: &Watch) -> Option<u64> {
        let Node::Object(id) = self.state.process.descriptors.by_key(watch.file).node else {
            return Some(0);
        };
        match self.system.objects.get(id) {
            Object::Epoll(_) => None,
            _ => Some(self.system.objects.edges(id, watch.events)),
        }
    }

    /// The open file with this key has lost its last descriptor.
    pub(super) fn stop_watching(&mut self, file: u64) {
        self.all_watches().for_each(|watches| watches.retain(|watch| watch.file != file));
    }

    fn epoll_of(&mut self, descriptor: u64) -> Outcome {
        match self.usable_file(descriptor)?.node.clone() {
            Node::Object(id) if matches!(self.system.objects.get(id), Object::Epoll(_)) => Ok(id),
            _ => fail(libc::EINVAL),
        }
    }

    fn watches(&mut self, id: u64) -> &mut Vec<Watch> {
        let Object::Epoll(watches) = self.system.objects.get_mut(id) else {
            panic!("it is no set")
        };
        watches
    }

    fn all_watches(&mut self) -> impl Iterator<Item = &mut Vec<Watch>> {
        self.system
            .objects
            .all_mut()
            .filter_map(|it| if let Object::Epoll(watches) = it { Some(watches) } else { None })
    }
}
