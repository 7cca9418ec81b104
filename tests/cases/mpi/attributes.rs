//! Passes values with serde's attributes to a child and back, as its result and through a channel.
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;
use std::time::Duration;
use tidewater::{Sender, channel, spawn};

#[derive(Clone, Debug, Deserialize, Serialize)]
#[allow(dead_code)]
enum Operation {
    #[serde(skip)]
    Custom(fn(u32, u32) -> u32),
    Add(u32, u32),
    Multiply(u32, u32),
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[allow(dead_code)]
struct Task {
    #[serde(default, skip_serializing)]
    attempts: u32,
    values: Vec<u32>,
}

#[derive(Clone, Debug, Deserialize, Serialize)]
#[serde(tag = "kind")]
enum Order {
    Run { task: Task, limit: Option<Option<u8>> },
}

#[derive(Deserialize, Serialize)]
struct Flat {
    #[serde(flatten)]
    task: Task,
}

/// serde reads the sender of a `Count` as part of a `Greet` first, and then drops that.
#[derive(Deserialize, Serialize)]
#[serde(untagged)]
enum Request {
    Greet(Sender<u32>, String),
    Count(Sender<u32>, u32),
}

/// Its second sender is written, and never read.
#[derive(Deserialize, Serialize)]
struct Ends {
    used: Sender<u32>,
    #[serde(skip_deserializing)]
    unread: Option<Sender<u32>>,
}

#[derive(Debug, Deserialize, Serialize)]
#[serde(untagged)]
enum Number {
    Real(f64),
    Whole(u64),
}

fn echo<T: Clone + Serialize>((value, copies): (T, Sender<T>)) -> T {
    copies.send(value.clone()).unwrap();
    value
}

fn show<T: Clone + Debug + DeserializeOwned + Serialize>(value: T) {
    let (sender, copies) = channel();
    let result = spawn(echo, (value, sender)).unwrap().join().unwrap();
    println!("{result:?}\n{:?}", copies.recv().unwrap());
}

fn count(request: Request) {
    if let Request::Count(numbers, end) = request {
        (0..end).for_each(|number| numbers.send(number).unwrap());
    }
}

fn main() {
    tidewater::main(|| {
        show(Operation::Add(6, 7));
        let task = Task { attempts: 0, values: vec![2, 30, 400] };
        show(task.clone());
        show(Order::Run { task: task.clone(), limit: Some(None) });
        let flat = spawn(|_: Flat| (), Flat { task }).map(drop);
        println!("{:?}", flat.map_err(|error| error.to_string().contains("flatten")));
        let (sender, numbers) = channel();
        spawn(count, Request::Count(sender, 3)).unwrap();
        println!("{:?}", Vec::from_iter(numbers));

        let (used, numbers) = channel();
        spawn(|ends: Ends| ends.used.send(7).unwrap(), Ends { unread: Some(used.clone()), used })
            .unwrap();
        println!("{:?}", [(); 2].map(|()| numbers.recv_timeout(Duration::from_secs(20))));

        let rounded = spawn(|()| vec![Number::Whole(u64::MAX)], ()).unwrap().join();
        println!("{:?}", rounded.map_err(|error| error.to_string().contains("untagged")));
    })
}
