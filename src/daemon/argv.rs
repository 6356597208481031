//! A process's own command line.
//!
//! [`with_config`] adds the settings of a configuration file to it before it is parsed, so the file needs no parser
//! of its own. [`restart_command`] writes it out again in a form that works from any folder, for `status`.

use std::ffi::OsString;
use std::path::{PathBuf, absolute};

use anyhow::{Context, Result, bail};
use clap::parser::ValueSource;
use clap::{Arg, ArgMatches, Command};
use toml::{Table, Value};

use crate::files::read;

/// The command line. One that is too long for the system comes as a JSON list on standard input.
pub fn given() -> Result<Vec<OsString>> {
    let mut argv = Vec::from_iter(std::env::args_os());
    if matches!(&argv[..], [_, only] if only == "--arguments-from-stdin") {
        let words: Vec<String> =
            serde_json::from_reader(std::io::stdin().lock()).context("in the arguments")?;
        argv.splice(1.., words.into_iter().map(OsString::from));
    }
    Ok(argv)
}

/// Puts the settings of `--config FILE` among the flags, except those that are there already.
pub fn with_config(cli: &Command, mut argv: Vec<OsString>) -> Result<Vec<OsString>> {
    refuse_repeated_globals(cli, &argv)?;
    let Some((name, given)) = subcommand(cli, &argv) else { return Ok(argv) };
    let Ok(Some(file)) = given.try_get_one::<PathBuf>("config") else { return Ok(argv) };
    let mut flags = || {
        for (key, value) in read(file)?.parse::<Table>()? {
            let Some(flag) = flags_of(cli, &name).find(|flag| flag.get_long() == Some(&key)) else {
                bail!("`{key}` is not a setting; `phantom {name} --help` lists them");
            };
            if given.value_source(flag.get_id().as_str()) != Some(ValueSource::CommandLine) {
                argv.extend(as_flags(&key, value).into_iter().map(OsString::from));
            }
        }
        Ok(())
    };
    flags().with_context(|| format!("in the configuration file {}", file.display()))?;
    Ok(argv)
}

/// The parser refuses a repeated flag, unless it is a global one that stands on both sides of the subcommand.
fn refuse_repeated_globals(cli: &Command, argv: &[OsString]) -> Result<()> {
    let words = argv.iter().map(|word| word.to_string_lossy()).take_while(|word| word != "--");
    let globals = cli.get_arguments().filter(|flag| flag.is_global_set() && flag.get_action().takes_values());
    for long in globals.filter_map(Arg::get_long) {
        let flag = format!("--{long}");
        if words.clone().filter(|word| word.split('=').next() == Some(&flag)).count() > 1 {
            bail!("{flag} is given more than once; give it once");
        }
    }
    Ok(())
}

fn as_flags(key: &str, value: Value) -> Vec<String> {
    let flag = |value: &dyn std::fmt::Display| vec![format!("--{key}={value}")];
    match value {
        Value::Boolean(set) => set.then(|| format!("--{key}")).into_iter().collect(),
        Value::Array(values) => values.into_iter().flat_map(|value| as_flags(key, value)).collect(),
        Value::String(text) => flag(&text),
        Value::Integer(number) => flag(&number),
        // No flag takes these, and the parser's complaint will name the flag.
        other => flag(&other.type_str()),
    }
}

/// The command line that started this process, with every path made absolute.
pub fn restart_command(cli: &Command) -> Result<Vec<String>> {
    let (name, given) =
        subcommand(cli, &std::env::args_os().collect::<Vec<_>>()).context("it was parsed before")?;
    let mut argv = vec![std::env::current_exe()?.display().to_string(), name.clone()];
    for flag in flags_of(cli, &name) {
        let id = flag.get_id().as_str();
        let long = flag.get_long().unwrap_or_default();
        if given.value_source(id) != Some(ValueSource::CommandLine) {
            continue;
        }
        if !flag.get_action().takes_values() {
            argv.push(format!("--{long}"));
            continue;
        }
        let is_path = given.try_get_one::<PathBuf>(id).is_ok();
        for value in given.get_raw(id).into_iter().flatten() {
            let value = if is_path { absolute(value)?.into() } else { value.to_owned() };
            argv.extend([format!("--{long}"), value.display().to_string()]);
        }
    }
    Ok(argv)
}

/// Parses leniently, since required flags may be in the configuration file.
fn subcommand(cli: &Command, argv: &[OsString]) -> Option<(String, ArgMatches)> {
    cli.clone().ignore_errors(true).try_get_matches_from(argv).ok()?.remove_subcommand()
}

fn flags_of<'a>(cli: &'a Command, subcommand: &str) -> impl Iterator<Item = &'a Arg> + use<'a> {
    cli.find_subcommand(subcommand).into_iter().flat_map(Command::get_arguments)
}
