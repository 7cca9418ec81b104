//! Finds what a job's inputs hold on this machine, and gives each file the name under which it travels.

use crate::image::{Files, text};
use crate::input_names::{self, JOB_FOLDER, Named, Names, join};
use crate::launch::base_name;
use crate::{Error, Launch};
use std::collections::{BTreeMap, BTreeSet};
use std::fs;
use std::path::{self, Component, Path, PathBuf};
use tidewater_model::image::{Entry, InputAttributes, Manifest, OUTSIDE};
use tidewater_model::objects::Url;

const DEEPEST_FOLDER: usize = 32;

/// The absolute path on this machine of each input, by each of its paths in the job.
pub type InputPaths = BTreeMap<PathBuf, PathBuf>;

impl Launch {
    pub fn input_paths(&self) -> Result<InputPaths, Error> {
        let (local, mut paths) = (Vec::from_iter(&self.inputs), InputPaths::new());
        for (given, names) in local.iter().zip(name_all(self, &local, None)?) {
            let source = path::absolute(given).map_err(Error::file(given))?;
            paths.extend(names.second.map(|it| (it, source.clone())));
            paths.insert(names.listed, source);
        }
        for given in &self.withheld {
            paths.insert(
                join(JOB_FOLDER, given),
                path::absolute(given).map_err(Error::file(given))?,
            );
        }
        Ok(paths)
    }
}

#[derive(Default)]
pub struct InputFiles {
    /// The name of an empty folder ends in `/`.
    pub files: Files,
    pub remote: BTreeSet<(String, Url)>,
    pub attributes: InputAttributes,
    /// The real path of each folder that is being copied, with its place in the job.
    roots: Vec<(PathBuf, PathBuf)>,
    /// The user did not name what is being copied, so what cannot be read in it is left out.
    is_unnamed: bool,
}

impl InputFiles {
    /// `found` are further files that the program needs at their relative paths.
    pub fn gather(
        launch: &Launch,
        found: &[PathBuf],
        image: Option<&Manifest>,
    ) -> Result<Self, Error> {
        let local = Vec::from_iter(launch.inputs.iter().chain(found));
        let (names, mut this) = (name_all(launch, &local, image)?, Self::default());
        for (nth, (path, names)) in local.iter().zip(&names).enumerate() {
            this.is_unnamed = nth >= launch.inputs.len();
            this.add_root(path, &names.listed, 0)?;
            let folders = names.listed.ancestors().zip(path.ancestors()).skip(1);
            for (place, folder) in folders
                .take_while(|(place, it)| it.file_name().is_some_and(|it| place.ends_with(it)))
            {
                this.describe(folder, place)?;
            }
        }
        for (url, names) in launch.remote_inputs.iter().zip(&names[local.len()..]) {
            this.remote.insert((name_of(&names.listed)?, url.clone()));
        }
        for (second, listed) in
            names.iter().filter_map(|it| Some((it.second.as_ref()?, &it.listed)))
        {
            this.attributes.second_names.insert(name_of(second)?, name_of(listed)?);
        }
        Ok(this)
    }

    /// Copies whatever `path` leads to.
    fn add_root(&mut self, path: &Path, place: &Path, depth: usize) -> Result<(), Error> {
        let is_folder = fs::metadata(path).map_err(Error::file(path))?.is_dir();
        let outer = self.roots.len();
        if is_folder {
            self.roots.push((path.canonicalize().map_err(Error::file(path))?, place.into()));
        }
        self.add(path, place, depth)?;
        self.roots.truncate(outer);
        Ok(())
    }

    fn add(&mut self, path: &Path, place: &Path, depth: usize) -> Result<(), Error> {
        let name = name_of(place)?;
        if !self.describe(path, place)?.is_dir() {
            return match self.files.insert(name, path.into()) {
                Some(other) if other.canonicalize().ok() != path.canonicalize().ok() => {
                    Err(input_names::clash(&other, path, place))
                }
                _ => Ok(()),
            };
        } else if depth >= DEEPEST_FOLDER {
            let shown = path.display();
            return Err(Error::Invalid(format!("{shown} is over {DEEPEST_FOLDER} folders deep")));
        }
        let mut entries = fs::read_dir(path).map_err(Error::file(path))?.peekable();
        if entries.peek().is_none() && !name.is_empty() {
            self.files.insert(format!("{name}/"), path.into());
        }
        for entry in entries {
            let entry = entry.map_err(Error::file(path))?;
            let (inner, place) = (entry.path(), place.join(entry.file_name()));
            if self.is_unnamed && !can_be_sent(&inner) {
                continue;
            }
            if !inner.is_symlink() {
                self.add(&inner, &place, depth + 1)?;
            } else if let Some(target) = self.target_inside(&inner, &place) {
                self.attributes.links.insert(name_of(&place)?, text(&target)?.into());
            } else {
                self.add_root(&inner, &place, depth + 1)?;
            }
        }
        Ok(())
    }

    /// What the link must say in the job, unless it leads out of all that is being copied.
    fn target_inside(&self, link: &Path, place: &Path) -> Option<PathBuf> {
        let (said, folder) = (fs::read_link(link).ok()?, place.parent()?);
        let spelt = join(link.parent()?.canonicalize().ok()?, &said);
        let in_job = |real: &Path| {
            self.roots.iter().find_map(|(root, at)| Some(at.join(real.strip_prefix(root).ok()?)))
        };
        let end = in_job(link.canonicalize().as_ref().unwrap_or(&spelt))?;
        let is_up = |part: &Component| *part == Component::ParentDir;
        let turns_back = said.components().skip_while(is_up).any(|part| is_up(&part));
        if !turns_back && in_job(&spelt) == Some(join(folder, &said)) {
            return Some(said);
        }
        // A copy of an absolute link must lead to the same place.
        Some(if said.is_absolute() {
            join("/", &end)
        } else {
            input_names::path_from(folder, &end)
        })
    }

