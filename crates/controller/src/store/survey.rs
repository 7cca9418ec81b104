//! Counts the copies of each item on the controllers that are up.
//!
//! A controller answers from what it has checked since it started, and reads no file for the
//! purpose. One that has yet to check a file does not count as holding it, nor as lacking it.

use super::{Item, Request, Store};
use serde::{Deserialize, Serialize};
use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;
use tokio::task::block_in_place;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Replica {
    Whole,
    Unchecked,
    /// It is known to have so many of the first bytes.
    Lacking(u64),
}

/// One controller's answer.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct Inventory {
    caught_up: bool,
    is_hung: bool,
    is_folder_gone: bool,
    /// One for each item, in the order asked.
    replicas: Vec<Replica>,
}

/// From best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Standing {
    Safe,
    AtRisk,
    Lost,
}

pub struct Survey {
    pub controllers: usize,
    /// Why some controller could not stand in for another, whatever it holds.
    pub troubles: Vec<String>,
    /// The items that are not safe, and how many whole copies each has.
    short: BTreeMap<Item, (Standing, usize)>,
    /// How much of the start of each lost item some controller has.
    remains: BTreeMap<Item, u64>,
}

impl Survey {
    /// An item that was confirmed after the survey began is safe: a majority took it since.
    pub fn standing(&self, item: Item) -> Standing {
        let found = match item {
            Item::Blob(_) => self.short.get(&item),
            // A segment may have grown since.
            Item::Output(segment) => {
                let empty = Item::Output(super::Segment { len: 0, ..segment });
                self.short.range(empty..=item).next().map(|(_, found)| found)
            }
        };
        found.map_or(Standing::Safe, |(standing, _)| *standing)
    }

    /// Whether no controller that answered has the item.
    pub fn is_missing(&self, item: Item) -> bool {
        self.short.get(&item).is_some_and(|(_, copies)| *copies == 0)
    }

    /// Each with the length of what is left of it.
    pub fn lost(&self) -> impl Iterator<Item = (Item, u64)> {
        self.remains.iter().map(|(item, bytes)| (*item, *bytes))
    }
}

impl Store {
    pub async fn survey(&self, items: Vec<Item>, patience: Duration) -> Survey {
        let items = &items;
        let asked = self.others().map(|other| async move {
            let reply = self.ask(other, Request::Survey { items: items.clone() }, patience).await;
            (other, reply.ok().and_then(|bytes| postcard::from_bytes(&bytes).ok()))
        });
        let mut answers = futures::future::join_all(asked).await;
        answers.push((&self.address, Some(block_in_place(|| self.inventory(items)))));
        tally(items, &answers)
    }

    pub(super) fn inventory(&self, items: &[Item]) -> Inventory {
        let replicas = items.iter().map(|&item| self.disk.replica(item)).collect();
        Inventory {
            caught_up: self.caught_up.load(Relaxed),
            is_hung: self.is_hung.load(Relaxed),
            is_folder_gone: self.disk.is_folder_gone(),
            replicas,
        }
    }
}

fn tally(items: &[Item], answers: &[(&str, Option<Inventory>)]) -> Survey {
    let controllers = answers.len();
    let troubles = answers.iter().filter_map(|(address, answer)| match answer {
        None => Some(format!("the controller at {address} does not answer")),
        Some(Inventory { is_hung: true, .. }) => {
            Some(format!("the disk of the controller at {address} does not answer"))
        }
        Some(Inventory { is_folder_gone: true, .. }) => Some(format!(
            "the folder of the controller at {address} has been deleted or moved; move it back, or \
             replace that controller as one that has lost its disk"
        )),
        Some(Inventory { caught_up: false, .. }) => Some(format!(
            "the controller at {address} has yet to copy and check all files; if this lasts, \
             read its log"
        )),
        Some(_) => None,
    });
    let mut troubles = Vec::from_iter(troubles);
    if controllers == 2 {
        troubles.push("two controllers can store nothing without each other; run three".into());
    }
    let mut remains = BTreeMap::new();
    let judge = |(index, &item): (usize, &Item)| {
        let replicas = answers.iter().filter_map(|(_, it)| it.as_ref()?.replicas.get(index));
        let whole = replicas.clone().filter(|it| **it == Replica::Whole).count();
        let parts = replicas
            .filter_map(|it| if let Replica::Lacking(bytes) = it { Some(*bytes) } else { None });
        match (whole, parts.clone().count()) {
            (_, lacking) if lacking == controllers => {
                remains.insert(item, parts.max().unwrap_or(0));
                Some((item, (Standing::Lost, 0)))
            }
            (whole, _) if whole <= controllers / 2 => Some((item, (Standing::AtRisk, whole))),
            _ => None,
        }
    };
    let short = items.iter().enumerate().filter_map(judge).collect();
    Survey { controllers, troubles, short, remains }
}

#[test]
fn released_format_on_the_wire() {
    tidewater_schema::Format::default()
        .root::<Inventory>("Inventory")
        .assert_speaks_released("wire-inventory", tidewater_transport::WIRE_VERSION);
}
