//! Copies one of a job's files to this machine, over as many connections as that takes.
//!
//! Invariant: all of a copy comes from one delivery of the file, which the reply's `ETag` names.

use crate::http::{Controller, Failure, LONG_SILENCE, escape};
use crate::{Client, Error};
use std::fmt::Display;
use std::fs::File;
use std::io::Read;
use std::os::unix::fs::FileExt;
use std::path::Path;
use tidewater_model::api::OutputFile;
use ureq::http::{HeaderValue, Request, StatusCode, header};

struct Download<'a> {
    route: String,
    to: &'a Path,
    copy: File,
    copied_bytes: u64,
    version: Option<HeaderValue>,
}

impl Client {
    /// Copies one of [`Client::files`] to the path `to`, with holes where it has only zeros, and syncs it.
    pub fn download(&self, job: impl Display, file: &OutputFile, to: &Path) -> Result<(), Error> {
        let task = file.task.map_or(String::new(), |index| format!("&task={index}"));
        let (job, name) = (escape(job), escape(&file.name));
        let route = format!("jobs/{job}/file?thread={}&name={name}{task}", file.thread);
        let copy = File::create(to).map_err(Error::file(to))?;
        let mut download = Download { route, to, copy, copied_bytes: 0, version: None };
        let mut most_bytes = 0;
        while let Err(error) = self.retry(|controller| download.go_on(controller)) {
            if !matches!(error, Error::Unreachable { .. }) || download.copied_bytes <= most_bytes {
                return Err(error);
            }
            most_bytes = download.copied_bytes;
        }
        let Download { copy, copied_bytes, .. } = download;
        // A network disk tells of a failed write only now.
        copy.set_len(copied_bytes).and_then(|()| copy.sync_all()).map_err(Error::file(to))
    }
}

impl Download<'_> {
    fn go_on(&mut self, controller: &Controller) -> Result<(), Failure> {
        let mut request = Request::get("/");
        if let Some(version) = &self.version {
            let range = format!("bytes={}-", self.copied_bytes);
            request = request.header(header::RANGE, range).header(header::IF_RANGE, version);
        }
        let response = controller.run(request, &self.route, (), LONG_SILENCE)?;
        if response.status() != StatusCode::PARTIAL_CONTENT && self.copied_bytes > 0 {
            self.copy.set_len(0).map_err(Error::file(self.to))?;
            self.copied_bytes = 0;
        }
        self.version = response.headers().get(header::ETAG).cloned();
        let mut from = response.into_body().into_reader();
        let (mut buffer, zeros) = (vec![0; 1 << 18], vec![0; 1 << 18]);
        loop {
            let len =
                from.read(&mut buffer).map_err(|error| Failure::Passing(error.to_string()))?;
            if len == 0 {
                return Ok(());
            } else if buffer[..len] != zeros[..len] {
                self.copy
                    .write_all_at(&buffer[..len], self.copied_bytes)
                    .map_err(Error::file(self.to))?;
            }
            self.copied_bytes += len as u64;
        }
    }
}
