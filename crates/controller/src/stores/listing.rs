//! Finds the size and version of each of a job's remote inputs.

use super::client::{CarriesOn, StoreClient, odd_reply};
use super::input_paths::InputPaths;
use super::mounts::{Survey, remote_depth};
use crate::leader::Leader;
use futures::stream::{self, FuturesUnordered, StreamExt, TryStreamExt};
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::{Duration, Instant};
use tidewater_model::objects::{
    InputUrl, LONGEST_LIST_BYTES, MOST_REMOTE_INPUTS, Mount, RemoteInput, StoreError, Url,
};
use tidewater_model::{Behaviour, JobId};
use tidewater_objects::versions;
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

const URLS_AT_ONCE: usize = 16;
/// It keeps sums of sizes from overflowing, whatever a store says.
const LARGEST_BYTES: u64 = 1 << 46;
/// How long nodes are waited for, if their mounts could not show more than the others'.
const GRACE: Duration = Duration::from_secs(5);

/// A listing that ends this soon after a job's submission began, or its dependencies ended, is taken as it is.
pub const PROMPT: Duration = Duration::from_secs(9);

/// The value of [`JobStores::unchanged_since`] for a listing that is due now. It allows for a store's clock.
///
/// [`JobStores::unchanged_since`]: crate::records::JobStores::unchanged_since
pub fn halfway(now_s: f64) -> i64 {
    (now_s + PROMPT.as_secs_f64() / 2.0) as i64
}

/// For a job that has been admitted. A late listing counts only if it shows no change since it was due.
pub async fn list_as_they_were(client: &StoreClient<'_>) -> Result<Arc<[RemoteInput]>, StoreError> {
    let Some(since) = client.stores.unchanged_since else { return list(client, None).await };
    let now_s = client.leader.decide_at_once(|state| state.agreed_unix_s());
    if let Ok(left) = Duration::try_from_secs_f64(since as f64 + PROMPT.as_secs_f64() / 2.0 - now_s)
        && let Ok(listed) = tokio::time::timeout(left, list(client, None)).await
    {
        return listed;
    }
    let listed = list(client, Some(since)).await?;
    let left = BTreeSet::from_iter(listed.iter().map(|input| &input.object.url));
    match client.stores.seen_earlier.iter().find(|url| !left.contains(url)) {
        Some(removed) => Err(StoreError::Changed(removed.clone())),
        None => Ok(listed),
    }
}

/// Releases before 0.4.0 listed no empty folders.
pub fn as_shown_to(behaviour: Behaviour, inputs: Arc<[RemoteInput]>) -> Arc<[RemoteInput]> {
    if behaviour >= Behaviour::V4 {
        return inputs;
    }
    inputs.iter().filter(|it| !it.object.url.is_folder()).cloned().collect()
}

/// It comes before the job's end, so that a later outage cannot hide the removal of what it has published.
pub async fn show_output_to_readers(leader: &Leader, job: JobId, carries_on: CarriesOn<'_>) {
    for (reader, stores) in leader.decide_at_once(|state| state.readers_of_output(job)) {
        let seen =
            objects_in_s3_folders(&StoreClient::new(leader, &stores, None, carries_on)).await;
        leader.decide_at_once(|state| state.note_objects_seen(reader, seen));
    }
}

/// S3 keeps no trace of a removal, so only an earlier listing can show one. Folders that cannot be listed yet are left out.
pub async fn objects_in_s3_folders(client: &StoreClient<'_>) -> Vec<Url> {
    let request = StoreOp::List { most: MOST_REMOTE_INPUTS, unchanged_since: None };
    let (mut seen, mut list_bytes) = (Vec::new(), 0);
    for input in &client.stores.inputs {
        if input.url.bucket().is_some() && input.url.is_folder() {
            for found in list_one(client, input, &request).await.unwrap_or_default() {
                list_bytes += found.record_bytes();
                if list_bytes > LONGEST_LIST_BYTES {
                    return seen;
                }
                seen.extend(Some(found.object.url).filter(|it| !it.is_folder()));
            }
        }
    }
    seen
}

/// The smallest come first, since only so many can be mapped.
pub async fn list(
    client: &StoreClient<'_>,
    unchanged_since: Option<i64>,
) -> Result<Arc<[RemoteInput]>, StoreError> {
    let request = StoreOp::List { most: MOST_REMOTE_INPUTS, unchanged_since };
    let listings =
        Vec::from_iter(client.stores.inputs.iter().map(|input| list_one(client, input, &request)));
    let (mut listings, mut by_name) =
        (stream::iter(listings).buffered(URLS_AT_ONCE), BTreeMap::new());
    let (mut list_bytes, mut paths) = (0, InputPaths::default());
    for input in &client.stores.inputs {
        let found = listings.try_next().await?.expect("each input has a listing");
        paths.add(input, &found)?;
        list_bytes += found.iter().map(RemoteInput::record_bytes).sum::<u64>();
        by_name.extend(found.into_iter().map(|input| (input.name.clone(), input)));
        if by_name.len() > MOST_REMOTE_INPUTS || list_bytes > LONGEST_LIST_BYTES {
            return Err(too_many());
        }
    }
    paths.check()?;
    let mut inputs = Vec::from_iter(by_name.into_values());
    inputs.sort_by_key(|input| input.object.bytes);
    let latest = unchanged_since.unwrap_or(i64::MAX);
    if let Some(changed) = inputs.iter().find(|it| versions::changed_at(&it.object) > latest) {
        return Err(StoreError::Changed(changed.object.url.clone()));
    }
    // Only from then on does every change give a new version.
    let tick = inputs.iter().map(|it| versions::tick(&it.object)).max();
    if let Some(tick) = tick {
        tokio::time::sleep(tick).await;
    }
    Ok(inputs.into())
}

