//! Notices when the disk has died under copies that nothing is writing to, so that they are not counted on.
//!
//! A node that holds no copy leaves its disk alone.

use crate::Node;
use rustix::fs::{Advice, fadvise};
use rustix::io::Errno;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::{fs::File, io, path::Path, time::Duration};
use tidewater_protocol::wire::control::DiskSpace;

const PROBE_EVERY: Duration = Duration::from_secs(5);

/// Never returns.
pub async fn keep_probing(node: Arc<Node>) {
    loop {
        tokio::time::sleep(PROBE_EVERY).await;
        let node = node.clone();
        let _ = tokio::task::spawn_blocking(move || {
            let is_empty = node.chains.keys().is_empty() && node.volumes.names().is_empty();
            let outcome = match is_empty {
                true => Ok(()),
                false => node.disk.time(|| probe(&node.dir).and_then(|()| look_for_files(&node))),
            };
            match is_empty {
                true => *node.disk_space.lock() = None,
                false => measure_space(&node),
            }
            let failure = outcome.err().filter(is_the_disks_fault);
            let was_failing = node.is_disk_failing.swap(failure.is_some(), Relaxed);
            if let Some(error) = failure.filter(|_| !was_failing) {
                tracing::error!(
                    "the disk fails, so its copies will be made again elsewhere: {error}"
                );
            }
        })
        .await;
    }
}

/// For the next report, by which replicas are chosen. It blocks.
pub fn measure_space(node: &Node) {
    let heap = node.dir.join("chains/heap");
    if let (Ok(held), Ok(disk)) = node.disk.time(|| (heap.metadata(), rustix::fs::statvfs(&heap))) {
        let (checkpoint_bytes, free_bytes) = (held.blocks() * 512, disk.f_bavail * disk.f_frsize);
        *node.disk_space.lock() = Some(DiskSpace { checkpoint_bytes, free_bytes });
    }
}

fn look_for_files(node: &Node) -> io::Result<()> {
    let vanished = node.volumes.vanished()?;
    if !vanished.is_empty() {
        node.volume_upkeep.note_news(vanished);
    }
    node.dir.join("chains/heap").metadata().map(drop)
}

fn probe(dir: &Path) -> io::Result<()> {
    let mut options = File::options();
    let file =
        options.read(true).write(true).create(true).truncate(false).open(dir.join("probe"))?;
    file.write_all_at(&[0], 0)?;
    file.sync_data()?;
    fadvise(&file, 0, None, Advice::DontNeed)?;
    file.read_exact_at(&mut [0], 0)
}

/// A disk that is only full still gives its copies back. A folder that is deleted loses them at a restart.
fn is_the_disks_fault(error: &io::Error) -> bool {
    let faults = [Errno::IO, Errno::ROFS, Errno::UCLEAN, Errno::NXIO, Errno::NODEV, Errno::STALE];
    Errno::from_io_error(error).is_some_and(|it| faults.contains(&it) || it == Errno::NOENT)
}
