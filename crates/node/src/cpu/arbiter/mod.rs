//! Drives the [arbiter](tidewater_scheduler::Arbiter) of a node that has its cores to itself.
//!
//! A thread on each core reads that core's bell, so a core changes hands without waking another. One more thread
//! ticks. The session only seats its workers and passes on the weights, so a busy session delays no handover.
//!
//! Invariant: the lock is held for no system call, and no worker is ever waited for.

mod client;
pub mod turns;

use client::{Client, Clients};
use parking_lot::{Condvar, Mutex};
use rustix::net::{RecvAncillaryBuffer, RecvAncillaryMessage, RecvFlags, recvmsg};
use std::collections::{BTreeMap, BTreeSet};
use std::os::unix::net::UnixDatagram;
use std::sync::Arc;
use std::time::{Duration, Instant};
use std::{io, mem::MaybeUninit};
use tidewater_model::{JobId, TenantId};
use tidewater_protocol::wire::control::Activity;
use tidewater_scheduler::{Arbiter, Excess, Mode, Order, SeatId};
use tidewater_worker::host::{ArbiterSetup, Runners};
use tidewater_worker::{Slice, allowed_cores, can_leave_idle_class, set_cores, set_slice};

/// By this `tidewater doctor` knows a node that has an arbiter.
pub const TICKER_NAME: &str = "arbiter";
const STACK_BYTES: usize = 128 << 10;

pub struct Driver {
    state: Mutex<State>,
    needs_tick: Condvar,
    cores: Vec<usize>,
    setup: ArbiterSetup,
    began: Instant,
}

struct State {
    arbiter: Arbiter,
    clients: Clients,
    seats_by_pid: BTreeMap<i32, SeatId>,
    is_ticking: bool,
}

/// A seat lasts as long as this.
pub struct Ticket {
    driver: Arc<Driver>,
    id: SeatId,
    client: Client,
}

impl Driver {
    /// For the cores that the caller may run on. Its threads last as long as the process.
    pub fn start() -> io::Result<Arc<Self>> {
        let (cores, mut readers, mut bells) = (allowed_cores(), Vec::new(), Vec::new());
        for _ in &cores {
            let (reader, bell) = UnixDatagram::pair()?;
            rustix::net::sockopt::set_socket_passcred(&reader, true)?;
            // Workers share this setting, and their sandbox does not let them change it.
            bell.set_nonblocking(true)?;
            readers.push(reader);
            bells.push(bell.into());
        }
        let caches = Vec::from_iter(cores.iter().copied().map(last_cache));
        let arbiter = Arbiter::new(cores.len()).with_caches(&caches);
        let (clients, seats_by_pid) = Default::default();
        let driver = Arc::new(Self {
            state: Mutex::new(State { arbiter, clients, seats_by_pid, is_ticking: false }),
            needs_tick: Condvar::new(),
            cores,
            setup: ArbiterSetup { bells, starts_low: !can_leave_idle_class() },
            began: Instant::now(),
        });
        for (core, reader) in readers.into_iter().enumerate() {
            driver.spawn("bell", move |driver| driver.answer_bell(core, reader))?;
        }
        driver.spawn(TICKER_NAME, Self::keep_ticking)?;
        Ok(driver)
    }

    pub fn setup(&self) -> &ArbiterSetup {
        &self.setup
    }

    /// An operator can change the node's cores while it runs.
    pub fn has_its_cores(&self) -> bool {
        allowed_cores() == self.cores
    }

    pub fn set_weights(&self, weights: &[(TenantId, f64)]) {
        self.state.lock().arbiter.set_weights(weights);
    }

    /// `paced` jobs keep to the governor's rates.
    pub fn set_mode(&self, mode: Mode, paced: BTreeSet<JobId>, activities: &[Activity]) {
        self.change_and_wake_ticker(|state, now| {
            state.arbiter.set_paced(paced);
            state.arbiter.set_activities(activities);
            state.arbiter.set_mode(now, mode);
        });
    }

    pub fn take_excesses(&self) -> BTreeMap<JobId, Excess> {
        self.state.lock().arbiter.take_excesses()
    }

    pub fn seat(self: &Arc<Self>, tenant: TenantId, job: JobId, runners: Arc<Runners>) -> Ticket {
        self.join((tenant, Some(job)), Client::Worker(runners), Duration::ZERO)
    }

    fn join(
        self: &Arc<Self>,
        owner: (TenantId, Option<JobId>),
        client: Client,
        cpu_time: Duration,
    ) -> Ticket {
        let id = self.change_and_wake_ticker(|state, _| {
            let id = state.arbiter.join(owner, client.runners(), cpu_time);
            state.clients.0.insert(id, client.clone());
            state.seats_by_pid.extend(client.pid().map(|pid| (pid, id)));
            id
        });
        Ticket { driver: self.clone(), id, client }
    }

