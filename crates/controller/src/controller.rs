//! What a controller has whether or not it leads, and its turns at leading.

use crate::api::Limits;
use crate::clock;
use crate::error::{Error, Result};
use crate::identity;
use crate::leader::Leader;
use crate::reach::{Callers, Names};
use crate::state::{Settings, State, TokenHash};
use crate::steward::Steward;
use crate::store::Store;
use anyhow::Context;
use parking_lot::RwLock;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::{Catalog, Contents, Term};
use tidewater_transport::Endpoint;
use tokio::runtime::Handle;
use tokio::task::block_in_place;

/// Lets another controller win after this one has failed, and keeps a full disk from spinning it.
const REST_BETWEEN_TERMS: Duration = Duration::from_millis(200);

pub struct Controller {
    pub settings: Settings,
    pub admin_token: TokenHash,
    pub is_local_cluster: bool,
    pub store: Arc<Store>,
    pub steward: Arc<Steward>,
    pub callers: Callers,
    pub limits: Limits,
    endpoint: Endpoint,
    pub catalog: Catalog,
    leader: RwLock<Option<Arc<Leader>>>,
}

impl Controller {
    pub fn new(
        settings: Settings,
        admin_token: TokenHash,
        is_local_cluster: bool,
        endpoint: Endpoint,
        catalog: Catalog,
        store: Store,
    ) -> Self {
        let (store, leader) = (Arc::new(store), RwLock::default());
        let steward = Steward::start(endpoint.clone(), settings.address.clone(), settings.lease);
        let limits = Limits::default();
        let callers = Callers::new(settings.lease);
        Self {
            callers,
            settings,
            admin_token,
            is_local_cluster,
            store,
            steward,
            limits,
            endpoint,
            catalog,
            leader,
        }
    }

    /// This controller's term, if no other can have begun yet.
    pub fn leader(&self) -> Result<Arc<Leader>> {
        self.leader.read().clone().filter(|leader| leader.is_valid()).ok_or(Error::NotLeader)
    }

    /// The nodes that are asking this controller for a lease. None if it cannot reach the catalog.
    pub async fn nodes_it_could_lead(&self) -> Names {
        let asking = self.callers.asking();
        let could_lead = !asking.is_empty() && self.catalog.leader().await.is_some();
        if could_lead { asking } else { Names::new() }
    }

    /// Leads whenever it can. Returns only if the catalog is not this folder's, or holds a record that
    /// it cannot read.
    pub async fn take_turns(&self, deciders: &Handle) -> anyhow::Result<()> {
        loop {
            let why = match self.win_term().await {
                Ok((term, saved)) => self.lead(term, saved, deciders).await?,
                Err(mismatch @ identity::Error::Mismatch { .. }) => return Err(mismatch.into()),
                // Even if the catalog is damaged, the others need this controller's store.
                Err(error) => error.to_string(),
            };
            tracing::warn!("not leading: {why}");
            tokio::time::sleep(REST_BETWEEN_TERMS).await;
        }
    }

    async fn win_term(&self) -> Result<(Term, Contents), identity::Error> {
        let term = self.catalog.campaign(&self.settings.address).await?;
        let saved = self.store.identity.load(&term).await?;
        Ok((term, saved))
    }

    /// Returns why the term ended.
    async fn lead(&self, term: Term, saved: Contents, deciders: &Handle) -> anyhow::Result<String> {
        let number = term.number();
        let state = block_in_place(|| State::load(&saved, number, &self.settings, clock::now()))
            .context("the catalog is corrupt, or was written by another version of Tidewater")?;
        tracing::info!("leading in term {number}, from {} records", saved.len());
        drop(saved);
        let leader =
            Arc::new(Leader::new(term.clone(), state, self.endpoint.clone(), self.store.clone()));
        *self.leader.write() = Some(leader.clone());
        let (others, mut gave_way) = (Vec::from_iter(self.store.others()), false);
        let give_way = async {
            let why = tokio::select! {
                why = self.callers.outnumbered(&self.endpoint, &others) => why,
                why = self.store.outage() => why,
                () = leader.lacks_room.notified() => {
                    "giving way, since this disk has no room for an upload and others have".into()
                }
            };
            gave_way = true;
            why
        };
        let why = leader.run(term, &self.settings, deciders, give_way).await;
        *self.leader.write() = None;
        self.limits.hang_up();
        if gave_way {
            tracing::warn!("{why}");
            // The next to win may be cut off too, and must give way before this one stands again.
            tokio::time::sleep(self.settings.lease).await;
        }
        Ok(why)
    }
}
