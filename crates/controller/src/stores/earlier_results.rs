//! Recognises a file in a store as a result of one of the tenant's recent arrays, by the cluster's copy of its bytes.
//!
//! This decides only under which name a replaced file is kept.

use super::client::Result;
use super::names::Output;
use super::publishing::Publisher;
use super::uploads::Contents;
use crate::output::File;
use crate::store::Segment;
use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use tidewater_model::JobId;
use tidewater_model::objects::{Found, StoreError};
use tokio::sync::OnceCell;

const MOST_ARRAYS: usize = 16;
/// More tasks of an array than this, with one name, have clashed or failed.
const MOST_TASKS: usize = 4;

/// The files that earlier arrays had under one task's names. They are looked for when first needed.
pub(super) struct EarlierResults<'a> {
    outputs: &'a [Output],
    /// A replaced file that is not recognised could be another task's, until a second task has shown otherwise.
    pub keeps_strangers_in_sight: bool,
    by_name: OnceCell<BTreeMap<String, Vec<EarlierResult>>>,
}

struct EarlierResult {
    array: JobId,
    task: u32,
    file: File,
    segments: Arc<[Segment]>,
}

impl<'a> EarlierResults<'a> {
    pub fn new(outputs: &'a [Output], keeps_strangers_in_sight: bool) -> Self {
        Self { outputs, keeps_strangers_in_sight, by_name: OnceCell::new() }
    }

    /// The index of the latest task that left what was `found`, under the name of `output`.
    pub async fn task_of(
        &self,
        publisher: &Publisher<'_>,
        output: &Output,
        found: &Found,
    ) -> Result<Option<u32>> {
        let Found::File { object, .. } = found else { return Ok(None) };
        let by_name = self.by_name.get_or_init(|| self.find(publisher)).await;
        for EarlierResult { array, task, file, segments } in
            by_name.get(&output.about.name).into_iter().flatten()
        {
            let contents = Contents::of_file(publisher.client.leader, *array, file, segments);
            match publisher.has(object, contents).await {
                Ok(true) => return Ok(Some(*task)),
                Err(unmounted @ StoreError::Unmounted(_)) => return Err(unmounted),
                // No job waits for an earlier one's files to come back.
                _ => {}
            }
        }
        Ok(None)
    }

    async fn find(&self, publisher: &Publisher<'_>) -> BTreeMap<String, Vec<EarlierResult>> {
        let (leader, tenant) = (publisher.client.leader, publisher.client.stores.tenant);
        let names = BTreeSet::from_iter(self.outputs.iter().map(|it| &it.about.name));
        let arrays = leader.decide_at_once(|state| state.publishing_arrays(tenant));
        let mut by_name = BTreeMap::<_, Vec<EarlierResult>>::new();
        for array in arrays.into_iter().filter(|&it| it != publisher.target.job).take(MOST_ARRAYS) {
            let Ok((listing, segments)) = leader.list_remaining_files(array).await else {
                continue;
            };
            let segments = Arc::<[Segment]>::from(segments);
            for (((task, _), name), file) in
                listing.files.iter().filter(|it| names.contains(&it.0.1))
            {
                let all = by_name.entry(name.clone()).or_default();
                let has_room = all.iter().filter(|it| it.array == array).count() < MOST_TASKS;
                all.extend(task.filter(|_| has_room).map(|task| EarlierResult {
                    array,
                    task,
                    file: file.clone(),
                    segments: segments.clone(),
                }));
            }
        }
        by_name
    }
}
