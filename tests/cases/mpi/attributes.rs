//! Passes values with serde's attributes to a child and back, as its result and through a channel.
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use std::fmt::Debug;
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
    Run {
        #[serde(flatten)]
        task: Task,
        limit: Option<Option<u8>>,
    },
}

/// serde reads the sender of a `Count` as part of a `Greet` first, and then drops that.
#[derive(Deserialize, Serialize)]
#[serde(untagged)]
enum Request {
    Greet(Sender<u32>, String),
    Count(Sender<u32>, u32),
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
        show(Order::Run { task, limit: Some(None) });
        let (sender, numbers) = channel();
        spawn(count, Request::Count(sender, 3)).unwrap();
        println!("{:?}", Vec::from_iter(numbers));
    })
}
