//! `farm TASKS ROUNDS BYTES`: rank 0 hands each task to whichever rank answered last.
//!
//! A task is `BYTES` long and takes `ROUNDS` of hashing. Who gets which depends on arrival order, so
//! every task that rank 0 sends follows a logged answer. It prints `sum N`, the same in any order.

use test_programs::{arg, decode, encode, mix};
use tidewater::{peer, rank, size};

fn master(tasks: u64, bytes: usize) {
    let (mut next, mut sum, mut working) = (0, 0u64, size() - 1);
    let mut task = vec![0; bytes.max(8)];
    while working > 0 {
        let (from, result) = tidewater::recv();
        sum = sum.wrapping_add(decode::<1>(&result)[0]);
        if next < tasks {
            task[..8].copy_from_slice(&next.to_le_bytes());
            tidewater::send(from, &task);
            tidewater::progress(1);
            next += 1;
        } else {
            tidewater::send(from, &[]);
            working -= 1;
        }
    }
    println!("sum {sum}");
}

fn worker(rounds: u64) {
    tidewater::send(peer(0), &encode(&[0]));
    while let Some(&task) = tidewater::recv_from(peer(0)).first_chunk() {
        tidewater::send(peer(0), &encode(&[(0..rounds).fold(u64::from_le_bytes(task), mix)]));
    }
}

fn main() {
    if rank() == 0 { master(arg(1), arg(3) as usize) } else { worker(arg(2)) }
}
