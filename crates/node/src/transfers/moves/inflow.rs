//! Puts an arriving thread's pages in place, whether its lane, a stripe or this node's disk brings them.

use super::receive::Receipts;
use super::turns::Turn;
use crate::Node;
use crate::replicas::holder;
use crate::session::Session;
use crate::transfers::buffers::chunk_buffer;
use crate::transfers::errand::{CalledOff, Errand};
use crate::transfers::lazy::{Preload, PreloadWait};
use crate::transfers::streams::{Offer, OfferId, Receipt, Release, Stripe, read_pages};
use parking_lot::Mutex;
use std::collections::HashMap;
use std::io;
use std::sync::{Arc, Weak};
use tidewater_model::{JobId, PageSet};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::migration::{Destination, Unaccounted};
use tidewater_protocol::wire::worker::Command;
use tidewater_sabotage::{Step, reach};
use tidewater_storage::Checkpoint;
use tidewater_transport::{BulkReader, BulkWriter};
use tokio::sync::oneshot;

/// Lets a stripe find the threads that its sender has offered.
#[derive(Default)]
pub struct Inflows(Mutex<HashMap<Name, Weak<Inflow>>>);

type Name = (Arc<str>, JobId, OfferId);

pub struct Inflow {
    id: OfferId,
    pub errand: Errand,
    receipts: Receipts,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    pages: Destination,
    preload: Option<Preload>,
    /// It is too late to begin a preload, which would not know of them.
    have_pages_come: bool,
    is_refused: bool,
    turn: Option<Turn>,
}

impl Inflows {
    pub(super) fn add(
        &self,
        sender: Arc<str>,
        id: OfferId,
        errand: Errand,
        receipts: Receipts,
    ) -> Arc<Inflow> {
        let name = (sender, errand.key.job, id);
        let inflow = Arc::new(Inflow { id, errand, receipts, state: Mutex::default() });
        let mut inflows = self.0.lock();
        if inflows.len() == inflows.capacity() {
            inflows.retain(|_, it| it.strong_count() > 0);
        }
        inflows.insert(name, Arc::downgrade(&inflow));
        inflow
    }
}

impl Inflow {
    /// Has the worker map the thread's extents, after which its pages may come.
    pub(super) async fn prepare(self: Arc<Self>, node: Arc<Node>, offer: Offer) {
        if self.errand.prepare(offer.extents.clone(), offer.huge.clone()).await.is_err() {
            return self.refuse();
        }
        reach(Step::Accepted);
        self.receipts.send(Receipt::Accepted { offer: self.id, post_copy: node.post_copy });
        if !offer.unchanged.is_empty() {
            let (held, wait) = self.preload(&node, offer).await.unzip();
            self.receipts.send(Receipt::Held(self.id, held.unwrap_or_default()));
            // A thread that is withdrawn meanwhile must let go of its checkpoint.
            let (id, receipts) = (self.id, self.receipts.clone());
            drop(self);
            if let Some(wait) = wait {
                wait.until_ready().await;
                receipts.send(Receipt::Preloaded(id));
            }
        }
    }

    /// Pins a warm thread's checkpoint, and returns the pages that it has. The rest are simply sent.
    async fn preload(&self, node: &Arc<Node>, offer: Offer) -> Option<(PageSet, PreloadWait)> {
        let (tell, opened) = oneshot::channel();
        let (opener, key, history) = (node.clone(), self.errand.key, offer.history);
        node.loader.open(self.errand.tenant, move || {
            let serves = |held: Stamp| held.serves_as(history.base, history.lineage);
            let _ = tell.send(opener.post_copy.then(|| holder::open(&opener, key, serves)));
        });
        let checkpoint = opened.await.ok()???;
        // The source may have tired of waiting, and be sending every page.
        let mut state = Some(self.state.lock()).filter(|it| !it.have_pages_come)?;
        let (preload, wait) =
            Preload::start(node, &self.errand, checkpoint, &offer.unchanged, offer.urgency);
        Some((state.preload.insert(preload).held().clone(), wait))
    }

    pub(super) fn refuse(&self) {
        self.state.lock().is_refused = true;
        self.errand.post(Session::lose);
        self.receipts.send(Receipt::Refused(self.id, None));
    }

    /// The turn ends with the last page.
    pub(super) fn hold(&self, turn: Option<Turn>) {
        self.state.lock().turn = turn;
    }

    pub(super) fn is_complete(&self) -> bool {
        self.state.lock().pages.is_complete()
    }

    pub(super) fn on_pages(&self, pages: PageSet, bytes: &[u8]) -> Result<(), CalledOff> {
        let mut state = self.state.lock();
        state.have_pages_come = true;
        state.preload.iter().for_each(|preload| preload.supersede(&pages));
        let fill = if state.pages.is_released() { Errand::fill_missing } else { Errand::fill };
        let filled =
            parking_lot::MutexGuard::unlocked(&mut state, || fill(&self.errand, &pages, bytes));
        filled?;
        reach(Step::PagesFilled);
        // It is posted under the lock, since nothing is heard after the last.
        if state.pages.on_pages(&pages) {
            let is_last = state.pages.is_complete();
            state.turn.take_if(|_| is_last);
            self.errand.post(move |session, key| {
                session.command(key, Command::Delivered(pages));
                if let Some(worker) = &mut session.hosted(key.job).worker {
                    worker.scales.have_pages_come = true;
                }
                if is_last {
                    session.on_transferred(key);
                }
            });
        }
        Ok(())
    }

    /// Returns the pages that are still only on this node's disk, with the checkpoint that has them.
    pub(super) fn on_release(
        &self,
        release: &Release,
    ) -> Result<Option<(Arc<Checkpoint>, PageSet)>, CalledOff> {
        let mut state = Some(self.state.lock()).filter(|it| !it.is_refused).ok_or(CalledOff)?;
        state.have_pages_come = true;
        let (preload, nothing) = (state.preload.take(), PageSet::default());
        let held = preload.as_ref().map_or(&nothing, Preload::held);
        let accounted = state.pages.on_release(&release.present, &release.missing, held);
        let unsent = accounted.map_err(|Unaccounted { bytes }| {
            let key = self.errand.key;
            tracing::error!(
                "declining thread {key}: {bytes} bytes of it were neither sent nor held"
            );
            CalledOff
        })?;
        Ok(preload.map(|preload| preload.finish(&unsent)))
    }
}

/// A thread whose pages cannot be filled is given up before the next sync is answered, and so never lands.
pub async fn receive_stripe(
    node: &Node,
    sender: Arc<str>,
    job: JobId,
    mut writer: BulkWriter,
    mut reader: BulkReader,
) -> io::Result<()> {
    let mut buffer = chunk_buffer();
    while !reader.at_end().await? {
        let Stripe::Pages(id, pages) = reader.recv().await? else {
            writer.send(&()).await?;
            writer.flush().await?;
            continue;
        };
        let bytes = read_pages(&mut reader, &pages, &mut buffer).await?;
        let inflow = node.inflows.0.lock().get(&(sender.clone(), job, id)).and_then(Weak::upgrade);
        if let Some(inflow) = inflow.filter(|inflow| inflow.on_pages(pages, bytes).is_err()) {
            inflow.refuse();
        }
    }
    writer.finish().await
}
