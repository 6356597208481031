//! The flags that say where a graph comes from, for `load` and `verify`.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Context, Error, Result, bail, ensure};
use phantom_api::{EdgeTable, Files, Generated, Source, VertexTable};
use phantom_coordinator::{input, spec};

use super::generate::Details;
use crate::units::parse_count;

#[derive(clap::Args)]
pub struct SourceFlags {
    /// A Parquet or CSV file, a folder of them, a glob, or a Delta or Iceberg table, on a disk or under s3://, gs:// or abfss://, or iceberg://CATALOGUE/NAMESPACE.TABLE; may be repeated. With --model, how many edges
    #[arg(long, value_name = "PATH", required_unless_present = "spec")]
    edges: Vec<String>,
    #[command(flatten)]
    tables: Tables,
    /// Generate the graph inside the cluster: rmat, chung-lu, payments, geometric, hyperbolic, chains, rough or lifted
    #[arg(long, conflicts_with = "Tables", help_heading = "Generating")]
    model: Option<String>,
    #[command(flatten, next_help_heading = "Generating")]
    details: Details,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Reading tables")]
struct Tables {
    /// A TOML file that lists several kinds of table, in place of --edges, --vertices and the flags for their columns
    #[arg(long, value_name = "FILE", conflicts_with_all = ["edges", "vertices", "src", "dst", "id", "edge_where", "edge_columns"])]
    spec: Option<PathBuf>,
    /// The vertex table, with an id and any properties; may be repeated
    #[arg(long, value_name = "PATH")]
    vertices: Vec<String>,
    /// The edges' source column, or several such as bank,account [default: src]
    #[arg(long, value_name = "COLUMN")]
    src: Option<String>,
    /// The edges' destination column, or several [default: dst]
    #[arg(long, value_name = "COLUMN")]
    dst: Option<String>,
    /// The vertices' id column, or several [default: id]
    #[arg(long, value_name = "COLUMN")]
    id: Option<String>,
    /// Load only the edges for which this SQL boolean is true
    #[arg(long, value_name = "SQL")]
    edge_where: Option<String>,
    /// Keep these edge columns, separated by commas, and with them every row between two vertices
    #[arg(long, value_name = "A,B")]
    edge_columns: Vec<String>,
    /// Load every edge both ways
    #[arg(long)]
    undirected: bool,
    /// Read CSV ids as strings, even if they look like numbers
    #[arg(long)]
    string_ids: bool,
    /// Give a column's type instead of having it inferred, such as zip=text
    #[arg(long = "type", value_name = "COLUMN=TYPE", value_parser = parse_pair)]
    types: Vec<(String, String)>,
    /// Where it is in doubt, whether a CSV file without a header shares that of the others, or has its ids first
    #[arg(long, value_name = "HOW", value_parser = ["shared", "positions"])]
    missing_header: Option<String>,
    /// The first line of each text file is a header
    #[arg(long, conflicts_with = "no_header")]
    header: bool,
    /// The first line of a text file is a row, and its ids come first
    #[arg(long)]
    no_header: bool,
    /// The character between fields, such as ';', '\t' or '\x01'
    #[arg(long, value_name = "C")]
    delimiter: Option<String>,
    /// Lines that start with this character are comments; with '', none is
    #[arg(long, value_name = "C")]
    comment: Option<String>,
    /// The character that quotes a field; with '', none does [default: "]
    #[arg(long, value_name = "C")]
    quote: Option<String>,
    /// The character before a quote, a delimiter or a line break that is part of a field, such as '\'
    #[arg(long, value_name = "C")]
    escape: Option<String>,
    /// A word for NULL in text files; may be repeated. With '', no word is
    #[arg(long, value_name = "TEXT", allow_negative_numbers = true)]
    null: Vec<String>,
    /// Numbers in text files are written as 1.234,5
    #[arg(long)]
    decimal_comma: bool,
    /// Dates in text files are written as 31/01/2026 (dmy) or 01/31/2026 (mdy)
    #[arg(long, value_name = "ORDER", value_parser = ["dmy", "mdy"])]
    date_order: Option<String>,
    /// Load even if --edge-where keeps no row
    #[arg(long)]
    allow_empty: bool,
    /// Load even if no id in the vertex table is an end of any edge
    #[arg(long)]
    allow_unmatched: bool,
    /// Load files even if the Spark job that wrote them made no _SUCCESS, as a dynamic overwrite does not
    #[arg(long)]
    allow_unmarked: bool,
}

impl SourceFlags {
    pub fn for_cluster(self) -> Result<Source> {
        let Some(model) = self.model else {
            return Ok(Source::Files(self.tables.with_edges(&self.edges)?));
        };
        let [edges] = &self.edges[..] else {
            bail!("with --model, --edges is a count and cannot be repeated");
        };
        let edges = parse_count(edges).map_err(Error::msg).context("--edges, with --model")?;
        let Details { pad_bytes, seed, vertex_count: vertices, exponent, amounts } = self.details;
        Ok(Source::Generated(Generated { model, edges, pad_bytes, seed, vertices, exponent, amounts }))
    }

