//! Weighted max-min fairness.
//!
//! Invariant: there is one level such that each claim gets `min(demand, weight * level)`, and the
//! shares use up the capacity unless every demand is met.

/// One party's call on a shared capacity. The weight must be positive.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Claim {
    pub weight: f64,
    pub demand: f64,
}

impl Claim {
    /// The level at which the whole demand is met.
    fn met_at(self) -> f64 {
        self.demand / self.weight
    }
}

/// A capacity, divided among claims.
#[derive(Debug)]
pub struct MaxMin {
    capacity: f64,
    /// One for each claim, in the order in which a rising level meets them.
    steps: Vec<Step>,
    total_demand: f64,
    level: f64,
}

#[derive(Debug)]
struct Step {
    level: f64,
    /// The demand of the claims that are met before this one.
    demand_before: f64,
    /// The weight of this claim and all later ones.
    weight_from: f64,
}

impl MaxMin {
    pub fn new(capacity: f64, claims: impl IntoIterator<Item = Claim>) -> Self {
        let mut claims: Vec<Claim> = claims.into_iter().collect();
        claims.sort_by(|a, b| a.met_at().total_cmp(&b.met_at()));
        let mut total_demand = 0.0;
        let mut steps = Vec::with_capacity(claims.len());
        for claim in &claims {
            let level = claim.met_at();
            steps.push(Step { level, demand_before: total_demand, weight_from: 0.0 });
            total_demand += claim.demand;
        }
        let mut weight = 0.0;
        for (step, claim) in steps.iter_mut().zip(&claims).rev() {
            weight += claim.weight;
            step.weight_from = weight;
        }
        let level = steps
            .iter()
            .find(|step| step.demand_before + step.weight_from * step.level > capacity)
            .map_or(f64::INFINITY, |step| (capacity - step.demand_before) / step.weight_from);
        Self { capacity, steps, total_demand, level }
    }

    /// What one of the claims gets.
    pub fn share(&self, claim: Claim) -> f64 {
        claim.demand.min(claim.weight * self.level)
    }

    /// What one of the claims would get if it wanted everything, and the others stayed as they are.
    pub fn potential(&self, claim: Claim) -> f64 {
        if claim.met_at() >= self.level {
            return claim.weight * self.level;
        }
        let fits = |step: &Step| {
            let extra = (claim.weight * step.level - claim.demand).max(0.0);
            step.demand_before + step.weight_from * step.level + extra <= self.capacity
        };
        let (met, unmet_weight) = self
            .steps
            .get(self.steps.partition_point(fits))
            .map_or((self.total_demand, 0.0), |step| (step.demand_before, step.weight_from));
        let left = self.capacity - (met - claim.demand);
        (left * claim.weight / (claim.weight + unmet_weight)).max(claim.demand)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use proptest::prelude::*;

    fn claims() -> impl Strategy<Value = Vec<Claim>> {
        let claim = (0.01..10.0, prop_oneof![Just(0.0), 0.0..20.0])
            .prop_map(|(weight, demand)| Claim { weight, demand });
        prop::collection::vec(claim, 1..12)
    }

    proptest! {
        #[test]
        fn nothing_is_wasted_and_nobody_short_envies_another(claims in claims(), capacity in 0.0..60.0) {
            let split = MaxMin::new(capacity, claims.iter().copied());
            let given: f64 = claims.iter().map(|&claim| split.share(claim)).sum();
            let wanted: f64 = claims.iter().map(|claim| claim.demand).sum();
            prop_assert!((given - wanted.min(capacity)).abs() < 1e-9);
            for &short in claims.iter().filter(|&&claim| split.share(claim) < claim.demand) {
                for &other in &claims {
                    let envy = split.share(other) / other.weight - split.share(short) / short.weight;
                    prop_assert!(envy < 1e-9);
                }
            }
        }

        #[test]
        fn potential_is_the_share_of_a_boundless_demand(mut claims in claims(), capacity in 0.0..60.0) {
            let potential = MaxMin::new(capacity, claims.iter().copied()).potential(claims[0]);
            claims[0].demand = 1e6;
            let share = MaxMin::new(capacity, claims.iter().copied()).share(claims[0]);
            prop_assert!((potential - share).abs() < 1e-6);
        }
    }
}
