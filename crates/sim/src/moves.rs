//! A stand-in for the drivers at both ends of a move.

use crate::Bug;
use crate::chains::Writes;
use crate::node::{Copy, Resident, Wishes};
use crate::transfer::Transfer;
use crate::world::{NODES, STORM, TIMEOUT, World, ms};
use rand::Rng;
use tidewater_model::{NodeId, ThreadId};
use tidewater_protocol::chain::Stamp;
use tidewater_protocol::custody::Phase;
use tidewater_protocol::durability::Keeper;
use tidewater_protocol::entry::Seat;
use tidewater_protocol::wire::worker::Purpose;

impl World {
    /// The resident, if the errand with this ticket has not been called off.
    pub fn on_errand(&mut self, at: usize, thread: ThreadId, ticket: u64) -> Option<&mut Resident> {
        self.resident(at, thread)
            .filter(|resident| resident.errand.is_some_and(|(held, _)| held == ticket))
    }

    pub fn consider_moving(&mut self, at: usize, thread: ThreadId) {
        let (there, now) = (self.rng.random_range(0..NODES), self.now);
        if now > STORM || there == at || !self.rng.random_bool(0.06) {
            return;
        }
        let (node, ticket) = (NodeId(there as u32), self.serial());
        let Some(session) = self.session(at).roster.live(node).and_then(|member| member.session)
        else {
            return;
        };
        self.begin_move(at, thread, Seat { node, session }, ticket);
    }

    /// Does nothing unless the thread is free to go.
    pub fn begin_move(&mut self, at: usize, thread: ThreadId, to: Seat, ticket: u64) {
        let (there, now) = (to.node.0 as usize, self.now);
        let resident = self.session(at).admit(thread);
        let Some(copy) = resident.copy.as_mut().filter(|_| resident.custody.is_settled()) else {
            return;
        };
        if !copy.call_off_save() {
            return;
        }
        copy.writes.take_scan();
        let (offered, unchanged) = (copy.keeper.history(), !copy.writes.unsaved);
        resident.errand = Some((ticket, now + 2 * TIMEOUT));
        let (epoch, intend) = (resident.custody.epoch(), resident.custody.leave(to));
        self.session(at).petition(thread, intend);

        let offer = move |world: &mut World| {
            let deadline = world.now + 2 * TIMEOUT;
            let resident = world.nodes[there]
                .session
                .as_mut()
                .filter(|session| session.seat == to)?
                .admit(thread);
            // A stream delivers its offer once.
            let ask = world.offers.insert(ticket).then(|| resident.custody.arrive(epoch))??;
            (resident.copy, resident.errand) = (None, Some((ticket, deadline)));
            world.session(there).petition(thread, ask);
            let trusts_any = world.bug == Some(Bug::TrustStaleReplica);
            let serves = |held: Stamp| trusts_any || held.serves_as(offered.base, offered.lineage);
            Some(world.nodes[there].disk.pages(thread, serves).zip(Some(unchanged)))
        };
        self.call(at, there, offer, move |world, replica| {
            if let Some(Resident { copy: Some(copy), .. }) = world.on_errand(at, thread, ticket) {
                // The answer may come twice.
                if copy.writes.accepted.as_ref().is_none_or(|(known, _)| *known != ticket) {
                    copy.writes.accepted = Some((ticket, Some(Transfer::new(replica, ticket))));
                }
            }
        });
    }

    pub fn release_if_ready(&mut self, at: usize, thread: ThreadId) {
        let now = self.clock(at);
        let Some(Resident { custody, copy: Some(copy), errand: Some((ticket, _)), .. }) =
            self.resident(at, thread)
        else {
            return;
        };
        let (Phase::Leaving { to, .. }, ticket) = (custody.phase(), *ticket) else { return };
        let accepted = copy.writes.accepted.as_mut().filter(|(known, _)| *known == ticket);
        let Some(mut transfer) = accepted.and_then(|(_, transfer)| transfer.take()) else { return };
        let Some(stream) = transfer.advance(copy, custody.has_seen_intent()) else {
            return copy.writes.accepted = Some((ticket, Some(transfer)));
        };
        copy.guest.io.capture(Purpose::Move, now);
        (copy.frozen, copy.wishes) = (true, Wishes::default());
        custody.release();
        let (record, history, unsaved, there) =
            (copy.guest.shipped(), copy.keeper.history(), copy.writes.unsaved, to.node.0 as usize);
        let land = move |world: &mut World| {
            let serial = world.serial();
            let resident =
                world.on_errand(there, thread, ticket).filter(|it| it.custody.has_seen_intent())?;
            let (commit, epoch) = (resident.custody.land(), resident.custody.epoch());
            let (keeper, writes) = (Keeper::new(history), Writes::new(serial, unsaved));
            let (mut guest, (pages, is_warm)) = (record.clone(), stream.assemble());
            guest.program.pages = pages;
            resident.copy =
                Some(Copy { guest, frozen: false, keeper, writes, wishes: Wishes::default() });
            resident.errand = None;
            world.session(there).petition(thread, commit);
            world.checker.coverage.moves += 1;
            world.checker.coverage.warm_moves += u64::from(is_warm);
            world.with_io(there, thread, |io, fx| io.land(epoch, None, fx));
            Some(())
        };
        let landed = move |world: &mut World, ()| {
            if world.on_errand(at, thread, ticket).is_some() {
                world.session(at).lose(thread);
            }
        };
        // The release waits at the destination until that has seen the intent.
        for wait in [0, 30, 60].map(ms) {
            let land = land.clone();
            self.after(wait, move |world| world.call(at, there, land.clone(), landed));
        }
    }

    /// Ends any move away from here, and lets the thread run.
    pub fn stay(&mut self, at: usize, thread: ThreadId) {
        let resident = self.session(at).admit(thread);
        resident.errand = None;
        if resident.copy.as_mut().is_some_and(|copy| std::mem::take(&mut copy.frozen)) {
            self.with_io(at, thread, |io, fx| io.thaw(fx));
        }
    }

    /// A stream that has gone silent is broken off.
    pub fn expire_errand(&mut self, at: usize, thread: ThreadId) {
        let (now, bug) = (self.now, self.bug);
        let resident = self.session(at).admit(thread);
        if resident.errand.take_if(|(_, deadline)| *deadline < now).is_none() {
            return;
        }
        match resident.custody.phase() {
            Phase::Arriving { .. } => self.session(at).lose(thread),
            Phase::Released if bug == Some(Bug::TrustTimeout) => self.stay(at, thread),
            _ => resident
                .custody
                .abort()
                .into_iter()
                .for_each(|abort| self.session(at).petition(thread, abort)),
        }
    }
}
