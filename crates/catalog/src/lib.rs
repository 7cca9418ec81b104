//! What the controllers must not forget, and which of them leads.
//!
//! The catalog is a map from bytes to bytes with one writer at a time. A controller campaigns for a
//! [`Term`], loads everything, and from then on only writes. Both backends promise the same:
//!
//! - At most one term is valid at any instant, and each has a higher number than the last.
//! - A commit of any size is atomic, and is durable once it returns `Ok`.
//! - A commit that fails ends its term. It may or may not have happened; the next load tells.
//! - Nothing that a term writes takes effect after a later term has begun.
//! - A load gives what was committed or fails. Damage on a disk is never believed.

mod embedded;
mod etcd;
pub mod member;
mod term;

pub use term::Term;

use std::{collections::BTreeSet, path::Path, sync::Arc, time::Duration};

/// A key, and its new value or `None` to delete it. The last change to a key wins.
pub type Change = (Vec<u8>, Option<Vec<u8>>);
/// Every key and its value, in the order of the keys.
pub type Contents = Vec<(Vec<u8>, Vec<u8>)>;

#[derive(Clone, Debug, thiserror::Error)]
pub enum Error {
    #[error("this controller no longer leads")]
    NotLeader,
    #[error("the catalog's file failed: {0}")]
    Storage(String),
    #[error("the catalog is damaged: {0}; restore it from a backup")]
    Damaged(String),
    #[error("`{0}` is not an etcd endpoint; write it like https://10.0.0.1:2379")]
    BadEndpoint(String),
}

/// The etcd members, of which a majority must vote for the catalog to work.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Members {
    pub count: usize,
    /// The addresses of those that are down, are catching up, or have no quorum.
    pub not_voting: Vec<String>,
    /// The addresses of those that have found their own data damaged, and are not yet replaced.
    pub damaged: BTreeSet<String>,
    /// The peer URL of each member that etcd itself counts. `None` if none would say.
    pub enrolled: Option<Vec<String>>,
}

#[derive(Clone)]
pub struct Catalog(Backend);

#[derive(Clone)]
enum Backend {
    Embedded(Arc<embedded::Store>),
    Etcd(Arc<etcd::Election>),
}

impl Catalog {
    /// A catalog in the file at `path`, for a single controller. It is as safe as that one disk.
    pub fn embedded(path: impl AsRef<Path>) -> Result<Self, Error> {
        Ok(Self(Backend::Embedded(Arc::new(embedded::Store::open(path.as_ref())?))))
    }

    /// A catalog in the etcd cluster whose members are at `endpoints`. They need not be up yet.
    pub async fn etcd(endpoints: Vec<String>, tls: rustls::ClientConfig) -> Result<Self, Error> {
        let client = etcd::Client::new(&endpoints, tls)?;
        Ok(Self(Backend::Etcd(Arc::new(etcd::Election::new(client)))))
    }

    /// Waits until this controller leads. The others will know it as `name`.
    pub async fn campaign(&self, name: &str) -> Result<Term, Error> {
        match &self.0 {
            Backend::Embedded(store) => store.clone().campaign(name).await,
            Backend::Etcd(election) => Ok(election.clone().campaign(name).await),
        }
    }

    /// Asks each etcd member whether it votes. `None` for an embedded catalog.
    pub async fn members(&self, patience: Duration) -> Option<Members> {
        match &self.0 {
            Backend::Embedded(_) => None,
            Backend::Etcd(election) => Some(election.members(patience).await),
        }
    }

    /// Who leads, or led last. It is a hint, and `None` if that cannot be learnt promptly.
    pub async fn leader(&self) -> Option<String> {
        match &self.0 {
            Backend::Embedded(store) => store.leader(),
            Backend::Etcd(election) => election.leader().await,
        }
    }
}
