//! Staying with a job: its output as it comes, why it waits, and how it ended.

use crate::{show, status_line::StatusLine};
use anyhow::{Context, Result};
use std::{
    collections::BTreeMap,
    io::{self, IsTerminal, Write},
    sync::mpsc::{self, RecvTimeoutError},
    thread,
    time::Duration,
};
use tidewater_client::{Client, Lines};
use tidewater_model::{
    JobRef,
    api::{JobInfo, JobState, LogRecord, LogStream},
};

/// How long an outage may last before a command that follows a job gives up. The job does not.
pub const PATIENCE: Duration = Duration::from_secs(600);

/// How often to ask how the job is doing.
pub const GLANCE: Duration = Duration::from_secs(2);

/// The most of an unfinished line that is held back to be labelled.
const LONGEST_LINE_BYTES: usize = 1 << 20;

/// A thread, with its task if the job is an array.
type Author = (Option<u32>, u64);

/// How a command shows a job's output.
#[derive(Clone, Copy, clap::Args)]
#[group(skip)]
pub struct Showing {
    // This shows which thread wrote what. It is off so that output is exactly the program's. Turn
    // it on to debug a job of many threads. Nothing was measured, and no journal entry covers it.
    /// Start each line of output with the thread that wrote it
    #[arg(long)]
    label: bool,
    // This saves the wait for a checkpoint, from a second to a minute. It is off because a crash can
    // void what it has shown. Turn it on to watch a job's progress. See journal/tentative-output.md.
    /// On a terminal, show the output of a job with --cpus at once, though a crash may take it back
    #[arg(long)]
    tentative: bool,
}

/// Copies a job's output to this process's own streams.
pub struct Printer {
    only_thread: Option<u64>,
    shows_tentative: bool,
    status: StatusLine,
    /// Each thread's unfinished lines, if lines are labelled.
    unfinished: Option<BTreeMap<(Author, LogStream), Vec<u8>>>,
    /// If they are not, these keep them whole.
    merged: BTreeMap<LogStream, Lines>,
}

impl Printer {
    pub fn new(
        job: &JobInfo,
        Showing { label, tentative }: Showing,
        only_thread: Option<u64>,
    ) -> Self {
        let shows_tentative = tentative && io::stdout().is_terminal() && io::stderr().is_terminal();
        if tentative && !shows_tentative {
            show::note("--tentative is ignored, since pipes and files get only committed output");
        }
        let tasks = job.tasks.map_or(1, |tasks| tasks.total);
        let ranks = job.ranks * tasks;
        let streams = [LogStream::Stdout, LogStream::Stderr].into_iter();
        let merged = streams
            .filter(|_| only_thread.is_none() || tasks > 1)
            .map(|it| (it, Lines::new(ranks)));
        let (status, unfinished) = (StatusLine::default(), label.then(BTreeMap::new));
        Self { only_thread, shows_tentative, status, unfinished, merged: merged.collect() }
    }

    /// Prints the output so far, or with `follow` until the job ends.
    pub fn print(mut self, client: &Client, job: JobRef, follow: bool) -> Result<()> {
        let read = client
            .read_log_showing(job, follow, self.shows_tentative, |record| self.record(record));
        self.status.retire();
        if let Ok(false) = read {
            // The rest of each unfinished line may still come.
            return Ok(());
        }
        let mut labelled_rests = self.unfinished.unwrap_or_default().into_iter();
        let mut rests = self.merged.into_iter();
        let screen = |stream| Screen { status: &self.status, stream };
        let written = labelled_rests
            .try_for_each(|((thread, stream), rest)| write(stream, &labelled(thread, &rest)))
            .and_then(|()| rests.try_for_each(|(stream, lines)| lines.finish(&mut screen(stream))));
        read?;
        Ok(written?)
    }

