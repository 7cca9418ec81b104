//! The transport against plain TCP, unshaped.

use crate::{block_on, cpu_seconds, machine::Machine, percentile};
use rustls::{ClientConnection, ServerConnection, StreamOwned};
use std::io::{self, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::{thread, time::Instant};
use tidewater_model::TenantId;
use tidewater_transport::{
    Authority, BulkReader, BulkStream, BulkWriter, Class, Credentials, Endpoint, Flow, Options,
    Role,
};

const PIECE_BYTES: usize = 256 << 10;
const BYTES_PER_STREAM: usize = 1 << 30;
const ROUND_TRIPS: usize = 20_000;

pub fn run() {
    let authority = Authority::generate().unwrap();
    let sink = |stream: BulkStream| drain(&mut Halves(stream.split()));
    let start = || Machine::start(&authority, None, "127.0.0.1", Options::default(), sink);
    let (a, b) = (start(), start());
    for _ in 0..3 {
        for streams in [1, 4] {
            copy("plain TCP", streams, || {
                let (near, far) = tcp_pair();
                thread::spawn(move || drain(&mut &far));
                fill(&mut &near);
            });
            copy("rustls", streams, || copy_through_rustls(&authority));
            copy("bulk", streams, || {
                let flow = Flow { tenant: TenantId(0), weight: 1.0, class: Class::Move };
                fill(&mut Halves(block_on(a.endpoint.open(&b.address, flow)).unwrap().split()));
            });
        }
        report("plain TCP", tcp_round_trips());
        report("notices", notice_round_trips(&authority, &b.address));
    }
}

fn copy(what: &str, streams: usize, one_stream: impl Fn() + Sync) {
    let (began, cpu_before) = (Instant::now(), cpu_seconds());
    thread::scope(|scope| (0..streams).for_each(|_| _ = scope.spawn(&one_stream)));
    let gigabytes = (streams * BYTES_PER_STREAM) as f64 / 1e9;
    let rate = gigabytes / began.elapsed().as_secs_f64();
    let cpu = (cpu_seconds() - cpu_before) / gigabytes;
    println!("{what:10} {streams} stream(s): {rate:5.2} GB/s, {cpu:.3} CPU s/GB for both ends");
}

/// What a stream would cost with rustls's own record layer.
fn copy_through_rustls(authority: &Authority) {
    let server = authority.issue(Role::Controller, "bench").unwrap().https_server_config();
    let client = Credentials::https_client_config(authority.ca_pem()).unwrap();
    let server = ServerConnection::new(server.into()).unwrap();
    let client = ClientConnection::new(client.into(), "localhost".try_into().unwrap()).unwrap();
    let (near, far) = tcp_pair();
    thread::spawn(move || drain(&mut StreamOwned::new(server, far)));
    fill(&mut StreamOwned::new(client, near));
}

/// A bulk stream's halves as one value.
struct Halves((BulkWriter, BulkReader));

impl Read for Halves {
    fn read(&mut self, into: &mut [u8]) -> io::Result<usize> {
        block_on(self.0.1.read(into))
    }
}

impl Write for Halves {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        block_on(self.0.0.write_all(bytes)).map(|()| bytes.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        block_on(self.0.0.flush())
    }
}

fn fill(stream: &mut (impl Read + Write)) {
    let piece = vec![7; PIECE_BYTES];
    (0..BYTES_PER_STREAM / PIECE_BYTES).for_each(|_| stream.write_all(&piece).unwrap());
    stream.flush().and_then(|()| stream.read_exact(&mut [0])).unwrap();
}

fn drain(stream: &mut (impl Read + Write)) {
    let mut piece = vec![0; PIECE_BYTES];
    (0..BYTES_PER_STREAM / PIECE_BYTES).for_each(|_| stream.read_exact(&mut piece).unwrap());
    stream.write_all(&[0]).and_then(|()| stream.flush()).unwrap();
}

fn tcp_pair() -> (TcpStream, TcpStream) {
    let listener = TcpListener::bind("127.0.0.1:0").unwrap();
    let near = TcpStream::connect(listener.local_addr().unwrap()).unwrap();
    let (far, _) = listener.accept().unwrap();
    for end in [&near, &far] {
        end.set_nodelay(true).unwrap();
        // As the transport does within a machine.
        let _ = socket2::SockRef::from(end).set_tcp_congestion(b"cubic");
    }
    (near, far)
}

fn tcp_round_trips() -> Vec<f64> {
    let (mut near, far) = tcp_pair();
    thread::spawn(move || {
        let mut word = [0; 8];
        while (&far).read_exact(&mut word).and_then(|()| (&far).write_all(&word)).is_ok() {}
    });
    let round_trip = |_| {
        let began = Instant::now();
        near.write_all(&[0; 8]).and_then(|()| near.read_exact(&mut [0; 8])).unwrap();
        began.elapsed().as_secs_f64()
    };
    (0..ROUND_TRIPS).map(round_trip).collect()
}

fn notice_round_trips(authority: &Authority, echo: &str) -> Vec<f64> {
    let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build().unwrap();
    runtime.block_on(async {
        let (listen, own) =
            ("127.0.0.1:0".parse().unwrap(), authority.issue(Role::Controller, "pinger"));
        let (endpoint, mut incoming) =
            Endpoint::bind(listen, own.unwrap(), Options::default()).await.unwrap();
        let (here, mut times) = (endpoint.local_addr().to_string(), Vec::new());
        for _ in 0..ROUND_TRIPS {
            let began = Instant::now();
            endpoint.send(echo, &here);
            incoming.recv().await;
            times.push(began.elapsed().as_secs_f64());
        }
        times
    })
}

fn report(what: &str, mut times: Vec<f64>) {
    let [median, p99] = [0.5, 0.99].map(|fraction| percentile(&mut times, fraction) * 1e6);
    println!("{what:10} round trip: median {median:.1} us, p99 {p99:.1} us");
}
