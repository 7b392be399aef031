//! Places on a sphere, the shapes that hold them, and their scores in a sorted set.
//!
//! The world is a grid of 2²⁶ by 2²⁶ cells. A place's score has the bits of its column and its row by
//! turns, as in Redis, so each square of 2ⁿ by 2ⁿ aligned cells is one range of scores.

use std::f64::consts::PI;
use std::ops::Range;

/// In metres. It is Redis's, so that distances are the same.
const RADIUS: f64 = 6_372_797.560_856;
/// Where the usual web maps end.
const LATITUDE_MAX: f64 = 85.051_128_78;
const CELLS: f64 = (1u32 << 26) as f64;
/// A search covers its area with up to so many squares in each direction. More would leave fewer
/// members to judge, but each costs two descents of the tree.
const SQUARES_MAX: u32 = 3;
/// In degrees. It is far more than any rounding error.
const MARGIN: f64 = 1e-6;

/// In degrees.
#[derive(Clone, Copy, Debug, Default)]
pub struct Place {
    pub longitude: f64,
    pub latitude: f64,
}

/// All lengths are in metres.
#[derive(Debug)]
pub enum Shape {
    Circle {
        radius: f64,
    },
    Box {
        width: f64,
        height: f64,
    },
    /// Its sides are straight in longitude and latitude.
    Polygon(Vec<Place>),
}

/// A shape around a centre.
#[derive(Debug)]
pub struct Area {
    centre: Place,
    shape: Shape,
    /// The lowest and highest of each that it reaches. Longitudes may go beyond ±180.
    longitudes: [f64; 2],
    latitudes: [f64; 2],
}

impl Place {
    pub fn is_on_map(self) -> bool {
        self.longitude.abs() <= 180.0 && self.latitude.abs() <= LATITUDE_MAX
    }

    pub fn score(self) -> u64 {
        interleave(
            cell(self.longitude, 180.0),
            cell(self.latitude, LATITUDE_MAX),
        )
    }

    /// The middle of that score's cell.
    #[inline]
    pub fn of_score(score: f64) -> Place {
        let middle = |bits: u64, max: f64| {
            let edge = |cell: f64| cell / CELLS * (2.0 * max) - max;
            let cell = f64::from(even_bits(bits));
            ((edge(cell) + edge(cell + 1.0)) / 2.0).min(max)
        };
        Place {
            longitude: middle(score as u64 >> 1, 180.0),
            latitude: middle(score as u64, LATITUDE_MAX),
        }
    }

    /// The standard geohash, whose grid reaches the poles. A score has bits for only ten of its letters.
    pub fn geohash(self) -> [u8; 11] {
        let bits = interleave(cell(self.longitude, 180.0), cell(self.latitude, 90.0)) >> 2 << 5;
        std::array::from_fn(|at| {
            b"0123456789bcdefghjkmnpqrstuvwxyz"[(bits >> (50 - 5 * at)) as usize % 32]
        })
    }

    /// Along a great circle, by the haversine formula.
    pub fn metres_to(self, other: Place) -> f64 {
        let [from, to] = [self, other].map(|it| it.latitude.to_radians());
        let across = ((other.longitude.to_radians() - self.longitude.to_radians()) / 2.0).sin();
        if across == 0.0 {
            return RADIUS * (to - from).abs();
        }
        let along = ((to - from) / 2.0).sin();
        let haversine = along * along + from.cos() * to.cos() * across * across;
        2.0 * RADIUS * haversine.sqrt().min(1.0).asin()
    }
}

impl Area {
    /// A polygon has a centre of its own, which is the mean of its corners.
    pub fn new(mut centre: Place, shape: Shape) -> Area {
        // A circle that holds a pole has all longitudes.
        let arc = |sine: f64| if sine < 1.0 { sine.asin() } else { PI };
        let from_equator = centre.latitude.abs().to_radians();
        let around = |middle: f64, angle: f64| [-angle, angle].map(|it| middle + it.to_degrees());
        let spans = match &shape {
            Shape::Circle { radius } => {
                let angle = radius / RADIUS;
                let across = arc(angle.min(PI / 2.0).sin() / from_equator.cos());
                [
                    around(centre.longitude, across),
                    around(centre.latitude, angle),
                ]
            }
            Shape::Box { width, height } => {
                let along = height / 2.0 / RADIUS;
                let narrowest = (from_equator + along).min(LATITUDE_MAX.to_radians()).cos();
                let across = 2.0 * arc((width / 4.0 / RADIUS).min(PI / 2.0).sin() / narrowest);
                [
                    around(centre.longitude, across.min(PI)),
                    around(centre.latitude, along),
                ]
            }
            Shape::Polygon(corners) => {
                centre = mean(corners);
                let span = |of: fn(&Place) -> f64| {
                    [f64::min, f64::max].map(|it| corners.iter().map(of).fold(f64::NAN, it))
                };
                [span(|it| it.longitude), span(|it| it.latitude)]
            }
        };
        let [longitudes, latitudes] = spans.map(|[low, high]| [low - MARGIN, high + MARGIN]);
        Area {
            centre,
            shape,
            longitudes,
            latitudes,
        }
    }

    /// How many corners it has, if it is a polygon.
    pub fn corners(&self) -> usize {
        match &self.shape {
            Shape::Polygon(corners) => corners.len(),
            _ => 0,
        }
    }