    pub fn for_reference(self) -> Result<phantom_reference::Source> {
        let source = match self.for_cluster()? {
            Source::Files(files) => input(files).map(phantom_reference::Source::Files),
            Source::Generated(generated) => spec(generated).map(phantom_reference::Source::Generated),
        };
        source.map_err(Error::msg)
    }
}

impl Tables {
    fn with_edges(self, edges: &[String]) -> Result<Files> {
        let mut types = BTreeMap::new();
        for (column, kind) in self.types {
            ensure!(!types.contains_key(&column), "--type is given twice for the column `{column}`");
            types.insert(column, kind);
        }
        let mut files = Files {
            edge_tables: Vec::new(),
            vertex_tables: Vec::new(),
            edges: edges.iter().map(|path| absolute_path(path, Path::new(""))).collect::<Result<_>>()?,
            vertices: self
                .vertices
                .iter()
                .map(|path| absolute_path(path, Path::new("")))
                .collect::<Result<_>>()?,
            src_column: self.src,
            dst_column: self.dst,
            id_column: self.id,
            edge_where: self.edge_where,
            edge_columns: phantom_api::column_list::split(&self.edge_columns),
            undirected: self.undirected,
            string_ids: self.string_ids,
            types,
            missing_header: self.missing_header,
            header: (self.header || self.no_header).then_some(self.header),
            delimiter: self.delimiter,
            comment: self.comment,
            quote: self.quote,
            escape: self.escape,
            null: self.null,
            decimal_comma: self.decimal_comma,
            date_order: self.date_order,
            allow_empty: self.allow_empty,
            allow_unmatched: self.allow_unmatched,
            allow_unmarked: self.allow_unmarked,
            ..Files::default()
        };
        if let Some(path) = &self.spec {
            read_spec(path, &mut files).with_context(|| format!("--spec {}", path.display()))?;
        }
        Ok(files)
    }
}

/// Gives `files` the tables of the spec at `path`, whose relative paths start at its own folder.
fn read_spec(path: &Path, files: &mut Files) -> Result<()> {
    #[derive(Default, serde::Deserialize)]
    #[serde(default, deny_unknown_fields)]
    struct Spec {
        edge_columns: Vec<String>,
        undirected: bool,
        edges: Vec<EdgeTable>,
        vertices: Vec<VertexTable>,
    }

    let spec: Spec = toml::from_str(&std::fs::read_to_string(path)?)?;
    ensure!(!spec.edges.is_empty(), "it has no [[edges]] table");
    files.edge_columns = spec.edge_columns;
    files.undirected |= spec.undirected;
    files.edge_tables = spec.edges;
    files.vertex_tables = spec.vertices;
    for table in files.paths_mut() {
        *table = absolute_path(table, &path.with_file_name(""))?;
    }
    Ok(())
}

/// Nodes do not share the client's working folder, in which `base` lies. A catalogue may spell a place as `file:` or `s3a:`.
fn absolute_path(path: &str, base: &Path) -> Result<String> {
    if let Some(metadata) = phantom_lake::find_in_catalogue(path)? {
        return Ok(metadata);
    }
    let path = phantom_lake::path_of(path).unwrap_or_else(|_| path.to_owned());
    Ok(if path.contains("://") { path } else { std::path::absolute(base.join(path))?.display().to_string() })
}

fn parse_pair(text: &str) -> Result<(String, String), &'static str> {
    text.rsplit_once('=').map(|(column, kind)| (column.into(), kind.into())).ok_or("expected COLUMN=TYPE")
}
