//! One rank that cannot replay, through crashes at every stage of its exit and of its job's stop.
//!
//! It runs the shipped thread and the shipped account of tentative output. A restore takes any capture since the last
//! that was confirmed, or with old disks any at all.

use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::collections::VecDeque;
use tidewater_model::{Epoch, Exit, ThreadId};
use tidewater_protocol::tentative::{Uncommitted, is_tentative, refusal};
use tidewater_protocol::thread_io::{Effects, ThreadIo};
use tidewater_protocol::wire::control::{Mark, OutputChunk, Stream};
use tidewater_protocol::wire::worker::{Command, Event, Purpose};

const LINES: usize = 6;
const FILE_PIECES: usize = 3;

/// Each of its lines, and each piece of its file, begins with the one before it.
#[derive(Clone)]
struct Copy {
    io: ThreadIo,
    last: String,
    lines: usize,
    pieces: usize,
}

#[derive(Default)]
struct Store {
    end: Mark,
    records: Vec<OutputChunk>,
    uncommitted: Uncommitted,
    text: String,
    file: String,
}

impl Store {
    fn take(&mut self, mut chunk: OutputChunk) {
        if chunk.offset >= self.end.offset && !self.uncommitted.admits(&chunk.stream) {
            chunk = refusal();
        }
        let end = self.end.before(&chunk);
        let known = end.offset.checked_sub(chunk.offset).map(|it| it as usize);
        let Some(known) = known.filter(|&it| it < chunk.bytes.len()) else { return };
        (chunk.offset, chunk.bytes) = (end.offset, chunk.bytes.slice(known..));
        let at = self.records.len() as u64;
        self.end = end.after(&chunk.bytes);
        self.records.push(chunk.clone());
        let places = match is_tentative(&chunk) {
            true => Vec::from_iter(
                self.uncommitted
                    .note(&chunk, at..at + 1)
                    .committed
                    .into_iter()
                    .flat_map(|it| it.place),
            ),
            false => vec![at],
        };
        for record in places.into_iter().map(|at| &self.records[at as usize]) {
            match record.stream {
                Stream::Stdout => self.text.push_str(str::from_utf8(&record.bytes).unwrap()),
                Stream::File(_) => self.file.push_str(str::from_utf8(&record.bytes).unwrap()),
                Stream::Restart => self.file.clear(),
                _ => {}
            }
        }
    }
}

impl Copy {
    fn is_exiting(&self) -> bool {
        self.lines == LINES
    }

    /// As the worker does it.
    fn stop(&mut self, fx: &mut Effects) {
        let is_under_way = self.is_exiting() || self.io.is_stopped();
        self.io.stop(self.is_exiting() && !self.io.has_exited(), fx);
        if !is_under_way {
            self.io.finish_stopping(fx);
        }
    }

    fn step(&mut self, race: u8, fx: &mut Effects) {
        if self.pieces == FILE_PIECES {
            return self.io.exit(Exit { status: 0, reason: None }, fx);
        } else if self.io.is_stopped() && !self.is_exiting() {
            return;
        }
        let (stream, next, count) = match self.is_exiting() {
            true => (Stream::File("f".into()), format!("{}.", self.last), &mut self.pieces),
            false => (Stream::Stdout, format!("{}{race:02x}", self.last), &mut self.lines),
        };
        if self.io.try_write(&stream, format!("{next}\n").as_bytes(), fx).is_ready() {
            (self.last, *count) = (next, *count + 1);
        }
    }
}

#[derive(Debug, PartialEq)]
enum End {
    Exited,
    Stopped,
    FilesLost,
    Refused,
}

