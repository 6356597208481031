//! Gives the jobs of a pass the values that they want for the edges. No checkpoint holds those, so every attempt reads them.

use std::sync::{Arc, LazyLock};

use phantom_algorithms::{EdgeInput, Input, Thinning};
use phantom_bsp::Rounds;
use phantom_format::columns::Bitmap;
use phantom_layout::{Beside, EdgeOrder, Layout};
use phantom_protocol::Fault;
use phantom_runtime::Workers;
use tracing::debug;

use super::derived;
use crate::edge_values::{EdgeRequest, Valued};
use crate::memory::affordable_workers;
use crate::row_reader::RowReader;

/// Gives the layout that the jobs run on. A job that has been withdrawn is read for too, because a replay must find the same jobs failed
/// as the first attempt did.
pub async fn add_values(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    inputs: &mut [Input],
    resumes: bool,
) -> Result<Arc<Layout>, Fault> {
    let algorithms = reader.node.config.algorithms;
    let mut thinning = algorithms.thinning(&inputs[0].job);
    // A checkpoint may have been made on the whole lists, and hold what only fits those.
    if inputs.iter().any(|input| algorithms.thinning(&input.job) != thinning)
        || (resumes && thinning == Thinning::Lists)
    {
        thinning = Thinning::Never;
    }
    let mut wanting = Vec::new();
    let mut requests = Vec::new();
    for input in inputs.iter_mut() {
        let Some(query) = algorithms.edge_query(&input.job) else { continue };
        let all = || reader.graph.layout.numbering.sizes().map(Bitmap::ones).collect();
        let in_graph = input.selection.as_deref().map_or_else(all, Vec::clone);
        requests.push(EdgeRequest { query, in_graph, needed_at: None });
        wanting.push(input);
    }
    let mut layout = reader.graph.layout.clone();
    if requests.is_empty() {
        return Ok(layout);
    }
    let mut order = reader.edge_order().await?;
    let mut numbers = reader.edge_numbers(order.clone());
    let Valued { outcomes, kept } = reader.edge_values(rounds, &order, &requests, thinning).await?;
    let is_thinned = kept.is_some();
    if let Some(kept) = kept {
        debug!(kept = kept.count(), of = order.edges(), ?thinning, "a pass is thinned");
        let workers = affordable_workers(reader.node);
        let topologies = order.keeping(kept.bits().words(), None, &workers);
        order = Arc::new(
            EdgeOrder::new(&layout.numbering, topologies, &workers).expect("they are fewer than before"),
        );
        if thinning == Thinning::Lists {
            layout = Arc::new(derived::lay_out(reader, order.topologies().to_vec(), &workers)?);
        }
        numbers = numbers_when_needed(layout.clone(), order.clone(), workers);
    }
    for (input, values) in wanting.into_iter().zip(outcomes) {
        match values {
            Ok(values) => {
                input.edges = Some(EdgeInput { values, order: order.clone(), numbers: numbers.clone() })
            }
            Err(reason) => _ = input.failure.get_or_insert(reason),
        }
    }
    if is_thinned { Ok(layout) } else { derived::layout_for(reader, inputs) }
}

/// The numbers beside the lists of a layout that only one pass has.
pub fn numbers_when_needed(
    layout: Arc<Layout>,
    order: Arc<EdgeOrder>,
    workers: Workers,
) -> Arc<dyn Fn() -> Arc<Beside<u32>> + Send + Sync> {
    let numbers = LazyLock::new(move || Arc::new(layout.edge_numbers(&order, &workers)));
    Arc::new(move || Arc::clone(&numbers))
}
