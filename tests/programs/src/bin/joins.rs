//! `joins`: children end in every way that they can, and mail goes where it cannot arrive.
//!
//! Prints one line for each case, `NAME: WHAT THE CALLER SAW`.

use std::hint::black_box;
use std::time::Duration;
use tidewater::port::Port;
use tidewater::{Error, Sender, spawn};

const JOIN: Port = Port(2);

fn overflow(depth: u64) -> u64 {
    let frame = black_box([depth; 128]);
    if black_box(true) { overflow(depth + 1) + frame[0] } else { 0 }
}

fn segfault((): ()) {
    // SAFETY: none. The thread is meant to crash.
    unsafe { std::ptr::without_provenance_mut::<u8>(8).write_volatile(1) }
}

fn signal<R>(result: Result<R, Error>) -> bool {
    matches!(result, Err(Error::Exited { status: 128.., reason: Some(_) }))
}

fn main() {
    tidewater::main(|| {
        let show = |name, child: fn(())| println!("{name}: {:?}", spawn(child, ()).unwrap().join());
        show("return", |()| ());
        show("panic", |()| panic!("on {}", black_box("purpose")));
        show("exit", |()| std::process::exit(7));
        println!("segfault: {}", signal(spawn(segfault, ()).unwrap().join()));
        println!("overflow: {}", signal(spawn(overflow, 0).unwrap().join()));

        let child = spawn(|parent| tidewater::send(parent, b"last"), tidewater::me()).unwrap();
        let id = child.id();
        child.join().unwrap();
        println!("last words: {}", String::from_utf8(tidewater::recv_from(id)).unwrap());
        println!("ended: {}", Port::DEFAULT.recv(Some(id), None) == Err(Error::SenderEnded(id)));
        for _ in 0..64 {
            tidewater::send(id, &vec![0; 1 << 20]);
        }
        println!("mail to the ended: dropped");

        let (sender, receiver) = tidewater::channel::<u8>();
        let child = spawn::<_, ()>(|_held: Sender<u8>| panic!("with a sender"), sender).unwrap();
        println!("channel of a panicked thread: {:?}", receiver.recv());
        child.join().unwrap_err();

        // Spawns throw away the results of threads that can no longer be joined.
        let id = spawn(|()| vec![1u8; 20 << 20], ()).unwrap().id();
        while JOIN.peek(Some(id), None) != Err(Error::SenderEnded(id)) {
            spawn(|()| (), ()).unwrap().join().unwrap();
        }
        println!("detached: reaped");

        println!("timeout: {:?}", tidewater::recv_timeout(Duration::from_millis(20)));
    })
}
