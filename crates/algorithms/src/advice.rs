//! What to do instead, for a field that other tools have and an algorithm here lacks.

/// The advice for a job of `algorithm` that has the unknown `field`, if its purpose can be guessed.
pub fn instead_of(algorithm: &str, field: &str) -> Option<&'static str> {
    Some(match (algorithm, field) {
        ("bfs" | "sssp" | "temporal_reach", "target" | "targets") => {
            r#"a search has no target, so give "paths": true and ask for the path with `result --path-to`"#
        }
        ("temporal_reach", "window") => {
            r#"bound the times with an `edge_where`, such as "ts BETWEEN '2026-03-01' AND '2026-03-03'""#
        }
        ("pagerank", "personalization" | "source_weights") => {
            "all `sources` weigh the same, so run one job for each group of them"
        }
        _ => return None,
    })
}
