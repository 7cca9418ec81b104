//! The user's cache, `~/.cache/tidewater`. Anything in it may be deleted at any time.

use serde::{Serialize, de::DeserializeOwned};
use std::io::{self, Write};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};
use std::{env, fs};
use tidewater_model::stored;
use tidewater_model::workspace::Version;

const ANSWERS_KEPT_FOR: Duration = Duration::from_secs(30 * 24 * 3600);
/// A file may change again within a tick of its clock, and keep its times.
const TICK_NS: i64 = 50_000_000;
/// The same on a disk that keeps only whole seconds.
const COARSE_TICK_NS: i64 = 2_000_000_000;

/// A hash of the state of the files on which an answer depends.
#[derive(Default)]
pub struct Sources {
    hasher: blake3::Hasher,
    /// From then on, any change to one of them shows.
    settled_ns: i64,
}

impl Sources {
    /// It follows links, and the file may be absent.
    pub fn add_file(&mut self, path: &Path) {
        self.add_file_unless(path, |_| false);
    }

    /// The same, but no answer is kept or believed if the file may change and keep its times.
    pub fn add_file_unless(
        &mut self,
        path: &Path,
        is_in_doubt: impl FnOnce(&fs::Metadata) -> bool,
    ) {
        let about = path.metadata().ok();
        if about.as_ref().is_some_and(is_in_doubt) {
            self.hasher.update(b"in doubt");
            self.settled_ns = i64::MAX;
        }
        let version = about.as_ref().map(|it| (it.dev(), Version::from(it)));
        self.add_name(path);
        self.hasher.update(&stored::encode(&version));
        if let Some((_, Version { changed_ns, .. })) = version {
            let tick_ns = if changed_ns % 1_000_000_000 == 0 { COARSE_TICK_NS } else { TICK_NS };
            self.settled_ns = self.settled_ns.max(changed_ns.saturating_add(tick_ns));
        }
    }

    pub fn add_name(&mut self, path: &Path) {
        self.hasher.update(path.as_os_str().as_encoded_bytes()).update(&[0]);
    }
}

/// The last answer to `question`, unless one of its `sources` has changed since. Otherwise it is worked out and kept.
pub fn remembered<T: Serialize + DeserializeOwned, E>(
    question: &impl std::fmt::Debug,
    sources: impl Fn(&T, &mut Sources),
    work_out: impl FnOnce() -> Result<T, E>,
) -> Result<T, E> {
    let Some(folder) = folder("answers") else { return work_out() };
    let question = format!("{} {question:?}", env!("CARGO_PKG_VERSION"));
    let path = folder.join(blake3::hash(question.as_bytes()).to_string());
    let survey = |answer: &T, bytes: &[u8]| {
        let mut all = Sources::default();
        sources(answer, &mut all);
        // So a damaged answer is not believed either.
        (*all.hasher.update(bytes).finalize().as_bytes(), all.settled_ns)
    };
    let kept = fs::read(&path).unwrap_or_default();
    if let Some((hash, bytes)) = kept.split_first_chunk()
        && let Ok(answer) = serde_json::from_slice(bytes)
        && survey(&answer, bytes).0 == *hash
    {
        return Ok(answer);
    }
    let began = SystemTime::now().duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default();
    let answer = work_out()?;
    if let Ok(bytes) = serde_json::to_vec(&answer)
        && let (hash, settled_ns) = survey(&answer, &bytes)
        && settled_ns < began.as_nanos() as i64
    {
        // Without it, the next run is only slower.
        _ = keep(&folder, &path, &[&hash[..], &bytes].concat());
    }
    Ok(answer)
}

fn keep(folder: &Path, path: &Path, bytes: &[u8]) -> io::Result<()> {
    fs::DirBuilder::new().recursive(true).mode(0o700).create(folder)?;
    if rand::random_ratio(1, 64) {
        remove_old_files(folder, ANSWERS_KEPT_FOR);
    }
    let mut draft = tempfile::NamedTempFile::new_in(folder)?;
    draft.write_all(bytes)?;
    Ok(draft.persist(path).map(drop)?)
}

/// `None` if the user has none.
pub fn folder(name: &str) -> Option<PathBuf> {
    let given = env::var_os("XDG_CACHE_HOME").map(PathBuf::from).filter(|it| it.is_absolute());
    let cache = given.or_else(|| Some(env::home_dir()?.join(".cache")))?;
    Some(cache.join("tidewater").join(name))
}

/// Those that have not been used for so long.
pub fn remove_old_files(folder: &Path, kept_for: Duration) {
    let age = |file: &fs::DirEntry| {
        let about = file.metadata().ok()?;
        about.accessed().ok()?.max(about.modified().ok()?).elapsed().ok()
    };
    let files = fs::read_dir(folder).into_iter().flatten().flatten();
    files.filter(|it| age(it) > Some(kept_for)).for_each(|it| _ = fs::remove_file(it.path()));
}
