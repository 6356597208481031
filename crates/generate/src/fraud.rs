//! Schemes that launder money, planted among a graph's payments so that an investigation has something to find.
//!
//! In a scheme, *mules* pay a leader within a few hours. The leader then sends money round a ring, in time order, and gets most
//! of it back that day. Each mule uses the leader's device, as households share theirs. The rows of a scheme take the places of
//! ordinary ones, and its accounts also pay and are paid like any others.

use std::ops::Range;

use phantom_format::columns::{Column, Field, Kind, Value};

use crate::amounts::{Payment, day_of};
use crate::graph::Graph;
use crate::random::{Random, Stream};

/// One row in so many is a scheme's.
const ROW_ONE_IN: u64 = 1000;

/// The *seats* of a scheme are those of its mules, then the leader's, then those of the rest of the ring. Each makes one payment.
const MULES: u64 = 10;
const LONGEST_RING: u64 = 6;
const SEATS: u64 = MULES + LONGEST_RING;

const HOUSEHOLD: u64 = 3;
const HOUR: u64 = 3600;

/// One payment of a scheme.
pub struct Planted {
    pub ends: (u64, u64),
    pub payment: Payment,
}

/// The payment that takes the place of a row, if any does. A scheme comes again whenever it leaves a window of so many `days`.
pub fn payment(graph: &Graph, days: u64, row: u64) -> Option<Planted> {
    let place = row % graph.spec.edges;
    let number = place.is_multiple_of(ROW_ONE_IN).then_some(place / ROW_ONE_IN)?;
    let payer = first_account(graph) + number;
    let (scheme, seat) = seat_of(graph, payer)?;
    let leader = payer - seat + MULES;
    let mut random = Random::new(graph.spec.seed, Stream::Payment, row);
    let (length, stake) = ring_of(graph, scheme);
    let (payee, cents, second) = match seat.checked_sub(MULES) {
        None => (leader, stake / MULES + random.below(500), random.below(5 * HOUR)),
        // Each member keeps a few percent.
        Some(hop) => (
            leader + (hop + 1) % length,
            stake * (100 - 3 * hop) / 100,
            (6 + 3 * hop) * HOUR + random.below(3 * HOUR),
        ),
    };
    let day = day_of(&graph.spec, days, row - place + scheme * SEATS * ROW_ONE_IN);
    Some(Planted { ends: (payer, payee), payment: Payment { cents, day, second } })
}

/// `planted` is `mule` or `ring` for the accounts of schemes. It is there to judge an investigation by.
pub fn fields() -> Vec<Field> {
    vec![Field::new("device", Kind::Int), Field::new("planted", Kind::Text)]
}

/// A column of some vertices for each of the [`fields`].
pub fn columns(graph: &Graph, vertices: Range<u64>) -> Vec<Column> {
    let row = |vertex: u64| match seat_of(graph, vertex) {
        Some((_, seat @ ..MULES)) => ((vertex - seat + MULES) / HOUSEHOLD, Value::String(b"mule")),
        Some(_) => (vertex / HOUSEHOLD, Value::String(b"ring")),
        None => (vertex / HOUSEHOLD, Value::Null),
    };
    let (devices, roles): (Vec<_>, Vec<_>) =
        vertices.map(row).map(|(device, role)| (device as i64, role)).unzip();
    vec![Column::ints(devices), Column::from_values(Kind::Text, roles)]
}

/// Whether a vertex is an account of a scheme.
pub fn is_planted(graph: &Graph, vertex: u64) -> bool {
    seat_of(graph, vertex).is_some()
}

/// The accounts of schemes are personal ones that are not busy.
fn first_account(graph: &Graph) -> u64 {
    graph.vertices / 2
}

/// A vertex's scheme, and its seat there.
fn seat_of(graph: &Graph, vertex: u64) -> Option<(u64, u64)> {
    let schemes = (graph.spec.edges / ROW_ONE_IN).min(graph.vertices / 4) / SEATS;
    let number = vertex.checked_sub(first_account(graph))?;
    let scheme = number / SEATS;
    let seat = number % SEATS;
    (scheme < schemes && seat < MULES + ring_of(graph, scheme).0).then_some((scheme, seat))
}

/// The length of a scheme's ring, and the cents that its leader sends round.
fn ring_of(graph: &Graph, scheme: u64) -> (u64, u64) {
    let mut random = Random::new(graph.spec.seed, Stream::Ring, !scheme);
    (random.between(3, LONGEST_RING), random.between(40_000, 300_000))
}
