//! Sends each message for a worker to those of its processes that it concerns.

use crate::memory::unread;
use std::collections::BTreeMap;
use tidewater_model::ThreadId;
use tidewater_protocol::wire::worker::{Packet, ToWorker};
use tidewater_worker::host::{Backlogs, Owner, Sender};

#[derive(Default)]
pub struct Senders {
    /// Each with its process's serial.
    by_owner: BTreeMap<Owner, (u64, Sender)>,
}

impl Senders {
    pub fn add(&mut self, owner: Owner, serial: u64, sender: Sender) {
        self.by_owner.insert(owner, (serial, sender));
    }

    pub fn remove(&mut self, thread: ThreadId) {
        self.by_owner.remove(&Some(thread));
    }

    pub fn has(&self, owner: Owner, serial: u64) -> bool {
        self.by_owner.get(&owner).is_some_and(|it| it.0 == serial)
    }

    pub fn serials(&self) -> impl ExactSizeIterator<Item = u64> {
        self.by_owner.values().map(|it| it.0)
    }

    pub fn of(&self, thread: ThreadId) -> Option<&Sender> {
        Some(&self.by_owner.get(&None).or_else(|| self.by_owner.get(&Some(thread)))?.1)
    }

    pub fn backlogs(&self) -> Option<Backlogs> {
        Some(self.by_owner.values().next()?.1.backlogs().clone())
    }

    /// For a message that concerns no particular thread.
    pub fn broadcast(&self, message: ToWorker) {
        self.by_owner.values().for_each(|(_, sender)| sender.send(message.clone()));
    }

    /// Drops the packets for a process that has too much unread.
    pub fn send_mail(&self, packets: Vec<Packet>) {
        let send = |owner, packets| {
            if let Some((_, sender)) = self.by_owner.get(&owner)
                && unread::has_room_for_mail(sender)
            {
                sender.send(ToWorker::Mail(packets));
            }
        };
        if self.by_owner.contains_key(&None) {
            return send(None, packets);
        }
        let mut by_receiver = BTreeMap::<_, Vec<_>>::new();
        packets.into_iter().for_each(|it| by_receiver.entry(it.to).or_default().push(it));
        by_receiver.into_iter().for_each(|(to, packets)| send(Some(to), packets));
    }
}
