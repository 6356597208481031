//! The rows of one batch's timeline, which stay within a fixed size.

use phantom_api::{GroupTimeline, Span};

pub const MOST_ROWS: usize = 128;
pub const MOST_SPANS: usize = 512;

/// Adds a span to the row of the group that has so many nodes from `first_node` on.
pub fn insert(rows: &mut Vec<GroupTimeline>, first_node: &str, nodes: u32, span: Span) {
    let known = rows.iter().position(|row| row.nodes == nodes && row.first_node == first_node);
    let index = known.unwrap_or(rows.len().min(MOST_ROWS - 1));
    if index == rows.len() {
        let is_overflow = index == MOST_ROWS - 1;
        let first_node = if is_overflow { String::new() } else { first_node.to_owned() };
        rows.push(GroupTimeline { first_node, nodes, spans: Vec::new() });
    }
    let spans = &mut rows[index].spans;
    spans.insert(spans.partition_point(|other| other.start <= span.start), span);
    if rows.iter().map(|row| row.spans.len()).sum::<usize>() > MOST_SPANS {
        join_shortest_pair(rows);
    }
}

/// Joins the two neighbours that together take the least time, so that long passes and long gaps stay as they are.
fn join_shortest_pair(rows: &mut [GroupTimeline]) {
    let mut shortest = (f64::INFINITY, 0, 0);
    for (row, group) in rows.iter().enumerate() {
        for (first, [earlier, later]) in group.spans.array_windows().enumerate() {
            let seconds = earlier.end.max(later.end) - earlier.start;
            if seconds < shortest.0 {
                shortest = (seconds, row, first);
            }
        }
    }
    let (_, row, first) = shortest;
    let later = rows[row].spans.remove(first + 1);
    let joined = &mut rows[row].spans[first];
    if joined.work != later.work {
        joined.work = "mixed".into();
    }
    joined.end = joined.end.max(later.end);
    joined.state = joined.state.max(later.state);
    joined.attempts = joined.attempts.saturating_add(later.attempts);
    joined.jobs = joined.jobs.saturating_add(later.jobs);
    joined.supersteps += later.supersteps;
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_huge_batch_on_a_thousand_groups_stays_small_and_keeps_its_tail() {
        let span =
            |work: &str, start, end| Span { work: work.into(), start, end, attempts: 1, ..Span::default() };
        let mut rows = Vec::new();
        for pass in 0..20_000 {
            let start = f64::from(pass / 1000);
            insert(&mut rows, &format!("node-{}", pass % 1000), 1, span("bfs", start, start + 1.0));
        }
        let tail = span("betweenness", 20.0, 90.0);
        insert(&mut rows, "node-7", 1, tail.clone());

        let spans = || rows.iter().flat_map(|row| &row.spans);
        assert_eq!((rows.len(), spans().count()), (MOST_ROWS, MOST_SPANS));
        assert_eq!(spans().map(|span| span.attempts).sum::<u32>(), 20_001);
        assert_eq!(rows[7].spans.last(), Some(&tail));
    }
}
