//! `gossip HOPS`: tokens hop among the ranks, and what each carries and where it goes next depend on
//! arrival order, timeouts, the clock, randomness and spawned threads.
//!
//! No two runs are alike, so a restored rank that strayed from what others had seen of it would be
//! caught: each message carries the hash of all that its sender believes it has sent that way. Every
//! rank prints `rank R step N BEFORE AFTER`, a chain of its state that must have no break, and at
//! the end `rank R done`. Every spawned thread prints `child of rank R step N`.

use std::hash::{BuildHasher, RandomState};
use std::time::{Duration, Instant, SystemTime};
use test_programs::{arg, decode, encode, mix};
use tidewater::{peer, rank, size};

/// In place of a count of hops: one token has made its last.
const RETIRED: u64 = u64::MAX;

fn child((rank, step): (u64, u64)) -> u64 {
    println!("child of rank {rank} step {step}");
    rand::random()
}

fn run() {
    let (me, size) = (rank(), size());
    let (mut sent, mut received) = (vec![0; size as usize], vec![0; size as usize]);
    let mut send = |to: u64, hops: u64, value: u64| {
        let hash = &mut sent[to as usize];
        *hash = mix(mix(*hash, hops), value);
        tidewater::send(peer(to), &encode(&[hops, value, *hash]));
    };
    let (start, hasher) = (Instant::now(), RandomState::new());
    let (mut state, mut printed, mut step, mut retired) = (0, 0, 0, 0);
    send((me + 1) % size, arg(1), rand::random());
    while retired < size {
        let Some((from, bytes)) = tidewater::recv_timeout(Duration::from_millis(3)) else {
            state = mix(state, 1);
            continue;
        };
        let [hops, value, hash] = decode(&bytes);
        let expected = &mut received[from.as_u64() as usize];
        *expected = mix(mix(*expected, hops), value);
        assert_eq!(hash, *expected, "rank {from} remembers sending rank {me} something else");

        let clocks = (start.elapsed(), SystemTime::now());
        state = mix(mix(state, value), hasher.hash_one((from, clocks, rand::random::<u64>())));
        match state % 64 {
            0 => state = mix(state, tidewater::spawn(child, (me, step)).unwrap().join().unwrap()),
            1 if me % 2 == 0 => tidewater::checkpoint(),
            _ => {}
        }
        println!("rank {me} step {step} {printed:x} {state:x}");
        (printed, step) = (state, step + 1);
        tidewater::progress(1);
        match hops {
            RETIRED => retired += 1,
            0 => (0..size).for_each(|to| send(to, RETIRED, state)),
            _ => send(state % size, hops - 1, state),
        }
    }
    println!("rank {me} done");
}

fn main() {
    tidewater::main(run)
}
