//! Asks a server twice, each time with a Sender for the answer. The server answers once and drops its receiver.
//! The argument says how far it has got by the second request: `joined`, `ended` or `lingering`.

use std::time::Duration;
use tidewater::port::Port;
use tidewater::{Sender, channel};

fn server((introduction, lingers): (Sender<Sender<Sender<u32>>>, bool)) {
    let (address, requests) = channel();
    introduction.send(address).unwrap();
    requests.recv().unwrap().send(1).unwrap();
    drop(requests);
    if lingers {
        tidewater::send(tidewater::parent().unwrap(), b"closed");
        tidewater::recv();
        // Mail on another port may pass the request.
        std::thread::sleep(Duration::from_secs(1));
    }
}

fn main() {
    tidewater::main(|| {
        let state = std::env::args().nth(1).unwrap();
        let (introduction, introduced) = channel();
        let child = tidewater::spawn(server, (introduction, state == "lingering")).unwrap();
        let (id, server) = (child.id(), introduced.recv().unwrap());
        let ask = || {
            let (reply, answer) = channel();
            _ = server.send(reply);
            answer
        };
        println!("{:?}", ask().recv());
        if state == "joined" {
            child.join().unwrap();
        } else {
            _ = Port::DEFAULT.recv(Some(id), None);
        }
        let answer = ask();
        tidewater::send(id, b"asked");
        println!("{:?}", answer.recv());
    })
}
