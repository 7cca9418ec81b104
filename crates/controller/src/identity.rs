//! Which cluster a controller's folder belongs to, kept in its file `cluster`.
//!
//! Invariant: a controller neither leads from another cluster's catalog, nor lets that cluster's
//! leader use its store, to whom every file would be garbage. An empty folder belongs to the first
//! cluster that uses it, so a replacement catches up by itself.

use crate::records::{self, Key, Writes};
use parking_lot::Mutex;
use std::io;
use std::path::{Path, PathBuf};
use std::sync::OnceLock;
use tidewater_catalog::{Contents, Term};
use tidewater_protocol::lineage::ClusterId;
use tidewater_storage::small_file;
use tokio::task::block_in_place;

pub struct Identity {
    path: PathBuf,
    cluster: OnceLock<ClusterId>,
    writing: Mutex<()>,
}

#[derive(Debug, thiserror::Error)]
pub enum Error {
    #[error(
        "{} belongs to cluster {ours}, and the catalog is {}; bring the right catalog back and \
         check --etcd, or empty the folder to give up what it holds",
        dir.display(),
        theirs.map_or("blank".into(), |id| format!("that of cluster {id}"))
    )]
    Mismatch { dir: PathBuf, ours: ClusterId, theirs: Option<ClusterId> },
    #[error("cannot record which cluster this folder belongs to: {0}")]
    Disk(#[from] io::Error),
    #[error(transparent)]
    Catalog(#[from] tidewater_catalog::Error),
}

impl Identity {
    pub fn open(dir: &Path) -> io::Result<Self> {
        let path = dir.join("cluster");
        let cluster = small_file::read(&path)?.map_or_else(OnceLock::new, ClusterId::into);
        Ok(Self { path, cluster, writing: Mutex::default() })
    }

    pub fn cluster(&self) -> Option<ClusterId> {
        self.cluster.get().copied()
    }

    /// Fails if the folder belongs to a cluster other than `theirs`. Otherwise it now belongs to that.
    pub fn accept(&self, theirs: Option<ClusterId>) -> Result<(), Error> {
        if let (None, Some(theirs)) = (self.cluster(), theirs) {
            block_in_place(|| self.record(theirs))?;
        }
        match self.cluster() {
            Some(ours) if Some(ours) != theirs => {
                Err(Error::Mismatch { dir: self.path.with_file_name(""), ours, theirs })
            }
            _ => Ok(()),
        }
    }

    /// Loads the catalog if it is this folder's. A blank one founds a cluster, if the folder has none.
    pub async fn load(&self, term: &Term) -> Result<Contents, Error> {
        let mut saved = term.load().await?;
        if saved.is_empty() {
            self.accept(None)?;
            let mut founding = Writes::default();
            founding.put(Key::Cluster, &ClusterId(rand::random()));
            term.commit(founding.take()).await?;
            saved = term.load().await?;
        }
        // A catalog without one is of another format, which is refused with better words.
        if let Some(cluster) = records::find(&saved, Key::Cluster) {
            self.accept(Some(cluster))?;
        }
        Ok(saved)
    }

    fn record(&self, cluster: ClusterId) -> io::Result<()> {
        let _writing = self.writing.lock();
        if self.cluster().is_none() {
            small_file::write(&self.path, &cluster)?;
            self.cluster.get_or_init(|| cluster);
        }
        Ok(())
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<ClusterId>("cluster")
        .assert_reads_released("controller-folder");
}
