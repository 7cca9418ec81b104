//! The catalog in one redb file. The file's lock keeps other processes out, so a term lasts until
//! it is dropped or the disk fails.
//!
//! redb checksums every page, but reads believe what they find, so each term begins with a check
//! of the whole file. redb takes a damaged last commit for one that a crash cut short, and undoes it
//! in silence, so an empty commit follows each of ours.

use crate::term::{Office, Order, answer};
use crate::{Change, Contents, Error, Term};
use parking_lot::Mutex;
use redb::{Database, ReadableDatabase, ReadableTable, TableDefinition, WriteTransaction};
use std::os::unix::fs::{DirBuilderExt, OpenOptionsExt, PermissionsExt};
use std::path::{Path, PathBuf};
use std::{fs, sync::Arc, time::Duration};
use tokio::sync::oneshot;

const CONTENTS: TableDefinition<&[u8], &[u8]> = TableDefinition::new("contents");
const LAST_TERM: TableDefinition<(), u64> = TableDefinition::new("last term");
/// The leader keeps all of the contents in memory anyway.
const CACHE_BYTES: usize = 32 << 20;

pub(crate) struct Store {
    path: PathBuf,
    /// Locked for the length of a term. Empty after a failure, as redb must then be opened anew.
    database: Arc<tokio::sync::Mutex<Option<Database>>>,
    leader: Mutex<Option<String>>,
}

impl Store {
    pub fn open(path: &Path) -> Result<Self, Error> {
        let database = open(path).map_err(|error| failure(path, error))?;
        let database = Arc::new(tokio::sync::Mutex::new(Some(database)));
        Ok(Self { path: path.into(), database, leader: Mutex::default() })
    }

    pub fn leader(&self) -> Option<String> {
        self.leader.lock().clone()
    }

    pub async fn campaign(self: Arc<Self>, name: &str) -> Result<Term, Error> {
        let mut slot = self.database.clone().lock_owned().await;
        let (elected, term) = oneshot::channel();
        let name = name.to_owned();
        let lead = move || match self.begin_term(slot.take()) {
            Ok((database, number)) => {
                *self.leader.lock() = Some(name);
                let (term, office) = Term::begin(number, Duration::MAX);
                answer(elected, Ok(term));
                if self.serve(&database, office) {
                    *slot = Some(database);
                }
            }
            Err(error) => _ = answer(elected, Err(failure(&self.path, error))),
        };
        let thread = std::thread::Builder::new().name("catalog".into());
        thread.spawn(lead).map_err(|error| Error::Storage(error.to_string()))?;
        term.await.unwrap_or(Err(Error::NotLeader))
    }

    fn begin_term(&self, database: Option<Database>) -> Result<(Database, u64), redb::Error> {
        let mut database = database.map_or_else(|| open(&self.path), Ok)?;
        database.check_integrity()?;
        let transaction = database.begin_write()?;
        transaction.open_table(CONTENTS)?;
        let mut table = transaction.open_table(LAST_TERM)?;
        let number = table.get(())?.map_or(0, |last| last.value()) + 1;
        table.insert((), number)?;
        drop(table);
        commit_twice(&database, transaction)?;
        Ok((database, number))
    }

    /// Runs until the term is dropped, or returns false when the disk fails.
    fn serve(&self, database: &Database, mut office: Office) -> bool {
        let explain = |error| failure(&self.path, error);
        std::iter::from_fn(|| office.orders.blocking_recv()).all(|order| match order {
            Order::Load(done) => answer(done, load(database).map_err(explain)),
            Order::Commit(changes, done) => {
                answer(done, commit(database, changes).map_err(explain))
            }
        })
    }
}

fn open(path: &Path) -> Result<Database, redb::Error> {
    let dir = path.parent().filter(|dir| !dir.as_os_str().is_empty()).unwrap_or(Path::new("."));
    fs::DirBuilder::new().recursive(true).mode(0o700).create(dir)?;
    // It has jobs' arguments and environments, and its folder may be open to others.
    let file = fs::File::options().append(true).create(true).mode(0o600).open(path)?;
    if file.metadata()?.permissions().mode() & 0o077 != 0 {
        file.set_permissions(fs::Permissions::from_mode(0o600))?;
    }
    let database = Database::builder().set_cache_size(CACHE_BYTES).create(path)?;
    fs::File::open(dir)?.sync_all()?;
    Ok(database)
}

fn commit_twice(database: &Database, transaction: WriteTransaction) -> Result<(), redb::Error> {
    transaction.commit()?;
    Ok(database.begin_write()?.commit()?)
}

fn load(database: &Database) -> Result<Contents, redb::Error> {
    let table = database.begin_read()?.open_table(CONTENTS)?;
    let mut contents = Vec::new();
    for pair in table.iter()? {
        let (key, value) = pair?;
        contents.push((key.value().to_vec(), value.value().to_vec()));
    }
    Ok(contents)
}

fn commit(database: &Database, changes: Vec<Change>) -> Result<(), redb::Error> {
    let transaction = database.begin_write()?;
    let mut table = transaction.open_table(CONTENTS)?;
    for (key, value) in changes {
        match value {
            Some(value) => table.insert(&*key, &*value)?,
            None => table.remove(&*key)?,
        };
    }
    drop(table);
    commit_twice(database, transaction)
}

fn failure(path: &Path, error: redb::Error) -> Error {
    let what = format!("{}: {error}", path.display());
    if matches!(error, redb::Error::Corrupted(_)) {
        Error::Damaged(what)
    } else {
        Error::Storage(what)
    }
}
