//! Kernel threads for one kind of work, so that it holds up no other kind when it blocks.

use std::io;
use tokio::runtime::{Builder, Handle, Runtime};

/// Dropping it ends its tasks, and does not wait for them.
pub struct Pool(Option<Runtime>);

impl Pool {
    pub fn start(name: &str, least_threads: usize) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads((cores / 2).clamp(least_threads, 4)).thread_name(name).enable_all();
        runtime.thread_keep_alive(crate::SPARE_THREADS_KEPT).build().map(|it| Self(Some(it)))
    }

    pub fn handle(&self) -> &Handle {
        self.0.as_ref().expect("it is taken only when dropped").handle()
    }
}

impl Drop for Pool {
    fn drop(&mut self) {
        self.0.take().into_iter().for_each(Runtime::shutdown_background);
    }
}
