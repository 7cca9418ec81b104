//! Runs children one after another. Each sends its number and is joined before the next starts, so the numbers come in order.

use std::{thread, time::Duration};
use tidewater::Sender;

fn child((results, number): (Sender<u32>, u32)) {
    results.send(number).unwrap();
}

fn main() {
    tidewater::main(|| {
        let (results, received) = tidewater::channel();
        for number in 0..12 {
            tidewater::spawn(child, (results.clone(), number)).unwrap().join().unwrap();
        }
        results.send(12).unwrap();
        drop(results);
        eprintln!("joined");
        thread::sleep(Duration::from_secs(2));
        println!("{:?}", Vec::from_iter(received));
    })
}
