//! One term of leadership: decides in memory, saves in batches, and holds answers until then.
//!
//! Invariant: [`Leader::decide`] returns only once every change made up to that decision is in the
//! catalog. If a commit fails, memory may be ahead of the catalog for good, so the term ends and
//! no held answer is ever given.

use crate::clock;
use crate::error::{Error, Result};
use crate::lease_table::LeaseTable;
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
use tidewater_scheduler::{Plan, Planner};
use tidewater_transport::Endpoint;
use tokio::runtime::Handle;
use tokio::sync::{Notify, RwLock, RwLockReadGuard, watch};
use tokio::task::{JoinSet, spawn_blocking};
use tokio::time::sleep;

const TICK: Duration = Duration::from_millis(20);
const SLOW_DECISION: Duration = Duration::from_millis(50);
const SWEEP_EVERY: Duration = Duration::from_secs(5);

pub struct Leader {
    pub began_at: std::time::Instant,
    pub store: Arc<Store>,
    pub lineage: Arc<Lineage>,
    pub leases: Arc<LeaseTable>,
    pub outputs: Outputs,
    pub read_backs: crate::read_backs::Passes,
    pub sources: Mutex<Sources>,
    pub partial_uploads: Mutex<crate::partial_uploads::PartialUploads>,
    pub effort: Mutex<Effort>,
    /// Rung when this disk has no room for an upload, and a majority of the controllers' disks have.
    pub lacks_room: Notify,
    pub has_store_work: Notify,
    pub has_file_work: Notify,
    pub stores: crate::stores::Shared,
    /// Emptied when it is over, since the term lasts for as long as anyone holds it.
    term: Mutex<Option<Term>>,
    state: Mutex<State>,
    endpoint: Endpoint,
    unsaved: Notify,
    plan_due: Notify,
    /// Held for writing while the planner is lent out.
    planning: RwLock<()>,
    /// The last batch that was saved, or `None` once the term is over.
    saved: watch::Sender<Option<u64>>,
}

/// A decision's result, which nobody may see until [`Leader::release`] hands it over.
pub struct Held<T> {
    value: T,
    batch: u64,
}

impl<T> Held<T> {
    /// For the leader's own use. Nothing that follows from it may be shown before a later decision is released.
    pub fn peek(self) -> T {
        self.value
    }
}

