//! Finds the objects among a job's inputs that would hide one another.
//!
//! Keys in S3 are not paths: `a` can exist beside `a/x`, and two buckets can have the same key. A job has one tree.

use std::collections::BTreeMap;
use tidewater_model::objects::{InputUrl, RemoteInput, StoreError, Url};

/// Which object each path leads to. Empty folders hide nothing, and are left out.
#[derive(Default)]
pub struct InputPaths(BTreeMap<String, Url>);

impl InputPaths {
    /// `found` is the listing of `input`.
    pub fn add(&mut self, input: &InputUrl, found: &[RemoteInput]) -> Result<(), StoreError> {
        // The client gives such an input its key as a second name.
        let base_name = input.url.path().trim_end_matches('/').rsplit('/').next();
        let has_two = input.url.bucket().is_some() && base_name == Some(&input.name);
        for RemoteInput { name, object } in found.iter().filter(|it| !it.object.url.is_folder()) {
            self.claim(name, &object.url)?;
            if has_two {
                self.claim(object.url.path(), &object.url)?;
            }
        }
        Ok(())
    }

    fn claim(&mut self, path: &str, url: &Url) -> Result<(), StoreError> {
        match self.0.insert(path.into(), url.clone()) {
            Some(other) if other != *url => Err(StoreError::Refused(format!(
                "the inputs {other} and {url} would both be `{path}` to the job; rename one, or leave it out"
            ))),
            _ => Ok(()),
        }
    }

    /// Fails if some path is both a file's and a folder's.
    pub fn check(&self) -> Result<(), StoreError> {
        for (path, file) in &self.0 {
            // `0` is the character after `/`.
            if let Some((_, inner)) = self.0.range(format!("{path}/")..format!("{path}0")).next() {
                return Err(StoreError::Refused(format!(
                    "to the job, `{path}` would be both the file {file} and the folder of {inner}; rename one, or leave it out"
                )));
            }
        }
        Ok(())
    }
}
