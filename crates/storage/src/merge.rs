//! Reclaims superseded pages, by copying the live ones out of layers that hold few.
//!
//! Once merges have caught up, a checkpoint's layers hold at most half as much again as its pages.
//! Each page that is copied to save space frees at least a third of a page, so the cost of merging
//! follows the bytes that changed. Layers that are merely too many are merged in tiers of like size.
//!
//! A merge needs room for its copies. Without that it takes only the layers that are cheap to copy, and leaves
//! the rest to [`crate::reclaim`].

use crate::{
    PAGE,
    checkpoint::Stack,
    free_list::BLOCK_SLOTS,
    heap::Block,
    image::{Image, LayerWriter},
    store::Store,
    table::{Change, Table},
};
use std::sync::Arc;
use tidewater_model::ThreadKey;
use tidewater_protocol::chain::{Refusal, Stamp};

/// Each layer costs a reader one more request for its index, and one for each range it reads.
const MOST_LAYERS: usize = 8;

/// Waste that is not worth a merge.
const SLACK_PAGES: u64 = 16;

const COPY_PAGES: usize = 4 * BLOCK_SLOTS as usize;

pub fn is_due(image: &Image) -> bool {
    first_to_examine(&sizes(image), image.present_pages).is_some()
}

/// Whether saves have outrun merging so far that they must wait for it.
pub fn is_overdue(image: &Image) -> bool {
    image.layers.len() > 4 * MOST_LAYERS
        || sizes(image).iter().sum::<u64>() > 4 * (image.present_pages + SLACK_PAGES)
}

/// Merges the thread's layers if that is due, giving up when `go_on` says so.
pub fn run(store: &Arc<Store>, key: ThreadKey, go_on: impl Fn() -> bool) {
    let _turn = store.turns.merge();
    let go_on = || !store.turns.is_room_wanted() && go_on();
    let outcome = [Reach::Due, Reach::Cheap, Reach::Dead]
        .into_iter()
        .map(|reach| merge(store, key, reach, go_on))
        .find(|outcome| *outcome != Err(Refusal::Full));
    if let Err(refusal) = outcome.unwrap_or(Err(Refusal::Full)) {
        tracing::debug!(thread = %key, %refusal, "a merge is put off until the next save");
    }
}

/// Drops the layers that have no live page. That takes no room in the heap.
pub fn drop_dead_layers(store: &Arc<Store>, key: ThreadKey) -> Result<(), Refusal> {
    merge(store, key, Reach::Dead, || true)
}

/// Which layers a merge replaces.
#[derive(Clone, Copy, PartialEq)]
enum Reach {
    Due,
    /// Those that are nearly dead, or tiny.
    Cheap,
    Dead,
}

