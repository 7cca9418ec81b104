//! Whether a gauge has levelled off. The first third of a soak is for warming up, and the last
//! third is held against the second.

use std::collections::BTreeMap;

/// A leak that began with nothing would rise by two thirds.
const MOST_RISE: f64 = 0.10;

#[derive(Clone, Copy, Debug)]
pub struct Gauge {
    pub name: &'static str,
    /// A rise of less than this is noise, however small the gauge.
    pub slack: f64,
    /// It only ever grows, so its growth from one sample to the next is judged instead.
    pub is_total: bool,
}

/// Each gauge's samples, by its name, evenly spaced in time.
pub type Samples = BTreeMap<&'static str, (Gauge, Vec<f64>)>;

/// Prints a table, and returns the names of the gauges that are still rising.
pub fn show(samples: &Samples) -> Vec<&'static str> {
    println!("{:32}{:>10}{:>10}{:>10}", "mean of each third", "first", "second", "last");
    let mut rising = Vec::new();
    for (name, (gauge, values)) in samples {
        let [first, second, last] = gauge.thirds(values);
        let word = if gauge.is_level(values) { "level" } else { "RISING" };
        println!("{name:32}{first:10.1}{second:10.1}{last:10.1}  {word}");
        rising.extend((!gauge.is_level(values)).then_some(name));
    }
    rising
}

impl Gauge {
    fn is_level(&self, values: &[f64]) -> bool {
        let [_, second, last] = self.thirds(values);
        last - second <= self.slack.max(MOST_RISE * second)
    }

    fn thirds(&self, values: &[f64]) -> [f64; 3] {
        let growth = Vec::from_iter(values.windows(2).map(|pair| pair[1] - pair[0]));
        let values = if self.is_total { &growth } else { values };
        let len = values.len() / 3;
        [0, 1, 2].map(|nth| values[nth * len..][..len].iter().sum::<f64>() / len as f64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn is_level(is_total: bool, value: impl Fn(f64) -> f64) -> bool {
        let values = Vec::from_iter((0..3600).map(|second| value(f64::from(second))));
        Gauge { name: "", slack: 1.0, is_total }.is_level(&values)
    }

    #[test]
    fn a_slow_leak_shows_beneath_a_cycle_but_warming_up_does_not() {
        let cycle = |second: f64| 50.0 + second % 40.0;
        assert!(is_level(false, |second| cycle(second) + second.min(1000.0)));
        assert!(!is_level(false, |second| cycle(second) + second / 100.0));
    }

    #[test]
    fn a_total_may_grow_but_not_ever_faster() {
        assert!(is_level(true, |second| 100.0 * second));
        assert!(!is_level(true, |second| second * second / 100.0));
    }
}
