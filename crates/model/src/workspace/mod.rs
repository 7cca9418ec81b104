//! A job sees its user's files where they really are. The [`View`] says what is there.

mod earlier;
mod view;

pub use earlier::{Bytes, EARLIER, Earlier, Left, Part, States};
pub use view::{
    Access, Entry, Folder, JOB_LINK, LoneProgram, Lookup, OWN_SCRATCH, SCRATCH_FOLDERS,
    SOFTWARE_VIEW, VIEW, Version, View,
};

/// Whether `path` is `folder` or lies in it. Both are absolute, with no `.`, `..` or link.
pub fn is_within(path: &str, folder: &str) -> bool {
    let rest = path.strip_prefix(folder.trim_end_matches('/'));
    rest.is_some_and(|rest| rest.is_empty() || rest.starts_with('/'))
}

/// The folder that holds an absolute path, and the name there. `None` for `/`.
pub fn split(path: &str) -> Option<(&str, &str)> {
    let (folder, name) = path.rsplit_once('/').filter(|(_, name)| !name.is_empty())?;
    Some((if folder.is_empty() { "/" } else { folder }, name))
}

/// The opposite of [`split`].
pub fn child(folder: &str, name: &str) -> String {
    format!("{}/{name}", folder.trim_end_matches('/'))
}
