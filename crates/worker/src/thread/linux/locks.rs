//! Locks on files, which keep a thread's own fibres and processes apart.

use super::fibres::Awaited;
use super::waiting::{RESTART, Timeout};
use super::{fail, tree::Node};
use crate::thread::{Outcome, Stop, Thread};
use libc::{F_OFD_GETLK, F_OFD_SETLK, F_OFD_SETLKW, F_RDLCK, F_UNLCK, F_WRLCK};
use serde::{Deserialize, Serialize};
use std::ops::Range;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

/// They are in the record.
const MOST_RANGE_LOCKS: usize = 4096;
/// Where a lock ends that reaches to the end of its file, however that grows.
const ENDLESS: u64 = 1 << 63;

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct RangeLock {
    node: Node,
    owner: Owner,
    range: Range<u64>,
    kind: i32,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) enum Owner {
    Process(u32),
    /// By its key.
    OpenFile(u64),
}

impl RangeLock {
    fn excludes(&self, other: &Self) -> bool {
        self.node == other.node
            && self.owner != other.owner
            && [self.kind, other.kind].contains(&F_WRLCK)
            && self.range.start < other.range.end
            && other.range.start < self.range.end
    }
}

/// Replaces whatever its owner had there, and joins it to neighbours of its kind.
fn set_lock(locks: &mut Vec<RangeLock>, mut new: RangeLock) {
    let Range { start, end } = new.range;
    let touches = |it: &mut RangeLock| {
        (&it.node, it.owner) == (&new.node, new.owner)
            && it.range.start <= end
            && start <= it.range.end
    };
    for old in Vec::from_iter(locks.extract_if(.., touches)) {
        if old.kind == new.kind {
            new.range = new.range.start.min(old.range.start)..new.range.end.max(old.range.end);
        } else {
            let rests = [old.range.start..start, end..old.range.end]
                .into_iter()
                .filter(|it| !it.is_empty());
            locks.extend(rests.map(|range| RangeLock { range, ..old.clone() }));
        }
    }
    locks.extend(Some(new).filter(|it| it.kind != F_UNLCK));
}

impl RangeLock {
    pub fn replace(&mut self, old: &Node, new: &Node) {
        if self.node == *old {
            self.node = new.clone();
        }
    }
}

impl Thread {
    /// The lock belongs to the open file.
    pub(super) fn flock(&mut self, descriptor: u64, operation: i32, fx: &mut Effects) -> Outcome {
        let wanted = match operation & !libc::LOCK_NB {
            lock @ (libc::LOCK_SH | libc::LOCK_EX) => Some(lock),
            libc::LOCK_UN => None,
            _ => return fail(libc::EINVAL),
        };
        let file = self.usable_file(descriptor)?;
        if file.lock == wanted {
            return Ok(0);
        }
        // As on Linux, a lock that changes its kind is given up first.
        let node = file.node.clone();
        if file.lock.take().is_some() {
            self.state.process.fibres.wake_for_file_lock();
        }
        let open = self.state.process.descriptors.files();
        let mut held = open.filter(|other| other.node == node).filter_map(|other| other.lock);
        if !wanted
            .is_some_and(move |ours| held.any(|theirs| [ours, theirs].contains(&libc::LOCK_EX)))
        {
            self.open_file(descriptor)?.lock = wanted;
            Ok(0)
        } else if operation & libc::LOCK_NB != 0 {
            fail(libc::EWOULDBLOCK)
        } else if self.behaves_as(Behaviour::V2) {
            self.wait(Awaited::FileLock, Timeout::Never, RESTART, fx).and(Ok(0))
        } else {
            self.wait_as_fibre(Awaited::FileLock, None, false, fx)
        }
    }

