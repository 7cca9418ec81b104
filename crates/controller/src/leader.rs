//! One term of leadership: decides in memory, saves in batches, and holds answers until then.
//!
//! Invariant: [`Leader::decide`] returns only once every change made up to that decision is in the
//! catalog. If a commit fails, memory may be ahead of the catalog for good, so the term ends and
//! no held answer is ever given.

use crate::clock;
use crate::error::{Error, Result};
use crate::output::Outputs;
use crate::sources::Sources;
use crate::state::{Settings, State};
use crate::store::Store;
use parking_lot::Mutex;
use std::sync::Arc;
use std::time::Duration;
use tidewater_catalog::Term;
use tidewater_model::api::Effort;
use tidewater_protocol::lineage::{Lineage, Position};
use tidewater_protocol::wire::{cell, peer};
use tidewater_sabotage::{Step, reach};
use tidewater_transport::Endpoint;
use tokio::sync::{Notify, watch};
use tokio::task::JoinSet;
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(20);
const SWEEP_EVERY: Duration = Duration::from_secs(5);

pub struct Leader {
    pub store: Arc<Store>,
    pub lineage: Arc<Lineage>,
    pub outputs: Outputs,
    pub sources: Mutex<Sources>,
    pub effort: Mutex<Effort>,
    /// Rung when this disk has no room for an upload, and a majority of the controllers' disks have.
    pub lacks_room: Notify,
    /// Emptied when it is over, since the term lasts for as long as anyone holds it.
    term: Mutex<Option<Term>>,
    state: Mutex<State>,
    endpoint: Endpoint,
    unsaved: Notify,
    /// The last batch that was saved, or `None` once the term is over.
    saved: watch::Sender<Option<u64>>,
}

/// A decision's result, which nobody may see until [`Leader::release`] hands it over.
pub struct Held<T> {
    value: T,
    batch: u64,
}

impl Leader {
    pub fn new(term: Term, state: State, endpoint: Endpoint, store: Arc<Store>) -> Self {
        let lineage = state.lineage.clone();
        let (state, saved) = (Mutex::new(state), watch::Sender::new(Some(0)));
        let (outputs, sources, effort, lacks_room, unsaved) = Default::default();
        Self {
            store,
            lineage,
            outputs,
            sources,
            effort,
            lacks_room,
            term: Mutex::new(Some(term)),
            state,
            endpoint,
            unsaved,
            saved,
        }
    }

    pub fn is_valid(&self) -> bool {
        self.term.lock().as_ref().is_some_and(Term::is_valid)
    }

    /// Of the last batch that was saved.
    pub fn position(&self) -> Position {
        self.lineage.after(self.saved.borrow().unwrap_or(0))
    }

    /// Reads or changes the state, and returns when all that it could have seen is durable.
    pub async fn decide<T>(&self, decision: impl FnOnce(&mut State) -> T) -> Result<T> {
        self.release(self.hold(decision)).await
    }

    /// The first half of [`Leader::decide`], for a caller whose decisions must be made in order.
    pub fn hold<T>(&self, decision: impl FnOnce(&mut State) -> T) -> Held<T> {
        let mut state = self.state.lock();
        let (began, plans) = (clock::now(), state.plans());
        state.set_time(began);
        let value = decision(&mut state);
        state.settle();
        let (batch, pokes) = (state.newest_batch(), state.take_pokes());
        if state.has_unsaved() {
            self.unsaved.notify_one();
        }
        self.note_decision(clock::now() - began, state.plans() - plans);
        drop(state);
        for (steward, pokes) in pokes {
            match steward {
                Some(steward) => self.endpoint.send(&steward, &cell::Notice::Pokes(pokes)),
                None => pokes.iter().for_each(|(node, poke)| self.endpoint.send(node, poke)),
            }
        }
        Held { value, batch }
    }

    fn note_decision(&self, took: Duration, plans: u64) {
        let (mut effort, took_s) = (self.effort.lock(), took.as_secs_f64());
        effort.deciding_s += took_s;
        effort.longest_decision_s = effort.longest_decision_s.max(took_s);
        effort.plans += plans;
        effort.planning_s += if plans > 0 { took_s } else { 0.0 };
    }

    pub async fn release<T>(&self, held: Held<T>) -> Result<T> {
        let mut saved = self.saved.subscribe();
        let is_settled = |saved: &Option<u64>| saved.is_none_or(|saved| saved >= held.batch);
        while saved.wait_for(is_settled).await.is_ok_and(|saved| saved.is_some()) {
            if self.is_valid() {
                return Ok(held.value);
            }
            // The decision stands if the term does, so a doubt is waited out.
            sleep(TICK).await;
        }
        Err(Error::NotLeader)
    }

