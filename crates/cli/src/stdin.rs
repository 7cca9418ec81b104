//! What becomes of `run`'s own standard input.
//!
//! A job's standard input is one of its input files, so it is read to its end before the job starts.
//! But one that a script has merely inherited may never end, or may be the script's list of jobs. So that
//! is copied only if it can be left as it was. Otherwise the job fails if it reads it. It is never shown as empty.

use crate::show;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::net::{RecvFlags, recv};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Read, Seek, Write};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::os::unix::process::parent_id;
use std::path::{Path, PathBuf};
use std::process::{Command, Stdio};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{thread, time::Duration};
use tidewater_client::Launch;
use tidewater_model::{STDIN_FILE_NAME, STDIN_PIPE_NAME, STDIN_VARIABLE};

/// How long an inherited pipe is given to come to its end.
const END_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);
/// What Linux lets any user have.
const LARGEST_PIPE_BYTES: usize = 1 << 20;
const OWN_PATH: &str = "/proc/self/fd/0";

pub enum Stdin {
    Empty,
    File(PathBuf),
    Unsent,
}

impl Stdin {
    pub fn given_to(&self, mut launch: Launch) -> Launch {
        let name = match self {
            Self::Empty => return launch,
            Self::Unsent => String::new(),
            Self::File(file) => {
                launch.inputs.push(file.clone());
                file.file_name().expect("a file has a name").to_string_lossy().into()
            }
        };
        launch.env.retain(|(variable, _)| variable != STDIN_VARIABLE);
        launch.env.push((STDIN_VARIABLE.into(), name));
        launch
    }
}

/// Decides what the job reads. `chosen` is the value of `--stdin`. A copy is made in `scratch`.
pub fn prepare(chosen: Option<&Path>, detach: bool, scratch: &Path) -> Result<Stdin> {
    let mut own = File::from(io::stdin().as_fd().try_clone_to_owned()?);
    let about = own.metadata()?;
    match chosen {
        Some(path) if path == "-" => copy(own, scratch),
        Some(path) if path.is_file() => {
            // The job's folder shows every input that has a name of the user's.
            let link = scratch.join(STDIN_FILE_NAME);
            std::os::unix::fs::symlink(std::path::absolute(path)?, &link)?;
            Ok(Stdin::File(link))
        }
        Some(path) => {
            let file = File::open(path).map_err(anyhow::Error::from);
            let copied = file.and_then(|file| copy(file, scratch));
            copied.with_context(|| format!("--stdin {} is not a file", path.display()))
        }
        None if own.is_terminal() || is_null(&about) || about.is_dir() => Ok(Stdin::Empty),
        // It may never end, as /dev/urandom does not.
        None if about.file_type().is_char_device() => Ok(Stdin::Unsent),
        None if !is_inherited(&about) => copy(own, scratch),
        // The script may be reading its list of jobs from it.
        None if about.is_file() => {
            let position = own.stream_position()?;
            let copied = copy(own.try_clone()?, scratch);
            own.seek(io::SeekFrom::Start(position))?;
            copied
        }
        None if is_redirected_by_dash(&about) => copy_and_refill(own, scratch),
        None => match wait_for_end(&own)? {
            PollFlags::HUP => Ok(Stdin::Empty),
            ready if ready.contains(PollFlags::HUP) && about.file_type().is_fifo() => {
                copy(twin_of(&own)?, scratch)
            }
            ready if ready.is_empty() || detach => Ok(Stdin::Unsent),
            _ if reads(parent_id(), &about) == Some(false) => copy(own, scratch),
            ready if ready.contains(PollFlags::RDHUP) => peek(&own, scratch),
            _ if open_for_refill().is_ok() => copy_and_refill(own, scratch),
            _ => Ok(Stdin::Unsent),
        },
    }
}

fn is_null(about: &Metadata) -> bool {
    about.file_type().is_char_device() && about.rdev() == rustix::fs::makedev(1, 3)
}

/// Whether the parent process reads the same, so that it was not set up for this command alone.
/// A shell's pipeline is never made of a socket, but runtimes give their children one unasked.
fn is_inherited(about: &Metadata) -> bool {
    about.file_type().is_socket() || reads(parent_id(), about) != Some(false)
}

