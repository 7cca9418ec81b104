//! A file or a folder on a file system that all nodes share. [`Location`](crate::Location) describes the methods.
//!
//! `object_store`'s own backend follows links anywhere, and cannot share an upload between machines. Here
//! every path is resolved beneath the allowed folder, as it is opened.

mod lock;
mod marks;
mod mounts;
mod replacing;

use crate::{Listing, versions::describe};
use bytes::Bytes;
use cap_std::fs::{
    Dir, DirBuilder, DirBuilderExt, Metadata, MetadataExt, OpenOptions, OpenOptionsExt,
};
use lock::NameLock;
use rustix::fs::{CWD, Mode, OFlags, ResolveFlags, openat2};
use rustix::io::Errno;
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs::File, ops::Range};
use tidewater_model::objects::{Destination, Draft, Mount, Object, StoreError, Url, Writer};
use tidewater_model::output_names::is_hidden_earlier;

/// A writer's unfinished files lie in a folder that is named by its tag between these.
const PARTIAL: [&str; 2] = [".tidewater-", ".partial"];
/// Nodes with other uids may take over that folder. Nobody else can list it, or guess the names in it.
const STAGING_MODE: u32 = 0o733;
const PIECE_BYTES: usize = 64 << 10;
const NO_WAITING: i32 = libc::O_NONBLOCK | libc::O_NOCTTY;

#[derive(Clone)]
pub struct SharedFile {
    root: Url,
    url: Url,
    writer: Option<Writer>,
    pub payer: Option<crate::Payer>,
}

impl SharedFile {
    pub fn new(root: &Url, url: &Url) -> Self {
        Self { root: root.clone(), url: url.clone(), writer: None, payer: None }
    }

    pub fn for_writer(self, writer: &Writer) -> Self {
        Self { writer: Some(writer.clone()), ..self }
    }

    pub fn mounts(&self) -> Result<Vec<Mount>, StoreError> {
        mounts::around(&self.root)
            .map_err(|error| StoreError::Node(format!("a node cannot list its mounts: {error}")))
    }

    /// A tenant may own a folder above its store, so no link on the way there is followed.
    fn open_root(&self) -> io::Result<Dir> {
        let (path, flags) = (
            Path::new("/").join(self.root.path()),
            OFlags::PATH | OFlags::DIRECTORY | OFlags::CLOEXEC,
        );
        let opened = openat2(CWD, path, flags, Mode::empty(), ResolveFlags::NO_SYMLINKS);
        let root = Dir::from(opened.map_err(|error| {
            io::Error::other(match error {
                Errno::LOOP => StoreError::Refused(format!(
                    "the path of the store {} has a link in it; an administrator can list its real \
                     path, with `tidewater tenant set --stores`",
                    self.root
                )),
                // It may only be unmounted.
                _ => StoreError::Node(format!("a node cannot open {}: {error}", self.root)),
            })
        })?);
        if let Some(Writer { folder, places, .. }) = &self.writer
            && !places.is_empty()
            && !places.contains(&mounts::place_of(&root, &self.path_of(folder))?)
        {
            return Err(not_mounted(folder));
        }
        Ok(root)
    }

    fn path_of(&self, url: &Url) -> PathBuf {
        Path::new(".").join(url.path_in(&self.root).expect("it was checked"))
    }

    fn place_of_file(&self, root: &Dir) -> io::Result<String> {
        mounts::place_of(root, &self.path_of(&self.url).with_file_name(""))
    }

