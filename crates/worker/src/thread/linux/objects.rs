//! What a descriptor can wait on: pipes, sockets, event counters, timers, signals and epoll sets.
//!
//! Invariant: only the thread's own calls and timers change an object, so none of this is logged.

use super::epoll::Watch;
use super::fibres::Awaited;
use super::pipes::Pipe;
use super::signals::{Info, UNBLOCKABLE, check_set_size};
use super::socket_pairs::Socket;
use super::transfers::{Buffer, limit, total};
use super::waiting::{RESTART, Timeout};
use super::{fail, files::OpenFile, timers::Key, tree::Node};
use crate::thread::{Outcome, Thread};
use libc::{O_CLOEXEC, O_NONBLOCK};
use serde::{Deserialize, Serialize};
use std::{collections::BTreeMap, mem};
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// Events, as `poll` and `epoll` both number them.
pub(super) const READABLE: i32 = libc::EPOLLIN | libc::EPOLLRDNORM;
pub(super) const WRITABLE: i32 = libc::EPOLLOUT | libc::EPOLLWRNORM;
const LARGEST_COUNT: u64 = u64::MAX - 1;
const SIGNAL_BYTES: usize = size_of::<libc::signalfd_siginfo>();

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Objects {
    /// Each with how often it has become more readable, and more writable.
    all: BTreeMap<u64, (Object, [u64; 2])>,
    made: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) enum Object {
    Pipe(Pipe),
    Counter { count: u64, is_semaphore: bool },
    Timer { expiries: u64 },
    Signals { set: u64 },
    Epoll(Vec<Watch>),
    Socket(Socket),
}

impl Objects {
    pub fn add(&mut self, object: Object) -> u64 {
        self.made += 1;
        self.all.insert(self.made, (object, [0; 2]));
        self.made
    }

    pub fn get(&self, id: u64) -> &Object {
        &self.all[&id].0
    }

    pub fn get_mut(&mut self, id: u64) -> &mut Object {
        &mut self.all.get_mut(&id).expect("an object lasts while it can be reached").0
    }

    pub fn all_mut(&mut self) -> impl Iterator<Item = &mut Object> {
        self.all.values_mut().map(|(object, _)| object)
    }

    /// Grows whenever the object has one of these events anew.
    pub fn edges(&self, id: u64, events: i32) -> u64 {
        let counts = [READABLE, WRITABLE].into_iter().zip(self.all[&id].1);
        let own = counts.filter(|(kind, _)| events & kind != 0).map(|(_, count)| count);
        let Object::Socket(socket) = self.get(id) else { return own.sum() };
        let pipes = [(socket.incoming, READABLE), (socket.outgoing, WRITABLE)].into_iter();
        pipes.filter_map(|(pipe, kind)| Some(self.edges(pipe?, events & kind))).chain(own).sum()
    }

    /// Keeps a socket's edges from falling as it gives up the pipe that it writes to.
    pub fn inherit_edges(&mut self, socket: u64, pipe: u64) {
        let edges = self.edges(pipe, WRITABLE);
        self.all.entry(socket).and_modify(|(_, [_, writable])| *writable += edges);
    }

    /// A pair's ids are neighbours, and those of its pipes keep them apart from any other's.
    pub fn peer_of(&self, id: u64) -> Option<u64> {
        [id - 1, id + 1]
            .into_iter()
            .find(|it| matches!(self.all.get(it), Some((Object::Socket(_), _))))
    }
}

impl Thread {
    /// The object may have these events anew.
    pub(super) fn announce(&mut self, id: u64, events: i32) {
        self.system.objects.all.entry(id).and_modify(|(_, [readable, writable])| {
            *readable += u64::from(events & READABLE != 0);
            *writable += u64::from(events & WRITABLE != 0);
        });
        self.state.process.fibres.wake_all(|fibre| fibre.watches(id));
    }

    /// A signal of this set has been sent.
    pub(super) fn announce_signal(&mut self, sent: u64) {
        let all = self.system.objects.all.iter();
        let meant =
            all.filter(|(_, (it, _))| matches!(it, Object::Signals { set } if set & sent != 0));
        Vec::from_iter(meant.map(|(id, _)| *id))
            .into_iter()
            .for_each(|id| self.announce(id, READABLE));
    }

    /// Never returns a value: the call is made again once the object has changed.
    pub(super) fn wait_for_object(&mut self, id: u64, flags: i32, fx: &mut Effects) -> Outcome {
        if flags & O_NONBLOCK == 0 {
            self.call_in_hand().watched = vec![id];
            self.wait(Awaited::Objects, Timeout::Never, RESTART, fx)?;
        }
        fail(libc::EAGAIN)
    }

