//! What an object's [version](Object::version) tells of time.
//!
//! A shared file's is `MTIME.NS.CTIME.NS@PLACE`. In S3 it is an ETag in quotes, or else a time in seconds.

use cap_std::fs::{Metadata, MetadataExt};
use std::time::Duration;
use tidewater_model::objects::{Object, Url};

/// Even where times have nanoseconds, a kernel advances them only so often.
const KERNEL_TICK: Duration = Duration::from_millis(16);

pub(crate) fn describe(url: Url, about: &Metadata, place: &str) -> Object {
    // A program can set the time of modification back, but not the time of change.
    let times = [about.mtime(), about.mtime_nsec(), about.ctime(), about.ctime_nsec()];
    let version = format!("{}@{place}", times.map(|time| time.to_string()).join("."));
    Object { url, bytes: about.len(), modified_at: about.mtime(), version }
}

/// For how long after it was listed the object could be rewritten and keep its version.
pub fn tick(object: &Object) -> Duration {
    match time_of_change(object) {
        None if object.version.starts_with('"') => Duration::ZERO,
        None | Some((_, 0)) => Duration::from_secs(1) + KERNEL_TICK,
        Some(_) => KERNEL_TICK,
    }
}

/// In seconds of Unix time, by the store's clock.
pub fn changed_at(object: &Object) -> i64 {
    time_of_change(object).map_or(object.modified_at, |(seconds, _)| seconds)
}

fn time_of_change(file: &Object) -> Option<(i64, u32)> {
    let mut times = file.url.bucket().is_none().then(|| file.version.split(['.', '@']).skip(2))?;
    Some((times.next()?.parse().ok()?, times.next()?.parse().ok()?))
}
