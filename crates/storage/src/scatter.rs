//! Reads many small pieces of a file with all of them in flight at once, by Linux's asynchronous I/O.
//! All of the crate's `unsafe` is here.
#![allow(unsafe_code)]

use parking_lot::Mutex;
use std::fs::File;
use std::os::fd::AsRawFd;
use std::{io, ptr};

/// The most pieces in one call.
pub const MOST_PIECES: usize = 32;

/// The kernel's contexts that are not in use. Each is slow to destroy, so they are kept.
#[derive(Debug, Default)]
pub struct Scatter(Mutex<Vec<Context>>);

#[derive(Debug)]
struct Context(libc::c_ulong);

/// The kernel's `iocb`. Zero is the code for a read.
#[repr(C)]
#[derive(Default)]
struct Request {
    tag: u64,
    key_and_flags: u64,
    code_and_priority: u32,
    descriptor: u32,
    buffer: u64,
    len: u64,
    offset: u64,
    unused: [u64; 2],
}

/// The kernel's `io_event`.
#[repr(C)]
#[derive(Clone, Copy, Default)]
struct Completion {
    tag: u64,
    request: u64,
    result: i64,
    unused: i64,
}

impl Scatter {
    /// Fills each buffer from its offset. After a failure the caller should read in the ordinary way,
    /// since this one may simply not be allowed.
    pub fn read(&self, file: &File, pieces: &mut [(u64, &mut [u8])]) -> io::Result<()> {
        assert!(pieces.len() <= MOST_PIECES);
        let spare = self.0.lock().pop();
        let context = spare.map_or_else(Context::new, Ok)?;
        let requests = Vec::from_iter(pieces.iter_mut().map(|(offset, buffer)| Request {
            tag: buffer.len() as u64,
            descriptor: file.as_raw_fd() as u32,
            buffer: buffer.as_mut_ptr() as u64,
            len: buffer.len() as u64,
            offset: *offset,
            ..Request::default()
        }));
        let list = Vec::from_iter(requests.iter().map(ptr::from_ref));
        // SAFETY: the kernel writes only the buffers, which stay borrowed until every request that it
        // took has completed: either they are all collected below, or the context is destroyed.
        let taken =
            unsafe { libc::syscall(libc::SYS_io_submit, context.0, list.len(), list.as_ptr()) };
        let (mut left, mut whole) = (check(taken)?, 0);
        let mut done = [Completion::default(); MOST_PIECES];
        while left > 0 {
            let (into, no_timeout) = (done.as_mut_ptr(), ptr::null::<libc::timespec>());
            // SAFETY: the kernel writes at most `left` completions, for which there is room.
            let count = unsafe {
                libc::syscall(libc::SYS_io_getevents, context.0, left, left, into, no_timeout)
            };
            let count = match check(count) {
                Err(error) if error.kind() == io::ErrorKind::Interrupted => 0,
                count => count?,
            };
            whole += done[..count].iter().filter(|it| it.result == it.tag as i64).count();
            left -= count;
        }
        self.0.lock().push(context);
        if whole == pieces.len() { Ok(()) } else { Err(io::ErrorKind::UnexpectedEof.into()) }
    }
}

impl Context {
    fn new() -> io::Result<Self> {
        let mut id: libc::c_ulong = 0;
        // SAFETY: the kernel writes only `id`.
        check(unsafe { libc::syscall(libc::SYS_io_setup, MOST_PIECES, &raw mut id) })
            .map(|_| Self(id))
    }
}

impl Drop for Context {
    fn drop(&mut self) {
        // SAFETY: takes no pointer. It waits for any request that is still in flight.
        unsafe { libc::syscall(libc::SYS_io_destroy, self.0) };
    }
}

fn check(result: libc::c_long) -> io::Result<usize> {
    usize::try_from(result).map_err(|_| io::Error::last_os_error())
}

#[cfg(test)]
mod tests {
    use super::*;
    use std::io::Write;

    #[test]
    fn each_piece_gets_its_own_bytes_and_a_short_one_fails() {
        let (scatter, mut file) = (Scatter::default(), tempfile::tempfile().unwrap());
        if let Err(error) = Context::new() {
            return eprintln!("skipped: no asynchronous I/O here: {error}");
        }
        file.write_all(b"0123456789").unwrap();
        let (mut first, mut second) = ([0; 2], [0; 3]);
        scatter.read(&file, &mut [(7, &mut first), (1, &mut second)]).unwrap();
        assert_eq!((&first, &second), (b"78", b"123"));
        assert!(scatter.read(&file, &mut [(0, &mut first), (8, &mut second)]).is_err());
    }
}
