//! What the store accepts and shows while its disk is sound.

use crate::kit::*;
use rand::{Rng, SeedableRng, rngs::SmallRng};
use tempfile::tempdir;
use tidewater_model::{Epoch, JobId, PageSet, ThreadKey};
use tidewater_protocol::chain::{Append, Chain, Refusal, Save, Stamp};
use tidewater_storage::Chains;

#[test]
fn it_accepts_exactly_what_a_chain_accepts_across_restarts() {
    let dir = tempdir().unwrap();
    let mut chains = Chains::open(&dir).unwrap();
    let disk_id = chains.disk_id();
    let mut random = SmallRng::seed_from_u64(1);
    let mut models = vec![Chain::default(); 5];
    for step in 0..1500 {
        let thread = random.random_range(0..models.len());
        let (key, model) = (key(thread as u64), &mut models[thread]);
        let mut near =
            |value: u64| (value + random.random_range(0..8) / 7).saturating_sub(step % 7 / 6);
        let (epoch, lineage) = (Epoch(near(model.sealed.0)), Epoch(near(model.stamp.lineage.0)));
        let (from, number) = (near(model.log_end()), near(model.stamp.number + 1));
        let base = Stamp { number: near(model.stamp.number), ..model.stamp };
        match random.random_range(0..20) {
            0..10 => {
                let from = if step % 11 == 0 { 0 } else { from };
                let write = Append { epoch, lineage, ..log(from, &step.to_le_bytes()) };
                assert_eq!(append(&chains, key, write.clone()), model.append(&write));
            }
            10..15 => {
                let (stamp, base) = (Stamp { lineage, number }, (step % 2 == 0).then_some(base));
                let save =
                    Save { epoch, stamp, base, log_from: from.saturating_sub(5), keep: None };
                let result = chains.begin(key, save).and_then(|saving| {
                    let finished = saving.finish("".into(), PageSet::default(), save.log_from);
                    chains.commit(vec![finished]).remove(0)
                });
                assert_eq!(result, model.save(&save));
            }
            15..19 => {
                assert_eq!(seal(&chains, key, epoch), model.seal(epoch).map(|()| model.clone()));
            }
            _ => {
                drop(chains);
                chains = Chains::open(&dir).unwrap();
            }
        }
    }
    assert_eq!(chains.disk_id(), disk_id);
}

#[test]
fn deltas_add_up_to_the_memory_while_merges_run_beneath_them() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let run = |thread: u64| {
        let mut random = SmallRng::seed_from_u64(thread);
        let mut memory = Memory::of(300);
        memory.save(&chains, key(thread)).unwrap();
        for _ in 0..80 {
            let mut some = |most| {
                pages((0..random.random_range(0..most)).map(|_| random.random_range(0..400)))
            };
            memory = memory.then(&some(3 << (2 * thread)), &some(20));
            memory.save(&chains, key(thread)).unwrap();
            if memory.number.is_multiple_of(10) {
                memory.check(&chains, key(thread)).unwrap();
            }
        }
        memory
    };
    let memories = std::thread::scope(|scope| {
        [0, 1, 2, 3].map(|thread| scope.spawn(move || run(thread))).map(|run| run.join().unwrap())
    });
    drop(chains);

    let chains = Chains::open(&dir).unwrap();
    for (thread, memory) in (0..).zip(memories) {
        memory.check(&chains, key(thread)).unwrap();
    }
    assert_eq!(chains.scrub(u64::MAX), []);
}

#[test]
fn appends_from_many_callers_all_survive_the_journals_renewals() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let whole =
        |thread: u64| -> Vec<u8> { (0..1_000_000).map(|at| (at % 251 + thread) as u8).collect() };
    std::thread::scope(|scope| {
        for thread in 0..8 {
            let chains = &chains;
            scope.spawn(move || {
                for (piece, bytes) in (0..).zip(whole(thread).chunks(5000)) {
                    append(chains, key(thread), log(piece * 5000, bytes)).unwrap();
                }
            });
        }
    });
    drop(chains);

    let chains = Chains::open(&dir).unwrap();
    (0..8).for_each(|thread| {
        assert!(seal(&chains, key(thread), EPOCH).unwrap().log == whole(thread))
    });
}

#[test]
fn an_open_checkpoint_is_not_disturbed_by_what_comes_later() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let first = Memory::of(100);
    first.save(&chains, KEY).unwrap();
    let checkpoint = chains.open_checkpoint(KEY).unwrap().unwrap();
    let mut memory = first.clone();
    for _ in 0..5 {
        memory = memory.rewritten(0..100);
        memory.save_all(&chains, KEY).unwrap();
    }
    chains.forget_job(JOB);
    memory.save_all(&chains, key(1)).unwrap();

    let some = pages([3, 4, 50, 99]);
    let mut bytes = vec![0; some.bytes() as usize];
    checkpoint.read(&some, &mut bytes).unwrap();
    assert!(bytes == first.bytes(&some));
    assert_eq!(checkpoint.read(&pages([3, 4, 50, 100]), &mut bytes), Err(Refusal::Gap));
}

