//! Counts the copies, messages and memory of real layouts under each mirror rule and each placement.
//!
//! ```text
//! cargo run --release -p phantom-layout --example census -- MODEL EDGES NODES...
//! ```
//!
//! Prints CSV. `slots` is the number of messages in a superstep in which every vertex sends, and `busiest` is
//! the fullest node's layout against the mean. `combined` is the message slots that would be left on the second hop of a
//! square grid, if relays merged all that their row has for one vertex.

use std::cmp::Reverse;
use std::collections::{HashMap, HashSet};

use anyhow::{Context, Result, anyhow};
use phantom_format::graph::{Link, ShardId, Topology, Way, pack_block, shard_of};
use phantom_generate::Spec;
use phantom_layout::{Assignment, Census, Layout, Mirroring, Rule, Side};
use phantom_runtime::Workers;
use phantom_tables::{Chunk, Ids};
use rayon::prelude::*;

/// A graph whose vertices are numbered in the generator's order.
struct Graph {
    ids: Vec<i64>,
    degrees: Vec<u64>,
    edges: Vec<(u32, u32)>,
}

fn main() -> Result<()> {
    let args: Vec<String> = std::env::args().skip(1).collect();
    let ([model, edges], counts) = args.split_first_chunk().context("usage: census MODEL EDGES NODES...")?;
    let graph = generate(Spec::new(
        model.parse().map_err(|error| anyhow!("{error}"))?,
        edges.parse::<f64>()? as u64,
    ))?;

    let mut rules = vec![("full", Mirroring::Full.into()), ("none", Mirroring::None.into())];
    for (name, two_sided) in [("two-sided", true), ("merge-only", false)] {
        rules.extend([2, 3, 4, 8, 16, 64].map(|threshold| (name, Rule { two_sided, threshold })));
    }
    println!(
        "model,vertices,edges,nodes,placement,rule,threshold,mirrors,slots,bytes,mirror_bytes,busiest,combined"
    );
    for nodes in counts {
        let nodes: usize = nodes.parse()?;
        let regions = (graph.ids.len() / 8192).max(1);
        let placements = [
            ("hash", graph.ids.iter().map(|&id| shard_of(id, nodes as u32).index()).collect()),
            ("chunks by id", chunks(&graph, nodes, |v| graph.ids[v])),
            ("chunks by degree", chunks(&graph, nodes, |v| Reverse(graph.degrees[v]))),
            // The most that locality could give: this knows the regions that the payments model plants.
            ("chunks by region", chunks(&graph, nodes, |v| v % regions)),
        ];
        for (placement, ranks) in placements {
            let shards = shards(&graph, &ranks, nodes);
            for &(name, rule) in &rules[..if placement == "hash" { rules.len() } else { 3 }] {
                let (counted, combined): (Vec<_>, Vec<_>) = count(&shards, rule).into_iter().unzip();
                let sum = |part: fn(&Census) -> u64| counted.iter().map(part).sum::<u64>();
                let mirrors = sum(|census| census.mirrors);
                let bytes = sum(|census| census.bytes);
                let busiest = counted.iter().map(|census| census.bytes).max().unwrap_or(0);
                println!(
                    "{model},{},{},{nodes},{placement},{name},{},{mirrors},{},{bytes},{},{:.2},{}",
                    graph.ids.len(),
                    sum(|census| census.edges),
                    rule.threshold,
                    mirrors + sum(|census| census.phantoms),
                    sum(|census| census.mirror_bytes),
                    busiest as f64 * nodes as f64 / bytes as f64,
                    combined.iter().sum::<usize>(),
                );
            }
        }
    }
    Ok(())
}

