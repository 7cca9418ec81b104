//! Sets of this machine's cores, and confinement to them.

use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};
use std::{fs, io};

/// Those that the calling thread may use. Hyperthreads of one physical core are listed together.
pub fn allowed() -> io::Result<Vec<usize>> {
    let set = sched_getaffinity(None)?;
    let mut cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| set.is_set(core)));
    cores.sort_by_cached_key(|&core| first_sibling(core).unwrap_or(core));
    Ok(cores)
}

/// Confines the calling thread, and every thread and process that it starts from now on.
pub fn confine_to(cores: &[usize]) -> io::Result<()> {
    Ok(sched_setaffinity(None, &set_of(cores))?)
}

pub fn set_of(cores: &[usize]) -> CpuSet {
    let mut set = CpuSet::new();
    cores.iter().for_each(|&core| set.set(core));
    set
}

fn first_sibling(core: usize) -> Option<usize> {
    let path = format!("/sys/devices/system/cpu/cpu{core}/topology/thread_siblings_list");
    fs::read_to_string(path).ok()?.trim().split([',', '-']).next()?.parse().ok()
}
