//! A full disk refuses, confirms nothing, and works again when there is room.
//!
//! Each test runs itself again in a private mount namespace, on a filesystem of 12 MiB.

use crate::kit::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{env, fs, io::Write, path::Path, process::Command};
use tidewater_model::{Epoch, JobId, ThreadKey};
use tidewater_protocol::chain::{Refusal, Save};
use tidewater_storage::Chains;

const SMALL_DISK: &str = "TIDEWATER_TEST_SMALL_DISK";

fn on_a_small_disk(test: fn(&Path)) {
    if let Some(dir) = env::var_os(SMALL_DISK) {
        return test(Path::new(&dir));
    }
    let dir = tempfile::tempdir().unwrap();
    let mounted = |then: &str| {
        let script = format!("mount -t tmpfs -o size=12m none \"${SMALL_DISK}\" && {then}");
        let mut command = Command::new("unshare");
        command.args(["-rm", "sh", "-c", &script]).env(SMALL_DISK, dir.path());
        command
    };
    if !mounted("true").status().is_ok_and(|status| status.success()) {
        return eprintln!("skipped: this system does not allow user namespaces");
    }
    let name = std::thread::current().name().expect("tests run on named threads").to_owned();
    let mut again = mounted("exec \"$0\" --exact \"$1\"");
    let output = again.arg(env::current_exe().unwrap()).arg(name).output().unwrap();
    let text = String::from_utf8_lossy(&output.stdout);
    assert!(output.status.success() && text.contains("1 passed"), "{text}");
}

fn fill(disk: &Path) {
    let mut ballast = fs::File::options().append(true).create(true).open(disk.join("ballast"));
    while ballast.as_mut().unwrap().write_all(&[1; 4096]).is_ok() {}
}

/// Appends until the store refuses, and returns how much it confirmed.
fn append_until_refused(chains: &Chains) -> u64 {
    let is_refused = |from: &u64| match append(chains, KEY, log(*from, &[9; 4000])) {
        Err(Refusal::Full) => true,
        result => result.map(|()| false).unwrap(),
    };
    (0..).step_by(4000).find(is_refused).unwrap()
}

#[test]
fn refused_writes_leave_no_trace_and_succeed_once_there_is_room() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk.join("chains")).unwrap();
        let first = Memory::of(100);
        let second = first.rewritten(50..200);
        first.save(&chains, KEY).unwrap();
        fill(disk);
        assert!(matches!(second.save(&chains, KEY), Err(Refusal::Full)));
        let confirmed = append_until_refused(&chains);
        first.check(&chains, KEY).unwrap();

        // A node can restart on a full disk, and still has everything.
        let disk_id = chains.disk_id();
        drop(chains);
        let chains = Chains::open(disk.join("chains")).unwrap();
        assert_eq!(chains.disk_id(), disk_id);
        first.check(&chains, KEY).unwrap();
        assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log_end(), confirmed);

        fs::remove_file(disk.join("ballast")).unwrap();
        eventually("the save is taken", || second.save(&chains, KEY).is_ok());
        append(&chains, KEY, log(confirmed, b"more")).unwrap();
        drop(chains);
        let chains = Chains::open(disk.join("chains")).unwrap();
        second.check(&chains, KEY).unwrap();
        assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log_end(), confirmed + 4);
    });
}

#[test]
fn repeated_seals_do_not_use_up_the_journal() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk.join("chains")).unwrap();
        Memory::of(1).save(&chains, KEY).unwrap();
        fill(disk);
        append_until_refused(&chains);
        for (epoch, wanted) in [(2, None), (4, Some(stamp(1))), (6, Some(stamp(9)))] {
            let seal = || chains.revert(vec![(KEY, Epoch(EPOCH.0 + epoch), wanted)]).remove(0);
            (0..1000).for_each(|_| _ = seal().unwrap());
        }
    });
}

#[test]
fn a_disk_that_checkpoints_have_filled_can_be_emptied() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk).unwrap();
        let saved = (1..).take_while(|thread| Memory::of(200).save(&chains, key(*thread)).is_ok());
        assert!(saved.count() > 10);
        append_until_refused(&chains);

        chains.forget_job(JOB);
        eventually("there is room", || Memory::of(1500).save(&chains, KEY).is_ok());
        Memory::of(1500).check(&chains, KEY).unwrap();
    });
}

#[test]
fn what_is_forgotten_gives_way_though_the_journal_has_no_room_to_say_so() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk.join("chains")).unwrap();
        let (memory, other) = (Memory::of(10), ThreadKey { job: JobId(JOB.0 + 1), ..KEY });
        memory.save(&chains, other).unwrap();
        Memory::of(2000).save(&chains, KEY).unwrap();
        fill(disk);
        append_until_refused(&chains);
        // Each is synced by itself, with the seal that follows it.
        for job in 100..200 {
            chains.forget_job(JobId(job));
            _ = seal(&chains, other, EPOCH);
        }

        chains.forget_job(JOB);
        eventually("there is room", || Memory::of(1000).save(&chains, KEY).is_ok());
        drop(chains);
        let chains = Chains::open(disk.join("chains")).unwrap();
        Memory::of(1000).check(&chains, KEY).unwrap();
        memory.check(&chains, other).unwrap();
    });
}

