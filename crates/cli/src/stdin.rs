//! What becomes of `run`'s own standard input.
//!
//! A job's standard input is one of its input files, so it is read to its end before the job starts.
//! But one that a script has merely inherited may never end, or may be the script's list of jobs. So that
//! is copied only if it can be left as it was. Otherwise the job fails if it reads it. It is never shown as empty.

use crate::show;
use anyhow::{Context, Result};
use rustix::event::{PollFd, PollFlags, Timespec, poll};
use rustix::pipe::{SpliceFlags, fcntl_getpipe_size, fcntl_setpipe_size, tee};
use std::fs::{self, File, Metadata};
use std::io::{self, IsTerminal, Read, Seek};
use std::os::fd::{AsFd, OwnedFd};
use std::os::unix::fs::{FileTypeExt, MetadataExt};
use std::path::{Path, PathBuf};
use std::sync::mpsc::{self, RecvTimeoutError};
use std::{thread, time::Duration};
use tidewater_client::{Client, Launch};
use tidewater_model::api::{JobInfo, LogStream};
use tidewater_model::{STDIN_FILE_NAME, STDIN_PIPE_NAME, STDIN_VARIABLE, STDIN_WAS_NOT_SENT};

/// How long an inherited pipe is given to come to its end.
const END_TIMEOUT: Timespec = Timespec { tv_sec: 0, tv_nsec: 200_000_000 };
const EXPLAIN_AFTER: Duration = Duration::from_secs(2);

pub enum Stdin {
    Empty,
    File(PathBuf),
    Unsent,
    /// An inherited pipe that has data, and more to come. It is taken only if the job turns out to read it.
    Flowing,
}

impl Stdin {
    pub fn given_to(&self, mut launch: Launch) -> Launch {
        let name = match self {
            Self::Empty => return launch,
            Self::Unsent | Self::Flowing => String::new(),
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

/// Whether the job ended for want of its standard input, with nothing yet on its standard output.
pub fn was_missed(client: &Client, ended: &JobInfo) -> Result<bool> {
    if !ended.reason.as_ref().is_some_and(|it| it.contains(STDIN_WAS_NOT_SENT)) {
        return Ok(false);
    }
    let mut has_printed = false;
    client.read_log(ended.reference(), false, |record| {
        has_printed |= record.stream == LogStream::Stdout;
        Ok(())
    })?;
    Ok(!has_printed)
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
        None => match wait_for_end(&own)? {
            PollFlags::HUP => Ok(Stdin::Empty),
            ready if ready.is_empty() || detach => Ok(Stdin::Unsent),
            ready if ready.contains(PollFlags::HUP) && about.file_type().is_fifo() => {
                copy(twin_of(&own)?, scratch)
            }
            _ => Ok(Stdin::Flowing),
        },
    }
}

fn is_null(about: &Metadata) -> bool {
    about.file_type().is_char_device() && about.rdev() == rustix::fs::makedev(1, 3)
}

/// Whether the parent process reads the same, so that it was not set up for this command alone.
/// A shell's pipeline is never made of a socket, but runtimes give their children one unasked.
fn is_inherited(about: &Metadata) -> bool {
    let parents = fs::metadata(format!("/proc/{}/fd/0", std::os::unix::process::parent_id()));
    let is_same = |it: Metadata| (it.dev(), it.ino()) == (about.dev(), about.ino());
    about.file_type().is_socket() || parents.map_or(true, is_same)
}

fn wait_for_end(pipe: &File) -> io::Result<PollFlags> {
    poll(&mut [PollFd::new(pipe, PollFlags::RDHUP)], Some(&END_TIMEOUT))?;
    let mut watched = [PollFd::new(pipe, PollFlags::IN)];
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
