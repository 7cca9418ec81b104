//! Checks the URLs in a request for a job, and lists its remote inputs.

use super::Caller;
use crate::error::{Error, Result};
use crate::records::JobStores;
use crate::state::Scope;
use crate::stores::{StoreClient, listing};
use std::time::Duration;
use tidewater_model::TenantId;
use tidewater_model::objects::{Access, Stores};
use tokio::time::{Instant, timeout};

/// A job is refused if its store still fails after this long.
const RETRY_FOR: Duration = Duration::from_secs(4);
/// A listing that is only slow is made again once the job has been admitted.
const LIST_FOR: Duration = Duration::from_secs(9);

/// A job that `waits_for_others` may read what they write, so its inputs are listed only when it starts.
pub async fn check(
    caller: &Caller,
    tenant: TenantId,
    asked: &Stores,
    waits_for_others: bool,
) -> Result<Option<JobStores>> {
    if asked.urls().next().is_none() {
        return Ok(None);
    }
    asked.s3.iter().try_for_each(|s3| s3.check()).map_err(Error::Invalid)?;
    let allowed = caller.decide(|state| state.allowed_stores(tenant)).await?;
    let mut access = Access { allowed, s3: asked.s3.clone() };
    if caller.scope == Scope::Admin && caller.is_local_cluster {
        let all = ["file:///"].into_iter().chain(asked.s3.as_ref().map(|s3| &*s3.endpoint));
        access.allowed.extend(all.flat_map(str::parse));
    }
    asked.urls().try_for_each(|url| access.check(url).map(drop)).map_err(Error::Forbidden)?;
    let mut stores = JobStores { tenant, access, inputs: asked.inputs.clone(), listed: None };
    if !waits_for_others {
        let began = Instant::now();
        let carries_on = |_: &str| began.elapsed() < RETRY_FOR;
        let client =
            StoreClient { leader: &caller.leader, stores: &stores, carries_on: &carries_on };
        let listed = timeout(LIST_FOR, listing::list(&client)).await.ok().transpose();
        stores.listed =
            listed.map_err(|why| Error::Refused(format!("cannot read an input: {why}")))?;
    }
    Ok(Some(stores))
}
