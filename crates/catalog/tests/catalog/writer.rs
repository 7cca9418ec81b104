//! A controller that commits the keys 0, 1, 2 and so on, whatever happens to its term.

use crate::{lead, soon};
use tidewater_catalog::{Catalog, Contents};
use tokio::{sync::watch, task::JoinHandle};

pub struct Writer {
    task: JoinHandle<()>,
    confirmed: watch::Receiver<u32>,
}

impl Writer {
    pub fn start(catalog: Catalog) -> Self {
        let (confirm, confirmed) = watch::channel(0_u32);
        let task = tokio::spawn(async move {
            let mut next = 0_u32;
            loop {
                let term = lead(&catalog, "writer").await;
                while term.commit(vec![(next.to_be_bytes().into(), Some(vec![]))]).await.is_ok() {
                    next += 1;
                    confirm.send_replace(next);
                }
            }
        });
        Self { task, confirmed }
    }

    /// Waits until some more commits are confirmed.
    pub async fn progress(&mut self) {
        let from = *self.confirmed.borrow();
        soon(self.confirmed.wait_for(|&count| count > from + 20)).await.unwrap();
    }

    /// Returns how many were confirmed.
    pub async fn stop(self) -> u32 {
        self.task.abort();
        let _ = self.task.await;
        *self.confirmed.borrow()
    }
}

#[track_caller]
pub fn assert_all_there(found: Contents, count: u32) {
    let keys = found.into_iter().map(|(key, _)| key).take(count as usize);
    assert!(keys.eq((0..count).map(|key| key.to_be_bytes().to_vec())), "{count} confirmed");
}
