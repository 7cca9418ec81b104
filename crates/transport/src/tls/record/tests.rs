//! Our record layer at one end of a connection, and rustls's own at the other.

use crate::tls::handshake::{self, Established};
use crate::{Authority, Role};
use rustls::{ServerConfig, ServerConnection, StreamOwned};
use std::io::{Read, Write};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::TcpStream;

/// rustls echoes what it reads.
async fn connect_to_rustls() -> (TcpStream, Established) {
    let own = Authority::generate().unwrap().issue(Role::Node, "test").unwrap();
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let mut socket = TcpStream::connect(listener.local_addr().unwrap()).await.unwrap();
    let config = ServerConfig::clone(&own.trust().peer_server);
    std::thread::spawn(move || {
        let connection = ServerConnection::new(config.into()).unwrap();
        let mut tls = StreamOwned::new(connection, listener.accept().unwrap().0);
        let mut bytes = vec![0; 1 << 14];
        while let Ok(count @ 1..) = tls.read(&mut bytes) {
            tls.write_all(&bytes[..count]).unwrap();
        }
    });
    let established = handshake::as_client(&mut socket, own.trust()).await.unwrap();
    (socket, established)
}

#[tokio::test]
async fn rustls_reads_our_records_across_key_changes_and_we_read_its() {
    let (mut socket, Established { mut sealer, mut opener, .. }) = connect_to_rustls().await;
    sealer.records_per_key = 3;

    for length in (1..=super::MAX_PLAINTEXT_BYTES).rev().step_by(1489) {
        // Plaintext that ends in zeros must not be taken for padding.
        let plaintext = Vec::from_iter((0..length).rev().map(|at| (at / 3) as u8));
        let (mut wire, mut echo) = (Vec::new(), Vec::<u8>::new());
        sealer.seal_bytes(&plaintext, &mut wire);
        socket.write_all(&wire).await.unwrap();

        while echo.len() < length {
            while !opener.open_next().unwrap() {
                let bytes = socket.read(opener.space()).await.unwrap();
                opener.received(bytes).unwrap();
            }
            echo.extend(opener.take_plaintext());
        }
        assert_eq!(echo, plaintext);
    }
}

async fn connect_to_ourselves() -> (super::Sealer, super::Opener) {
    let own = Authority::generate().unwrap().issue(Role::Node, "test").unwrap();
    let (mut near, mut far) = tokio::io::duplex(1 << 16);
    let (client, server) = tokio::try_join!(
        handshake::as_client(&mut near, own.trust()),
        handshake::as_server(&mut far, own.trust())
    )
    .unwrap();
    (client.sealer, server.opener)
}

fn open(opener: &mut super::Opener, wire: &[u8]) -> std::io::Result<Vec<u8>> {
    opener.space()[..wire.len()].copy_from_slice(wire);
    opener.received(wire.len())?;
    opener.open_next().map(|_| opener.take_plaintext().to_vec())
}

#[tokio::test]
async fn we_follow_a_change_of_key() {
    let (mut sealer, mut opener) = connect_to_ourselves().await;
    sealer.records_per_key = 2;
    for byte in 0..10 {
        let mut wire = Vec::new();
        sealer.seal_bytes(&[byte], &mut wire);
        assert_eq!(open(&mut opener, &wire).unwrap(), [byte]);
    }
}

#[tokio::test]
async fn a_record_that_is_altered_or_replayed_is_refused() {
    for altered in [Some(0), Some(6), Some(20), None] {
        let (mut sealer, mut opener) = connect_to_ourselves().await;
        let mut wire = Vec::new();
        sealer.seal_bytes(b"pay 10", &mut wire);

        match altered {
            Some(at) => wire[at] ^= 1,
            None => assert_eq!(open(&mut opener, &wire).unwrap(), b"pay 10"),
        }

        assert!(open(&mut opener, &wire).is_err());
    }
}

#[tokio::test]
async fn nothing_is_opened_after_a_record_that_was_refused() {
    let (mut sealer, mut opener) = connect_to_ourselves().await;
    let mut wire = Vec::new();
    sealer.seal_bytes(b"do not ", &mut wire);
    wire[7] ^= 1;
    sealer.seal_bytes(b"pay 10", &mut wire);

    assert!(open(&mut opener, &wire).is_err());
    assert!(opener.open_next().is_err());
    assert_eq!(opener.plaintext(), b"");
}

#[tokio::test]
async fn a_buffer_that_has_grown_is_let_go_but_never_with_bytes_in_it() {
    let (mut sealer, mut opener) = connect_to_ourselves().await;
    let plaintext = Vec::from_iter((0..super::MAX_PLAINTEXT_BYTES).map(|at| (at / 7) as u8));
    for _ in 0..2 {
        let mut wire = Vec::new();
        sealer.seal_bytes(&plaintext, &mut wire);
        let mut wire = &wire[..];
        while !opener.open_next().unwrap() {
            let bytes = Read::read(&mut wire, opener.space()).unwrap();
            opener.received(bytes).unwrap();
            opener.shrink();
        }
        opener.shrink();
        assert_eq!(opener.take_plaintext(), plaintext);
        opener.shrink();
        assert_eq!(opener.buffer.capacity(), 0);
    }
}
