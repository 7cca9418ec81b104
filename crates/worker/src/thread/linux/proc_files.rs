//! The few files of `/proc` that programs size themselves by. Each is made as it is opened.

use super::processes::{Life, Member};
use super::{USER_ID, tree::Node};
use crate::space::Access;
use crate::thread::{Outcome, Thread};
use tidewater_model::PAGE_BYTES;
use tidewater_protocol::thread_io::Effects;

/// In `/proc/PID/stat`, before the count of OS threads and after it.
const UNKNOWN_FIELDS: [usize; 2] = [13, 32];

impl Thread {
    pub(super) fn is_descriptor_folder(&self, path: &str) -> bool {
        matches!(path, "/proc/self/fd" | "/dev/fd")
    }

    pub(super) fn proc_text(&self, path: &str) -> Option<String> {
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
            // Rust reads this as it starts, if it can. A static program is spared the time.
            "self/maps" if self.executable.is_some() => self.describe_memory(),
            other => {
                let (id, name) = other.split_once('/')?;
                let process =
                    self.find_process(if id == "self" { 0 } else { id.parse().ok()? }).ok()?;
                self.describe_process(process, name)?
            }
        })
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

    fn describe_process(&self, process: &Member, file: &str) -> Option<String> {
        let fibres =
            || self.state.process.fibres.all().filter(|it| it.task.process == process.number);
        let state = match process.life {
            Life::Ended => 'Z',
            Life::Stopped => 'T',
            _ if fibres().any(|it| it.number == process.number && it.wait.is_some()) => 'S',
            _ => 'R',
        };
        let (id, group, count) =
            (self.id_of(process.number), self.id_of(process.group), fibres().count());
        let [parent, session] =
            [process.parent, process.session].map(|it| it.map_or(1, |it| self.id_of(it)));
        let is_running = process.number == self.system.processes.running.number;
        let path = if is_running { &self.executable } else { &process.context.executable };
        let name = path.as_ref().unwrap_or(&self.program.job.spec.name).rsplit('/').next()?;
        let ([before, after], users) =
            (UNKNOWN_FIELDS.map(|it| " 0".repeat(it)), format!("\t{USER_ID}").repeat(4));
        match file {
            "stat" => Some(format!(
                "{id} ({name}) {state} {parent} {group} {session}{before} {count}{after}\n"
            )),
            "status" => Some(format!(
                "Name:\t{name}\nState:\t{state}\nPid:\t{id}\nPPid:\t{parent}\nUid:{users}\nGid:{users}\n\
                 Threads:\t{count}\n"
            )),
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
