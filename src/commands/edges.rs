//! `edges`: prints the stored rows at or among some vertices.

use anyhow::Result;
use phantom_api::EdgesRequest;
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
    /// Fail, and say how many there are, if there are more rows than this [default: 10000]
    #[arg(long, value_name = "N", value_parser = parse_count)]
    limit: Option<u64>,
    /// The user who loaded the snapshot, unless you or the operator did
    #[arg(long, value_name = "USER")]
    loaded_by: Option<String>,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let Self { graph, among, among_id, at, at_id, edge_where, limit, loaded_by } = self;
        let ids = |lists: [Vec<String>; 2]| {
            let ids = Vec::from_iter(lists.into_iter().flatten().map(Into::into));
            (!ids.is_empty()).then_some(ids)
        };
        let request = EdgesRequest {
            among: ids([among, among_id]),
            at: ids([at, at_id]),
            edge_where,
            limit,
            after: None,
            loaded_by,
        };
        print(&pick_edges(client, &graph, &request).await?, iso_8601, console);
        Ok(())
    }
}