    fn change_and_wake_ticker<T>(&self, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let (result, must_wake) = self.change(|state, now| {
            (change(state, now), !state.is_ticking && state.arbiter.next_tick().is_some())
        });
        if must_wake {
            self.needs_tick.notify_one();
        }
        result
    }

    fn ring(&self, core: usize, id: SeatId) {
        self.change(|state, now| state.arbiter.on_ring(now, core, id, &state.clients));
    }

    /// Lets the arbiter decide, and carries its orders out.
    fn change<T>(&self, change: impl FnOnce(&mut State, Duration) -> T) -> T {
        let now = self.began.elapsed();
        let mut state = self.state.lock();
        let result = change(&mut state, now);
        let orders = state.arbiter.take_orders().into_iter();
        let orders = Vec::from_iter(orders.map(|(id, it)| (state.clients.0[&id].clone(), it)));
        orders.iter().for_each(|(client, order)| client.record(*order, &self.cores));
        drop(state);
        // A core's winner is woken before its loser is stopped, so that the core never halts.
        orders.iter().rev().for_each(|(client, order)| client.deliver(*order));
        result
    }

    fn answer_bell(&self, core: usize, bell: UnixDatagram) {
        set_cores(0, &[self.cores[core]]);
        loop {
            let Some(pid) = await_sender(&bell) else { continue };
            self.change(|state, now| {
                if let Some(&id) = state.seats_by_pid.get(&pid) {
                    state.arbiter.on_ring(now, core, id, &state.clients);
                }
            });
        }
    }

    fn keep_ticking(&self) {
        loop {
            // A worker that could foresee a tick could be running just then, and idle on its cores in between.
            std::thread::sleep(self.await_need_of_tick().mul_f64(rand::random_range(0.5..1.5)));
            let clients =
                Vec::from_iter(self.state.lock().clients.0.iter().map(|it| (*it.0, it.1.clone())));
            let readings = Vec::from_iter(clients.iter().map(|(id, it)| (*id, it.reading())));
            let suspects =
                self.change(|state, now| state.arbiter.tick(now, &readings, &state.clients));
            for suspect @ (id, runner) in suspects {
                let Ok(at) = clients.binary_search_by_key(&id, |it| it.0) else { continue };
                if let Some(is_blocked) = clients[at].1.is_blocked(runner) {
                    self.change(|state, now| state.arbiter.on_inspected(now, suspect, is_blocked));
                }
            }
        }
    }

    fn await_need_of_tick(&self) -> Duration {
        let mut state = self.state.lock();
        loop {
            let tick = state.arbiter.next_tick();
            state.is_ticking = tick.is_some();
            match tick {
                Some(tick) => return tick,
                None => self.needs_tick.wait(&mut state),
            }
        }
    }

    fn spawn(
        self: &Arc<Self>,
        name: &str,
        body: impl FnOnce(&Self) + Send + 'static,
    ) -> io::Result<()> {
        let (driver, builder) = (self.clone(), std::thread::Builder::new().name(name.into()));
        builder.stack_size(STACK_BYTES).spawn(move || {
            set_slice(0, Slice::Short);
            body(&driver)
        })?;
        Ok(())
    }
}

impl Drop for Ticket {
    fn drop(&mut self) {
        let cpu_time = self.client.reading().cpu_time;
        self.driver.change(|state, now| {
            state.arbiter.leave(now, self.id, cpu_time);
            state.clients.0.remove(&self.id);
            self.client.pid().map(|pid| state.seats_by_pid.remove(&pid));
        });
        // A dying process's memory is freed by its last kernel thread, which must not starve meanwhile.
        self.client.record(Order::RequireGrants(false), &self.driver.cores);
        self.client.deliver(Order::RequireGrants(false));
    }
}

/// The cores that share this one's third level of cache, if it has one.
fn last_cache(core: usize) -> Option<String> {
    let path = format!("/sys/devices/system/cpu/cpu{core}/cache/index3/shared_cpu_list");
    std::fs::read_to_string(path).ok()
}

/// The pid of the next process to ring, by the kernel's word.
fn await_sender(bell: &UnixDatagram) -> Option<i32> {
    let mut space = [MaybeUninit::uninit(); rustix::cmsg_space!(ScmCredentials(1))];
    let mut control = RecvAncillaryBuffer::new(&mut space);
    recvmsg(bell, &mut [], &mut control, RecvFlags::empty()).ok()?;
    control.drain().find_map(|message| match message {
        RecvAncillaryMessage::ScmCredentials(sender) => Some(sender.pid.as_raw_pid()),
        _ => None,
    })
}
