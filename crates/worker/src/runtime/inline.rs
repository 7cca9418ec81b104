//! Makes and throws away the children that run inline. They never leave this worker, so their addresses are its own.

use super::World;
use super::slot::{Occupant, Seat};
use crate::space::Backing;
use crate::thread::Thread;
use parking_lot::Mutex;
use std::collections::BTreeSet;
use tidewater_model::{Extent, INLINE_SPACE, ThreadId};
use tidewater_protocol::thread_io::{Effects, Note, ThreadIo};

/// Ample for the largest loan.
const LEAST_HOME_BYTES: u64 = 1 << 30;

/// The bases of the homes that are in use.
#[derive(Default)]
pub struct Homes(Mutex<BTreeSet<u64>>);

/// It must outlast the memory that is mapped there.
pub struct Home(&'static Homes, Extent);

impl Homes {
    fn take(&'static self, len: u64) -> Option<Home> {
        let mut used = self.0.lock();
        let all = (INLINE_SPACE.start..=INLINE_SPACE.end.checked_sub(len)?).step_by(len as usize);
        // While there are few they lie apart, so that a huge frame finds nothing to overwrite.
        let mut bases = all.clone().step_by(8).chain(all);
        bases.find(|&base| used.insert(base)).map(|base| Home(self, Extent { base, len }))
    }
}

impl Drop for Home {
    fn drop(&mut self) {
        self.0.0.lock().remove(&self.1.base);
    }
}

impl Seat {
    pub fn take_note(&mut self, id: ThreadId, note: Note, world: &'static World, fx: &mut Effects) {
        let is_inline = self.thread().is_some_and(|thread| thread.io.is_inline());
        match note {
            Note::Start { parent, most_bytes } => {
                let io =
                    ThreadIo::new_inline(id, world.program.job.spec.ranks, parent, most_bytes, fx);
                match give_birth(io, world) {
                    Some((thread, home)) => {
                        (self.occupant, self.home) = (Occupant::Thread(thread.into()), Some(home))
                    }
                    None => fx.notes.push((parent, Note::Failed { child: id, charge_bytes: 0 })),
                }
            }
            Note::Cancel | Note::Mail { .. } if !is_inline => {}
            Note::Cancel => drop(self.vacate(world)),
            note => {
                let Some(thread) = self.thread() else { return };
                let ran = if let Note::Finished { cpu_time, .. } = note {
                    cpu_time
                } else {
                    Default::default()
                };
                thread.io.note(note, fx);
                // The planner can move that work only by moving the parent.
                world.page.note_run(id, &mut self.stopwatch, ran);
            }
        }
    }
}

fn give_birth(io: ThreadIo, world: &'static World) -> Option<(Thread, Home)> {
    let program = Some(&world.program).filter(|program| program.has_room_for_a_thread())?;
    if program.job.spec.has_fixed_programs() {
        return None;
    }
    let home = world.homes.take(program.job.home_bytes.max(LEAST_HOME_BYTES))?;
    Some((Thread::birth(program, Backing::new(None), vec![home.1], io).ok()?, home))
}
