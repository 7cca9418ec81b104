//! Guards the formats that a release has written.
//!
//! Postcard names no fields, so old bytes can be read as a changed type without an error. Each crate
//! that stores or sends values therefore has a test named `released_format`, which lists the types at
//! the roots of its format. [`trace`] finds all that those really reach, and [`compare`] checks that
//! against the last release's schema in `released/`. [`tidewater_model::stored`] has the changes
//! that are allowed.
//!
//! Those files change only when a release is made, so branches never conflict over them:
//!
//! ```sh
//! TIDEWATER_RELEASE=1 cargo test --workspace --lib released_format
//! ```
//!
//! A change of meaning, or of bytes that are laid out by hand, is left to `tests/cases/upgrade`.

mod compare;
mod shape;
#[cfg(test)]
mod tests;
mod trace;

use serde::de::DeserializeOwned;
use shape::Schema;
use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::{env, fs};
use tidewater_model::stored;

type Decoder = fn(&[u8]) -> Result<(), stored::Error>;

/// The types at the roots of one format.
#[derive(Default)]
pub struct Format {
    schema: Schema,
    extensible: BTreeMap<String, Decoder>,
}

impl Format {
    /// A value that is read as plain postcard. It can gain variants, but no fields.
    pub fn root<T: DeserializeOwned>(mut self, name: &str) -> Self {
        let shape = trace::trace::<T>(&mut self.schema.types);
        self.schema.roots.insert(name.into(), shape);
        self
    }

    /// A value that is read by [`stored::decode`]. It can also gain fields at its end.
    pub fn extensible<T: DeserializeOwned>(mut self, name: &str) -> Self {
        self.extensible.insert(name.into(), |bytes| stored::decode::<T>(bytes).map(drop));
        self.root::<T>(name)
    }

    /// An enum of keys. Each of its variants must already have a root of the same name, for its value.
    pub fn keys<T: DeserializeOwned>(self, name: &str) -> Self {
        let this = self.root::<T>(name);
        for (key, _) in this.schema.variants(&this.schema.roots[name]).expect("keys are an enum") {
            assert!(this.schema.roots.contains_key(key), "add a root for the value of `{key}`");
        }
        this
    }

    /// Panics unless these types read all that the last release can have stored. Raising a version
    /// is no way round that.
    pub fn assert_reads_released(self, name: &str) {
        if let Some(released) = read(name) {
            let faults = self.faults(&released).join("\n  ");
            assert!(
                faults.is_empty(),
                "the format `{name}` can no longer read what was released:\n  {faults}\n\
                 crates/model/src/stored.rs says how to extend stored data"
            );
        }
        self.save_if_releasing(name);
    }

    /// Panics if `version` of the wire has been released, and these types differ from what it sent.
    /// Until a version is released it may change freely.
    pub fn assert_speaks_released(mut self, name: &str, version: u32) {
        let label = format!("version {version}");
        self = self.root::<()>(&label);
        if let Some(released) = read(name).filter(|it| it.roots.contains_key(&label)) {
            let directions = [(&released, &self.schema), (&self.schema, &released)];
            let faults = directions.map(|(from, to)| compare::faults(from, to, |_| false)).concat();
            assert!(
                faults.is_empty(),
                "wire {label} is released, so raise WIRE_VERSION: {faults:#?}"
            );
        }
        self.save_if_releasing(name);
    }

    fn faults(&self, released: &Schema) -> Vec<String> {
        let mut faults =
            compare::faults(released, &self.schema, |root| self.extensible.contains_key(root));
        for (root, decode) in &self.extensible {
            if faults.is_empty()
                && let Some(old) = released.roots.get(root)
                && decode(&vec![0; released.zero_bytes(old)]).is_err()
            {
                faults.push(format!(
                    "{root}: a new field must be in the outermost struct, with #[serde(default)]"
                ));
            }
        }
        faults
    }

    fn save_if_releasing(&self, name: &str) {
        if is_releasing() {
            fs::write(path(name), self.schema.to_string()).expect("the schema can be saved");
        }
    }
}

fn is_releasing() -> bool {
    env::var_os("TIDEWATER_RELEASE").is_some()
}

fn path(name: &str) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("released/{name}.json"))
}

/// `None` for a format that has never been released.
fn read(name: &str) -> Option<Schema> {
    let text =
        path(name).exists().then(|| fs::read(path(name)).expect("the schema can be read"))?;
    Some(serde_json::from_slice(&text).expect("a released schema is never edited"))
}
