//! Divides CPU time into user time and system time, as Linux does: by where the timer's ticks fall.
//!
//! Invariant: neither part ever goes back. Ticks differ between runs, so they reach the thread only through the log.

use crate::thread::{Outcome, Thread, ready};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::time::Duration;
use tidewater_model::Behaviour;
use tidewater_protocol::thread_io::Effects;

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SystemTime {
    accounts: BTreeMap<Whose, Account>,
    /// By process, that of the children that it has waited for.
    children_ns: BTreeMap<u32, u64>,
    /// What the call in hand has logged, so that it logs nothing twice if it is tried again.
    pub logged: [Option<u64>; 2],
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(super) enum Whose {
    Process(u32),
    Fibre(u32),
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct Account {
    sampled_ns: u64,
    shown: CpuTime,
}

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct CpuTime {
    pub user_ns: u64,
    pub system_ns: u64,
}

impl CpuTime {
    pub fn new(total_ns: u64, system_ns: u64) -> Self {
        Self { user_ns: total_ns.saturating_sub(system_ns), system_ns: system_ns.min(total_ns) }
    }
}

impl Account {
    fn system_part_ns(self, total_ns: u64) -> u64 {
        self.sampled_ns.min(total_ns.saturating_sub(self.shown.user_ns)).max(self.shown.system_ns)
    }
}

impl Thread {
    /// The runner's timer has fired since the thread last began to run.
    pub fn note_tick(&mut self, period: Duration) {
        if !self.has_made_call || !self.behaves_as(Behaviour::V4) {
            return;
        }
        let (processes, fibres) = (&self.system.processes, &self.state.process.fibres);
        let accounts = &mut self.system.v4.system_time.accounts;
        let own = Whose::Fibre(fibres.running.number);
        if !accounts.contains_key(&own) {
            accounts.retain(|whose, _| match *whose {
                Whose::Process(number) => processes.get(number).is_some(),
                Whose::Fibre(number) => fibres.all().any(|it| it.number == number),
            });
        }
        for whose in [own, Whose::Process(processes.running.number)] {
            accounts.entry(whose).or_default().sampled_ns += period.as_nanos() as u64;
        }
    }

    /// `read_total` must log a time that is at least `total_ns`.
    pub(super) fn divide_cpu_time(
        &mut self,
        whose: Whose,
        total_ns: u64,
        fx: &mut Effects,
        read_total: impl FnOnce(&mut Self, &mut Effects) -> Outcome,
    ) -> Outcome<CpuTime> {
        if !self.behaves_as(Behaviour::V4) {
            return Ok(CpuTime::new(read_total(self, fx)?, 0));
        }
        let account = self.system.v4.system_time.accounts.get(&whose).copied().unwrap_or_default();
        let system_ns = self.log_system_time(account.system_part_ns(total_ns), fx)?;
        let total_ns =
            self.system.v4.system_time.logged[1].map_or_else(|| read_total(self, fx), Ok)?;
        let (all, shown) = (&mut self.system.v4.system_time, CpuTime::new(total_ns, system_ns));
        all.logged[1] = Some(total_ns);
        all.accounts
            .insert(whose, Account { sampled_ns: account.sampled_ns.max(system_ns), shown });
        Ok(shown)
    }

    /// Brings [`Self::shown_cpu_time`] up to date, for any process or fibre.
    pub(super) fn log_cpu_time(&mut self, whose: Whose, fx: &mut Effects) -> Outcome<()> {
        let Some(&mut total_ns) = self.total_ns_of(whose) else { return Ok(()) };
        let read_total = |this: &mut Self, fx: &mut Effects| {
            let logged_ns = ready(this.io.try_observe(total_ns, fx))?;
            this.total_ns_of(whose).into_iter().for_each(|it| *it = logged_ns);
            Ok(logged_ns)
        };
        self.divide_cpu_time(whose, total_ns, fx, read_total).map(drop)
    }

    /// What was last logged.
    pub(super) fn shown_cpu_time(&self, whose: Whose) -> CpuTime {
        self.system.v4.system_time.accounts.get(&whose).map(|it| it.shown).unwrap_or_default()
    }

    fn total_ns_of(&mut self, whose: Whose) -> Option<&mut u64> {
        let (processes, process) = (&mut self.system.processes, &mut self.state.process);
        match whose {
            Whose::Process(number) if number == processes.running.number => {
                Some(&mut process.clocks.cpu_ns)
            }
            Whose::Process(number) => Some(&mut processes.others.get_mut(&number)?.context.cpu_ns),
            Whose::Fibre(number) => {
                Some(&mut process.fibres.all_mut().find(|it| it.number == number)?.cpu_ns)
            }
        }
    }

    /// That of a child with its own children. Must come before the call logs anything else.
    pub(super) fn system_ns_of_child(&mut self, child: u32, fx: &mut Effects) -> Outcome {
        if !self.behaves_as(Behaviour::V4) {
            return Ok(0);
        }
        let all = &self.system.v4.system_time;
        let total_ns = self.system.processes.get(child).map_or(0, |it| it.context.cpu_ns);
        let account = all.accounts.get(&Whose::Process(child));
        let own_ns = account.map_or(0, |it| it.system_part_ns(total_ns));
        self.log_system_time(own_ns + all.children_ns.get(&child).unwrap_or(&0), fx)
    }

    /// The running process has waited for the child, which is gone.
    pub(super) fn inherit_system_time(&mut self, child: u32, system_ns: u64) {
        let (processes, all) = (&self.system.processes, &mut self.system.v4.system_time);
        all.accounts.remove(&Whose::Process(child));
        all.children_ns.retain(|number, _| processes.get(*number).is_some());
        if system_ns > 0 {
            *all.children_ns.entry(processes.running.number).or_default() += system_ns;
        }
    }

    /// `total_ns` is what the running process's children have had.
    pub(super) fn divide_childrens_time(&self, total_ns: u64) -> CpuTime {
        self.divide_time_of_children(self.system.processes.running.number, total_ns)
    }

    pub(super) fn divide_time_of_children(&self, parent: u32, total_ns: u64) -> CpuTime {
        let system_ns = self.system.v4.system_time.children_ns.get(&parent);
        CpuTime::new(total_ns, *system_ns.unwrap_or(&0))
    }

    fn log_system_time(&mut self, ns: u64, fx: &mut Effects) -> Outcome {
        let logged = &mut self.system.v4.system_time.logged[0];
        let ns = logged.map_or_else(|| ready(self.io.try_observe(ns, fx)), Ok)?;
        Ok(*logged.insert(ns))
    }
}
