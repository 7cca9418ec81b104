//! What becomes of `run`'s own standard input.
//!
//! A job's standard input is one of its input files, so it is read to its end before the job starts.
//! But one that a script has merely inherited may never end, or may be the script's list of jobs. So that
//! is copied only if it can be left as it was. Otherwise the job fails if it reads it. It is never shown as empty.

use crate::processes::{self, is_in_background, parent_of, reads};
use crate::show;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::fs::{Mode, OFlags};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::{AsFd, AsRawFd, OwnedFd};
use std::os::unix::fs::{FileExt, FileTypeExt, MetadataExt};
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{thread, time::Duration};
use tempfile::TempDir;
use tidewater_client::Launch;
use tidewater_model::{STDIN_FILE_NAME, STDIN_PIPE_NAME, STDIN_VARIABLE};

/// How long an inherited pipe is given to come to its end.
const END_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
const WATCH_EVERY: Timespec = Timespec { tv_sec: 0, tv_nsec: 20_000_000 };
const REFILL_TIMEOUT: Timespec = Timespec { tv_sec: 30, tv_nsec: 0 };
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
/// What Linux lets any user have.
const LARGEST_PIPE_BYTES: usize = 1 << 20;
const OWN_PATH: &str = "/proc/self/fd/0";

pub enum Stdin {
    Empty,
    File { path: PathBuf, _held: (TempDir, Option<File>) },
    Unsent,
}

impl Stdin {
    pub fn given_to(&self, mut launch: Launch) -> Launch {
        let name = match self {
            Self::Empty => return launch,
            Self::Unsent => String::new(),
            Self::File { path: file, .. } => {
                launch.inputs.push(file.clone());
                file.file_name().expect("a file has a name").to_string_lossy().into()
            }
        };
        launch.env.retain(|(variable, _)| variable != STDIN_VARIABLE);
        launch.env.push((STDIN_VARIABLE.into(), name));
        launch
    }
}

/// The file that it comes from, if any.
pub fn source(chosen: Option<&Path>) -> Option<PathBuf> {
    let redirected = || std::fs::read_link(OWN_PATH).ok();
    chosen.filter(|it| *it != "-").map(Path::to_owned).or_else(redirected).filter(|it| it.is_file())
}

/// Decides what the job reads. `chosen` is the value of `--stdin`.
pub fn prepare(chosen: Option<&Path>, detach: bool) -> Result<Stdin> {
    let mut own = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let about = own.metadata()?;
    match chosen {
        Some(path) if path == "-" => copy(own),
        Some(path) if path.is_file() => named(&std::path::absolute(path)?, STDIN_FILE_NAME, None),
        Some(path) => {
            let file = File::open(path).map_err(anyhow::Error::from);
            let copied = file.and_then(copy);
            copied.with_context(|| format!("--stdin {} is not a file", path.display()))
        }
        None if own.is_terminal() || is_null(&about) || about.is_dir() => Ok(Stdin::Empty),
        // It may never end, as /dev/urandom does not.
        None if about.file_type().is_char_device() => Ok(Stdin::Unsent),
        // A script may be reading its list of jobs from it.
        None if about.is_file() => {
            let offset = own.stream_position()?;
            copy_to(Unmoved { file: own, offset }, STDIN_FILE_NAME)
        }
        None if !is_inherited(&about) => copy(own),
        None if is_redirected_by_dash(&about) => copy_and_refill(own),
        None => copy_inherited_stream(own, &about, detach),
    }
}

fn copy_inherited_stream(own: File, about: &Metadata, detach: bool) -> Result<Stdin> {
    events(&own, PollFlags::RDHUP, END_TIMEOUT)?;
    let _turn = lock_pipe();
    match events(&own, PollFlags::IN | PollFlags::RDHUP, Timespec::default())? {
        PollFlags::HUP => Ok(Stdin::Empty),
        ready if ready.contains(PollFlags::HUP) && about.file_type().is_fifo() => {
            copy(twin_of(&own)?.bytes)
        }
        ready if ready.is_empty() || detach => Ok(Stdin::Unsent),
        _ if reads(parent_id(), about) == Some(false) => copy(own),
        ready if ready.contains(PollFlags::RDHUP) => peek(&own),
        _ if is_in_background(about) || open_for_refill().is_err() => Ok(Stdin::Unsent),
        _ => copy_flowing_pipe(own),
    }
}

