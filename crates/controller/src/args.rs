//! A controller's flags, and the checks that they make sense together.

use crate::state::TokenHash;
use anyhow::{Context, ensure};
use std::collections::BTreeSet;
use std::fs::{self, File};
use std::net::{IpAddr, SocketAddr, ToSocketAddrs, UdpSocket};
use std::num::NonZeroU32;
use std::path::PathBuf;
use std::time::Duration;
use tidewater_model::units::parse_duration;
use tidewater_protocol::cells::DEFAULT_CELL_NODES;

const SHORTEST_LEASE: Duration = Duration::from_millis(200);
const SHORTEST_TOKEN_BYTES: usize = 16;

#[derive(Clone, Debug, clap::Args)]
pub struct Args {
    /// Where to keep programs, inputs, output and, without --etcd, the catalog
    #[arg(long)]
    pub dir: PathBuf,
    /// A folder with this controller's certificate and key, and the cluster's authority
    #[arg(long, value_name = "DIR")]
    pub credentials: PathBuf,
    /// Where to listen for nodes and other controllers
    #[arg(long, value_name = "ADDR")]
    pub listen: SocketAddr,
    /// Where to serve the HTTPS API
    #[arg(long, value_name = "ADDR")]
    pub http: SocketAddr,
    /// How nodes and other controllers reach --listen, if not by that address
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise: Option<String>,
    /// Keep the catalog in this etcd cluster, as several controllers must
    #[arg(long, value_name = "URLS", value_delimiter = ',')]
    pub etcd: Vec<String>,
    /// Every controller's address, which --etcd needs. This one's own may be left out
    #[arg(long, value_name = "A,B", value_delimiter = ',', requires = "etcd")]
    pub peers: Vec<String>,
    /// A file that holds the administrator's token, the same on every controller
    #[arg(long, value_name = "FILE")]
    pub admin_token_file: PathBuf,
    /// How long a node may run threads without hearing from a controller
    #[arg(long, default_value = "3s", value_parser = parse_lease)]
    pub lease: Duration,
    /// The leader serves this many nodes itself, and deals the rest to the other controllers in
    /// cells of this size
    #[arg(long, value_name = "COUNT", default_value_t = DEFAULT_CELL_NODES)]
    pub cell_nodes: NonZeroU32,
    /// Forget a node that drained itself on SIGTERM once it has stayed away for this long
    #[arg(long, default_value = "15m", value_parser = parse_duration, value_name = "TIME")]
    pub forget_after: Duration,
    /// For tests, which cannot wait for two weeks of uptime
    #[arg(long, hide = true, value_parser = parse_duration)]
    pub keep_ended_jobs: Option<Duration>,
    // This spares a local cluster the list of stores. It is off because the administrator's token
    // could then reach all that the nodes' user can. Only `dev` turns it on. No journal entry covers it.
    /// For `dev`, whose administrator is the user that the nodes run as, and so may name any store
    #[arg(long, hide = true)]
    pub local_cluster: bool,
}

impl Args {
    pub(crate) fn admin_token(&self) -> anyhow::Result<TokenHash> {
        let path = self.admin_token_file.display();
        let how = format!("make one with `openssl rand -hex 32 > {path}`");
        let token = fs::read_to_string(&self.admin_token_file)
            .with_context(|| format!("cannot read the administrator's token; {how}"))?;
        ensure!(
            token.trim().len() >= SHORTEST_TOKEN_BYTES,
            "the token in {path} is shorter than {SHORTEST_TOKEN_BYTES} characters; {how}"
        );
        Ok(TokenHash::of(token.trim()))
    }

    /// Keeps a second controller out of the folder for as long as the file is open.
    pub(crate) fn lock_dir(&self) -> anyhow::Result<File> {
        let dir = self.dir.display();
        // One that exists may be /tmp, or a disk that others use, so only what goes into it is closed.
        let made =
            if self.dir.is_dir() { Ok(()) } else { tidewater_storage::folder::create(&self.dir) };
        let lock = made
            .and_then(|()| File::create(self.dir.join("lock")))
            .with_context(|| format!("cannot write to {dir}"))?;
        lock.try_lock().with_context(|| format!("another controller is using {dir}"))?;
        Ok(lock)
    }

    pub(crate) fn address(&self, bound: SocketAddr) -> anyhow::Result<String> {
        ensure!(
            self.advertise.is_some() || self.peers.is_empty() || !bound.ip().is_unspecified(),
            "other controllers cannot reach this one at {bound}; give --advertise HOST:PORT"
        );
        Ok(self.advertise.clone().unwrap_or_else(|| bound.to_string()))
    }

    /// A controller that did not know of the others would confirm output on too few disks, and take
    /// what only they hold for lost.
    pub(crate) fn check_peers(&self, own_address: &str) -> anyhow::Result<()> {
        let (known, least) = (self.others(own_address).len() + 1, self.least_controllers());
        ensure!(
            self.etcd.is_empty() || known >= least,
            "--etcd is for at least {least} controllers, and this one knows of {known}; list them \
             all in --peers"
        );
        Ok(())
    }

    /// With `--etcd`.
    pub(crate) fn least_controllers(&self) -> usize {
        self.etcd.len().max(2)
    }

    /// The other controllers, each once. This one may be among `--peers` under any name that leads to it.
    pub(crate) fn others(&self, own_address: &str) -> Vec<String> {
        let is_own = |peer: &str| {
            let mut addresses = peer.to_socket_addrs().into_iter().flatten();
            peer == own_address || addresses.any(|it| is_heard_by(it, self.listen))
        };
        let others = self.peers.iter().filter(|peer| !is_own(peer));
        BTreeSet::from_iter(others).into_iter().cloned().collect()
    }
}

fn is_heard_by(address: SocketAddr, listen: SocketAddr) -> bool {
    let is_any = listen.ip().is_unspecified();
    address.port() == listen.port() && (address.ip() == listen.ip() || is_any && is_local(address))
}

/// The route to one of this machine's own addresses starts from that address. Nothing is sent.
fn is_local(address: SocketAddr) -> bool {
    let any: IpAddr = if address.is_ipv4() { [0; 4].into() } else { [0_u8; 16].into() };
    let source = UdpSocket::bind((any, 0)).and_then(|it| it.connect(address).and(it.local_addr()));
    address.ip().is_loopback() || source.is_ok_and(|source| source.ip() == address.ip())
}

fn parse_lease(text: &str) -> anyhow::Result<Duration> {
    let lease = parse_duration(text)?;
    ensure!(lease >= SHORTEST_LEASE, "a lease must last at least {SHORTEST_LEASE:?}");
    Ok(lease)
}
