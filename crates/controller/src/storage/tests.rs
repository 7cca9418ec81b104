//! A `Storage` by itself, on a clock that the test moves.

use super::*;
use crate::records::{Key, Writes};
use crate::store::Segment;
use std::collections::BTreeSet;
use std::time::Duration;
use tidewater_model::stored::decode;
use tidewater_model::{Digest, JobId, ThreadId, ThreadKey};
use tidewater_protocol::chunks::Writer;

const TENANT: TenantId = TenantId(1);
const OWNER: Option<TenantId> = Some(TENANT);
const FILE: Digest = Digest([1; 32]);
const JOB: JobId = JobId(1);
const MIB: u64 = 1 << 20;
const SECOND: Duration = Duration::from_secs(1);

fn charged(storage: &Storage) -> u64 {
    storage.stored_bytes(TENANT, None, 0)
}

fn deleted(writes: &mut Writes) -> Vec<Key> {
    let deletions = writes.take().into_iter().filter(|(_, value)| value.is_none());
    deletions.map(|(key, _)| decode(&key).unwrap()).collect()
}

/// Ages the uploads through these minutes of uptime, and returns the records that were deleted.
fn age(storage: &mut Storage, minutes: std::ops::Range<u32>, in_use: &[Digest]) -> Vec<Key> {
    let in_use = BTreeSet::from_iter(in_use.iter().map(|&digest| (digest, TENANT)));
    let mut writes = Writes::default();
    for uptime in minutes.map(|minute| 60 * minute * SECOND) {
        if storage.are_uploads_due_to_age(uptime) {
            storage.age_uploads(uptime, &in_use, &mut writes);
        }
    }
    deleted(&mut writes)
}

fn writer(thread: u64) -> Writer {
    Writer { job: JOB, task: None, key: ThreadKey { job: JOB, thread: ThreadId(thread) } }
}

#[test]
fn an_upload_is_charged_once_from_its_reservation_until_it_is_kept() {
    let mut storage = Storage::default();
    drop(storage.reserve(OWNER, FILE, MIB));
    assert_eq!(charged(&storage), 0);

    let room = storage.reserve(OWNER, FILE, MIB);
    let _slower = storage.reservation(TENANT, FILE, MIB).unwrap();
    assert_eq!(charged(&storage), MIB);
    storage.leave_unconfirmed(OWNER, FILE, Some(room));
    assert_eq!((charged(&storage), storage.may_name(OWNER, FILE)), (MIB, false));
    assert_eq!(storage.cost_of_keeping(TENANT, &[(FILE, MIB), (Digest([2; 32]), 0)]), (4096, 2));

    storage.keep_upload(OWNER, FILE, MIB, &mut Writes::default());
    assert_eq!((charged(&storage), storage.record_bytes(TENANT)), (MIB, RECORD_BYTES));
    assert!(storage.may_name(OWNER, FILE) && !storage.may_name(Some(TenantId(2)), FILE));
}

#[test]
fn an_upload_is_kept_for_an_hour_after_its_last_use() {
    let mut storage = Storage::default();
    storage.keep_upload(OWNER, FILE, MIB, &mut Writes::default());
    assert_eq!(age(&mut storage, 0..121, &[FILE]), []);
    assert_eq!(age(&mut storage, 121..181, &[]), []);
    assert_eq!(age(&mut storage, 181..186, &[]), [Key::Upload(OWNER, FILE)]);
    assert_eq!(charged(&storage), 0);
}

#[test]
fn a_jobs_first_file_does_not_age_while_the_next_is_being_sent() {
    let mut storage = Storage::default();
    storage.keep_upload(OWNER, FILE, MIB, &mut Writes::default());
    let sending = storage.begin_sending(OWNER);
    assert_eq!(age(&mut storage, 0..180, &[]), []);
    drop(sending);
    assert_eq!(age(&mut storage, 180..245, &[]), [Key::Upload(OWNER, FILE)]);
}

