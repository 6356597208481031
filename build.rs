//! Gives the executable a hash of its source, so that machines which each compile one release resume each other's
//! checkpoints. The linker's id would not do: it changes with the folder that the build ran in.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let workspace = Path::new(".");
    roots(workspace)?.iter().for_each(|root| println!("cargo::rerun-if-changed={}", root.display()));
    let setting = |name| env::var(name).unwrap_or_default();
    let compiler = Command::new(setting("RUSTC")).arg("--version").output()?.stdout;
    let mut hasher = DefaultHasher::new();
    (compiler, setting("TARGET"), setting("CARGO_CFG_TARGET_FEATURE")).hash(&mut hasher);
    hash_of_source(workspace)?.hash(&mut hasher);
    println!("cargo::rustc-env=PHANTOM_SOURCE={:016x}", hasher.finish());
    Ok(())
}

/// The same wherever the workspace lies.
pub(crate) fn hash_of_source(workspace: &Path) -> io::Result<u64> {
    let mut files = Vec::new();
    roots(workspace)?.iter().try_for_each(|root| list(root, &mut files))?;
    files.sort();
    let mut hasher = DefaultHasher::new();
    for file in files {
        (fs::read(&file)?, file.strip_prefix(workspace).ok()).hash(&mut hasher);
    }
    Ok(hasher.finish())
}

/// The files and folders that the executable is made from.
fn roots(workspace: &Path) -> io::Result<Vec<PathBuf>> {
    let mut roots = ["Cargo.toml", "Cargo.lock", "src"].map(|name| workspace.join(name)).to_vec();
    for entry in fs::read_dir(workspace.join("crates"))? {
        let folder = entry?.path();
        roots.extend([folder.join("Cargo.toml"), folder.join("src")].into_iter().filter(|it| it.exists()));
    }
    Ok(roots)
}

/// Adds a file, or all that are under a folder.
fn list(path: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    if !path.is_dir() {
        files.extend(path.exists().then(|| path.to_owned()));
        return Ok(());
    }
    fs::read_dir(path)?.try_for_each(|entry| list(&entry?.path(), files))
}
