//! The `phantom` command with one more algorithm, `origin`.
//!
//! Start a cluster with this binary, and submit `{"name": "o", "algorithm": "origin", "max_hops": 3}`.

use phantom::engine::{Direction, Graph, Key, Min, Output, Result, Vertex};
use phantom::{Algorithm, Registry};
use serde::Deserialize;

/// Gives each vertex the smallest id from which it can be reached in at most `max_hops`.
#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Origin {
    max_hops: Option<u64>,
}

impl Algorithm for Origin {
    fn columns(&self) -> &'static [&'static str] {
        &["origin"]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let vertices = graph.vertices();
        let origin = graph.field();
        let mailbox = graph.mailbox();
        let adopt = |v: Vertex, key: Min<i64>| {
            origin.set(v, key);
            mailbox.send(v, key);
        };

        graph.vertex_map(&vertices, |v| adopt(v, Min(v.key())));
        for _ in 0..self.max_hops.unwrap_or(u64::MAX) {
            if !graph.edge_map(Direction::Out, &mailbox, &vertices).await? {
                break;
            }
            graph.for_each_received(&mailbox, |v, key| {
                if key < origin.get(v) {
                    adopt(v, key);
                }
            });
        }
        Ok(graph.output(&vertices, |v| Key(origin.get(v).0)))
    }
}

fn main() -> std::process::ExitCode {
    phantom::main(Registry::standard().with::<Origin>("origin"))
}
