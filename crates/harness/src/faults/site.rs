//! The cluster under attack: five nodes, three controllers and three etcd members, with the wires
//! between them and the disks beneath them.
//!
//! Invariant: wires are cut and disks mounted only inside the harness's [`enclosure`]. That needs
//! root; without it nothing is cut off, and no disk fills.

use crate::enclosure::{self, FIRST_GROUP, run};
use crate::places;
use anyhow::{Context, Result};
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom};
use std::{
    fs,
    net::Ipv4Addr,
    os::unix::fs::FileExt,
    path::{Path, PathBuf},
};
use tempfile::TempDir;
use tidewater_local::{Cluster, Layout, NodeOptions};
use tidewater_sabotage::{BUG_VARIABLE, Bug, TRAP_VARIABLE};

/// Also the method by which each node sends threads.
const NODES: [&str; 5] = ["auto", "stop", "pre", "post", "auto"];
const NODE_CPUS: f64 = 0.25;
/// They count as two cores.
const WIDE_NODE_CPUS: f64 = 1.25;
const NODE_MEMORY_BYTES: u64 = 1 << 30;
const HEADS: usize = 3;
/// The first nodes use the real disk, whose syncs take time. The rest use one that can be shrunk.
const REAL_DISKS: usize = 2;
const DISK_BYTES: u64 = 4 << 30;

pub struct Site {
    // Dropped in this order.
    pub cluster: Cluster,
    folder: Folder,
    pub is_enclosed: bool,
}

struct Folder {
    dir: TempDir,
    mounts: Vec<PathBuf>,
}

/// What is dropped between two processes.
#[derive(Clone)]
pub struct Cut {
    pub from: String,
    pub to: String,
    /// Only the connections that `from` opens. It can still answer on the other's.
    pub calls_only: bool,
}

impl Site {
    pub fn start(
        bug: Option<Bug>,
        lease_s: f64,
        cell_nodes: Option<u32>,
        is_wide: bool,
        is_pinned: bool,
        logs: &Path,
    ) -> Result<Self> {
        let is_enclosed = enclosure::is_entered();
        let mut folder = Folder { dir: places::scratch()?, mounts: Vec::new() };
        let dir = folder.dir.path().canonicalize()?;
        std::os::unix::fs::symlink(logs, dir.join("logs"))?;
        let mut layout = Layout::new(places::tidewater_in(&dir)?, &dir, 0);
        layout.controllers = HEADS;
        layout.controller_args.push(format!("--lease={lease_s}s"));
        layout.controller_args.extend(cell_nodes.map(|count| format!("--cell-nodes={count}")));
        let cpus = if is_wide { WIDE_NODE_CPUS } else { NODE_CPUS };
        let cpus = if is_pinned { cpus.ceil() } else { cpus };
        layout.nodes.extend((0..NODES.len()).map(|index| NodeOptions {
            ip: node_ip(index),
            ..NodeOptions::new(index, cpus, NODE_MEMORY_BYTES)
        }));
        if is_pinned {
            layout.pin()?;
            tidewater_local::cores::confine_to(&layout.spare_cores)
                .context("--pin needs a core for the controllers too")?;
        }
        let library = dir.join("clock_jump.so").display().to_string();
        let source = dir.join("clock_jump.c");
        fs::write(&source, include_str!("../../../../tests/programs/native/clock_jump.c"))?;
        run("gcc", &["-shared", "-fPIC", "-o", &library, &source.to_string_lossy()])?;
        let mut marks = String::new();
        for (index, name) in processes().into_iter().enumerate() {
            let mut prefix = vec!["env".into(), format!("{TRAP_VARIABLE}={}/trap", dir.display())];
            let clock = clock_file(&dir, &name);
            fs::write(&clock, 0i64.to_ne_bytes())?;
            prefix.push(format!("LD_PRELOAD={library}"));
            prefix.push(format!("CLOCK_JUMP_FILE={}", clock.display()));
            prefix.extend(bug.map(|bug| format!("{BUG_VARIABLE}={}", bug.name())));
            prefix.extend(NODES.get(index).map(|it| format!("TIDEWATER_MOVE_METHOD={it}")));
            if is_enclosed {
                let group = FIRST_GROUP + index;
                prefix.extend(enclosure::in_group(group));
                marks += &format!("ct state new meta skgid {group} ct mark set {group};");
                if index >= REAL_DISKS {
                    folder.mount(dir.join(&name))?;
                }
            }
            layout.prefixes.insert(name, prefix);
        }
        if is_enclosed {
            let marks = format!("chain marks {{ type filter hook output priority 0; {marks} }};");
            let cuts = "chain cuts { type filter hook input priority 0; };";
            run("nft", &[&format!("table ip faults {{ {marks} {cuts} }}")])?;
        }
        Ok(Self { cluster: Cluster::start(layout)?, folder, is_enclosed })
    }

    pub fn trap(&self) -> PathBuf {
        self.folder.dir.path().join("trap")
    }

