//! Kernel threads for one kind of work, so that it holds up no other kind when it blocks.

use std::convert::Infallible;
use std::sync::mpsc;
use std::{io, time::Duration};
use tokio::runtime::{Builder, Handle, Runtime};

const RETRY_THREADS_EVERY: Duration = Duration::from_secs(2);

/// Dropping it ends its tasks, and does not wait for them.
pub struct Pool(Option<Runtime>);

impl Pool {
    pub fn start(name: &str, least_threads: usize) -> io::Result<Self> {
        let cores = std::thread::available_parallelism().map_or(1, usize::from);
        let mut runtime = Builder::new_multi_thread();
        runtime.worker_threads((cores / 2).clamp(least_threads, 4)).thread_name(name).enable_all();
        let runtime = runtime.thread_keep_alive(crate::SPARE_THREADS_KEPT).build()?;
        outlast_refused_threads(runtime.handle());
        Ok(Self(Some(runtime)))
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

/// Has blocking work wait while the kernel refuses new threads, for as long as the runtime lasts.
///
/// Tokio panics if it cannot start a thread for a task and has none, so one is kept. The task then waits in
/// the queue, until a later task succeeds in starting a thread.
pub fn outlast_refused_threads(runtime: &Handle) {
    let (running, ended) = mpsc::channel::<Infallible>();
    runtime.spawn_blocking(move || ended.recv());
    runtime.spawn(async move {
        let _running = running;
        loop {
            tokio::time::sleep(RETRY_THREADS_EVERY).await;
            tokio::task::spawn_blocking(|| ());
        }
    });
}
