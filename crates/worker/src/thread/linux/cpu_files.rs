//! How a thread learns how many CPUs it has. They are the cores of one package, with no siblings.

use super::fail;
use crate::thread::{Outcome, Thread};
use std::collections::BTreeSet;

const CPU_FOLDER: &str = "/sys/devices/system/cpu";
const LISTS: [&str; 3] = ["online", "possible", "present"];
const TOPOLOGY: [&str; 6] = [
    "core_id",
    "core_siblings",
    "core_siblings_list",
    "physical_package_id",
    "thread_siblings",
    "thread_siblings_list",
];

/// As `/sys` writes a set of CPUs, given how many there are in all.
fn mask_text(is_member: impl Fn(usize) -> bool, count: usize) -> String {
    let word = |nth: usize| {
        let members = (0..32).filter(|bit| 32 * nth + bit < count && is_member(32 * nth + bit));
        format!("{:08x}", members.fold(0u32, |word, bit| word | 1 << bit))
    };
    Vec::from_iter((0..count.div_ceil(32)).rev().map(word)).join(",")
}

impl Thread {
    pub(super) fn sched_getaffinity(&mut self, capacity: u64, into: u64) -> Outcome {
        let word = |first: usize| u64::MAX >> (first + 64).saturating_sub(self.cpus());
        let words = Vec::from_iter((0..self.cpus()).step_by(64).map(word));
        if self.is_parallel() && (capacity as u32 as usize) < 8 * words.len() {
            return fail(libc::EINVAL);
        }
        self.put_if_wanted(into, &words).and(Ok(8 * words.len() as u64))
    }

    /// Programs use it only to spread their OS threads over several locks or heaps.
    pub(super) fn current_cpu(&self) -> u32 {
        self.state.process.fibres.running.number % self.cpus() as u32
    }

    pub(super) fn cpuinfo(&self) -> String {
        let count = self.cpus();
        let siblings = if count > 1 { format!("siblings\t: {count}\n") } else { String::new() };
        let describe = |nth| {
            format!(
                "processor\t: {nth}\nphysical id\t: 0\n{siblings}core id\t\t: {nth}\ncpu cores\t: {count}\n\n"
            )
        };
        (0..count).map(describe).collect()
    }

    pub(super) fn cpu_statistics(&self) -> String {
        let times = " 0".repeat(10);
        let each = String::from_iter((0..self.cpus()).map(|nth| format!("cpu{nth}{times}\n")));
        format!("cpu {times}\n{each}btime 0\n")
    }

    /// For `/proc/PID/status`.
    pub(super) fn allowed_cpus(&self) -> String {
        let (mask, last) = (mask_text(|_| true, self.cpus()), self.cpus() - 1);
        match self.is_parallel() {
            true => format!("Cpus_allowed:\t{mask}\nCpus_allowed_list:\t0-{last}\n"),
            false => String::new(),
        }
    }

    /// Only a thread of several cores has a `/sys`.
    pub(super) fn list_sys_folder(&self, path: &str) -> Option<BTreeSet<String>> {
        if !self.is_parallel() {
            return None;
        } else if let Some(rest) = CPU_FOLDER.strip_prefix(path).filter(|_| path.len() > 1)
            && let Some(below) = rest.strip_prefix('/')
        {
            return Some(below.split('/').take(1).map(String::from).collect());
        }
        let (names, count): (&[&str], _) = match self.within_cpu_folder(path)? {
            (None, "") => (&LISTS, self.cpus()),
            (Some(_), "") => (&["online", "topology"], 0),
            (Some(_), "topology") => (&TOPOLOGY, 0),
            _ => return None,
        };
        let cpus = (0..count).map(|nth| format!("cpu{nth}"));
        Some(names.iter().map(|&it| it.into()).chain(cpus).collect())
    }

    pub(super) fn sys_text(&self, path: &str) -> Option<String> {
        let (count, all) = (self.cpus(), || format!("0-{}", self.cpus() - 1));
        let line = match self.within_cpu_folder(path)? {
            (None, name) if LISTS.contains(&name) => all(),
            (Some(_), "online") => "1".into(),
            (Some(nth), name) => match name.strip_prefix("topology/")? {
                "core_id" | "thread_siblings_list" => nth.to_string(),
                "core_siblings" => mask_text(|_| true, count),
                "core_siblings_list" => all(),
                "physical_package_id" => "0".into(),
                "thread_siblings" => mask_text(|it| it == nth, count),
                _ => return None,
            },
            _ => return None,
        };
        Some(line + "\n")
    }

    /// The CPU whose folder the path is in, if any, and the rest of the path.
    fn within_cpu_folder<'a>(&self, path: &'a str) -> Option<(Option<usize>, &'a str)> {
        let rest = path.strip_prefix(CPU_FOLDER).filter(|_| self.is_parallel())?;
        let rest = if rest.is_empty() { rest } else { rest.strip_prefix('/')? };
        let (first, below) = rest.split_once('/').unwrap_or((rest, ""));
        Some(match (0..self.cpus()).find(|nth| first == format!("cpu{nth}")) {
            Some(nth) => (Some(nth), below),
            None => (None, rest),
        })
    }
}