/// Takes nothing from the pipe, unless it cannot end otherwise.
fn copy_flowing_pipe(pipe: File) -> Result<Stdin> {
    let waiting = explain_wait();
    // If it may not grow, it is only full sooner.
    _ = fcntl_setpipe_size(&pipe, LARGEST_PIPE_BYTES);
    let mut least_bytes = 1;
    loop {
        let has_ended = !events(&pipe, PollFlags::RDHUP, WATCH_EVERY)?.is_empty();
        let (twin, bytes) = (twin_of(&pipe), rustix::io::ioctl_fionread(&pipe)?);
        if bytes < least_bytes {
            // It is another process's to read.
            return Ok(Stdin::Unsent);
        }
        match twin {
            Ok(twin) if has_ended => return copy(twin.bytes),
            Ok(twin) if !twin.is_full => least_bytes = bytes,
            Err(error) if error.kind() != io::ErrorKind::PermissionDenied => {
                return Err(error.into());
            }
            _ if processes::may_shell_go_on(&pipe.metadata()?) => return Ok(Stdin::Unsent),
            // Linux refuses a twin once this user's pipes hold too much.
            _ => {
                drop(waiting);
                return copy_and_refill(pipe);
            }
        }
    }
}

/// Keeps other runs from a pipe while this one may have drained it. One that cannot be opened is never drained.
fn lock_pipe() -> io::Result<File> {
    let flags = OFlags::RDONLY | OFlags::NONBLOCK | OFlags::CLOEXEC;
    let pipe = File::from(rustix::fs::open(OWN_PATH, flags, Mode::empty())?);
    pipe.lock().map(|()| pipe)
}

fn is_null(about: &Metadata) -> bool {
    about.file_type().is_char_device() && about.rdev() == rustix::fs::makedev(1, 3)
}

/// Whether the parent process reads the same, so that it was not set up for this command alone.
/// A shell's pipeline is never made of a socket, but runtimes give their children one unasked.
fn is_inherited(about: &Metadata) -> bool {
    about.file_type().is_socket() || reads(parent_id(), about) != Some(false)
}

/// dash makes a command's redirection in the shell itself, so that looks inherited. But the shell's
/// own parent lacks such a named pipe, and a long here-document is written by its child.
fn is_redirected_by_dash(about: &Metadata) -> bool {
    let shell = parent_id();
    if !about.file_type().is_fifo() || !processes::executes(shell, "dash") {
        return false;
    } else if is_named() {
        return parent_of(shell).and_then(|it| reads(it, about)) == Some(false);
    }
    processes::children_of(shell).into_iter().any(|it| processes::writes(it, about))
}

fn is_named() -> bool {
    fs::read_link(OWN_PATH).is_ok_and(|it| it.is_absolute())
}

fn events(file: impl AsFd, wanted: PollFlags, timeout: Timespec) -> io::Result<PollFlags> {
    let mut watched = [PollFd::new(&file, wanted)];
    poll(&mut watched, Some(&timeout))?;
    Ok(watched[0].revents())
}

/// Another pipe, with no writer, that has all the bytes now in the first.
struct Twin {
    bytes: File,
    is_full: bool,
}

fn twin_of(pipe: &File) -> io::Result<Twin> {
    let ((reader, writer), bytes) = (io::pipe()?, fcntl_getpipe_size(pipe)?);
    fcntl_setpipe_size(&writer, bytes)?;
    match tee(pipe, &writer, bytes, SpliceFlags::NONBLOCK) {
        Ok(_) | Err(rustix::io::Errno::AGAIN) => {}
        Err(error) => return Err(error.into()),
    }
    let is_full = events(&writer, PollFlags::OUT, Timespec::default())?.is_empty();
    Ok(Twin { bytes: OwnedFd::from(reader).into(), is_full })
}

