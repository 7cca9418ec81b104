//! Keeps the pool for blocking work usable while the kernel refuses new threads.
//!
//! Tokio panics if it cannot start a thread for a task and the pool has none. If the pool has one, the
//! task waits in the queue, until a later task succeeds in starting a thread.

use std::time::Duration;
use tokio::task::spawn_blocking;

const RETRY: Duration = Duration::from_secs(1);

/// Never returns.
pub async fn keep_alive() {
    spawn_blocking(|| {
        loop {
            std::thread::park();
        }
    });
    loop {
        tokio::time::sleep(RETRY).await;
        spawn_blocking(|| ());
    }
}