fn merge(
    store: &Arc<Store>,
    key: ThreadKey,
    reach: Reach,
    go_on: impl Fn() -> bool,
) -> Result<(), Refusal> {
    let Some((stamp, _, image)) = store.image(key)? else { return Ok(()) };
    let (sizes, present_pages) = (sizes(&image), image.present_pages);
    let first = match reach {
        Reach::Due => first_to_examine(&sizes, present_pages),
        Reach::Cheap | Reach::Dead => Some(0),
    };
    let Some(first) = first else { return Ok(()) };
    let stack = Stack { store: store.clone(), key, image };
    let mut places = stack.live_places(&stack.present()?, first)?;
    let mut live = vec![0; sizes.len()];
    places.iter().for_each(|place| live[place.layer] += 1);
    let victims = match reach {
        Reach::Due => choose_victims(&sizes, &live, first),
        Reach::Cheap => {
            let is_tiny = |at: usize| sizes.len() > MOST_LAYERS && 256 * live[at] <= present_pages;
            (0..sizes.len()).filter(|&at| 16 * live[at] <= sizes[at] || is_tiny(at)).collect()
        }
        Reach::Dead => (0..sizes.len()).filter(|&at| live[at] == 0).collect(),
    };
    if victims.is_empty() {
        return Ok(());
    }
    places.retain(|place| victims.contains(&place.layer));
    // A kept checkpoint goes on needing the originals, and its job may need that room to replace it.
    if reach == Reach::Due
        && store.ledger.lock().table.images_of(key).count() > 1
        && 16 * places.len() as u64 > present_pages
        && !store.heap.is_roomy_with(places.len() as u64)
    {
        return Err(Refusal::Full);
    }

    let mark = store.heap.mark();
    let mut writer = LayerWriter::for_merge(store, places.len() as u64 + 1);
    let mut pages = Block::zeroed(places.len().min(COPY_PAGES) * PAGE);
    for places in places.chunks(COPY_PAGES) {
        if !go_on() || !is_still_beneath(&stack, stamp, &store.ledger.lock().table) {
            return Ok(());
        }
        let pages = &mut pages[..places.len() * PAGE];
        stack.read(places, pages)?;
        writer.push(places.iter().map(|place| place.address), pages)?;
    }
    let merged = writer.finish()?;
    if merged.is_some() && store.heap.sync()? != mark {
        return Ok(());
    }
    let results = store.record([Change::Merge { key, victims, merged }], |state, entry| {
        if is_still_beneath(&stack, stamp, &state.table) { state.apply(entry) } else { Ok(()) }
    });
    results.into_iter().collect()
}

/// Deltas may be added on top during a merge. Any other change makes the merge moot. A kept checkpoint
/// that has been gone back to may have the same layers, and need more of their pages.
fn is_still_beneath(seen: &Stack, stamp: Stamp, table: &Table) -> bool {
    let Ok(Some((newest, _, now))) = table.image(seen.key) else { return false };
    if !newest.serves_as(stamp, stamp.lineage) {
        return false;
    }
    let (seen, now) = (&seen.image.layers, &now.layers);
    seen.len() <= now.len() && seen.iter().zip(now).all(|(seen, now)| Arc::ptr_eq(seen, now))
}

fn sizes(image: &Image) -> Vec<u64> {
    image.layers.iter().map(|layer| layer.pages).collect()
}

/// The lowest layer that a merge should look at, if one is due. A large old layer is left alone,
/// index and all, until there is enough waste to pay for it.
fn first_to_examine(sizes: &[u64], present_pages: u64) -> Option<usize> {
    if sizes.iter().sum::<u64>() > present_pages + present_pages / 2 + SLACK_PAGES {
        return Some(0);
    }
    let is_in_tier = |&at: &usize| sizes[at] <= 2 * sizes[at + 1..].iter().sum::<u64>();
    (sizes.len() > MOST_LAYERS)
        .then(|| (0..sizes.len()).find(is_in_tier).unwrap_or(sizes.len() - 2))
}

/// The layers to replace: those that are a quarter dead, or all from `first` if too many are left.
fn choose_victims(sizes: &[u64], live: &[u64], first: usize) -> Vec<usize> {
    let examined = first..sizes.len();
    let sparse: Vec<_> = examined.clone().filter(|&at| 4 * live[at] < 3 * sizes[at]).collect();
    if sizes.len() - sparse.len() < MOST_LAYERS - 1 { sparse } else { examined.collect() }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_hot_corner_of_a_cold_heap_is_reclaimed_without_copying() {
        let sizes = [500_000, 100, 100, 100, 100, 100, 100, 100, 100];
        assert_eq!(first_to_examine(&sizes[..8], 500_000), None);
        assert_eq!(first_to_examine(&sizes, 500_000), Some(1));
        let live = [0, 0, 0, 0, 0, 0, 0, 0, 100];
        assert_eq!(choose_victims(&sizes, &live, 1), [1, 2, 3, 4, 5, 6, 7]);
    }

    #[test]
    fn a_hot_heap_copies_only_its_few_cold_pages() {
        assert_eq!(first_to_examine(&[1000, 990], 1000), Some(0));
        assert_eq!(choose_victims(&[1000, 990], &[10, 990], 0), [0]);
    }
}
