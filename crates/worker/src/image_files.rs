//! The job's [image](tidewater_model::image), as a tree in which its threads look files up.
//!
//! The manifest is a tenant's. A file that it lists and that was not sent does not exist.

use std::collections::BTreeMap;
use tidewater_model::image::{Attributes, CODE, DATA, Entry, Manifest};

pub struct ImageFiles {
    pub manifest: Manifest,
    /// By place among the inputs.
    attributes: BTreeMap<usize, Attributes>,
}

impl ImageFiles {
    pub fn new(manifest: Manifest, inputs: &BTreeMap<String, usize>) -> Self {
        let attributes = inputs.iter().filter_map(|(name, &nth)| {
            match manifest.entry(name.strip_prefix(CODE).or(name.strip_prefix(DATA))?)? {
                Entry::File(attributes) => Some((nth, *attributes)),
                _ => None,
            }
        });
        Self { attributes: attributes.collect(), manifest }
    }

    /// `None` for an input that is not in the image.
    pub fn attributes(&self, nth: usize) -> Option<Attributes> {
        self.attributes.get(&nth).copied()
    }

    pub fn names_in(&self, folder: &str) -> impl Iterator<Item = &str> {
        let entries = self.manifest.folders.get(folder.trim_end_matches('/'));
        entries.into_iter().flatten().map(|(name, _)| name.as_str())
    }

    pub fn link_at(&self, path: &str) -> Option<&str> {
        if let Entry::Link(target) = self.manifest.entry(path)? { Some(target) } else { None }
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<Manifest>("manifest")
        .extensible::<tidewater_model::image::InputAttributes>("attributes")
        .extensible::<tidewater_model::workspace::View>("view")
        .extensible::<tidewater_model::workspace::Folder>("listing")
        .assert_reads_released("image");
}