    pub fn list(&self, most: usize, unchanged_since: Option<i64>) -> io::Result<Vec<Object>> {
        let root = self.open_root()?;
        // A network file system renews a file's attributes only when that is opened.
        let examine = |url: &Url, place: &str| {
            let file = open(&root, &self.path_of(url), OpenOptions::new().read(true))?;
            io::Result::Ok(describe(url.clone(), &Metadata::from_file(&file)?, place))
        };
        let path = self.path_of(&self.url);
        renew_names(&root, &path);
        root.metadata(&path)?;
        if !self.url.is_folder() {
            return Ok(vec![examine(&self.url, &self.place_of_file(&root)?)?]);
        }
        let (mut found, mut folders, mut folders_seen) =
            (Listing::default(), vec![self.url.clone()], 0);
        while let Some(folder) = folders.pop() {
            let place = mounts::place_of(&root, &self.path_of(&folder))?;
            let found_before = found.files.len() + folders_seen;
            for entry in root.read_dir(self.path_of(&folder))? {
                let name = entry?.file_name().into_string();
                let name = name.map_err(|name| refusal(format!("{name:?} is not UTF-8")))?;
                if name == marks::BESIDE
                    || is_hidden_earlier(&name)
                    || name.starts_with(PARTIAL[0]) && name.ends_with(PARTIAL[1])
                {
                    continue;
                }
                let url = folder.join(&name).map_err(refusal)?;
                let named = |error| io::Error::other(Self::new(&self.root, &url).explain(error));
                let about = root.metadata(self.path_of(&url)).map_err(named)?;
                if about.is_dir() {
                    folders.push(url.into_folder());
                    folders_seen += 1;
                } else if about.is_file() {
                    let file = match examine(&url, &place) {
                        // The job may never read it, and fails if it does.
                        Err(error) if error.kind() == ErrorKind::PermissionDenied => {
                            describe(url, &about, &place)
                        }
                        examined => examined.map_err(named)?,
                    };
                    found.add(file, most).map_err(io::Error::other)?;
                }
                if folders_seen > most {
                    return Err(refusal(format!("it holds more than {most} folders")));
                }
            }
            if found.files.len() + folders_seen == found_before && folder != self.url {
                let about = root.metadata(self.path_of(&folder))?;
                let empty = Object { bytes: 0, ..describe(folder.clone(), &about, &place) };
                found.add(empty, most).map_err(io::Error::other)?;
            }
            if let Some(since) = unchanged_since
                && root.metadata(self.path_of(&folder))?.ctime() > since
            {
                return Err(io::Error::other(StoreError::Changed(folder)));
            }
        }
        Ok(found.files)
    }

    pub fn read(&self, object: Object, range: Range<u64>, sink: &mut impl Write) -> io::Result<()> {
        let root = self.open_root()?;
        let place = object.version.rsplit('@').next().unwrap_or_default();
        let mut read = || {
            let path = self.path_of(&self.url);
            renew_names(&root, &path);
            let file = open(&root, &path, OpenOptions::new().read(true))?;
            let mut buffer = vec![0; PIECE_BYTES];
            let read = range.clone().step_by(PIECE_BYTES).try_for_each(|offset| {
                let piece = &mut buffer[..PIECE_BYTES.min((range.end - offset) as usize)];
                file.read_exact_at(piece, offset)?;
                sink.write_all(piece)
            });
            // A write changes the file's times before its bytes, so this comes last.
            if describe(self.url.clone(), &Metadata::from_file(&file)?, place) != object {
                return Err(io::Error::other(StoreError::Changed(self.url.clone())));
            }
            read
        };
        read().or_else(|error| {
            // What 0.2.0 listed has the root's inode for a place.
            let is_mounted = self.place_of_file(&root)? == place
                || root.dir_metadata()?.ino().to_string() == place;
            Err(if is_mounted { error } else { not_mounted(&self.url) })
        })
    }

    fn staging_path(&self, writer: &Writer) -> PathBuf {
        self.path_of(&writer.folder).join(PARTIAL.join(&writer.tag))
    }

    pub fn prepare(&self, writer: Writer) -> io::Result<String> {
        let root = self.open_root()?;
        renew_names(&root, &self.staging_path(&writer));
        self.make_folders(&root, &self.path_of(&writer.folder), &[])?;
        root.create_dir_with(
            self.staging_path(&writer),
            DirBuilder::new().recursive(true).mode(STAGING_MODE),
        )?;
        set_mode(&root, &self.staging_path(&writer), STAGING_MODE);
        self.witness(writer)
    }

    pub fn witness(&self, writer: Writer) -> io::Result<String> {
        let root = self.open_root()?;
        let staging = self.staging_path(&writer);
        afresh(&root, &staging, || root.open_dir(&staging))?;
        mounts::place_of(&root, &self.path_of(&writer.folder))
    }

    pub fn check_moved(&self, from: &[String]) -> io::Result<()> {
        let (root, path) = (self.open_root()?, self.path_of(&self.url));
        from.iter().try_for_each(|place| match mounts::has_moved(&root, &path, place)? {
            true => Ok(()),
            false => Err(not_mounted(&self.url)),
        })
    }

