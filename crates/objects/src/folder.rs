//! A file or a folder on a file system that all nodes share. [`Location`](crate::Location) describes the methods.
//!
//! `object_store`'s own backend follows links anywhere, and cannot share an upload between machines. Here
//! every path is resolved beneath the allowed folder, as it is opened.

use bytes::Bytes;
use cap_std::fs::{
    Dir, DirBuilder, DirBuilderExt, Metadata, MetadataExt, OpenOptions, OpenOptionsExt,
};
use std::io::{self, ErrorKind, Seek, SeekFrom, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::{fs::File, ops::Range};
use tidewater_model::objects::{Object, StoreError, Url, Writer};

/// A writer's unfinished files lie in a folder that is named by its tag between these.
const PARTIAL: [&str; 2] = [".tidewater-", ".partial"];

#[derive(Clone)]
pub struct SharedFile {
    root: Url,
    url: Url,
}

impl SharedFile {
    pub fn new(root: &Url, url: &Url) -> Self {
        Self { root: root.clone(), url: url.clone() }
    }

    /// A folder that is not there may only be unmounted.
    fn open_root(&self) -> io::Result<Dir> {
        Dir::open_ambient_dir(Path::new("/").join(self.root.path()), cap_std::ambient_authority())
            .map_err(|error| io::Error::other(format!("a node cannot open {}: {error}", self.root)))
    }

    fn path_of(&self, url: &Url) -> PathBuf {
        Path::new(".").join(url.path_in(&self.root).expect("it was checked"))
    }

    pub fn list(&self, most: usize) -> io::Result<Vec<Object>> {
        let root = self.open_root()?;
        let root_inode = &inode_of(&root)?;
        if !self.url.is_folder() {
            let file = open(&root, &self.path_of(&self.url), OpenOptions::new().read(true))?;
            return Ok(vec![describe(self.url.clone(), &Metadata::from_file(&file)?, root_inode)]);
        }
        let (mut files, mut folders, mut folders_seen) = (Vec::new(), vec![self.url.clone()], 0);
        while let Some(folder) = folders.pop() {
            for entry in root.read_dir(self.path_of(&folder))? {
                let name = entry?.file_name().into_string();
                let name = name.map_err(|name| refusal(format!("{name:?} is not UTF-8")))?;
                if name.starts_with(PARTIAL[0]) && name.ends_with(PARTIAL[1]) {
                    continue;
                }
                let url = folder.join(&name).map_err(refusal)?;
                let about = root.metadata(self.path_of(&url));
                let about = about
                    .map_err(|it| io::Error::other(Self::new(&self.root, &url).explain(it)))?;
                if about.is_dir() {
                    folders.push(url.into_folder());
                    folders_seen += 1;
                } else if about.is_file() {
                    files.push(describe(url, &about, root_inode));
                }
                if files.len() > most {
                    return Ok(files);
                } else if folders_seen > most {
                    return Err(refusal(format!("it holds more than {most} folders")));
                }
            }
        }
        Ok(files)
    }

    pub fn read(&self, object: Object, range: Range<u64>) -> io::Result<Vec<u8>> {
        let root = self.open_root()?;
        let file = open(&root, &self.path_of(&self.url), OpenOptions::new().read(true));
        let root_inode = object.version.rsplit('@').next().unwrap_or_default();
        if file.is_err() && is_bare_mount_point(&root, root_inode)? {
            let why = format!("{} is empty on a node; mount it there", self.root);
            return Err(io::Error::other(why));
        }
        let file = file?;
        let mut bytes = vec![0; (range.end - range.start) as usize];
        let read = file.read_exact_at(&mut bytes, range.start);
        // A write changes the file's times before its bytes, so this comes last.
        if describe(self.url.clone(), &Metadata::from_file(&file)?, root_inode) != object {
            return Err(io::Error::other(StoreError::Changed(object.url)));
        }
        read.and(Ok(bytes))
    }

    fn staging_path(&self, writer: &Writer) -> PathBuf {
        self.path_of(&writer.folder).join(PARTIAL.join(&writer.tag))
    }

    pub fn prepare(&self, writer: Writer) -> io::Result<()> {
        let root = self.open_root()?;
        make_folder(&root, &self.path_of(&writer.folder), 0o777)?;
        make_folder(&root, &self.staging_path(&writer), 0o700)
    }

    /// An attempt that has been delayed can publish nothing after this.
    pub fn clean_up(&self, writer: Writer) -> io::Result<()> {
        self.open_root()?.remove_dir_all(self.staging_path(&writer))
    }

    /// An upload's id is its path. No two share one, or the first to finish could publish the other's half.
    pub fn begin(&self, writer: Writer, mode: u16) -> io::Result<String> {
        let path = self.staging_path(&writer).join(format!("{:032x}", rand::random::<u128>()));
        let mode = u32::from(mode) & 0o777 | 0o600;
        open(
            &self.open_root()?,
            &path,
            OpenOptions::new().write(true).create_new(true).mode(mode),
        )?;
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
        contents.iter().try_for_each(|piece| file.write_all(piece))?;
        file.sync_all().and(Ok(String::new()))
    }

    pub fn complete(
        &self,
        upload: String,
        _parts: Vec<String>,
        folder_modes: Vec<u16>,
    ) -> io::Result<()> {
        let (root, path) = (self.open_root()?, self.path_of(&self.url));
        let folders = Vec::from_iter(path.ancestors().skip(1).zip(folder_modes.into_iter().rev()));
        folders
            .into_iter()
            .rev()
            .try_for_each(|(folder, mode)| make_folder(&root, folder, mode))?;
        root.rename(upload, &root, &path)?;
        let mut folders = path.ancestors().skip(1).filter(|it| !it.as_os_str().is_empty());
        folders.try_for_each(|folder| root.open(folder)?.sync_all())
    }

    pub fn abort(&self, upload: String) -> io::Result<()> {
        self.open_root()?.remove_file(upload)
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

/// Its owner can always fill it. One that is there already is left as it is.
fn make_folder(root: &Dir, path: &Path, mode: u16) -> io::Result<()> {
    let mode = u32::from(mode) & 0o777 | 0o700;
    root.create_dir_with(path, DirBuilder::new().recursive(true).mode(mode))
}

/// Refuses all but an ordinary file, and does not wait for a pipe's other end.
fn open(root: &Dir, path: &Path, options: &mut OpenOptions) -> io::Result<File> {
    let file = root.open_with(path, options.custom_flags(libc::O_NONBLOCK | libc::O_NOCTTY))?;
    match file.metadata()? {
        about if about.is_file() => Ok(file.into_std()),
        about if about.is_dir() => Err(refusal("it is a folder, so end its URL with `/`".into())),
        _ => Err(refusal("it is not an ordinary file".into())),
    }
}

fn inode_of(root: &Dir) -> io::Result<String> {
    Ok(root.dir_metadata()?.ino().to_string())
}

/// Another inode is no proof by itself, since some file systems number them differently on each machine.
fn is_bare_mount_point(root: &Dir, listed_inode: &str) -> io::Result<bool> {
    Ok(inode_of(root)? != listed_inode && root.entries().is_ok_and(|mut all| all.next().is_none()))
}

fn describe(url: Url, about: &Metadata, root_inode: &str) -> Object {
    // A program can set the time of modification back, but not the time of change.
    let times = [about.mtime(), about.mtime_nsec(), about.ctime(), about.ctime_nsec()];
    let version = format!("{}@{root_inode}", times.map(|time| time.to_string()).join("."));
    Object { url, bytes: about.len(), modified_at: about.mtime(), version }
}