async fn list_shared(
    client: &StoreClient<'_>,
    url: &Url,
    request: &StoreOp,
) -> Result<StoreReply, StoreError> {
    let lane = client.lane(url);
    let _turn = if url.is_folder() { Some(lane.listings.acquire().await) } else { None };
    let survey = client.survey(url).await?;
    // This comes before the checks, since it may be what has a folder mounted.
    let listed = fullest_view(client, url, request, Survey::clone(&survey)).await;
    if !client.stores.input_mounts.is_empty() {
        client.check_input_mounts(&survey, url)?;
        client.check_input_mounts(&*client.survey_since(url, Instant::now()).await?, url)?;
    }
    listed
}

/// Nodes whose mounts differ each list it. One that lacks a mount sees less, so the fullest view counts.
async fn fullest_view(
    client: &StoreClient<'_>,
    url: &Url,
    request: &StoreOp,
    mut awaited: Survey,
) -> Result<StoreReply, StoreError> {
    let list = |(mounts, nodes): (Vec<Mount>, Vec<String>)| async move {
        (mounts, client.ask_in_turn(nodes, url, request).await)
    };
    let mut listings = FuturesUnordered::from_iter(awaited.clone().into_iter().map(list));
    let (mut best, mut trouble) = (None, odd_reply());
    loop {
        match tokio::time::timeout(GRACE, listings.next()).await {
            Ok(Some((_, Err(error)))) if error.may_pass() => trouble = error,
            Ok(Some((mounts, listed))) => {
                let nodes = awaited.remove(&mounts).map_or(0, |nodes| nodes.len());
                let view = View { mounts, nodes, listed };
                best = best.into_iter().chain([view]).max_by_key(|it| it.fullness(url));
            }
            lull => {
                let is_enough =
                    |best: &mut View| awaited.keys().all(|mounts| best.covers(mounts, url));
                if let Some(best) = best.take_if(is_enough) {
                    return best.listed;
                } else if lull.is_ok() {
                    return Err(trouble);
                }
            }
        }
    }
}

/// What the nodes with these mounts find at a URL.
struct View {
    mounts: Vec<Mount>,
    nodes: usize,
    listed: Result<StoreReply, StoreError>,
}

impl View {
    fn fullness(&self, url: &Url) -> impl Ord + use<> {
        let mut inner = self.mounts.iter().filter(|it| it.is_inside(url));
        let remote =
            (remote_depth(&self.mounts, url), inner.clone().filter(|it| it.is_remote).count());
        let files = match &self.listed {
            Ok(StoreReply::Objects(all)) => all.len(),
            // The cause may lie in a mount that others lack.
            Err(StoreError::Refused(_) | StoreError::Changed(_)) if inner.next().is_some() => {
                usize::MAX
            }
            _ => 0,
        };
        (remote, files, self.nodes)
    }

    /// Whether nodes with the `others` mounts can see nothing that these cannot.
    fn covers(&self, others: &[Mount], url: &Url) -> bool {
        let mut relevant = others.iter().filter(|it| it.bears_on(url));
        relevant.all(|other| self.mounts.iter().any(|it| it.serves_as(other)))
    }
}

async fn list_one(
    client: &StoreClient<'_>,
    input: &InputUrl,
    request: &StoreOp,
) -> Result<Vec<RemoteInput>, StoreError> {
    let InputUrl { name, url } = input;
    let listed = match url.bucket() {
        Some(_) => client.call(url, request.clone()).await,
        None => {
            tidewater_objects::retry(|| list_shared(client, url, request), client.carries_on).await
        }
    };
    let StoreReply::Objects(objects) = listed? else { return Err(odd_reply()) };
    if objects.iter().all(|it| it.url.is_folder()) {
        return Err(StoreError::Refused(format!("there are no files in {url}")));
    } else if let Some(huge) = objects.iter().find(|object| object.bytes > LARGEST_BYTES) {
        return Err(StoreError::Refused(format!("{} is too large to be an input", huge.url)));
    }
    let named = objects.into_iter().map(|object| RemoteInput {
        name: object.url.path_in(url).map_or_else(|| name.clone(), |path| format!("{name}/{path}")),
        object,
    });
    // Each file repeats the input's name, so they are counted as they are made.
    let mut list_bytes = 0;
    let counted = named.map(|input| {
        list_bytes += input.record_bytes();
        if list_bytes > LONGEST_LIST_BYTES { Err(too_many()) } else { Ok(input) }
    });
    counted.collect()
}

fn too_many() -> StoreError {
    StoreError::Refused(format!(
        "the job's URLs name more than {MOST_REMOTE_INPUTS} files, or their names are too long \
         together; name smaller folders, or split the job"
    ))
}
