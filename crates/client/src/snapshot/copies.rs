//! The inputs that a job finds in its folder under their base names: its standard input, and all of them if it has no workspace.

use crate::launch::base_name;
use crate::prefetch::{Files, text};
use crate::{Error, Launch};
use std::fs;
use std::path::Path;

/// It stops links that go round in a circle.
const DEEPEST_FOLDER: usize = 32;

/// The name of an empty folder ends in `/`.
pub fn gather(launch: &Launch) -> Result<Files, Error> {
    let mut files = Files::new();
    for path in launch.inputs.iter().filter(|it| launch.workspace.is_none() || launch.is_stdin(it))
    {
        add(&mut files, path, base_name(path)?)?;
    }
    Ok(files)
}

fn add(files: &mut Files, path: &Path, name: String) -> Result<(), Error> {
    let shown = path.display();
    if !fs::metadata(path).map_err(Error::file(path))?.is_dir() {
        return match files.insert(name.clone(), path.into()).filter(|it| it != path) {
            Some(other) => Err(Error::Invalid(format!(
                "the inputs {} and {shown} would both be `{name}` to the job; rename one",
                other.display()
            ))),
            None => Ok(()),
        };
    } else if name.matches('/').count() >= DEEPEST_FOLDER {
        return Err(Error::Invalid(format!("{shown} is over {DEEPEST_FOLDER} folders deep")));
    }
    let mut entries = fs::read_dir(path).map_err(Error::file(path))?.peekable();
    if entries.peek().is_none() {
        files.insert(format!("{name}/"), path.into());
    }
    for entry in entries {
        let entry = entry.map_err(Error::file(path))?;
        add(files, &entry.path(), format!("{name}/{}", text(entry.file_name().as_ref())?))?;
    }
    Ok(())
}
