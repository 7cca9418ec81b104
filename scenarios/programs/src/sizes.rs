//! Heavy-tailed thread sizes, which each rank can work out for itself.

use crate::noise::fold;

/// The Pareto shape. At 1.5 the largest hundredth of the threads hold about a seventh of the memory.
const SHAPE: f64 = 1.5;

/// The ranks take the quantiles of a capped Pareto distribution, in an order drawn from the seed.
pub fn heavy_tailed(seed: u64, rank: u64, ranks: u64, mean: f64, largest: f64) -> f64 {
    let mean_from =
        |least: f64| (SHAPE * least - least * (least / largest).powf(SHAPE - 1.0)) / (SHAPE - 1.0);
    let (mut low, mut high) = (0.0, mean);
    for _ in 0..50 {
        let middle = f64::midpoint(low, high);
        *(if mean_from(middle) < mean { &mut low } else { &mut high }) = middle;
    }
    let quantile = (shuffled(seed, rank, ranks) as f64 + 0.5) / ranks as f64;
    (high / quantile.powf(1.0 / SHAPE)).min(largest)
}

/// A permutation of `0..ranks`: a Feistel network, repeated until it lands in range.
fn shuffled(seed: u64, mut rank: u64, ranks: u64) -> u64 {
    let half_bits = ranks.next_power_of_two().ilog2().div_ceil(2);
    let mask = (1 << half_bits) - 1;
    loop {
        for round in 0..4 {
            let (left, right) = (rank >> half_bits, rank & mask);
            rank = right << half_bits | (left ^ fold(fold(seed, round), right) & mask);
        }
        if rank < ranks {
            return rank;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sizes_have_the_mean_asked_for_and_a_long_tail() {
        let sizes: Vec<_> = (0..1900).map(|rank| heavy_tailed(7, rank, 1900, 8.0, 256.0)).collect();
        assert!((sizes.iter().sum::<f64>() / 1900.0 - 8.0).abs() < 0.05);
        assert!(sizes.contains(&256.0));
        assert!(sizes.iter().filter(|&&size| size < 8.0).count() > 1400);
    }
}
