//! The part of a channel's weight that its dropped senders have given back.

use std::collections::BTreeMap;

/// A binary fraction of any precision. Each entry is the first and last `n` of a run of ones, where the
/// `n`th digit is worth 2⁻ⁿ. So all the dropped clones of one sender take one entry.
#[derive(Default)]
pub struct Weight(BTreeMap<u64, u64>);

impl Weight {
    /// Adds the weight of a sender that had been halved this often.
    pub fn add(&mut self, halvings: u64) {
        let Some((first, last)) = self.run_at(halvings) else { return self.set(halvings) };
        self.0.remove(&first);
        if last > halvings {
            self.0.insert(halvings + 1, last);
        }
        self.set(first.saturating_sub(1));
    }

    pub fn is_whole(&self) -> bool {
        self.0.contains_key(&0)
    }

    fn run_at(&self, digit: u64) -> Option<(u64, u64)> {
        let (&first, &last) = self.0.range(..=digit).next_back()?;
        (digit <= last).then_some((first, last))
    }

    /// Turns a zero into a one, and joins the runs on either side.
    fn set(&mut self, digit: u64) {
        let before = digit.checked_sub(1).and_then(|it| self.run_at(it));
        let last = self.0.remove(&(digit + 1)).unwrap_or(digit);
        self.0.insert(before.map_or(digit, |(first, _)| first), last);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_channel_is_disconnected_only_when_the_last_of_its_clones_is_dropped() {
        // One sender cloned 1,000 times, which is past the precision of any integer.
        let mut senders = Vec::from_iter((1..=1000).chain([1000]));
        let mut returned = Weight::default();
        while !senders.is_empty() {
            assert!(!returned.is_whole());
            returned.add(senders.swap_remove(7919 % senders.len()));
        }
        assert!(returned.is_whole());
    }

    #[test]
    fn clones_of_clones_add_up_in_any_order() {
        for step in 1..200 {
            let mut senders = vec![0];
            for nth in 0..100 {
                let original = nth * step % 101 % senders.len();
                senders[original] += 1;
                senders.push(senders[original]);
            }
            let mut returned = Weight::default();
            while !senders.is_empty() {
                assert!(!returned.is_whole());
                returned.add(senders.swap_remove(step * 7919 % senders.len()));
            }
            assert_eq!(returned.0, [(0, 0)].into());
        }
    }

    #[test]
    fn the_dropped_clones_of_one_sender_take_one_entry() {
        let mut returned = Weight::default();
        (1..1000).for_each(|halvings| returned.add(halvings));
        assert_eq!(returned.0.len(), 1);
    }
}
