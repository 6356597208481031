//! Gives the jobs of a pass the values that they want for the edges. No checkpoint holds those, so every attempt reads them.

use phantom_algorithms::{EdgeInput, Input};
use phantom_bsp::Rounds;
use phantom_format::columns::Bitmap;
use phantom_protocol::Fault;

use crate::edge_values::EdgeRequest;
use crate::row_reader::RowReader;

/// A job that has been withdrawn is read for too, because a replay must find the same jobs failed as the first attempt did.
pub async fn add_values(
    reader: &RowReader<'_>,
    rounds: &mut Rounds<()>,
    inputs: &mut [Input],
) -> Result<(), Fault> {
    let mut wanting = Vec::new();
    let mut requests = Vec::new();
    for input in inputs {
        let Some(query) = reader.node.config.algorithms.edge_query(&input.job) else { continue };
        let all = || reader.graph.layout.numbering.sizes().map(Bitmap::ones).collect();
        requests
            .push(EdgeRequest { query, in_graph: input.selection.as_deref().map_or_else(all, Vec::clone) });
        wanting.push(input);
    }
    if requests.is_empty() {
        return Ok(());
    }
    let order = reader.edge_order().await?;
    let numbers = reader.edge_numbers(order.clone());
    for (input, values) in wanting.into_iter().zip(reader.edge_values(rounds, &order, &requests).await?) {
        match values {
            Ok(values) => {
                input.edges = Some(EdgeInput { values, order: order.clone(), numbers: numbers.clone() })
            }
            Err(reason) => _ = input.failure.get_or_insert(reason),
        }
    }
    Ok(())
}
