//! The files that describe the machine, its user and its processes. Each is made as it is opened.

use super::prctl::MOST_NAME_BYTES;
use super::processes::{Life, Member};
use super::{USER_ID, tree::Node};
use crate::space::Access;
use crate::thread::{Outcome, Thread, start::Start};
use serde::{Deserialize, Serialize};
use tidewater_model::{Behaviour, PAGE_BYTES};
use tidewater_protocol::thread_io::Effects;

/// In `/proc/PID/stat`, before the count of OS threads and after it.
const UNKNOWN_FIELDS: [usize; 2] = [13, 32];
/// It is in the record, for each process.
const MOST_COMMAND_BYTES: usize = 4096;
const MOUNTS: &str = "tmpfs / tmpfs rw 0 0\n";
const USER_NAME: &str = "tidewater";

/// What a process last executed.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Command {
    name: String,
    line: String,
    /// The ELF file, which for a script is its interpreter.
    pub program: Node,
}

impl Command {
    pub fn new(path: &str, args: &[Vec<u8>], program: Node) -> Self {
        let name = path.rsplit_once('/').map_or(path, |(_, name)| name);
        Self { name: name.into(), line: command_line(args), program }
    }
}

/// The text of `/proc/PID/cmdline`.
fn command_line(args: &[Vec<u8>]) -> String {
    let bytes = args.iter().flat_map(|it| it.iter().copied().chain([0]));
    String::from_utf8_lossy(&Vec::from_iter(bytes.take(MOST_COMMAND_BYTES))).into()
}

impl Thread {
    pub(super) fn is_descriptor_folder(&self, path: &str) -> bool {
        matches!(path, "/proc/self/fd" | "/dev/fd")
    }

    pub(super) fn proc_text(&self, path: &str) -> Option<String> {
        if self.behaves_as(Behaviour::V3)
            && let Some(text) = self.text_since_v3(path)
        {
            return Some(text);
        }
        Some(match path.strip_prefix("/proc/")? {
            "cpuinfo" => {
                "processor\t: 0\nphysical id\t: 0\ncore id\t\t: 0\ncpu cores\t: 1\n\n".into()
            }
            "meminfo" => {
                let [total, free] = <[u64; 2]>::from(self.memory_bytes()).map(|bytes| bytes >> 10);
                let known = [("MemTotal", total), ("MemFree", free), ("MemAvailable", free)];
                let unused = ["Buffers", "Cached", "SwapTotal", "SwapFree"].map(|name| (name, 0));
                known
                    .iter()
                    .chain(&unused)
                    .map(|(name, size)| format!("{name}: {size} kB\n"))
                    .collect()
            }
            "sys/kernel/pid_max" => format!("{}\n", 1 << 30),
            "sys/fs/pipe-max-size" => format!("{}\n", super::pipes::MOST_CAPACITY_BYTES),
            "self/maps" if self.shows_memory() => self.describe_memory(),
            other => {
                let (id, name) = other.split_once('/')?;
                let process = self.process_named(id)?;
                self.describe_process(process, process.number, name)?
            }
        })
    }

    /// Times are shown as 0, since they would differ in a replay.
    fn text_since_v3(&self, path: &str) -> Option<String> {
        Some(match path {
            "/etc/passwd" => format!("{USER_NAME}:x:{USER_ID}:{USER_ID}::/tmp:/bin/sh\n"),
            "/etc/group" => format!("{USER_NAME}:x:{USER_ID}:\n"),
            "/proc/mounts" => MOUNTS.into(),
            "/proc/stat" => format!("cpu {0}\ncpu0{0}\nbtime 0\n", " 0".repeat(10)),
            _ => {
                let (id, rest) = path.strip_prefix("/proc/")?.split_once("/task/")?;
                let (fibre, name) = rest.split_once('/')?;
                let process = self.process_with_fibre(id, fibre)?;
                self.describe_process(process, self.number_of(fibre.parse().ok()?), name)?
            }
        })
    }

    pub(super) fn executable_of<'a>(&'a self, process: &'a Member) -> &'a Option<String> {
        let is_running = process.number == self.system.processes.running.number;
        if is_running { &self.executable } else { &process.context.executable }
    }

