//! The processes of a thread. Each is a group of [fibres](super::fibres), and they all take turns in one queue.
//!
//! What the running process has of its own is where a lone process keeps it. That of each other process is in
//! its [`Context`]. A process's number is that of its first fibre.

use super::signals::{Info, Signals};
use super::{USER_ID, fail, files::Numbers, tree};
use crate::thread::{Outcome, Stop, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::mem::{replace, swap};
use tidewater_model::Behaviour;

/// Each process but the first is charged this until it has been waited for, for its part of the record.
pub(super) const OVERHEAD_BYTES: u64 = 64 << 10;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Processes {
    pub running: Member,
    pub others: BTreeMap<u32, Member>,
    /// The first process has ended, and the thread ends once no other can run.
    pub are_leftovers: bool,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Member {
    pub number: u32,
    /// `None` for the first process and for orphans.
    pub parent: Option<u32>,
    pub group: u32,
    /// `None` for the one that the thread was born in.
    pub session: Option<u32>,
    pub address_space: u64,
    /// What its parent is sent when it ends, or 0.
    pub exit_signal: i32,
    pub has_executed: bool,
    /// The signals that all its fibres blocked when they were sent.
    pub pending: Vec<Info>,
    pub life: Life,
    /// A status that its parent has yet to wait for.
    pub news: Option<i32>,
    /// That of the children that it has waited for. Before `Behaviour::V3`, it may not have been through the log.
    pub children_cpu_ns: u64,
    pub settings: Settings,
    pub context: Context,
}

#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(super) enum Life {
    #[default]
    Living,
    Stopped,
    /// It ends, of this signal, as soon as one of its fibres has the turn.
    Killed(i32),
    Ended,
}

/// What a process may set and read back, and its children inherit.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct Settings {
    /// Soft and hard, by resource.
    pub limits: BTreeMap<u32, [u64; 2]>,
    pub niceness: i32,
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Context {
    pub descriptors: Numbers,
    folder: String,
    umask: Option<u16>,
    signals: Signals,
    pub executable: Option<String>,
    pub cpu_ns: u64,
}

impl Processes {
    pub fn all(&self) -> impl Iterator<Item = &Member> {
        self.others.values().chain([&self.running])
    }

    pub fn get(&self, number: u32) -> Option<&Member> {
        if number == self.running.number { Some(&self.running) } else { self.others.get(&number) }
    }

    pub fn get_mut(&mut self, number: u32) -> &mut Member {
        match self.others.get_mut(&number) {
            Some(other) => other,
            None => {
                assert_eq!(number, self.running.number, "there is no such process");
                &mut self.running
            }
        }
    }

    pub fn is_used_by_another(&self, address_space: u64) -> bool {
        self.others.values().any(|it| it.address_space == address_space && it.life != Life::Ended)
    }

    pub fn follow_rename(&mut self, from: &str, to: &str) {
        for Member { context, .. } in self.others.values_mut() {
            if let Some(path) = tree::renamed(&context.folder, from, to) {
                context.folder = path;
            }
        }
    }
}

impl Thread {
    /// One of its fibres has been given the turn.
    pub(super) fn enter_process(&mut self, number: u32) {
        if let Some(entered) = self.system.processes.others.remove(&number) {
            self.replace_process(entered);
            self.enter_address_space(self.system.processes.running.address_space);
        }
    }

    pub(super) fn replace_process(&mut self, mut entered: Member) {
        let (process, theirs) = (&mut self.state.process, &mut entered.context);
        process.descriptors.swap_numbers(&mut theirs.descriptors);
        swap(&mut process.tree.current_folder, &mut theirs.folder);
        swap(&mut self.modes.umask, &mut theirs.umask);
        swap(&mut process.signals, &mut theirs.signals);
        swap(&mut self.executable, &mut theirs.executable);
        swap(&mut process.clocks.cpu_ns, &mut theirs.cpu_ns);
        let processes = &mut self.system.processes;
        swap(&mut processes.running.context, theirs);
        let left = replace(&mut processes.running, entered);
        if left.life != Life::Ended || left.parent.is_some() {
            processes.others.insert(left.number, left);
        }
    }

    /// What a child of the running process begins with.
    pub(super) fn inherited_context(&self) -> Context {
        let process = &self.state.process;
        Context {
            descriptors: process.descriptors.copy_numbers(),
            folder: process.tree.current_folder.clone(),
            umask: self.modes.umask,
            signals: process.signals.clone(),
            executable: self.executable.clone(),
            cpu_ns: 0,
        }
    }

    pub(super) fn signals_of(&self, process: u32) -> &Signals {
        let other = self.system.processes.others.get(&process);
        other.map_or(&self.state.process.signals, |other| &other.context.signals)
    }

    /// The id of a process, a group or a fibre.
    pub(super) fn id_of(&self, number: u32) -> u64 {
        self.pid() + u64::from(number)
    }

    pub(super) fn number_of(&self, id: u64) -> u32 {
        (id as u32).wrapping_sub(self.pid() as u32)
    }

    /// How a `siginfo_t` names a process.
    pub(super) fn id_and_user(&self, number: u32) -> u64 {
        self.id_of(number) | USER_ID << 32
    }

    /// The process with this id. 0 is the running one.
    pub(super) fn find_process(&self, id: u64) -> Outcome<&Member> {
        let processes = &self.system.processes;
        let found = if id as u32 == 0 {
            Some(&processes.running)
        } else {
            processes.get(self.number_of(id))
        };
        found.ok_or(Stop::Errno(libc::ESRCH))
    }

    pub(super) fn getpid(&self) -> u64 {
        self.id_of(self.system.processes.running.number)
    }

    pub(super) fn getppid(&self) -> u64 {
        self.parent_id_of(&self.system.processes.running)
    }

    pub(super) fn parent_id_of(&self, process: &Member) -> u64 {
        let launcher = self.launcher_id().filter(|_| process.number == 0);
        process.parent.map(|parent| self.id_of(parent)).or(launcher).unwrap_or(1)
    }

    /// The first process's parent, which it can see is alive and nothing more. Watchdogs take a child of 1 for an orphan.
    pub(super) fn launcher_id(&self) -> Option<u64> {
        self.behaves_as(Behaviour::V3).then(|| self.pid() - 1)
    }

    pub(super) fn getpgid(&self, id: u64) -> Outcome {
        Ok(self.id_of(self.find_process(id)?.group))
    }

    pub(super) fn getsid(&self, id: u64) -> Outcome {
        Ok(self.find_process(id)?.session.map_or(1, |leader| self.id_of(leader)))
    }

    pub(super) fn setpgid(&mut self, id: u64, group: i32) -> Outcome {
        if group < 0 {
            return fail(libc::EINVAL);
        }
        let (processes, target) = (&self.system.processes, self.find_process(id)?);
        let (me, number) = (&processes.running, target.number);
        let group = if group == 0 { number } else { self.number_of(group as u64) };
        let is_at_hand = processes.all().any(|it| (it.group, it.session) == (group, me.session));
        if number != me.number && target.parent != Some(me.number) {
            return fail(libc::ESRCH);
        } else if number != me.number && target.has_executed {
            return fail(libc::EACCES);
        } else if target.session != me.session
            || target.session == Some(number)
            || group != number && !is_at_hand
        {
            return fail(libc::EPERM);
        }
        self.system.processes.get_mut(number).group = group;
        Ok(0)
    }

    pub(super) fn setsid(&mut self) -> Outcome {
        let processes = &mut self.system.processes;
        let number = processes.running.number;
        if processes.all().any(|it| it.group == number) {
            return fail(libc::EPERM);
        }
        (processes.running.group, processes.running.session) = (number, Some(number));
        Ok(self.getpid())
    }
}