fn run(seed: u64, has_old_disks: bool) -> End {
    let (mut rng, fx) = (SmallRng::seed_from_u64(seed), &mut Effects::default());
    let mut epoch = Epoch::default().settled();
    let born = |epoch, fx: &mut Effects| {
        let mut io = ThreadIo::new(ThreadId(0), 1, None, epoch, None, fx);
        io.forgo_replay();
        Copy { io, last: String::new(), lines: 0, pieces: 0 }
    };
    let (mut copy, mut store, mut sent) = (born(epoch, fx), Store::default(), VecDeque::new());
    let (mut captures, mut confirmed, mut is_saving) = (Vec::<Copy>::new(), None, false);
    let (stop_at, mut is_stopped) = (rng.random_range(0..200), false);
    for turn in 0..100_000 {
        match rng.random_range(0..if turn < 300 { 20 } else { 18 }) {
            0..6 => copy.step(rng.random(), fx),
            6..12 => sent.pop_front().into_iter().for_each(|chunk| store.take(chunk)),
            12..14 if sent.is_empty() => copy.io.command(Command::Stored(store.end), fx),
            14..16 if !std::mem::replace(&mut is_saving, true) => {
                copy.io.capture(Purpose::Checkpoint, fx.now);
                captures.push(copy.clone());
            }
            16..18 if std::mem::take(&mut is_saving) => {
                confirmed = Some(captures.len() - 1);
                copy.io.command(Command::Saved, fx);
            }
            fault @ 18.. => {
                (epoch.0, is_saving) = (epoch.0 + 2, false);
                sent.clear();
                match confirmed.map(|it| if has_old_disks { 0 } else { it }) {
                    _ if fault == 18 => copy.io.land(epoch, None, fx),
                    None => (copy, captures) = (born(epoch, fx), Vec::new()),
                    Some(oldest) => {
                        copy = captures[rng.random_range(oldest..captures.len())].clone();
                        copy.io.land(epoch, Some(Default::default()), fx);
                    }
                }
                if is_stopped {
                    copy.stop(fx);
                }
            }
            _ => {}
        }
        if turn == stop_at {
            is_stopped = true;
            copy.stop(fx);
        }
        let shown = Vec::from_iter(store.text.lines().chain(store.file.lines()));
        let follows = |pair: &[&str]| {
            pair[1].strip_prefix(pair[0]).is_some_and(|it| [1, 2].contains(&it.len()))
        };
        assert!(shown.windows(2).all(follows), "seed {seed} shows two histories: {shown:?}");
        for event in std::mem::take(&mut fx.events) {
            let is_whole = shown.len() == LINES + FILE_PIECES;
            match event {
                Event::Output(chunk) => sent.push_back(chunk),
                Event::Broken(_) => return End::Refused,
                Event::Exited { .. } => {
                    assert!(
                        is_whole && shown.last() == Some(&&copy.last[..]),
                        "seed {seed}: {shown:?}"
                    );
                    return End::Exited;
                }
                Event::Stopped { is_behind: true } => return End::FilesLost,
                Event::Stopped { .. } => {
                    assert!(is_whole || !copy.is_exiting(), "seed {seed} lost a file: {shown:?}");
                    return End::Stopped;
                }
                _ => {}
            }
        }
    }
    panic!("seed {seed} never ends");
}

fn count(ends: &[End], wanted: &End) -> usize {
    ends.iter().filter(|it| *it == wanted).count()
}

#[test]
fn what_is_committed_is_one_history_however_a_rank_ends() {
    let ends = Vec::from_iter((0..50_000).map(|seed| run(seed, false)));
    let counts =
        [End::Exited, End::Stopped, End::FilesLost, End::Refused].map(|it| count(&ends, &it));
    println!("{counts:?}");
    assert!(counts[0] > 1000 && counts[1] > 1000 && counts[3] == 0, "{counts:?}");
}

#[test]
fn a_rank_that_two_old_disks_take_back_past_a_commit_fails_its_job() {
    let ends = Vec::from_iter((0..50_000).map(|seed| run(seed, true)));
    assert!(count(&ends, &End::Refused) > 1000 && count(&ends, &End::Exited) > 100);
}
