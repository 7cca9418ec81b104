//! The machine's cores, and the locks by which all checkouts on it keep out of each other's way.
//!
//! Core N has the file `/tmp/tidewater-cores/N`. Whatever judges shares or times holds an exclusive
//! `flock` on each core that it runs on, and any other test a shared one.
//!
//! Invariant: nobody waits while holding a part of what it needs, so there is no deadlock. A command
//! whose caller holds its cores finds them in `TIDEWATER_CORES_HELD`, and takes no lock.

use anyhow::{Context, Result, ensure};
use rustix::{
    io::{FdFlags, fcntl_setfd},
    thread::{CpuSet, sched_getaffinity, sched_setaffinity},
};
use std::{
    env,
    fs::{self, File, Permissions, TryLockError},
    os::unix::fs::PermissionsExt,
    path::{Path, PathBuf},
    process::Command,
    thread,
    time::Duration,
};

const LOCK_DIR: &str = "/tmp/tidewater-cores";
const HELD_VARIABLE: &str = "TIDEWATER_CORES_HELD";

pub struct Cores {
    /// Those that this process may run on, in order.
    pub allowed: Vec<usize>,
    /// `None` if the caller holds them.
    lock_dir: Option<PathBuf>,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Access {
    Exclusive,
    Shared,
}

/// Cores that are locked until this is dropped.
#[derive(Default)]
pub struct Hold {
    pub cores: Vec<usize>,
    locks: Vec<File>,
}

impl Cores {
    pub fn of_this_process() -> Result<Self> {
        let affinity = sched_getaffinity(None)?;
        let mut allowed = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&it| affinity.is_set(it)));
        let Ok(held) = env::var(HELD_VARIABLE) else {
            return Self::locked_in(Path::new(LOCK_DIR), allowed).context(LOCK_DIR);
        };
        let held: Vec<usize> = (held.split(',').map(str::parse).collect::<Result<_, _>>())
            .with_context(|| format!("{HELD_VARIABLE} must list cores, as in 0,1,2"))?;
        allowed.retain(|core| held.contains(core));
        ensure!(!allowed.is_empty(), "this process may run on no core in {HELD_VARIABLE}");
        Ok(Self { allowed, lock_dir: None })
    }

    /// Makes the files that are missing, so that every user can lock them.
    fn locked_in(dir: &Path, allowed: Vec<usize>) -> Result<Self> {
        if fs::create_dir(dir).is_ok() {
            fs::set_permissions(dir, Permissions::from_mode(0o1777))?;
        }
        for file in allowed.iter().flat_map(|core| File::create_new(dir.join(core.to_string()))) {
            file.set_permissions(Permissions::from_mode(0o644))?;
        }
        Ok(Self { allowed, lock_dir: Some(dir.into()) })
    }

    /// Locks `count` of these cores, or none if so many are not free. A shared hold takes all that are.
    pub fn try_hold(&self, access: Access, among: &[usize], count: usize) -> Result<Option<Hold>> {
        let mut hold = Hold::default();
        for &core in among {
            if access == Access::Exclusive && hold.cores.len() == count {
                break;
            }
            if let Some(dir) = &self.lock_dir {
                let path = dir.join(core.to_string());
                let file = File::open(&path).with_context(|| path.display().to_string())?;
                let locked = match access {
                    Access::Exclusive => file.try_lock(),
                    Access::Shared => file.try_lock_shared(),
                };
                match locked {
                    Ok(()) => hold.locks.push(file),
                    Err(TryLockError::WouldBlock) => continue,
                    Err(TryLockError::Error(error)) => return Err(error.into()),
                }
            }
            hold.cores.push(core);
        }
        Ok((hold.cores.len() >= count).then_some(hold))
    }

    /// Waits to have `count` cores to itself, or all if there are fewer.
    pub fn wait_for(&self, count: usize) -> Result<Hold> {
        let (count, mut has_said) = (count.min(self.allowed.len()), false);
        loop {
            if let Some(hold) = self.try_hold(Access::Exclusive, &self.allowed, count)? {
                return Ok(hold);
            }
            if !std::mem::replace(&mut has_said, true) {
                eprintln!("waiting for {count} cores, which others have locked in {LOCK_DIR}");
            }
            thread::sleep(Duration::from_millis(200));
        }
    }
}

impl Hold {
    /// Moves this thread to the cores, so that the command starts on them, and tells it that they are held.
    pub fn lend_to(&self, command: &mut Command) -> Result<()> {
        let list = Vec::from_iter(self.cores.iter().map(usize::to_string));
        command.env(HELD_VARIABLE, list.join(","));
        move_to(&self.cores)
    }

    /// Lets the program that this process becomes keep the locks.
    pub fn keep_across_exec(&self) -> Result<()> {
        Ok(self.locks.iter().try_for_each(|lock| fcntl_setfd(lock, FdFlags::empty()))?)
    }
}

/// Sets the calling thread's affinity.
pub fn move_to(cores: &[usize]) -> Result<()> {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    Ok(sched_setaffinity(None, &set)?)
}

#[test]
fn a_core_is_held_by_one_alone_or_shared_by_many() {
    let dir = tempfile::tempdir().unwrap();
    let cores = Cores::locked_in(dir.path(), vec![0, 1, 2]).unwrap();
    let hold = |access, count| cores.try_hold(access, &cores.allowed, count).unwrap();

    let alone = hold(Access::Exclusive, 1).unwrap();
    let shared = [hold(Access::Shared, 1).unwrap(), hold(Access::Shared, 2).unwrap()];
    assert_eq!(alone.cores, [0]);
    assert!(shared.iter().all(|it| it.cores == [1, 2]));
    assert!(hold(Access::Exclusive, 1).is_none() && hold(Access::Shared, 3).is_none());

    drop(shared);
    assert!(hold(Access::Exclusive, 3).is_none());
    assert_eq!(hold(Access::Exclusive, 2).unwrap().cores, [1, 2]);
}
