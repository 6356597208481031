//! Moves a node to its disk, if that is mounted only after the node has started on the empty folder beneath.
//!
//! What the node has stored meanwhile was acknowledged, and the mount hides it from every later process. So the node
//! copies it to the disk, and then starts again in the same process.
//!
//! A blank disk gets the copy too, but the node does not move there: that mount may be a passing one, and take with it
//! all that was stored on it. Either way the next process finds all that was acknowledged.

use std::os::unix::process::CommandExt;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use phantom_node::Node;
use phantom_runtime::Workers;
use phantom_storage::{Cover, Folder};
use tokio::time::{Instant, sleep};
use tracing::{info, warn};

const LOOK_EVERY: Duration = Duration::from_millis(200);
/// A copy is made again after this long, and then less often.
const FIRST_REST: Duration = Duration::from_secs(1);
const LONGEST_REST: Duration = Duration::from_secs(30);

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
