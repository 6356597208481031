//! `catalogue init`, `catalogue backup`, `catalogue restore` and `catalogue accept-loss`.

use std::fs;
use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use phantom_api::{AWAITS_INIT, ProcessState};
use phantom_catalogue::{Backup, Catalogue, Embedded, wait_after_restore};
use phantom_client::Client;
use serde_json::json;

use crate::connect::Target;
use crate::console::Console;
use crate::daemon::catalogue::{EtcdFlags, open_embedded_as_owner};
use crate::files::replace_durably;
use crate::local::Cluster;

#[derive(clap::Subcommand)]
pub enum Action {
    /// Say that a cluster across hosts is new
    ///
    /// A blank catalogue and blank nodes may be all that replaces lost disks, while the other machines are still booting. So unless it
    /// listens on loopback only, the leader waits for those, or for this. Run it once, and never from a unit file: if older nodes call
    /// afterwards, their catalogue can no longer be taken back. It changes nothing in a cluster that has been used.
    Init {
        /// First wait until so many nodes have joined. With all that there are, no older one can be left to call
        #[arg(long, value_name = "N", default_value_t = 1)]
        nodes: usize,
    },
    /// Save the catalogue of a running cluster to a file
    Backup {
        /// The file to write. An earlier backup there is replaced only by a whole one that has lost nothing of it
        file: PathBuf,
    },
    /// Put a backup into the store of a cluster whose coordinators are stopped
    Restore(Restore),
    /// Go on without the machines that the leader waits for, although they may know of writes that it lacks
    ///
    /// A leader waits until enough machines have shown that its catalogue has forgotten nothing, and `status` names those that are
    /// missing. Start them if you can. Otherwise this makes it go on with the nodes that are up, and returns once it has confirmed a
    /// write. If etcd or the coordinator's folder has gone back to an older state, the loads, batches and results that only the missing
    /// machines know of are lost. New job ids go on from the clock, so none is used twice. Should a machine return that shows such a
    /// loss, the leader goes on as after a restore if enough machines lack that write. See docs/etcd.md.
    AcceptLoss,
}

#[derive(clap::Args)]
pub struct Restore {
    /// The file that `catalogue backup` wrote
    file: PathBuf,
    /// The --dir of `phantom up`, or of a coordinator with the embedded store
    #[arg(long, required_unless_present = "etcd", conflicts_with = "etcd")]
    dir: Option<PathBuf>,
    #[command(flatten)]
    etcd: EtcdFlags,
    /// Restore although the store holds a catalogue of the same cluster, which is then lost
    #[arg(long)]
    replace: bool,
}

impl Action {
    pub async fn run(self, target: &Target, console: &Console) -> Result<()> {
        match self {
            Self::Init { nodes } => init(nodes, target, console).await,
            Self::Backup { file } => back_up(&file, target, console).await,
            Self::Restore(restore) => restore.run(console).await,
            Self::AcceptLoss => accept_loss(target, console).await,
        }
    }
}

async fn init(nodes: usize, target: &Target, console: &Console) -> Result<()> {
    let client = Client::new(target.address()?)?;
    let mut told = None;
    loop {
        let status = client.status().await?;
        let joined =
            status.nodes.iter().filter(|it| it.state != ProcessState::Down && !it.process.spot).count();
        // A leader that waits for another reason, such as an older node that has called, may come to wait for this again.
        let is_needless = status.waiting.is_none_or(|reason| nodes == 1 && reason != AWAITS_INIT);
        if joined >= nodes || is_needless {
            break;
        }
        if told.replace(joined) != Some(joined) {
            console.note(format!("waiting: {joined} of {nodes} nodes have joined"));
        }
        tokio::time::sleep(Duration::from_millis(250)).await;
    }
    client.init_catalogue().await?;
    console.answer(&json!({}), "The cluster takes work.");
    Ok(())
}

async fn accept_loss(target: &Target, console: &Console) -> Result<()> {
    let client = target.connect()?;
    client.accept_loss().await?;
    let voters = client.status().await?.voters;
    let text = format!("The cluster goes on with {} nodes as its voters.", voters.len());
    console.answer(&json!({ "voters": voters }), text);
    Ok(())
}

async fn back_up(file: &Path, target: &Target, console: &Console) -> Result<()> {
    let bytes = target.connect()?.backup().await?;
    let backup = Backup::decode(&bytes).context("cannot use what the coordinator sent")?;
    check_replaceable(file, &backup)?;
    replace_durably(file, &bytes)?;
    let records = backup.contents.len();
    let text = format!("Saved {records} records to {}.", file.display());
    console.answer(&json!({ "file": file, "records": records, "bytes": bytes.len() }), text);
    Ok(())
}

