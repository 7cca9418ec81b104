//! What both backends promise. Each test runs against each.

use crate::cluster::Cluster;
use crate::{contents, lead, pairs, save, set, soon, until};
use futures::FutureExt;
use std::collections::BTreeMap;
use std::time::Duration;
use tempfile::TempDir;
use tidewater_catalog::{Catalog, Change};

trait Backend {
    async fn new() -> Self;
    /// What a controller would get, or a rival to one.
    async fn catalog(&self) -> Catalog;
    /// Stops and starts everything that holds the data. No catalog may be left.
    async fn restart(&mut self);
}

struct Embedded(Option<Catalog>, TempDir);

impl Backend for Embedded {
    async fn new() -> Self {
        let mut embedded = Self(None, TempDir::new().unwrap());
        embedded.restart().await;
        embedded
    }

    async fn catalog(&self) -> Catalog {
        self.0.clone().unwrap()
    }

    async fn restart(&mut self) {
        self.0 = None;
        // The last term's thread lets go of the file's lock a moment after the term ends.
        until(|| {
            self.0 = Catalog::embedded(self.1.path().join("catalog")).ok();
            self.0.is_some()
        })
        .await;
    }
}

impl Backend for Cluster {
    async fn new() -> Self {
        Self::start(1).await
    }

    async fn catalog(&self) -> Catalog {
        self.catalog().await
    }

    async fn restart(&mut self) {
        self.kill(0).await;
        self.revive(0);
    }
}

macro_rules! for_both {
    ($($test:ident),* $(,)?) => {
        mod embedded {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                super::$test::<super::Embedded>().await;
            }
        )*}
        mod etcd {$(
            #[tokio::test(flavor = "multi_thread", worker_threads = 2)]
            async fn $test() {
                super::$test::<super::Cluster>().await;
            }
        )*}
    };
}

for_both!(
    commits_apply_in_order_and_survive_a_restart,
    a_rival_leads_only_after_the_term_ends,
    a_huge_commit_is_all_or_nothing_when_its_leader_falls,
    contents_stay_right_through_much_overwriting,
);

async fn commits_apply_in_order_and_survive_a_restart<B: Backend>() {
    let mut backend = B::new().await;
    let catalog = backend.catalog().await;
    assert_eq!(contents(&catalog).await, []);

    save(&catalog, vec![set("b", "1"), set("a", "1"), set("c", "1"), set("b", "2")]).await;
    save(&catalog, Vec::new()).await;
    save(&catalog, vec![("c".into(), None), ("never".into(), None), set("", "")]).await;
    let number = lead(&catalog, "first").await.number();
    drop(catalog);
    backend.restart().await;

    let catalog = backend.catalog().await;
    assert!(lead(&catalog, "second").await.number() > number);
    assert_eq!(contents(&catalog).await, pairs(&[("", ""), ("a", "1"), ("b", "2")]));
}

async fn a_rival_leads_only_after_the_term_ends<B: Backend>() {
    let backend = B::new().await;
    let (first, second) = (backend.catalog().await, backend.catalog().await);
    let term = lead(&first, "first").await;
    let number = term.number();
    let mut rival = std::pin::pin!(lead(&second, "second"));

    // A starved machine may let the rival in, but never while the first term is valid.
    let successor = match tokio::time::timeout(Duration::from_secs(3), &mut rival).await {
        Ok(successor) => {
            assert!(!term.is_valid());
            successor
        }
        Err(_) => {
            drop(term);
            rival.await
        }
    };

    assert!(successor.number() > number);
    let named = async || loop {
        if let Some(name) = first.leader().await {
            return name;
        }
    };
    assert_eq!(soon(named()).await, "second");
}

async fn a_huge_commit_is_all_or_nothing_when_its_leader_falls<B: Backend>() {
    const KEYS: u32 = 20_000;
    let backend = B::new().await;
    let catalog = backend.catalog().await;
    let generation = |number: u8| -> Vec<Change> {
        (0..KEYS).map(|key| (key.to_be_bytes().into(), Some(vec![number; 200]))).collect()
    };
    save(&catalog, generation(0)).await;

    for number in 1..8 {
        // The leader's whole runtime stops, as in a crash, a little later each time.
        let runtime =
            tokio::runtime::Builder::new_multi_thread().worker_threads(1).enable_all().build();
        let (runtime, doomed) = (runtime.unwrap(), backend.catalog().await);
        let term = runtime.spawn(async move {
            let term = lead(&doomed, "doomed").await;
            let _ = term.load().await;
            term
        });
        let term = term.await.unwrap();
        term.commit(generation(number)).now_or_never();
        tokio::time::sleep(Duration::from_millis(1 << number)).await;
        runtime.shutdown_background();
        drop(term);

        let found = contents(&catalog).await;
        assert_eq!(found.len(), KEYS as usize);
        assert!(found.iter().all(|(_, value)| *value == found[0].1), "a torn commit");
    }
}

async fn contents_stay_right_through_much_overwriting<B: Backend>() {
    let backend = B::new().await;
    let catalog = backend.catalog().await;
    let (mut term, mut expected) = (lead(&catalog, "leader").await, BTreeMap::new());

    for step in 0..300_usize {
        let (written, deleted) = (vec![(step % 37) as u8], vec![(step * 7 % 41) as u8]);
        let value = vec![step as u8; step * 500];
        let changes = vec![(written.clone(), Some(value.clone())), (deleted.clone(), None)];
        let mut change_leader = step % 100 == 99;
        while std::mem::take(&mut change_leader) || term.commit(changes.clone()).await.is_err() {
            drop(term);
            term = lead(&catalog, "leader").await;
        }
        expected.insert(written, value);
        expected.remove(&deleted);
    }

    drop(term);
    assert!(contents(&catalog).await == Vec::from_iter(expected));
}
