//! Which program each of a thread's processes runs, so that a spawned child begins as the one that spawned it.
//!
//! In a job with an image, a parent's first message to a child is the spawner's [`Launch`], and the child's worker
//! takes it before it executes anything. A job with no image has only one program that a child can begin as.

use super::tree::{Node, PROGRAM_PATH};
use crate::thread::{Outcome, Stop, Thread, ready, start::Start};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_abi::port;
use tidewater_model::{Behaviour, ThreadId, stored};
use tidewater_protocol::thread_io::Effects;

#[derive(Clone, Default, Serialize, Deserialize)]
pub struct Launches {
    /// By process. One that runs the job's own command has none.
    running: BTreeMap<u32, Launch>,
    /// How often the thread's processes have executed a program.
    count: u64,
    /// The child that the call in hand has been granted, and has yet to tell.
    untold_child: Option<ThreadId>,
    is_told: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Launch {
    /// 0 for the program that its thread was born as.
    number: u64,
    /// Of an ELF file, with no link in it.
    path: String,
    /// The thread wrote that file, so no other has it.
    is_written: bool,
    args: Vec<Vec<u8>>,
    env: Vec<Vec<u8>>,
    folder: String,
}

impl Launches {
    pub(super) fn on_fork(&mut self, parent: u32, child: u32) {
        self.running.extend(self.running.get(&parent).cloned().map(|launch| (child, launch)));
    }

    pub(super) fn on_end(&mut self, process: u32) {
        self.running.remove(&process);
    }
}

impl Thread {
    fn launch(&self) -> Option<&Launch> {
        self.launches.running.get(&self.system.processes.running.number)
    }

    pub(in crate::thread) fn program_number(&self) -> u64 {
        self.launch().map_or(0, |launch| launch.number)
    }

    /// The running process has called `execve`, and this is what came of it.
    pub(super) fn note_launch(&mut self, Start { args, env, .. }: Start) {
        let Some(path) = self.executable.clone().filter(|_| self.behaves_as(Behaviour::V3)) else {
            return;
        };
        self.launches.count += 1;
        let is_written = matches!(self.follow(&path), Ok(Node::Written(_)));
        let folder = self.state.process.tree.current_folder.clone();
        let launch = Launch { number: self.launches.count, path, is_written, args, env, folder };
        self.launches.running.insert(self.system.processes.running.number, launch);
    }

    fn are_children_told(&self) -> bool {
        self.behaves_as(Behaviour::V3) && self.program.files.inputs.image.is_some()
    }

    /// `None` if it is refused.
    pub(in crate::thread) fn spawn(&mut self, fx: &mut Effects) -> Outcome<Option<ThreadId>> {
        if let Some(why) = self.why_no_child_can_begin() {
            self.io.refuse_spawn(why);
            return Ok(None);
        }
        if self.launches.untold_child.is_none() {
            self.launches.untold_child = ready(self.io.try_spawn(fx))?;
        }
        if let Some(child) = self.launches.untold_child.filter(|_| self.are_children_told()) {
            let message = self.launch().map(stored::encode).unwrap_or_default();
            ready(self.io.try_send(child, port::START, &message, fx))?
                .expect("the child exists, and arguments are far shorter than the longest message");
        }
        Ok(self.launches.untold_child.take())
    }

    fn why_no_child_can_begin(&self) -> Option<String> {
        let Launch { path, is_written, .. } = self.launch()?;
        if *is_written {
            return Some(format!(
                "a child could not run {path}, since this thread wrote that file and no other has \
                 it; build the program first, and give it to the job with --input"
            ));
        }
        let is_jobs_own = path == PROGRAM_PATH || path == self.lone_program_path();
        (!self.are_children_told() && !is_jobs_own).then(|| {
            format!(
                "a child could not run {path}, since the job is one static program; run that file \
                 as the job's program, or from a script"
            )
        })
    }

    /// What a newborn thread executes, if that is not the job's command.
    pub(super) fn inherited_command(
        &mut self,
        fx: &mut Effects,
    ) -> Outcome<Option<(String, Start)>> {
        let is_due = self.are_children_told() && !self.launches.is_told;
        if let Some(parent) = self.io.parent().filter(|_| is_due)
            && let Ok(envelope) = ready(self.io.try_receive(Some(parent), port::START, None, fx))?
        {
            let mut message = vec![0; envelope.len];
            self.io.take(parent, port::START, &mut message, fx);
            self.launches.is_told = true;
            if let Ok(mut launch) = stored::decode::<Launch>(&message) {
                launch.env.retain(|variable| !variable.starts_with(b"TIDEWATER_RANK="));
                self.launches.running.insert(0, Launch { number: 0, ..launch });
            }
        }
        let Some(Launch { path, args, env, folder, .. }) = self.launch().cloned() else {
            return Ok(None);
        };
        // A folder that its parent made is not there.
        if self.view().is_some()
            && let Err(stop @ (Stop::Blocked | Stop::Exit(_))) = self.real_path("/", &folder, true)
        {
            return Err(stop);
        }
        if let Ok(Node::Folder(folder)) = self.follow(&folder) {
            self.state.process.tree.current_folder = folder;
        }
        Ok(Some((path, Start { args, env, path: None, has_vdso: true })))
    }
}
