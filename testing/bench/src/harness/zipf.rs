//! Skewed choice: a few keys get most of the traffic.

/// Draws ranks from 0, the most popular, as YCSB does (Gray et al., "Quickly Generating
/// Billion-Record Synthetic Databases").
pub struct Zipf {
    count: f64,
    skew: f64,
    /// The sums of the weights of the first two ranks, and of all.
    first_two: f64,
    total: f64,
    eta: f64,
}

impl Zipf {
    /// `skew` is at least 0, which is even, and below 1. YCSB's is 0.99.
    pub fn new(count: u32, skew: f64) -> Zipf {
        let sum = |ranks: u32| {
            (1..=ranks)
                .map(|rank| f64::from(rank).powf(-skew))
                .sum::<f64>()
        };
        let (first_two, total, count) = (sum(2), sum(count), f64::from(count));
        let eta = (1.0 - (2.0 / count).powf(1.0 - skew)) / (1.0 - first_two / total);
        Zipf {
            count,
            skew,
            first_two,
            total,
            eta,
        }
    }

    pub fn draw(&self, rng: &mut fastrand::Rng) -> u32 {
        let share = rng.f64();
        if share * self.total < self.first_two {
            return u32::from(share * self.total >= 1.0);
        }
        let rank = self.count * (self.eta * (share - 1.0) + 1.0).powf(1.0 / (1.0 - self.skew));
        rank.min(self.count - 1.0) as u32
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_first_hundredth_of_the_keys_gets_its_share() {
        for (skew, share) in [(0.0, 0.01), (0.99, 0.60)] {
            let (zipf, mut rng) = (Zipf::new(100_000, skew), fastrand::Rng::with_seed(1));
            let hits = (0..100_000).filter(|_| zipf.draw(&mut rng) < 1000).count();
            assert!(
                (hits as f64 / 1e5 / share - 1.0).abs() < 0.1,
                "{hits} hits at skew {skew}"
            );
        }
    }
}
