//! Clients send a server requests that hold a Sender of the first thread's. The server answers some, hands
//! some on to a slow helper, and returns before it has seen the rest. Every answer must come, and then the end.

use std::{thread, time::Duration};
use tidewater::{Sender, channel, spawn};

type Request = Sender<u64>;

fn helper(held: Vec<Request>) {
    thread::sleep(Duration::from_secs(4));
    held.iter().for_each(|reply| reply.send(1000).unwrap());
}

fn server(introduction: Sender<Sender<Request>>) {
    let (address, requests) = channel();
    introduction.send(address).unwrap();
    requests.iter().take(100).for_each(|reply| reply.send(1).unwrap());
    spawn(helper, requests.iter().take(50).collect()).unwrap();
}

fn client((server, reply): (Sender<Request>, Request)) {
    for _ in 0..100 {
        _ = server.send(reply.clone());
        thread::sleep(Duration::from_millis(10));
    }
}

fn main() {
    tidewater::main(|| {
        let ((introduction, introduced), (reply, answers)) = (channel(), channel());
        spawn(server, introduction).unwrap();
        let address = introduced.recv().unwrap();
        (0..3).for_each(|_| drop(spawn(client, (address.clone(), reply.clone())).unwrap()));
        drop(reply);
        let first = answers.recv().unwrap();
        eprintln!("started");
        println!("{}", first + answers.iter().sum::<u64>());
    })
}