/// Copies a socket whose peer has finished, and leaves it as it was.
fn peek(socket: &File) -> Result<Stdin> {
    let mut bytes = vec![0; rustix::io::ioctl_fionread(socket)? as usize];
    if bytes.is_empty() {
        return Ok(Stdin::Empty);
    } else if recv(socket, &mut bytes[..], RecvFlags::PEEK)?.0 < bytes.len() {
        return Ok(Stdin::Unsent);
    }
    copy_to(&bytes[..], STDIN_PIPE_NAME)
}

/// Fails for a socket, and for another user's pipe.
fn open_for_refill() -> io::Result<File> {
    File::options().write(true).open(OWN_PATH)
}

/// Reads the pipe to its end, and puts the same bytes into it again for the script.
fn copy_and_refill(own: File) -> Result<Stdin> {
    let copied = copy(own.try_clone()?)?;
    let Stdin::File { path, .. } = &copied else { return Ok(copied) };
    let (bytes, mut pipe) = (File::open(path)?, open_for_refill()?);
    let len = bytes.metadata()?.len() as usize;
    if len <= LARGEST_PIPE_BYTES && fcntl_setpipe_size(&pipe, len).is_ok() {
        pipe.write_all(&fs::read(path)?)?;
    } else if is_named() {
        // A writer that stayed behind could reach whoever opens it next.
        show::note("the job has taken all of the named pipe that is its standard input");
    } else {
        // It may outlive this process, and ends once the pipe has no reader.
        let mut refill = Command::new("cat");
        refill.stdin(bytes).stdout(pipe).stderr(Stdio::null());
        refill.spawn().context("cannot run cat, to leave standard input as it was")?;
        // The next run would take an empty pipe for a silent one.
        events(&own, PollFlags::IN, REFILL_TIMEOUT)?;
    }
    Ok(copied)
}

/// Gives a notice, unless the result is dropped soon.
fn explain_wait() -> mpsc::Sender<()> {
    let (waiting, copied) = mpsc::channel();
    thread::spawn(move || {
        if copied.recv_timeout(EXPLAIN_AFTER) == Err(RecvTimeoutError::Timeout) {
            show::note("the job starts when standard input ends; `< /dev/null` gives it none");
        }
    });
    waiting
}

fn copy(from: File) -> Result<Stdin> {
    let name = if from.metadata()?.is_file() { STDIN_FILE_NAME } else { STDIN_PIPE_NAME };
    copy_to(Blocking(from), name)
}

/// The copy has no name, so it goes with this process, however that ends.
fn copy_to(mut from: impl Read, name: &str) -> Result<Stdin> {
    let _waiting = explain_wait();
    let failed = || format!("cannot copy standard input to {}", std::env::temp_dir().display());
    let mut copy = tempfile::tempfile().with_context(failed)?;
    if io::copy(&mut from, &mut copy).with_context(failed)? == 0 {
        return Ok(Stdin::Empty);
    }
    // Children open it too.
    let path = fs::canonicalize("/proc/self/fd")?.join(copy.as_raw_fd().to_string());
    named(&path, name, Some(copy))
}

/// The job's folder shows every input that has a name of the user's.
fn named(file: &Path, name: &str, copy: Option<File>) -> Result<Stdin> {
    let folder = crate::run::private_folder()?;
    let path = folder.path().join(name);
    std::os::unix::fs::symlink(file, &path)?;
    Ok(Stdin::File { path, _held: (folder, copy) })
}

/// Reads a file without moving the offset that other processes share.
struct Unmoved {
    file: File,
    offset: u64,
}

impl Read for Unmoved {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read_at(buffer, self.offset).inspect(|len| self.offset += *len as u64)
    }
}

/// Waits for bytes, even if another process that shares the file has made it non-blocking.
struct Blocking(File);

impl Read for Blocking {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        loop {
            match self.0.read(buffer) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => {
                    poll(&mut [PollFd::new(&self.0, PollFlags::IN)], None)?;
                }
                outcome => return outcome,
            }
        }
    }
}