#[test]
fn a_removed_job_frees_its_upload_unless_that_is_on_its_way_to_another() {
    let (mut storage, writes) = (Storage::default(), &mut Writes::default());
    storage.keep_upload(OWNER, FILE, MIB, writes);
    storage.note_uploads_used(TENANT, JOB, [FILE].into(), writes);
    assert_eq!(storage.uploads_last_used_by(TENANT, JOB), [FILE].into());
    storage.free_uploads(SECOND, TENANT, [FILE].into(), writes);
    assert_eq!((charged(&storage), deleted(writes)), (MIB, vec![]));

    storage.end_preparation(OWNER, &[FILE]);
    storage.free_uploads(SECOND, TENANT, [FILE].into(), writes);
    assert_eq!((charged(&storage), deleted(writes)), (0, vec![Key::Upload(OWNER, FILE)]));
    assert_eq!(storage.freed_uploads(SECOND), [FILE]);
    assert!(!storage.claim_upload(OWNER, FILE));
    assert_eq!(storage.freed_uploads(SECOND), []);
}

#[test]
fn no_more_is_excused_than_the_limit() {
    let mut storage = Storage::default();
    let footprint = Footprint { stored_bytes: 100, voided_bytes: 30, ..Footprint::default() };
    storage.set_footprint(JOB, Some((TENANT, footprint)));
    assert_eq!([60, 40].map(|limit| storage.stored_bytes(TENANT, Some(limit), 20)), [50, 60]);
}

#[test]
fn a_tombstone_stays_until_every_controller_has_deleted_its_copy_or_it_is_too_old() {
    let (mut storage, writes) = (Storage::default(), &mut Writes::default());
    let other = Some("other".to_string());
    [1, 2].into_iter().for_each(|segment| storage.remove_segment(SECOND, segment, writes));
    storage.note_deleted(&None, &[1, 2]);
    assert_eq!(storage.segments_to_delete(&other), [1, 2]);
    storage.note_deleted(&other, &[1]);
    storage.drop_tombstones(2, SECOND, writes);
    assert_eq!(deleted(writes), [Key::Tombstone(1)]);
    storage.drop_tombstones(2, 2 * SECOND, writes);
    assert_eq!(deleted(writes), [Key::Tombstone(2)]);
}

#[test]
fn only_what_is_missing_counts_as_lost_and_an_upload_mends_it() {
    let mut storage = Storage::default();
    let output = [1, 2].map(|id| Segment { id, len: 100 });
    let lost = [(Item::Output(output[1]), 40), (Item::Blob(FILE), 0)];
    storage.note_losses(|_| true, lost.into_iter());
    assert_eq!([0..140, 0..141].map(|part| storage.has_lost_output(&output, part)), [false, true]);
    assert!(storage.has_lost_upload(FILE));
    storage.keep_upload(OWNER, FILE, MIB, &mut Writes::default());
    assert!(!storage.has_lost_upload(FILE));
    storage.note_losses(|_| false, std::iter::empty());
    assert!(!storage.has_losses());
}

#[test]
fn a_refusal_waits_for_each_writer_that_is_not_delivering_and_then_stands_for_a_while() {
    let mut storage = Storage::default();
    let awaits = |it: &mut Storage, s| {
        it.awaits_sweep(s * SECOND, TENANT, [writer(0), writer(1)].into_iter(), || 7)
    };
    let to_ask =
        |it: &mut Storage, s| it.continue_sweeps(s * SECOND, |_| true, |_| false, |_| true);
    assert!(awaits(&mut storage, 0));
    storage.note_delivery(writer(1), Vec::new());
    storage.note_swept(TENANT, writer(0), 6);
    assert_eq!(to_ask(&mut storage, 0), [(writer(0).key, 7)]);

    storage.note_swept(TENANT, writer(0), 7);
    assert_eq!(to_ask(&mut storage, 1), []);
    assert!(!awaits(&mut storage, 2));
    storage.outdate_sweep(2 * SECOND, TENANT);
    assert!(awaits(&mut storage, 2));
}

#[test]
fn no_refusal_stands_while_an_ended_threads_garbage_is_yet_to_be_freed() {
    for ends_during_sweep in [false, true] {
        let mut storage = Storage::default();
        let awaits =
            |it: &mut Storage| it.awaits_sweep(SECOND, TENANT, [writer(0)].into_iter(), || 7);
        assert!(awaits(&mut storage));
        storage.note_swept(TENANT, writer(0), 7);
        if !ends_during_sweep {
            storage.continue_sweeps(SECOND, |_| true, |_| false, |_| true);
            assert!(!awaits(&mut storage));
        }
        storage.note_end(SECOND, TENANT, writer(0));
        assert_eq!(storage.deliveries().count(), 1);
        for is_freed in [false, true] {
            assert!(awaits(&mut storage));
            storage.continue_sweeps(SECOND, |_| !is_freed, |_| true, |_| false);
        }
        assert!(!awaits(&mut storage));
    }
}
