//! Where a job finds the inputs that lie in its user's stores.
//!
//! Each is in the working folder under its base name, and a link at its key leads there. If several have one base name, they are at their keys.

use crate::Error;
use std::cmp::Reverse;
use tidewater_model::image::{Attributes, OUTSIDE};
use tidewater_model::objects::Url;
use tidewater_model::workspace::{Entry, View, child};

/// A name is relative to the working folder, or else absolute.
pub struct Names {
    url: Url,
    name: String,
    link: Option<String>,
}

pub fn name_all(urls: &[Url]) -> Result<Vec<Names>, Error> {
    let key = |url: &Url| match (url.bucket(), url.path().trim_matches('/')) {
        (Some(bucket), "") => bucket.to_owned(),
        (Some(_), key) => key.to_owned(),
        (None, path) => format!("/{path}"),
    };
    let base = |key: &str| key.rsplit('/').next().unwrap_or(key).to_owned();
    let all = Vec::from_iter(urls.iter().map(|url| {
        let (own, name) = (key(url), base(&key(url)));
        let has_claim = |other: &Url| {
            let other = (other, key(other));
            other.0 != url && base(&other.1) == name || other.1.starts_with(&format!("{name}/"))
        };
        match name == own || name.is_empty() || urls.iter().any(has_claim) {
            true => Names { url: url.clone(), name: own, link: None },
            false => Names { url: url.clone(), name, link: Some(own) },
        }
    }));
    for (nth, one) in all.iter().enumerate() {
        if let Some(other) = all[..nth].iter().find(|it| it.name == one.name && it.url != one.url) {
            let (name, one, other) = (&one.name, &one.url, &other.url);
            return Err(Error::Invalid(format!(
                "the inputs {other} and {one} would both be `{name}` to the job; rename one"
            )));
        }
    }
    Ok(all)
}

/// Takes whatever the user has at the inputs' paths out of the view, and makes their links.
///
/// A link that is made inside another would turn that into a folder which lacks its objects, so the outer ones come last.
pub fn make_room(all: &[Names], view: &mut View) {
    let mut all = Vec::from_iter(all);
    all.sort_by_key(|it| it.link.as_ref().map(|link| Reverse(link.len())));
    all.into_iter().for_each(|it| it.make_room(view));
}

impl Names {
    /// The input's absolute path, and then its link's.
    pub fn paths(&self, folder: &str) -> impl Iterator<Item = String> {
        let names = [&self.name].into_iter().chain(&self.link);
        names.map(move |it| if it.starts_with('/') { it.clone() } else { child(folder, it) })
    }

    fn make_room(&self, view: &mut View) {
        let paths = Vec::from_iter(self.paths(&view.working_folder));
        view.remove(&paths[0]);
        let holds = |outer: &str, inner: &str| tidewater_model::workspace::is_within(inner, outer);
        if let [path, link] = &paths[..]
            && !holds(link, path)
            && !holds(path, link)
        {
            view.remove(link);
            view.insert(
                link,
                Entry::Link(
                    path.clone(),
                    Attributes { mode: 0o777, modified_s: 0, modified_ns: 0 },
                ),
            );
        }
    }

    pub fn into_input(self) -> (String, Url) {
        let outside = if self.name.starts_with('/') { OUTSIDE } else { "" };
        (format!("{outside}{}", self.name), self.url)
    }
}
