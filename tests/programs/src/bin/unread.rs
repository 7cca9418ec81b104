//! `unread MIB`: rank 0 sends rank 1 a message that is never read, prints `sent`, and sleeps for ever.

use test_programs::arg;
use tidewater::{peer, rank};

fn main() {
    if rank() == 0 {
        tidewater::send(peer(1), &vec![1; (arg(1) as usize) << 20]);
        println!("sent");
    }
    std::thread::sleep(std::time::Duration::from_secs(1 << 20));
}
