//! Packs a tenant whose entitlement has fallen onto the fewest machines that hold it.
//!
//! A tenant is *loose* if it wants more than its share and is on at least two machines more than
//! that share and its memory need. It keeps the machines where others need least, then those that
//! its retreat order names first, and every thread elsewhere is ordered off in one wave.

use super::balance::{balance, parts};
use super::books::Books;
use super::orders::{Orders, Purpose};
use super::patience::{Sighting, Verdict};
use super::retreat::{Holding, is_warm};
use super::room::{Berth, tolerance};
use super::routes::{Convoy, WARM_COST};
use super::survey::{Cell, MOST_THREADS_OF_A_JOB, Survey};
use crate::{Claim, MaxMin};
use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

/// After a jump, a tenant keeps to one spare machine if that gives it this part of its share.
const BEARABLE: f64 = 0.92;

/// Its entitlement may yet turn out to be only this part of what it seems.
const SURE: f64 = 0.9;

/// Even sleepers are busy while they start, which on a slow node takes long. This is more than that.
const MORE_THAN_A_START: Duration = Duration::from_millis(100);

/// On hundreds of machines, the doubt about a share is a few of them. Sooner than shrink twice, a tenant
/// goes without this part of its share, but no more than this part of what it leaves to the owner.
const DOUBT_OF_SHARE: f64 = 0.005;
const DOUBT_OF_LEFT: f64 = 0.03;

struct Loose {
    tenant: usize,
    /// The CPUs to keep room for.
    share: f64,
    /// The one to keep longest first.
    machines: Vec<Holding>,
    /// How many would hold it if it had them to itself.
    fewest: usize,
}

/// The CPUs that tenants need on each site.
struct Needs {
    firm: Vec<f64>,
    /// What loose tenants that have yet to choose would like to keep.
    hoped: Vec<f64>,
}

/// A loose tenant's choice.
struct Packing {
    kept: BTreeMap<usize, Berth>,
    machines_before: usize,
    machines_after: usize,
    move_time: Duration,
}

pub fn review(now: Duration, survey: &mut Survey, books: &mut Books, orders: &mut Orders) {
    let after_jump = survey.after_jump;
    // A new job is presumed busy. Nobody is moved for it until its nodes have seen that it is.
    let confirmed = survey.tenants.iter().all(|tenant| {
        let is_starting = !tenant.established && books.tenants[&tenant.id].used < MORE_THAN_A_START;
        let unseen = tenant.entitled - if is_starting { 0.0 } else { tenant.reported_demand };
        unseen <= (1.5 * survey.machine_cpus).max(tenant.entitled / 2.0)
    });
    let is_handover = books.anyone_is_yielding();
    let mut packings = pack_all(now, survey, books, after_jump);
    let unsettled = orders.unsettled_tenants();
    for at in 0..survey.tenants.len() {
        let (id, cpus) = (survey.tenants[at].id, survey.tenants[at].steady);
        let packing = packings.remove(&at);
        let spare = Loose::find(survey, books, at).map_or(0, |it| it.machines.len() - it.fewest);
        let loose = packing.as_ref().map_or(spare > 0, |it| it.machines_after < it.machines_before);
        let Some(book) = books.tenants.get_mut(&id) else { continue };
        let seen = Sighting {
            cpus,
            node_cpus: survey.cells_of(at).map(|cell| survey.sites[cell.site].cpus).sum(),
            machine_cpus: survey.machine_cpus,
            // One that naps would be packed at each waking, and spread again at its neighbours' next.
            woke: book.account.has_jumped(now) && !survey.tenants[at].naps,
            in_the_way: is_handover
                && spare > 1
                && !survey.tenants[at].volatile
                && survey.is_large(cpus),
            loose: loose && !book.roaming.is_on(now),
            move_time: packing.as_ref().map_or(Duration::ZERO, |p| p.move_time),
            after_jump,
        };
        match (book.patience.observe(now, seen), packing) {
            (Verdict::CallOff, _) => {
                orders.cancel(now, |open| open.tenant == id && open.purpose == Purpose::Shrink);
                book.pressure.note_unevenness();
            }
            (Verdict::Shrink, Some(packing))
                if confirmed
                    && (!unsettled.contains(&id) || supersedes(survey, orders, at, &packing)) =>
            {
                book.patience.note_attempt(now);
                if is_warm(survey, at) {
                    book.retreat.freeze(now, survey);
                }
                issue(now, survey, books, orders, at, packing);
            }
            _ => {}
        }
    }
}

