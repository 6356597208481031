//! Structured logs.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Mutex, OnceLock};

use anyhow::{Context, Result};
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::log_file::LogFile;

const LOG_BYTES: u64 = 16 << 20;

/// Where stderr led before the log file took its place.
static FORMER_STDERR: OnceLock<File> = OnceLock::new();

/// So much is kept of the lines that cannot be written for now. Later ones are dropped.
const HELD_BYTES: usize = 256 << 10;

static IS_DISK_STALLED: OnceLock<Box<dyn Fn() -> bool + Send + Sync>> = OnceLock::new();

/// Keeps lines in memory while this holds. The log may be on the disk that stalls, and a node that waited for it there
/// would fall silent, and so could not say what is wrong.
pub fn hold_while(is_disk_stalled: impl Fn() -> bool + Send + Sync + 'static) {
    IS_DISK_STALLED.get_or_init(|| Box::new(is_disk_stalled));
}

/// Writes each line at once, or else before the first that comes once the disk answers.
struct Holding<W, F> {
    log: W,
    is_disk_stalled: F,
    held: Vec<u8>,
}

impl<W: Write, F: Fn() -> bool> Write for Holding<W, F> {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        if !(self.is_disk_stalled)() {
            self.log.write_all(&std::mem::take(&mut self.held))?;
            self.log.write_all(line)?;
        } else if self.held.len() < HELD_BYTES {
            self.held.extend_from_slice(line);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        self.log.flush()
    }
}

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
        let log: Box<dyn Write + Send> = match &self.log_file {
            None => Box::new(io::stderr()),
            Some(path) => {
                let unusable = || format!("cannot write to {}", path.display());
                let file = LogFile::open(path, LOG_BYTES).with_context(unusable)?;
                if let Some(stderr) = file.replace_stderr().with_context(unusable)? {
                    FORMER_STDERR.get_or_init(|| stderr);
                }
                Box::new(file)
            }
        };
        let is_disk_stalled = || IS_DISK_STALLED.get().is_some_and(|is_stalled| is_stalled());
        let writer = Mutex::new(Holding { log, is_disk_stalled, held: Vec::new() });
        // A full disk or a closed pipe must not take the process down with its log.
        let lines =
            tracing_subscriber::fmt::layer().with_writer(writer).with_ansi(false).log_internal_errors(false);
        let lines = if self.log_json { lines.json().flatten_event(true).boxed() } else { lines.boxed() };
        // Libraries' debugging lines can quote requests, and so secrets.
        let filter = Targets::new().with_target("phantom", self.log_level).with_default(Level::WARN);
        // Unlike `init`, this does not let in what libraries say through `log`, such as a warning for each bad handshake.
        tracing::subscriber::set_global_default(tracing_subscriber::registry().with(lines).with(filter))?;
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use super::*;

    #[test]
    fn nothing_is_written_to_a_disk_that_stalls_and_the_lines_follow_when_it_answers() {
        let is_stalled = Cell::new(true);
        let mut log = Holding { log: Vec::new(), is_disk_stalled: || is_stalled.get(), held: Vec::new() };
        log.write_all(b"first\n").unwrap();
        assert!(log.log.is_empty());
        is_stalled.set(false);
        log.write_all(b"second\n").unwrap();
        assert_eq!(log.log, b"first\nsecond\n");
    }
}
