//! The cgroups by whose weights the kernel divides a node's cores, under either version of cgroups.
//!
//! ```text
//!  the cgroup that the node was started in
//!  └─ tidewater-pid-N
//!     ├─ node           the node's own kernel threads, which go ahead of every tenant
//!     └─ tenant-ID      the tenant's workers
//!        └─ node        the node's threads while they work for the tenant, which go ahead of its workers
//! ```
//!
//! Only the `cpu` controller is used, in version 2's threaded mode, so memory is counted where it was.
//! A node removes its cgroups when it stops, and those of dead nodes beside it when it starts.

use anyhow::{Context, Result, anyhow, ensure};
use procfs::process::{MountInfo, Process};
use rustix::process::{Pid, test_kill_process};
use std::fs::{self, File};
use std::io::{self, Write};
use std::path::{Path, PathBuf};
use std::sync::LazyLock;
use std::time::{Duration, Instant};
use tidewater_model::TenantId;

const PREFIX: &str = "tidewater-pid-";
const NODE: &str = "node";
/// On version 2's scale, which ends at the first of these.
const NODE_WEIGHT: f64 = 10_000.0;
const MOST_TENANT_WEIGHT: f64 = NODE_WEIGHT / 4.0;
const THREAD_WEIGHT: f64 = 100.0;
/// A killed worker stays in its cgroup until the kernel has freed its memory.
const EXIT_WAIT: Duration = Duration::from_secs(10);
const EXIT_POLL: Duration = Duration::from_millis(10);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum Version {
    V1 = 1,
    V2 = 2,
}

pub struct Cgroup {
    version: Version,
    folder: PathBuf,
}