    pub fn resolve(&self) -> io::Result<Destination> {
        let (root, path) = (self.open_root()?, self.path_of(&self.url));
        renew_names(&root, &path);
        for (levels, folder) in path.ancestors().enumerate().skip(1) {
            let real = match root.canonicalize(folder) {
                Err(it) if matches!(it.raw_os_error(), Some(libc::ENOENT | libc::ENOTDIR)) => {
                    continue;
                }
                real => Path::new(".").join(real?),
            };
            let blocked_above = match root.metadata(&real)?.is_dir() {
                true => root.symlink_metadata(&path).is_ok_and(|it| it.is_dir()).then_some(0),
                false => Some(levels),
            };
            let rest = path.strip_prefix(folder).expect("it is an ancestor");
            let real = PathBuf::from_iter(real.join(rest).iter().skip(1));
            let url = real.to_str().and_then(|it| self.root.join(it).ok());
            let url = url.unwrap_or_else(|| self.url.clone());
            return Ok(Destination { url, blocked_above });
        }
        Err(not_mounted(&self.url))
    }

    /// The innermost get `modes`, if they are new. Their owner can always fill them.
    fn make_folders(&self, root: &Dir, path: &Path, modes: &[u16]) -> io::Result<()> {
        let modes = modes.iter().copied().rev().chain(std::iter::repeat(0o777));
        let missing = path.ancestors().take_while(|it| !root.is_dir(it));
        Vec::from_iter(missing.zip(modes)).into_iter().rev().try_for_each(|(folder, mode)| {
            if found(root.open_dir(folder))?.is_some() {
                return Ok(());
            }
            if let Some(writer) = self.writer.as_ref().filter(|it| it.marks_folders) {
                let here = mounts::place_of(root, folder)?;
                let is_local = writer.places.iter().chain([&here]).all(|it| marks::is_local(it));
                return marks::make_folder(root, folder, mode, is_local);
            }
            let mode = u32::from(mode) & 0o777 | 0o700;
            let made = root.create_dir_with(folder, DirBuilder::new().mode(mode));
            made.or_else(|error| root.open_dir(folder).map(drop).or(Err(error)))?;
            sync_folder(&root.open_dir(folder.with_file_name(""))?)
        })
    }

    /// An attempt that has been delayed can publish nothing after this.
    pub fn clean_up(&self, writer: Writer) -> io::Result<()> {
        let (root, staging) = (self.open_root()?, self.staging_path(&writer));
        // A node with another uid cannot list it.
        found(root.remove_dir(&staging).or_else(|_| root.remove_dir_all(&staging))).map(drop)
    }

    /// An upload's id is its path. No two share one, or the first to finish could publish the other's half.
    pub fn begin(&self, writer: Writer, draft: Draft) -> io::Result<String> {
        let path = self.staging_path(&writer).join(format!("{:032x}", rand::random::<u128>()));
        let mode = u32::from(draft.mode) & 0o777 | 0o600;
        let root = self.open_root()?;
        match draft.link {
            Some(target) => root.symlink(target, &path)?,
            None => {
                _ = open(&root, &path, OpenOptions::new().write(true).create_new(true).mode(mode))?
            }
        }
        Ok(path.display().to_string())
    }

    pub fn put_part(
        &self,
        upload: String,
        _nth: usize,
        offset: u64,
        contents: Vec<Bytes>,
    ) -> io::Result<String> {
        let mut file = open(&self.open_root()?, upload.as_ref(), OpenOptions::new().write(true))?;
        file.seek(SeekFrom::Start(offset))?;
        for (nth, piece) in contents.iter().enumerate() {
            // Zeros stay a hole. The part's last byte is written all the same, since parts that set the length would race.
            let is_last = nth + 1 == contents.len();
            let is_hole = piece.chunks(4096).all(|page| *page == [0; 4096][..page.len()]);
            let skipped = if is_hole { piece.len().saturating_sub(is_last.into()) } else { 0 };
            file.seek_relative(skipped as i64)?;
            file.write_all(&piece[skipped..])?;
        }
        file.sync_all().and(Ok(String::new()))
    }