    /// Skips the wait, for a decision that shows only what is already durable.
    pub fn decide_at_once<T>(&self, decision: impl FnOnce(&mut State) -> T) -> T {
        self.hold(decision).value
    }

    /// Waits for `future`, but for no longer than `patience` or the term.
    pub async fn wait_for<T>(&self, future: impl Future<Output = T>, patience: Duration) {
        let mut saved = self.saved.subscribe();
        tokio::select! {
            _ = tokio::time::timeout(patience, future) => {}
            _ = saved.wait_for(Option::is_none) => {}
        }
    }

    pub async fn ask_node(
        &self,
        address: &str,
        request: &peer::Request,
        patience: Duration,
    ) -> Result<peer::Reply> {
        let reply = self.endpoint.call(address, request, patience).await;
        reply.map_err(|error| Error::Unavailable(error.to_string()))
    }

    /// Does the leader's standing work, and returns why the term ended. It resigns when `resign` returns.
    pub async fn run(
        self: &Arc<Self>,
        term: Term,
        settings: &Settings,
        resign: impl Future<Output = String>,
    ) -> String {
        // These wait for disks, which would hold up every other branch of the `select!`.
        let mut chores = JoinSet::new();
        chores.spawn(self.clone().watch_for_losses());
        chores.spawn(crate::repairs::keep_repairing(self.clone()));
        for controller in self.store.others().map(Some).chain([None]) {
            chores.spawn(self.clone().sweep(controller.map(String::from)));
        }
        let why = tokio::select! {
            why = resign => why,
            why = self.save_batches(&term) => why,
            () = term.lost() => "the catalog no longer names this controller".into(),
            never = self.tick() => never,
            never = self.announce(term.number(), settings) => never,
        };
        chores.abort_all();
        self.term.lock().take();
        self.saved.send_replace(None);
        self.outputs.retain(|_| false);
        why
    }

    /// Group commit: whatever is decided while one batch is written makes up the next.
    async fn save_batches(&self, term: &Term) -> String {
        loop {
            let Some((writes, batch)) = self.state.lock().take_batch() else {
                self.unsaved.notified().await;
                continue;
            };
            {
                let mut effort = self.effort.lock();
                effort.commits += 1;
                effort.records += writes.len() as u64;
            }
            if let Err(error) = term.commit(writes).await {
                return format!("cannot write to the catalog: {error}");
            }
            reach(Step::BatchSaved);
            let number = self.decide_at_once(|state| state.publish(batch));
            self.saved.send_replace(Some(number));
        }
    }

    async fn tick(&self) -> String {
        loop {
            // Nodes are turned away while the term is in doubt, so their silence means nothing.
            if self.is_valid() {
                self.decide_at_once(State::tick);
            }
            sleep(TICK).await;
        }
    }

    /// Tells the stewards where to send their rounds, this controller's own among them.
    async fn announce(&self, term: u64, settings: &Settings) -> String {
        let notice = cell::Notice::Leading { term, address: settings.address.clone() };
        loop {
            if self.store.others().next().is_some() && self.state.lock().needs_stewards() {
                let all = self.store.others().chain([settings.address.as_str()]);
                all.for_each(|steward| self.endpoint.send(steward, &notice));
            }
            sleep(settings.lease / 24).await;
        }
    }

    async fn watch_for_losses(self: Arc<Self>) {
        loop {
            // It fails only when the term is over.
            _ = crate::health::survey_stores(&self).await;
            sleep(SWEEP_EVERY).await;
        }
    }

    /// A controller that is down or fails is asked again at the next sweep.
    async fn delete_removed_output(&self, controller: &Option<String>) {
        // This waits until the tombstones are durable.
        let due = self.decide(|state| state.segments_to_delete(controller)).await;
        if let Some(segments) = due.ok().filter(|due| !due.is_empty())
            && self.store.delete_output(controller.as_deref(), &segments).await.is_ok()
        {
            let controllers = self.store.others().count() + 1;
            _ = self.decide(|state| state.note_deleted(controller, &segments, controllers)).await;
        }
    }

    /// Rebuilds lost copies and clears garbage on one controller, or with `None` on this one.
    async fn sweep(self: Arc<Self>, controller: Option<String>) {
        loop {
            self.delete_removed_output(&controller).await;
            if let Ok(items) = self.decide(|state| state.stored_items()).await {
                self.store.sweep(controller.as_deref(), items).await;
            }
            if controller.is_none() {
                self.outputs.retain(|job| self.state.lock().is_running(job));
            }
            sleep(SWEEP_EVERY).await;
        }
    }
}
