//! Reads, writes and scans a worker's memory from outside, at no cost to the worker.
//!
//! Invariant: between two scans, a page whose contents changed is `written` or is not `present`.
//! A worker never moves a mapping, and a page that is discarded and touched again is born
//! unprotected, so the kernel's own record is exact. A scan of a running thread may overlook pages at
//! the moment when its last missing one is delivered, so only a frozen thread's is sure to be complete.

use crate::kernel::{
    check, descriptors,
    dying::DeathWatch,
    huge_pages, lease_clock,
    pagemap::{Pagemap, Writes},
    read_clock,
    userfault::Userfault,
};
use crate::shared_page::SharedPage;
use parking_lot::Mutex;
use rustix::process::Pid;
use std::os::unix::{fs::FileExt, net::UnixDatagram};
use std::sync::{Arc, OnceLock, Weak};
use std::{fs::File, io, ops::Range, time::Duration};
use tidewater_model::{EXTENT_SPACE, Extent, FIXED_EXTENT, HUGE_PAGE_BYTES, PAGE_BYTES, PageSet};
use tokio::process::Child;

const PAGE: usize = PAGE_BYTES as usize;

/// Small pages fill a span sooner than this. A huge one can take far longer, if the kernel must compact memory
/// for it, or a virtual machine's host must back it. Such writes get one part in `SLOW_SHARE` of the time.
const SLOW_SPAN: Duration = Duration::from_micros(1500);
const SLOW_SHARE: u32 = 16;
static SMALL_PAGES_UNTIL: Mutex<Duration> = Mutex::new(Duration::ZERO);

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Scan {
    /// The private pages that may hold anything but zeros.
    pub present: PageSet,
    /// Those of them that were written since the last scan that did not spare them.
    pub written: PageSet,
    /// The kernel is too old to leave out pages that have only been read.
    pub has_zeros: bool,
}

/// Every call blocks, and fails if the worker has died or has not yet answered anything.
#[derive(Clone, Debug)]
pub struct Memory(Arc<Inner>);

#[derive(Debug)]
struct Inner {
    pid: Pid,
    /// While this lives, `pid` can mean no other process.
    child: Weak<Child>,
    death: DeathWatch,
    /// Where the worker leaves its `Handles`.
    hatch: Mutex<Option<UnixDatagram>>,
    handles: OnceLock<Handles>,
    page: Arc<SharedPage>,
}

/// Unlike a process id, these can never come to mean another process.
#[derive(Debug)]
struct Handles {
    pagemap: Pagemap,
    mem: File,
    tracker: Option<Userfault>,
    spares_counter: bool,
}

impl Memory {
    pub(super) fn new(
        pid: Pid,
        child: Weak<Child>,
        hatch: UnixDatagram,
        page: Arc<SharedPage>,
    ) -> Self {
        Self(Arc::new(Inner {
            pid,
            child,
            death: DeathWatch::of(pid),
            hatch: Mutex::new(Some(hatch)),
            handles: OnceLock::new(),
            page,
        }))
    }

    /// Lists the pages in `extents`, and starts counting writes afresh. Without dirty tracking,
    /// all that are present count as written.
    pub fn scan(&self, extents: &[Extent]) -> io::Result<Scan> {
        self.scan_sparing(extents, &PageSet::default())
    }

    /// The same, but written pages among `spared` may go on counting as written. That saves the thread a
    /// fault on each.
    pub fn scan_sparing(&self, extents: &[Extent], spared: &PageSet) -> io::Result<Scan> {
        self.0.page.clean_spans.while_scanning(|clean| self.scan_around(extents, spared, clean))
    }