/// Whether the tenant's orders under way have been overtaken: it was growing, or must shrink more.
fn supersedes(survey: &Survey, orders: &Orders, tenant: usize, packing: &Packing) -> bool {
    let id = survey.tenants[tenant].id;
    let staying = survey.cells_of(tenant).filter(|cell| !cell.leaving);
    let staying: BTreeSet<u32> = staying.map(|cell| survey.sites[cell.site].machine).collect();
    let under_way = orders
        .all()
        .any(|open| open.tenant == id && open.purpose != Purpose::Drain && !open.is_done());
    under_way && staying.len() > packing.machines_after + 1 + packing.machines_after / 20
}

fn issue(
    now: Duration,
    survey: &mut Survey,
    books: &Books,
    orders: &mut Orders,
    tenant: usize,
    packing: Packing,
) {
    let standing = &survey.tenants[tenant];
    let id = standing.id;
    let book = &books.tenants[&id];
    let reason = format!(
        "{} is entitled to {:.1} CPUs now that others want theirs, so it shrinks from {} machines \
         to {} ({})",
        book.name,
        standing.steady,
        packing.machines_before,
        packing.machines_after,
        book.patience.describe_wait(now),
    );
    let replaced = |open: &super::orders::Open| open.tenant == id && open.purpose != Purpose::Drain;
    for open in orders.all().filter(|open| replaced(open) && !open.is_done()) {
        if let Some(to) = survey.site(open.order.to) {
            let site = &mut survey.sites[to];
            site.inbound_bytes = site.inbound_bytes.saturating_sub(open.bytes);
        }
    }
    orders.forget(replaced);

    let must_go = |site: usize| !packing.kept.contains_key(&site) && !survey.sites[site].draining;
    let groups = parts(survey, books, tenant, |site, job| must_go(site) && !job.is_pinned(now));
    for (need, parts) in groups {
        let mut berths = packing.kept.clone();
        berths.retain(|&site, _| survey.sites[site].accepts(need));
        let flows = balance(survey, parts, berths);
        let convoy = Convoy { tenant, purpose: Purpose::Shrink, reason: &reason };
        convoy.dispatch(survey, books, orders, flows);
    }
}

/// Squeezed tenants choose in turn, the one with the least to spare first. The rest will stay put.
fn pack_all(
    now: Duration,
    survey: &Survey,
    books: &Books,
    after_jump: bool,
) -> BTreeMap<usize, Packing> {
    let zeros = vec![0.0; survey.sites.len()];
    let mut needs = Needs { firm: zeros.clone(), hoped: zeros };
    let mut loose = Vec::new();
    for (at, book) in books.tenants.values().enumerate() {
        match Loose::find(survey, books, at).filter(|_| book.patience.is_squeezed()) {
            Some(tenant) => loose.push(tenant),
            None => needs.add_in_place(survey, at, book.account.has_jumped(now)),
        }
    }
    loose.iter().for_each(|tenant| tenant.hope(survey, &mut needs, 1.0));
    loose.sort_by_key(|tenant| 100 * tenant.machines.len() / tenant.fewest);
    let pack = |tenant: Loose| {
        tenant.hope(survey, &mut needs, -1.0);
        let patience = &books.tenants[&survey.tenants[tenant.tenant].id].patience;
        (tenant.tenant, tenant.pack(survey, &mut needs, after_jump || patience.is_sudden()))
    };
    loose.into_iter().map(pack).collect()
}

impl Needs {
    /// A tenant that stays put needs its share where its threads are. Short jobs are left out:
    /// they will be gone before a move is done, and the next ones go where room has been made.
    fn add_in_place(&mut self, survey: &Survey, tenant: usize, has_jumped: bool) {
        let claim = |cell: &Cell| Claim {
            weight: cell.demand.max(1e-9),
            demand: cell.demand.min(survey.sites[cell.site].cpus),
        };
        let staying = survey.cells_of(tenant).filter(|cell| !cell.leaving);
        let steady = survey.tenants[tenant].steady;
        let split = MaxMin::new(steady, staying.clone().map(claim));
        let lasting = has_jumped || steady > survey.machine_cpus;
        for cell in staying.filter(|cell| lasting || cell.established) {
            self.firm[cell.site] += split.share(claim(cell));
        }
    }

