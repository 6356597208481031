//! Structured logs.

use std::fs::File;
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::{Arc, Mutex, MutexGuard, OnceLock};
use std::time::Duration;

use anyhow::{Context, Result};
use phantom_runtime::background;
use tracing::Level;
use tracing_subscriber::filter::Targets;
use tracing_subscriber::prelude::*;

use super::log_file::LogFile;

const LOG_BYTES: u64 = 16 << 20;

/// Where stderr led before the log file took its place.
static FORMER_STDERR: OnceLock<File> = OnceLock::new();

/// So much is kept of the lines that cannot be written for now. Later ones are dropped.
const HELD_BYTES: usize = 256 << 10;

/// For how long a line is waited for. The log may be on a disk that hangs, and a process that went on waiting would fall
/// silent, and so could not say what is wrong.
const LINE_PATIENCE: Duration = Duration::from_millis(500);
const LAST_LINES_PATIENCE: Duration = Duration::from_secs(3);

/// Has lines written in the [`background`], and keeps them in memory while that is held up.
struct Holding {
    log: Arc<Mutex<Box<dyn Write + Send>>>,
    held: Arc<Mutex<Vec<u8>>>,
}

impl Holding {
    fn new(log: Box<dyn Write + Send>) -> Self {
        Self { log: Arc::new(log.into()), held: Arc::default() }
    }
}

impl Write for Holding {
    fn write(&mut self, line: &[u8]) -> io::Result<usize> {
        let mut held = lock(&self.held);
        let is_first = held.is_empty();
        if held.len() < HELD_BYTES {
            held.extend_from_slice(line);
        }
        drop(held);
        if is_first {
            let log = self.log.clone();
            let held = self.held.clone();
            let patience = if background::is_idle() { LINE_PATIENCE } else { Duration::ZERO };
            let write = move || {
                let lines = std::mem::take(&mut *lock(&held));
                let _ = lock(&log).write_all(&lines);
            };
            let _ = background::run(write).recv_timeout(patience);
        }
        Ok(line.len())
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

fn lock<T>(mutex: &Mutex<T>) -> MutexGuard<'_, T> {
    mutex.lock().expect("a panic ends the process")
}

/// Tells whoever started this process why it ends, since its stderr may now be the log file. The lines that are still held
/// get some time to be written first.
pub fn tell_starter(error: &anyhow::Error) {
    if !background::is_idle() {
        let _ = background::run(|| ()).recv_timeout(LAST_LINES_PATIENCE);
    }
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
    /// error, warn, info, debug or trace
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
        let writer = Mutex::new(Holding::new(log));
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
    use std::io::Read;

    use super::*;

    #[test]
    fn a_log_that_hangs_holds_nobody_up_and_gets_the_lines_when_it_answers() {
        let (mut pipe, writer) = io::pipe().unwrap();
        let mut log = Holding::new(Box::new(writer));
        // A pipe takes 64 KiB, and then blocks.
        let lines = Vec::from_iter((0..200).map(|line| format!("{line:1000}\n")));
        lines.iter().for_each(|line| log.write_all(line.as_bytes()).unwrap());
        drop(log);
        let mut written = String::new();
        pipe.read_to_string(&mut written).unwrap();
        assert!(written == lines.concat());
    }
}
