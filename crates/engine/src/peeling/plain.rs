//! Subgraphs that one node holds whole: their packed edges, and the plain peeling of Batagelj and Zaversnik (2003).

use phantom_runtime::varint;

use crate::wire::BATCH_BYTES;

/// Some edges of a subgraph, each given once, in batches that start with the subgraph's tag.
///
/// A row is a vertex, then one more than the gap to each of some neighbours, and then a zero.
pub(super) struct PackedEdges {
    tag: u8,
    pub batches: Vec<Vec<u8>>,
}

impl PackedEdges {
    pub fn new(tag: u8) -> Self {
        Self { tag, batches: Vec::new() }
    }

    /// Adds the edges between a vertex and some neighbours, which ascend.
    pub fn add(&mut self, vertex: u32, neighbours: impl Iterator<Item = u32>) {
        let mut neighbours = neighbours.peekable();
        while neighbours.peek().is_some() {
            if self.batches.last().is_none_or(|batch| batch.len() >= BATCH_BYTES) {
                self.batches.push(vec![self.tag]);
            }
            let batch = self.batches.last_mut().expect("there is one");
            varint::put(batch, vertex.into());
            let mut previous = 0;
            while batch.len() < BATCH_BYTES
                && let Some(neighbour) = neighbours.next()
            {
                varint::put(batch, u64::from(neighbour - previous) + 1);
                previous = neighbour;
            }
            batch.push(0);
        }
    }
}

#[inline]
fn for_each_edge(batches: &[Vec<u8>], mut visit: impl FnMut(usize, usize)) {
    for batch in batches {
        let mut bytes = &batch[1..];
        while let Some(vertex) = varint::read(&mut bytes) {
            let mut neighbour = 0;
            while let Some(gap @ 1..) = varint::read(&mut bytes) {
                neighbour += gap - 1;
                visit(vertex as usize, neighbour as usize);
            }
        }
    }
}

/// The core number of each vertex. The edges must have fewer than 2^32 ends.
pub(super) fn core_numbers(vertices: usize, batches: Vec<Vec<u8>>) -> Vec<u32> {
    let mut degrees = vec![0u32; vertices];
    for_each_edge(&batches, |u, v| {
        degrees[u] += 1;
        degrees[v] += 1;
    });
    // Each row is filled from its end, so these become the starts.
    let mut starts = vec![0; vertices + 1];
    let mut entries = 0;
    for (start, degree) in starts.iter_mut().zip(degrees.iter().chain([&0])) {
        entries += degree;
        *start = entries;
    }
    let mut neighbours = vec![0u32; entries as usize];
    for_each_edge(&batches, |u, v| {
        for (from, to) in [(u, v), (v, u)] {
            starts[from] -= 1;
            neighbours[starts[from] as usize] = to as u32;
        }
    });
    drop(batches);

    // A degree never falls below the present core, so each ends as its vertex's core number.
    let mut remaining = Vec::from_iter(0..vertices as u32);
    while let Some(core) = remaining.iter().map(|&v| degrees[v as usize]).min() {
        let mut leaving = Vec::from_iter(remaining.iter().copied().filter(|&v| degrees[v as usize] == core));
        while let Some(v) = leaving.pop() {
            for &neighbour in &neighbours[starts[v as usize] as usize..starts[v as usize + 1] as usize] {
                let degree = degrees[neighbour as usize];
                degrees[neighbour as usize] = degree - u32::from(degree > core);
                if degree == core + 1 {
                    leaving.push(neighbour);
                }
            }
        }
        remaining.retain(|&v| degrees[v as usize] > core);
    }
    degrees
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_row_of_a_hub_may_span_several_batches() {
        // Two hubs share all the other vertices but the last, which only one of them has.
        let last = 3 * BATCH_BYTES as u32;
        let mut edges = PackedEdges::new(7);
        edges.add(0, 2..last);
        edges.add(1, 2..=last);
        assert!(edges.batches.iter().all(|batch| batch[0] == 7 && batch.len() < BATCH_BYTES + 16));
        let cores = core_numbers(last as usize + 1, edges.batches);
        assert_eq!(cores, [vec![2; last as usize], vec![1]].concat());
    }
}
