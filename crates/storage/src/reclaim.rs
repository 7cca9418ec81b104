//! Makes room on a full disk out of the pages that no checkpoint needs, without writing anything.
//!
//! Such a page keeps its slot and its place in its layer's index. Only its block goes back to the filesystem,
//! so nothing need be recorded, and a crash may come at any point.
//!
//! Invariant: a page is discarded only if the table alone holds its layer, and none of the table's checkpoints
//! needs it. Readers hold their layers, and so does the ledger until it has synced their replacement. Every later
//! checkpoint builds on one in the table, so it cannot need the page either.

use crate::{checkpoint::Stack, image::Piece, merge, store::Store, table::Table};
use parking_lot::{RwLock, RwLockReadGuard, RwLockWriteGuard};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use tidewater_model::ThreadKey;
use tidewater_protocol::chain::Refusal;

/// Has merges give way, since they hold layers, and room for their copies.
#[derive(Debug, Default)]
pub struct Turns {
    lock: RwLock<()>,
    waiting: AtomicUsize,
}

impl Turns {
    pub fn merge(&self) -> RwLockReadGuard<'_, ()> {
        self.lock.read()
    }

    pub fn is_room_wanted(&self) -> bool {
        self.waiting.load(Relaxed) > 0
    }

    fn reclaim(&self) -> RwLockWriteGuard<'_, ()> {
        self.waiting.fetch_add(1, Relaxed);
        let turn = self.lock.write();
        self.waiting.fetch_sub(1, Relaxed);
        turn
    }
}

/// Frees all that can be freed without copying. No merge can take that room until the result is dropped.
pub fn run(store: &Arc<Store>) -> RwLockWriteGuard<'_, ()> {
    let turn = store.turns.reclaim();
    // Some filesystems take no blocks back, but a dropped layer's slots are used again.
    for key in discard_dead_pages(store) {
        let _ = merge::drop_dead_layers(store, key);
    }
    turn
}

/// Gives the blocks of dead pages and free slots back for the disk's other users. Says whether there were any.
pub fn run_for_others(store: &Arc<Store>) -> bool {
    let _turn = store.turns.reclaim();
    let had_dead_pages = !discard_dead_pages(store).is_empty();
    let before = store.heap.allocated_bytes();
    store.heap.trim();
    had_dead_pages || store.heap.allocated_bytes() < before
}

/// Frees what needs no room in the journal either, so that its renewal may be tried again.
pub fn run_for_journal(store: &Arc<Store>) -> RwLockWriteGuard<'_, ()> {
    let turn = store.turns.reclaim();
    discard_dead_pages(store);
    store.heap.trim();
    store.ledger.forget_failure();
    turn
}

/// Returns the threads that had some.
fn discard_dead_pages(store: &Arc<Store>) -> Vec<ThreadKey> {
    // What has been replaced is let go by a sync. If that fails, it is only left alone.
    if store.ledger.sync(store.ledger.lock()).is_err() {
        store.ledger.release_forgotten();
    }
    let mut keys = {
        let table = &store.ledger.lock().table;
        Vec::from_iter(table.keys().filter(|key| may_have_dead_pages(table, *key)))
    };
    keys.retain(|key| discard_from(store, *key) == Ok(true));
    keys
}

fn may_have_dead_pages(table: &Table, key: ThreadKey) -> bool {
    let on_disk = |layer: &Arc<Piece>| layer.pages - layer.discarded_pages.load(Relaxed);
    let mut images = table.images_of(key);
    images.any(|(_, it)| it.layers.iter().map(on_disk).sum::<u64>() > it.present_pages)
}

/// Says whether it found any.
fn discard_from(store: &Arc<Store>, key: ThreadKey) -> Result<bool, Refusal> {
    let state = store.ledger.lock_between_renewals();
    let stacks = state.table.images_of(key);
    let stacks = Vec::from_iter(stacks.map(|(key, image)| Stack {
        store: store.clone(),
        key,
        image: image.clone(),
    }));
    let layers = || stacks.iter().flat_map(|stack| &stack.image.layers);
    // Each place that a layer has in the table counts twice: there, and in `stacks`.
    let is_unread = |layer: &&Arc<Piece>| {
        Arc::strong_count(layer) == 2 * layers().filter(|it| Arc::ptr_eq(it, layer)).count()
    };
    let unread = Vec::from_iter(layers().filter(is_unread));
    drop(state);

    let mut live = Vec::new();
    for stack in &stacks {
        live.extend(stack.live_places(&stack.present()?, 0)?.iter().map(|place| place.slot));
    }
    live.sort_unstable();
    let mut has_found = false;
    for layer in unread {
        let slots = layer.span.slots().take(layer.pages as usize);
        let dead = Vec::from_iter(slots.filter(|slot| live.binary_search(slot).is_err()));
        if layer.discarded_pages.fetch_max(dead.len() as u64, Relaxed) < dead.len() as u64 {
            store.heap.discard(dead);
            has_found = true;
        }
    }
    Ok(has_found)
}
