//! Puts the vertices of the coarsest level, which is on one node, in order by recursive bisection.
//!
//! The first cuts separate the parts. Cutting goes on within each part, so that a shard, or any run of shards, is
//! compact too. Each two halves are turned so that the one with more weight to what lies before them comes first.
//!
//! Vertices that are *loose*, with next to no edges for their weight, cost nothing wherever they go. A search for the least
//! cut would fill whole parts with them, which then have far more of the graph's vertices than the others, and far less of its
//! work. So they are dealt out evenly.

use std::ops::Range;

use phantom_bsp::{Error, Result};
use phantom_runtime::Workers;

use super::bisection::{Balance, SmallGraph, bisect};
use super::level::Level;
use super::line::Line;
use crate::loader::Loader;

/// A cut between parts is the best of this many attempts.
const ATTEMPTS: u32 = 4;

/// By what share of their joint weight two halves may miss their targets: between parts, and within one.
const SLACK_BETWEEN_PARTS: f64 = 0.004;
const SLACK_WITHIN_A_PART: f64 = 0.05;

/// A vertex is loose if its edges weigh so many times less than the mean, for its own weight.
const LOOSE: f64 = 8.0;

/// If loose vertices are more than this share of a segment, the others gain more from staying together on few nodes.
const MOST_DEALT: f64 = 0.25;

/// A vertex: its id, its weight, and the head's id and the weight of each of its arcs.
type Row = (u32, u32, Vec<(u32, u64)>);

/// Returns a position for each vertex, by shard and rank. `loader` has all the shards.
pub fn arrange(loader: &Loader, level: &Level, line: &Line) -> Result<Vec<Vec<u32>>> {
    let mut rows: Vec<Row> = Vec::new();
    for run in &level.runs {
        let first_row = rows.len();
        let row = |rank: usize| {
            (level.space.first(run.local) + rank as u32, level.weights[run.local][rank], Vec::new())
        };
        rows.extend(run.ranks().map(row));
        run.for_each_arc(&level.halo.ids, |rank, head, weight| {
            rows[first_row + rank - run.ranks().start].2.push((head, weight.value()));
        });
    }
    let mut positions = order(&loader.workers, &undirected(&rows)?, line).into_iter();
    Ok(level.weights.iter().map(|weights| positions.by_ref().take(weights.len()).collect()).collect())
}

/// The graph in which an edge weighs as much as its two arcs. A vertex's number is its place in `rows`.
fn undirected(rows: &[Row]) -> Result<SmallGraph> {
    let mut edges = vec![Vec::new(); rows.len()];
    for (tail, (_, _, arcs)) in rows.iter().enumerate() {
        for &(head, weight) in arcs {
            let head = rows.binary_search_by_key(&head, |row| row.0).map_err(|_| Error::malformed())?;
            edges[tail].push((head as u32, weight as i64));
            edges[head].push((tail as u32, weight as i64));
        }
    }
    let mut graph = SmallGraph::default();
    for (&(_, weight, _), mut edges) in rows.iter().zip(edges) {
        edges.sort_unstable();
        let merged =
            edges.chunk_by(|a, b| a.0 == b.0).map(|same| (same[0].0, same.iter().map(|edge| edge.1).sum()));
        graph.push(weight.into(), merged);
    }
    Ok(graph)
}

/// A run of the order that is still to be cut, and the parts that it is for.
struct Segment {
    places: Range<usize>,
    parts: Range<usize>,
}

/// An order of a graph's vertices, and its inverse.
struct Order<'a> {
    graph: &'a SmallGraph,
    line: &'a Line,
    vertices: Vec<u32>,
    places: Vec<usize>,
    is_loose: Vec<bool>,
}

/// Returns each vertex's position.
fn order(workers: &Workers, graph: &SmallGraph, line: &Line) -> Vec<u32> {
    let mut order = Order {
        graph,
        line,
        vertices: Vec::from_iter(0..graph.len() as u32),
        places: Vec::from_iter(0..graph.len()),
        is_loose: find_loose(graph),
    };
    let mut parts = vec![0; graph.len()];
    let mut segments = vec![Segment { places: 0..graph.len(), parts: 0..line.parts() }];
    loop {
        segments.retain(|segment| segment.places.len() > 1);
        if segments.is_empty() {
            return order.positions(&parts);
        }
        // The first cuts are few and large, so their attempts are what is done in parallel.
        let halves = match segments.len() < ATTEMPTS as usize {
            true => segments.iter().map(|segment| order.halve(workers, segment)).collect(),
            false => workers.map(&segments, |segment| order.halve(&Workers::inline(), segment)),
        };
        for (segment, halves) in std::mem::take(&mut segments).into_iter().zip(halves) {
            let mut next = segment.places.start;
            for (vertices, half_parts) in halves.into_iter().zip(split(&segment.parts)) {
                let places = next..next + vertices.len();
                for (place, vertex) in places.clone().zip(vertices) {
                    order.vertices[place] = vertex;
                    order.places[vertex as usize] = place;
                    parts[vertex as usize] = half_parts.start;
                }
                next = places.end;
                segments.push(Segment { places, parts: half_parts });
            }
        }
    }
}

fn find_loose(graph: &SmallGraph) -> Vec<bool> {
    let edge_weight = |vertex| graph.edges(vertex).iter().map(|edge| edge.1 as f64).sum::<f64>();
    let mean = (0..graph.len()).map(edge_weight).sum::<f64>() / graph.weights.iter().sum::<i64>() as f64;
    (0..graph.len()).map(|vertex| LOOSE * edge_weight(vertex) < mean * graph.weights[vertex] as f64).collect()
}

