//! A map of numbers in which each run of equal values is one entry.

use rangemap::RangeMap;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use std::ops::{Deref, DerefMut, Range};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Runs<V>(RangeMap<u64, V>);

impl<V> Default for Runs<V> {
    fn default() -> Self {
        Self(RangeMap::new())
    }
}

impl<V> Runs<V> {
    pub fn numbers(&self) -> impl Iterator<Item = u64> {
        self.iter().flat_map(|(run, _)| run.clone())
    }
}

/// Empty runs are passed over, since a worker may send anything.
impl<V: Clone + Eq> FromIterator<(Range<u64>, V)> for Runs<V> {
    fn from_iter<I: IntoIterator<Item = (Range<u64>, V)>>(runs: I) -> Self {
        Self(runs.into_iter().filter(|(run, _)| !run.is_empty()).collect())
    }
}

impl<V: Serialize> Serialize for Runs<V> {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.collect_seq(self.iter())
    }
}

impl<'de, V: Clone + Eq + Deserialize<'de>> Deserialize<'de> for Runs<V> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Vec::deserialize(deserializer).map(Self::from_iter)
    }
}

impl<V> Deref for Runs<V> {
    type Target = RangeMap<u64, V>;

    fn deref(&self) -> &Self::Target {
        &self.0
    }
}

impl<V> DerefMut for Runs<V> {
    fn deref_mut(&mut self) -> &mut Self::Target {
        &mut self.0
    }
}
