//! Gives a child a value that does not read back as it was written. The argument says which.
use serde::{Deserialize, Serialize};
use std::time::Duration;

#[derive(Serialize, Deserialize)]
struct Tuple(#[serde(skip_serializing_if = "Vec::is_empty")] Vec<u32>, u32, Vec<u32>);

#[derive(Serialize, Deserialize)]
struct Unwritten {
    #[serde(default, skip_serializing)]
    #[allow(dead_code)]
    cache: Vec<u32>,
    start: u32,
    values: Vec<u32>,
}

#[derive(Serialize, Deserialize)]
struct Unread {
    #[serde(skip_deserializing)]
    attempts: u32,
    value: u32,
}

#[derive(Serialize, Deserialize)]
struct Task {
    results: tidewater::Sender<u32>,
    limit: Limit,
}

#[derive(Serialize, Deserialize)]
enum Limit {
    Sent,
    #[serde(skip)]
    Unsendable,
}

fn sum(start: u32, values: &[u32]) -> u32 {
    start + values.iter().sum::<u32>()
}

fn show(child: Result<tidewater::JoinHandle<u32>, tidewater::Error>) {
    match child.and_then(|child| child.join()) {
        Ok(sum) => println!("{sum}"),
        Err(_) => println!("refused"),
    }
}

fn with_sender(limit: Limit) {
    let (results, receiver) = tidewater::channel();
    show(tidewater::spawn(|_: Task| 4321, Task { results, limit }));
    println!("{:?}", receiver.recv_timeout(Duration::from_secs(10)));
}

fn main() {
    tidewater::main(|| {
        let values = vec![1, 20, 300, 4000];
        match std::env::args().nth(1).unwrap().as_str() {
            "whole" => show(tidewater::spawn(|it: Tuple| sum(it.1, &it.2), Tuple(vec![9], 0, values))),
            "tuple" => show(tidewater::spawn(|it: Tuple| sum(it.1, &it.2), Tuple(vec![], 0, values))),
            "unwritten" => show(tidewater::spawn(|it: Unwritten| sum(it.start, &it.values), Unwritten { cache: vec![], start: 0, values })),
            "unread" => show(tidewater::spawn(|it: Unread| it.value, Unread { attempts: 7, value: 4321 })),
            "sender" => with_sender(Limit::Sent),
            _ => with_sender(Limit::Unsendable),
        }
    })
}
