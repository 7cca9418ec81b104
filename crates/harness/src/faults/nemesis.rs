//! Draws faults and deals them, several at a time, in rounds.
//!
//! Invariant: it stays within the fault model. In one round at most one node, one controller and one
//! etcd member lose data, as if one machine had held all three, and the next round waits until all
//! is [repaired](super::calm). A process suffers one fault at a time.

use super::history::Event;
use super::kinds::{Kind, THEMES, Theme};
use super::site::{Cut, TIERS, processes, tier};
use super::{Campaign, calm};
use anyhow::Result;
use rand::{Rng, rngs::SmallRng, seq::IndexedRandom, seq::SliceRandom};
use rustix::process::{Pid, kill_process};
use std::{collections::BTreeMap, fs, thread, time::Duration};
use tidewater_local::Signal;
use tidewater_sabotage::Step;

const ROUND_S: f64 = 20.0;
const MOST_AT_ONCE: usize = 3;
/// A trap that nothing has walked into by then is taken away, and not counted.
const TRAP_PATIENCE_S: f64 = 4.0;
const TICK: Duration = Duration::from_millis(20);
const CLOCK_JUMPS_S: [i64; 6] = [-15 * 86_400, -3_600, -1, 1, 3_600, 15 * 86_400];

struct Wound {
    victims: Vec<String>,
    from_s: f64,
    until_s: f64,
    cure: Cure,
    /// It keeps its victim from renewing a lease, and from being sent pages.
    silences: bool,
    is_aside: bool,
}

enum Cure {
    Restart,
    Resume,
    Continue(u32),
    Mend(Vec<Cut>),
    MakeRoom,
    SetClock,
}

pub struct Nemesis<'a> {
    campaign: &'a Campaign<'a>,
    rng: SmallRng,
    rounds: usize,
    wounds: Vec<Wound>,
    /// For each tier that has lost no data in this round, the process that may.
    doomed: BTreeMap<&'static str, String>,
    damaged: Vec<calm::Damage>,
    /// Steps come in a shuffled row, so that each gets its turn.
    steps: Vec<Step>,
    /// The trap that is set, and when it will be taken away.
    trap: Option<(String, f64)>,
}

impl<'a> Nemesis<'a> {
    pub fn new(campaign: &'a Campaign<'a>, rng: SmallRng) -> Self {
        let (rounds, wounds, doomed, damaged, steps, trap) = Default::default();
        Self { campaign, rng, rounds, wounds, doomed, damaged, steps, trap }
    }

    /// Strikes for a while, heals everything, and says whose data was lost.
    pub fn round(&mut self, not_past_s: f64) -> Result<Vec<calm::Damage>> {
        for kind in TIERS {
            let name = tier(kind).choose(&mut self.rng).expect("no tier is empty").clone();
            self.campaign.site.back_up(&name)?;
            self.doomed.insert(kind, name);
        }
        let theme = &THEMES[self.rounds % THEMES.len()];
        self.rounds += 1;
        let (until_s, mut next_s) = (not_past_s.min(self.now_s() + ROUND_S), 0.0);
        let mut next_aside_s = 0.0;
        while self.now_s() < until_s {
            crate::interrupt::check()?;
            self.tend(self.now_s())?;
            let open = self.wounds.iter().filter(|wound| !wound.is_aside).count();
            if self.now_s() >= next_s && open < MOST_AT_ONCE && self.strike(theme)? {
                next_s = self.now_s() + self.rng.random_range(0.0..theme.longest_gap_s);
            }
            if let Some(aside) = theme.aside
                && self.now_s() >= next_aside_s
                && self.wounds.iter().all(|wound| !wound.is_aside)
                && self.strike(aside)?
            {
                let at_head = |wound: &&mut Wound| !wound.victims[0].starts_with("node");
                self.wounds
                    .last_mut()
                    .filter(at_head)
                    .into_iter()
                    .for_each(|it| it.is_aside = true);
                next_aside_s = self.now_s() + self.rng.random_range(0.0..aside.longest_gap_s);
            }
            thread::sleep(TICK);
        }
        while !self.wounds.is_empty() || self.trap.is_some() {
            self.tend(self.now_s())?;
            thread::sleep(TICK);
        }
        Ok(std::mem::take(&mut self.damaged))
    }

