//! The graph and the jobs that a benchmark runs.

use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result};
use phantom_format::jobs::Job;
use phantom_generate::{Night, Spec};
use phantom_harness::Command;
use phantom_reference::Source;

/// Where the graph comes from.
pub enum Input {
    /// It is generated as Parquet before the timer starts.
    Parquet(Spec),
    /// The nodes generate it as they load it.
    InCluster(Spec),
    /// A folder laid out as `generate` does it, though `vertices/` may be absent.
    Folder(PathBuf),
}

/// Where the jobs come from.
pub enum Jobs {
    /// The graph's generator.
    Mix(Mix),
    /// A batch file.
    File(PathBuf),
}

/// A batch that suits any generated graph.
#[derive(Clone, Copy)]
pub enum Mix {
    /// One of the two nights of 200 jobs.
    Night(Night),
    /// Each of the five algorithms once, on the whole graph.
    Five,
}

impl FromStr for Mix {
    type Err = &'static str;

    fn from_str(name: &str) -> Result<Self, Self::Err> {
        match name {
            "standard" => Ok(Self::Night(Night::Standard)),
            "distinct" => Ok(Self::Night(Night::Distinct)),
            "five" => Ok(Self::Five),
            _ => Err("choose standard, distinct or five"),
        }
    }
}

impl Input {
    pub(crate) fn prepare(&self, scratch: &Path) -> Result<Source> {
        let folder = match self {
            Self::InCluster(spec) => return Ok(Source::Generated(spec.clone())),
            Self::Folder(folder) => folder.clone(),
            Self::Parquet(spec) => {
                let folder = scratch.join("input");
                spec.write(&folder, |_, _| {})?;
                // Otherwise the disk would still be writing the input while the load is timed.
                Command::new("sync", "--file-system").arg(&folder).succeed()?;
                folder
            }
        };
        let text = |path: PathBuf| path.display().to_string();
        let vertices = Some(folder.join("vertices")).filter(|path| path.exists()).map(text);
        Ok(Source::Files(phantom_tables::Input {
            edges: vec![text(folder.join("edges"))],
            vertices: Vec::from_iter(vertices),
            ..Default::default()
        }))
    }

    fn night(&self, night: Night) -> Result<Vec<Job>> {
        match self {
            Self::Parquet(spec) | Self::InCluster(spec) => Ok(spec.night(night)?),
            Self::Folder(folder) => phantom_reference::read_jobs(&folder.join(night.file_name())),
        }
    }
}

impl Jobs {
    pub(crate) fn list(&self, input: &Input) -> Result<Vec<Job>> {
        match self {
            Self::File(path) => phantom_reference::read_jobs(path),
            Self::Mix(Mix::Night(night)) => input.night(*night),
            Self::Mix(Mix::Five) => five(&input.night(Night::Standard)?),
        }
    }
}

/// BFS and betweenness start where the night's first betweenness job with sources does.
fn five(night: &[Job]) -> Result<Vec<Job>> {
    let mut candidates = night.iter().filter(|job| job.algorithm == "betweenness");
    let source =
        candidates.find_map(|job| job.sources.as_ref()?.first()).context("the night has no source")?;
    let job = |algorithm: &str| Job {
        name: algorithm.to_owned(),
        algorithm: algorithm.to_owned(),
        sources: matches!(algorithm, "bfs" | "betweenness").then(|| vec![source.clone()].into()),
        ..Job::default()
    };
    Ok(["bfs", "cc", "kcore", "pagerank", "betweenness"].map(job).into())
}

/// Adds the flags that name `source` to a `load` command.
pub fn load_from(source: &Source, load: Command) -> Command {
    match source {
        Source::Files(files) => {
            let load = files.edges.iter().fold(load, |load, path| load.path("--edges", path));
            files.vertices.iter().fold(load, |load, path| load.path("--vertices", path))
        }
        Source::Generated(Spec { model, edges, pad_bytes, seed, vertices, exponent, amounts }) => load
            .words(&format!("--model {model} --edges {edges} --pad-bytes {pad_bytes} --seed {seed}"))
            .words(if *amounts { "--amounts" } else { "" })
            .option("--vertex-count", *vertices)
            .option("--exponent", *exponent),
    }
}
