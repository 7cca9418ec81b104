//! One controller's unbroken time as leader.
//!
//! A term is a handle to a task that belongs to its backend. The task carries out loads and commits
//! one at a time and in order, so a caller that stops waiting cannot leave one half done.

use crate::{Change, Contents, Error};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::time::Duration;
use tokio::sync::{mpsc, oneshot};

/// Callers past this many wait their turn.
const MAX_QUEUED_ORDERS: usize = 64;

/// Dropping the last clone resigns.
#[derive(Clone)]
pub struct Term {
    number: u64,
    validity: Arc<Validity>,
    orders: mpsc::Sender<Order>,
}

pub(crate) enum Order {
    Load(oneshot::Sender<Result<Contents, Error>>),
    Commit(Vec<Change>, oneshot::Sender<Result<(), Error>>),
}

/// The backend's side of a term. Dropping it ends the term.
pub(crate) struct Office {
    pub validity: Arc<Validity>,
    pub orders: mpsc::Receiver<Order>,
}

impl Drop for Office {
    fn drop(&mut self) {
        self.validity.until_ns.store(0, SeqCst);
    }
}

/// Until when nobody else can lead, on [`now`]'s clock.
#[derive(Default)]
pub(crate) struct Validity {
    until_ns: AtomicU64,
}

impl Validity {
    pub fn extend_to(&self, time: Duration) {
        self.until_ns.fetch_max(time.as_nanos().try_into().unwrap_or(u64::MAX), SeqCst);
    }

    pub fn until(&self) -> Duration {
        Duration::from_nanos(self.until_ns.load(SeqCst))
    }
}

/// A clock that keeps counting while the machine is suspended.
pub(crate) fn now() -> Duration {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::Boottime);
    Duration::new(time.tv_sec as u64, time.tv_nsec as u32)
}

impl Term {
    pub(crate) fn begin(number: u64, valid_until: Duration) -> (Self, Office) {
        let validity = Arc::new(Validity::default());
        validity.extend_to(valid_until);
        let (sender, orders) = mpsc::channel(MAX_QUEUED_ORDERS);
        (Self { number, validity: validity.clone(), orders: sender }, Office { validity, orders })
    }

    pub fn number(&self) -> u64 {
        self.number
    }

    /// Whether it is certain that no later term has begun. It costs one look at the clock.
    ///
    /// It turns false when etcd is slow to answer, and true again if nobody took over meanwhile.
    pub fn is_valid(&self) -> bool {
        now() < self.validity.until()
    }

    /// Waits until the term is over for good.
    pub async fn lost(&self) {
        self.orders.closed().await;
    }

    pub async fn load(&self) -> Result<Contents, Error> {
        self.order(Order::Load).await
    }

    /// Waits for as long as the term lasts. An error means that it is over.
    pub async fn commit(&self, changes: Vec<Change>) -> Result<(), Error> {
        self.order(|done| Order::Commit(changes, done)).await
    }

    async fn order<T>(
        &self,
        order: impl FnOnce(oneshot::Sender<Result<T, Error>>) -> Order,
    ) -> Result<T, Error> {
        let (done, outcome) = oneshot::channel();
        self.orders.send(order(done)).await.map_err(|_| Error::NotLeader)?;
        let outcome = outcome.await.unwrap_or(Err(Error::NotLeader));
        if outcome.is_err() {
            self.lost().await;
        }
        outcome
    }
}

/// Sends an order's outcome, and says whether the term may go on.
pub(crate) fn answer<T>(to: oneshot::Sender<Result<T, Error>>, outcome: Result<T, Error>) -> bool {
    let succeeded = outcome.is_ok();
    // The caller may have stopped waiting.
    let _ = to.send(outcome);
    succeeded
}