    fn describe(&mut self, path: &Path, place: &Path) -> Result<fs::Metadata, Error> {
        let about = fs::metadata(path).map_err(Error::file(path))?;
        self.attributes.by_name.insert(name_of(place)?, (&about).into());
        Ok(about)
    }
}

fn can_be_sent(path: &Path) -> bool {
    path.to_str().is_some()
        && (fs::read_dir(path).is_ok() || path.is_file() && fs::File::open(path).is_ok())
}

/// The names of `local`, which begins with the launch's own inputs, and then those of its URLs.
fn name_all(
    launch: &Launch,
    local: &[&PathBuf],
    image: Option<&Manifest>,
) -> Result<Vec<Names>, Error> {
    let mut named = local.iter().map(|path| name_local(path)).collect::<Result<Vec<_>, _>>()?;
    named[launch.inputs.len()..].iter_mut().for_each(|it| it.base = None);
    named.extend(launch.remote_inputs.iter().map(name_remote));
    let has_this_folder =
        named.iter().any(|it| it.is_relative && it.typed == Path::new(JOB_FOLDER));
    for input in &mut named {
        input.typed = through_links(&input.typed, image);
        if let Some(stdin) = launch.stdin_name().filter(|it| input.base.as_ref() == Some(it)) {
            input.typed = Path::new(JOB_FOLDER).join(stdin);
        }
        input.base.take_if(|base| {
            launch.no_base_names || has_this_folder && fs::symlink_metadata(base).is_ok()
        });
    }
    input_names::choose(&named)
}

fn name_local(given: &Path) -> Result<Named, Error> {
    let typed = join(JOB_FOLDER, given);
    // No walk of the job's folder comes to `../x`.
    let is_on_the_way = typed.starts_with(JOB_FOLDER) || Path::new(JOB_FOLDER).starts_with(&typed);
    Ok(Named {
        source: join("/", &path::absolute(given).map_err(Error::file(given))?),
        typed,
        is_relative: given.is_relative() && is_on_the_way,
        base: Some(base_name(given)?),
    })
}

fn name_remote(url: &Url) -> Named {
    let key = url.path().trim_end_matches('/');
    let typed = match url.bucket() {
        Some(bucket) => Path::new(JOB_FOLDER).join(if key.is_empty() { bucket } else { key }),
        None => Path::new("/").join(key),
    };
    let base = typed.file_name().map(|it| it.display().to_string());
    Named { source: url.to_string().into(), typed, is_relative: false, base }
}

/// `../lib/x` is `/lib/x` to the job, whose image may make that `/usr/lib/x`.
fn through_links(path: &Path, image: Option<&Manifest>) -> PathBuf {
    let is_link =
        |it: &&Path| matches!(it.to_str().and_then(|it| image?.entry(it)), Some(Entry::Link(_)));
    let link = path.ancestors().find(is_link);
    let real = link.and_then(|it| Some(join(it.canonicalize().ok()?, path.strip_prefix(it).ok()?)));
    real.map_or_else(|| path.into(), |it| through_links(&it, image))
}

fn name_of(place: &Path) -> Result<String, Error> {
    Ok(match place.strip_prefix(JOB_FOLDER) {
        Ok(inside) => text(inside)?.into(),
        Err(_) => format!("{OUTSIDE}{}", text(place)?.trim_end_matches('/')),
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// An input that has only its absolute path begins with `~`.
    fn names(root: &Path, inputs: &[&str]) -> Vec<String> {
        let inputs = inputs.iter().map(|input| root.join(input)).collect();
        let found = InputFiles::gather(&Launch { inputs, ..Launch::new("") }, &[], None).unwrap();
        Vec::from_iter(found.files.keys().map(|it| it.replace(&name_of(root).unwrap(), "~")))
    }

    #[test]
    fn inputs_go_by_base_name_unless_they_would_collide() {
        let root = tempfile::tempdir().unwrap();
        fs::create_dir_all(root.path().join("data/deep")).unwrap();
        for file in ["a", "data/a", "data/deep/b"] {
            fs::write(root.path().join(file), file).unwrap();
        }
        assert_eq!(names(root.path(), &["a", "data"]), ["a", "data/a", "data/deep/b"]);
        assert_eq!(names(root.path(), &["a", "data/a"]), ["~/a", "~/data/a"]);
    }

    #[test]
    fn a_bucket_goes_by_its_name_and_no_key_takes_a_files_path() {
        let url = |it: &str| name_remote(&it.parse().unwrap());
        assert_eq!(input_names::choose(&[url("s3://d/")]).unwrap()[0].listed, Path::new("/job/d"));
        let both = [name_local("src/lib.rs".as_ref()).unwrap(), url("s3://bucket/src/lib.rs")];
        let error = input_names::choose(&both).err().unwrap().to_string();
        assert!(error.contains("would both be `src/lib.rs`"), "{error}");
    }

    #[test]
    fn two_folders_with_one_base_name_are_not_merged() {
        let root = tempfile::tempdir().unwrap();
        for folder in ["old", "new"] {
            fs::create_dir_all(root.path().join(folder).join("data")).unwrap();
            fs::write(root.path().join(folder).join("data").join(folder), folder).unwrap();
        }
        assert_eq!(names(root.path(), &["old/data", "old/data/"]), ["data/old"]);
        assert_eq!(
            names(root.path(), &["old/data", "new/data"]),
            ["~/new/data/new", "~/old/data/old"]
        );
    }
}
