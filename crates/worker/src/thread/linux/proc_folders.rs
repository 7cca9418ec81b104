//! The folders and links of `/proc`. A process has its folder until it has been waited for.

use super::objects::Object;
use super::processes::{Life, Member};
use super::tree::Node;
use crate::thread::Thread;
use std::collections::BTreeSet;
use tidewater_model::Behaviour;

const OF_THE_MACHINE: [&str; 6] = ["cpuinfo", "meminfo", "mounts", "self", "stat", "sys"];
const OF_A_FIBRE: [&str; 8] =
    ["cmdline", "comm", "mounts", "stat", "statm", "status", "io", "smaps_rollup"];
const OF_A_FIBRE_IN_V3: usize = 6;

impl Thread {
    /// `None` unless it is such a folder.
    pub(super) fn list_proc_folder(&self, path: &str) -> Option<BTreeSet<String>> {
        if path.starts_with("/sys") {
            return self.list_sys_folder(path);
        }
        let rest = path.strip_prefix("/proc").filter(|_| self.behaves_as(Behaviour::V3))?;
        let is_v4 = self.behaves_as(Behaviour::V4);
        let of_a_fibre = if is_v4 { &OF_A_FIBRE } else { &OF_A_FIBRE[..OF_A_FIBRE_IN_V3] };
        let (names, numbers): (&[&str], Vec<u64>) = match Vec::from_iter(rest.split('/'))[..] {
            // It is also where `--input ../proc` lies.
            [""] if self.program.files.inputs.tree.folder_attributes.contains_key(path) => {
                return None;
            }
            [""] => (
                &OF_THE_MACHINE,
                self.system.processes.all().map(|it| self.id_of(it.number)).collect(),
            ),
            ["", "sys"] => (&["fs", "kernel"], Vec::new()),
            ["", "sys", "fs"] => (&["pipe-max-size"], Vec::new()),
            ["", "sys", "kernel"] => (&["pid_max"], Vec::new()),
            ["", id] => {
                self.process_named(id)?;
                return Some(
                    of_a_fibre.iter().copied().chain(["fd", "task"]).map(String::from).collect(),
                );
            }
            ["", id, "task"] => {
                (&[], self.fibre_ids(self.process_named(id)?).into_iter().collect())
            }
            ["", id, "task", fibre] => {
                self.process_with_fibre(id, fibre).map(|_| (of_a_fibre, Vec::new()))?
            }
            ["", id, "fd"] => (
                &[],
                self.descriptors_of(self.process_named(id)?).keys().map(|&it| it.into()).collect(),
            ),
            _ => return None,
        };
        Some(names.iter().map(|&it| it.into()).chain(numbers.iter().map(u64::to_string)).collect())
    }

    pub(super) fn process_named(&self, name: &str) -> Option<&Member> {
        let id: u64 = if name == "self" { self.getpid() } else { name.parse().ok()? };
        let process = self.find_process(id).ok()?;
        (self.id_of(process.number) == id || !self.behaves_as(Behaviour::V3)).then_some(process)
    }

    pub(super) fn process_with_fibre(&self, name: &str, fibre: &str) -> Option<&Member> {
        let (process, fibre) = (self.process_named(name)?, fibre.parse().ok()?);
        self.fibre_ids(process).contains(&fibre).then_some(process)
    }

    fn fibre_ids(&self, process: &Member) -> BTreeSet<u64> {
        let fibres = self.state.process.fibres.all().filter(|it| it.task.process == process.number);
        fibres.map(|it| it.number).chain([process.number]).map(|it| self.id_of(it)).collect()
    }

    /// What a path such as `/proc/1234/fd/5` leads to.
    pub(super) fn node_behind(&self, path: &str) -> Option<&Node> {
        let (id, number) = match path.strip_prefix("/dev/fd/") {
            _ if !self.behaves_as(Behaviour::V3) => return None,
            Some(number) => ("self", number),
            None => path.strip_prefix("/proc/")?.split_once("/fd/")?,
        };
        let key = self.descriptors_of(self.process_named(id)?).get(&number.parse().ok()?)?;
        Some(&self.state.process.descriptors.by_key(*key).node)
    }

    /// What `readlink` gives for a process's descriptor or program.
    pub(super) fn read_proc_link(&self, path: &str) -> Option<String> {
        if let Some(node) = self.node_behind(path) {
            return Some(self.describe_node(node));
        }
        match path.strip_prefix("/proc/").filter(|_| self.behaves_as(Behaviour::V3))? {
            "self" => Some(self.getpid().to_string()),
            other => {
                let process = self.process_named(other.strip_suffix("/exe")?)?;
                self.executable_of(process).clone().filter(|_| process.life != Life::Ended)
            }
        }
    }

    fn describe_node(&self, node: &Node) -> String {
        let (tree, inode) = (&self.state.process.tree, self.inode_of(node));
        tree.path_of(node, &self.program.files.inputs).unwrap_or_else(|| match node {
            Node::Object(id) => match self.system.objects.get(*id) {
                Object::Pipe(_) => format!("pipe:[{inode}]"),
                Object::Socket(_) => format!("socket:[{inode}]"),
                _ => format!("anon_inode:[{inode}]"),
            },
            _ if self.is_pipe(node) => format!("pipe:[{inode}]"),
            _ => format!("/tmp/#{inode} (deleted)"),
        })
    }
}
