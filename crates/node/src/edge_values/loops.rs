//! Hides the rows of self-loops from the jobs whose edges have none.

use phantom_filter::RowAnswers;
use phantom_format::columns::Bitmap;
use phantom_format::graph::{Malformed, Span};
use phantom_layout::EdgeOrder;

use super::chunks::{Chunk, Stored};

/// A chunk whose edges are numbered without the self-loops. Their rows never pass, and go with the edge before them or with no span.
pub struct WithoutLoops {
    pub chunk: Chunk,
    pub starts: Bitmap,
    hidden: Bitmap,
}

impl WithoutLoops {
    /// There is none if `order` numbers the chunk's edges as they are stored.
    pub fn of(Stored { chunk, starts, .. }: &Stored, order: &EdgeOrder) -> Result<Option<Self>, Malformed> {
        let loops = order.topologies()[chunk.local_shard].omitted_loops();
        if loops.is_empty() {
            return Ok(None);
        }
        let renumbered = |edge: u64| edge - loops.partition_point(|&it| it < edge) as u64;
        let mut hidden = Vec::new();
        let mut spans = Vec::new();
        for span in &chunk.spans {
            if span.other != chunk.holder {
                spans.push(span.clone());
                continue;
            }
            let mut left = &loops[loops.partition_point(|&it| it < span.edges.start)..];
            let mut first_row = None;
            for (edge, rows) in span.rows_by_edge(starts)? {
                if left.first() == Some(&edge) {
                    left = &left[1..];
                    hidden.extend(rows.map(|row| row as u32));
                } else {
                    first_row.get_or_insert(rows.start);
                }
            }
            let edges = renumbered(span.edges.start)..renumbered(span.edges.end);
            spans.extend(first_row.map(|first| Span { edges, rows: first..span.rows.end, ..span.clone() }));
        }
        let hidden = Bitmap::of_rows(hidden, starts.len());
        Ok(Some(Self { chunk: Chunk { spans, ..**chunk }, starts: starts.without(&hidden), hidden }))
    }

    /// Takes the hidden rows out of some answers.
    pub fn hide(&self, answers: &mut RowAnswers) {
        answers.passing = answers.passing.without(&self.hidden);
        answers.flawed.iter_mut().for_each(|(_, rows)| *rows = rows.without(&self.hidden));
    }
}