/// The parts that the two halves of a segment are for.
fn split(parts: &Range<usize>) -> [Range<usize>; 2] {
    let middle = parts.start.midpoint(parts.end);
    if parts.len() == 1 { [parts.clone(), parts.clone()] } else { [parts.start..middle, middle..parts.end] }
}

impl Order<'_> {
    /// Divides a segment's vertices in two, of which neither is empty.
    fn halve(&self, workers: &Workers, segment: &Segment) -> [Vec<u32>; 2] {
        let vertices = &self.vertices[segment.places.clone()];
        let shares = split(&segment.parts).map(|parts| self.line.share(parts));
        let (mut halves, to_cut) = self.deal_loose(segment, shares);
        let mut numbers = vec![None; vertices.len()];
        for (number, &vertex) in (0..).zip(&to_cut) {
            numbers[self.places[vertex as usize] - segment.places.start] = Some(number);
        }
        let number_at = |place: usize| *numbers.get(place.checked_sub(segment.places.start)?)?;
        let mut induced = SmallGraph::default();
        for &vertex in &to_cut {
            let inside =
                self.edges_by_place(vertex).filter_map(|(place, weight)| Some((number_at(place)?, weight)));
            induced.push(self.graph.weights[vertex as usize], inside);
        }

        let (attempts, slack) =
            if segment.parts.len() > 1 { (ATTEMPTS, SLACK_BETWEEN_PARTS) } else { (1, SLACK_WITHIN_A_PART) };
        let weight = self.weight_of(vertices);
        let target = weight * shares[0] / (shares[0] + shares[1]) - self.weight_of(&halves[0]);
        let balance = Balance { target: target as i64, slack: (slack * weight) as i64 };
        let attempts = workers.map(0..attempts, |seed| bisect(&induced, balance, seed));
        let best = attempts.into_iter().min_by_key(|attempt| attempt.cost).expect("there is an attempt");

        to_cut.iter().zip(best.sides).for_each(|(&vertex, side)| halves[usize::from(side)].push(vertex));
        if halves.iter().any(Vec::is_empty) {
            let (first, second) = vertices.split_at(vertices.len() / 2);
            halves = [first.to_vec(), second.to_vec()];
        }
        if shares[0] == shares[1] && self.pull(&halves[0], segment) > self.pull(&halves[1], segment) {
            halves.reverse();
        }
        halves
    }

    /// Deals a segment's loose vertices to two halves with these shares, the heaviest first. Also gives the vertices that are left.
    fn deal_loose(&self, segment: &Segment, shares: [f64; 2]) -> ([Vec<u32>; 2], Vec<u32>) {
        let vertices = &self.vertices[segment.places.clone()];
        let (mut loose, others): (Vec<u32>, _) =
            vertices.iter().partition(|&&vertex| self.is_loose[vertex as usize]);
        let mut halves = [Vec::new(), Vec::new()];
        if segment.parts.len() == 1 || self.weight_of(&loose) > MOST_DEALT * self.weight_of(vertices) {
            return (halves, vertices.to_vec());
        }
        loose.sort_by_key(|&vertex| -self.graph.weights[vertex as usize]);
        let mut filled = [0.0; 2];
        for vertex in loose {
            let side = usize::from(filled[1] < filled[0]);
            filled[side] += self.weight_of(&[vertex]) / shares[side];
            halves[side].push(vertex);
        }
        (halves, others)
    }

    fn weight_of(&self, vertices: &[u32]) -> f64 {
        vertices.iter().map(|&vertex| self.graph.weights[vertex as usize]).sum::<i64>() as f64
    }

    /// How much more weight some vertices have to what lies after their segment than to what lies before it.
    fn pull(&self, vertices: &[u32], segment: &Segment) -> i64 {
        let edges = vertices.iter().flat_map(|&vertex| self.edges_by_place(vertex));
        let direction =
            |place| i64::from(place >= segment.places.end) - i64::from(place < segment.places.start);
        edges.map(|(place, weight)| direction(place) * weight).sum()
    }

    fn edges_by_place(&self, vertex: u32) -> impl Iterator<Item = (usize, i64)> {
        self.graph.edges(vertex as usize).iter().map(|&(other, weight)| (self.places[other as usize], weight))
    }

    /// Spreads each part's vertices over its stretch of the line, in order. `parts` is by vertex.
    fn positions(&self, parts: &[usize]) -> Vec<u32> {
        let mut positions = vec![0; parts.len()];
        let weight = |vertex: &u32| self.graph.weights[*vertex as usize] as u128;
        for vertices in self.vertices.chunk_by(|&a, &b| parts[a as usize] == parts[b as usize]) {
            let part = parts[vertices[0] as usize];
            let stretch = self.line.stretch(part..part + 1);
            let total: u128 = vertices.iter().map(weight).sum();
            let mut before = 0;
            for vertex in vertices {
                let offset = before * u128::from(stretch.end - stretch.start) / total;
                positions[*vertex as usize] = (stretch.start + offset as u64) as u32;
                before += weight(vertex);
            }
        }
        positions
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_part_gets_its_share_of_the_small_components_beside_a_giant_one() {
        const GIANT: u32 = 112;
        let mut graph = SmallGraph::default();
        for vertex in 0..GIANT + 16 {
            graph.push(
                10,
                (0..GIANT).filter(|&other| vertex < GIANT && other != vertex).map(|other| (other, 1)),
            );
        }
        let line = Line::new(8, 8, 128, 1280);
        let mut counts = [[0; 2]; 8];
        for (vertex, position) in (0..).zip(order(&Workers::inline(), &graph, &line)) {
            counts[line.part_of(line.place_at(position)) as usize][usize::from(vertex >= GIANT)] += 1;
        }
        assert_eq!(counts, [[14, 2]; 8]);
    }
}
