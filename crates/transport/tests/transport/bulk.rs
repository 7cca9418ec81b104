use crate::Peer;
use std::io::Read;
use tidewater_model::TenantId;
use tidewater_transport::{BulkStream, Class, Flow, Inbound};
use tokio::task::spawn_blocking;

const FLOW: Flow = Flow { tenant: TenantId(1), weight: 1.0, class: Class::Move };

/// Both ends of a new stream from `a` to `b`, which `a` reaches at `address`.
async fn connect(a: &Peer, b: &mut Peer, address: &str) -> (BulkStream, BulkStream) {
    let (endpoint, address) = (a.endpoint.clone(), address.to_owned());
    let near = spawn_blocking(move || endpoint.open(&address, FLOW).unwrap()).await.unwrap();
    let Inbound::Stream(far) = b.next().await else { panic!("not a stream") };
    assert_eq!(far.flow(), FLOW);
    (near, far)
}

/// Sends `bytes` while it reads what the peer sends.
fn exchange(stream: BulkStream, bytes: Vec<u8>) -> Vec<u8> {
    let (mut writer, mut reader) = stream.split();
    let writing = std::thread::spawn(move || {
        writer.send(&bytes.len()).unwrap();
        bytes.chunks(100_003).for_each(|chunk| writer.write_all(chunk).unwrap());
        writer.finish().unwrap();
    });
    let (length, mut received) = (reader.recv::<usize>().unwrap(), Vec::new());
    assert_eq!(reader.read_to_end(&mut received).unwrap(), length);
    writing.join().unwrap();
    received
}

fn noise(bytes: usize) -> Vec<u8> {
    let mut noise = vec![0; bytes];
    rand::fill(&mut noise[..]);
    noise
}

#[tokio::test]
async fn streams_carry_bytes_both_ways_at_once() {
    let (a, mut b) = Peer::pair().await;
    let address = b.address.clone();
    for bytes in [0, 1, 16_380, 16_384, 20 << 20, 5] {
        let (near, far) = connect(&a, &mut b, &address).await;
        let (there, back) = (noise(bytes), noise(bytes));
        let (sent_there, sent_back) = (there.clone(), back.clone());

        let near = spawn_blocking(|| exchange(near, sent_there));
        let far = spawn_blocking(|| exchange(far, sent_back));

        assert!(far.await.unwrap() == there && near.await.unwrap() == back);
    }
}

#[tokio::test]
async fn an_abort_wakes_blocked_threads_at_both_ends() {
    let (a, mut b) = Peer::pair().await;
    let address = b.address.clone();
    let (near, far) = connect(&a, &mut b, &address).await;
    let abort = near.abort_handle();
    let wait = |stream: BulkStream| {
        let (_writer, mut reader) = stream.split();
        reader.recv::<u64>()
    };
    let (near, far) = (spawn_blocking(move || wait(near)), spawn_blocking(move || wait(far)));

    abort.abort();

    assert!(near.await.unwrap().is_err() && far.await.unwrap().is_err());
}
