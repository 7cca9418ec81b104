//! Makes a new cluster out of the best log, when no majority can resume.
//!
//! The member marks its whole log committed, and starts as the only voter. The others join it as
//! learners. A write that it took alone would be on one disk, so it serves on a port that no
//! controller knows, and it may not resume until a majority has stored a write with it. A crash at
//! any step leaves it with the best log, and it begins again.
//!
//! It cannot restart on its own port until all the others vote. If that takes long, its supervisor
//! forwards that port, since a controller needs to hear from a majority of the members.

use super::admission::{Holding, Report};
use super::process::{self, Cluster};
use super::supervisor::{POLL, Supervisor, members, write};
use super::wal;
use crate::Error;
use crate::etcd::api::{MISJUDGED, Range};
use crate::etcd::{self, Client};
use anyhow::{Context, Result, bail, ensure};
use std::{convert::Infallible, io, net::TcpListener, time::Duration};
use tokio::io::copy_bidirectional;
use tokio::net::TcpStream;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

/// Fixed, for firewalls. If it is taken, any free port is used.
const USUAL_PORT: u16 = 2382;
const ANY_PORT: u16 = 0;
const TRIES: usize = 3;
const WRITE_DEADLINE: Duration = Duration::from_secs(10);
/// A database that cannot be read in this time is not known to be damaged, and is used.
const VERIFY_DEADLINE: Duration = Duration::from_secs(60);
/// The last member usually votes sooner, and this one should not look healthy just before it stops.
const FORWARD_AFTER: Duration = Duration::from_secs(5);

enum Attempt {
    Rebuilt,
    /// etcd gave up by itself or gave wrong bytes, which is the fault of the data or of the machine.
    Refused,
}

impl Supervisor {
    /// Returns with etcd stopped. After a success it is replaced, like any member that has stopped.
    pub(super) async fn rebuild(&self) -> Result<()> {
        self.disk.begin_rebuilding()?;
        for _ in 0..TRIES {
            let attempt = self.attempt().await;
            *self.rebuilding_port.lock() = None;
            match attempt? {
                Attempt::Rebuilt => return Ok(()),
                Attempt::Refused => self.probe().await?,
            }
        }
        // So this is the one bad disk, and the best of the other logs has every confirmed write.
        let kept = self.disk.set_aside_as_damaged()?;
        bail!("etcd runs here, but not from this data, which is now in {}", kept.display())
    }

    async fn attempt(&self) -> Result<Attempt> {
        if self.disk.is_unsound() {
            return Ok(Attempt::Refused);
        }
        match wal::commit_everything(&self.disk.data_dir()) {
            Err(error) if error.kind() == io::ErrorKind::InvalidData => {
                return Ok(Attempt::Refused);
            }
            outcome => outcome.context("cannot write to etcd's log")?,
        }
        let (client_port, etcd) = self.private_port(USUAL_PORT)?;
        let alone = Cluster::Alone { data_dir: self.disk.data_dir(), client_port };
        let mut child = process::start(&self.args, &self.disk, alone)?;
        let rebuild = async {
            // The others will give up their databases for this one, which etcd itself never checks.
            let verify = async {
                // This returns once the whole log has been applied.
                if !etcd.call(&Range::key(MISJUDGED)).await.pairs.is_empty() {
                    return Err(Error::Damaged("it has wrongly refused a write".into()));
                }
                etcd::verify(&etcd).await
            };
            if let Ok(Err(Error::Damaged(why))) = timeout(VERIFY_DEADLINE, verify).await {
                tracing::warn!("this member's database is damaged: {why}");
                return Ok(Attempt::Refused);
            }
            self.gather_a_majority(&etcd, client_port).await?;
            tokio::select! {
                () = self.until_all_vote(&etcd) => Ok(Attempt::Rebuilt),
                failure = self.watch_for_a_dead_end(&etcd) => failure.map(|()| Attempt::Rebuilt),
                never = self.forward_clients_to(client_port) => match never {},
            }
        };
        let outcome = tokio::select! {
            outcome = rebuild => outcome,
            failure = self.until_data_vanishes() => Err(failure),
            never = self.keep_room(&etcd) => match never {},
            status = child.wait() => {
                let status = status?;
                let rebuilt = matches!(self.disk.holding()?, Holding::Log(_));
                ensure!(status.code().is_some() && !rebuilt, "etcd ended ({status})");
                return Ok(Attempt::Refused);
            }
        };
        child.kill().await?;
        outcome
    }

