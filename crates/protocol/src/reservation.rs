//! Who holds some of a tenant's quota, and what would release it.

use serde::{Deserialize, Serialize};
use std::ops::{Index, IndexMut};
use tidewater_model::{Amount, JobId, TenantId};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Reservation {
    pub tenant: TenantId,
    /// `None` for what is leased and not yet used.
    pub job: Option<JobId>,
    pub class: Class,
    pub amount: Amount,
}

/// In the order in which they are reclaimed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Class {
    /// Leased ahead of need. Asking releases it.
    Spare,
    /// Of threads that have moved, been suspended or been joined. The directory's word releases it. No recall
    /// is complete while there is such a reservation, even an empty one, since the entry's own charge may fall.
    InTransit,
    /// Freed memory that a replay could need again: see [`crate::peak`]. A checkpoint releases it.
    Peak,
    /// Room for mail, which shrinks as that is received and saved. Its size is a worker's word.
    MailRoom,
    /// Heaps, promised children, and mail that is not being received. Only the program releases it.
    Pinned,
    /// Mail that has moved with its thread, and for which there is no quota yet. It is in no lease.
    MailDebt,
}

/// A sum of reservations.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash)]
pub struct Usage([Amount; Class::MailDebt as usize + 1]);

impl Usage {
    pub fn leased(&self) -> Amount {
        self.0[..Class::MailDebt as usize].iter().fold(Amount::ZERO, |sum, it| sum + *it)
    }
}

impl Index<Class> for Usage {
    type Output = Amount;

    fn index(&self, class: Class) -> &Amount {
        &self.0[class as usize]
    }
}

impl IndexMut<Class> for Usage {
    fn index_mut(&mut self, class: Class) -> &mut Amount {
        &mut self.0[class as usize]
    }
}

/// What a request for quota or memory waits for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Awaited {
    /// Nodes that have yet to tell a new leader what they hold.
    Reports,
    /// Lost threads, whose charges are held back until they are restored.
    Restores,
    /// Nodes that have been asked for what they hold of this class.
    Reclaim(Class),
    /// The tenant's exited threads, whose mail is yet to be received.
    Remains,
    /// Nodes that are down or drained.
    Nodes,
    /// Other jobs, which must end, free memory or be suspended.
    Jobs,
    /// The tenant's other jobs, which hold its quota.
    Quota,
}