    fn left_at(&self, survey: &Survey, site: usize) -> f64 {
        (survey.sites[site].cpus - self.firm[site]).max(0.0)
    }
}

impl Loose {
    fn find(survey: &Survey, books: &Books, tenant: usize) -> Option<Self> {
        let standing = &survey.tenants[tenant];
        if standing.cells.len() < 3 || !standing.contends() || standing.demand <= standing.steady {
            return None;
        }
        let retreat = &books.tenants[&standing.id].retreat;
        let machines = retreat.holdings(survey, tenant, !is_warm(survey, tenant));
        let memory =
            |held: &Holding| sites(survey, held).map(|s| survey.sites[s].memory_bytes).sum::<u64>();
        let bytes: u64 = machines.iter().map(|held| held.bytes).sum();
        // An owner keeps room for the lulls in small tenants' jobs. A borrower has no such claim.
        let is_owner = survey.is_large(standing.steady)
            && !books.tenants[&standing.id].patience.is_yielding()
            && books.anyone_is_yielding();
        let share = if is_owner {
            survey.outlook(tenant, standing.demand)[tenant]
        } else {
            standing.steady
        };
        let cpus = share - tolerance(survey, share) / 2.0;
        let fewest = count_to_hold(cpus, machines.iter().map(|held| held.cpus))
            .max(count_to_hold(bytes as f64, machines.iter().map(|held| memory(held) as f64)));
        (machines.len() > fewest + 1).then_some(Self { tenant, share, machines, fewest })
    }

    fn hope(&self, survey: &Survey, needs: &mut Needs, sign: f64) {
        for site in self.machines[..self.fewest].iter().flat_map(|held| sites(survey, held)) {
            needs.hoped[site] += sign * survey.sites[site].cpus;
        }
    }

    fn pack(mut self, survey: &Survey, needs: &mut Needs, sudden: bool) -> Packing {
        let steady = self.share;
        let left =
            |held: &Holding| sites(survey, held).map(|s| needs.left_at(survey, s)).sum::<f64>();
        // Checkpoints are worth keeping a machine for, even one that must be shared.
        let whole = if is_warm(survey, self.tenant) { 0.5 } else { 0.8 };
        self.machines.sort_by_cached_key(|held| {
            let free = (left(held) / held.cpus.min(steady) / whole).min(1.0);
            let coveted = sites(survey, held).any(|site| needs.hoped[site] > 1e-6);
            (!held.pinned, held.leaving, (10.0 * (1.0 - free)).ceil() as u32, coveted)
        });

        let holding = |cpus: f64| count_to_hold(cpus, self.machines.iter().map(left));
        // Without a jump there is no hurry, and it keeps enough for the lulls in others' bursts.
        let mut keep = holding(survey.tenants[self.tenant].peak);
        if sudden {
            let left_cpus = (self.machines.len() - self.fewest) as f64 * survey.machine_cpus;
            let doubt = (DOUBT_OF_SHARE * steady).min(DOUBT_OF_LEFT * left_cpus);
            keep = holding(steady - tolerance(survey, steady).max(doubt));
            keep = keep.min(holding(BEARABLE * steady).max(self.fewest + 1));
        }
        // A small tenant keeps its spare machine, so that weights can trade one for the other.
        keep = keep.max(2);
        let is_useful = |held: &Holding| left(held) > 0.05 * held.cpus.min(steady);
        keep = keep.min(self.machines.iter().rposition(is_useful).map_or(1, |last| last + 1));
        let pinned = self.machines.iter().filter(|held| held.pinned).count();
        let (kept, mut vacated) =
            self.machines.split_at(keep.max(pinned).max(self.to_hold_memory(survey)));

        let cells =
            |held: &Holding| held.cells.iter().map(|&at| &survey.cells[at]).collect::<Vec<_>>();
        let left_cpus: f64 = kept.iter().map(left).sum();
        let berth = |cell: &Cell, cpus| Berth {
            cpus,
            demand: cell.demand,
            least_demand: 0.0,
            fit: MOST_THREADS_OF_A_JOB.saturating_sub(cell.largest_job_threads),
        };
        let mut berths = BTreeMap::new();
        for cell in kept.iter().flat_map(cells) {
            let cpus = needs.left_at(survey, cell.site);
            needs.firm[cell.site] += cpus * (steady / left_cpus).min(1.0);
            berths.insert(cell.site, berth(cell, cpus.max(0.01 * survey.sites[cell.site].cpus)));
        }
        // One machine that it shares with the owner lets weights trade between the two. Its threads
        // there stay as they are. A large job may be in lockstep, and could not afford them. But
        // threads that take seconds to move would leave the borrower short for long on their way back.
        let standing = &survey.tenants[self.tenant];
        let is_dear = survey.is_dear_to_move(self.tenant);
        let may_share = sudden
            && (standing.has_threads_to_spare() || is_dear)
            && kept.len()
                <= count_to_hold(SURE * steady, self.machines.iter().map(|held| held.cpus));
        let is_in_the_way =
            |cell: &Cell| cell.tenant != self.tenant && cell.has_large_job && cell.demand > 0.5;
        if let [shared, rest @ ..] = vacated
            && may_share
            && (is_dear
                || !sites(survey, shared).flat_map(|site| survey.cells_at(site)).any(is_in_the_way))
        {
            let rate = steady / standing.demand;
            berths.extend(
                cells(shared).into_iter().map(|cell| (cell.site, berth(cell, rate * cell.demand))),
            );
            vacated = rest;
        }
        let leaving: Vec<&Cell> = vacated.iter().flat_map(cells).collect();
        let move_time = move_time(survey, &leaving, &berths);
        let (machines_before, machines_after) =
            (self.machines.len(), self.machines.len() - vacated.len());
        Packing { kept: berths, machines_before, machines_after, move_time }
    }

