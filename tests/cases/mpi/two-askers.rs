//! Two OS threads each wait for the answer to a request that its server never decodes. The argument is how many steps to compute first.
use std::{hint::black_box, thread, time::Duration};
use tidewater::{Sender, channel, spawn};

type Request = Sender<u64>;

fn server(introduction: Sender<Sender<Request>>) {
    let (address, requests) = channel();
    introduction.send(address).unwrap();
    thread::sleep(Duration::from_secs(3));
    std::mem::forget(requests);
}

fn ask(server: &Sender<Request>) {
    let (reply, answer) = channel();
    _ = server.send(reply);
    println!("{:?}", answer.recv());
}

fn main() {
    tidewater::main(|| {
        let steps: u64 = std::env::args().nth(1).unwrap().parse().unwrap();
        let worker = thread::spawn(move || (0..steps).fold(1, |it: u64, step| black_box(it.wrapping_mul(it) ^ step)));
        thread::sleep(Duration::from_millis(1));
        worker.join().unwrap();

        let (introduction, introduced) = channel();
        spawn(server, introduction).unwrap();
        let address = introduced.recv().unwrap();
        thread::scope(|scope| (0..2).for_each(|_| drop(scope.spawn(|| ask(&address)))));
    })
}