#[test]
fn free_slots_give_way_to_other_files() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk.join("chains")).unwrap();
        let (memory, job) = (Memory::of(1000), JobId(JOB.0 + 1));
        memory.save(&chains, ThreadKey { job, ..KEY }).unwrap();
        memory.save(&chains, KEY).unwrap();
        fill(disk);
        chains.forget_job(job);
        assert!(chains.free_dead_pages());
        fs::write(disk.join("input"), vec![1; 3 << 20]).unwrap();
        memory.check(&chains, KEY).unwrap();
    });
}

/// The journal leaves under 10 MiB, which is room for two such threads and most of a third.
const THREAD_PAGES: u64 = 880;

#[test]
fn pages_that_no_checkpoint_needs_give_way_however_they_are_scattered() {
    on_a_small_disk(|disk| {
        let mut random = SmallRng::seed_from_u64(1);
        let mut chains = Chains::open(disk).unwrap();
        let mut threads = [0, 1].map(|id| (key(id), Memory::of(THREAD_PAGES)));
        threads.iter().for_each(|(key, memory)| memory.save(&chains, *key).unwrap());
        for round in 0..30 {
            for (key, memory) in &mut threads {
                let part = [0.49, 0.1, 0.3][round % 3];
                *memory = memory.rewritten((0..THREAD_PAGES).filter(|_| random.random_bool(part)));
                memory.save(&chains, *key).unwrap();
            }
            if round % 7 == 0 {
                drop(chains);
                chains = Chains::open(disk).unwrap();
            }
            threads.iter().for_each(|(key, memory)| memory.check(&chains, *key).unwrap());
        }
    });
}

#[test]
fn pages_that_a_reader_or_a_kept_checkpoint_needs_do_not_give_way() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk).unwrap();
        let first = Memory::of(THREAD_PAGES / 2);
        let second = first.rewritten(0..THREAD_PAGES / 5);
        [KEY, key(1)].into_iter().for_each(|key| first.save(&chains, key).unwrap());
        let written = second.write_keeping(&chains, KEY, 1, Some(stamp(1))).unwrap();
        chains.commit(vec![written]).remove(0).unwrap();
        let reader = chains.open_checkpoint(key(1)).unwrap().unwrap();
        second.save(&chains, key(1)).unwrap();
        assert_eq!(Memory::of(3 * THREAD_PAGES).save(&chains, key(2)), Err(Refusal::Full));

        let mut bytes = vec![0; first.present().bytes() as usize];
        reader.read(&first.present(), &mut bytes).unwrap();
        assert!(bytes == first.bytes(&first.present()));
        chains.revert(vec![(KEY, Epoch(EPOCH.0 + 2), Some(stamp(1)))]).remove(0).unwrap();
        first.check(&chains, KEY).unwrap();
    });
}

#[test]
fn a_save_that_writes_its_pages_again_and_again_needs_room_for_them_once() {
    on_a_small_disk(|disk| {
        let (chains, memory) = (Chains::open(disk).unwrap(), Memory::of(THREAD_PAGES));
        let save = Save { epoch: EPOCH, stamp: stamp(1), base: None, log_from: 0, keep: None };
        let (mut saving, present) = (chains.begin(KEY, save).unwrap(), memory.present());
        (0..6).for_each(|_| saving.write(&present, &memory.bytes(&present)).unwrap());
        chains.commit(vec![saving.finish(memory.record(), present, 0)]).remove(0).unwrap();
        memory.check(&chains, KEY).unwrap();
    });
}

#[test]
fn merges_leave_a_coupled_rank_room_to_save_again_before_its_cut_commits() {
    on_a_small_disk(|disk| {
        let chains = Chains::open(disk).unwrap();
        let mut memory = Memory::of(1350);
        memory.save(&chains, KEY).unwrap();
        for base in 1..4 {
            memory = memory.rewritten(0..700);
            let written = memory.write_keeping(&chains, KEY, base, Some(stamp(1))).unwrap();
            chains.commit(vec![written]).remove(0).unwrap();
            // A merge has time to take the room, if it would.
            std::thread::sleep(std::time::Duration::from_millis(300));
        }
        memory.check(&chains, KEY).unwrap();
    });
}

#[test]
fn a_coupled_rank_that_repeats_an_attempt_needs_room_for_two_checkpoints_and_not_three() {
    on_a_small_disk(|disk| {
        let (chains, committed) = (Chains::open(disk).unwrap(), Memory::of(1100));
        committed.save(&chains, KEY).unwrap();
        let (newer, keep) = (committed.rewritten(0..1100), Some(stamp(1)));
        let (present, base) = (newer.present(), keep);
        let save = |number| Save { epoch: EPOCH, stamp: stamp(number), base, log_from: 0, keep };
        let attempt = |number| {
            let mut saving = chains.begin(KEY, save(number))?;
            saving.write(&present, &newer.bytes(&present))?;
            chains.commit(vec![saving.finish(newer.record(), present.clone(), 0)]).remove(0)
        };
        assert_eq!([2, 3].map(attempt), [Ok(()), Err(Refusal::Full)]);
        assert!(chains.drop_outdated(KEY, save(3)));
        eventually("there is room", || attempt(4).is_ok());

        chains.revert(vec![(KEY, Epoch(EPOCH.0 + 2), keep)]).remove(0).unwrap();
        committed.check(&chains, KEY).unwrap();
    });
}
