//! Finds the size and version of each of a job's remote inputs.

use super::StoreClient;
use futures::stream::{self, StreamExt, TryStreamExt};
use std::collections::BTreeMap;
use std::sync::Arc;
use tidewater_model::objects::{InputUrl, MOST_REMOTE_INPUTS, RemoteInput, StoreError};
use tidewater_protocol::wire::stores::{StoreOp, StoreReply};

const URLS_AT_ONCE: usize = 16;
/// It keeps sums of sizes from overflowing, whatever a store says.
const LARGEST_BYTES: u64 = 1 << 46;
/// The list is one record of the catalog, and goes to every worker.
const LONGEST_LIST_BYTES: u64 = 4 << 20;

/// The smallest come first, since only so many can be mapped.
pub async fn list(client: &StoreClient<'_>) -> Result<Arc<[RemoteInput]>, StoreError> {
    let listings = Vec::from_iter(client.stores.inputs.iter().map(|input| list_one(client, input)));
    let (mut listings, mut by_name) =
        (stream::iter(listings).buffered(URLS_AT_ONCE), BTreeMap::new());
    let mut list_bytes = 0;
    while let Some(found) = listings.try_next().await? {
        list_bytes += found.iter().map(RemoteInput::record_bytes).sum::<u64>();
        by_name.extend(found.into_iter().map(|input| (input.name.clone(), input)));
        if by_name.len() > MOST_REMOTE_INPUTS || list_bytes > LONGEST_LIST_BYTES {
            return Err(too_many());
        }
    }
    let mut inputs = Vec::from_iter(by_name.into_values());
    inputs.sort_by_key(|input| input.object.bytes);
    Ok(inputs.into())
}

async fn list_one(
    client: &StoreClient<'_>,
    input: &InputUrl,
) -> Result<Vec<RemoteInput>, StoreError> {
    let InputUrl { name, url } = input;
    let StoreReply::Objects(objects) =
        client.call(url, StoreOp::List { most: MOST_REMOTE_INPUTS }).await?
    else {
        return Err(super::odd_reply());
    };
    if objects.is_empty() {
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
