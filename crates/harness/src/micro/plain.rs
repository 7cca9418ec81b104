//! The yardsticks: plain TCP over loopback, with connections that are already open.

use crate::observe::process::cpu_time;
use anyhow::Result;
use std::{
    hint::black_box,
    io::{self, Read, Write},
    net::{Ipv4Addr, TcpListener, TcpStream},
    thread,
    time::Instant,
};

fn pair() -> io::Result<(TcpStream, TcpStream)> {
    let listener = TcpListener::bind((Ipv4Addr::LOCALHOST, 0))?;
    let near = TcpStream::connect(listener.local_addr()?)?;
    let far = listener.accept()?.0;
    near.set_nodelay(true)?;
    far.set_nodelay(true)?;
    Ok((near, far))
}

/// Eight bytes there and back, between two threads that block.
pub fn round_trip_us(trips: u32) -> Result<f64> {
    let (mut near, mut far) = pair()?;
    thread::spawn(move || {
        let mut message = [0; 8];
        while far.read_exact(&mut message).and_then(|()| far.write_all(&message)).is_ok() {}
    });
    let began = Instant::now();
    for _ in 0..trips {
        near.write_all(&[0; 8])?;
        near.read_exact(&mut [0; 8])?;
    }
    Ok(began.elapsed().as_secs_f64() * 1e6 / f64::from(trips))
}

pub struct Copied {
    pub seconds: f64,
    /// At both ends.
    pub cpu_s: f64,
}

/// Each of `streams` copies `bytes` at once, from resident memory into untouched.
pub fn copy(streams: usize, bytes: usize) -> Result<Copied> {
    // The allocator maps a block this large anew, where it might reuse a smaller one.
    const ALWAYS_FRESH_BYTES: usize = 64 << 20;
    let mut links = Vec::new();
    for _ in 0..streams {
        links.push((pair()?, vec![1_u8; bytes], vec![0_u8; bytes.max(ALWAYS_FRESH_BYTES)]));
    }
    let own_cpu_s = || cpu_time(std::process::id()).unwrap_or_default().as_secs_f64();
    let cpu_before_s = own_cpu_s();
    let spans = thread::scope(|scope| {
        let copies = links.iter_mut().map(|((near, far), source, fresh)| {
            let receiver =
                scope.spawn(|| far.read_exact(&mut fresh[..bytes]).map(|()| Instant::now()));
            let sender = scope.spawn(|| {
                let began = Instant::now();
                near.write_all(source).map(|()| began)
            });
            (sender, receiver)
        });
        let joined =
            |half: thread::ScopedJoinHandle<io::Result<Instant>>| half.join().expect("no panic");
        let copies = Vec::from_iter(copies).into_iter();
        copies.map(|(from, to)| Ok((joined(from)?, joined(to)?))).collect::<Result<Vec<_>>>()
    })?;
    black_box(&links);
    let (began, ended) = (spans.iter().map(|it| it.0).min(), spans.iter().map(|it| it.1).max());
    let seconds = began.zip(ended).map_or(0.0, |(began, ended)| (ended - began).as_secs_f64());
    Ok(Copied { seconds, cpu_s: own_cpu_s() - cpu_before_s })
}
