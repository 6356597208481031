//! PageRank on the simple undirected graph, for one job. A walk follows edges only one way, so this uses a mailbox.

use phantom_engine::{Cost, Direction, Field, Graph, Needs, Result, Sum, Vertex};

/// The ranks after some iterations.
pub struct Ranks {
    pub rank: Field<f64>,
    pub iterations: u64,
    /// How much the last iteration changed them, in L1.
    pub change: f64,
}

pub fn needs() -> Needs {
    let mailboxes = Cost::of_mailbox::<Sum<f64>>().max(Cost::of_mailbox::<Sum<u32>>());
    let state = mailboxes + Cost::bytes(size_of::<f64>() + size_of::<u32>()) + Cost::bits(1);
    Needs { state, row_bytes: size_of::<f32>(), ..Needs::default() }
}

/// Iterates on a job's graph so many times, or until an iteration changes the ranks by less than a tolerance, or the job is
/// withdrawn.
pub async fn iterate(
    graph: &mut Graph,
    job: usize,
    damping: f64,
    most: u64,
    tolerance: f64,
) -> Result<Ranks> {
    graph.enter(job);
    let vertices = graph.vertices();
    let degree = graph.degrees(Direction::Both).await?;
    let sources = graph.sources();
    let share_of_a_source = 1.0 / graph.count(&sources).await?.max(1) as f64;
    let teleport = |v: Vertex| if sources.contains(v) { share_of_a_source } else { 0.0 };
    let rank = graph.field();
    let shares = graph.mailbox();
    graph.vertex_map(&vertices, |v| rank.set(v, teleport(v)));

    let mut change = f64::INFINITY;
    let mut iteration = graph.start_loop(0)?;
    while *iteration < most && graph.is_open(job) {
        let dangling = graph.reduce(&vertices, |v| {
            shares.send(v, Sum(rank.get(v) / f64::from(degree.get(v).max(1))));
            Sum(if degree.get(v) == 0 { rank.get(v) } else { 0.0 })
        });
        let Sum(dangling) = dangling.await?;
        graph.edge_map(Direction::Both, &shares, &vertices).await?;
        let changes = graph.reduce(&vertices, |v| {
            let old = rank.get(v);
            rank.set(v, damping * shares.received(v).0 + teleport(v) * (1.0 - damping + damping * dangling));
            Sum((rank.get(v) - old).abs())
        });
        Sum(change) = changes.await?;
        *iteration += 1;
        if change < tolerance || *iteration == most {
            break;
        }
        graph.next_round(&iteration)?;
    }
    Ok(Ranks { rank, iterations: *iteration, change })
}