/// Fails if `file` is no backup, or one that may be the only record of what the `new` one lacks.
fn check_replaceable(file: &Path, new: &Backup) -> Result<()> {
    if !file.is_file() {
        return Ok(());
    }
    let stays = || format!("{} stays as it is", file.display());
    let bytes = fs::read(file).with_context(stays)?;
    let earlier = match Backup::decode(&bytes) {
        Ok(earlier) => earlier,
        Err(error) if error.is_unsupported() || !Backup::resembles(&bytes) => {
            return Err(error).with_context(stays);
        }
        Err(_) => return Ok(()),
    };
    ensure!(
        !phantom_coordinator::has_forgotten(&new.contents, &earlier.contents),
        "{}, since it is a backup of another catalogue, or of a later state of this one; if the catalogue has been \
         lost, restore it, and otherwise choose another file",
        stays()
    );
    Ok(())
}

impl Restore {
    async fn run(self, console: &Console) -> Result<()> {
        let unusable = || format!("cannot restore {}", self.file.display());
        let bytes = fs::read(&self.file).with_context(unusable)?;
        let mut backup = Backup::decode(&bytes).with_context(unusable)?;
        let records = backup.contents.len();
        let local = self.dir.as_deref().map(Cluster::find).transpose()?.flatten();
        let catalogue = self.open_store(local.as_ref())?;
        let stored = catalogue.peek().await;
        local.iter().try_for_each(|cluster| cluster.refuse_catalogue_of_original(stored.as_ref().ok()))?;
        match stored {
            Ok(stored) => {
                ensure!(
                    !phantom_coordinator::is_of_another_cluster(&backup.contents, &stored),
                    "{} is a backup of another cluster than the one in this store, and nothing was changed; to use it all \
                 the same, restore it into an empty store, as docs/backup.md says",
                    self.file.display()
                );
                phantom_coordinator::prepare_restore(&mut backup.contents, &stored);
            }
            // A damaged catalogue is what a restore is for.
            Err(error) if error.is_damage() => {}
            Err(error) => return Err(error).with_context(unusable),
        }
        let was_blank = catalogue.is_blank().await?;
        ensure!(
            self.replace || was_blank,
            "the store holds a catalogue, which may be newer than the backup; back that one up if it can be \
             read, and then add --replace"
        );
        let term = catalogue.restore(backup, SystemTime::now()).await.with_context(unusable)?;
        tokio::time::sleep(wait_after_restore(term, SystemTime::now())).await;
        let place = match &self.dir {
            Some(dir) => format!("--dir {}", dir.display()),
            None => format!("--etcd-prefix {}", self.etcd.etcd_prefix),
        };
        let store = if was_blank { "a new store" } else { "the store" };
        let text = format!(
            "Restored {records} records to {store}. Start the coordinators with {place}.\n\n\
             Whatever was loaded or submitted after the backup is no longer listed. The nodes keep its data, in \
             case a newer backup turns up, until a coordinator is given --abandon-term {term}.\n\
             No revoked token works again, but others may have to be issued anew: check `phantom token list`."
        );
        console.answer(&json!({ "records": records, "term": term }), text);
        Ok(())
    }

    fn open_store(&self, local: Option<&Cluster>) -> Result<Catalogue> {
        match (local, &self.dir) {
            (Some(cluster), _) => cluster.open_catalogue(),
            (None, Some(dir)) => {
                check_is_for_a_coordinator(dir).and_then(|()| open_embedded_as_owner(dir, dir))
            }
            (None, None) => self.etcd.open(None),
        }
    }
}

/// Fails if a folder has no store, and shows that no coordinator will look for one there. An empty one may be on a new disk.
fn check_is_for_a_coordinator(dir: &Path) -> Result<()> {
    let has_store = |dir: &Path| Embedded::is_in(&dir.join("catalogue"));
    let is_a_nodes = |dir: &Path| dir.join("data/values").exists();
    let is_a_clusters = |dir: &Path| matches!(Cluster::find(dir), Ok(Some(_)));
    if has_store(dir) {
        return Ok(());
    }
    let mut entries = fs::read_dir(dir).into_iter().flatten().flatten().map(|entry| entry.path());
    let what = if is_a_nodes(dir) {
        "a node's folder".to_owned()
    } else if Embedded::is_in(dir) {
        "a store within such a folder".to_owned()
    } else if let Some(inner) =
        entries.find(|inner| has_store(inner) || is_a_clusters(inner) || is_a_nodes(inner))
    {
        format!("the folder above {}", inner.display())
    } else {
        return Ok(());
    };
    bail!(
        "{} is not the --dir of a coordinator or of `phantom up`, but {what}; nothing was changed",
        dir.display()
    )
}