    pub fn make_folder(&self, writer: &Writer, modes: &[u16]) -> io::Result<()> {
        let root = self.open_root()?;
        // A late attempt must make none.
        root.metadata(self.staging_path(writer))?;
        self.make_folders(&root, &self.path_of(&self.url), modes)
    }

    pub fn abort(&self, upload: String) -> io::Result<()> {
        NameLock::new(&self.open_root()?, upload.as_ref(), &self.path_of(&self.url)).discard()
    }

    pub fn explain(&self, error: io::Error) -> StoreError {
        let (url, kind) = (&self.url, error.kind());
        error.downcast().unwrap_or_else(|error| match kind {
            ErrorKind::NotFound => StoreError::Missing(url.clone()),
            ErrorKind::PermissionDenied if error.raw_os_error().is_none() => {
                let root = &self.root;
                StoreError::Refused(format!("{url}: a link is absolute, or leads out of {root}"))
            }
            _ if is_lasting(&error) => StoreError::Refused(format!("{url}: {error}")),
            _ => StoreError::Unavailable(format!("{url}: {error}")),
        })
    }
}

fn is_lasting(error: &io::Error) -> bool {
    use ErrorKind::{AlreadyExists, FileTooLarge, InvalidFilename, InvalidInput, IsADirectory};
    use ErrorKind::{NotADirectory, PermissionDenied, ReadOnlyFilesystem};
    matches!(error.raw_os_error(), Some(libc::ELOOP | libc::ENXIO | libc::EXDEV))
        || matches!(error.kind(), AlreadyExists | FileTooLarge | InvalidFilename | InvalidInput)
        || matches!(
            error.kind(),
            IsADirectory | NotADirectory | PermissionDenied | ReadOnlyFilesystem
        )
}

fn refusal(why: String) -> io::Error {
    io::Error::new(ErrorKind::InvalidInput, why)
}

fn found<T>(outcome: io::Result<T>) -> io::Result<Option<T>> {
    match outcome {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some),
    }
}

fn not_mounted(url: &Url) -> io::Error {
    io::Error::other(StoreError::Unmounted(url.clone()))
}

/// NFS remembers that a name was absent until its folder is opened.
fn afresh<T>(root: &Dir, path: &Path, look: impl Fn() -> io::Result<T>) -> io::Result<T> {
    if let Some(seen) = found(look())? {
        return Ok(seen);
    }
    renew_names(root, path);
    look()
}

/// NFS also remembers what a name led to before a rename, so this opens each folder above `path`, from the outermost.
fn renew_names(root: &Dir, path: &Path) {
    let folders = Vec::from_iter(path.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty()));
    _ = folders.into_iter().rev().any(|it| matches!(found(open_any(root, it)), Ok(None)));
}

/// Overrules the umask, if the file system keeps modes and this node is the owner. A folder stays set-gid.
fn set_mode(root: &Dir, path: &Path, mode: u32) {
    let mut options = OpenOptions::new();
    options.read(true).custom_flags(NO_WAITING | libc::O_NOFOLLOW);
    if let Ok(file) = root.open_with(path, &options)
        && let Ok(about) = file.metadata()
    {
        _ = rustix::fs::fchmod(file, Mode::from_raw_mode(mode | about.mode() & libc::S_ISGID));
    }
}

/// One that may be written but not read cannot be opened for this, and some file systems sync no folders.
fn sync_folder(folder: &Dir) -> io::Result<()> {
    match folder.open(".").and_then(|it| it.sync_all()) {
        Err(error)
            if matches!(
                error.kind(),
                ErrorKind::PermissionDenied | ErrorKind::InvalidInput | ErrorKind::Unsupported
            ) =>
        {
            Ok(())
        }
        synced => synced,
    }
}

fn open_any(root: &Dir, path: &Path) -> io::Result<cap_std::fs::File> {
    root.open_with(path, OpenOptions::new().read(true).custom_flags(NO_WAITING))
}

/// Refuses all but an ordinary file, and does not wait for a pipe's other end.
fn open(root: &Dir, path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let file = root.open_with(path, options.custom_flags(NO_WAITING))?;
    match file.metadata()? {
        about if about.is_file() => Ok(file.into_std()),
        about if about.is_dir() => Err(refusal("it is a folder, so end its URL with `/`".into())),
        _ => Err(refusal("it is not an ordinary file".into())),
    }
}
