//! Uploads of programs and inputs.

use super::Caller;
use crate::error::{Error, Result};
use crate::leader::Leader;
use crate::state::State;
use crate::store::{DraftKey, Item, PIECE_BYTES};
use axum::body::{Body, HttpBody};
use axum::extract::{Path, Query};
use axum::http::StatusCode;
use futures::StreamExt;
use std::io::{self, BufWriter, ErrorKind, Write};
use tidewater_model::{Digest, INPUT_SPACE, TenantId};
use tokio::task::block_in_place;
use tokio::time::timeout;

/// No larger file could be mapped by a job.
pub const MOST_BYTES: u64 = INPUT_SPACE.end - INPUT_SPACE.start;

/// What is to be decided about files, given their sizes, as soon as they are kept.
pub trait Use: FnOnce(&mut State, &[u64]) -> Result<()> + Send + 'static {}

impl<T: FnOnce(&mut State, &[u64]) -> Result<()> + Send + 'static> Use for T {}

pub async fn has(caller: Caller, Path(digest): Path<String>) -> Result<()> {
    match keep_again(&caller, caller.scope.tenant(), &[parse(&digest)?]).await {
        // A refusal has no body here, so it is left for the upload to make.
        Err(Error::Refused(why)) => Err(Error::NotFound(why)),
        outcome => outcome.map(drop),
    }
}

/// Like [`keep`], for files that the caller names without sending them. Another tenant's file is
/// missing like any other, or a guess at its contents could be confirmed, and the file then read.
pub async fn keep_again(
    caller: &Caller,
    owner: Option<TenantId>,
    digests: &[Digest],
) -> Result<Vec<u64>> {
    keep_again_for(caller, owner, digests, |_, _| Ok(())).await
}

/// The same. `put_to_use` is given their sizes, and is saved in the same commit.
pub async fn keep_again_for(
    caller: &Caller,
    owner: Option<TenantId>,
    digests: &[Digest],
    put_to_use: impl Use,
) -> Result<Vec<u64>> {
    let find = |state: &mut State| digests.iter().find(|&&it| !state.may_name(caller.scope, it));
    if let Some(digest) = caller.decide(find).await? {
        return Err(Error::NotFound(format!("there is no upload {digest}; upload it again")));
    }
    keep(caller, owner, digests, put_to_use).await
}

/// Returns the sizes of stored files, once a majority of the controllers hold them and the catalog
/// has them as `owner`'s. Only then may the caller be told that they are stored.
async fn keep(
    caller: &Caller,
    owner: Option<TenantId>,
    digests: &[Digest],
    put_to_use: impl Use,
) -> Result<Vec<u64>> {
    let store = &caller.leader.store;
    let size = |digest| std::fs::metadata(store.blobs().path(digest)).map(|file| file.len());
    // Asking for a file keeps it from being collected, so the room for it must come first.
    let here = Vec::from_iter(digests.iter().filter_map(|&it| Some((it, size(it).ok()?))));
    caller.decide(|state| state.check_uploads(caller.scope, &here)).await??;
    let mut files = Vec::new();
    for &digest in digests {
        store.secure(Item::Blob(digest)).await.map_err(|error| match store_error(error) {
            // An upload has the leader give way if the others have room.
            Error::Refused(why) => Error::NotFound(format!("{why}, or upload the file again")),
            error => error,
        })?;
        files.push((digest, size(digest).map_err(store_error)?));
    }
    let kept = caller.decide(|state| {
        state.check_uploads(caller.scope, &files)?;
        files.iter().for_each(|&(digest, bytes)| state.keep_upload(owner, digest, bytes));
        let sizes = Vec::from_iter(files.iter().map(|(_, bytes)| *bytes));
        put_to_use(state, &sizes).map(|()| sizes)
    });
    kept.await?
}

/// The body is a part of a file of so many `bytes`. Without those, it is all of one.
#[derive(Clone, Copy, Default, serde::Deserialize)]
pub struct Part {
    #[serde(default)]
    offset: u64,
    bytes: Option<u64>,
}

/// Whether the caller has sent the file before, and whether it is then still on this disk.
pub async fn is_here(caller: &Caller, digest: Digest) -> Result<(bool, bool)> {
    // Looking for a file keeps it from being collected, so only its owner may.
    let is_theirs = caller.decide(|state| state.claim_upload(caller.scope, digest)).await?;
    let look = || caller.leader.store.has_sound_blob(digest);
    Ok((is_theirs, is_theirs && block_in_place(look).map_err(store_error)?))
}

pub async fn upload(
    caller: Caller,
    Path(digest): Path<String>,
    Query(part): Query<Part>,
    body: Body,
) -> Result<StatusCode> {
    let owner = caller.scope.tenant();
    accept(caller, owner, (parse(&digest)?, part), body, |_, _| Ok(())).await
}

