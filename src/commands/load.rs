//! `load`, `loads` and `graphs`: load a snapshot, and list those that are loading or loaded.

use anyhow::Result;
use phantom_api::{Graph, LoadRequest, LoadStatus, Property};
use phantom_client::{Client, fresh_key};

use super::source_flags::SourceFlags;
use crate::console::{Console, table};
use crate::units::{count, size, time};

pub const MIRRORING: [&str; 4] = ["partial", "none", "full", "full-records"];
/// A snapshot also counts as lost while its holders are down, or have no room to read it.
const LOST: &str = "LOST for now: copies are gone, down, or held back by nodes whose logs say why; \
                    unless one returns, load it again";

#[derive(clap::Args)]
pub struct Args {
    /// The snapshot's name
    graph: String,
    /// Which remote copies to keep; the answers are the same [default: partial]
    #[arg(long, value_name = "MODE", value_parser = MIRRORING)]
    mirroring: Option<String>,
    /// An earlier snapshot of much the same graph, whose placement and unchanged rows may be kept; it only saves time
    #[arg(long, value_name = "OLD")]
    like: Option<String>,
    #[command(flatten)]
    source: SourceFlags,
}

impl Args {
    pub async fn run(self, client: &Client, console: &Console) -> Result<()> {
        let source = self.source.for_cluster()?;
        let request = LoadRequest {
            key: fresh_key(),
            name: self.graph,
            source,
            mirroring: self.mirroring,
            like: self.like,
            user: None,
        };
        let graph = load(client, &request, console).await?;
        graph.warnings.iter().for_each(|warning| console.note(format!("warning: {warning}")));
        let properties = if graph.columns.is_empty() { "none".into() } else { list_columns(&graph.columns) };
        console.answer(&graph, format!("{}\nProperties: {properties}.", describe(&graph)));
        Ok(())
    }
}

/// Loads a snapshot behind a progress bar.
pub async fn load(client: &Client, request: &LoadRequest, console: &Console) -> Result<Graph> {
    let bar = console.progress("Loading", 1000);
    let watch = |progress: f64, waiting: Option<String>| {
        bar.set_position((progress * 1000.0) as u64);
        bar.set_message(waiting.unwrap_or_default());
    };
    Ok(client.load(request, watch).await?)
}

pub fn describe(graph: &Graph) -> String {
    let loops = count(graph.self_loops);
    let rows = match &graph.edge_columns[..] {
        [] => format!("Collapsed {} repeated edges and dropped {loops}", count(graph.repeated_edges)),
        columns => {
            // An earlier release dropped them.
            let verb = if graph.rows < graph.input_rows() { "and dropped" } else { "among them" };
            format!("Kept {} rows with {}, {verb} {loops}", count(graph.rows), list_columns(columns))
        }
    };
    let skipped = match graph.reused.input_bytes {
        0 => String::new(),
        unread => format!(" Did not read {} of unchanged files again.", size(unread)),
    };
    format!(
        "Loaded {} in {}: {} vertices and {} edges. {rows} self-loops.{}{skipped}",
        graph.name,
        time(graph.load_seconds),
        count(graph.vertices),
        count(graph.edges),
        match (graph.reused.placement, graph.by_community) {
            (true, _) => " Kept the earlier placement.",
            (_, true) => " Placed vertices by community.",
            _ => "",
        },
    )
}

fn list_columns(columns: &[Property]) -> String {
    let columns = columns.iter().map(|column| format!("{} {}", column.name, column.kind));
    columns.collect::<Vec<_>>().join(", ")
}

pub async fn list(client: &Client, console: &Console) -> Result<()> {
    let graphs = client.graphs().await?;
    let row = |graph: &Graph| {
        let columns = match &graph.edge_columns[..] {
            _ if graph.lost => LOST.to_owned(),
            [] => list_columns(&graph.columns),
            kept => format!("{} (of edges: {})", list_columns(&graph.columns), list_columns(kept)),
        };
        let Graph { name, mirroring, .. } = graph.clone();
        let name = if graph.shadowed { format!("{name} --loaded-by {}", graph.loaded_by()) } else { name };
        [name, count(graph.vertices), count(graph.edges), size(graph.bytes), mirroring, columns]
    };
    let header = ["NAME", "VERTICES", "EDGES", "SIZE", "MIRRORING", "COLUMNS"];
    console.answer(&graphs, table(header, graphs.iter().map(row)));
    Ok(())
}

pub async fn list_unfinished(client: &Client, console: &Console) -> Result<()> {
    let loads = client.loads().await?;
    let row = |load: &LoadStatus| {
        let LoadStatus { name, user, progress, waiting, .. } = load.clone();
        [name, user.unwrap_or_default(), format!("{:.0}%", progress * 100.0), waiting.unwrap_or_default()]
    };
    console.answer(&loads, table(["NAME", "USER", "PROGRESS", ""], loads.iter().map(row)));
    Ok(())
}
