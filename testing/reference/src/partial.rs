//! Reading only the subgraph that one filter keeps, for graphs that are too large to hold whole.

use anyhow::{Result, ensure};
use foldhash::HashSet;
use phantom_format::columns::Column;
use phantom_format::jobs::Id;
use phantom_tables::{Chunk, Chunks, Ids, Plan};
use rayon::prelude::*;

use crate::input::{build, each_id};
use crate::{Graph, Value, filter};

/// The graph of the vertex table's rows that pass `filter`, and the edges between them.
pub(crate) fn build_within<S: Sync>(
    plan: &Plan<S>,
    read: impl Fn(&S) -> Chunks + Sync,
    filter: &str,
) -> Result<Graph> {
    // A vertex that only edges name has NULL properties and is in no chunk of the vertex table. This way of
    // reading would miss it, so the filter must reject it.
    let unlisted = |graph: Graph, field: &phantom_format::columns::Field| {
        graph.with_column(&field.name, |_| Value::Null)
    };
    let unlisted = plan.fields.iter().fold(Graph::from_edges(&[0], &[]), unlisted);
    ensure!(
        !filter::may_name_id(filter) && filter::select(&unlisted, filter)? == [false],
        "{filter:?} may keep vertices that have no row, so the whole graph must be read"
    );

    let passing = |chunk: Result<Chunk, phantom_tables::Error>| -> Result<Vec<Id>> {
        let graph = from_chunks(plan, vec![chunk?])?;
        let selected = filter::select(&graph, filter)?;
        Ok(graph.ids().iter().zip(selected).filter(|&(_, passes)| passes).map(|(id, _)| id.clone()).collect())
    };
    let kept: Vec<_> = plan.vertices.par_iter().flat_map_iter(&read).map(passing).collect::<Result<_>>()?;
    let kept: HashSet<Id> = kept.into_iter().flatten().collect();

    let chunks = plan.vertices.par_iter().chain(&plan.edges).flat_map_iter(&read);
    let chunks = chunks.map(|chunk| Ok(keep_rows(chunk?, &kept))).collect::<Result<_>>()?;
    drop(kept);
    Ok(Graph { is_partial: true, ..from_chunks(plan, chunks)? })
}

/// The rows of a chunk whose vertices are all in `kept`.
fn keep_rows(chunk: Chunk, kept: &HashSet<Id>) -> Chunk {
    let rows_of = |ids: &Ids| -> Vec<u32> {
        (0..).zip(each_id(ids)).filter(|(_, id)| kept.contains(id)).map(|(row, _)| row).collect()
    };
    match chunk {
        Chunk::Vertices { ids, columns } => {
            let rows = rows_of(&ids);
            let columns = take_each(&columns, &rows);
            Chunk::Vertices { ids: take(&ids, &rows), columns }
        }
        Chunk::Edges { src, dst, columns } => {
            let rows = rows_of(&src);
            let columns = take_each(&columns, &rows);
            let src = take(&src, &rows);
            let dst = take(&dst, &rows);
            let rows = rows_of(&dst);
            Chunk::Edges {
                src: take(&src, &rows),
                dst: take(&dst, &rows),
                columns: take_each(&columns, &rows),
            }
        }
    }
}

fn take_each(columns: &[Column], rows: &[u32]) -> Vec<Column> {
    columns.iter().map(|column| column.take(rows.iter().copied().map(Some))).collect()
}

fn take(ids: &Ids, rows: &[u32]) -> Ids {
    match ids {
        Ids::Int(ids) => Ids::Int(rows.iter().map(|&row| ids[row as usize]).collect()),
        Ids::Text(ids) => Ids::Text(rows.iter().map(|&row| ids.get(row as usize)).collect()),
    }
}

pub(crate) fn from_chunks<S>(plan: &Plan<S>, chunks: Vec<Chunk>) -> Result<Graph> {
    let (vertices, edges): (Vec<_>, _) =
        chunks.into_iter().partition(|chunk| matches!(chunk, Chunk::Vertices { .. }));
    build([&plan.fields, &plan.edge_fields], &vertices, &edges, 0, false, |chunk| {
        Box::new(std::iter::once(Ok(chunk.clone())))
    })
}

#[cfg(test)]
mod tests {
    use phantom_format::jobs::Job;
    use phantom_generate::{Model, Spec};

    use super::*;
    use crate::Source;
    use crate::subgraph::Subgraph;

    fn job(filter: &str) -> [Job; 1] {
        [phantom_format::jobs::parse_job(
            &serde_json::json!({"name": "a", "algorithm": "cc", "where": filter}),
        )
        .unwrap()]
    }

    #[test]
    fn the_subgraph_read_alone_is_the_one_that_the_filter_induces() {
        let source = Source::Generated(Spec::new(Model::Payments, 100_000));
        let filter = "risk >= 0.5";
        let [whole, part] =
            [Graph::read, Graph::read_subgraph].map(|read| read(&source, &job(filter)).unwrap());
        let lists = |graph| {
            let (subgraph, _) = Subgraph::of(graph, &job(filter)[0], &Default::default()).unwrap();
            let id = |v: usize| graph.ids()[v].clone();
            subgraph
                .vertices()
                .map(|v| (id(v), subgraph.successors(v).map(id).collect::<Vec<_>>()))
                .collect::<Vec<_>>()
        };
        assert!(lists(&whole) == lists(&part) && part.edge_count() > 0);
        assert!(part.ids().len() < whole.ids().len() / 2);
        assert!(Graph::read_subgraph(&source, &job("risk IS NULL")).is_err());
    }
}
