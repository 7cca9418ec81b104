//! Sends a child three tasks, each with a `Sender` that its decoding clones.

use serde::{Deserialize, Serialize};
use std::time::Duration;
use tidewater::Sender;

#[derive(Serialize, Deserialize)]
#[serde(from = "Unchecked")]
struct Task {
    results: Sender<u32>,
}

#[derive(Deserialize)]
struct Unchecked {
    results: Sender<u32>,
}

impl From<Unchecked> for Task {
    fn from(task: Unchecked) -> Self {
        Self { results: task.results.clone() }
    }
}

fn work(tasks: Vec<Task>) {
    tasks.into_iter().for_each(|task| task.results.send(7).unwrap());
}

fn main() {
    tidewater::main(|| {
        let (results, receiver) = tidewater::channel();
        let tasks = Vec::from_iter((0..3).map(|_| Task { results: results.clone() }));
        drop(results);
        tidewater::spawn(work, tasks).unwrap().join().unwrap();
        for _ in 0..4 {
            println!("{:?}", receiver.recv_timeout(Duration::from_secs(20)));
        }
    })
}