    /// The events that the file has now. Adds the objects that could change them to `watched`.
    pub(super) fn events_of(&self, file: &OpenFile, watched: &mut Vec<u64>) -> i32 {
        let when = |holds, events| if holds { events } else { 0 };
        let id = match &file.node {
            Node::Object(id) => *id,
            _ if !self.behaves_as(Behaviour::V3) => return READABLE | WRITABLE,
            Node::Stdout | Node::Stderr => return WRITABLE,
            // It stands for `/dev/null` as well as for an empty pipe.
            Node::Stdin => return READABLE | libc::EPOLLHUP,
            Node::UnsentStdin => return READABLE,
            node if self.is_piped_input(node) => {
                return when(file.position < self.node_len(node), READABLE) | libc::EPOLLHUP;
            }
            _ => return READABLE | WRITABLE,
        };
        watched.push(id);
        match self.system.objects.get(id) {
            Object::Pipe(pipe) => pipe.events(file),
            Object::Socket(socket) => {
                let mut of = |id, flags| {
                    self.events_of(&OpenFile { node: Node::Object(id), flags, ..*file }, watched)
                };
                let reading = socket.incoming.map_or(libc::EPOLLHUP, |id| of(id, libc::O_RDONLY));
                let writing = socket.outgoing.map_or(libc::EPOLLERR, |id| of(id, libc::O_WRONLY));
                let (has_ended, is_broken) =
                    (reading & libc::EPOLLHUP != 0, writing & libc::EPOLLERR != 0);
                (reading | writing) & (READABLE | WRITABLE)
                    | when(has_ended, READABLE | libc::EPOLLRDHUP)
                    | when(is_broken, WRITABLE)
                    | when(self.system.additions.reset_sockets.contains(&id), libc::EPOLLERR)
                    | when(has_ended && is_broken, libc::EPOLLHUP)
            }
            Object::Counter { count, .. } => {
                when(*count > 0, READABLE) | when(*count < LARGEST_COUNT, WRITABLE)
            }
            Object::Timer { expiries } => when(*expiries > 0, READABLE),
            Object::Signals { set } => when(self.pending_signals() & set != 0, READABLE),
            Object::Epoll(watches) => {
                when(watches.iter().any(|it| self.due_events(it, watched) != 0), READABLE)
            }
        }
    }

    /// `flags` may have `O_CLOEXEC` and `O_NONBLOCK`, by whatever name.
    pub(super) fn open_object(&mut self, object: Object, flags: i32) -> Outcome {
        if flags & !(O_CLOEXEC | O_NONBLOCK) != 0 {
            return fail(libc::EINVAL);
        }
        let number = self.free_descriptor(0)?;
        let node = Node::Object(self.system.objects.add(object));
        self.state.process.descriptors.install(number, node, libc::O_RDWR | flags);
        Ok(number.into())
    }

    pub(super) fn eventfd(&mut self, count: u32, flags: i32) -> Outcome {
        let counter =
            Object::Counter { count: count.into(), is_semaphore: flags & libc::EFD_SEMAPHORE != 0 };
        self.open_object(counter, flags & !libc::EFD_SEMAPHORE)
    }

    pub(super) fn timerfd_create(&mut self, clock: i32, flags: i32) -> Outcome {
        self.check_timer_clock(clock)?;
        let descriptor = self.open_object(Object::Timer { expiries: 0 }, flags)?;
        let key = self.timer_of_descriptor(descriptor)?;
        self.note_timer_clock(key, clock);
        Ok(descriptor)
    }

    pub(super) fn signalfd(
        &mut self,
        descriptor: u64,
        set: u64,
        bytes: u64,
        flags: i32,
    ) -> Outcome {
        check_set_size(bytes)?;
        let object = Object::Signals { set: self.space.words::<1>(set)?[0] & !UNBLOCKABLE };
        if descriptor as i32 == -1 {
            return self.open_object(object, flags);
        }
        match self.open_file(descriptor)?.node.clone() {
            Node::Object(id) if matches!(self.system.objects.get(id), Object::Signals { .. }) => {
                *self.system.objects.get_mut(id) = object;
                self.announce(id, READABLE);
                Ok(descriptor)
            }
            _ => fail(libc::EINVAL),
        }
    }

