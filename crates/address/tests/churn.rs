//! A migrant always lands: no history of births and deaths makes a request fail.

use rand::{Rng, SeedableRng, rngs::StdRng};
use std::collections::BTreeMap;
use tidewater_address::{Addresses, Demand, MAX_EXTENT_BYTES, NotFree, SPACE_BYTES};
use tidewater_model::{EXTENT_SPACE, Extent, MIN_EXTENT_BYTES};

const GIB: u64 = 1 << 30;
const TIB: u64 = 1 << 40;

/// The allocator, with a record of its own to catch any overlap.
#[derive(Default)]
struct Checked {
    addresses: Addresses,
    ends: BTreeMap<u64, u64>,
    handed_out: u64,
    height: u64,
}

impl Checked {
    fn reserve(&mut self, len: u64) -> Extent {
        let extent = self.addresses.reserve(len).expect("a request failed");
        let range = extent.range();
        assert!(EXTENT_SPACE.start <= range.start && range.end <= EXTENT_SPACE.end);
        let below = self.ends.range(..range.end).next_back();
        assert!(below.is_none_or(|(_, &end)| end <= range.start), "{extent:?} overlaps");
        self.ends.insert(range.start, range.end);
        self.handed_out += len;
        self.height = self.height.max(range.end - EXTENT_SPACE.start);
        extent
    }

    fn release(&mut self, extent: Extent) {
        self.ends.remove(&extent.base);
        self.addresses.release(extent);
    }
}

fn rebuilt(extents: &[Extent]) -> Addresses {
    let mut addresses = Addresses::default();
    extents.iter().for_each(|&extent| addresses.claim(extent).unwrap());
    addresses
}

#[test]
fn two_hundred_thousand_live_ranges_churn_through_many_address_spaces() {
    let mut random = StdRng::seed_from_u64(1);
    let (mut space, mut live, mut most_held) = (Checked::default(), Vec::new(), 0);
    while space.handed_out < 8 * 128 * TIB {
        // Every doubling from 64 KiB to 2 GiB is as likely as any other.
        let bytes = 2f64.powf(random.random_range(16.0..31.0)) as u64;
        live.push(space.reserve(Extent::class_for(bytes).unwrap()));
        most_held = most_held.max(space.addresses.reserved_bytes());
        if live.len() > 200_000 {
            space.release(live.swap_remove(random.random_range(0..live.len())));
        }
    }
    let tib = |bytes| bytes as f64 / TIB as f64;
    println!("held at most {:.2} TiB, reached {:.2} TiB", tib(most_held), tib(space.height));
    assert_eq!(rebuilt(&live), space.addresses);
    live.into_iter().for_each(|extent| space.release(extent));
    assert_eq!(space.addresses, Addresses::default());
}

#[test]
fn an_adversary_that_pins_every_slot_stays_within_the_bound() {
    let demand = Demand { threads: 0, home_bytes: 0, grown_bytes: TIB, largest_bytes: 4 * GIB };
    let (mut space, mut live) = (Checked::default(), Vec::<Extent>::new());
    let mut class = MIN_EXTENT_BYTES;
    while class <= demand.largest_bytes {
        // Keep one extent in each slot of this class, and spend all the rest on the class.
        live.sort();
        live.dedup_by(|later, kept| {
            let spare = later.base / class == kept.base / class;
            if spare {
                space.release(*later);
            }
            spare
        });
        while space.addresses.reserved_bytes() + class <= demand.grown_bytes {
            live.push(space.reserve(class));
        }
        class *= 2;
    }
    println!("holding 1 TiB, the adversary reached {} GiB", space.height / GIB);
    assert!(space.height > 3 * demand.grown_bytes, "the adversary is too weak to test the bound");
    assert!(space.height <= demand.worst_case_bytes());
}

#[test]
fn the_largest_quota_planned_for_runs_out_before_addresses_can() {
    // One job has all 200,000 threads of 8 MB. Every byte lies outside the homes, and takes four
    // bytes of addresses: two for rounding up to a class, and two for holes inside an extent.
    let grown_bytes = 4 * 200_000 * 8_000_000;
    let demand = Demand {
        threads: 200_000,
        home_bytes: MIN_EXTENT_BYTES,
        grown_bytes,
        largest_bytes: 8 * GIB,
    };
    println!("worst case: {} GiB of {}", demand.worst_case_bytes() / GIB, SPACE_BYTES / GIB);
    assert!(demand.always_fits());
    assert!(!Demand { threads: 2_000_000, ..demand }.always_fits());
}

#[test]
fn a_full_space_and_malformed_requests_are_refused() {
    let mut addresses = Addresses::default();
    for len in [0, 4096, 3 * MIN_EXTENT_BYTES, 2 * MAX_EXTENT_BYTES] {
        assert_eq!(addresses.reserve(len), None);
    }
    let all: Vec<_> = std::iter::from_fn(|| addresses.reserve(MAX_EXTENT_BYTES)).collect();
    assert_eq!(addresses.reserved_bytes(), SPACE_BYTES);
    assert_eq!(addresses.reserve(MIN_EXTENT_BYTES), None);

    let inside = Extent { base: all[0].base + GIB, len: GIB };
    assert_eq!(addresses.claim(inside), Err(NotFree(inside)));
    addresses.release(all[0]);
    let crooked = Extent { len: 2 * GIB, ..inside };
    assert_eq!(addresses.claim(crooked), Err(NotFree(crooked)));
    assert_eq!(addresses.claim(inside), Ok(()));
}

#[test]
fn no_two_ranks_homes_are_neighbours() {
    for (ranks, least_gap_bytes) in [(2, 256 << 30), (256, 8 << 30), (30_000, 64 << 20)] {
        let (mut addresses, len) =
            (Addresses::default(), tidewater_address::home_class(64 << 20, ranks));
        let home = |rank| addresses.reserve_apart(len, 7, rank).unwrap();
        let mut homes = Vec::from_iter((0..ranks).map(home));
        assert_eq!(addresses, rebuilt(&homes));
        homes.sort();
        assert!(homes.windows(2).all(|it| it[0].range().end + least_gap_bytes <= it[1].base));
    }
}
