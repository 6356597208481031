//! Cuts a small graph in two, on one thread, as METIS does (Karypis and Kumar, 1998).
//!
//! Heavy edges are contracted until few vertices are left. One side is grown from each of several seeds, and the best
//! cut is improved at every level on the way back by Fiduccia and Mattheyses's heuristic (1982).

use std::collections::BinaryHeap;

use super::votes::scramble;

/// A graph of this many vertices is not contracted.
const SMALLEST: usize = 48;
const MOST_SEEDS: usize = 4;
const MOST_PASSES: usize = 4;

/// A pass ends after this many moves that found nothing better.
const FRUITLESS_MOVES: usize = 48;

/// An undirected graph, in which every edge is listed at both ends.
#[derive(Default)]
pub struct SmallGraph {
    pub weights: Vec<i64>,
    ends: Vec<usize>,
    edges: Vec<(u32, i64)>,
}

impl SmallGraph {
    /// Adds the next vertex, with its neighbours and the weights of the edges to them.
    pub fn push(&mut self, weight: i64, edges: impl Iterator<Item = (u32, i64)>) {
        self.weights.push(weight);
        self.edges.extend(edges);
        self.ends.push(self.edges.len());
    }

    pub fn len(&self) -> usize {
        self.weights.len()
    }

    pub fn edges(&self, vertex: usize) -> &[(u32, i64)] {
        &self.edges[vertex.checked_sub(1).map_or(0, |before| self.ends[before])..self.ends[vertex]]
    }

    /// Merges pairs of neighbours, over heavy edges first. Returns the smaller graph, and each vertex's number in it.
    fn contract(&self, seed: u32) -> (Self, Vec<u32>) {
        const UNMATCHED: u32 = u32::MAX;
        let heaviest = 3 * self.weights.iter().sum::<i64>() / (2 * SMALLEST as i64);
        let mut order = Vec::from_iter(0..self.len());
        order.sort_by_cached_key(|&vertex| scramble(vertex as u32, seed));
        let mut parents = vec![UNMATCHED; self.len()];
        let mut pairs = Vec::new();
        for vertex in order {
            if parents[vertex] != UNMATCHED {
                continue;
            }
            let free = self.edges(vertex).iter().map(|&(other, weight)| (other as usize, weight)).filter(
                |&(other, _)| {
                    parents[other] == UNMATCHED && self.weights[vertex] + self.weights[other] <= heaviest
                },
            );
            // Dividing by the neighbour's weight keeps a few vertices from taking in all the rest.
            let rating =
                |&(other, weight): &(usize, i64)| (weight as f64 / self.weights[other] as f64).to_bits();
            let mate = free.max_by_key(rating).map(|(other, _)| other);
            parents[vertex] = pairs.len() as u32;
            parents[mate.unwrap_or(vertex)] = pairs.len() as u32;
            pairs.push((vertex, mate));
        }

        let mut smaller = Self::default();
        let mut sums = vec![0; pairs.len()];
        let mut neighbours = Vec::new();
        for (parent, (vertex, mate)) in (0..).zip(pairs) {
            let members = std::iter::once(vertex).chain(mate);
            for &(other, weight) in members.clone().flat_map(|member| self.edges(member)) {
                let other = parents[other as usize];
                if other != parent {
                    neighbours.extend((sums[other as usize] == 0).then_some(other));
                    sums[other as usize] += weight;
                }
            }
            let edges = neighbours.drain(..).map(|other| (other, std::mem::take(&mut sums[other as usize])));
            smaller.push(members.map(|member| self.weights[member]).sum(), edges);
        }
        (smaller, parents)
    }
}

/// What the first side should weigh, and by how much it may miss that.
#[derive(Clone, Copy)]
pub struct Balance {
    pub target: i64,
    pub slack: i64,
}

/// Of two cuts, the lesser is the better: first by how far it misses its balance, and then by the weight that it cuts.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Cost {
    excess: i64,
    cut: i64,
}

pub struct Bisection {
    /// By vertex, 0 or 1.
    pub sides: Vec<u8>,
    pub cost: Cost,
}

/// Another `seed` gives another attempt. The graph must have a vertex, and all weights must be positive.
pub fn bisect(graph: &SmallGraph, balance: Balance, seed: u32) -> Bisection {
    if graph.len() > SMALLEST {
        let (smaller, parents) = graph.contract(seed);
        if 10 * smaller.len() < 9 * graph.len() {
            // Heavy vertices cannot be balanced as finely, and finer levels will make up for it.
            let mean_weight = smaller.weights.iter().sum::<i64>() / smaller.len() as i64;
            let coarse = bisect(&smaller, Balance { slack: balance.slack.max(mean_weight), ..balance }, seed);
            return improve(
                graph,
                balance,
                parents.iter().map(|&parent| coarse.sides[parent as usize]).collect(),
            );
        }
    }
    let grow = |attempt| {
        let mut sides = vec![1; graph.len()];
        sides[scramble(attempt as u32, seed) as usize % graph.len()] = 0;
        improve(graph, balance, sides)
    };
    let attempts = graph.len().div_ceil(8).min(MOST_SEEDS);
    (0..attempts).map(grow).min_by_key(|bisection| bisection.cost).expect("there is an attempt")
}

