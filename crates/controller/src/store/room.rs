//! Finds out whether the other controllers could store a blob for which this one has no room.

use super::{Request, Store};
use futures::future::join_all;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;
use tidewater_model::Digest;

const PATIENCE: Duration = Duration::from_secs(2);

/// No disk is as large, and many such lengths add up without overflowing.
const LARGEST_UPLOAD_BYTES: u64 = 1 << 50;

/// An upload that is on its way to this disk.
pub struct Arrival<'a> {
    bytes: u64,
    all_bytes: &'a AtomicU64,
    /// If it did not fit as it began, the room that another leader would need. That includes the
    /// other uploads which were arriving, since their clients would send them there too.
    pub lacked_bytes: Option<u64>,
}

impl Drop for Arrival<'_> {
    fn drop(&mut self) {
        self.all_bytes.fetch_sub(self.bytes, Relaxed);
    }
}

impl Store {
    pub fn expect(&self, bytes: u64) -> Arrival<'_> {
        let (bytes, all_bytes) = (bytes.min(LARGEST_UPLOAD_BYTES), &self.arriving_bytes);
        let together = all_bytes.fetch_add(bytes, Relaxed).saturating_add(bytes);
        let lacked_bytes = self.disk.check_room_for_upload(0, bytes).is_err().then_some(together);
        Arrival { bytes, all_bytes, lacked_bytes }
    }

    /// Whether those that have room for so many bytes, or hold `digest`, are a majority without this one.
    pub async fn others_have_room(&self, bytes: u64, digest: Option<Digest>) -> bool {
        let ask = |other| self.ask(other, Request::CheckRoom { bytes, digest }, PATIENCE);
        let willing = join_all(self.others().map(ask)).await.iter().flatten().count();
        willing >= self.majority()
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