fn generate(spec: Spec) -> Result<Graph> {
    let plan = spec.plan()?;
    let mut ids = Vec::new();
    for chunk in plan.vertices.iter().flat_map(|split| split.read()) {
        if let Chunk::Vertices { ids: Ids::Int(more), .. } = chunk? {
            ids.extend(more);
        }
    }
    let numbers: HashMap<i64, u32> = ids.iter().copied().zip(0..).collect();
    let edges =
        plan.edges.par_iter().flat_map_iter(|split| split.read()).flat_map_iter(|chunk| match chunk {
            Ok(Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst), .. }) => src.into_iter().zip(dst),
            _ => unreachable!("a generator gives integer edges and cannot fail"),
        });
    let edges: Vec<_> =
        edges.filter(|(src, dst)| src != dst).map(|(src, dst)| (numbers[&src], numbers[&dst])).collect();
    let mut degrees = vec![0; ids.len()];
    edges.iter().flat_map(|&(src, dst)| [src, dst]).for_each(|v| degrees[v as usize] += 1);
    Ok(Graph { ids, degrees, edges })
}

/// Each vertex's node, when the vertices are put in an order and cut into runs with equally many edges.
fn chunks<K: Ord + Send>(graph: &Graph, nodes: usize, key: impl Fn(usize) -> K + Sync) -> Vec<usize> {
    let mut order: Vec<usize> = (0..graph.ids.len()).collect();
    order.par_sort_by_key(|&v| key(v));
    let mut ranks = vec![0; order.len()];
    let mut passed = 0;
    for v in order {
        ranks[v] = passed * nodes / (2 * graph.edges.len() + 1);
        passed += graph.degrees[v] as usize;
    }
    ranks
}

/// One shard for each node.
fn shards(graph: &Graph, ranks: &[usize], nodes: usize) -> Vec<(Vec<i64>, Vec<u8>)> {
    let mut order: Vec<usize> = (0..graph.ids.len()).collect();
    order.par_sort_by_key(|&v| Reverse(graph.degrees[v]));
    let mut keys = vec![Vec::new(); nodes];
    let mut places = vec![(0, 0); order.len()];
    for v in order {
        places[v] = (ranks[v], keys[ranks[v]].len() as u32);
        keys[ranks[v]].push(graph.ids[v]);
    }
    let mut blocks = vec![Vec::new(); nodes * nodes];
    for &(src, dst) in &graph.edges {
        let src = places[src as usize];
        let dst = places[dst as usize];
        let (row, column, way) = if src < dst { (src, dst, Way::Out) } else { (dst, src, Way::In) };
        blocks[row.0 * nodes + column.0].push(Link::new(row.1, column.1, way));
    }
    let pack = |mut links: Vec<Link>| {
        links.sort_unstable();
        Link::collapse(&mut links, false);
        pack_block(&links)
    };
    let blocks: Vec<_> = blocks.into_par_iter().map(pack).collect();
    let shard = |(a, keys): (usize, Vec<i64>)| {
        let mine: Vec<_> = (0..nodes).map(|b| &blocks[a.min(b) * nodes + a.max(b)]).collect();
        let topology = Topology::encode(ShardId(a as u32), keys.len() as u32, &mine);
        (keys, topology)
    };
    keys.into_iter().enumerate().map(shard).collect()
}

fn count(shards: &[(Vec<i64>, Vec<u8>)], rule: Rule) -> Vec<(Census, usize)> {
    let sizes = shards.iter().map(|(keys, _)| keys.len() as u32).collect();
    let assignment = Assignment { ranks: (0..shards.len() as u32).collect(), sizes, nodes: shards.len() };
    let census = |(rank, (keys, topology)): (usize, &(Vec<i64>, Vec<u8>))| {
        let topology = Topology::decode(topology.clone().into()).expect("it was just encoded");
        let layout =
            Layout::build(&assignment, rank, vec![(keys.clone(), topology)], rule, &Workers::inline())
                .expect("a graph that fits one process can be numbered");
        (layout.census(), combined(&layout.sides[1]))
    };
    shards.par_iter().enumerate().map(census).collect()
}

/// A message slot to a read copy stands for one sender, so it merges with no other.
fn combined(arriving: &Side) -> usize {
    let of_row = |row: &[phantom_layout::PeerSlots]| {
        let terminals = row.iter().flat_map(|slots| slots.mirrored.start..slots.phantoms.end);
        let masters: HashSet<_> =
            terminals.map(|terminal| arriving.terminals.get(terminal).number()).collect();
        masters.len() + row.iter().map(|slots| slots.mirrors.len()).sum::<usize>()
    };
    arriving.peers.chunks(arriving.peers.len().isqrt()).map(of_row).sum()
}
