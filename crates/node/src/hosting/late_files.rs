//! Answers a worker's requests for its job's [late files](tidewater_model::late).
//!
//! Invariant: a worker is given only a file that the leader has bound to its job. That stays on this disk while the worker lives.

use super::blobs::Loan;
use crate::Node;
use crate::control::controllers::RETRY;
use futures::stream::{self, FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use std::collections::BTreeMap;
use std::{fs::File, io, pin::pin, sync::Arc};
use tidewater_model::JobId;
use tidewater_model::late::{LateFile, LateKey};
use tidewater_protocol::wire::control::{Reply, Request};
use tidewater_worker::host::{
    Checksums, LateAnswer, LateChannel, LateRequest, LateSetup, MOST_LATE_REQUESTS,
};
use tokio::{task::spawn_blocking, time::sleep};

struct Server {
    node: Arc<Node>,
    job: JobId,
    /// What the worker has been told of, by address.
    known: Mutex<BTreeMap<u64, (LateFile, Option<Loan>)>>,
}

/// Serves a new process of the job's worker, until that ends.
pub fn connect(node: &Arc<Node>, job: JobId) -> io::Result<LateSetup> {
    let (setup, channel) = LateChannel::open()?;
    let server = Server { node: node.clone(), job, known: Mutex::default() };
    tokio::spawn(async move { server.serve(&channel).await });
    Ok(setup)
}

impl Server {
    /// A worker that asks for too much, or for what it was never told of, loses its channel, and so ends.
    async fn serve(&self, channel: &LateChannel) -> io::Result<()> {
        let mut requests = pin!(stream::repeat(()).then(|()| channel.receive()));
        let mut answers = FuturesUnordered::new();
        while answers.len() <= MOST_LATE_REQUESTS {
            tokio::select! {
                Some(request) = requests.next() => answers.push(self.answer(request?, channel)),
                Some(answer) = answers.next() => {
                    let (answer, file): (LateAnswer, Option<File>) = answer?;
                    channel.send(&answer, file.as_ref()).await?;
                }
            }
        }
        Ok(())
    }

    async fn answer(
        &self,
        request: LateRequest,
        channel: &LateChannel,
    ) -> io::Result<(LateAnswer, Option<File>)> {
        match request {
            LateRequest::Find(key) => {
                let found = self.find(&key).await;
                if let Some(file) = &found {
                    self.known.lock().entry(file.address).or_insert_with(|| {
                        channel.note_file(file);
                        (file.clone(), None)
                    });
                }
                Ok((LateAnswer::Found(key, found), None))
            }
            LateRequest::Open(address) => {
                let known = self.known.lock().get(&address).map(|(file, _)| file.clone());
                let file = known.ok_or(io::ErrorKind::InvalidInput)?;
                let (checksums, opened) = self.open(&file).await;
                Ok((LateAnswer::Opened(address, checksums), Some(opened)))
            }
        }
    }

    /// Keeps trying. If this disk is the trouble, the session ends the worker meanwhile.
    async fn open(&self, file: &LateFile) -> (Checksums, File) {
        let (library, job) = (&self.node.library, self.job);
        loop {
            let why = tokio::select! {
                biased;
                why = library.refusal_of(file.digest) => why,
                (loan, copy) = library.fetch_late(&self.node, job, file) => {
                    self.known.lock().insert(file.address, (file.clone(), Some(loan)));
                    let node = self.node.clone();
                    let opening = spawn_blocking(move || node.disk.time(|| File::open(copy.path)));
                    match opening.await.expect("a panic ends the process") {
                        Ok(opened) => return (copy.checksums, opened),
                        Err(error) => error.to_string(),
                    }
                }
            };
            let what = format!("cannot store {}: {why}", file.want.path().escape_debug());
            if let Some(session) = &*self.node.session.lock() {
                session.post(move |session| session.on_unstorable_late_file(job, what));
            }
            sleep(10 * RETRY).await;
        }
    }

    /// Keeps asking. If the file cannot come, the leader ends the job.
    async fn find(&self, key: &LateKey) -> Option<LateFile> {
        loop {
            let request = Request::LateFile(self.node.controllers.seen(), self.job, key.clone());
            match self.node.controllers.ask_patiently(&request).await {
                Some(Reply::LateFile(found)) => return found,
                Some(Reply::Noted) => {}
                _ => sleep(RETRY).await,
            }
        }
    }
}