    /// Makes these the only cuts. Packets vanish on arrival, so their senders are told nothing.
    pub fn cut<'a>(&self, cuts: impl Iterator<Item = &'a Cut>) -> Result<()> {
        let mut script = String::from("flush chain ip faults cuts;");
        let index = |name| processes().iter().position(|it| it == name).expect("it is a process");
        for Cut { from, to, calls_only } in cuts {
            let (calls, answers) = (FIRST_GROUP + index(from), FIRST_GROUP + index(to));
            let rule = "add rule ip faults cuts ct direction";
            script += &format!("{rule} original ct mark {calls} {} drop;", self.ports(to, 'd')?);
            if !calls_only {
                script +=
                    &format!("{rule} reply ct mark {answers} {} drop;", self.ports(from, 's')?);
            }
        }
        run("nft", &[&script])
    }

    /// Matches where the process listens, as a packet's `s`ource or `d`estination.
    fn ports(&self, name: &str, end: char) -> Result<String> {
        let (kind, index) = name.split_once('-').expect("a process is named KIND-INDEX");
        let index: usize = index.parse()?;
        if kind == "node" {
            return Ok(format!("ip {end}addr {}", node_ip(index)));
        }
        let all: toml::Table = fs::read_to_string(self.cluster.dir_of("ports.toml"))?.parse()?;
        let ports = all[if kind == "etcd" { "etcd" } else { "controllers" }][index].as_table();
        let ports = Vec::from_iter(ports.context("no ports")?.values().map(|it| it.to_string()));
        Ok(format!("tcp {end}port {{ {} }}", ports.join(", ")))
    }

    /// Sets the wall clock that this process and its workers see. The machine's own is not touched.
    pub fn set_clock_ahead(&self, name: &str, seconds: i64) -> Result<()> {
        let file =
            fs::File::options().write(true).open(clock_file(self.folder.dir.path(), name))?;
        Ok(file.write_all_at(&seconds.to_ne_bytes(), 0)?)
    }

    pub fn can_fill(&self, name: &str) -> bool {
        self.folder.mounts.contains(&self.cluster.dir_of(name))
    }

    /// Shrinks the disk to what it holds, or gives it its room back.
    pub fn set_full(&self, name: &str, full: bool) -> Result<()> {
        let dir = self.cluster.dir_of(name);
        let resize = || {
            let disk = rustix::fs::statvfs(&dir)?;
            let bytes =
                if full { (disk.f_blocks - disk.f_bfree) * disk.f_bsize } else { DISK_BYTES };
            let options = format!("remount,size={}", bytes.max(1));
            run("mount", &["-o", &options, &dir.to_string_lossy()])
        };
        // It may have grown since it was measured.
        (0..50).map(|_| resize()).find(Result::is_ok).unwrap_or_else(resize)
    }

    /// Keeps the disk as it is at one instant, for [`Site::roll_back`].
    pub fn back_up(&self, name: &str) -> Result<()> {
        let backup = self.backup_of(name);
        fs::create_dir_all(&backup)?;
        empty(&backup)?;
        self.cluster.pause(name)?;
        // A call that was under way when the process was stopped may still remove a file.
        let copy = || copy(&self.cluster.dir_of(name), &backup);
        copy().or_else(|_| empty(&backup).and_then(|()| copy()))?;
        self.cluster.resume(name)
    }

    pub fn wipe(&self, name: &str) -> Result<()> {
        empty(&self.cluster.dir_of(name))
    }

    pub fn roll_back(&self, name: &str) -> Result<()> {
        self.wipe(name)?;
        copy(&self.backup_of(name), &self.cluster.dir_of(name))
    }

    /// Flips bits all over about half of the files.
    pub fn corrupt(&self, name: &str, rng: &mut SmallRng) -> Result<()> {
        for path in files_in(&self.cluster.dir_of(name)) {
            let file = fs::File::options().read(true).write(true).open(&path);
            let Some(file) = file.ok().filter(|_| rng.random_bool(0.5)) else { continue };
            let len = file.metadata()?.len();
            let flips = [1, 10, 300].choose(rng).expect("there are some");
            for at in (0..*flips).filter(|_| len > 0).map(|_| rng.random_range(0..len)) {
                let mut byte = [0];
                file.read_exact_at(&mut byte, at)?;
                file.write_all_at(&[byte[0] ^ 16], at)?;
            }
        }
        Ok(())
    }

    fn backup_of(&self, name: &str) -> PathBuf {
        let (kind, _) = name.split_once('-').expect("a process is named KIND-INDEX");
        self.folder.dir.path().join(format!("{kind}-backup"))
    }
}

impl Folder {
    fn mount(&mut self, dir: PathBuf) -> Result<()> {
        fs::create_dir(&dir)?;
        let size = format!("size={DISK_BYTES},mode=700");
        run("mount", &["-t", "tmpfs", "-o", &size, "tmpfs", &dir.to_string_lossy()])?;
        self.mounts.push(dir);
        Ok(())
    }
}

impl Drop for Folder {
    fn drop(&mut self) {
        for dir in &self.mounts {
            // If this fails, an empty folder is left behind.
            let _ = run("umount", &["--lazy", &dir.to_string_lossy()]);
        }
    }
}

pub const TIERS: [&str; 3] = ["node", "controller", "etcd"];

pub fn tier(kind: &str) -> Vec<String> {
    let count = if kind == "node" { NODES.len() } else { HEADS };
    (0..count).map(|index| format!("{kind}-{index}")).collect()
}

pub fn processes() -> Vec<String> {
    TIERS.into_iter().flat_map(tier).collect()
}

fn clock_file(dir: &Path, name: &str) -> PathBuf {
    dir.join(format!("{name}.clock"))
}

fn node_ip(index: usize) -> std::net::IpAddr {
    Ipv4Addr::new(127, 0, 1, 1 + index as u8).into()
}

fn files_in(dir: &Path) -> Vec<PathBuf> {
    let paths = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    paths.flat_map(|path| if path.is_dir() { files_in(&path) } else { vec![path] }).collect()
}

fn empty(dir: &Path) -> Result<()> {
    run("find", &[&dir.to_string_lossy(), "-ignore_readdir_race", "-mindepth", "1", "-delete"])
}

fn copy(from: &Path, to: &Path) -> Result<()> {
    run("cp", &["-aT", "--sparse=always", &from.to_string_lossy(), &to.to_string_lossy()])
}