    pub(super) fn name_of<'a>(&'a self, process: &'a Member, fibre: u32) -> &'a [u8] {
        let additions = &self.system.additions;
        let command = additions.commands.get(&process.number).map(|it| &it.name);
        let path = command.or(self.executable_of(process).as_ref());
        let path = path.unwrap_or(&self.program.job.spec.name);
        let name = path.rsplit_once('/').map_or(&path[..], |(_, name)| name);
        match additions.options.names.get(&fibre) {
            Some(set) => set,
            None if !self.behaves_as(Behaviour::V3) => name.as_bytes(),
            None => &name.as_bytes()[..name.floor_char_boundary(MOST_NAME_BYTES)],
        }
    }

    /// Rust reads `self/maps` as it starts, and does without. A static program is spared the time.
    fn shows_memory(&self) -> bool {
        self.executable.is_some()
            || self.behaves_as(Behaviour::V3) && !self.system.additions.is_rust_starting
    }

    /// glibc finds the first OS thread's stack by this. No file is named.
    fn describe_memory(&self) -> String {
        let stack = self.stack();
        let others =
            self.space.layout().own_regions(0..stack.start).chain([(stack.clone(), Access::PLAIN)]);
        let all = others.chain(self.space.layout().own_regions(stack.end..u64::MAX));
        // The room below the stack would be taken for its limit.
        let shown = all.filter(|(range, _)| range.end != stack.start);
        let lines = shown.map(|(range, access)| {
            let letters = [(libc::PROT_READ, 'r'), (libc::PROT_WRITE, 'w'), (libc::PROT_EXEC, 'x')];
            let letters = letters
                .map(|(bit, letter)| if access.protection & bit == 0 { '-' } else { letter });
            let name = if range == stack { "[stack]" } else { "" };
            format!(
                "{:x}-{:x} {}p 00000000 00:00 0 {name}\n",
                range.start,
                range.end,
                String::from_iter(letters)
            )
        });
        lines.collect()
    }

    fn describe_process(&self, process: &Member, fibre: u32, file: &str) -> Option<String> {
        let fibres =
            || self.state.process.fibres.all().filter(|it| it.task.process == process.number);
        let state = match process.life {
            Life::Ended => 'Z',
            Life::Stopped => 'T',
            _ if fibres().any(|it| it.number == fibre && it.wait.is_some()) => 'S',
            _ => 'R',
        };
        let (id, group, count) = (self.id_of(fibre), self.id_of(process.group), fibres().count());
        let (parent, session) =
            (self.parent_id_of(process), process.session.map_or(1, |it| self.id_of(it)));
        let (is_v3, command) =
            (self.behaves_as(Behaviour::V3), self.system.additions.commands.get(&process.number));
        let name = String::from_utf8_lossy(self.name_of(process, fibre));
        let bytes = self.bytes_of(process);
        let memory = if is_v3 {
            format!("Tgid:\t{id}\nVmSize:\t{0} kB\nVmRSS:\t{0} kB\n", bytes >> 10)
        } else {
            String::new()
        };
        let ([before, after], users) =
            (UNKNOWN_FIELDS.map(|it| " 0".repeat(it)), format!("\t{USER_ID}").repeat(4));
        match file {
            "stat" => Some(format!(
                "{id} ({name}) {state} {parent} {group} {session}{before} {count}{after}\n"
            )),
            "status" => Some(format!(
                "Name:\t{name}\nState:\t{state}\nPid:\t{id}\nPPid:\t{parent}\nUid:{users}\nGid:{users}\n\
                 Threads:\t{count}\n{memory}"
            )),
            _ if !is_v3 => None,
            "statm" => Some(format!("{0} {0} 0 0 0 {0} 0\n", bytes / PAGE_BYTES)),
            "comm" => Some(format!("{name}\n")),
            "cmdline" if process.life == Life::Ended => Some(String::new()),
            "cmdline" => Some(command.map_or_else(
                || command_line(&Start::of_job(&self.program.job, self.io.me()).args),
                |it| it.line.clone(),
            )),
            "mounts" => Some(MOUNTS.into()),
            _ => None,
        }
    }

    /// A file with no name, which must be opened at once.
    pub(super) fn copy_proc_file(&mut self, path: &str, fx: &mut Effects) -> Outcome<Node> {
        let text = self.proc_text(path).expect("it was found");
        let len = text.len();
        let block = self.new_block((len as u64).next_multiple_of(PAGE_BYTES), fx)?;
        self.space.block_mut(&block)[..len].copy_from_slice(text.as_bytes());
        let file = self.state.process.tree.create_nameless();
        (self.contents(file).blocks, self.contents(file).len) = (vec![block], len as u64);
        self.set_mode(Node::Written(file), 0o444, 0o444);
        Ok(Node::Written(file))
    }
}
