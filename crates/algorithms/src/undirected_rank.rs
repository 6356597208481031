//! PageRank on the undirected graph, for one job. A walk follows edges only one way, so this uses a mailbox.

use phantom_engine::{Cost, Direction, Field, Graph, Mailbox, Max, Needs, Result, Sum, Vertex, WeightScale};

/// The ranks after some iterations.
pub struct Ranks {
    pub rank: Field<f64>,
    pub iterations: u64,
    /// How much the last iteration changed them, in L1.
    pub change: f64,
    /// Whether that was less than the tolerance, or there is no rank to change.
    pub has_converged: bool,
}

pub fn needs(is_weighted: bool) -> Needs {
    let mailbox = Cost::of_mailbox::<Sum<f64>>();
    let mailbox = if is_weighted { mailbox.with_stored_mirrors() } else { mailbox };
    let state = mailbox + Cost::bytes(2 * size_of::<f64>()) + Cost::bits(1);
    Needs { state, row_bytes: size_of::<f32>(), ..Needs::default() }
}

/// Iterates on the only job's graph so many times, or until an iteration changes the ranks by less than a tolerance, or the job is
/// withdrawn.
pub async fn iterate(
    graph: &mut Graph,
    is_weighted: bool,
    damping: f64,
    most: u64,
    tolerance: f64,
) -> Result<Ranks> {
    let vertices = graph.vertices();
    let scale = if is_weighted { Some(graph.weight_scale().await?) } else { None };
    let shares = graph.mailbox();
    let degree = graph.field::<f64>();
    graph.vertex_map(&vertices, |v| shares.send(v, Sum(1.0)));
    spread(graph, &shares, scale).await?;
    graph.vertex_map(&vertices, |v| degree.set(v, shares.received(v).0));
    if let Some(scale) = scale.filter(|it| it.ceiling.is_some()) {
        let Max(greatest) = graph.reduce(&vertices, |v| Max(degree.get(v).to_bits())).await?;
        scale.check(f64::from_bits(greatest))?;
    }

    let sources = graph.sources();
    let count = graph.count(&sources).await?;
    let has_converged = |change: f64| change < tolerance || (count == 0 && change == 0.0);
    let share_of_a_source = 1.0 / count.max(1) as f64;
    let teleport = |v: Vertex| if sources.contains(v) { share_of_a_source } else { 0.0 };
    let rank = graph.field();
    graph.vertex_map(&vertices, |v| rank.set(v, teleport(v)));

    let mut change = f64::INFINITY;
    let mut iteration = graph.start_loop(0)?;
    while *iteration < most && graph.is_open(0) {
        let dangling = graph.reduce(&vertices, |v| {
            let is_dangling = degree.get(v) == 0.0;
            shares.send(v, Sum(if is_dangling { 0.0 } else { rank.get(v) / degree.get(v) }));
            Sum(if is_dangling { rank.get(v) } else { 0.0 })
        });
        let Sum(dangling) = dangling.await?;
        spread(graph, &shares, scale).await?;
        let changes = graph.reduce(&vertices, |v| {
            let old = rank.get(v);
            rank.set(v, damping * shares.received(v).0 + teleport(v) * (1.0 - damping + damping * dangling));
            Sum((rank.get(v) - old).abs())
        });
        Sum(change) = changes.await?;
        *iteration += 1;
        if has_converged(change) || *iteration == most {
            break;
        }
        graph.next_round(&iteration)?;
    }
    Ok(Ranks { rank, iterations: *iteration, change, has_converged: has_converged(change) })
}

/// Sends each share to all neighbours. Given the scale of the weights, each edge multiplies it by its own.
async fn spread(graph: &mut Graph, shares: &Mailbox<Sum<f64>>, scale: Option<WeightScale>) -> Result<bool> {
    let vertices = graph.vertices();
    let Some(scale) = scale else { return graph.edge_map(Direction::Both, shares, &vertices).await };
    graph
        .edge_map_with(Direction::Both, shares, &vertices, |Sum(it), edge| {
            Sum(it * (edge.weight() * scale.factor))
        })
        .await
}
