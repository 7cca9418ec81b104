//! Fuzz targets for what reads a stranger's bytes. Each mutates something valid, so that it gets
//! past the first check. They run briefly here; `PROPTEST_CASES=1000000` makes them run long.
//!
//! Two more live beside what they need: `hostile::channel` for a worker's talk with a real node,
//! and the storage crate's `damage` for checkpoints.

use crate::support::programs::behave;
use proptest::{collection::vec, prelude::*, sample::Index};
use serde::{Serialize, de::DeserializeOwned};
use std::{fs, sync::LazyLock, time::Duration};
use tidewater_model::api::{LogPage, LogRecord, LogStream};
use tidewater_model::{Epoch, JobId, NodeId, PAGE_BYTES, PageSet, ThreadId, ThreadKey};
use tidewater_protocol::wire::cell::Question;
use tidewater_protocol::wire::{control, peer, worker};
use tidewater_worker::program::inspect;

/// Where to write, and what: a byte, or a word that is likely to lie on some boundary.
type Edits = Vec<(Index, Vec<u8>)>;

fn edits() -> impl Strategy<Value = Edits> {
    let boundary =
        (0..64u32, -2..2i64).prop_map(|(bit, off)| (1u64 << bit).wrapping_add_signed(off));
    let word = prop_oneof![boundary, any::<u64>(), Just(u64::MAX)];
    let bytes = prop_oneof![vec(any::<u8>(), 1..3), word.prop_map(|it| it.to_le_bytes().to_vec())];
    vec((any::<Index>(), bytes), 1..5)
}

fn apply(edits: &Edits, bytes: &mut [u8]) {
    for (at, new) in edits {
        let at = at.index(bytes.len()) / new.len() * new.len();
        bytes[at..].iter_mut().zip(new).for_each(|(old, new)| *old = *new);
    }
}

/// Whatever is decoded must survive being passed on.
fn decode_mutant<T: Serialize + DeserializeOwned>(message: &T, edits: &Edits) -> Option<T> {
    let mut bytes = postcard::to_stdvec(message).unwrap();
    apply(edits, &mut bytes);
    let mutant = tidewater_transport::decode::<T>(&bytes).ok()?;
    let again = postcard::to_stdvec(&mutant).unwrap();
    assert_eq!(
        postcard::to_stdvec(&tidewater_transport::decode::<T>(&again).unwrap()).unwrap(),
        again
    );
    Some(mutant)
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(std::env::var("PROPTEST_CASES").map_or(20_000, |n| n.parse().unwrap())))]

    #[test]
    fn the_loader_refuses_a_mutant_program_or_gives_it_a_sane_footprint(edits in edits(), cut: Option<Index>) {
        const HEADERS_BYTES: usize = 768;
        static PROGRAM: LazyLock<Vec<u8>> = LazyLock::new(|| fs::read(behave()).unwrap());
        let mut program = PROGRAM[..cut.map_or(PROGRAM.len(), |cut| cut.index(PROGRAM.len()) + 1)].to_vec();
        let headers = program.len().min(HEADERS_BYTES);
        apply(&edits, &mut program[..headers]);
        if let Ok(footprint) = inspect(&program) {
            prop_assert!(0 < footprint.birth_bytes && footprint.birth_bytes < footprint.home_bytes);
            prop_assert!(footprint.home_bytes <= 4 << 40);
        }
    }

    #[test]
    fn no_mutant_message_panics_a_decoder(edits in edits()) {
        let (job, thread, epoch) = (JobId(7), ThreadId(300), Epoch(2));
        let (key, body) = (ThreadKey { job, thread }, b"some bytes"[..].into());
        let packets = vec![worker::Packet { from: thread, epoch, to: thread, head: <_>::default(), body }; 2];
        let stream = control::Stream::File("a/b".into());
        let chunk = control::OutputChunk { offset: 1 << 40, stream, bytes: vec![1; 20].into() };
        let whole = worker::Event::Whole { stalled: Duration::MAX };

        for event in [worker::Event::Output(chunk.clone()), worker::Event::Broken("é".repeat(9)), whole] {
            let mutant = decode_mutant(&worker::FromWorker::Thread(thread, event), &edits);
            mutant.map(|mut mutant| mutant.vet());
        }
        decode_mutant(&worker::FromWorker::Mail(packets.clone()), &edits);
        decode_mutant(&peer::Notice::Mail { job, origin: NodeId(1), hops: 0, packets }, &edits);
        decode_mutant(&peer::Request::Seal(vec![(key, epoch, None); 8], Default::default()), &edits);
        decode_mutant(&control::Request::Ask(Default::default(), Question::Output(vec![(key, epoch, chunk); 2])), &edits);
        decode_mutant(&control::Reply::Heartbeat(<_>::default()), &edits);

        let record = LogRecord { task: None, thread: 1, stream: LogStream::Stdout, bytes: vec![2; 9] };
        let mut page = LogPage { records: vec![record; 2], ..<_>::default() }.encode();
        apply(&edits, &mut page);
        let _ = LogPage::decode(&page);
    }

    #[test]
    fn a_mutant_page_set_is_still_sorted_and_aligned(edits in edits()) {
        let pages = PageSet::from_iter((1..5).map(|n| n << 42..(n << 42) + PAGE_BYTES));
        if let Some(mutant) = decode_mutant(&pages, &edits) {
            let bounds = Vec::from_iter(mutant.runs().iter().flat_map(|run| [run.start, run.end]));
            prop_assert!(bounds.is_sorted_by(|a, b| a < b));
            prop_assert!(bounds.iter().all(|bound| bound.is_multiple_of(PAGE_BYTES)));
        }
    }
}
