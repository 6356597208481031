//! Moves a node to its disk, if that is mounted only after the node has started on the empty folder beneath.
//!
//! What the node has stored meanwhile was acknowledged, and the mount hides it from every later process. So the node
//! copies it to the disk, and then starts again in the same process.
//!
//! A blank disk gets the copy too, but the node does not move there: that mount may be a passing one, and take with it
//! all that was stored on it. Either way the next process finds all that was acknowledged.
//!
//! No process may be running when the mount comes. So one that starts makes no folder where the host has yet to mount a
//! disk, and copies what it finds beneath the mounts that have come.

use std::fs;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use phantom_catalogue::Embedded;
use phantom_node::Node;
use phantom_runtime::Workers;
use phantom_storage::{Cover, Folder, Store};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

use super::mounts::{self, Hidden};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A copy is made again after this long, and then less often.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(30);
/// As long as systemd waits for a disk.
const MOUNT_PATIENCE: Duration = Duration::from_secs(90);
/// Marks a hidden folder that has not been used since it was copied. It is not copied again, so a disk can be emptied.
const COPIED: &str = "copied";

/// Waits for the disk that belongs above a `folder`, unless the folder is in use where it is.
pub async fn await_mounts(folder: &Path) -> Result<()> {
    let deadline = Instant::now() + MOUNT_PATIENCE;
    let mut has_warned = false;
    while let Some(news) = missing_disk(folder) {
        ensure!(Instant::now() < deadline, "{news}");
        if !std::mem::replace(&mut has_warned, true) {
            warn!("{news}; waiting for it");
        }
        sleep(LOOK_EVERY).await;
    }
    Ok(())
}

/// Why a process may not use a folder yet, and what the operator can do.
fn missing_disk(folder: &Path) -> Option<String> {
    let marker = folder.join(COPIED);
    // A node's old disk does no harm. An old catalogue does if its nodes are as old, since nothing then shows its age.
    if marker.exists() && Embedded::is_in(folder) {
        return Some(format!(
            "this catalogue has moved to a disk that is not mounted; mount it, or give up all that was done since by removing {}",
            marker.display()
        ));
    }
    let place = mounts::awaited(folder)?;
    let news = format!("{} is not mounted, though /etc/fstab or a mount unit names it", place.display());
    if !marker.exists() && fs::read_dir(folder).is_ok_and(|mut entries| entries.next().is_some()) {
        warn!("{news}; its disk will hide what is in {}", folder.display());
        return None;
    }
    Some(format!("{news}; mount it, or take it out there"))
}

/// Copies to a node's folder what it had stored beneath the mounts that are now above it.
pub async fn uncover_data(folder: &Path, disk: &Arc<Folder>, workers: &Workers) {
    for hidden in uncopied(folder) {
        let copy = async {
            let store = Store::open(Arc::new(Folder::open(&hidden.path)?), workers.clone()).await?;
            store.read_numbers_patiently().await?;
            phantom_node::copy_store(&store, disk.clone(), workers).await?;
            ensure!(
                !store.withholds_anything(),
                "some of it cannot be read, and is tried again at the next start"
            );
            Ok(())
        };
        if hidden.path.join("values").is_file() {
            note_copy(&hidden, copy.await);
        }
    }
}

/// As [`uncover_data`], for the embedded catalogue.
pub fn uncover_catalogue(folder: &Path) {
    for hidden in uncopied(folder).filter(|hidden| Embedded::is_in(&hidden.path)) {
        // The disk's own catalogue goes on from here, so the hidden one falls behind even though it cannot be copied.
        if Embedded::is_in(folder) {
            mark_as_copied(&hidden);
        }
        note_copy(&hidden, Embedded::copy(&hidden.path, folder).map_err(Into::into));
    }
}

fn uncopied(folder: &Path) -> impl Iterator<Item = Hidden> {
    // This folder is about to change, and may be hidden again later.
    if fs::remove_file(folder.join(COPIED)).is_ok() {
        let _ = fs::File::open(folder).and_then(|folder| folder.sync_all());
    }
    mounts::hidden(folder).into_iter().filter(|hidden| !hidden.path.join(COPIED).exists())
}

/// A copy that fails is no reason to stay away: the disk may hold the last copies of other data.
fn note_copy(hidden: &Hidden, outcome: Result<()>) {
    let mount_point = hidden.mount_point.display();
    match outcome {
        Ok(()) => {
            info!("copied what had been stored beneath the mount at {mount_point}");
            mark_as_copied(hidden);
        }
        Err(error) => warn!("the mount at {mount_point} hides data that cannot be copied to it: {error:#}"),
    }
}

fn mark_as_copied(hidden: &Hidden) {
    // The mark must outlast a power cut, after which the disk may well be late.
    let _ = crate::files::append_privately(&hidden.path.join(COPIED));
    let _ = fs::File::open(&hidden.path).and_then(|folder| folder.sync_all());
}

/// Returns the folder on such a disk, once it has all that the node has.
pub async fn await_disk(node: &Node, folder: &Arc<Folder>, workers: &Workers) -> Arc<Folder> {
    let look = async || {
        let folder = folder.clone();
        workers.blocking(move || folder.cover()).await
    };
    loop {
        sleep(LOOK_EVERY).await;
        let Some(cover) = look().await else { continue };
        let mut rest = FIRST_REST;
        'covered: loop {
            match copy_to_cover(node, folder.clone(), workers).await {
                Ok(disk) if cover == Cover::Used => return disk,
                Ok(_) => warn!(
                    "a blank disk covers this node's folder and has a copy of it; restart the node to use it"
                ),
                Err(error) => {
                    warn!(%error, "cannot copy this node's folder to the disk that was mounted over it")
                }
            }
            // The copy has made a blank disk a used one. Any change from now on means another mount, or none.
            let Some(left_as) = look().await else { break };
            let due = Instant::now() + rest;
            while Instant::now() < due {
                sleep(LOOK_EVERY).await;
                if look().await != Some(left_as) {
                    break 'covered;
                }
            }
            rest = LONGEST_REST.min(rest * 2);
        }
    }
}

async fn copy_to_cover(node: &Node, folder: Arc<Folder>, workers: &Workers) -> Result<Arc<Folder>> {
    let disk = Arc::new(workers.blocking(move || folder.open_cover()).await?);
    node.copy_to(disk.clone()).await?;
    Ok(disk)
}

/// Replaces this process with one that opens the disk. The node must have stopped.
pub async fn restart_on(disk: Arc<Folder>, node: &Node) -> Result<()> {
    // A write that was all but done when the disk arrived may have been acknowledged since.
    node.copy_to(disk).await?;
    info!("a disk was mounted over this node's folder, and the node starts again on it");
    let error = std::process::Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot start again on the disk that was mounted")
}
