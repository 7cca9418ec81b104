//! Which catalog this node works for, kept in the file `cluster` of its folder.
//! [`tidewater_protocol::lineage`] has the rules.
//!
//! The file may lag, as on a full disk. An older position is in the same history, and the store has
//! the positions that its checkpoints rest on. Volumes have no such record, so it is saved more often while they change.

use crate::Node;
use std::io;
use std::path::Path;
use std::sync::{Arc, atomic::Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::JobId;
use tidewater_protocol::lineage::{Affiliation, Position};
use tidewater_storage::{Chains, VolumeStore, small_file};
use tokio::task::spawn_blocking;

const FILE: &str = "cluster";
const SAVE_EVERY: Duration = Duration::from_secs(5);
const SAVE_EVERY_WHILE_VOLUMES_CHANGE: Duration = Duration::from_millis(250);

pub fn load(dir: &Path, chains: &Chains, volumes: &VolumeStore) -> io::Result<Affiliation> {
    let mut affiliation: Affiliation = small_file::read(&dir.join(FILE))?.unwrap_or_default();
    if let Some(doubted) = affiliation.doubt(chains.bases()) {
        affiliation.set_volumes_aside(doubted, volumes.names());
    }
    Ok(affiliation)
}

/// Saves it as soon as the node has joined, and from time to time. Never returns.
pub async fn keep_saving(node: Arc<Node>) {
    let mut saved = node.controllers.affiliation().clone();
    let mut pause = SAVE_EVERY;
    loop {
        tokio::select! {
            () = node.joined.notified() => {}
            () = tokio::time::sleep(pause) => pause = SAVE_EVERY.min(pause.mul_f64(1.5)),
            () = node.volumes_changed.notified() => {
                pause = SAVE_EVERY_WHILE_VOLUMES_CHANGE;
                tokio::time::sleep(pause).await;
            }
        }
        let (path, now) = (node.dir.join(FILE), node.controllers.affiliation().clone());
        if now != saved {
            match spawn_blocking(move || small_file::write(&path, &now).map(|()| now)).await {
                Ok(Ok(written)) => saved = written,
                failure => tracing::debug!("cannot save the node's cluster: {failure:?}"),
            }
        }
    }
}

impl Node {
    /// If so, what the folder lacks is not known to be lost, and what it takes is not known to be kept.
    pub fn may_have_anothers_folder(&self) -> bool {
        !self.was_admitted.load(Relaxed)
    }

    /// Whether the job is another catalog's, so that what this one says of it means nothing.
    pub fn is_set_aside(&self, job: JobId) -> bool {
        self.controllers.affiliation().is_set_aside(job)
    }

    /// Notes in the store that its next changes for these jobs rest on the catalog up to `seen`. It blocks.
    pub fn rest_on(&self, jobs: impl IntoIterator<Item = JobId>, seen: Position) {
        let basis = self.controllers.affiliation().basis(seen);
        self.chains.advance(jobs, basis);
    }

    /// Call it only between sessions.
    pub fn leave_catalog(&self) {
        let held = self.chains.jobs();
        let mut affiliation = self.controllers.affiliation();
        if let Some(seen) = affiliation.seen {
            affiliation.set_volumes_aside(seen, self.volumes.names());
        }
        affiliation.leave(held);
        let kept: usize = affiliation.set_aside.values().map(|jobs| jobs.len()).sum();
        tracing::warn!(
            "the controllers' catalog is another cluster's, or older than the one that this node \
             knew; joining it, and keeping the checkpoints of {kept} jobs until theirs is back"
        );
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<Affiliation>("cluster")
        .assert_reads_released("node-folder");
}
