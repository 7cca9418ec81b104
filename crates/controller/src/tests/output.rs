//! What becomes of jobs' output through replays, restarts and lost disks.

use super::*;
use tidewater_model::Exit;
use tidewater_protocol::wire::control::{Mark, OutputChunk, Stream};

impl Rig {
    fn write(&self, key: ThreadKey, epoch: Epoch, at: u64, stream: Stream, text: &str) -> u64 {
        let chunk = OutputChunk { offset: at, stream, bytes: text.to_owned().into() };
        match self.call(Request::Ask(self.seen(), Question::Output(vec![(key, epoch, chunk)]))) {
            Reply::Stored(ends, _) => ends[0].offset,
            other => panic!("{other:?}"),
        }
    }

    pub(super) fn print(&self, key: ThreadKey, at: u64, text: &str) -> u64 {
        self.write(key, BORN, at, Stream::Stdout, text)
    }

    fn stdout(&self, job: JobId) -> String {
        String::from_utf8(self.client.output(job).unwrap().stdout).unwrap()
    }
}

#[test]
fn replayed_output_is_stored_once_whatever_its_boundaries_and_across_a_restart() {
    let (mut rig, _, job) = Rig::with_job(2);
    assert_eq!(rig.print(rank(job, 0), 0, "one two"), 7);
    assert_eq!(rig.print(rank(job, 0), 9, "leaves a gap"), 7);
    assert_eq!(rig.print(rank(job, 0), 4, "two three"), 13);
    let page = rig.client.log(job, 0, Duration::ZERO).unwrap();

    rig.restart();
    assert_eq!(rig.print(rank(job, 0), 0, "one"), 13);
    assert_eq!(rig.print(rank(job, 0), 8, "three four"), 18);
    assert_eq!(rig.print(rank(job, 1), 0, "!"), 1);
    assert_eq!(rig.stdout(job), "one two three four\n!");
    let rest = rig.client.log(job, page.next_offset, Duration::ZERO).unwrap();
    assert_eq!(rest.records[0].bytes, b" four");
    assert!(rig.client.log(job, 1, Duration::ZERO).is_err());
}

#[test]
fn a_stale_copy_cannot_write_and_an_ended_jobs_output_is_final() {
    let (rig, seat, job) = Rig::with_job(1);
    let (key, epoch) = (rank(job, 0), BORN.settled());
    rig.sync(seat, vec![(key, BORN, Op::Abort)]);
    assert_eq!(rig.print(key, 0, "stale"), 0);
    assert_eq!(rig.write(key, epoch, 0, Stream::Stdout, "live"), 4);
    assert!(!rig.client.log(job, 0, Duration::ZERO).unwrap().ended);

    rig.sync(seat, vec![(key, epoch, Op::Exit(Exit { status: 3, reason: None }))]);
    assert!(rig.write(key, epoch, 4, Stream::Stdout, "late") <= 4);
    assert!(rig.client.log(job, 0, Duration::ZERO).unwrap().ended);
    assert_eq!(
        (rig.stdout(job), rig.client.wait(job).unwrap().exit_status),
        ("live".into(), Some(3))
    );
}

#[test]
fn a_silent_node_with_a_lease_is_waited_for_until_a_second_cancel() {
    let (rig, _, job) = Rig::with_job(1);
    rig.client.begin_cancel(job, false).unwrap();
    let waiting = rig.client.wait_for(job, Duration::from_secs(12)).unwrap().waiting;
    assert!(waiting.unwrap().contains("1 threads have yet to deliver their output"));
    assert_eq!(rig.client.cancel(job).unwrap().cut_short_threads, 1);
}

#[test]
fn a_file_comes_back_whole_from_among_other_output() {
    let (rig, _, job) = Rig::with_job(1);
    let (key, file) = (rank(job, 0), Stream::File("out/image".into()));
    let half = "0123456789".repeat(300_000);
    let at = rig.write(key, BORN, 0, file.clone(), &half);
    let at = rig.print(key, at, "halfway");
    rig.write(key, BORN, at, file, &half);

    let (files, copy) = (rig.client.files(job).unwrap(), rig.dir.path().join("copy"));
    rig.client.download(job, &files[0], &copy).unwrap();
    assert!(fs::read_to_string(copy).unwrap() == half.repeat(2));
    assert_eq!((files.len(), rig.stdout(job)), (1, "halfway".into()));
}

#[test]
fn a_later_copy_cannot_void_files_that_count_as_delivered() {
    let (rig, seat, job) = Rig::with_job(2);
    let (key, file) = (rank(job, 0), Stream::File("result".into()));
    rig.write(key, BORN, 0, file.clone(), "whole");
    rig.sync(seat, vec![(key, BORN, Op::HoldFiles), (key, BORN, Op::Finish)]);

    let at = Mark::restart(BORN).offset;
    rig.write(key, BORN, at, Stream::Restart, "0");
    rig.write(key, BORN, at + 1, file, "wh");
    assert_eq!(rig.client.files(job).unwrap()[0].bytes, 5);
}

#[test]
fn output_that_the_disk_has_lost_is_an_error_and_never_a_shorter_log() {
    let (mut rig, _, job) = Rig::with_job(1);
    rig.print(rank(job, 0), 0, "confirmed");
    fs::remove_dir_all(rig.args.dir.join("output")).unwrap();
    rig.restart();
    let error = rig.client.with_patience(Duration::ZERO).log(job, 0, Duration::ZERO).unwrap_err();
    assert!(error.to_string().contains("no controller that is up holds"), "{error}");
}
