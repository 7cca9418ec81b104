//! `tree DEPTH FANOUT`: each rank spawns a tree of threads, which all report on one channel.
//!
//! Every thread prints `thread R PATH` once. Each rank prints `rank R counted N`.

use serde::{Deserialize, Serialize};
use std::collections::BTreeSet;
use test_programs::arg;
use tidewater::{Sender, ThreadId};

#[derive(Serialize, Deserialize)]
struct Branch {
    path: String,
    depth: u64,
    fanout: u64,
    census: Sender<ThreadId>,
}

/// Returns the threads of the subtree.
fn grow(Branch { path, depth, fanout, census }: Branch) -> BTreeSet<ThreadId> {
    println!("thread {} {path}", tidewater::rank());
    census.send(tidewater::me()).unwrap();
    let children = Vec::from_iter((0..if depth == 0 { 0 } else { fanout }).map(|nth| {
        let (path, census) = (format!("{path}.{nth}"), census.clone());
        tidewater::spawn(grow, Branch { path, depth: depth - 1, fanout, census }).unwrap()
    }));
    let mut threads = BTreeSet::from([tidewater::me()]);
    for child in children {
        let id = child.id();
        let subtree = child.join().unwrap();
        assert!(subtree.contains(&id) && subtree.is_disjoint(&threads));
        threads.extend(subtree);
    }
    threads
}

fn main() {
    tidewater::main(|| {
        let (census, reports) = tidewater::channel();
        let joined = grow(Branch { path: "0".into(), depth: arg(1), fanout: arg(2), census });
        let mut reported = Vec::from_iter(reports);
        reported.sort();
        assert_eq!(reported, Vec::from_iter(joined));
        println!("rank {} counted {}", tidewater::rank(), reported.len());
    })
}
