//! Tells a client which part of a large file to send next, and fills in the chunks that are stored already.

use super::Caller;
use super::blobs::{MOST_BYTES, is_here, parse, store_error};
use crate::clock;
use crate::error::{Error, Result};
use crate::partial_uploads::Place;
use crate::store::{DraftKey, Store};
use axum::Json;
use axum::extract::Path;
use std::io::{self, Write};
use tidewater_model::Digest;
use tidewater_model::api::{ChunkOffer, MOST_OFFERED_CHUNKS, NextPart, UPLOAD_CHUNK_BYTES};
use tokio::task::block_in_place;

pub async fn offer(
    caller: Caller,
    Path(digest): Path<String>,
    Json(ChunkOffer { bytes, first, chunks }): Json<ChunkOffer>,
) -> Result<Json<NextPart>> {
    let (digest, owner) = (parse(&digest)?, caller.scope.tenant());
    let end = first.saturating_add(chunks.len() as u64);
    if bytes > MOST_BYTES
        || chunks.len() > MOST_OFFERED_CHUNKS
        || end > bytes.div_ceil(UPLOAD_CHUNK_BYTES)
    {
        return Err(Error::Invalid(format!(
            "an upload is at most {MOST_BYTES} bytes, and an offer has at most {MOST_OFFERED_CHUNKS} of its chunks"
        )));
    }
    if is_here(&caller, digest).await?.1 {
        return Ok(Json(NextPart { offset: bytes, bytes: 0 }));
    }
    let (key, partials) =
        (DraftKey { owner, digest, declared_bytes: Some(bytes) }, &caller.leader.partial_uploads);
    let places = Vec::from_iter(chunks.iter().map(|chunk| partials.lock().find(owner, chunk.0)));
    let others = partials.lock().beside(key);
    let decided = caller.decide(|state| {
        let room = state.reserve_upload(caller.scope, digest, Some(bytes))?;
        let is_theirs = |place: &Place| state.may_name(caller.scope, place.0);
        let places = Vec::from_iter(places.into_iter().map(|it| it.filter(is_theirs)));
        Ok((room, places, state.check_uploads(caller.scope, &others).is_ok()))
    });
    let (_room, places, others_fit) = decided.await??;
    let store = &caller.leader.store;
    let offered = (first..).zip(chunks.iter().map(|chunk| chunk.0));
    block_in_place(|| {
        // An idle draft is not charged, so that it can fail no job. But all of them must fit.
        if !others_fit {
            partials.lock().drop_beside(key);
        }
        partials.lock().keep(key, store.keep_draft(key), offered.clone(), clock::now());
        fill(store, key, offered.zip(places)).map(Json).map_err(store_error)
    })
}

/// Extends the draft by as many of the offered chunks as come next and are stored.
fn fill(
    store: &Store,
    key: DraftKey,
    offered: impl Iterator<Item = ((u64, Digest), Option<Place>)>,
) -> io::Result<NextPart> {
    let mut next = NextPart { offset: store.keep_draft(key).len(), bytes: 0 };
    for ((nth, chunk), place) in offered {
        let start = nth * UPLOAD_CHUNK_BYTES;
        let end = key.declared_bytes.unwrap_or(0).min(start + UPLOAD_CHUNK_BYTES);
        let place = place.filter(|place| store.has_blob(place.0));
        if end <= next.offset {
            continue;
        } else if start > next.offset + next.bytes || next.bytes > 0 && place.is_some() {
            break;
        }
        match place
            .and_then(|it| read_chunk(store, it, chunk))
            .filter(|it| it.len() as u64 == end - start)
        {
            Some(bytes) => {
                store.draft_writer(key, start).write_all(&bytes)?;
                next.offset = end;
            }
            None => next.bytes = end - next.offset,
        }
    }
    Ok(next)
}

fn read_chunk(store: &Store, (file, nth): Place, chunk: Digest) -> Option<Vec<u8>> {
    let bytes = store.blobs().read(file, nth * UPLOAD_CHUNK_BYTES, UPLOAD_CHUNK_BYTES as usize);
    bytes.ok().filter(|bytes| blake3::hash(bytes) == chunk.0)
}
