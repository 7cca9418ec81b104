//! The files that describe the machine, its user and its processes. Each is made as it is opened or rewound.

use super::prctl::MOST_NAME_BYTES;
use super::processes::{Life, Member};
use super::system_time::Whose;
use super::{TICKS_PER_SECOND, USER_ID, timers::SECOND_NS, tree::Node};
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

/// The text of `/proc/PID/smaps_rollup`. What a process is charged for is its own.
fn sum_of_mappings(bytes: u64) -> String {
    let whole =
        ["Rss", "Pss", "Private_Dirty", "Referenced", "Anonymous"].map(|it| (it, bytes >> 10));
    let none = ["Shared_Clean", "Shared_Dirty", "Private_Clean", "Swap"].map(|it| (it, 0));
    let lines = whole.iter().chain(&none).map(|(name, size)| format!("{name}: {size} kB\n"));
    format!("00000000-7ffffffff000 ---p 00000000 00:00 0 [rollup]\n{}", String::from_iter(lines))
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
            "cpuinfo" => self.cpuinfo(),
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
            _ => {
                let (process, whose, name) = self.subject_of(path)?;
                self.describe_process(process, whose, name)?
            }
        })
    }

    /// The process or the fibre in whose folder the path lies, and the file's name there.
    fn subject_of<'a>(&self, path: &'a str) -> Option<(&Member, Whose, &'a str)> {
        let (id, rest) = path.strip_prefix("/proc/")?.split_once('/')?;
        match rest.strip_prefix("task/").filter(|_| self.behaves_as(Behaviour::V3)) {
            Some(rest) => {
                let (fibre, name) = rest.split_once('/')?;
                let process = self.process_with_fibre(id, fibre)?;
                Some((process, Whose::Fibre(self.number_of(fibre.parse().ok()?)), name))
            }
            None => self.process_named(id).map(|it| (it, Whose::Process(it.number), rest)),
        }
    }

    fn text_since_v3(&self, path: &str) -> Option<String> {
        Some(match path {
            _ if let Some(text) = self.own_setting(path) => text,
            "/etc/passwd" => format!("{USER_NAME}:x:{USER_ID}:{USER_ID}::/tmp:/bin/sh\n"),
            "/etc/group" => format!("{USER_NAME}:x:{USER_ID}:\n"),
            "/proc/mounts" => MOUNTS.into(),
            "/proc/stat" => self.cpu_statistics(),
            _ => self.sys_text(path)?,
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

    /// The fields of `stat` that [`UNKNOWN_FIELDS`] counts, with times and sizes in their places.
    fn measures_of(&self, process: &Member, whose: Whose) -> [String; 2] {
        if !self.behaves_as(Behaviour::V4) {
            return UNKNOWN_FIELDS.map(|it| " 0".repeat(it));
        }
        let own = self.shown_cpu_time(whose);
        let children = self.divide_time_of_children(process.number, process.children_cpu_ns);
        let all_ns = [own.user_ns, own.system_ns, children.user_ns, children.system_ns];
        let ticks = all_ns.map(|ns| (ns / (SECOND_NS / TICKS_PER_SECOND)).to_string()).join(" ");
        let (niceness, bytes) = (process.settings.niceness, self.bytes_of(process));
        [
            format!("{} {ticks} {} {niceness}", " 0".repeat(7), 20 + niceness),
            format!(" 0 0 {bytes} {}{}", bytes / PAGE_BYTES, " 0".repeat(UNKNOWN_FIELDS[1] - 4)),
        ]
    }

    fn describe_process(&self, process: &Member, whose: Whose, file: &str) -> Option<String> {
        let (Whose::Process(fibre) | Whose::Fibre(fibre)) = whose;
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
        let is_v4 = self.behaves_as(Behaviour::V4);
        let mut memory = if is_v3 {
            format!("Tgid:\t{id}\nVmSize:\t{0} kB\nVmRSS:\t{0} kB\n", bytes >> 10)
                + &self.allowed_cpus()
        } else {
            String::new()
        };
        if is_v4 {
            memory += &format!("VmPeak:\t{0} kB\nVmHWM:\t{0} kB\n", self.peak_of(process) >> 10);
        }
        let ([before, after], users) =
            (self.measures_of(process, whose), format!("\t{USER_ID}").repeat(4));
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
                || command_line(&Start::of_job(self.program, self.io.me()).args),
                |it| it.line.clone(),
            )),
            "mounts" => Some(MOUNTS.into()),
            _ if !is_v4 => None,
            "io" => Some(self.system.v4.transfer_counts.with_children(process.number).describe()),
            "smaps_rollup" => Some(sum_of_mappings(bytes)),
            _ => None,
        }
    }

    /// A file with no name, which must be opened at once.
    pub(super) fn copy_proc_file(&mut self, path: &str, fx: &mut Effects) -> Outcome<Node> {
        if let Some((_, whose, "stat")) = self.subject_of(path)
            && self.behaves_as(Behaviour::V4)
        {
            self.log_cpu_time(whose, fx)?;
        }
        let text = self.proc_text(path).expect("it was found");
        let len = text.len();
        let block = self.new_block((len as u64).next_multiple_of(PAGE_BYTES), fx)?;
        self.space.block_mut(&block)[..len].copy_from_slice(text.as_bytes());
        let file = self.state.process.tree.create_nameless();
        (self.contents(file).blocks, self.contents(file).len) = (vec![block], len as u64);
        self.set_mode(Node::Written(file), 0o444, 0o444);
        if self.behaves_as(Behaviour::V4) {
            self.system.v4.proc_copies.insert(file, path.into());
        }
        Ok(Node::Written(file))
    }

    /// Monitors keep a file open, and rewind it for each look.
    pub(super) fn renew_proc_file(&mut self, old: &Node, fx: &mut Effects) -> Outcome<()> {
        let Node::Written(file) = old else { return Ok(()) };
        let path = self.system.v4.proc_copies.get(file).cloned();
        let Some(path) = path.filter(|path| self.proc_text(path).is_some()) else { return Ok(()) };
        let new = self.copy_proc_file(&path, fx)?;
        self.state.process.descriptors.replace(old, &new);
        self.free_if_unreachable(old, fx)
    }
}
