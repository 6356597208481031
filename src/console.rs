//! What commands print. Answers go to stdout, as text or as one JSON value; all else goes to stderr.

use std::io::{self, Write, stderr, stdout};
use std::process::ExitCode;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use indicatif::{ProgressBar, ProgressFinish, ProgressStyle};
use phantom_api::ErrorKind;
use serde::Serialize;
use serde_json::json;

/// A longer cell sticks out of its column, so that one user's long text does not widen every row.
const WIDEST_COLUMN: usize = 200;

pub struct Console {
    json: bool,
    answered: AtomicBool,
    /// Why the answer could not be written.
    unwritten: OnceLock<io::Error>,
}

impl Console {
    pub fn new(json: bool) -> Self {
        Self { json, answered: AtomicBool::new(false), unwritten: OnceLock::new() }
    }

    /// Prints the command's answer. Call it once.
    pub fn answer(&self, value: &impl Serialize, text: impl AsRef<str>) {
        assert!(!self.answered.swap(true, Relaxed), "a command answers once");
        let json = self.json.then(|| serde_json::to_string_pretty(value).expect("answers are plain JSON"));
        let answer = json.as_deref().unwrap_or(text.as_ref().trim_end());
        match writeln!(stdout(), "{answer}").and_then(|()| stdout().flush()) {
            // A reader such as `head` may have gone, which is no failure of the command.
            Err(error) if error.kind() != io::ErrorKind::BrokenPipe => _ = self.unwritten.set(error),
            _ => {}
        }
    }

    /// As [`answer`](Self::answer), for one so long that only the form which is printed should be made.
    pub fn answer_with<T: Serialize>(&self, value: impl FnOnce() -> T, text: impl FnOnce() -> String) {
        if self.json { self.answer(&value(), "") } else { self.answer(&(), text()) }
    }

    /// Ends a command that did its work, which is a success only if its answer was written.
    pub fn succeed(&self) -> ExitCode {
        let Some(error) = self.unwritten.get() else { return ExitCode::SUCCESS };
        self.note(format!(
            "error: the command took effect, but its answer could not be written to stdout: {error}; \
             send it somewhere else"
        ));
        ExitCode::FAILURE
    }

    /// Prints progress or a warning.
    pub fn note(&self, text: impl AsRef<str>) {
        let _ = writeln!(stderr(), "{}", text.as_ref());
    }

    /// Prints an error, which with `--json` is also the answer unless there has been one.
    pub fn fail(&self, error: &anyhow::Error) -> ExitCode {
        let message = format!("{error:#}");
        if self.json && !self.answered.load(Relaxed) {
            let kind =
                error.downcast_ref::<phantom_api::Error>().map_or(ErrorKind::Invalid, |error| error.kind);
            self.answer(&json!({ "error": kind.because(&message) }), "");
        }
        self.note(format!("error: {message}"));
        ExitCode::FAILURE
    }

    /// A bar that shows only on a terminal, and goes when it is dropped.
    pub fn progress(&self, label: &'static str, total: u64) -> ProgressBar {
        let style =
            ProgressStyle::with_template("{prefix:.bold} {bar:32.cyan/dim} {percent:>3}% {elapsed} {msg}");
        let bar = ProgressBar::new(total)
            .with_style(style.expect("the template is valid").progress_chars("━╸─"))
            .with_prefix(label)
            .with_finish(ProgressFinish::AndClear);
        bar.enable_steady_tick(Duration::from_millis(200));
        bar
    }
}

/// Lines up rows under a header. Names come from other users, so control characters are not passed on.
pub fn table<H: ToString, R: IntoIterator<Item = String>>(
    header: impl IntoIterator<Item = H>,
    rows: impl IntoIterator<Item = R>,
) -> String {
    let header: Vec<_> = header.into_iter().map(|name| name.to_string()).collect();
    let clean = |row: R| row.into_iter().map(|cell| cell.replace(char::is_control, " ")).collect();
    let rows: Vec<Vec<String>> = [header].into_iter().chain(rows.into_iter().map(clean)).collect();
    let width = |column: usize| rows.iter().map(|row| row[column].chars().count()).max().unwrap_or(0);
    let widths: Vec<_> = (0..rows[0].len()).map(width).collect();
    let line = |row: &Vec<String>| {
        let pad = |(cell, &width): (&String, &usize)| format!("{cell:0$}", width.min(WIDEST_COLUMN));
        let cells: Vec<_> = row.iter().zip(&widths).map(pad).collect();
        cells.join("  ").trim_end().to_owned() + "\n"
    };
    rows.iter().map(line).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_very_long_cell_is_shown_whole_and_widens_no_other_row() {
        let long = "x".repeat(100_000);
        let text = table(["A", "B"], [[long.clone(), "1".into()], ["short".into(), "2".into()]]);
        assert!(text.contains(&long));
        assert!(text.len() < long.len() + 1000);
    }
}