    fn record(&mut self, record: &LogRecord) -> io::Result<()> {
        if self.only_thread.is_some_and(|thread| thread != record.thread) {
            return Ok(());
        }
        let Some(unfinished) = &mut self.unfinished else {
            let mut screen = Screen { status: &self.status, stream: record.stream };
            return match self.merged.get_mut(&record.stream) {
                Some(lines) => lines.push(record.author(), &record.bytes, &mut screen),
                None => screen.write_all(&record.bytes),
            };
        };
        self.status.make_way(true);
        let held = unfinished.entry(((record.task, record.thread), record.stream)).or_default();
        held.extend(&record.bytes);
        let ready = match held.iter().rposition(|&byte| byte == b'\n') {
            Some(last) => last + 1,
            None if held.len() > LONGEST_LINE_BYTES => held.len(),
            None => 0,
        };
        write(
            record.stream,
            &labelled((record.task, record.thread), held.drain(..ready).as_slice()),
        )
    }
}

/// One of this process's streams, for which the status line makes way.
struct Screen<'a> {
    status: &'a StatusLine,
    stream: LogStream,
}

impl Write for Screen<'_> {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        bytes.last().inspect(|&&last| self.status.make_way(last == b'\n'));
        write(self.stream, bytes).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn labelled((task, thread): Author, text: &[u8]) -> Vec<u8> {
    let label = task.map_or(format!("{thread}: "), |task| format!("{task}.{thread}: "));
    let lines = text.split_inclusive(|&byte| byte == b'\n');
    let lines = lines.map(|line| line.strip_suffix(b"\n").unwrap_or(line));
    lines.flat_map(|line| [label.as_bytes(), line, b"\n"].concat()).collect()
}

fn write(stream: LogStream, bytes: &[u8]) -> io::Result<()> {
    match stream {
        LogStream::Stdout => show::write_all(io::stdout().lock(), bytes),
        LogStream::Stderr => show::write_all(io::stderr().lock(), bytes),
    }
}

/// Prints the job's output until it ends, and meanwhile says how it is doing.
pub fn stream(client: &Client, job: JobRef, printer: Printer) -> Result<()> {
    let (_streaming, ended) = mpsc::sync_channel::<()>(0);
    let (glancing, status) = (client.with_patience(Duration::ZERO), printer.status.clone());
    thread::spawn(move || {
        let mut explainer = Explainer::default();
        while ended.recv_timeout(GLANCE) == Err(RecvTimeoutError::Timeout) {
            let Ok(info) = glancing.job(job) else { continue };
            if let Some(why) = explainer.news(&info) {
                status.make_way(true);
                show::note(why);
            }
            status.offer(&info);
        }
    });
    printer.print(client, job, true)
}

/// Reports each spell of waiting once, and only if it outlasts a glance.
#[derive(Default)]
pub struct Explainer {
    glances_waiting: u64,
}

impl Explainer {
    pub fn news(&mut self, job: &JobInfo) -> Option<String> {
        self.glances_waiting = if job.waiting.is_some() { self.glances_waiting + 1 } else { 0 };
        let why = job.waiting.as_ref().filter(|_| self.glances_waiting == 2)?;
        Some(format!("job {} is waiting: {why}", job.reference()))
    }
}

/// The status of a job that has ended. Says why, if it did not succeed.
pub fn exit_status(job: &JobInfo) -> Result<u8> {
    let status = job.exit_status.context("the job has ended without an exit status")?;
    job.notices.iter().for_each(|notice| show::note(format_args!("{notice}")));
    if job.cut_short_threads > 0 {
        show::note(format_args!(
            "{} threads were lost or silent as the job ended, so their last output may be missing",
            job.cut_short_threads
        ));
    }
    match (job.state, &job.reason) {
        (JobState::Succeeded, _) => {}
        (JobState::Cancelled, _) => {
            show::note(format_args!("job {} was cancelled", job.reference()))
        }
        (_, Some(reason)) => show::note(format_args!("job {} failed: {reason}", job.reference())),
        (_, None) => {
            show::note(format_args!("job {} failed with status {status}", job.reference()))
        }
    }
    Ok(status)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_line_gets_its_label() {
        assert_eq!(labelled((None, 7), b"a\n\nb"), b"7: a\n7: \n7: b\n");
        assert_eq!(labelled((None, 7), b""), b"");
    }
}