impl Cgroup {
    /// The one that this process was started in, in the hierarchy that has the `cpu` controller.
    pub fn origin() -> Result<&'static Self> {
        static ORIGIN: LazyLock<Result<Cgroup>> = LazyLock::new(Cgroup::own);
        ORIGIN.as_ref().map_err(|error| anyhow!("{error:#}"))
    }

    fn own() -> Result<Self> {
        let process = Process::myself()?;
        let cgroups = process.cgroups()?.0;
        let first = cgroups.iter().find(|it| it.controllers.iter().any(|name| name == "cpu"));
        let version = if first.is_some() { Version::V1 } else { Version::V2 };
        let own = first.or(cgroups.iter().find(|it| it.hierarchy == 0));
        let path = Path::new(&own.context("the kernel has no cgroups")?.pathname);
        let has_cpu = |mount: &&MountInfo| match version {
            Version::V1 => mount.fs_type == "cgroup" && mount.super_options.contains_key("cpu"),
            Version::V2 => mount.fs_type == "cgroup2",
        };
        let mounts = process.mountinfo()?.0;
        let folder = (mounts.iter().filter(has_cpu))
            .filter_map(|mount| Some(mount.mount_point.join(path.strip_prefix(&mount.root).ok()?)))
            .find(|folder| folder.join("cgroup.procs").exists());
        Ok(Self { version, folder: folder.context("its cgroup is not mounted")? })
    }

    /// How often it has run out of its quota of CPU.
    pub fn throttlings(&self) -> Option<u64> {
        let stat = self.read("cpu.stat");
        stat.lines().find_map(|line| line.strip_prefix("nr_throttled ")?.parse().ok())
    }

    /// Removes the cgroups that killed nodes have left in this one. Says whether none remains.
    pub fn sweep(&self) -> bool {
        let is_dead = |folder: &PathBuf| {
            let name = folder.file_name().and_then(|name| name.to_str()?.strip_prefix(PREFIX));
            let pid = name.and_then(|pid| Pid::from_raw(pid.parse().ok().filter(|&it| it > 0)?));
            let Some(pid) = pid else { return false };
            // Process ids differ between namespaces, but a live node's own cgroup is never empty.
            let own = Self { folder: folder.join(NODE), ..*self };
            test_kill_process(pid) == Err(rustix::io::Errno::SRCH) && !own.has_threads()
        };
        subfolders(&self.folder).filter(is_dead).filter(|folder| !remove(folder)).count() == 0
    }

    fn has_quota(&self) -> bool {
        let file = if self.version == Version::V1 { "cpu.cfs_quota_us" } else { "cpu.max" };
        let mut limits = self.folder.ancestors().flat_map(|it| fs::read_to_string(it.join(file)));
        limits.any(|limit| limit.starts_with(|first: char| first.is_ascii_digit()))
    }

    fn make_child(&self, name: &str) -> Result<Self> {
        let child = Self { folder: self.folder.join(name), ..*self };
        fs::create_dir_all(&child.folder)
            .with_context(|| format!("cannot make a cgroup in {}", self.folder.display()))?;
        if self.version == Version::V2 {
            (child.write("cgroup.type", "threaded"))
                .and_then(|()| self.write("cgroup.subtree_control", "+cpu"))
                .inspect_err(|_| _ = remove(&child.folder))?;
        }
        Ok(child)
    }

    fn set_weight(&self, weight: f64) -> Result<()> {
        let (file, value) = match self.version {
            Version::V1 => ("cpu.shares", (weight * 1024.0 / THREAD_WEIGHT).clamp(2.0, 262_144.0)),
            Version::V2 => ("cpu.weight", weight.clamp(1.0, NODE_WEIGHT)),
        };
        self.write(file, &value.round().to_string())
    }

    /// A kernel thread enters the cgroup by writing `0` to this. That takes microseconds, whereas moving
    /// another thread stops every `fork` on the machine for milliseconds.
    fn threads_file(&self) -> PathBuf {
        self.folder.join(if self.version == Version::V1 { "tasks" } else { "cgroup.threads" })
    }

    fn has_threads(&self) -> bool {
        fs::read(self.threads_file()).is_ok_and(|ids| !ids.is_empty())
    }

    fn read(&self, file: &str) -> String {
        fs::read_to_string(self.folder.join(file)).unwrap_or_default()
    }

    fn lists_cpu(&self, file: &str) -> bool {
        self.read(file).split_whitespace().any(|name| name == "cpu")
    }

    fn write(&self, file: &str, value: &str) -> Result<()> {
        let path = self.folder.join(file);
        write(&path, value).with_context(|| format!("cannot write {value} to {}", path.display()))
    }
}

/// One node's cgroups, which this process is in until it [leaves](Self::leave).
pub struct NodeGroup {
    origin: &'static Cgroup,
    /// The `cpu` controller was off for the children of `origin`.
    has_enabled_cpu: bool,
    top: Cgroup,
}

impl NodeGroup {
    /// Moves this whole process. The error says why the kernel cannot keep shares here.
    pub fn enter(cores: usize) -> Result<Self> {
        let origin = Cgroup::origin()?;
        // A quota stops a lone thread along with the rest, and that can never make the time up.
        ensure!(!origin.has_quota(), "its cgroup has a quota of CPU");
        let is_second = origin.version == Version::V2;
        ensure!(
            !is_second || origin.lists_cpu("cgroup.controllers"),
            "{} has not been given the cpu controller",
            origin.folder.display()
        );
        let has_enabled_cpu = is_second && !origin.lists_cpu("cgroup.subtree_control");
        let top = origin.make_child(&format!("{PREFIX}{}", std::process::id()))?;
        let group = Self { origin, has_enabled_cpu, top };
        let fill = || {
            // Beside other programs, the node counts as one thread on each core.
            group.top.set_weight(THREAD_WEIGHT * cores as f64)?;
            let own = group.top.make_child(NODE)?;
            own.set_weight(NODE_WEIGHT)?;
            own.write("cgroup.procs", "0")
        };
        fill().inspect_err(|_| group.leave())?;
        Ok(group)
    }

