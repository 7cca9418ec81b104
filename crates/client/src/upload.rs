//! Sends contents to the cluster by their hash.
//!
//! Large ones go in parts. The hashes of their chunks are offered first, so only those that the cluster lacks are sent,
//! and an upload that was cut goes on where it had got to.

use crate::http::{Controller, Failure, LONG_SILENCE, STALL, parse, read};
use crate::{Client, Error, Upload};
use std::collections::BTreeMap;
use std::fs::File;
use std::io::{self, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::Path;
use tidewater_model::Digest;
use tidewater_model::api::{Chunk, ChunkOffer, NextPart, UPLOAD_CHUNK_BYTES};
use ureq::SendBody;
use ureq::http::{Method, Request, header};

/// So many are hashed before any is sent, and are then still in the page cache.
const OFFERED_CHUNKS: u64 = 16;
/// How often the cluster may lose what it has of one file, as it does when its leader changes.
const MOST_FRESH_STARTS: u32 = 20;

/// Bytes that have been hashed, and that `open` reads again from any offset.
pub(crate) struct Contents<'a, Open> {
    pub digest: Digest,
    pub bytes: u64,
    /// It is only for messages.
    path: &'a Path,
    open: Open,
}

impl<'a, R: Read, Open: Fn(u64) -> io::Result<R>> Contents<'a, Open> {
    pub fn read(path: &'a Path, open: Open) -> Result<Self, Error> {
        let mut hasher = blake3::Hasher::new();
        open(0).and_then(|it| hasher.update_reader(it)).map_err(Error::file(path))?;
        Ok(Self { digest: Digest(hasher.finalize().into()), bytes: hasher.count(), path, open })
    }

    fn open(&self, offset: u64) -> Result<R, Error> {
        (self.open)(offset).map_err(Error::file(self.path))
    }

    /// The chunks from `offset` on. `hashes` has those of earlier offers.
    fn offer(&self, offset: u64, hashes: &mut BTreeMap<u64, Chunk>) -> Result<ChunkOffer, Error> {
        let first = offset / UPLOAD_CHUNK_BYTES;
        let numbers = first..self.bytes.div_ceil(UPLOAD_CHUNK_BYTES).min(first + OFFERED_CHUNKS);
        if let Some(unknown) = numbers.clone().find(|nth| !hashes.contains_key(nth)) {
            let mut reader = self.open(unknown * UPLOAD_CHUNK_BYTES)?;
            for nth in unknown..numbers.end {
                let mut hasher = blake3::Hasher::new();
                let chunk = reader.by_ref().take(UPLOAD_CHUNK_BYTES);
                hasher.update_reader(chunk).map_err(Error::file(self.path))?;
                hashes.insert(nth, Chunk(Digest(hasher.finalize().into())));
            }
        }
        Ok(ChunkOffer {
            bytes: self.bytes,
            first,
            chunks: numbers.map(|nth| hashes[&nth]).collect(),
        })
    }

    fn put(
        &self,
        to: &Controller,
        part: Range<u64>,
        route: &str,
        show: &mut dyn FnMut(Upload),
    ) -> Result<(), Failure> {
        let upload = Upload { path: self.path, sent_bytes: part.start, total_bytes: self.bytes };
        let len = part.end - part.start;
        let mut file =
            Watched { file: self.open(part.start)?.take(len), upload, show, failure: None };
        let request = Request::put("/").header(header::CONTENT_LENGTH, len);
        let sent = to.run(request, route, SendBody::from_reader(&mut file), STALL);
        file.failure.map_or(sent.map(drop), |error| Err(Error::file(self.path)(error).into()))
    }
}

/// Reads an open file from an offset of its own.
pub(crate) struct ReaderAt<'a>(pub &'a File, pub u64);

impl Read for ReaderAt<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read_at(buffer, self.1).inspect(|&len| self.1 += len as u64)
    }
}

