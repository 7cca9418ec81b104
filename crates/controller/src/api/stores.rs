//! Checks the URLs in a request for a job, lists its remote inputs, and tries its output folder.

use super::Caller;
use crate::error::{Error, Result};
use crate::records::JobStores;
use crate::state::Scope;
use crate::stores::{RETRY_BRIEFLY_FOR, StoreClient, listing};
use futures::FutureExt;
use futures::future::OptionFuture;
use std::sync::atomic::{AtomicUsize, Ordering};
use tidewater_model::objects::{Access, InputUrl, StoreError, Stores, Url};
use tidewater_model::{JobId, TenantId};
use tokio::time::{Instant, timeout};

/// A job that `waits_for_others` may read what they write, so its inputs are listed once they have ended.
/// One whose store is only slow is admitted too, and listed afterwards.
pub async fn check(
    caller: &Caller,
    tenant: TenantId,
    asked: &Stores,
    waits_for_others: bool,
) -> Result<Option<JobStores>> {
    if asked.urls().next().is_none() {
        return Ok(None);
    }
    let asked = Stores { output: asked.output.clone().map(Url::into_folder), ..asked.clone() };
    asked.s3.iter().try_for_each(|s3| s3.check()).map_err(Error::Invalid)?;
    let allowed = caller.decide(|state| state.allowed_stores(tenant)).await?;
    let mut access = Access { allowed, s3: asked.s3.clone() };
    if caller.scope == Scope::Admin && caller.is_local_cluster {
        let all = ["file:///"].into_iter().chain(asked.s3.as_ref().map(|s3| &*s3.endpoint));
        access.allowed.extend(all.flat_map(str::parse));
    }
    asked.urls().try_for_each(|url| access.check(url).map(drop)).map_err(Error::Forbidden)?;
    let stores = JobStores {
        tenant,
        access,
        inputs: asked.inputs,
        listed: None,
        output: asked.output,
        places: Vec::new(),
        input_mounts: Default::default(),
        unchanged_since: None,
        still_allowed: None,
        seen_earlier: Vec::new(),
    };
    let (began, failures) = (Instant::now(), AtomicUsize::new(0));
    // One slow failure may still be only that of one node's way to the store.
    let carries_on = |error: &StoreError| {
        matches!(error, StoreError::Node(_))
            || failures.fetch_add(1, Ordering::Relaxed) == 0
            || began.elapsed() < RETRY_BRIEFLY_FOR
    };
    let client = StoreClient::new(&caller.leader, &stores, None, &carries_on);
    // Nobody has been told of the job by then, even if the store's clock is a little off.
    let now_s = caller.leader.decide_at_once(|state| state.agreed_unix_s());
    let halfway = listing::halfway(now_s);
    let (listing_ends, listing_has_ended) = tokio::sync::oneshot::channel();
    let list = async {
        if waits_for_others {
            return Ok(None);
        }
        let limits = caller.limits.as_ref().filter(|_| !stores.inputs.is_empty());
        let _turn = OptionFuture::from(limits.map(|it| it.store_listings.acquire())).await;
        listing::list(&client, None).await.map(Some)
    };
    let list = list.inspect(|_| _ = listing_ends.send(()));
    let mut places = Vec::new();
    let try_output = async {
        let Some(folder) = &stores.output else { return Ok(()) };
        // A late listing would take the trial's folder for a change to the inputs.
        let is_inside =
            |input: &InputUrl| folder.clone().into_folder().path_in(&input.url).is_some();
        if folder.bucket().is_none()
            && stores.inputs.iter().any(is_inside)
            && listing_has_ended.await.is_err()
        {
            return Ok(());
        }
        let writer = stores.writer(JobId(rand::random()));
        let client = StoreClient::new(&caller.leader, &stores, writer, &carries_on);
        places = client.find_places(folder).await?;
        Ok::<_, StoreError>(())
    };
    let glance = async {
        let limits = caller.limits.as_ref().filter(|_| !stores.inputs.is_empty());
        let _turn = OptionFuture::from(limits.map(|it| it.store_listings.acquire())).await;
        listing::objects_in_s3_folders(&StoreClient::new(&caller.leader, &stores, None, &|_| false))
            .await
    };
    let (listed, seen, tried, mounts) = tokio::join!(
        timeout(listing::PROMPT, list),
        OptionFuture::from(waits_for_others.then(|| timeout(listing::PROMPT, glance))),
        timeout(listing::PROMPT, try_output),
        timeout(listing::PROMPT, client.input_mounts())
    );
    let listed = listed
        .unwrap_or(Ok(None))
        .map_err(|why| Error::Refused(format!("cannot read an input: {why}")))?;
    tried
        .unwrap_or(Ok(()))
        .map_err(|why| Error::Refused(format!("cannot write the output: {why}")))?;
    let input_mounts = mounts.ok().filter(|_| listed.is_none()).unwrap_or_default();
    let unchanged_since = (listed.is_none() && !waits_for_others).then_some(halfway);
    let seen_earlier = seen.and_then(|it| it.ok()).unwrap_or_default();
    Ok(Some(JobStores { listed, places, input_mounts, unchanged_since, seen_earlier, ..stores }))
}
