//! Lets one job at a time look what has a name in a store, and then publish under it.
//!
//! A claim lasts only as long as its leader. From then on the catalog's record of the open upload stands for it.

use parking_lot::Mutex;
use std::collections::BTreeSet;
use tidewater_model::objects::{Access, Url};
use tokio::sync::Notify;

#[derive(Default)]
pub struct Claims {
    held: Mutex<BTreeSet<String>>,
    released: Notify,
}

pub struct Claim<'a>(&'a Claims, String);

impl Claims {
    pub async fn take(&self, access: &Access, url: &Url) -> Claim<'_> {
        // Tenants may share a store, and a folder may ignore case.
        let store = access.store_of(url).map(|it| it.to_string()).unwrap_or_default();
        let name = format!("{store} {url}").to_lowercase();
        loop {
            let released = self.released.notified();
            if self.held.lock().insert(name.clone()) {
                return Claim(self, name);
            }
            released.await;
        }
    }
}

impl Drop for Claim<'_> {
    fn drop(&mut self) {
        self.0.held.lock().remove(&self.1);
        self.0.released.notify_waiters();
    }
}
