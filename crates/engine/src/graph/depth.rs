//! Telling when a search is too deep to go on with a barrier for each level.
//!
//! A [sparse push](Graph::sparse_push) takes many hops within a node between barriers. But tasks cannot share one, a
//! cascade keeps few threads busy, and it gains nothing where most edges are cut. So the choice is made by a model.

use bytemuck::{Pod, Zeroable};

use super::handle::Graph;
use super::search::Search;
use crate::error::Result;
use crate::merge::Merge;
use crate::state::Message;

/// A search is judged at this depth, and whenever its depth has doubled since. Skewed graphs end well before it.
const FIRST_DEPTH: u64 = 24;

/// The supersteps that a cascade takes to cross a well-placed graph, however small.
const LEAST_CROSSINGS: f64 = 16.0;

/// About how many vertices a cascade settles in the time of a barrier between machines.
const VERTICES_A_BARRIER: f64 = 16384.0;

/// How much more often the worst path crosses between nodes than the average edge does.
const WORST_PATH: f64 = 4.0;

/// What the model needs to know, summed over the nodes.
#[derive(Clone, Copy, PartialEq, Pod, Zeroable)]
#[repr(C)]
struct Survey {
    nodes: u64,
    vertices: u64,
    unseen: u64,
    edge_ends: u64,
    slot_ends: u64,
}

impl Merge for Survey {
    const NOTHING: Self = Self { nodes: 0, vertices: 0, unseen: 0, edge_ends: 0, slot_ends: 0 };

    fn merge(self, other: Self) -> Self {
        Self {
            nodes: self.nodes + other.nodes,
            vertices: self.vertices + other.vertices,
            unseen: self.unseen + other.unseen,
            edge_ends: self.edge_ends + other.edge_ends,
            slot_ends: self.slot_ends + other.slot_ends,
        }
    }
}

impl Survey {
    /// Whether a cascade for each of so many tasks would take less time than the levels that they would share.
    fn favours_cascades(self, depth: u64, max_depth: u64, tasks: usize) -> bool {
        let seen = (self.vertices - self.unseen).max(1);
        // What a search has seen grows at least with the square of its depth, unless the graph is a chain. A chain is
        // caught by taking a search to have as far to go as it has come.
        let growth = (self.vertices as f64 / seen as f64).sqrt().max(2.0);
        let last_level = (depth as f64 * growth).min(max_depth as f64);
        let cut = self.slot_ends as f64 / self.edge_ends.max(1) as f64;
        let crossings = LEAST_CROSSINGS + last_level * cut * WORST_PATH;
        let cascade = crossings + self.vertices as f64 / VERTICES_A_BARRIER;
        self.nodes > 1 && cascade * (tasks as f64) < last_level - depth as f64
    }
}

impl<M: Message> Search<M> {
    /// Whether the program would end sooner by giving the search up, and using cascades of
    /// [sparse pushes](Graph::sparse_push) instead.
    ///
    /// Ask before every step, which is nearly always free. In a rehearsal the answer is yes at once, so that the
    /// cascades' memory is reserved. So the rest of the search may make no further containers.
    pub async fn is_too_deep(&self, graph: &mut Graph, max_depth: Option<u64>) -> Result<bool> {
        let max_depth = max_depth.unwrap_or(u64::MAX);
        let depth = self.depth();
        Ok(match graph.engine.checkpoints.is_rehearsing() {
            _ if max_depth <= 2 * FIRST_DEPTH => false,
            true => true,
            _ if !(depth.is_multiple_of(FIRST_DEPTH) && (depth / FIRST_DEPTH).is_power_of_two()) => false,
            _ => {
                let here = self.survey(graph);
                graph.merge_nodes(here).await?.favours_cascades(depth, max_depth, 1)
            }
        })
    }

    fn survey(&self, graph: &Graph) -> Survey {
        let context = &graph.engine.context;
        let layout = &*context.layout;
        let masters = context.masters();
        Survey {
            nodes: 1,
            vertices: graph.subgraph.vertices.count(0..masters) as u64,
            unseen: self.unseen().bits.count(0..masters) as u64,
            edge_ends: layout
                .sides
                .iter()
                .map(|side| side.neighbours.len() + side.terminal_count())
                .sum::<usize>() as u64,
            slot_ends: (layout.marks() - masters) as u64,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_few_searches_of_a_well_placed_deep_graph_on_several_nodes_turn_to_cascades() {
        let roads = Survey {
            nodes: 8,
            vertices: 1_500_000,
            unseen: 1_499_000,
            edge_ends: 8_000_000,
            slot_ends: 3_400,
        };
        let favours =
            |survey: Survey, max_depth, tasks| survey.favours_cascades(FIRST_DEPTH, max_depth, tasks);
        assert!(favours(roads, u64::MAX, 4));
        assert!(!favours(roads, u64::MAX, 64));
        assert!(!favours(roads, 100, 1));
        assert!(!favours(Survey { nodes: 1, slot_ends: 0, ..roads }, u64::MAX, 1));
        assert!(!favours(Survey { slot_ends: 6_000_000, ..roads }, u64::MAX, 1));
        assert!(!favours(Survey { unseen: 400_000, ..roads }, u64::MAX, 1));
    }
}
