//! Every vertex on any of the shortest cycles through a source, with the least length among those that it is on.
//!
//! A search forwards gives each source the length L of its cycles. A search back from it then goes only to vertices whose
//! distance is one less at each step, from L − 1 down. Those are the ones with d(source, v) + d(v, source) = L.

use bytemuck::Zeroable;
use phantom_engine::{Direction, Graph, Merge, Or, Output, Result, Vertex};

use crate::landmarks::{Distances, FirstForEachBit, Landmarks, bit_of};

/// One more than the longest cycle that may be asked for.
const LENGTHS: usize = 11;

pub async fn find(graph: &mut Graph, max_length: u8) -> Result<Output> {
    let vertices = graph.vertices();
    let waiting = graph.sources();
    let members = graph.set();
    let length = graph.field::<u8>();
    let distances = graph.field::<Distances>();
    let mailbox = graph.mailbox();
    let first = graph.aggregator(FirstForEachBit::NOTHING);
    // For each length, the landmarks whose shortest cycles have it.
    let with_length = graph.aggregator([Landmarks::NOTHING; LENGTHS]);
    let rounds = graph.start_loop(0u8)?;
    loop {
        graph.aggregate(&first, &waiting, FirstForEachBit::of).await?;
        let landmarks = graph.filter(&waiting, |v| first.get(v).0[bit_of(v)] == v.address());
        let reached = graph.set();

        // A landmark has not reached itself at first, so its distance from itself will be the length of its cycles.
        graph.vertex_map(&landmarks, |v| mailbox.send(v, Landmarks(1 << bit_of(v))));
        for depth in 1..=max_length {
            let is_last = depth == max_length;
            graph.edge_map(Direction::Out, &mailbox, if is_last { &landmarks } else { &vertices }).await?;
            graph.for_each_received(&mailbox, |v, Landmarks(come)| {
                let mut known = distances.get(v);
                let new = known.insert(come, depth);
                distances.set(v, known);
                reached.insert(v);
                mailbox.send(v, Landmarks(new).only_if(!is_last));
            });
        }
        let own_length = |v: Vertex| {
            std::array::from_fn(|length| Landmarks(distances.get(v).at(length as u8) & 1 << bit_of(v)))
        };
        graph.aggregate(&with_length, &landmarks, own_length).await?;

        for depth in (1..=max_length).rev() {
            let join = |v: Vertex, Landmarks(come)| {
                let on_cycles = come & distances.get(v).at(depth);
                let Some(least) = with_length.get(v).iter().position(|with| with.0 & on_cycles != 0) else {
                    return;
                };
                length.update(
                    v,
                    |known| if members.contains(v) { known.min(least as u8) } else { least as u8 },
                );
                members.insert(v);
                mailbox.send(v, Landmarks(on_cycles).only_if(depth > 1));
            };
            let own = |v: Vertex| Landmarks(u128::from(landmarks.contains(v)) << bit_of(v));
            graph.edge_map(Direction::In, &mailbox, &reached).await?;
            graph.vertex_map(&reached, |v| join(v, mailbox.received(v).merge(own(v))));
        }

        graph.vertex_map(&reached, |v| distances.set(v, Distances::zeroed()));
        graph.vertex_map(&landmarks, |v| waiting.remove(v));
        drop((landmarks, reached));
        if graph.reduce(&waiting, |_| Or(1u8)).await? == Or(0) {
            return Ok(graph.output(&members, |v| u32::from(length.get(v))));
        }
        graph.next_round(&rounds)?;
    }
}
