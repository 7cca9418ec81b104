//! `prctl`: the names of OS threads, and the signal that a process asks for at its parent's end.

use super::fail;
use super::signals::{Info, SIGNAL_COUNT};
use crate::thread::{Outcome, Thread};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use tidewater_model::Behaviour;

/// As on Linux.
pub(super) const MOST_NAME_BYTES: usize = 15;
/// Libraries try these and do without, since a kernel may lack them too.
const OPTIONAL: [i32; 6] = [
    libc::PR_SET_VMA,
    libc::PR_CAPBSET_READ,
    libc::PR_CAP_AMBIENT,
    libc::PR_SET_PTRACER,
    libc::PR_GET_THP_DISABLE,
    libc::PR_SET_THP_DISABLE,
];

#[derive(Default, Serialize, Deserialize)]
pub(super) struct Options {
    /// By fibre, those that have been set.
    pub names: BTreeMap<u32, Vec<u8>>,
    /// By process.
    death_signals: BTreeMap<u32, i32>,
}

impl Thread {
    pub(super) fn prctl(&mut self, request: i32, value: u64) -> Outcome {
        let (process, fibre) = (self.task().process, self.state.process.fibres.running.number);
        match request {
            libc::PR_SET_TSC if value as i32 == libc::PR_TSC_ENABLE => {
                self.counter = super::Counter::Native
            }
            libc::PR_SET_NAME if !self.behaves_as(Behaviour::V3) => {}
            _ if !self.behaves_as(Behaviour::V3) || OPTIONAL.contains(&request) => {
                return fail(libc::EINVAL);
            }
            libc::PR_SET_NAME => {
                let mut name = Vec::new();
                while name.len() < MOST_NAME_BYTES
                    && let &[byte @ (1..)] = self.space.bytes(value + name.len() as u64, 1)?
                {
                    name.push(byte);
                }
                self.name_fibre(fibre, name);
            }
            libc::PR_GET_NAME => {
                let mut name = self.name_of(&self.system.processes.running, fibre).to_vec();
                name.resize(MOST_NAME_BYTES + 1, 0);
                self.space.put(value, &name)?;
            }
            libc::PR_SET_PDEATHSIG if value > SIGNAL_COUNT as u64 => return fail(libc::EINVAL),
            libc::PR_SET_PDEATHSIG => {
                self.system.additions.options.death_signals.insert(process, value as i32);
            }
            libc::PR_GET_PDEATHSIG => {
                let signal = self.system.additions.options.death_signals.get(&process);
                self.space.put(value, &signal.unwrap_or(&0).to_le_bytes())?;
            }
            // Nothing dumps a core, and a timer is never made late on purpose.
            libc::PR_SET_DUMPABLE | libc::PR_SET_TIMERSLACK => {}
            _ => return self.unsupported(&format!("`prctl` request {request}"), libc::EINVAL),
        }
        Ok(0)
    }

    /// The running fibre is starting this one.
    pub(super) fn pass_name_on(&mut self, fibre: u32) {
        let own = self.state.process.fibres.running.number;
        if let Some(name) = self.system.additions.options.names.get(&own) {
            self.name_fibre(fibre, name.clone());
        }
    }

    fn name_fibre(&mut self, fibre: u32, name: Vec<u8>) {
        let names = &mut self.system.additions.options.names;
        let living =
            self.state.process.fibres.all().filter_map(|it| names.remove_entry(&it.number));
        *names = living.chain([(fibre, name)]).collect();
    }

    /// The process is ending, and its children are still its own.
    pub(super) fn send_death_signals(&mut self, parent: u32) {
        let signals = &mut self.system.additions.options.death_signals;
        signals.remove(&parent);
        let children = self.system.processes.all().filter(|it| it.parent == Some(parent));
        let meant = children.filter_map(|it| Some((it.number, *signals.get(&it.number)?)));
        for (child, signal) in Vec::from_iter(meant.filter(|(_, signal)| *signal != 0)) {
            let fields = [self.id_and_user(parent), 0];
            self.send_signal(child, None, Info { signal, code: libc::SI_USER, fields });
        }
    }
}
