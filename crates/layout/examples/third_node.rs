//! A prototype, in one process, of a cover in which a third node may add up an edge.
//!
//! ```text
//! third_node SOURCES TARGETS HOMES LANES
//! ```
//!
//! The files are plain arrays: a `u32` for each edge in the first two, then for each vertex its node (a `u8` below 64) and a
//! `u64` with a bit for each lane that has it.
//!
//! A vertex is *read* on some nodes and *merged for* on some, its home among both. An edge needs a node that reads its
//! source and merges for its target. Starting from `partial`, targets and sources take turns to choose a greedy hitting set of
//! their neighbours' nodes. After each turn it prints what the cover costs, and checks one step of two exchanges over it.

use std::time::Instant;

const READ: usize = 0;
const MERGED: usize = 1;

/// For each end of an edge and each vertex, a bit for each node.
type Cover = [Vec<u64>; 2];

struct Graph {
    /// Only those that are cut.
    edges: Vec<[usize; 2]>,
    homes: Vec<u8>,
    lanes: Vec<u64>,
}

fn main() -> std::io::Result<()> {
    let files: Vec<Vec<u8>> = std::env::args().skip(1).map(std::fs::read).collect::<Result<_, _>>()?;
    let [sources, targets, homes, lanes]: [Vec<u8>; 4] = files.try_into().expect("four files are named");
    let ends = sources.as_chunks().0.iter().zip(targets.as_chunks().0);
    let edges = ends.map(|(&source, &target)| [source, target].map(|end| u32::from_le_bytes(end) as usize));
    let edges = edges.filter(|&[source, target]| homes[source] != homes[target]).collect();
    let lanes = lanes.as_chunks().0.iter().copied().map(u64::from_le_bytes).collect();
    let mut graph = Graph { edges, homes, lanes };

    println!("cover,slots,values,fullest,edges on third nodes,bytes of sets told,seconds");
    let mut full = graph.bare();
    graph.edges.iter().for_each(|&[source, target]| full[MERGED][target] |= graph.home(source));
    println!("full,{},,", graph.costs(&full));
    let mut cover = graph.partial();
    println!("partial,{},,", graph.costs(&cover));
    for (turn, end) in [MERGED, READ, MERGED, READ].into_iter().enumerate() {
        graph.edges.sort_unstable_by_key(|edge| edge[1 - end]);
        let told = graph.bytes_to_tell(&cover, 1 - end);
        graph.edges.sort_unstable_by_key(|edge| (edge[end], edge[1 - end]));
        let began = Instant::now();
        graph.choose(&mut cover, end);
        let seconds = began.elapsed().as_secs_f64();
        println!("turn {},{},{told},{seconds:.2}", turn + 1, graph.costs(&cover));
    }
    Ok(())
}

fn nodes(set: u64) -> impl Iterator<Item = usize> {
    let rests = std::iter::successors(Some(set), |&rest| Some(rest & rest.wrapping_sub(1)));
    rests.take_while(|&rest| rest != 0).map(|rest| rest.trailing_zeros() as usize)
}

impl Graph {
    fn home(&self, vertex: usize) -> u64 {
        1 << self.homes[vertex]
    }

    fn bare(&self) -> Cover {
        [(); 2].map(|()| (0..self.homes.len()).map(|vertex| self.home(vertex)).collect())
    }

    /// The layout's own rule. A phantom is a merging mirror of one member.
    fn partial(&self) -> Cover {
        let mut counts = [(); 2].map(|()| vec![[0u16; 64]; self.homes.len()]);
        let peer = |edge: &[usize; 2], end: usize| usize::from(self.homes[edge[1 - end]]);
        for (edge, end) in self.edges.iter().flat_map(|edge| [(edge, READ), (edge, MERGED)]) {
            let count = &mut counts[end][edge[end]][peer(edge, end)];
            *count = count.saturating_add(1);
        }
        let mut voted = self.bare();
        let mut cover = self.bare();
        for edge in &self.edges {
            let count = |end: usize| counts[end][edge[end]][peer(edge, end)];
            let end = if count(READ) > count(MERGED) { READ } else { MERGED };
            cover[end][edge[end]] |= voted[end][edge[end]] & 1 << peer(edge, end);
            voted[end][edge[end]] |= 1 << peer(edge, end);
        }
        for &[source, target] in &self.edges {
            if cover[READ][source] & self.home(target) == 0 {
                cover[MERGED][target] |= self.home(source);
            }
        }
        cover
    }

