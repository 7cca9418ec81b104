//! Lets one task at a time look who has a name in a store, and then publish under it.

use parking_lot::Mutex;
use std::collections::BTreeSet;
use tidewater_model::{TenantId, objects::Url};
use tokio::sync::Notify;

#[derive(Default)]
pub struct Claims {
    held: Mutex<BTreeSet<(TenantId, Url)>>,
    released: Notify,
}

pub struct Claim<'a>(&'a Claims, (TenantId, Url));

impl Claims {
    pub async fn take(&self, tenant: TenantId, url: &Url) -> Claim<'_> {
        let name = (tenant, url.clone());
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