    pub(super) fn read_object(
        &mut self,
        id: u64,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        // Only as much of a buffer as is filled need be there.
        let most_bytes = match *self.system.objects.get(id) {
            _ if !self.behaves_as(Behaviour::V3) => u64::MAX,
            Object::Pipe(ref pipe) => pipe.unread_bytes(),
            Object::Socket(Socket { incoming: Some(pipe), .. }) => self.pipe(pipe).unread_bytes(),
            _ => u64::MAX,
        };
        limit(buffers.clone(), most_bytes)
            .iter()
            .try_for_each(|&[address, len]| self.space.bytes_mut(address, len).map(drop))?;
        if let Object::Timer { .. } = self.system.objects.get(id) {
            self.update_timer_descriptors(fx)?;
        }
        let taken = match self.system.objects.get_mut(id) {
            Object::Pipe(_) => return self.read_pipe(id, flags, buffers, fx),
            &mut Object::Signals { set } => return self.read_signals(id, set, flags, buffers, fx),
            &mut Object::Socket(socket) => {
                return self.read_socket(id, socket, flags, buffers, fx);
            }
            Object::Epoll(_) => return fail(libc::EINVAL),
            _ if total(&buffers) < 8 => return fail(libc::EINVAL),
            Object::Counter { count: 0, .. } | Object::Timer { expiries: 0 } => {
                return self.wait_for_object(id, flags, fx);
            }
            Object::Counter { count, is_semaphore: true } => {
                *count -= 1;
                1
            }
            Object::Counter { count, .. } | Object::Timer { expiries: count } => mem::take(count),
        };
        self.announce(id, WRITABLE);
        self.scatter(&taken.to_le_bytes(), buffers)
    }

    fn read_signals(
        &mut self,
        id: u64,
        set: u64,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        let most = total(&buffers) as usize / SIGNAL_BYTES;
        let taken = std::iter::from_fn(|| self.take_signal(set)).take(most);
        match Vec::from_iter(taken.flat_map(signalfd_info)) {
            _ if most == 0 => fail(libc::EINVAL),
            bytes if bytes.is_empty() => self.wait_for_object(id, flags, fx),
            bytes => self.scatter(&bytes, buffers),
        }
    }

    pub(super) fn write_object(
        &mut self,
        id: u64,
        flags: i32,
        buffers: Vec<Buffer>,
        fx: &mut Effects,
    ) -> Outcome {
        let added = match (self.system.objects.get(id), &buffers[..]) {
            (Object::Pipe(_), _) => return self.write_pipe(id, flags, buffers, fx),
            (&Object::Socket(Socket { outgoing: Some(id), .. }), _) => {
                return self.write_socket(id, flags, buffers, fx);
            }
            (Object::Socket(_), _) => return self.break_pipe(),
            (_, &[[address, len], ..]) if len >= 8 => self.space.words::<1>(address)?[0],
            _ => return fail(libc::EINVAL),
        };
        match self.system.objects.get_mut(id) {
            Object::Counter { count, .. } if added <= LARGEST_COUNT - *count => *count += added,
            Object::Counter { .. } if added <= LARGEST_COUNT => {
                return self.wait_for_object(id, flags, fx);
            }
            _ => return fail(libc::EINVAL),
        }
        self.announce(id, READABLE);
        Ok(8)
    }

    pub(super) fn count_expiries(&mut self, id: u64, count: u64) {
        if let Object::Timer { expiries } = self.system.objects.get_mut(id) {
            *expiries = expiries.saturating_add(count);
        }
        self.announce(id, READABLE);
    }

    /// The buffers must have room for all the bytes.
    fn scatter(&mut self, bytes: &[u8], buffers: Vec<Buffer>) -> Outcome {
        let mut done = 0;
        for [address, len] in limit(buffers, bytes.len() as u64) {
            self.space.put(address, &bytes[done as usize..][..len as usize])?;
            done += len;
        }
        Ok(done)
    }

    /// It has neither a descriptor nor a name.
    pub(super) fn free_object(&mut self, id: u64) -> Outcome {
        self.system.objects.all.remove(&id);
        self.system.additions.reset_sockets.remove(&id);
        self.delete_timer(Key::Descriptor { object: id })
    }
}

fn signalfd_info(Info { signal, code, fields: [who, value] }: Info) -> [u8; SIGNAL_BYTES] {
    use libc::signalfd_siginfo as Layout;
    use mem::offset_of;
    let mut bytes = [0; SIGNAL_BYTES];
    let (first, second) = match code {
        libc::SI_TIMER => (offset_of!(Layout, ssi_tid), offset_of!(Layout, ssi_overrun)),
        _ => (offset_of!(Layout, ssi_pid), offset_of!(Layout, ssi_uid)),
    };
    for (at, word) in [
        (offset_of!(Layout, ssi_signo), signal as u32),
        (offset_of!(Layout, ssi_code), code as u32),
        (first, who as u32),
        (second, (who >> 32) as u32),
        (offset_of!(Layout, ssi_status), value as u32),
        (offset_of!(Layout, ssi_int), value as u32),
        (offset_of!(Layout, ssi_ptr), value as u32),
        (offset_of!(Layout, ssi_ptr) + 4, (value >> 32) as u32),
    ] {
        bytes[at..][..4].copy_from_slice(&word.to_le_bytes());
    }
    bytes
}
