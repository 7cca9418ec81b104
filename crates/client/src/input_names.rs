//! The names by which a job finds its inputs: each one's base name, and the relative path by which it was named.
//!
//! For `s3://bucket/key` that path is the key. Inputs that share a base name go by their paths alone. A path
//! gives way to any base name that it begins with.

use crate::Error;
use crate::launch::base_name;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path};
use tidewater_model::objects::Url;

/// A file or folder, as a relative path from somewhere.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Named {
    /// Empty, or ending in `/`.
    origin: String,
    path: String,
}

pub struct Names {
    pub chosen: BTreeMap<Named, String>,
    /// Second names, each with the first.
    pub aliases: BTreeMap<String, String>,
}

impl Named {
    pub fn local(given: &Path) -> Result<Self, Error> {
        let parts = given.components().filter(|part| *part != Component::CurDir);
        let plain =
            parts.map(|part| if let Component::Normal(it) = part { it.to_str() } else { None });
        Ok(match plain.collect::<Option<Vec<_>>>().filter(|parts| !parts.is_empty()) {
            Some(parts) => Self { origin: String::new(), path: parts.join("/") },
            None => {
                let folder =
                    given.file_name().and(given.parent()).map_or(given.join(".."), Path::to_owned);
                Self { origin: folder.join("").display().to_string(), path: base_name(given)? }
            }
        })
    }

    pub fn remote(url: &Url) -> Self {
        let whole = url.path().trim_end_matches('/');
        let (origin, path) = match url.bucket() {
            Some(bucket) if whole.is_empty() => ("s3://".into(), bucket),
            Some(bucket) => (format!("s3://{bucket}/"), whole),
            None => {
                let (folder, name) = whole.split_at(whole.rfind('/').map_or(0, |at| at + 1));
                (format!("file:///{folder}"), name)
            }
        };
        Self { origin, path: path.into() }
    }

    fn base(&self) -> &str {
        self.path.rsplit_once('/').map_or(&self.path, |(_, base)| base)
    }
}

impl Names {
    pub fn choose(inputs: BTreeSet<Named>) -> Result<Self, Error> {
        let mut sharers = BTreeMap::<&str, usize>::new();
        inputs.iter().for_each(|input| *sharers.entry(input.base()).or_default() += 1);
        let mut by_name = BTreeMap::new();
        for input in &inputs {
            let name = if sharers[input.base()] == 1 { input.base() } else { &input.path };
            by_name.insert(name, input).map_or(Ok(()), |other| Err(clash(other, input, name)))?;
        }
        let mut aliases = BTreeMap::new();
        for (&name, &input) in &by_name {
            let mut folders = input.path.match_indices('/').map(|(at, _)| &input.path[..at]);
            match folders.find_map(|folder| by_name.get_key_value(folder)) {
                None if name != input.path => _ = aliases.insert(input.path.clone(), name.into()),
                Some((folder, outer))
                    if name == input.path
                        && (outer.origin != input.origin || outer.path != *folder) =>
                {
                    return Err(clash(outer, input, folder));
                }
                _ => {}
            }
        }
        let chosen =
            by_name.into_iter().map(|(name, input)| (input.clone(), name.into())).collect();
        Ok(Self { chosen, aliases })
    }
}

fn clash(one: &Named, other: &Named, name: &str) -> Error {
    let [one, other] = [one, other].map(|it| format!("{}{}", it.origin, it.path));
    Error::Invalid(format!(
        "the inputs {one} and {other} would both be `{name}` to the job; rename one"
    ))
}

#[test]
fn an_input_has_its_base_name_and_its_path_unless_another_has_them() {
    let names = |given: &[&str]| {
        let named = |text: &&str| {
            text.parse()
                .map_or_else(|_| Named::local(text.as_ref()).unwrap(), |url| Named::remote(&url))
        };
        let Names { chosen, aliases } = Names::choose(given.iter().map(named).collect()).ok()?;
        Some(
            Vec::from_iter(BTreeSet::from_iter(chosen.into_values().chain(aliases.into_keys())))
                .join(" "),
        )
    };
    assert_eq!(names(&["./a/b/", "/c/d", "../e/f", "file:///g/h"]).unwrap(), "a/b b d f h");
    assert_eq!(names(&["s3://a/b/c", "s3://d/"]).unwrap(), "b/c c d");
    assert_eq!(names(&["a/x", "b/x", "/c/x", "a"]).unwrap(), "a a/x b/x x");
    assert_eq!(names(&["a/x", "/other/a"]).unwrap(), "a x");
    assert_eq!(names(&["a/x", "s3://bucket/a/x"]), None);
    assert_eq!(names(&["a/x", "b/x", "/other/a"]), None);
}
