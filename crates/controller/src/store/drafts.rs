//! The files that clients are uploading.
//!
//! One owner's uploads of the same file write a single draft, and whichever is ahead extends it. So
//! together they take the room of one, and none waits for another. The digest is checked at the end.

use super::Store;
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::io::{self, ErrorKind, Write};
use std::sync::{Arc, Weak};
use tidewater_model::{Digest, TenantId};
use tidewater_storage::BlobWriter;

/// Uploads that agree in all of this share a draft.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct DraftKey {
    pub owner: Option<TenantId>,
    pub digest: Digest,
    pub declared_bytes: Option<u64>,
}

pub type Drafts = Mutex<BTreeMap<DraftKey, Weak<Mutex<Draft>>>>;

/// One that a failure has spoilt is emptied, so that the next upload starts it afresh.
#[derive(Default)]
pub struct Draft {
    writer: Option<BlobWriter>,
    len: u64,
    is_stored: bool,
}

/// A draft lasts while this is held, though no request is writing it.
pub struct KeptDraft(Arc<Mutex<Draft>>);

/// One upload's way into a draft. It leaves the disk's reserve alone.
pub struct DraftWriter<'a> {
    store: &'a Store,
    key: DraftKey,
    draft: Arc<Mutex<Draft>>,
    offset: u64,
    /// Some of the draft's bytes came from another upload.
    was_behind: bool,
}

impl Store {
    /// For the file's bytes from `offset` on.
    pub fn draft_writer(&self, key: DraftKey, offset: u64) -> DraftWriter<'_> {
        DraftWriter { store: self, key, draft: self.keep_draft(key).0, offset, was_behind: false }
    }

    pub fn keep_draft(&self, key: DraftKey) -> KeptDraft {
        let mut drafts = self.drafts.lock();
        drafts.retain(|_, draft| draft.strong_count() > 0);
        let draft = drafts.get(&key).and_then(Weak::upgrade).unwrap_or_default();
        drafts.insert(key, Arc::downgrade(&draft));
        KeptDraft(draft)
    }
}

impl KeptDraft {
    pub fn is_in_use(&self) -> bool {
        Arc::strong_count(&self.0) > 1
    }

    pub fn len(&self) -> u64 {
        self.0.lock().len
    }
}

impl DraftWriter<'_> {
    pub fn offset(&self) -> u64 {
        self.offset
    }

    pub fn finish(self) -> io::Result<()> {
        let mut draft = self.draft.lock();
        if draft.is_stored {
            return Ok(());
        }
        if draft.len < self.offset {
            return Err(spoilt());
        }
        let is_all_its_own = !self.was_behind && draft.len == self.offset;
        self.take_writer(&mut draft)?.finish().map_err(|error| match error.kind() {
            ErrorKind::InvalidData if !is_all_its_own => spoilt(),
            _ => error,
        })?;
        draft.is_stored = true;
        Ok(())
    }

    /// Leaves the draft empty.
    fn take_writer(&self, draft: &mut Draft) -> io::Result<BlobWriter> {
        let writer = std::mem::take(draft).writer;
        writer.map_or_else(|| self.store.blobs().writer(self.key.digest), Ok)
    }
}

impl Write for DraftWriter<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        let (mut draft, end) = (self.draft.lock(), self.offset + bytes.len() as u64);
        self.was_behind |= draft.len > self.offset;
        if !draft.is_stored && end > draft.len {
            let new = &bytes[draft.len.checked_sub(self.offset).ok_or_else(spoilt)? as usize..];
            self.store.disk.check_room_for_upload(draft.len, new.len() as u64)?;
            let mut writer = self.take_writer(&mut draft)?;
            writer.write_all(new)?;
            (draft.writer, draft.len) = (Some(writer), end);
        }
        self.offset = end;
        Ok(bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn spoilt() -> io::Error {
    io::Error::other("another upload of the same file failed beside it; try again")
}
