//! One run of the binary.

use std::ffi::OsStr;
use std::fmt::Display;
use std::path::Path;
use std::process::{self, Child, ExitStatus, Stdio};

use anyhow::{Context, Result, ensure};
use serde::de::DeserializeOwned;

/// A command line being put together.
#[must_use]
pub struct Command(process::Command);

impl Command {
    /// `binary` with `words` as its first arguments, split at spaces.
    pub fn new(binary: impl AsRef<Path>, words: &str) -> Self {
        let mut command = process::Command::new(binary.as_ref());
        command.env_remove("PHANTOM_CLUSTER").env_remove("PHANTOM_TOKEN");
        // Tests use their folders again and again.
        command.env("PHANTOM_REPLACE", "1");
        command.stdin(Stdio::null()).stdout(Stdio::piped()).stderr(Stdio::piped());
        Self(command).words(words)
    }

    /// Adds `words`, split at spaces.
    pub fn words(mut self, words: &str) -> Self {
        self.0.args(words.split_whitespace());
        self
    }

    /// Adds one argument.
    pub fn arg(mut self, arg: impl AsRef<OsStr>) -> Self {
        self.0.arg(arg);
        self
    }

    /// Adds `flag` and its `path`.
    pub fn path(self, flag: &str, path: impl AsRef<Path>) -> Self {
        self.arg(flag).arg(path.as_ref())
    }

    /// Adds `flag` if it has a `value`.
    pub fn option(self, flag: &str, value: Option<impl Display>) -> Self {
        match value {
            Some(value) => self.arg(flag).arg(value.to_string()),
            None => self,
        }
    }

    /// Sets an environment variable.
    pub fn env(mut self, name: &str, value: impl AsRef<OsStr>) -> Self {
        self.0.env(name, value);
        self
    }

    /// Starts it without waiting.
    pub fn spawn(mut self) -> Result<Child> {
        self.0.spawn().with_context(|| format!("cannot start {:?}", self.0))
    }

    /// Runs it to its end, whatever that is.
    pub fn run(self) -> Result<Run> {
        let args: Vec<_> = self.0.get_args().map(OsStr::to_string_lossy).collect();
        let line = format!("phantom {}", args.join(" "));
        let output = self.spawn()?.wait_with_output()?;
        let text = |bytes: &[u8]| String::from_utf8_lossy(bytes).into_owned();
        Ok(Run { line, status: output.status, stdout: text(&output.stdout), stderr: text(&output.stderr) })
    }

    /// Runs it, and expects success.
    pub fn succeed(self) -> Result<Run> {
        let run = self.run()?;
        ensure!(run.status.success(), "`{}` failed ({}): {}", run.line, run.status, run.stderr);
        Ok(run)
    }

    /// Runs it with `--json`, and expects success and one JSON value.
    pub fn json<T: DeserializeOwned>(self) -> Result<T> {
        let run = self.arg("--json").succeed()?;
        serde_json::from_str(&run.stdout).with_context(|| format!("`{}` printed {}", run.line, run.stdout))
    }

    /// Runs it, and expects an orderly failure whose message has each of `mentions`.
    pub fn fail(self, mentions: &[&str]) -> Result<Run> {
        let run = self.run()?;
        let Run { line, status, stderr, .. } = &run;
        ensure!(!status.success(), "`{line}` should have failed, but printed: {}{stderr}", run.stdout);
        ensure!(status.code().is_some() && !stderr.contains("panicked"), "`{line}` crashed: {stderr}");
        ensure!(!stderr.trim().is_empty(), "`{line}` failed without a word");
        for mention in mentions {
            ensure!(stderr.contains(mention), "`{line}` did not mention {mention:?}: {stderr}");
        }
        Ok(run)
    }
}

/// How a command ended.
#[derive(Debug)]
pub struct Run {
    /// What was run.
    pub line: String,
    /// Its exit status.
    pub status: ExitStatus,
    /// Its standard output.
    pub stdout: String,
    /// Its standard error.
    pub stderr: String,
}
