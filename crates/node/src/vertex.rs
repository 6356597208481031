//! Finds one vertex, and reads its properties and its row in each of some results.

use std::sync::Arc;

use bytes::Bytes;
use phantom_format::columns::decimal::Precision;
use phantom_format::columns::{Column, Value};
use phantom_format::graph::ResultColumn;
use phantom_protocol::{Fault, FindVertex, ReadVertex, Route};
use phantom_runtime::memory::Precedence;
use phantom_transport::Server;

use crate::allowance::Allowance;
use crate::columns::ShardColumns;
use crate::context::Context;
use crate::directory::Namer;
use crate::{edges, holders};

/// Adds the handlers through which a coordinator asks this node.
pub fn serve(node: &Arc<Context>, server: Server) -> Server {
    let server = holders::serve(node, server, Precedence::ForClient, find);
    holders::serve(node, server, Precedence::ForClient, read)
}

async fn find(
    node: Arc<Context>,
    FindVertex { snapshot, id, directory }: FindVertex,
    _: Vec<Bytes>,
) -> Result<(Option<(u32, u32)>, Vec<Bytes>), Fault> {
    let places = edges::find(&node, &snapshot, std::slice::from_ref(&id), &directory, false).await?;
    crate::spellings::refuse_respelled(&node, &snapshot, places.is_empty().then_some(&id), &directory)
        .await?;
    Ok((places.first().map(|&(shard, index, _)| (shard, index)), Vec::new()))
}

async fn read(
    node: Arc<Context>,
    request: ReadVertex,
    _: Vec<Bytes>,
) -> Result<(Vec<Option<Vec<Option<Precision>>>>, Vec<Bytes>), Fault> {
    let ReadVertex { snapshot, route, index, properties, outputs, directory } = request;
    let shard = ShardColumns { node: &node, snapshot: &snapshot, route: &route, sharing: true };
    let mut allowance = Allowance::OF_PICKED_ROWS;
    let mut columns = read_properties(&shard, &properties, index, &mut allowance).await?;

    let mut rows = Vec::new();
    for (output, sources) in outputs {
        let route = &Route { sources, ..route.clone() };
        rows.push(ShardColumns { route, ..shard }.result_row(output, index).await?);
    }
    let key_in = |cell: &ResultColumn| match cell.column.get(0) {
        Value::Int(key) if cell.holds_keys => Some(key),
        _ => None,
    };
    let cells = || rows.iter().flatten().flatten();
    let keys = Vec::from_iter(cells().filter_map(key_in).filter(|_| snapshot.text_ids));
    let names = Namer::of_few(&shard, &directory).find(keys, allowance).await?;
    for cell in cells() {
        columns.push(match cell.holds_keys && snapshot.text_ids {
            true => {
                allowance.take(names.ids(), [key_in(cell).and_then(|key| names.row_of(key))].into_iter())?
            }
            false => cell.column.clone(),
        });
    }
    let precisions = |row: &Vec<ResultColumn>| row.iter().map(|cell| cell.precision).collect();
    let bulk = columns.iter().map(|column| column.encode().into()).collect();
    Ok((rows.iter().map(|row| row.as_ref().map(precisions)).collect(), bulk))
}

async fn read_properties(
    shard: &ShardColumns<'_>,
    properties: &[usize],
    index: u32,
    allowance: &mut Allowance,
) -> Result<Vec<Column>, Fault> {
    let mut columns = Vec::new();
    if properties.is_empty() {
        return Ok(columns);
    }
    shard.look_ahead(properties).await?;
    let order = shard.order().await?;
    for &field in properties {
        columns.push(shard.property_of(field, &order, &[index], allowance).await?);
    }
    Ok(columns)
}
