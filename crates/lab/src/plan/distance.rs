//! How far apart countries, regions and processes are.

use std::time::Duration;

use rand::RngExt;

use super::{Instance, Plan, Process, rng};
use crate::scenario::Scenario;

/// Degrees north and east of each country's city. The first are those that the hubs are named after.
#[rustfmt::skip]
const CITIES: [(f64, f64); 40] = [
    (40.7, -74.0), (-1.3, 36.8), (14.6, 121.0), (50.1, 8.7), (19.1, 72.9), (25.7, -100.3), (6.5, 3.4), (51.5, -0.1),
    (-6.2, 106.8), (-23.6, -46.6), (35.7, 139.7), (1.4, 103.8), (24.9, 67.0), (30.0, 31.2), (23.8, 90.4), (-33.9, 18.4),
    (21.0, 105.8), (5.6, -0.2), (4.7, -74.1), (25.2, 55.3), (41.0, 29.0), (-33.9, 151.2), (13.8, 100.5), (0.3, 32.6),
    (43.7, -79.4), (33.6, -7.6), (29.4, 48.0), (37.6, 127.0), (52.2, 21.0), (47.4, 8.5), (-12.0, -77.0), (-34.6, -58.4),
    (14.7, -17.5), (27.7, 85.3), (40.4, -3.7), (14.6, -90.5), (41.3, 69.2), (9.0, 38.7), (22.3, 114.2), (-36.8, 174.8),
];
const EARTH_RADIUS_KM: f64 = 6371.0;
/// There and back at the speed of light in fibre, on a way half as long again as the great circle.
const MS_PER_KM: f64 = 0.015;
/// Every round trip on the globe has this too, also inside a country.
const ACCESS_MS: f64 = 10.0;

impl Plan {
    /// The delay added to a round trip between two processes, while each runs where it began.
    pub fn round_trip(&self, a: Process, b: Process) -> Duration {
        // Between sites the real distance takes the place of the countries'.
        let is_near = self.placement.site_of(a) == self.placement.site_of(b);
        let countries = self.country_of(a).zip(self.country_of(b)).filter(|_| is_near);
        let countries = countries.map_or(Duration::ZERO, |(a, b)| between_countries(&self.scenario, a, b));
        countries.max(self.between_regions(a.into(), b))
    }

    /// How long an instance's frames take to reach a process. A sender cannot tell which instance it talks to, so the end
    /// that may have moved bears all that depends on its place.
    pub fn delay(&self, from: Instance, to: Process) -> Duration {
        let is_mirror = |process| matches!(process, Process::Mirror(_));
        match (is_mirror(from.process), is_mirror(to)) {
            (true, false) => Duration::ZERO,
            (false, true) => self.between_regions(from, to),
            // A standby in another region is that much farther from everybody.
            _ => self.round_trip(from.process, to) / 2 + self.between_regions(from, from.process),
        }
    }

    fn between_regions(&self, a: Instance, b: Process) -> Duration {
        let is_near = self.placement.region_of(a) == self.placement.region_of(b);
        if is_near { Duration::ZERO } else { Duration::from_secs_f64(self.scenario.network.region_ms / 1e3) }
    }
}

pub(super) fn between_countries(scenario: &Scenario, a: usize, b: usize) -> Duration {
    let [least, most] = scenario.network.wan_ms;
    let ms = if scenario.network.globe {
        ACCESS_MS + MS_PER_KM * great_circle_km(a, b)
    } else if a == b || most == 0.0 {
        0.0
    } else {
        let pair = a.min(b) * scenario.network.countries + a.max(b);
        rng(scenario.seed, "distance", pair).random_range(least..=most)
    };
    Duration::from_secs_f64(ms / 1e3)
}

/// By the haversine formula. Countries beyond the list lie a few degrees west of those in it.
fn great_circle_km(a: usize, b: usize) -> f64 {
    let [(north_a, east_a), (north_b, east_b)] = [a, b].map(|country| {
        let ((north, east), lap) = (CITIES[country % CITIES.len()], (country / CITIES.len()) as f64);
        (north.to_radians(), (east - 6.0 * lap).to_radians())
    });
    let haversine = |angle: f64| (angle / 2.0).sin().powi(2);
    let sum = haversine(north_a - north_b) + north_a.cos() * north_b.cos() * haversine(east_a - east_b);
    2.0 * EARTH_RADIUS_KM * sum.min(1.0).sqrt().asin()
}