    pub fn add_tenant(&self, tenant: TenantId) -> Result<TenantGroup> {
        let workers = self.top.make_child(&format!("tenant-{}", tenant.0))?;
        let node = workers.make_child(NODE)?;
        node.set_weight(NODE_WEIGHT)?;
        Ok(TenantGroup { workers, node })
    }

    /// Takes the calling kernel thread out of a tenant's cgroup.
    pub fn take_back_thread(&self) -> io::Result<()> {
        write(&Cgroup { folder: self.top.folder.join(NODE), ..self.top }.threads_file(), "0")
    }

    /// Puts all back as it was. The workers must have been killed.
    pub fn leave(&self) {
        let is_gone = wait_until(|| {
            // A thread that was about to work for a tenant may have gone back in.
            _ = self.origin.write("cgroup.procs", "0");
            remove(&self.top.folder)
        });
        if !is_gone {
            tracing::warn!(
                "{} is still in use; the next node will remove it",
                self.top.folder.display()
            );
        }
        if self.has_enabled_cpu && subfolders(&self.origin.folder).next().is_none() {
            _ = self.origin.write("cgroup.subtree_control", "-cpu");
        }
    }
}

pub struct TenantGroup {
    workers: Cgroup,
    node: Cgroup,
}

impl TenantGroup {
    /// `part` is of the most that a tenant can have.
    pub fn set_weight(&self, part: f64) -> Result<()> {
        self.workers.set_weight(part * MOST_TENANT_WEIGHT)
    }

    /// The file to which a worker writes `0`, before it starts any kernel thread.
    pub fn workers_entrance(&self) -> PathBuf {
        self.workers.threads_file()
    }

    /// Moves the calling kernel thread of the node in.
    pub fn lend_thread(&self) -> io::Result<()> {
        write(&self.node.threads_file(), "0")
    }

    /// Whether any of the node's threads is in it, such as one that a lent thread has started.
    pub fn has_node_threads(&self) -> bool {
        self.node.has_threads()
    }

    /// Says whether it is gone. It is left whole while anything runs in it.
    pub fn remove(&self) -> bool {
        !self.workers.has_threads() && remove(&self.workers.folder)
    }
}

/// The version of cgroups that a node would use, if it were started as this process was and offered all its cores.
pub fn probe_cgroups() -> Result<u8> {
    NodeGroup::enter(1)?.leave();
    Ok(Cgroup::origin()?.version as u8)
}

/// The process id of each node that is running on this machine, and whether it has cgroups.
pub fn running_nodes() -> Vec<(i32, bool)> {
    let describe = |process: Process| {
        let words = process.cmdline().ok()?;
        let has_cgroups = process.cgroups().ok()?.0.iter().any(|it| it.pathname.contains(PREFIX));
        let is_node = words.first()?.ends_with("tidewater") && words.get(1)? == "node";
        is_node.then_some((process.pid, has_cgroups))
    };
    procfs::process::all_processes().into_iter().flatten().flatten().filter_map(describe).collect()
}

/// Gives killed workers time to end. Says whether `is_done` came true.
pub fn wait_until(mut is_done: impl FnMut() -> bool) -> bool {
    let deadline = Instant::now() + EXIT_WAIT;
    while !is_done() {
        if Instant::now() > deadline {
            return false;
        }
        std::thread::sleep(EXIT_POLL);
    }
    true
}

fn write(path: &Path, value: &str) -> io::Result<()> {
    File::options().write(true).open(path)?.write_all(value.as_bytes())
}

fn subfolders(folder: &Path) -> impl Iterator<Item = PathBuf> {
    let entries = fs::read_dir(folder).into_iter().flatten().flatten();
    entries.filter(|it| it.file_type().is_ok_and(|kind| kind.is_dir())).map(|it| it.path())
}

/// Removes a cgroup with those in it, and says whether it is gone. Its files cannot be unlinked.
fn remove(folder: &Path) -> bool {
    subfolders(folder).for_each(|child| _ = remove(&child));
    fs::remove_dir(folder).is_ok() || !folder.exists()
}
