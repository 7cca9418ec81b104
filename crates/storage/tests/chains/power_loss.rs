//! Whatever was confirmed is there after the power fails.
//!
//! The store runs on ext4 on a loop device. Power fails by shutting the filesystem down without
//! flushing, which loses every page and folder entry that was not synced. This needs root, so
//! `cargo xtask test` runs it only where it can. So does `cargo test -p tidewater-storage --
//! --ignored`.

use crate::kit::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use std::{env, fs, path::Path, process::Command, time::Duration};
use tidewater_model::PageSet;
use tidewater_protocol::chain::Save;
use tidewater_storage::Chains;

const THREADS: u64 = 4;
const HIDDEN: &str = "TIDEWATER_TEST_OWN_MOUNTS";

/// `EXT4_IOC_SHUTDOWN` with `EXT4_GOING_FLAGS_NOLOGFLUSH`.
const CUT_POWER: &str =
    r#"perl -e 'open(F, "disk") && ioctl(F, 0x8004587d, $_ = pack("L", 2)) || die'"#;

fn shell(dir: &Path, script: &str) {
    let status = Command::new("sh").args(["-c", script]).current_dir(dir).status().unwrap();
    assert!(status.success(), "`{script}` failed");
}

/// Writes to one thread's chain, and remembers what was confirmed.
trait Owner: Default + Send {
    fn write_until_refused(&mut self, chains: &Chains, thread: u64, seed: u64);
    fn check(&mut self, chains: &Chains, thread: u64);
}

/// What one thread has had confirmed, and the save that was in flight.
#[derive(Default)]
struct Promised {
    memory: Memory,
    in_flight: Memory,
    log_end: u64,
}

fn log_bytes(range: std::ops::Range<u64>) -> Vec<u8> {
    range.map(|at| (at % 251) as u8).collect()
}

impl Owner for Promised {
    fn write_until_refused(&mut self, chains: &Chains, thread: u64, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        loop {
            let end = self.log_end + random.random_range(1..3000);
            let more = log(self.log_end, &log_bytes(self.log_end..end));
            let Ok(()) = append(chains, key(thread), more) else { return };
            self.log_end = end;
            let written = (0..1 << (2 * thread)).map(|_| random.random_range(0..200));
            self.in_flight = self.memory.rewritten(written);
            let Ok(()) = self.in_flight.save(chains, key(thread)) else { return };
            self.memory = self.in_flight.clone();
        }
    }

    fn check(&mut self, chains: &Chains, thread: u64) {
        let chain = seal(chains, key(thread), EPOCH).unwrap();
        assert!(chain.log_end() >= self.log_end && chain.log == log_bytes(0..chain.log_end()));
        if chain.stamp.number != self.memory.number {
            self.memory = self.in_flight.clone();
        }
        assert_eq!(chain.stamp.number, self.memory.number);
        if self.memory.number > 0 {
            self.memory.check(chains, key(thread)).unwrap();
        }
    }
}

/// A log that is offloaded all the time. Saves drop its older segments, whose slots are then used again.
#[derive(Default)]
struct LongLog {
    number: u64,
    log: std::ops::Range<u64>,
    /// Where the log begins if the last save that was tried took effect.
    next_from: u64,
}

impl Owner for LongLog {
    fn write_until_refused(&mut self, chains: &Chains, thread: u64, seed: u64) {
        let mut random = SmallRng::seed_from_u64(seed);
        loop {
            let end = self.log.end + random.random_range(1..60_000);
            let more = log(self.log.end, &log_bytes(self.log.end..end));
            let Ok(()) = append(chains, key(thread), more) else { return };
            self.log.end = end;
            let Ok(()) = chains.offload_logs(0) else { return };
            if random.random_ratio(3, 4) {
                continue;
            }
            let (stamp, log_from) = (stamp(self.number + 1), random.random_range(self.log.clone()));
            self.next_from = log_from;
            let save = Save { epoch: EPOCH, stamp, base: None, log_from, keep: None };
            let Ok(saving) = chains.begin(key(thread), save) else { return };
            let finished = saving.finish("".into(), PageSet::default(), log_from);
            let Ok(()) = chains.commit(vec![finished]).remove(0) else { return };
            (self.number, self.log.start) = (stamp.number, log_from);
        }
    }

    fn check(&mut self, chains: &Chains, thread: u64) {
        let held = chains.revert(vec![(key(thread), EPOCH, None)]).remove(0).unwrap();
        if held.stamp.number != self.number {
            (self.number, self.log.start) = (self.number + 1, self.next_from);
        }
        assert_eq!((held.stamp.number, held.log.start), (self.number, self.log.start));
        assert!(held.log.end >= self.log.end);
        assert!(chains.read_log(key(thread), &held) == Some(log_bytes(held.log.clone())));
    }
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn nothing_that_was_confirmed_is_lost() {
    cut_power_under::<Promised>("nothing_that_was_confirmed_is_lost");
}

#[test]
#[ignore = "needs root, to mount a loop device"]
fn no_log_is_lost_while_it_is_offloaded() {
    cut_power_under::<LongLog>("no_log_is_lost_while_it_is_offloaded");
}

fn cut_power_under<O: Owner>(test: &str) {
    // A process that copied this mount into a new namespace would keep the dead filesystem alive,
    // and the next mount would get that one again. So the test hides in a namespace of its own.
    if env::var_os(HIDDEN).is_none() {
        let mut again = Command::new("unshare");
        again.arg("-m").arg(env::current_exe().unwrap()).args(["--ignored", test]);
        let output = again.env(HIDDEN, "1").output().unwrap();
        let text = String::from_utf8_lossy(&output.stdout);
        return assert!(output.status.success() && text.contains("1 passed"), "{text}");
    }
    let dir = tempfile::tempdir().unwrap();
    let dir = dir.path();
    fs::create_dir(dir.join("disk")).unwrap();
    let mut random = SmallRng::seed_from_u64(5);
    for _ in 0..10 {
        shell(dir, "truncate -s 512M image && mkfs.ext4 -qF image");
        let mut threads: Vec<O> = (0..THREADS).map(|_| O::default()).collect();
        let mut disk_id = None;
        for _ in 0..10 {
            shell(dir, "mount -o loop image disk");
            let chains = Chains::open(dir.join("disk/node/chains")).unwrap();
            assert_eq!(chains.disk_id(), *disk_id.get_or_insert(chains.disk_id()));
            (0..).zip(&mut threads).for_each(|(thread, promised)| promised.check(&chains, thread));
            std::thread::scope(|scope| {
                for (thread, promised) in (0..).zip(&mut threads) {
                    let (chains, seed) = (&chains, random.random());
                    scope.spawn(move || promised.write_until_refused(chains, thread, seed));
                }
                std::thread::sleep(Duration::from_millis(random.random_range(0..200)));
                shell(dir, CUT_POWER);
            });
            drop(chains);
            shell(dir, "umount disk");
        }
    }
}