    /// A place's distance from the centre, if it is inside.
    #[inline]
    pub fn metres_to(&self, place: Place) -> Option<f64> {
        let ([west, east], [south, north]) = (self.longitudes, self.latitudes);
        let mut turns = [0.0, -360.0, 360.0].into_iter();
        let is_near = (south..=north).contains(&place.latitude)
            && turns.any(|turn| (west..=east).contains(&(place.longitude + turn)));
        let metres = is_near.then(|| self.centre.metres_to(place))?;
        let is_inside = match &self.shape {
            Shape::Circle { radius } => metres <= *radius,
            Shape::Box { width, height } => {
                let longitude = self.centre.longitude;
                let abeam = Place { longitude, ..place };
                abeam.metres_to(self.centre) <= height / 2.0
                    && place.metres_to(abeam) <= width / 2.0
            }
            Shape::Polygon(corners) => encloses(corners, place),
        };
        is_inside.then_some(metres)
    }

    /// Ascending ranges that have the scores of all places inside, and of some others.
    pub fn scores(&self) -> Vec<Range<u64>> {
        let [west, east] = self.longitudes;
        let [south, north] = self.latitudes.map(|it| cell(it, LATITUDE_MAX));
        let width = ((east - west).min(360.0) / 360.0 * CELLS) as u32;
        let side = (width.max(north - south) / (SQUARES_MAX - 1)).next_power_of_two();
        let squares = |low: u32, high: u32| (low / side..=high / side).map(|it| it * side);
        let mut starts = Vec::new();
        for [west, east] in [0.0, -360.0, 360.0].map(|turn| [west + turn, east + turn]) {
            if west <= 180.0 && east >= -180.0 {
                for column in squares(cell(west, 180.0), cell(east, 180.0)) {
                    starts.extend(squares(south, north).map(|row| interleave(column, row)));
                }
            }
        }
        starts.sort_unstable();
        let size = u64::from(side).pow(2);
        let runs = starts.chunk_by(|a, b| b - a <= size);
        runs.map(|run| run[0]..run[run.len() - 1] + size).collect()
    }
}

/// The column or row of an angle between `-max` and `max`. The latter has one of its own, beyond the grid.
fn cell(degrees: f64, max: f64) -> u32 {
    ((degrees.min(max) + max) / (2.0 * max) * CELLS) as u32
}

/// Each has half of its bits set, in runs of 1, 2, 4 and so on.
const STRIPES: [u64; 6] = [
    u64::MAX / 3,
    u64::MAX / 5,
    u64::MAX / 17,
    u64::MAX / 257,
    u64::MAX / 65_537,
    u32::MAX as u64,
];

fn interleave(column: u32, row: u32) -> u64 {
    let spread = |it: u32| (0..5).rfold(u64::from(it), |it, n| (it | it << (1 << n)) & STRIPES[n]);
    spread(column) << 1 | spread(row)
}

#[inline]
fn even_bits(bits: u64) -> u32 {
    (0..5).fold(bits & STRIPES[0], |it, n| {
        (it | it >> (1 << n)) & STRIPES[n + 1]
    }) as u32
}

/// The place above their centre of gravity.
fn mean(places: &[Place]) -> Place {
    let [x, y, z] = places.iter().fold([0.0; 3], |[x, y, z], place| {
        let (east, north) = (place.longitude.to_radians(), place.latitude.to_radians());
        [
            x + north.cos() * east.cos(),
            y + north.cos() * east.sin(),
            z + north.sin(),
        ]
    });
    let degree = 1f64.to_radians();
    Place {
        longitude: f64::atan2(y, x) / degree,
        latitude: f64::atan2(z, f64::sqrt(x * x + y * y)) / degree,
    }
}

/// Whether the way east from a place crosses an odd number of sides.
fn encloses(corners: &[Place], place: Place) -> bool {
    let sides = corners.iter().cycle().skip(1).zip(corners);
    let crossed = sides.filter(|(a, b)| {
        let (run, rise) = (b.longitude - a.longitude, b.latitude - a.latitude);
        (a.latitude > place.latitude) != (b.latitude > place.latitude)
            && place.longitude < a.longitude + run * (place.latitude - a.latitude) / rise
    });
    crossed.count() % 2 == 1
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_place_inside_is_missed_even_at_the_edges_of_the_map() {
        let (mut random, mut inside) = (fastrand::Rng::with_seed(1), 0);
        let near = |random: &mut fastrand::Rng, place: Place, degrees: f64| {
            let mut shift = |it: f64| it + (random.f64() * 2.0 - 1.0) * degrees;
            Place {
                longitude: (shift(place.longitude) + 180.0)
                    .rem_euclid(360.01)
                    .min(360.0)
                    - 180.0,
                latitude: shift(place.latitude).clamp(-LATITUDE_MAX, LATITUDE_MAX),
            }
        };
        for _ in 0..5_000 {
            let centre = near(&mut random, Place::default(), 180.0);
            let [radius, height] = [(); 2].map(|()| 10f64.powf(random.f64() * 7.7));
            let width = 2.0 * radius;
            for shape in [Shape::Circle { radius }, Shape::Box { width, height }] {
                let mut area = Area::new(centre, shape);
                let places = [0.3, 1.0, 1.0, 3.0, 12.0]
                    .map(|it| near(&mut random, centre, it * radius / 1e5).score());
                let ranges = area.scores();
                let found = places.map(|it| {
                    let is_covered = ranges.iter().any(|range| range.contains(&it));
                    area.metres_to(Place::of_score(it as f64))
                        .filter(|_| is_covered)
                });
                (area.longitudes, area.latitudes) = ([-180.0, 180.0], [-90.0, 90.0]);
                assert_eq!(
                    found,
                    places.map(|it| area.metres_to(Place::of_score(it as f64))),
                    "{area:?}"
                );
                inside += found.iter().flatten().count();
            }
        }
        assert!(inside > 10_000, "{inside}");
    }
}