impl Leader {
    pub fn new(term: Term, state: State, endpoint: Endpoint, store: Arc<Store>) -> Self {
        let (lineage, leases) = (state.lineage.clone(), state.lease_table());
        let (state, saved) = (Mutex::new(state), watch::Sender::new(Some(0)));
        let (outputs, sources, effort, lacks_room, unsaved, plan_due, planning) =
            Default::default();
        Self {
            began_at: std::time::Instant::now(),
            store,
            lineage,
            leases,
            outputs,
            sources,
            effort,
            lacks_room,
            has_store_work: Notify::new(),
            has_file_work: Notify::new(),
            stores: Default::default(),
            partial_uploads: Default::default(),
            read_backs: Default::default(),
            term: Mutex::new(Some(term)),
            state,
            endpoint,
            unsaved,
            plan_due,
            planning,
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

    /// No plan is made while this is held, so a decision can read the planner, and has its threads placed at once.
    pub async fn between_plans(&self) -> RwLockReadGuard<'_, ()> {
        self.planning.read().await
    }

    /// The first half of [`Leader::decide`], for a caller whose decisions must be made in order.
    pub fn hold<T>(&self, decision: impl FnOnce(&mut State) -> T) -> Held<T> {
        let asker = std::any::type_name_of_val(&decision);
        let mut state = self.state.lock();
        let began = clock::now();
        state.set_time(began);
        let value = decision(&mut state);
        state.settle();
        let (batch, pokes) = (state.newest_batch(), state.take_pokes());
        if state.has_unsaved() {
            self.unsaved.notify_one();
        }
        if state.is_plan_due() {
            self.plan_due.notify_one();
        }
        if state.has_file_work() {
            self.has_file_work.notify_one();
        }
        if state.has_store_work() {
            self.has_store_work.notify_one();
        }
        let took = clock::now() - began;
        self.note_decision(took);
        drop(state);
        if took > SLOW_DECISION {
            tracing::info!(by = asker, "a decision took {took:.0?}, and others waited for it");
        }
        for (steward, pokes) in pokes {
            match steward {
                Some(steward) => self.endpoint.send(&steward, &cell::Notice::Pokes(pokes)),
                None => pokes.iter().for_each(|(node, poke)| self.endpoint.send(node, poke)),
            }
        }
        Held { value, batch }
    }

    fn note_decision(&self, took: Duration) {
        let (mut effort, took_s) = (self.effort.lock(), took.as_secs_f64());
        effort.deciding_s += took_s;
        effort.longest_decision_s = effort.longest_decision_s.max(took_s);
    }

    /// Makes a plan without the lock, and applies it. It blocks.
    pub fn plan(&self, make: impl FnOnce(&mut Planner, Duration) -> Plan) {
        let _planning = self.planning.blocking_write();
        // The clock is read under the lock, so that all that the planner misses comes later.
        let (mut planner, began) = (self.state.lock().lend_planner(), clock::now());
        let plan = make(&mut planner, began);
        let missed = self.state.lock().take_missed_inputs();
        missed.into_iter().for_each(|input| input(&mut planner));
        let took = clock::now() - began;
        self.decide_at_once(|state| state.apply_plan(planner, plan, began));
        let mut effort = self.effort.lock();
        effort.plans += 1;
        effort.planning_s += took.as_secs_f64();
    }

    async fn keep_planning(self: Arc<Self>) {
        loop {
            self.plan_due.notified().await;
            if self.state.lock().is_plan_due() {
                let leader = self.clone();
                _ = spawn_blocking(move || leader.plan(Planner::plan)).await;
            }
        }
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

    pub fn tell_node(&self, address: &str, notice: &peer::Notice) {
        self.endpoint.send(address, notice);
    }

    /// Does the leader's standing work, and returns why the term ended. It resigns when `resign` returns.
    pub async fn run(
        self: &Arc<Self>,
        term: Term,
        settings: &Settings,
        deciders: &Handle,
        resign: impl Future<Output = String>,
    ) -> String {
        let (mut chores, mut saving) = (JoinSet::new(), JoinSet::new());
        saving.spawn_on(self.clone().save_batches(term.clone()), deciders);
        chores.spawn_on(self.clone().tick(), deciders);
        chores.spawn_on(self.clone().keep_planning(), deciders);
        chores.spawn_on(self.clone().announce(term.number(), settings.clone()), deciders);
        chores.spawn_on(self.clone().watch_for_losses(), deciders);
        chores.spawn_on(crate::volumes::tend(self.clone()), deciders);
        chores.spawn_on(crate::repairs::keep_repairing(self.clone()), deciders);
        chores.spawn_on(crate::file_work::keep_working(self.clone()), deciders);
        chores.spawn_on(crate::stores::keep_working(self.clone()), deciders);
        for controller in self.store.others().map(Some).chain([None]) {
            chores.spawn_on(self.clone().sweep(controller.map(String::from)), deciders);
        }
        let why = tokio::select! {
            why = resign => why,
            Some(Ok(why)) = saving.join_next() => why,
            () = term.lost() => "the catalog no longer names this controller".into(),
        };
        drop((chores, saving));
        self.term.lock().take();
        self.saved.send_replace(None);
        self.outputs.retain(|_| false);
        why
    }

    /// Group commit: whatever is decided while one batch is written makes up the next.
    async fn save_batches(self: Arc<Self>, term: Term) -> String {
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
            self.saved.send_modify(|saved| *saved = saved.and(Some(number)));
        }
    }

    async fn tick(self: Arc<Self>) {
        loop {
            // Nodes are turned away while the term is in doubt, so their silence means nothing.
            if self.is_valid() {
                self.decide_at_once(State::tick);
            }
            sleep(TICK).await;
        }
    }

    /// Tells the stewards where to send their rounds, this controller's own among them.
    async fn announce(self: Arc<Self>, term: u64, settings: Settings) {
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
            if let Ok((items, freed)) =
                self.decide(|state| (state.stored_items(), state.freed_uploads())).await
            {
                self.store.sweep(controller.as_deref(), items, freed).await;
            }
            if controller.is_none() {
                tokio::task::block_in_place(|| self.partial_uploads.lock().expire(clock::now()));
                self.outputs.retain(|job| self.state.lock().may_write(job));
            }
            sleep(SWEEP_EVERY).await;
        }
    }
}