    /// Returns whether the fault that it drew could be dealt.
    fn strike(&mut self, theme: &Theme) -> Result<bool> {
        if self.trap.is_none() && self.rng.random_bool(theme.trap_odds) {
            return self.set_trap().map(|()| true);
        }
        let site = self.campaign.site;
        let (kind, _) = *theme.kinds.choose_weighted(&mut self.rng, |(_, odds)| *odds)?;
        let tier_name = *theme.tiers.choose(&mut self.rng).expect("some");
        let mut well = tier(tier_name);
        well.retain(|name| self.wounds.iter().all(|wound| !wound.victims.contains(name)));
        well.shuffle(&mut self.rng);
        let mut victims = Vec::from_iter(well.first().cloned());
        let Some(victim) = well.first() else { return Ok(false) };
        let cure = match kind {
            Kind::Kill => Cure::Restart,
            Kind::KillTwo | Kind::KillAll => {
                victims = well.iter().take(2).cloned().collect();
                if kind == Kind::KillAll {
                    self.tend(f64::MAX)?;
                    victims = processes();
                }
                Cure::Restart
            }
            Kind::Pause => site.cluster.pause(victim).map(|()| Cure::Resume)?,
            Kind::PauseWithoutChildren => {
                site.cluster.signal(victim, Signal::STOP).map(|()| Cure::Resume)?
            }
            Kind::KillChild | Kind::PauseChild => {
                let Some(&pid) = site.cluster.workers(victim).choose(&mut self.rng) else {
                    return Ok(false);
                };
                signal(pid, if kind == Kind::KillChild { Signal::KILL } else { Signal::STOP });
                if kind == Kind::KillChild {
                    self.note(format!("{kind:?} {tier_name}"), &victims);
                    return Ok(true);
                }
                Cure::Continue(pid)
            }
            Kind::Isolate | Kind::Split | Kind::Mute | Kind::Deafen | Kind::NoCalls => {
                if !site.is_enclosed {
                    return Ok(false);
                }
                Cure::Mend(self.draw_cuts(kind, victim))
            }
            Kind::FullDisk if site.can_fill(victim) => {
                site.set_full(victim, true).map(|()| Cure::MakeRoom)?
            }
            // etcd reads the clock without the C library, so its own cannot be made to jump.
            Kind::ClockJump if tier_name != "etcd" => {
                let seconds = *CLOCK_JUMPS_S.choose(&mut self.rng).expect("some");
                site.set_clock_ahead(victim, seconds).map(|()| Cure::SetClock)?
            }
            Kind::EmptyDisk | Kind::OldDisk | Kind::CorruptDisk
                if self.doomed.get(tier_name).is_some_and(|name| well.contains(name)) =>
            {
                victims = Vec::from_iter(self.doomed.remove(tier_name));
                self.damage(kind, &victims[0]).map(|()| Cure::Restart)?
            }
            _ => return Ok(false),
        };
        if matches!(cure, Cure::Restart) {
            victims.iter().try_for_each(|name| site.cluster.signal(name, Signal::KILL))?;
            victims.iter().try_for_each(|name| site.cluster.kill(name))?;
        }
        let name =
            if kind == Kind::KillAll { "KillAll".into() } else { format!("{kind:?} {tier_name}") };
        let silences =
            matches!(kind, Kind::Pause | Kind::PauseWithoutChildren | Kind::Isolate | Kind::Mute);
        self.open_wound(name, victims, cure, silences).map(|()| true)
    }

    fn draw_cuts(&mut self, kind: Kind, victim: &String) -> Vec<Cut> {
        let mut others = processes();
        let from_some = matches!(kind, Kind::Split | Kind::Deafen | Kind::NoCalls);
        // A whole tier, or a random half of everyone.
        let whole_tier = TIERS.get(self.rng.random_range(0..5));
        others.retain(|other| {
            let chosen = whole_tier.map_or_else(|| self.rng.random(), |it| other.starts_with(it));
            other != victim && (chosen || !from_some)
        });
        let cut = |from: &String, to: &String| Cut {
            from: from.clone(),
            to: to.clone(),
            calls_only: kind == Kind::NoCalls,
        };
        let (outward, inward) = match kind {
            Kind::Mute => (true, false),
            Kind::Deafen => (false, true),
            Kind::NoCalls => *[(true, false), (false, true)].choose(&mut self.rng).expect("two"),
            _ => (true, true),
        };
        let outward = others.iter().filter(|_| outward).map(|other| cut(victim, other));
        outward.chain(others.iter().filter(|_| inward).map(|other| cut(other, victim))).collect()
    }

    fn damage(&mut self, kind: Kind, victim: &str) -> Result<()> {
        let site = self.campaign.site;
        site.cluster.kill(victim)?;
        self.damaged.push(calm::Damage::new(site, victim, kind == Kind::CorruptDisk));
        match kind {
            Kind::EmptyDisk => site.wipe(victim),
            Kind::OldDisk => site.roll_back(victim),
            _ => site.corrupt(victim, &mut self.rng),
        }
    }

