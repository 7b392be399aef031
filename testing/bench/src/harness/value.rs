//! Values that check themselves: a version, then incompressible bytes that follow from it and the
//! key.

use fastrand::Rng;
use std::hash::{DefaultHasher, Hash, Hasher};

/// Value lengths, spread so that each doubling is equally likely. The least is 8 or more.
#[derive(Clone, Copy, Debug)]
pub struct Sizes(pub usize, pub usize);

impl Sizes {
    pub fn mean(self) -> f64 {
        let (least, most) = (self.0 as f64, self.1 as f64);
        if self.0 == self.1 {
            least
        } else {
            (most - least) / (most / least).ln()
        }
    }
}

pub fn make_value(key: &str, version: u32, sizes: Sizes) -> Vec<u8> {
    let mut hasher = DefaultHasher::new();
    (key, version).hash(&mut hasher);
    let mut rng = Rng::with_seed(hasher.finish());
    let length = sizes.0 as f64 * (sizes.1 as f64 / sizes.0 as f64).powf(rng.f64());
    let mut value = vec![0; length.round() as usize];
    value[..4].copy_from_slice(&version.to_le_bytes());
    rng.fill(&mut value[4..]);
    value
}

/// The value's version, unless it is damaged or another key's.
pub fn check_value(key: &str, value: &[u8], sizes: Sizes) -> Option<u32> {
    let version = u32::from_le_bytes(*value.first_chunk()?);
    (value == make_value(key, version, sizes)).then_some(version)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn any_change_to_a_value_is_noticed() {
        let sizes = Sizes(20, 200);
        let value = make_value("key", 7, sizes);
        assert_eq!(check_value("key", &value, sizes), Some(7));
        assert_eq!(check_value("other", &value, sizes), None);
        for at in 0..value.len() {
            let mut flipped = value.clone();
            flipped[at] ^= 1;
            assert_eq!(check_value("key", &flipped, sizes), None);
            assert_eq!(check_value("key", &value[..at], sizes), None);
        }
    }
}
