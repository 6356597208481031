//! Every entry is given its own edge, and every edge its own rows.

use phantom_format::columns::{Bitmap, Kind};
use phantom_format::graph::link_shards;
use phantom_format::jobs::Wanted;
use phantom_runtime::Workers;

use super::*;
use crate::builder::tests::skewed_graph;
use crate::{Assignment, Layout, Mirroring};

#[test]
fn each_entry_and_phantom_has_the_number_of_its_own_edge() {
    let (placement, edges) = skewed_graph();
    let sizes = Vec::from_iter(placement.iter().map(|keys| keys.len() as u32));
    let shards = link_shards(placement, &edges);
    let workers = Workers::new(4);
    for (ranks, nodes) in [([0; 7], 1), ([0, 1, 1, 0, 0, 1, 1], 2), ([3, 0, 0, 1, 3, 0, 1], 4)] {
        let assignment = Assignment { ranks: ranks.to_vec(), sizes: sizes.clone(), nodes };
        for mode in [Mirroring::Partial, Mirroring::Full, Mirroring::None] {
            let build = |rank: usize| {
                let held = shards.iter().zip(ranks).filter(|&(_, it)| it as usize == rank);
                let held = Vec::from_iter(held.map(|(shard, _)| shard.clone()));
                let topologies = held.iter().map(|(_, topology)| topology.clone()).collect();
                let layout = Layout::build(&assignment, rank, held, mode, &workers).unwrap();
                let order = EdgeOrder::new(&layout.numbering, topologies, &workers).unwrap();
                let mut ends = vec![[0; 2]; order.edges()];
                for local_shard in 0..order.topologies().len() {
                    order.for_ends(local_shard, |index, side, far, edge| {
                        ends[edge as usize][side] = layout.key_at(local_shard, index);
                        ends[edge as usize][1 - side] =
                            shards[far.0 as u32 as usize].0[(far.0 >> 32) as usize];
                    });
                }
                (layout.edge_numbers(&order, &workers), ends, layout)
            };
            let built = Vec::from_iter((0..nodes).map(build));
            (0..nodes).for_each(|rank| (0..2).for_each(|side| assert_ends_are_right(&built, rank, side)));
        }
    }
}

/// A node's edges' numbers, by number the keys of their sources and targets, and its layout.
type Built = (Beside<u32>, Vec<[i64; 2]>, Layout);

fn assert_ends_are_right(built: &[Built], rank: usize, side: usize) {
    let (numbers, ends, layout) = &built[rank];
    let lists = &layout.sides[side];
    let edge =
        |near: usize, far: i64| if side == 0 { [layout.key(near), far] } else { [far, layout.key(near)] };
    let mut mirrored_keys = Vec::new();
    for (slots, (.., peer)) in lists.peers.iter().zip(built) {
        let far = &peer.sides[1 - side];
        let far_key = |terminal| peer.key(far.terminals.get(terminal).number());
        mirrored_keys.extend(far.peers[rank].mirrored.clone().map(far_key));
        for (near, far) in slots.phantoms.clone().zip(far.peers[rank].phantoms.clone()) {
            assert_eq!(
                ends[numbers.terminals[side][near] as usize],
                edge(lists.terminals.get(near).number(), far_key(far))
            );
        }
    }
    for (mirror, &far) in mirrored_keys.iter().enumerate() {
        for (position, member) in lists.members.positions(mirror).zip(lists.members.row(mirror)) {
            assert_eq!(ends[numbers.members[side][position] as usize], edge(member.number(), far));
        }
    }
    for master in 0..layout.numbering.masters() {
        for (position, proxy) in lists.neighbours.positions(master).zip(lists.neighbours.row(master)) {
            let far = match proxy.number().checked_sub(lists.mirror_proxies().start) {
                Some(mirror) => mirrored_keys[mirror],
                None => layout.key(proxy.number()),
            };
            assert_eq!(ends[numbers.neighbours[side][position] as usize], edge(master, far));
        }
    }
}