    fn set_trap(&mut self) -> Result<()> {
        if self.steps.is_empty() {
            self.steps = Step::ALL.to_vec();
            self.steps.shuffle(&mut self.rng);
        }
        let step = self.steps.pop().expect("it was just filled").name();
        let order = format!("{} {step}", if self.rng.random_bool(0.7) { "crash" } else { "pause" });
        fs::write(self.campaign.site.trap(), &order)?;
        self.trap = Some((order, self.now_s() + TRAP_PATIENCE_S));
        Ok(())
    }

    /// Heals the wounds that are due by `due_s`, and sees to processes that have ended or stopped.
    fn tend(&mut self, due_s: f64) -> Result<()> {
        let (site, recorder) = (self.campaign.site, &self.campaign.audit.recorder);
        if self.trap.as_ref().is_some_and(|(_, until_s)| *until_s <= due_s)
            && fs::remove_file(site.trap()).is_ok()
        {
            self.trap = None;
        }
        if self.trap.is_some() && !site.trap().exists() {
            self.collect_prey()?;
        }
        if self.trap.is_none() {
            calm::revive(self.campaign.audit)?;
        }
        for wound in Vec::from_iter(self.wounds.extract_if(.., |wound| wound.until_s <= due_s)) {
            let victim = &wound.victims[0];
            if matches!(wound.cure, Cure::Resume) && victim.starts_with("node") {
                // Workers that wake before their node have only their own clocks to stop them.
                site.cluster.workers(victim).into_iter().for_each(|pid| signal(pid, Signal::CONT));
                thread::sleep(3 * TICK);
            }
            if wound.silences && victim.starts_with("node") {
                recorder.note(Event::Silenced { node: victim.clone(), from_s: wound.from_s });
            }
            match wound.cure {
                Cure::Restart => {
                    wound.victims.iter().try_for_each(|it| site.cluster.restart(it))?
                }
                Cure::Resume => site.cluster.resume(victim)?,
                Cure::Continue(pid) => signal(pid, Signal::CONT),
                Cure::Mend(_) => self.apply_cuts()?,
                Cure::MakeRoom => site.set_full(victim, false)?,
                Cure::SetClock => site.set_clock_ahead(victim, 0)?,
            }
            recorder.note(Event::Healed { victims: wound.victims });
        }
        Ok(())
    }

    /// Some process has sprung the trap. If another fault has killed it since, that is all.
    fn collect_prey(&mut self) -> Result<()> {
        let site = self.campaign.site;
        let (order, _) = self.trap.take().expect("one was set");
        let sprang = |name: &String| {
            let claim =
                site.cluster.pid(name).map(|pid| site.trap().with_extension(pid.to_string()));
            claim.is_some_and(|claim| fs::remove_file(claim).is_ok())
        };
        let Some(prey) = processes().into_iter().find(sprang) else { return Ok(()) };
        // It may be in the middle of another fault, which ends first.
        let overtaken = self.wounds.iter_mut().filter(|wound| wound.victims.contains(&prey));
        overtaken.for_each(|wound| wound.until_s = 0.0);
        // It has yet to get from its claim to its signal.
        thread::sleep(TICK);
        let cure = match order.starts_with("crash") {
            true => site.cluster.kill(&prey).map(|()| Cure::Restart)?,
            false => Cure::Resume,
        };
        self.open_wound(order, vec![prey], cure, false)
    }

    fn open_wound(
        &mut self,
        fault: String,
        victims: Vec<String>,
        cure: Cure,
        silences: bool,
    ) -> Result<()> {
        self.note(fault, &victims);
        // Shorter than a lease, about as long, or long enough for the threads to be taken away.
        let leases =
            [0.0..0.3, 0.0..1.0, 0.8..1.3, 1.3..2.2].choose(&mut self.rng).expect("some").clone();
        let lasts_s = self.rng.random_range(leases) * super::LEASE_S;
        let cuts = matches!(cure, Cure::Mend(_));
        self.wounds.push(Wound {
            victims,
            from_s: 0.0,
            until_s: self.now_s() + lasts_s,
            cure,
            silences,
            is_aside: false,
        });
        if cuts {
            self.apply_cuts()?;
        }
        self.wounds.last_mut().expect("it was just pushed").from_s =
            self.campaign.audit.recorder.now_s();
        Ok(())
    }

    fn apply_cuts(&self) -> Result<()> {
        self.campaign.site.cut(self.wounds.iter().flat_map(|wound| match &wound.cure {
            Cure::Mend(cuts) => &cuts[..],
            _ => &[],
        }))
    }

    fn note(&self, fault: String, victims: &[String]) {
        self.campaign.audit.recorder.note(Event::Struck { fault, victims: victims.to_vec() });
    }

    fn now_s(&self) -> f64 {
        self.campaign.audit.recorder.now_s()
    }
}

fn signal(pid: u32, signal: Signal) {
    // It may have just ended.
    let _ = Pid::from_raw(pid as i32).map(|pid| kill_process(pid, signal));
}