    async fn gather_a_majority(&self, etcd: &Client, port: u16) -> Result<()> {
        let half = self.args.members.len() / 2;
        write(etcd).await;
        self.correct_address(etcd).await;
        tracing::warn!("rebuilding the cluster from this log; the others must reach port {port}");
        *self.rebuilding_port.lock() = Some(port);
        while self.disk.is_alone()? {
            sleep(POLL).await;
            let mut others = self.reports().await;
            others.remove(self.args.index);
            let best = others.into_iter().filter_map(|report| report?.holding.last()).max();
            self.disk.end_solitude(best.unwrap_or_default())?;
        }
        loop {
            let count_then_write = async {
                let voters = count_voters(etcd).await;
                write(etcd).await;
                voters
            };
            let voters =
                timeout(WRITE_DEADLINE, count_then_write).await.context("a new voter has gone")?;
            if voters > half {
                break;
            }
            sleep(POLL).await;
        }
        self.disk.end_joining()?;
        *self.rebuilding_port.lock() = None;
        tracing::info!("the cluster is rebuilt");
        Ok(())
    }

    /// Until then this member cannot be spared.
    async fn until_all_vote(&self, etcd: &Client) {
        let votes = |report: Report| report.running && matches!(report.holding, Holding::Log(_));
        loop {
            if count_voters(etcd).await == self.args.members.len()
                && self.reports().await.into_iter().all(|report| report.is_some_and(votes))
            {
                return;
            }
            sleep(POLL).await;
        }
    }

    /// Passes connections to this member's client port on to `port`. They end when it is dropped.
    async fn forward_clients_to(&self, port: u16) -> Infallible {
        let me = &self.args.members[self.args.index];
        let [from, to] = [me.client_port, port].map(|port| format!("{}:{port}", me.listen_ip()));
        let mut connections = JoinSet::new();
        loop {
            sleep(FORWARD_AFTER).await;
            let Ok(listener) = tokio::net::TcpListener::bind(&from).await else { continue };
            while let Ok((client, _)) = listener.accept().await {
                while connections.try_join_next().is_some() {}
                connections.spawn(forward(client, to.clone()));
            }
        }
    }

    /// Fails unless etcd works here with no data, so that a full disk is not taken for damage.
    async fn probe(&self) -> Result<()> {
        // Never the usual port, where a member that was paused might yet come to join.
        let (client_port, etcd) = self.private_port(ANY_PORT)?;
        let alone = Cluster::Alone { data_dir: self.disk.empty_probe_dir()?, client_port };
        let mut child = process::start(&self.args, &self.disk, alone)?;
        let works = tokio::select! {
            () = write(&etcd) => true,
            _ = child.wait() => false,
        };
        if works {
            child.kill().await?;
        }
        self.disk.empty_probe_dir()?;
        ensure!(works, "etcd cannot run on this machine, even with no data; see its messages");
        Ok(())
    }

    /// A free port that is no member's, and a client of it.
    fn private_port(&self, wanted: u16) -> Result<(u16, Client)> {
        let (all, me) = (&self.args.members, &self.args.members[self.args.index]);
        let bind = |port| TcpListener::bind(format!("{}:{port}", me.listen_ip()))?.local_addr();
        let is_private = |port: &u16| {
            all.iter().all(|m| ![m.client_port, m.peer_port, m.supervisor_port].contains(port))
        };
        let mut free =
            [wanted, ANY_PORT].into_iter().filter_map(|port| Some(bind(port).ok()?.port()));
        let port = free.find(is_private).context("there is no free port for etcd")?;
        Ok((port, self.client(&[me.url(port)])?))
    }
}

async fn forward(mut client: TcpStream, to: String) -> io::Result<()> {
    let mut server = TcpStream::connect(to).await?;
    client.set_nodelay(true)?;
    server.set_nodelay(true)?;
    copy_bidirectional(&mut client, &mut server).await.map(drop)
}

async fn count_voters(etcd: &Client) -> usize {
    members(etcd).await.iter().filter(|member| !member.is_learner).count()
}
