//! Finds out whether the other controllers could store a blob for which this one has no room.

use super::{Request, Store};
use futures::future::join_all;
use std::io;
use std::sync::Arc;
use std::time::Duration;
use tidewater_model::Digest;

const PATIENCE: Duration = Duration::from_secs(2);

impl Store {
    /// Whether those that have room for so many bytes, or hold `digest`, are a majority without this one.
    pub async fn others_have_room(&self, bytes: u64, digest: Option<Digest>) -> bool {
        let ask = |other| self.ask(other, Request::CheckRoom { bytes, digest }, PATIENCE);
        let willing = join_all(self.others().map(ask)).await.iter().flatten().count();
        willing > self.others.len().div_ceil(2)
    }

    pub(super) async fn check_room(
        self: &Arc<Self>,
        bytes: u64,
        digest: Option<Digest>,
    ) -> io::Result<()> {
        self.try_writing().await?;
        tokio::task::block_in_place(|| match digest.is_some_and(|it| self.has_blob(it)) {
            true => Ok(()),
            false => self.disk.check_room(bytes),
        })
    }
}