    /// Pages among `clean` are spared, and count as unwritten whatever the kernel says.
    fn scan_around(
        &self,
        extents: &[Extent],
        spared: &PageSet,
        clean: &PageSet,
    ) -> io::Result<Scan> {
        /// A shorter run is not worth the two more system calls.
        const LEAST_SPARED_BYTES: usize = 16 * PAGE;
        let Handles { pagemap, tracker, .. } = self.handles()?;
        let range = |it: &Extent| in_extent_space(it.base..it.base.saturating_add(it.len));
        let all: PageSet = extents.iter().map(range).collect::<io::Result<_>>()?;
        let spared = spared.runs().iter().filter(|run| run_bytes(run) >= LEAST_SPARED_BYTES);
        let spared = all.intersection(&spared.chain(clean.runs()).cloned().collect());
        let parts = [(all.difference(&spared), Writes::Take), (spared, Writes::Peek)];
        let (mut present, mut written, mut has_zeros) = (Vec::new(), Vec::new(), false);
        for (range, writes) in
            parts.iter().flat_map(|(set, writes)| set.runs().iter().map(|it| (it.clone(), *writes)))
        {
            let writes = if tracker.is_some() { writes } else { Writes::Assume };
            let mut found = |run: Range<u64>, was_written| {
                written.extend(Some(run.clone()).filter(|_| was_written));
                present.push(run);
            };
            match pagemap.scan(range.clone(), writes, &mut found) {
                Err(error) if error.raw_os_error() == Some(libc::ENOTTY) => {
                    has_zeros = true;
                    pagemap.walk(range, |page| found(page, true))?;
                }
                other => other?,
            }
        }
        self.check_alive()?;
        Ok(Scan {
            present: present.into(),
            written: PageSet::from(written).difference(clean),
            has_zeros,
        })
    }

    /// Copies `pages`, in order, into `bytes`. The thread may be running: a page that it has
    /// given up reads as zeros. One that it has, and that cannot be read, gives `InvalidData`.
    pub fn read(&self, pages: &PageSet, mut bytes: &mut [u8]) -> io::Result<()> {
        const MOST_RUNS: usize = libc::UIO_MAXIOV as usize;
        let handles = self.handles()?;
        check_shape(pages, bytes.len())?;
        for runs in pages.runs().chunks(MOST_RUNS) {
            let len = runs.iter().map(run_bytes).sum();
            let mut batch = bytes.split_off_mut(..len).expect("the shape was checked");
            let mut done = self.read_directly(runs, batch);
            for run in runs {
                let into = batch.split_off_mut(..run_bytes(run)).expect("it is their sum");
                let skip = done.min(into.len());
                done -= skip;
                handles.read_forcibly(run.start + skip as u64, &mut into[skip..])?;
            }
        }
        // Also proves that the process id was still the worker's.
        self.check_alive()
    }

    /// Fails if the worker may have lost pages by now, through its death.
    fn check_alive(&self) -> io::Result<()> {
        if self.0.death.is_dying() {
            return Err(io::Error::other("the worker has died"));
        }
        self.handles()?.pagemap.check_alive()
    }

    /// Puts `bytes` at `pages` of a prepared thread, over whatever is there. They do not count as written
    /// once it has landed. `huge` is what it was prepared with.
    pub fn fill(&self, pages: &PageSet, bytes: &[u8], huge: &PageSet) -> io::Result<()> {
        if huge.is_empty() || !huge_pages::are_allowed() {
            return self.put(pages, bytes, Handles::fill);
        }
        self.put(pages, bytes, |handles, at, bytes| {
            let part = |run: &Range<u64>| &bytes[(run.start - at) as usize..][..run_bytes(run)];
            let all: PageSet = std::iter::once(at..at + bytes.len() as u64).collect();
            let small = all.difference(huge);
            small.runs().iter().try_for_each(|run| handles.fill(run.start, part(run)))?;
            all.difference(&small)
                .runs()
                .iter()
                .try_for_each(|run| self.fill_huge(handles, run.start, part(run)))
        })
    }