#[test]
fn an_edges_value_does_not_depend_on_where_chunks_cut_its_rows() {
    let scramble = |number: usize| (number as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 40;
    let rows_of = |edge: usize| if edge % 50 == 7 { 300 } else { 1 + scramble(edge) as usize % 3 };
    let edge_of = Vec::from_iter((0..400).flat_map(|edge| std::iter::repeat_n(edge, rows_of(edge))));
    let passes = |row: usize| scramble(row) % 3 > 0 && edge_of[row] != 57;
    let time =
        |row: usize| [i64::MIN, i64::MAX].get(row % 40).copied().unwrap_or(scramble(row) as i64 % 99 - 50);
    let weight = |row: usize| (scramble(row) % 64) as f64 / 4.0;
    let workers = Workers::inline();
    let text = String::new;
    for wanted in [Wanted::Presence, Wanted::Sum(text()), Wanted::Least(text()), Wanted::Times(text())] {
        let rows = 0..edge_of.len();
        let is_time = matches!(wanted, Wanted::Times(_));
        let bits = Vec::from_iter(
            rows.clone().map(|it| if is_time { time(it) as u64 } else { weight(it).to_bits() }),
        );
        for span in [1, 2, 64, 130, 5000] {
            let starts =
                Bitmap::from_iter(rows.clone().map(|it| it % span == 0 || edge_of[it - 1] != edge_of[it]));
            let passing = rows.clone().map(passes).collect();
            let mut values = EdgeValues::new(wanted.clone(), Kind::Int, 400, &workers);
            let filling = values.filling();
            for first in rows.clone().step_by(span).rev() {
                let rows = first..rows.end.min(first + span);
                filling.add(edge_of[first], Folded::of(&wanted, rows, &starts, &passing, &bits));
            }
            filling.finish(&workers);
            let piece = |first: usize| {
                (
                    edge_of[first],
                    Folded::of(&wanted, first..rows.end.min(first + span), &starts, &passing, &bits),
                )
            };
            let pieces = Vec::from_iter(rows.clone().step_by(span).map(piece));
            let kept = KeptEdges::of([&pieces[..]].into_iter(), 400, &workers);
            let thinned = EdgeValues::among(&kept, wanted.clone(), Kind::Int, pieces, &workers);
            assert!(kept.bits().iter().eq((0..400).filter(|&edge| values.has(edge as u32))));
            for (edge, number) in kept.bits().iter().map(|edge| edge as u32).zip(0..) {
                assert!(match wanted {
                    Wanted::Presence => thinned.has(number),
                    Wanted::Times(_) =>
                        thinned.with_times(number, |own| values.with_times(edge, |all| own == all)),
                    _ => thinned.weight(number) == values.weight(edge),
                });
            }
            for edge in 0..400 {
                let own = || rows.clone().filter(|&row| edge_of[row] == edge as usize && passes(row));
                assert_eq!(values.has(edge), own().count() > 0, "{wanted:?}, {span}, {edge}");
                match wanted {
                    _ if !values.has(edge) => {}
                    Wanted::Presence => {}
                    Wanted::Sum(_) => assert_eq!(values.weight(edge), own().map(weight).sum::<f64>()),
                    Wanted::Least(_) => {
                        assert_eq!(Some(values.weight(edge)), own().map(weight).reduce(f64::min))
                    }
                    Wanted::Times(_) => {
                        let expected = std::collections::BTreeSet::from_iter(own().map(time));
                        assert!(values.with_times(edge, |times| times.iter().eq(&expected)));
                    }
                }
            }
        }
    }
}

#[test]
fn jobs_that_mostly_agree_on_their_weights_hold_little_and_each_reads_its_own() {
    const EDGES: usize = 150_001;
    let workers = Workers::new(3);
    let wanted = Wanted::Sum(String::new());
    // Each job has a window of the edges, which the first lacks in part. Some weigh 0, and a few weigh differently in each.
    let weight = |job: usize, edge: usize| {
        let own = if edge % 17 == 3 { job / 2 } else { 0 };
        ((edge / 5 + job) % 7 < 4).then_some((edge % 1000 + own) as f64)
    };
    let mut common = CommonWeights::new(EDGES, &workers);
    for job in 0..6 {
        let bits = Vec::from_iter((0..EDGES).map(|edge| weight(job, edge).unwrap_or(1.0).to_bits()));
        let passing = (0..EDGES).map(|edge| weight(job, edge).is_some()).collect();
        let mut values = EdgeValues::new(wanted.clone(), Kind::Float, EDGES, &workers);
        let filling = values.filling();
        filling.add(0, Folded::of(&wanted, 0..EDGES, &Bitmap::ones(EDGES), &passing, &bits));
        filling.finish(&workers);
        common.add(values, &workers);
    }
    for (job, values) in common.finish().enumerate() {
        assert!(values.size() < EDGES, "job {job} holds {} bytes", values.size());
        assert_eq!(values.range_of_weights().map(|[least, _]| least), Some(1.0));
        let mut read = vec![0.0; EDGES - 64];
        values.read_weights(64, &mut read);
        for edge in 0..EDGES {
            let expected = weight(job, edge);
            assert_eq!(values.has(edge as u32), expected.is_some(), "{job}, {edge}");
            let found =
                [values.weight(edge as u32)].into_iter().chain(edge.checked_sub(64).map(|at| read[at]));
            found.for_each(|it| assert_eq!((!it.is_nan()).then_some(it), expected, "{job}, {edge}"));
        }
    }
}