    /// Each vertex tells its set to its neighbours' nodes, as a list or a bitmap. The edges are in order of this end.
    fn bytes_to_tell(&self, cover: &Cover, end: usize) -> u64 {
        let bytes = |edges: &[[usize; 2]]| {
            let peers = edges.iter().fold(0, |peers, edge| peers | self.home(edge[1 - end]));
            u64::from(peers.count_ones() * cover[end][edges[0][end]].count_ones().min(8))
        };
        self.edges.chunk_by(|a, b| a[end] == b[end]).map(bytes).sum()
    }

    /// Each vertex chooses its nodes for one end again. The edges are in order of that end.
    fn choose(&self, cover: &mut Cover, end: usize) {
        let others = cover[1 - end].clone();
        let mut missed = Vec::new();
        for edges in self.edges.chunk_by(|a, b| a[end] == b[end]) {
            let vertex = edges[0][end];
            missed.extend(edges.iter().map(|edge| others[edge[1 - end]]));
            let mut chosen =
                missed.iter().filter(|set| set.is_power_of_two()).fold(self.home(vertex), |a, b| a | b);
            missed.retain(|set| set & chosen == 0);
            while !missed.is_empty() {
                let mut hits = [0u32; 64];
                missed.iter().flat_map(|&set| nodes(set)).for_each(|node| hits[node] += 1);
                let candidates = nodes(missed.iter().fold(0, |a, b| a | b));
                chosen |= 1
                    << candidates
                        .max_by_key(|&node| (hits[node], (node + vertex) % 64))
                        .expect("no set is empty");
                missed.retain(|set| set & chosen == 0);
            }
            chosen = std::cmp::min_by_key(chosen, cover[end][vertex], |set| set.count_ones());

            // A slot that serves one edge may as well be the other end's, where it may come to serve more.
            let away = edges
                .iter()
                .map(|edge| edge[1 - end])
                .filter(|&other| others[other] & self.home(vertex) == 0);
            let node_of = |other: usize| 1u64 << (others[other] & chosen).trailing_zeros();
            let (_, shared) = away
                .clone()
                .map(node_of)
                .fold((0, 0), |(once, twice), node| (once | node, twice | once & node));
            away.filter(|&other| node_of(other) & shared == 0)
                .for_each(|other| cover[1 - end][other] |= self.home(vertex));
            cover[end][vertex] = shared | self.home(vertex);
        }
    }

    /// Its slots, their values in all lanes, the most that one node receives, and the edges that neither home adds up.
    fn costs(&self, cover: &Cover) -> String {
        let firsts = cover.each_ref().map(|sets| {
            let ends = sets.iter().scan(0, |end, set| {
                *end += set.count_ones() as usize;
                Some(*end)
            });
            Vec::from_iter([0].into_iter().chain(ends))
        });
        let proxy = |end: usize, v: usize, node: usize| {
            firsts[end][v] + (cover[end][v] % (1 << node)).count_ones() as usize
        };
        let proxies = |end: usize| {
            cover[end].iter().enumerate().flat_map(|(v, &set)| nodes(set).map(move |node| (v, node)))
        };
        let copies = Vec::from_iter(proxies(READ).map(|(vertex, _)| vertex));
        let mut merged = vec![0; proxies(MERGED).count()];
        let mut carried = [vec![0; copies.len()], vec![0; merged.len()]];
        let mut expected = vec![0; self.homes.len()];
        let mut moved = 0;
        for &[source, target] in &self.edges {
            let common = cover[READ][source] & cover[MERGED][target];
            let at_home = common & (self.home(source) | self.home(target));
            let node = nodes(at_home).chain(nodes(common)).next().expect("every edge is covered");
            moved += usize::from(at_home == 0);
            let ends = [proxy(READ, source, node), proxy(MERGED, target, node)];
            merged[ends[MERGED]] += copies[ends[READ]];
            carried
                .iter_mut()
                .zip(ends)
                .for_each(|(lanes, end)| lanes[end] |= self.lanes[source] & self.lanes[target]);
            expected[target] += source;
        }
        proxies(MERGED).zip(merged).for_each(|((target, _), sum)| expected[target] -= sum);
        assert!(expected.iter().all(|&left| left == 0), "each edge is added once");

        let mut slots = 0;
        let mut received = [0; 64];
        for end in [READ, MERGED] {
            for ((vertex, node), lanes) in proxies(end).zip(&carried[end]) {
                let home = usize::from(self.homes[vertex]);
                if node != home {
                    slots += usize::from(*lanes != 0);
                    received[if end == READ { node } else { home }] += lanes.count_ones();
                }
            }
        }
        format!("{slots},{},{},{moved}", received.iter().sum::<u32>(), received.iter().max().unwrap_or(&0))
    }
}
