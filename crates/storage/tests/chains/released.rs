//! A store that release 0.1.0 wrote still opens, whole.
//!
//! In `version-8`, thread 0 has two layers and a log. Thread 1 has no checkpoint, and most of its log is in
//! the heap. Thread 2 has a kept checkpoint beside a newer one.

use crate::kit::*;
use std::{fs, path::Path};
use tidewater_protocol::chain::Summary;
use tidewater_storage::{Chains, DISK_VERSION};

#[test]
fn a_store_of_version_8_opens_whole_and_is_converted_by_its_first_write() {
    let dir = tempfile::tempdir().unwrap();
    let sample = Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/chains/version-8");
    for name in ["heap", "journal"] {
        fs::copy(sample.join(name), dir.path().join(name)).unwrap();
    }
    let journal = || fs::read(dir.path().join("journal")).unwrap();
    let disk_id = u64::from_le_bytes(journal()[12..20].try_into().unwrap());
    let mut long_log = [&[7; 20_000][..], b"and its tail"].concat();
    for version in [8, DISK_VERSION] {
        assert_eq!(u32::from(journal()[8]), version);
        let chains = Chains::open(&dir).unwrap();
        assert_eq!(chains.disk_id(), disk_id);
        Memory::of(3).rewritten([1]).check(&chains, KEY).unwrap();
        Memory::of(3).rewritten([2]).check(&chains, key(2)).unwrap();
        let (_, has_kept) = chains.log_after(key(2), &log(0, b""));
        assert!(has_kept);
        assert_eq!(seal(&chains, KEY, EPOCH).unwrap().log, b"after a checkpoint");
        let whole = Summary {
            stamp: seal(&chains, key(1), EPOCH).unwrap().stamp,
            log: 0..long_log.len() as u64,
        };
        assert!(chains.read_log(key(1), &whole).unwrap() == long_log);
        append(&chains, key(1), log(long_log.len() as u64, b"!")).unwrap();
        long_log.push(b'!');
    }
}
