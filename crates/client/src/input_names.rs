//! The names by which a job finds its inputs, as absolute paths in the job.
//!
//! The path that the user typed always names that input. For `s3://bucket/key` that is the key. Its base name
//! does too, unless another input has a claim to it. Of the two, only a relative path or else the base name is listed.

use crate::Error;
use std::collections::{BTreeMap, BTreeSet};
use std::path::{Component, Path, PathBuf};

pub const JOB_FOLDER: &str = "/job";

#[derive(Clone, Debug)]
pub struct Named {
    /// An absolute path or a URL, which tells whether two are the same.
    pub source: PathBuf,
    /// Where the path that was typed leads in the job.
    pub typed: PathBuf,
    pub is_relative: bool,
    pub base: Option<String>,
}

pub struct Names {
    pub listed: PathBuf,
    pub second: Option<PathBuf>,
}

/// Each input's names, in order.
pub fn choose(inputs: &[Named]) -> Result<Vec<Names>, Error> {
    let in_job = inputs.iter().filter_map(|it| it.typed.strip_prefix(JOB_FOLDER).ok());
    let typed = BTreeSet::from_iter(in_job.filter_map(|it| it.iter().next()?.to_str()));
    let mut claims = BTreeMap::<_, BTreeSet<_>>::new();
    for input in inputs {
        claims.entry(&input.base).or_default().insert(&input.source);
    }
    let names = Vec::from_iter(inputs.iter().map(|input| {
        let is_free = |base: &&str| claims[&input.base].len() == 1 && !typed.contains(base);
        match input.base.as_deref().filter(is_free).map(|it| Path::new(JOB_FOLDER).join(it)) {
            Some(listed) if !input.is_relative => {
                Names { listed, second: Some(input.typed.clone()) }
            }
            second => Names { listed: input.typed.clone(), second },
        }
    }));
    let listed = names.iter().map(|it| it.listed.as_path()).zip(inputs);
    let by_name = BTreeMap::from_iter(listed.clone());
    for (name, input) in listed {
        // `.` and `..` hold every other name, so they are compared file by file.
        for place in
            name.ancestors().filter(|it| *it == name || !Path::new(JOB_FOLDER).starts_with(it))
        {
            let rest = name.strip_prefix(place).expect("it is an ancestor");
            if let Some(outer) =
                by_name.get(place).filter(|it| it.source.join(rest) != input.source)
            {
                return Err(clash(&outer.source, &input.source, place));
            }
        }
    }
    Ok(names)
}

pub fn clash(one: &Path, other: &Path, name: &Path) -> Error {
    let [one, other, name] =
        [one, other, name.strip_prefix(JOB_FOLDER).unwrap_or(name)].map(Path::display);
    Error::Invalid(format!(
        "the inputs {one} and {other} would both be `{name}` to the job; rename one"
    ))
}

/// Where `path` leads from the absolute `folder`, if no link is on the way.
pub fn join(folder: impl AsRef<Path>, path: &Path) -> PathBuf {
    let mut joined = folder.as_ref().to_owned();
    for part in path.components() {
        match part {
            Component::CurDir => {}
            Component::ParentDir => _ = joined.pop(),
            part => joined.push(part),
        }
    }
    joined
}

/// The relative path from one absolute path to another.
pub fn path_from(folder: &Path, to: &Path) -> PathBuf {
    let shared = folder.components().zip(to.components()).take_while(|(a, b)| a == b).count();
    let ups = folder.components().skip(shared).map(|_| Component::ParentDir);
    let path = PathBuf::from_iter(ups.chain(to.components().skip(shared)));
    if path.as_os_str().is_empty() { ".".into() } else { path }
}

#[test]
fn a_typed_path_names_its_input_and_a_base_name_gives_way() {
    let names = |given: &[&str]| {
        let named = |path: &Path| Named {
            source: join("/home/me/work", path),
            typed: join(JOB_FOLDER, path),
            is_relative: path.is_relative(),
            base: path.file_name().map(|it| it.display().to_string()),
        };
        let names = choose(&Vec::from_iter(given.iter().map(Path::new).map(named))).ok()?;
        let shown = names.into_iter().map(|it| {
            format!("{}({})", it.listed.display(), it.second.unwrap_or_default().display())
        });
        Some(Vec::from_iter(shown).join(" ").replace("/job/", ""))
    };
    assert_eq!(names(&["./a/b/", "/c/d", "../e/f"]).unwrap(), "a/b(b) d(/c/d) /e/f(f)");
    assert_eq!(names(&["a/x", "b/x", "/c/x", "a"]).unwrap(), "a/x() b/x() /c/x() a()");
    assert_eq!(names(&["a/x", "old/a", "g/g"]).unwrap(), "a/x(x) old/a() g/g()");
    assert_eq!(names(&["../x", "../../x"]), None);
    assert_eq!(names(&["../a/x", "../../a"]), None);
}
