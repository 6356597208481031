//! Gives the executable a hash of its source, so that machines which each compile one release resume each other's
//! checkpoints. The linker's id would not do: it changes with the folder that the build ran in.

use std::hash::{DefaultHasher, Hash, Hasher};
use std::path::{Path, PathBuf};
use std::process::Command;
use std::{env, fs, io};

fn main() -> io::Result<()> {
    let mut roots = ["Cargo.toml", "Cargo.lock", "src"].map(PathBuf::from).to_vec();
    for entry in fs::read_dir("crates")? {
        let folder = entry?.path();
        roots.extend([folder.join("Cargo.toml"), folder.join("src")].into_iter().filter(|it| it.exists()));
    }
    let mut files = Vec::new();
    for root in roots {
        println!("cargo::rerun-if-changed={}", root.display());
        list(&root, &mut files)?;
    }
    files.sort();

    let setting = |name| env::var(name).unwrap_or_default();
    let compiler = Command::new(setting("RUSTC")).arg("--version").output()?.stdout;
    let mut hasher = DefaultHasher::new();
    (compiler, setting("TARGET"), setting("CARGO_CFG_TARGET_FEATURE")).hash(&mut hasher);
    for file in files {
        (fs::read(&file)?, file).hash(&mut hasher);
    }
    println!("cargo::rustc-env=PHANTOM_SOURCE={:016x}", hasher.finish());
    Ok(())
}

/// Adds a file, or all that are under a folder.
fn list(path: &Path, files: &mut Vec<PathBuf>) -> io::Result<()> {
    if !path.is_dir() {
        files.extend(path.exists().then(|| path.to_owned()));
        return Ok(());
    }
    fs::read_dir(path)?.try_for_each(|entry| list(&entry?.path(), files))
}