/// Whether that is the process's standard input, if this user may know.
fn reads(process: u32, about: &Metadata) -> Option<bool> {
    fs::metadata(format!("/proc/{process}/fd/0")).ok().map(|it| is_same(&it, about))
}

fn is_same(one: &Metadata, other: &Metadata) -> bool {
    (one.dev(), one.ino()) == (other.dev(), other.ino())
}

/// dash makes a command's redirection in the shell itself, so that looks inherited. But the shell's
/// own parent lacks such a named pipe, and a long here-document is written by its child.
fn is_redirected_by_dash(about: &Metadata) -> bool {
    let shell = parent_id();
    let read = |name: &str| fs::read_to_string(format!("/proc/{shell}/{name}")).unwrap_or_default();
    if !about.file_type().is_fifo()
        || !fs::read_link(format!("/proc/{shell}/exe")).is_ok_and(|it| it.ends_with("dash"))
    {
        return false;
    } else if is_named() {
        let starter =
            read("status").lines().find_map(|it| it.strip_prefix("PPid:")?.trim().parse().ok());
        return starter.and_then(|it| reads(it, about)) == Some(false);
    }
    let children = read(&format!("task/{shell}/children"));
    let open = children.split_whitespace().flat_map(|it| fs::read_dir(format!("/proc/{it}/fd")));
    let written = open
        .flatten()
        .flatten()
        .filter(|it| it.metadata().is_ok_and(|link| link.mode() & 0o200 != 0));
    written.flat_map(|it| fs::metadata(it.path())).any(|it| is_same(&it, about))
}

fn is_named() -> bool {
    fs::read_link(OWN_PATH).is_ok_and(|it| it.is_absolute())
}

fn wait_for_end(pipe: &File) -> io::Result<PollFlags> {
    poll(&mut [PollFd::new(pipe, PollFlags::RDHUP)], Some(&END_TIMEOUT))?;
    let mut watched = [PollFd::new(pipe, PollFlags::IN | PollFlags::RDHUP)];
    poll(&mut watched, Some(&Timespec::default()))?;
    Ok(watched[0].revents())
}

/// Another pipe with all the bytes of one that has no writer.
fn twin_of(pipe: &File) -> io::Result<File> {
    let ((reader, writer), bytes) = (io::pipe()?, fcntl_getpipe_size(pipe)?);
    fcntl_setpipe_size(&writer, bytes)?;
    tee(pipe, writer, bytes, SpliceFlags::NONBLOCK)?;
    Ok(OwnedFd::from(reader).into())
}

/// Copies a socket whose peer has finished, and leaves it as it was.
fn peek(socket: &File, scratch: &Path) -> Result<Stdin> {
    let mut bytes = vec![0; rustix::io::ioctl_fionread(socket)? as usize];
    if bytes.is_empty() {
        return Ok(Stdin::Empty);
    } else if recv(socket, &mut bytes[..], RecvFlags::PEEK)?.0 < bytes.len() {
        return Ok(Stdin::Unsent);
    }
    fs::write(scratch.join(STDIN_PIPE_NAME), bytes)?;
    Ok(Stdin::File(scratch.join(STDIN_PIPE_NAME)))
}

/// Fails for a socket, and for another user's pipe.
fn open_for_refill() -> io::Result<File> {
    File::options().write(true).open(OWN_PATH)
}

/// Reads the pipe to its end, and puts the same bytes into it again for the script.
fn copy_and_refill(pipe: File, scratch: &Path) -> Result<Stdin> {
    let copied = copy(pipe, scratch)?;
    let Stdin::File(path) = &copied else { return Ok(copied) };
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
    }
    Ok(copied)
}

fn copy(from: File, scratch: &Path) -> Result<Stdin> {
    let (_copying, copied) = mpsc::channel::<()>();
    thread::spawn(move || {
        if copied.recv_timeout(EXPLAIN_AFTER) == Err(RecvTimeoutError::Timeout) {
            show::note("the job starts when standard input ends; `< /dev/null` gives it none");
        }
    });
    let path =
        scratch.join(if from.metadata()?.is_file() { STDIN_FILE_NAME } else { STDIN_PIPE_NAME });
    let bytes = io::copy(&mut Blocking(from), &mut File::create(&path)?);
    let bytes =
        bytes.with_context(|| format!("cannot copy standard input to {}", path.display()))?;
    Ok(if bytes == 0 { Stdin::Empty } else { Stdin::File(path) })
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