    /// The commands of `fcntl` that take a `struct flock`, which is at `address`.
    pub(super) fn lock_range(
        &mut self,
        descriptor: u64,
        command: i32,
        address: u64,
        fx: &mut Effects,
    ) -> Outcome {
        let wanted = self.read_range_lock(descriptor, command, address)?;
        let access = self.open_file(descriptor)?.flags & libc::O_ACCMODE;
        let rivals =
            self.system.locks.iter().filter(|it| wanted.kind != F_UNLCK && it.excludes(&wanted));
        let rival = rivals.min_by_key(|it| it.range.start).cloned();
        match (command, rival) {
            (libc::F_GETLK | F_OFD_GETLK, _) if wanted.kind == F_UNLCK => {
                return fail(libc::EINVAL);
            }
            (libc::F_GETLK | F_OFD_GETLK, None) => {
                self.space.put(address, &(F_UNLCK as i16).to_le_bytes())?
            }
            (libc::F_GETLK | F_OFD_GETLK, Some(RangeLock { owner, range, kind, .. })) => {
                let len = if range.end == ENDLESS { 0 } else { range.end - range.start };
                let id = if let Owner::Process(number) = owner {
                    self.id_of(number)
                } else {
                    u32::MAX.into()
                };
                self.space.put_words(address, &[kind as u64, range.start, len, id])?;
            }
            _ if matches!(
                (wanted.kind, access),
                (F_RDLCK, libc::O_WRONLY) | (F_WRLCK, libc::O_RDONLY)
            ) =>
            {
                return fail(libc::EBADF);
            }
            (libc::F_SETLK | F_OFD_SETLK, Some(_)) => return fail(libc::EAGAIN),
            (_, Some(rival)) => {
                if let (Owner::Process(me), Owner::Process(holder)) = (wanted.owner, rival.owner) {
                    if self.waits_for_lock_of(holder, me) {
                        return fail(libc::EDEADLK);
                    }
                    self.call_in_hand().progress = Some(holder.into());
                }
                self.wait(Awaited::FileLock, Timeout::Never, RESTART, fx)?;
            }
            (libc::F_SETLKW, None) if self.state.process.descriptors.is_closed(descriptor) => {
                return fail(libc::EBADF);
            }
            (_, None) => {
                let mut locks = self.system.locks.clone();
                set_lock(&mut locks, wanted);
                if locks.len() > MOST_RANGE_LOCKS {
                    return self.too_many(MOST_RANGE_LOCKS, "locked ranges", libc::ENOLCK);
                }
                self.system.locks = locks;
                self.state.process.fibres.wake_for_file_lock();
            }
        }
        Ok(0)
    }

    /// Whether one process waits for another's lock, itself or through others. The progress of a call that
    /// waits is the process that it waits for.
    fn waits_for_lock_of(&self, waiter: u32, holder: u32) -> bool {
        let waiting = || self.state.process.fibres.all().filter(|it| it.awaits(Awaited::FileLock));
        let awaited = |process: &u32| {
            let fibre = waiting().find(|it| it.task.process == *process)?;
            Some(fibre.task.call.as_ref()?.progress? as u32)
        };
        std::iter::successors(awaited(&waiter), awaited)
            .take(waiting().count())
            .any(|it| it == holder)
    }

    fn read_range_lock(
        &mut self,
        descriptor: u64,
        command: i32,
        address: u64,
    ) -> Outcome<RangeLock> {
        let file = self.usable_file(descriptor)?.clone();
        let [head, start, len, id] = self.space.words(address)?;
        let owner = match command {
            F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW if id as u32 != 0 => {
                return fail(libc::EINVAL);
            }
            F_OFD_GETLK | F_OFD_SETLK | F_OFD_SETLKW => {
                Owner::OpenFile(self.state.process.descriptors.key(descriptor)?)
            }
            _ => Owner::Process(self.system.processes.running.number),
        };
        let (kind, origin) = match (i32::from(head as i16), i32::from((head >> 16) as i16)) {
            (kind @ F_RDLCK..=F_UNLCK, libc::SEEK_SET) => (kind, 0),
            (kind @ F_RDLCK..=F_UNLCK, libc::SEEK_CUR) => (kind, file.position),
            (kind @ F_RDLCK..=F_UNLCK, libc::SEEK_END) => (kind, self.node_len(&file.node)),
            _ => return fail(libc::EINVAL),
        };
        let moved = |from: u64, by: u64| {
            from.checked_add_signed(by as i64).ok_or(Stop::Errno(libc::EINVAL))
        };
        let start = moved(origin, start)?;
        let end = if len == 0 { ENDLESS } else { moved(start, len)? };
        if start >= ENDLESS || end > ENDLESS {
            return fail(libc::EOVERFLOW);
        }
        Ok(RangeLock { node: file.node, owner, range: start.min(end)..start.max(end), kind })
    }

    pub(super) fn release_locks(&mut self, node: &Node, owner: Owner) {
        if self.system.locks.extract_if(.., |it| (&it.node, it.owner) == (node, owner)).count() > 0
        {
            self.state.process.fibres.wake_for_file_lock();
        }
    }
}
