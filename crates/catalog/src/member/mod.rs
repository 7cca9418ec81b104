//! `tidewater etcd`: runs one etcd member, and never lets it vote with a disk that may be old.
//!
//! Raft is safe only if a member remembers what it promised. A disk that was restored from an older
//! image has forgotten, and nothing on it says so: it looks like any restart. So no restart is
//! believed. The supervisors of all the members tell one another how far their logs go, and
//! [`decide`](admission::decide) says how a member that is not running may come back.

mod address;
mod admission;
mod change;
mod disk;
mod place;
mod process;
mod quota;
mod rebuild;
mod scrub;
mod supervisor;
mod wal;

pub use address::Address;
pub use disk::is_voting;
pub use process::{die_with_this_thread, find_etcd};
pub use supervisor::supervise;

use std::path::PathBuf;
use tokio::signal::unix::{SignalKind, signal};

/// Run one member of the etcd cluster that several controllers share
#[derive(Clone, Debug, clap::Args)]
#[command(after_help = "\
Example, on the first of three machines:
  tidewater etcd --dir /var/lib/tidewater/etcd --credentials keys/head-1 \\
      --index 0 --member head-1 --member head-2 --member head-3

The etcd program is the one that TIDEWATER_ETCD names, or else is beside this one, or on PATH.")]
pub struct Args {
    /// Where this member keeps its data
    #[arg(long)]
    pub dir: PathBuf,
    /// A controller's credentials, issued with this member's --host
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Each member, in the same order on every machine; the ports default to 2379,2380,2381
    #[arg(long = "member", value_name = "HOST[:CLIENT,PEER,SUPERVISOR]", required = true)]
    pub members: Vec<Address>,
    /// Which of them this is, counting from 0
    #[arg(long)]
    pub index: usize,
    // With this, two members can start while the third is gone for good, where they would wait for
    // it. The time saved was not measured. It is off because a member with an old disk could then
    // vote, and confirmed writes be lost. Turn it on for one start, in the case below. See
    // journal/catalog.md.
    /// Vote with the data on this disk without hearing from the others; only for when a machine is
    /// lost for good, and you know that this disk was never restored from an older copy
    #[arg(long)]
    pub trust_disk: bool,
}

/// Runs until SIGINT or SIGTERM.
pub fn main(args: Args) -> anyhow::Result<()> {
    tokio::runtime::Builder::new_current_thread().enable_all().build()?.block_on(async {
        let mut terminate = signal(SignalKind::terminate())?;
        tokio::select! {
            outcome = supervise(args) => outcome,
            _ = terminate.recv() => Ok(()),
            _ = tokio::signal::ctrl_c() => Ok(()),
        }
    })
}