#[test]
fn a_later_write_of_a_page_wins() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let early = Memory::of(100);
    let late = early.rewritten([5, 70]);
    let save = Save { epoch: EPOCH, stamp: stamp(2), base: None, log_from: 0, keep: None };
    let mut saving = chains.begin(KEY, save).unwrap();
    saving.write(&early.present(), &early.bytes(&early.present())).unwrap();
    saving.write(&pages([5, 70]), &late.bytes(&pages([5, 70]))).unwrap();
    assert_eq!(chains.commit(vec![saving.finish(late.record(), late.present(), 0)]), [Ok(())]);
    late.check(&chains, KEY).unwrap();
}

#[test]
fn a_page_that_nobody_holds_cannot_be_called_present() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let first = Memory::of(10);
    let second = first.then(&PageSet::default(), &pages([9]));
    first.save(&chains, KEY).unwrap();
    second.save(&chains, KEY).unwrap();

    // Page 9 is still on the disk, but is no part of the base.
    for base in [Some(stamp(2)), None] {
        let saving = chains
            .begin(KEY, Save { epoch: EPOCH, stamp: stamp(3), base, log_from: 0, keep: None });
        let finished = saving.unwrap().finish("".into(), pages(0..10), 0);
        assert_eq!(chains.commit(vec![finished]), [Err(Refusal::Gap)]);
    }
    second.check(&chains, KEY).unwrap();
}

#[test]
fn two_deltas_of_one_thread_can_share_a_commit() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let first = Memory::of(10);
    let second = first.rewritten([1]);
    let third = second.rewritten([2]);
    first.save(&chains, KEY).unwrap();
    let both = [&second, &third].map(|memory| memory.write(&chains, KEY, 1).unwrap());
    assert_eq!(chains.commit(both.into()), [Ok(()), Ok(())]);
    third.check(&chains, KEY).unwrap();
}

#[test]
fn a_seal_fences_a_save_that_began_before_it() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let finished = Memory::of(10).write(&chains, KEY, 0).unwrap();
    seal(&chains, KEY, EPOCH.settled()).unwrap();
    assert_eq!(chains.commit(vec![finished]), [Err(Refusal::Fenced)]);
    assert_eq!(chains.stamp(KEY), None);
}

#[test]
fn a_late_write_cannot_bring_back_a_forgotten_thread() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let first = Memory::of(10);
    let second = first.rewritten([1]);
    let third = second.rewritten([2]);
    first.save(&chains, KEY).unwrap();
    chains.forget(KEY, stamp(3));
    drop(chains);

    let chains = Chains::open(&dir).unwrap();
    assert_eq!((chains.keys(), chains.stamp(KEY)), (vec![], None));
    assert_eq!(append(&chains, KEY, log(0, b"late")), Err(Refusal::Gap));
    assert_eq!(second.save_all(&chains, KEY), Err(Refusal::Fenced));
    assert_eq!(third.save(&chains, KEY), Err(Refusal::Gap));
    assert_eq!(seal(&chains, KEY, EPOCH), Err(Refusal::Corrupt));

    // Chosen as a holder again, it is not moved by a repeat of the old notice.
    third.save_all(&chains, KEY).unwrap();
    chains.forget(KEY, stamp(3));
    third.check(&chains, KEY).unwrap();
}

#[test]
fn forgetting_a_job_leaves_the_others() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let other = ThreadKey { job: JobId(JOB.0 + 1), ..KEY };
    [KEY, key(1), other].into_iter().for_each(|key| Memory::of(3).save(&chains, key).unwrap());
    assert_eq!(chains.jobs(), [JOB, other.job]);
    chains.forget_job(JOB);
    assert_eq!((chains.jobs(), chains.keys()), (vec![other.job], vec![other]));
    Memory::of(3).check(&chains, other).unwrap();
}

#[test]
fn a_journals_position_only_rises_through_renewals_and_restarts() {
    let dir = tempdir().unwrap();
    let chains = Chains::open(&dir).unwrap();
    let first = chains.journal_span().opened_at;
    let mut last = first;
    for from in (0..100).map(|nth| nth * 40_000) {
        append(&chains, KEY, log(from, &[9; 40_000])).unwrap();
        let next = chains.journal_span().synced_to;
        assert!(next.covers(last) && !last.covers(next));
        last = next;
    }
    assert_ne!(last.file, first.file);
    drop(chains);
    assert!(Chains::open(&dir).unwrap().journal_span().opened_at.covers(last));
}
