//! An OS thread keeps its client of a server in a `thread_local!`. The client makes a last request when it is dropped.
use tidewater::{Sender, channel, spawn};

type Request = (u64, Sender<u64>);

struct Client(Sender<Request>);

impl Client {
    fn add(&self, number: u64) -> u64 {
        let (reply, answer) = channel();
        self.0.send((number, reply)).unwrap();
        answer.recv().unwrap()
    }
}

impl Drop for Client {
    fn drop(&mut self) {
        println!("{}", self.add(0));
    }
}

thread_local! {
    static CLIENT: std::cell::OnceCell<Client> = const { std::cell::OnceCell::new() };
}

fn server(introduction: Sender<Sender<Request>>) {
    let ((address, requests), mut sum) = (channel(), 0);
    introduction.send(address).unwrap();
    for (number, reply) in requests {
        sum += number;
        reply.send(sum).unwrap();
    }
}

fn main() {
    tidewater::main(|| {
        let (introduction, introduced) = channel();
        spawn(server, introduction).unwrap();
        let client = Client(introduced.recv().unwrap());
        let user = std::thread::spawn(|| match std::env::args().nth(1).unwrap().as_str() {
            "local" => CLIENT.with(|it| it.get_or_init(|| client).add(42)),
            _ => client.add(42),
        });
        user.join().unwrap();
    })
}