    /// Writes as the worker itself would, since a userfaultfd makes only small pages.
    fn fill_huge(&self, handles: &Handles, at: u64, bytes: &[u8]) -> io::Result<()> {
        /// The rest of the span may not follow a shorter run, so no huge page is zeroed for it.
        const LONG_BYTES: usize = 64 << 10;
        let is_long = bytes.len() >= LONG_BYTES || at.is_multiple_of(HUGE_PAGE_BYTES);
        let wants_small = !is_long || lease_clock() < *SMALL_PAGES_UNTIL.lock();
        let tracker = handles.tracker.as_ref().filter(|_| wants_small);
        let mut done = tracker.map_or(0, |tracker| tracker.create_pages(at, bytes));
        if done < bytes.len()
            && let Some(_child) = self.0.child.upgrade()
        {
            let iov_len = bytes.len() - done;
            let local = libc::iovec { iov_base: bytes[done..].as_ptr() as _, iov_len };
            let remote = libc::iovec { iov_base: (at + done as u64) as _, iov_len };
            let began = read_clock(libc::CLOCK_THREAD_CPUTIME_ID)?;
            // SAFETY: the kernel only reads `bytes`; the other addresses are in another process.
            let written = unsafe {
                libc::process_vm_writev(self.0.pid.as_raw_pid(), &local, 1, &remote, 1, 0)
            };
            done += check(written as i64).unwrap_or(0) as usize;
            let time = read_clock(libc::CLOCK_THREAD_CPUTIME_ID)? - began;
            if time > SLOW_SPAN * iov_len.div_ceil(HUGE_PAGE_BYTES as usize) as u32 {
                let mut until = SMALL_PAGES_UNTIL.lock();
                *until = lease_clock().max(*until) + time * SLOW_SHARE;
            }
        }
        handles.mem.write_all_at(&bytes[done..], at + done as u64)
    }

    /// The same for missing pages of a thread that has landed. It fails rather than overwrite a page,
    /// since the thread may have written it.
    pub fn fill_missing(&self, pages: &PageSet, bytes: &[u8]) -> io::Result<()> {
        self.put(pages, bytes, Handles::create)
    }

    fn put(
        &self,
        pages: &PageSet,
        mut bytes: &[u8],
        put_run: impl Fn(&Handles, u64, &[u8]) -> io::Result<()>,
    ) -> io::Result<()> {
        let handles = self.handles()?;
        check_shape(pages, bytes.len())?;
        pages.runs().iter().try_for_each(|run| {
            let bytes = bytes.split_off(..run_bytes(run)).expect("the shape was checked");
            put_run(handles, run.start, bytes)
        })
    }

    /// One copy and one system call, but it stops at the first page that is not plainly readable.
    fn read_directly(&self, runs: &[Range<u64>], into: &mut [u8]) -> usize {
        let local = libc::iovec { iov_base: into.as_mut_ptr().cast(), iov_len: into.len() };
        let remote: Vec<_> = runs
            .iter()
            .map(|run| libc::iovec { iov_base: run.start as *mut _, iov_len: run_bytes(run) })
            .collect();
        let (pid, count) = (self.0.pid.as_raw_pid(), remote.len() as u64);
        // SAFETY: the kernel writes only `into`; the other addresses are in another process.
        let done = unsafe { libc::process_vm_readv(pid, &local, 1, remote.as_ptr(), count, 0) };
        check(done as i64).unwrap_or(0) as usize
    }

    pub(super) fn spares_counter(&self) -> bool {
        self.handles().is_ok_and(|it| it.spares_counter)
    }

