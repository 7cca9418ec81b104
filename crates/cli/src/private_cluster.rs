//! The cluster that `run` starts for one job when none is configured.
//!
//! Invariant: a member that dies is started again, since nobody else knows how.

use crate::show;
use anyhow::Result;
use std::sync::mpsc::{self, RecvTimeoutError};
use std::thread::{self, JoinHandle};
use std::{env, time::Duration};
use tempfile::TempDir;
use tidewater_client::{CONFIG_VARIABLE, Client};
use tidewater_local::{Cluster, Layout};

const CHECK_EVERY: Duration = Duration::from_secs(2);

/// Dropping it stops its members, and then removes its folder.
pub struct PrivateCluster {
    pub client: Client,
    /// The thread that owns the members. It stops them once the sender is dropped.
    supervisor: Option<(mpsc::Sender<()>, JoinHandle<()>)>,
    dir: TempDir,
}

impl PrivateCluster {
    pub fn start(dir: TempDir) -> Result<Self> {
        // After a hangup or a kill it is too late to say where the job is.
        show::note(format_args!(
            "{CONFIG_VARIABLE} is not set, so this job gets a cluster of its own, in {}",
            dir.path().display()
        ));
        let cluster = Cluster::start(Layout::new(env::current_exe()?, dir.path(), 1))?;
        let (client, (running, stopped)) = (cluster.client().clone(), mpsc::channel());
        let supervisor = thread::spawn(move || supervise(&cluster, &stopped));
        Ok(Self { client, supervisor: Some((running, supervisor)), dir })
    }

    /// Its folder has the only copy of the job's results.
    pub fn keep_folder(&mut self) {
        self.dir.disable_cleanup(true);
        show::note(self.how_to_reach());
    }

    /// What to tell a user who is left with the folder.
    pub fn how_to_reach(&self) -> String {
        format!(
            "the job is kept in its cluster's folder; to reach it, start `tidewater dev --nodes 1 --dir \
             {0}`, and set {CONFIG_VARIABLE}={0}/admin.toml",
            self.dir.path().display()
        )
    }
}

impl Drop for PrivateCluster {
    fn drop(&mut self) {
        if let Some((running, supervisor)) = self.supervisor.take() {
            drop(running);
            _ = supervisor.join();
        }
    }
}

fn supervise(cluster: &Cluster, stopped: &mpsc::Receiver<()>) {
    let mut dead = Vec::new();
    while stopped.recv_timeout(CHECK_EVERY) == Err(RecvTimeoutError::Timeout) {
        for (name, status) in cluster.take_exits() {
            let log = cluster.log_of(&name);
            show::note(format_args!(
                "{name} ended ({status}), and starts again; see {}",
                log.display()
            ));
            dead.push(name);
        }
        dead.retain(|name| {
            let complain = |error: &_| show::note(format_args!("cannot start {name}: {error:#}"));
            cluster.restart(name).inspect_err(complain).is_err()
        });
    }
}
