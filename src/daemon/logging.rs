//! Structured logs.

use std::fs::File;
use std::io::Write;
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::fmt::writer::BoxMakeWriter;
use tracing_subscriber::prelude::*;

use super::log_file::LogFile;

const LOG_BYTES: u64 = 16 << 20;

/// Where stderr led before the log file took its place.
static FORMER_STDERR: OnceLock<File> = OnceLock::new();

/// Tells whoever started this process why it ends, since its stderr may now be the log file.
pub fn tell_starter(error: &anyhow::Error) {
    if let Some(mut stderr) = FORMER_STDERR.get() {
        let _ = writeln!(stderr, "error: {error:#}");
    }
}

#[derive(clap::Args)]
#[group(id = "logging")]
#[command(about = None, long_about = None)]
pub struct Args {
    /// Append the log to this file instead of stderr; at 16 MiB it moves to FILE.1
    #[arg(long, value_name = "FILE")]
    log_file: Option<PathBuf>,
    /// error, warn, info or debug
    #[arg(long, value_name = "LEVEL", env = "PHANTOM_LOG", default_value = "info")]
    log_level: Level,
    /// Log one JSON object a line
    #[arg(long)]
    log_json: bool,
}

impl Args {
    pub fn start(&self) -> Result<()> {
        let writer = match &self.log_file {
            None => BoxMakeWriter::new(std::io::stderr),
            Some(path) => {
                let unusable = || format!("cannot write to {}", path.display());
                let file = LogFile::open(path, LOG_BYTES).with_context(unusable)?;
                if let Some(stderr) = file.replace_stderr().with_context(unusable)? {
                    FORMER_STDERR.get_or_init(|| stderr);
                }
                BoxMakeWriter::new(Mutex::new(file))
            }
        };
        // A full disk or a closed pipe must not take the process down with its log.
        let lines = tracing_subscriber::fmt::layer().with_writer(writer).log_internal_errors(false);
        let lines = if self.log_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
        // Libraries' debugging lines can quote requests, and so secrets.
        let filter = Targets::new().with_target("phantom", self.log_level).with_default(Level::WARN);
        tracing_subscriber::registry().with(lines).with(filter).init();
        Ok(())
    }
}
