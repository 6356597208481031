//! `edges`: prints the stored rows at or among some vertices.

use anyhow::Result;
use phantom_api::{Direction, EdgesRequest};
use phantom_client::Client;
use phantom_client::results::pick_edges;

use super::result::{iso_8601, print};
use crate::console::Console;
use crate::units::parse_count;

#[derive(clap::Args)]
#[command(group = clap::ArgGroup::new("both_ends").multiple(true).conflicts_with("either_end"))]
#[command(group = clap::ArgGroup::new("either_end").multiple(true))]
#[command(group = clap::ArgGroup::new("wanted").required(true).multiple(true))]
pub struct Args {
    /// The snapshot's name
    graph: String,
    /// The rows with both ends among these vertices, separated by commas
    #[arg(long, value_name = "A,B", value_delimiter = ',', allow_hyphen_values = true, groups = ["wanted", "both_ends"])]
    among: Vec<String>,
    /// As --among, for one id that may hold a comma; may be repeated
    #[arg(long, value_name = "A", allow_hyphen_values = true, groups = ["wanted", "both_ends"])]
    among_id: Vec<String>,
    /// The rows with either end among these vertices, separated by commas
    #[arg(long, value_name = "A,B", value_delimiter = ',', allow_hyphen_values = true, groups = ["wanted", "either_end"])]
    at: Vec<String>,
    /// As --at, for one id that may hold a comma; may be repeated
    #[arg(long, value_name = "A", allow_hyphen_values = true, groups = ["wanted", "either_end"])]
    at_id: Vec<String>,
    /// Only the rows for which this SQL boolean over the edge columns, src and dst is true
    #[arg(long, value_name = "SQL", allow_hyphen_values = true)]
    edge_where: Option<String>,
    /// Only the K latest rows of each vertex in --at, sent or received
    #[arg(long, value_name = "K", value_parser = parse_count, requires = "time", conflicts_with = "both_ends")]
    latest: Option<u64>,
    /// The edge column that says which rows are the latest: of integers, dates or timestamps
    #[arg(long, value_name = "COLUMN", requires = "latest")]
    time: Option<String>,
    /// Whether --latest picks from the rows that a vertex has sent (out), has received (in), or both [default: both]
    #[arg(long, value_name = "out|in|both", requires = "latest", value_parser = parse_direction)]
    direction: Option<Direction>,
    /// Fail, and say how many there are, if there are more rows than this [default: 10000]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    limit: Option<u64>,
    /// Whose snapshot it is: a user, or .operator [default: your own, or else the operator's]
    #[arg(long, value_name = "USER")]
    loaded_by: Option<String>,
}

fn parse_direction(word: &str) -> serde_json::Result<Direction> {
    serde_json::from_value(word.into())
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let Self { graph, among, among_id, at, at_id, edge_where, latest, time, direction, limit, loaded_by } =
            self;
        let ids = |lists: [Vec<String>; 2]| {
            let ids = Vec::from_iter(lists.into_iter().flatten().map(Into::into));
            (!ids.is_empty()).then_some(ids)
        };
        let request = EdgesRequest {
            among: ids([among, among_id]),
            at: ids([at, at_id]),
            edge_where,
            latest,
            time,
            direction,
            limit,
            loaded_by,
            ..Default::default()
        };
        let (rows, unknown) = pick_edges(client, &graph, &request).await?;
        if let Some(first) = unknown.first() {
            let others = if unknown.len() > 1 {
                format!(", nor {} more of those ids", unknown.len() - 1)
            } else {
                String::new()
            };
            console.note(format!("warning: snapshot {graph} has no vertex {first}{others}"));
        }
        print(&rows, iso_8601, console);
        Ok(())
    }
}
