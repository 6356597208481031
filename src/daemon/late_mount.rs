//! Moves a node to its disk, if that is mounted only after the node has started on the empty folder beneath.
//!
//! What the node has stored meanwhile was acknowledged, and the mount hides it from every later process. So the node
//! copies it to the disk, and then starts again in the same process.

use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use phantom_node::Node;
use phantom_runtime::Workers;
use phantom_storage::Folder;
use tokio::time::sleep;
use tracing::{info, warn};

const LOOK_EVERY: Duration = Duration::from_millis(200);
const AFTER_FAILURE: Duration = Duration::from_secs(30);

/// Returns the folder on such a disk, once it has all that the node has.
pub async fn await_disk(node: &Node, folder: &Arc<Folder>, workers: &Workers) -> Arc<Folder> {
    loop {
        sleep(LOOK_EVERY).await;
        let folder = folder.clone();
        let Some(found) = workers.blocking(move || folder.mounted_over()).await else { continue };
        let copy = async {
            let disk = Arc::new(found?);
            node.copy_to(disk.clone()).await?;
            anyhow::Ok(disk)
        };
        match copy.await {
            Ok(disk) => return disk,
            Err(error) => warn!(%error, "cannot move to the disk that was mounted over this node's folder"),
        }
        sleep(AFTER_FAILURE).await;
    }
}

/// Replaces this process with one that opens the disk. The node must have stopped.
pub async fn restart_on(disk: Arc<Folder>, node: &Node) -> Result<()> {
    // A write that was all but done when the disk arrived may have been acknowledged since.
    node.copy_to(disk).await?;
    info!("a disk was mounted over this node's folder, and the node starts again on it");
    let error = std::process::Command::new(std::env::current_exe()?).args(std::env::args_os().skip(1)).exec();
    Err(error).context("cannot start again on the disk that was mounted")
}