    /// How many of the machines, in order, have room for all the tenant's threads, and for its memory
    /// and a little more.
    fn to_hold_memory(&self, survey: &Survey) -> usize {
        let room = |held: &Holding| {
            (held.bytes + sites(survey, held).map(|at| survey.sites[at].free_bytes).sum::<u64>())
                as f64
        };
        let bytes = self.machines.iter().map(|held| held.bytes).sum::<u64>() as f64;
        let slack = (0.05 * bytes).min(room(&self.machines[0]) / 2.0);
        let threads: u64 = survey.cells_of(self.tenant).map(|cell| cell.largest_job_threads).sum();
        let places = |held: &Holding| (held.cells.len() as u64 * MOST_THREADS_OF_A_JOB) as f64;
        count_to_hold(bytes + slack, self.machines.iter().map(room))
            .max(count_to_hold(threads as f64, self.machines.iter().map(places)))
    }
}

/// The time that the slowest source, or the destinations together, would take.
fn move_time(survey: &Survey, leaving: &[&Cell], kept: &BTreeMap<usize, Berth>) -> Duration {
    let link = |site: usize| survey.sites[site].link_bytes_per_s;
    let cost = |cell: &Cell| {
        cell.bytes as f64 * (1.0 - (1.0 - WARM_COST) * cell.warm as f64 / cell.threads as f64)
    };
    let bytes: f64 = leaving.iter().map(|cell| cost(cell)).sum();
    let receiving_s = bytes / kept.keys().map(|&site| link(site)).sum::<f64>();
    let sending_s = leaving.iter().map(|cell| cost(cell) / link(cell.site));
    Duration::from_secs_f64(sending_s.fold(receiving_s, f64::max).min(1e6))
}

fn sites<'a>(survey: &'a Survey, held: &'a Holding) -> impl Iterator<Item = usize> + 'a {
    held.cells.iter().map(|&at| survey.cells[at].site)
}

/// How many of the sizes, in order, add up to `wanted`: at least one, and at most all.
fn count_to_hold(wanted: f64, sizes: impl Iterator<Item = f64>) -> usize {
    let (mut count, mut total) = (0, 0.0);
    for size in sizes {
        if count > 0 && total >= wanted * (1.0 - 1e-9) {
            break;
        }
        (count, total) = (count + 1, total + size);
    }
    count
}
