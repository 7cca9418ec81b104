//! The catalog against real files and a real etcd. Tests that need etcd have it in their names.

mod cluster;
mod conformance;
mod damage;
mod etcd_faults;
mod etcd_overlaps;
mod slow_link;
mod writer;

use std::time::Duration;
use tidewater_catalog::{Catalog, Change, Contents, Term};

/// Generous: a test that reaches it has hung.
const DEADLINE: Duration = Duration::from_secs(120);

async fn soon<T>(work: impl Future<Output = T>) -> T {
    tokio::time::timeout(DEADLINE, work).await.expect("it never happened")
}

async fn until(mut condition: impl FnMut() -> bool) {
    soon(async {
        while !condition() {
            tokio::time::sleep(Duration::from_millis(20)).await;
        }
    })
    .await;
}

async fn lead(catalog: &Catalog, name: &str) -> Term {
    soon(catalog.campaign(name)).await.unwrap()
}

/// Commits as a controller would: a term can be lost to a slow machine at any time.
async fn save(catalog: &Catalog, changes: Vec<Change>) {
    while soon(lead(catalog, "writer").await.commit(changes.clone())).await.is_err() {}
}

async fn contents(catalog: &Catalog) -> Contents {
    loop {
        match soon(lead(catalog, "reader").await.load()).await {
            Err(tidewater_catalog::Error::NotLeader) => {}
            outcome => return outcome.unwrap(),
        }
    }
}

fn set(key: &str, value: &str) -> Change {
    (key.into(), Some(value.into()))
}

fn pairs(pairs: &[(&str, &str)]) -> Contents {
    pairs.iter().map(|&(key, value)| (key.into(), value.into())).collect()
}
