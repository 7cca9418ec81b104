//! The job's [image](tidewater_model::image), as a tree in which its threads look files up.
//!
//! The manifest is a tenant's. A file that it lists and that was not sent does not exist.

use std::collections::BTreeMap;
use tidewater_model::image::{Attributes, CODE, DATA, Entry, MOST_LINKS, Manifest};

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

    /// The absolute path that `path` means in `folder`, with no link before its last part. If
    /// `follows_last`, that is none either. `None` if links go round in a circle.
    pub fn real_path(&self, folder: &str, path: &str, follows_last: bool) -> Option<String> {
        let start = if path.starts_with('/') { "" } else { folder };
        let mut ahead = Vec::from_iter(path.rsplit('/').chain(start.rsplit('/')));
        let (mut real, mut links) = (String::new(), 0);
        while let Some(part) = ahead.pop() {
            let folder_len = real.len();
            match part {
                "" | "." => continue,
                ".." => real.truncate(real.rfind('/').unwrap_or(0)),
                name => real.extend(["/", name]),
            }
            if let Some(Entry::Link(target)) = self.manifest.entry(&real)
                && (follows_last || !ahead.is_empty())
            {
                links += 1;
                if links > MOST_LINKS || target.len() > libc::PATH_MAX as usize {
                    return None;
                }
                real.truncate(if target.starts_with('/') { 0 } else { folder_len });
                ahead.extend(target.rsplit('/'));
            }
        }
        Some(if real.is_empty() { "/".into() } else { real })
    }
}

#[test]
fn links_are_followed_as_linux_follows_them() {
    let links = [("lib", "usr/lib"), ("top", "/"), ("loop", "./loop")];
    let top = links.map(|(name, target)| (name.into(), Entry::Link(target.into())));
    let manifest = Manifest { folders: [("".into(), top.into())].into(), ..Manifest::default() };
    let image = ImageFiles::new(manifest, &BTreeMap::new());
    for (path, follows_last, real) in [
        ("../lib/a", false, Some("/usr/lib/a")),
        ("/lib/../a", true, Some("/usr/a")),
        ("/top/top/lib", false, Some("/lib")),
        ("/lib/", false, Some("/usr/lib")),
        ("/top/..", true, Some("/")),
        ("/loop", true, None),
    ] {
        assert_eq!(image.real_path("/job", path, follows_last).as_deref(), real, "{path}");
    }
}

#[test]
fn released_format() {
    tidewater_schema::Format::default()
        .extensible::<Manifest>("manifest")
        .extensible::<tidewater_model::image::InputAttributes>("attributes")
        .assert_reads_released("image");
}