/// Stores the body, and once the file is whole keeps it as `owner`'s.
pub async fn accept(
    caller: Caller,
    owner: Option<TenantId>,
    (digest, part): (Digest, Part),
    body: Body,
    put_to_use: impl Use,
) -> Result<StatusCode> {
    let _sending = caller.leader.decide_at_once(|state| state.begin_sending(caller.scope));
    let (store, len) = (&caller.leader.store.clone(), body.size_hint().exact());
    let end = len.and_then(|len| len.checked_add(part.offset));
    let fits = |bytes| bytes <= MOST_BYTES && end.is_some_and(|end| end <= bytes);
    if !part.bytes.map_or(part.offset == 0, fits) {
        return Err(Error::Invalid(
            "a part needs a Content-Length, and must lie within `bytes`".into(),
        ));
    }
    let declared = part.bytes.or(len);
    // One that is here already is only checked, since a second copy would need room of its own.
    let (is_theirs, is_here) = is_here(&caller, digest).await?;
    let reserve = |state: &mut State| state.reserve_upload(caller.scope, digest, declared);
    let room = if is_here { Ok(None) } else { caller.decide(reserve).await?.map(Some) };
    let room = match room {
        Ok(room) => room,
        Err(refusal) => return receive(body, io::sink()).await.and(Err(refusal)),
    };
    let draft = DraftKey { owner: caller.scope.tenant(), digest, declared_bytes: declared };
    let left_bytes = declared.filter(|_| !is_here).map_or(0, |bytes| bytes - part.offset);
    let arrival = block_in_place(|| store.expect(left_bytes));
    if is_here && part.bytes.is_some() {
        receive(body, io::sink()).await?;
    } else if is_here {
        let found = Digest(receive(body, blake3::Hasher::new()).await?.finalize().into());
        if found != digest {
            let text = format!("the bytes hash to {found}, not {digest}; send the file again");
            return Err(Error::Invalid(text));
        }
    } else if let Err(error) = write(&caller.leader, draft, part, body).await {
        // Only a full disk refuses here.
        if let (Error::Refused(_), Some(bytes)) = (&error, declared.and(arrival.lacked_bytes))
            && store.others_have_room(bytes, is_theirs.then_some(digest)).await
        {
            caller.leader.lacks_room.notify_one();
            return Err(Error::NotLeader);
        }
        return Err(error);
    }
    if end != declared {
        return Ok(StatusCode::ACCEPTED);
    }
    // The file is on the disk now, so a client that hangs up must not escape its charge.
    let confirm = tokio::spawn(async move {
        let kept = keep(&caller, owner, &[digest], put_to_use).await;
        if kept.is_err() {
            let charge = |state: &mut State| state.leave_unconfirmed(caller.scope, digest, room);
            caller.leader.decide_at_once(charge);
        }
        kept
    });
    confirm.await.map_err(|_| Error::NotLeader)?.map(|_| StatusCode::NO_CONTENT)
}

/// Puts the body on this controller's disk. If it ends the file, that is checked and stored.
async fn write(leader: &Leader, draft: DraftKey, part: Part, body: Body) -> Result<()> {
    let writer = receive(body, leader.store.draft_writer(draft, part.offset)).await?;
    if part.bytes.is_some_and(|bytes| writer.offset() < bytes) {
        return Ok(());
    }
    block_in_place(|| {
        let finished = writer.finish();
        leader.partial_uploads.lock().finish(draft);
        finished.map_err(store_error)
    })
}

/// Copies the body into `writer`. After a failure the rest is still read, or the client would never
/// hear why.
async fn receive<W: Write>(body: Body, writer: W) -> Result<W> {
    let mut writer = Ok(BufWriter::with_capacity(PIECE_BYTES, writer));
    let (mut body, mut bytes) = (body.into_data_stream(), 0);
    let broken = || Error::Invalid("the upload broke off; send it again".into());
    while let Some(piece) =
        timeout(super::LONGEST_SILENCE, body.next()).await.map_err(|_| broken())?
    {
        let piece = piece.map_err(|_| broken())?;
        bytes += piece.len() as u64;
        if bytes > MOST_BYTES {
            return Err(Error::Invalid(format!("an upload is at most {MOST_BYTES} bytes")));
        }
        writer = writer.and_then(|mut to| block_in_place(|| to.write_all(&piece)).map(|()| to));
    }
    block_in_place(|| writer?.into_inner().map_err(io::Error::from)).map_err(store_error)
}

pub fn store_error(error: io::Error) -> Error {
    match error.kind() {
        ErrorKind::InvalidData => Error::Invalid(error.to_string()),
        ErrorKind::NotFound => Error::NotFound(format!("{error}; upload it again")),
        ErrorKind::StorageFull | ErrorKind::QuotaExceeded | ErrorKind::FileTooLarge => {
            Error::Refused(format!("the controller's disk is full ({error}); make room on it"))
        }
        _ => Error::Unavailable(format!("the upload cannot be stored just now: {error}")),
    }
}

pub fn parse(digest: &str) -> Result<Digest> {
    digest.parse().map_err(|error| Error::Invalid(format!("{error}")))
}
