//! A member's log, on its standard error.
//!
//! Invariant: no member waits for whoever reads its log. A file has no reader, and is written at once. Lines for
//! anything else go through a queue. When that is full they are dropped, and the log later says how many.

use crate::show;
use anyhow::{Context, Result};
use parking_lot::{Condvar, Mutex};
use rustix::fs::{FileType, fstat};
use std::backtrace::{Backtrace, BacktraceStatus};
use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;
use std::{io, mem};
use tracing_subscriber::EnvFilter;

const MOST_QUEUED_BYTES: usize = 4 << 20;
/// How long a member that ends waits for its last lines to be read.
const FLUSH_TIMEOUT: Duration = Duration::from_secs(5);

static QUEUE: OnceLock<Arc<Queue>> = OnceLock::new();

/// `TIDEWATER_LOG` sets how much, as in `debug` or `info,tidewater_node=debug`, and
/// `TIDEWATER_LOG_FORMAT=json` makes each line an object.
pub fn start() -> Result<()> {
    if fstat(io::stderr()).is_ok_and(|it| !FileType::from_raw_mode(it.st_mode).is_file()) {
        start_queue().context("cannot start a kernel thread for the log")?;
    }
    let filter = EnvFilter::try_from_env("TIDEWATER_LOG").unwrap_or_else(|_| "info".into());
    let log = tracing_subscriber::fmt()
        .with_env_filter(filter)
        .with_ansi(false)
        .with_writer(|| show::LogLines(Sink))
        // Or it would panic on being unable to say that the log's disk is full.
        .log_internal_errors(false);
    // JSON gives a log collector each field by name. It is off because people read plain lines more
    // easily. Turn it on where a collector reads the log. Nothing was measured, and no journal
    // entry covers it.
    match std::env::var("TIDEWATER_LOG_FORMAT").as_deref() {
        Ok("json") => log.json().flatten_event(true).init(),
        _ => log.init(),
    }
    Ok(())
}

/// Writes to standard error, behind all that has been logged. Call [`flush`] before the process ends.
pub fn write_note(text: &str) {
    match QUEUE.get() {
        Some(queue) => queue.push(text.as_bytes(), 2 * MOST_QUEUED_BYTES),
        None => write_now(text.as_bytes()),
    }
}

pub fn flush() {
    if let Some(queue) = QUEUE.get() {
        queue.flush(FLUSH_TIMEOUT);
    }
}

fn write_now(bytes: &[u8]) {
    // There is nowhere left to report a failure.
    let _ = show::write_all(io::stderr().lock(), bytes);
}

fn start_queue() -> io::Result<()> {
    let queue = Arc::<Queue>::default();
    let lines = queue.clone();
    std::thread::Builder::new().name("log".into()).spawn(move || {
        loop {
            lines.write_next(write_now, |count| {
                tracing::warn!("{count} lines of this log were dropped, since it was not read")
            });
        }
    })?;
    QUEUE.get_or_init(|| queue);
    // The usual report would wait for the reader, and keep a member that has panicked from ending.
    std::panic::set_hook(Box::new(|panic| {
        let (thread, trace) = (std::thread::current(), Backtrace::capture());
        let mut report = format!("thread '{}' {panic}\n", thread.name().unwrap_or("<unnamed>"));
        if trace.status() == BacktraceStatus::Captured {
            report += &trace.to_string();
        }
        write_note(&report);
        flush();
    }));
    Ok(())
}

/// Takes one line at each write.
struct Sink;

impl io::Write for Sink {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        match QUEUE.get() {
            Some(queue) => queue.push(line, MOST_QUEUED_BYTES),
            None => write_now(line),
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

#[derive(Default)]
struct Queue {
    backlog: Mutex<Backlog>,
    changed: Condvar,
}

#[derive(Default)]
struct Backlog {
    lines: VecDeque<Box<[u8]>>,
    /// With the line that is being written.
    bytes: usize,
    dropped_lines: u64,
}

impl Queue {
    fn push(&self, line: &[u8], most_bytes: usize) {
        let mut backlog = self.backlog.lock();
        if backlog.bytes >= most_bytes {
            backlog.dropped_lines += 1;
        } else {
            backlog.bytes += line.len();
            backlog.lines.push_back(line.into());
            self.changed.notify_all();
        }
    }

    /// Waits for a line. Drops are reported once there is room for that, and before a flush can end.
    fn write_next(&self, write: impl FnOnce(&[u8]), report_dropped: impl FnOnce(u64)) {
        let mut backlog = self.backlog.lock();
        self.changed.wait_while(&mut backlog, |it| it.lines.is_empty());
        let line = backlog.lines.pop_front().expect("it has waited for one");
        let has_room = backlog.bytes < MOST_QUEUED_BYTES / 2;
        let dropped_lines = if has_room { mem::take(&mut backlog.dropped_lines) } else { 0 };
        drop(backlog);
        if dropped_lines > 0 {
            report_dropped(dropped_lines);
        }
        write(&line);
        self.backlog.lock().bytes -= line.len();
        self.changed.notify_all();
    }

    fn flush(&self, timeout: Duration) {
        self.changed.wait_while_for(&mut self.backlog.lock(), |it| it.bytes > 0, timeout);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn lines_that_nobody_reads_are_kept_in_order_up_to_a_bound_and_the_rest_are_counted() {
        let queue = Queue::default();
        (0..20).for_each(|nth| queue.push(&vec![nth; MOST_QUEUED_BYTES / 16], MOST_QUEUED_BYTES));
        queue.flush(Duration::from_millis(1));

        let (mut written, mut dropped) = (Vec::new(), Vec::new());
        while queue.backlog.lock().bytes > 0 {
            queue.write_next(|line| written.push(line[0]), |count| dropped.push(count));
        }
        assert_eq!((written, dropped), (Vec::from_iter(0..16), vec![4]));
    }
}