fn improve(graph: &SmallGraph, balance: Balance, sides: Vec<u8>) -> Bisection {
    let mut search = Search::new(graph, balance, sides);
    for _ in 0..MOST_PASSES {
        if !search.pass() {
            break;
        }
    }
    Bisection { cost: search.cost(), sides: search.sides }
}

struct Search<'a> {
    graph: &'a SmallGraph,
    balance: Balance,
    sides: Vec<u8>,
    /// By vertex, how much less would be cut if it changed sides.
    gains: Vec<i64>,
    first_side_weight: i64,
    cut: i64,
}

impl<'a> Search<'a> {
    fn new(graph: &'a SmallGraph, balance: Balance, sides: Vec<u8>) -> Self {
        let mut search = Self { graph, balance, sides, gains: Vec::new(), first_side_weight: 0, cut: 0 };
        for (vertex, &side) in search.sides.iter().enumerate() {
            let mut weight_to = [0, 0];
            for &(other, weight) in graph.edges(vertex) {
                weight_to[usize::from(search.sides[other as usize])] += weight;
            }
            search.gains.push(weight_to[usize::from(1 - side)] - weight_to[usize::from(side)]);
            if side == 0 {
                search.first_side_weight += graph.weights[vertex];
                search.cut += weight_to[1];
            }
        }
        search
    }

    fn cost(&self) -> Cost {
        let missed = (self.first_side_weight - self.balance.target).abs();
        Cost { excess: (missed - self.balance.slack).max(0), cut: self.cut }
    }

    /// Moves the best vertex of the heavier side again and again, each at most once and even at a loss, and then goes
    /// back to the best cut that it saw. Returns whether that is better than the one that it began with.
    fn pass(&mut self) -> bool {
        let mut queues: [BinaryHeap<(i64, u32)>; 2] = [0, 1].map(|side| {
            let on_side = (0..self.graph.len()).filter(|&vertex| self.sides[vertex] == side);
            on_side.map(|vertex| (self.gains[vertex], vertex as u32)).collect()
        });
        let mut has_moved = vec![false; self.graph.len()];
        let mut moves = Vec::new();
        let mut best = self.cost();
        let mut moves_to_best = 0;
        while moves.len() < moves_to_best + FRUITLESS_MOVES.min(self.graph.len().div_ceil(4)) {
            let heavier = usize::from(self.first_side_weight < self.balance.target);
            let Some((gain, vertex)) = queues[heavier].pop() else { break };
            let vertex = vertex as usize;
            // A vertex is queued again when its gain rises, and not until its turn when its gain falls.
            if has_moved[vertex] || gain < self.gains[vertex] {
                continue;
            } else if gain > self.gains[vertex] {
                queues[heavier].push((self.gains[vertex], vertex as u32));
                continue;
            }
            self.flip(vertex);
            has_moved[vertex] = true;
            moves.push(vertex);
            for &(other, _) in self.graph.edges(vertex) {
                if usize::from(self.sides[other as usize]) == heavier && !has_moved[other as usize] {
                    queues[heavier].push((self.gains[other as usize], other));
                }
            }
            if self.cost() < best {
                best = self.cost();
                moves_to_best = moves.len();
            }
        }
        moves[moves_to_best..].iter().for_each(|&vertex| self.flip(vertex));
        moves_to_best > 0
    }

    fn flip(&mut self, vertex: usize) {
        let left = self.sides[vertex];
        let weight = self.graph.weights[vertex];
        self.first_side_weight += if left == 0 { -weight } else { weight };
        self.cut -= self.gains[vertex];
        self.gains[vertex] = -self.gains[vertex];
        self.sides[vertex] = 1 - left;
        for &(other, weight) in self.graph.edges(vertex) {
            self.gains[other as usize] +=
                if self.sides[other as usize] == left { 2 * weight } else { -2 * weight };
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_long_grid_is_cut_across_its_width_in_the_proportion_asked_for() {
        const WIDTH: i64 = 10;
        const LENGTH: i64 = 90;
        let mut grid = SmallGraph::default();
        for (x, y) in (0..WIDTH * LENGTH).map(|vertex| (vertex % WIDTH, vertex / WIDTH)) {
            let around = [(x - 1, y), (x + 1, y), (x, y - 1), (x, y + 1)].into_iter();
            let inside = around.filter(|(x, y)| (0..WIDTH).contains(x) && (0..LENGTH).contains(y));
            grid.push(1, inside.map(|(x, y)| ((y * WIDTH + x) as u32, 1)));
        }
        let attempts = (0..4).map(|seed| bisect(&grid, Balance { target: 300, slack: 5 }, seed));
        let best = attempts.min_by_key(|bisection| bisection.cost).unwrap();
        assert!(best.cost == Cost { excess: 0, cut: WIDTH });
        assert!(best.sides.iter().filter(|&&side| side == 0).count().abs_diff(300) <= 5);
    }
}