impl Client {
    /// Sends them unless the cluster has them. `path` is only for messages. Their hash and length may be `known` already.
    pub(crate) fn upload_contents<R: Read>(
        &self,
        path: &Path,
        known: Option<(Digest, u64)>,
        open: impl Fn() -> io::Result<R>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Digest, Error> {
        let open_at = |offset| {
            let mut reader = open()?;
            io::copy(&mut reader.by_ref().take(offset), &mut io::sink()).map(|_| reader)
        };
        let contents = match known {
            Some((digest, bytes)) => Contents { digest, bytes, path, open: open_at },
            None => Contents::read(path, open_at)?,
        };
        self.send_if_lacking(&contents, show)
    }

    /// The same for a file, of which any part can be read without what comes before.
    pub(crate) fn upload_file(
        &self,
        path: &Path,
        file: &File,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Digest, Error> {
        self.send_if_lacking(&Contents::read(path, |offset| Ok(ReaderAt(file, offset)))?, show)
    }

    fn send_if_lacking<R: Read>(
        &self,
        contents: &Contents<impl Fn(u64) -> io::Result<R>>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<Digest, Error> {
        // The leader answers only once it has read the whole file back, and it is on a majority of disks.
        self.however_long(|| match self.has_upload(contents.digest)? {
            true => Ok(()),
            false => self.send_once(contents, show),
        })?;
        Ok(contents.digest)
    }

    fn has_upload(&self, digest: Digest) -> Result<bool, Error> {
        match self.bytes(Method::HEAD, &format!("blobs/{digest}")) {
            Ok(_) => Ok(true),
            Err(error) if error.is_not_found() => Ok(false),
            // A reply to HEAD has no body to give the reason in.
            Err(error @ Error::Refused { .. }) => Err(self.cluster().err().unwrap_or(error)),
            Err(error) => Err(error),
        }
    }

    /// Sends them without asking first.
    pub(crate) fn send_contents<R: Read>(
        &self,
        contents: &Contents<impl Fn(u64) -> io::Result<R>>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<(), Error> {
        self.however_long(|| self.send_once(contents, show))
    }

    pub(crate) fn put_whole<R: Read>(
        &self,
        route: &str,
        contents: &Contents<impl Fn(u64) -> io::Result<R>>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<(), Error> {
        self.retry(|controller| contents.put(controller, 0..contents.bytes, route, show))
    }

    fn send_once<R: Read>(
        &self,
        contents: &Contents<impl Fn(u64) -> io::Result<R>>,
        show: &mut dyn FnMut(Upload),
    ) -> Result<(), Error> {
        if contents.bytes <= UPLOAD_CHUNK_BYTES {
            return self.put_whole(&format!("blobs/{}", contents.digest), contents, show);
        }
        let (mut offset, mut hashes, mut fresh_starts) = (0, BTreeMap::new(), 0);
        // Each step that gets further begins the client's patience afresh.
        let mut step = |controller: &Controller| {
            let offer = serde_json::json!(contents.offer(offset, &mut hashes)?).to_string();
            let route = format!("blobs/{}/chunks", contents.digest);
            let reply = controller.send(Method::PUT, &route, offer.as_bytes(), LONG_SILENCE)?;
            let next: NextPart = parse(&read(reply)?)?;
            fresh_starts += u32::from(next.offset < offset);
            if fresh_starts > MOST_FRESH_STARTS {
                let path = contents.path.display();
                return Err(Error::Invalid(format!(
                    "the cluster keeps losing what it has of {path}; see `tidewater health`"
                ))
                .into());
            } else if std::mem::replace(&mut offset, next.offset) != next.offset {
                return Ok(false);
            }
            let part = offset..contents.bytes.min(offset.saturating_add(next.bytes));
            let route =
                format!("blobs/{}?offset={offset}&bytes={}", contents.digest, contents.bytes);
            contents.put(controller, part.clone(), &route, show)?;
            offset = part.end;
            Ok(offset == contents.bytes)
        };
        while !self.retry(&mut step)? {}
        Ok(())
    }
}

/// Reports on a file as it is read.
struct Watched<'a, R> {
    file: io::Take<R>,
    upload: Upload<'a>,
    show: &'a mut dyn FnMut(Upload),
    /// It is the file's, and not the connection's, so another try would not help.
    failure: Option<io::Error>,
}

impl<R: Read> Read for Watched<'_, R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let read = self.file.read(buffer).and_then(|len| match len {
            0 if self.file.limit() > 0 && !buffer.is_empty() => {
                Err(io::Error::other("it changed while it was being sent"))
            }
            len => Ok(len),
        });
        let len = read.map_err(|error| self.failure.insert(error).kind())?;
        self.upload.sent_bytes += len as u64;
        (self.show)(self.upload);
        Ok(len)
    }
}