    fn handles(&self) -> io::Result<&Handles> {
        if let Some(handles) = self.0.handles.get() {
            return Ok(handles);
        }
        let mut hatch = self.0.hatch.lock();
        if let Some(socket) = &*hatch {
            let mut sent = descriptors::receive(socket)?.into_iter();
            let spares_counter = descriptors::receive(socket).is_ok();
            *hatch = None;
            if let (Some(pagemap), Some(mem)) = (sent.next(), sent.next()) {
                let (pagemap, tracker) = (Pagemap(pagemap.into()), sent.next().map(Userfault));
                let handles = Handles { pagemap, mem: mem.into(), tracker, spares_counter };
                self.0.handles.get_or_init(|| handles);
            }
        }
        self.0.handles.get().ok_or_else(|| io::Error::other("the worker did not start"))
    }
}

impl Handles {
    /// Reads through any protection.
    fn read_forcibly(&self, mut at: u64, mut into: &mut [u8]) -> io::Result<()> {
        /// A running thread may touch a page anew between a read that fails and the look at it.
        const TRIES: u32 = 100;
        let mut failures = 0;
        while !into.is_empty() {
            let done = match self.mem.read_at(into, at) {
                Ok(0) => return Err(io::Error::other("the worker has died")),
                Ok(done) => done,
                Err(error) if error.raw_os_error() == Some(libc::EIO) => {
                    if self.pagemap.has_page(at)? {
                        failures += 1;
                        if failures < TRIES {
                            continue;
                        }
                        let reason = format!("the page at {at:#x} cannot be read");
                        return Err(io::Error::new(io::ErrorKind::InvalidData, reason));
                    }
                    let unmapped = PAGE.min(into.len());
                    into[..unmapped].fill(0);
                    unmapped
                }
                Err(error) => return Err(error),
            };
            (at, failures) = (at + done as u64, 0);
            into = &mut into[done..];
        }
        Ok(())
    }

    fn create(&self, mut at: u64, mut bytes: &[u8]) -> io::Result<()> {
        let tracker = self.tracker.as_ref().ok_or(io::ErrorKind::Unsupported)?;
        while !bytes.is_empty() {
            let done = tracker.create_pages(at, bytes);
            if done == 0 {
                return Err(io::Error::other(format!("the page at {at:#x} is not missing")));
            }
            at += done as u64;
            bytes = &bytes[done..];
        }
        Ok(())
    }

    fn fill(&self, mut at: u64, mut bytes: &[u8]) -> io::Result<()> {
        const OVERWRITE_BYTES: usize = 64 * PAGE;
        let Some(tracker) = &self.tracker else { return self.mem.write_all_at(bytes, at) };
        while !bytes.is_empty() {
            let mut done = tracker.create_pages(at, bytes);
            if done == 0 {
                // A page is there already, and so, most likely, are those after it.
                done = bytes.len().min(OVERWRITE_BYTES);
                self.mem.write_all_at(&bytes[..done], at)?;
                tracker.mark(at..at + done as u64, false)?;
            }
            at += done as u64;
            bytes = &bytes[done..];
        }
        Ok(())
    }
}

fn run_bytes(run: &Range<u64>) -> usize {
    (run.end - run.start) as usize
}

fn check_shape(pages: &PageSet, len: usize) -> io::Result<()> {
    let fixed = pages.runs().partition_point(|run| run.start < EXTENT_SPACE.start);
    for runs in <[_; 2]>::from(pages.runs().split_at(fixed)) {
        if let Some((first, last)) = runs.first().zip(runs.last()) {
            in_extent_space(first.start..last.end)?;
        }
    }
    if pages.bytes() != len as u64 {
        let reason = format!("{len} bytes cannot hold exactly {} bytes of pages", pages.bytes());
        return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
    }
    Ok(())
}

fn in_extent_space(range: Range<u64>) -> io::Result<Range<u64>> {
    let holds = |it: &Range<u64>| it.start <= range.start && range.end <= it.end;
    if ![EXTENT_SPACE, FIXED_EXTENT.range()].iter().any(holds) {
        let reason = format!("{range:#x?} lies outside the addresses that threads may have");
        return Err(io::Error::new(io::ErrorKind::InvalidInput, reason));
    }
    Ok(range)
}
