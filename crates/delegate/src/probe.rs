//! Finds out whether mounts and buckets answer this process, without losing a thread to each question.

use std::time::Duration;

use futures::future::join_all;
use phantom_runtime::Workers;
use phantom_runtime::mounts::{MountTable, Mounts};
use phantom_store::Reach;
use phantom_transport::Request;
use serde::{Deserialize, Serialize};
use tokio::time::timeout;

/// A store that takes longer to answer counts as silent.
pub const PATIENCE: Duration = Duration::from_secs(5);

/// Asks a node whether all of these mount points and buckets answer it.
#[derive(Serialize, Deserialize)]
pub struct Probe(pub Vec<String>);

impl Request for Probe {
    const NAME: &str = "reaches";
    type Response = Reach;
}

/// Makes probes, each in one of some turns.
#[derive(Clone)]
pub struct Prober {
    pub turns: Mounts,
    /// Present if the turns are for these workers' drivers, as those of a node's loads are.
    pub drivers: Option<Workers>,
}

impl Prober {
    /// The worst answer of any of the `stores`.
    pub async fn reach(&self, stores: &[String]) -> Reach {
        let reach = |store: &String| self.reach_by(Reach::of, store.clone(), MountTable::numbers_at(store));
        let answers = join_all(stores.iter().map(reach)).await;
        let worst =
            [Reach::Silent, Reach::Refuses, Reach::Unknown].into_iter().find(|it| answers.contains(it));
        worst.unwrap_or(Reach::Answers)
    }

    /// A `call` that hangs counts only against the mount with these `numbers`, and not against one that replaces it.
    async fn reach_by(
        &self,
        call: impl FnOnce(&str) -> Reach + Send + 'static,
        store: String,
        numbers: Vec<u64>,
    ) -> Reach {
        let name = format!("{store} {numbers:?}");
        if self.turns.silent_for(PATIENCE).contains(&name) {
            return Reach::Silent;
        }
        // Other stores may hold every turn, which says nothing of this one.
        let Ok(turn) = self.turns.turn_within(&name, PATIENCE).await else { return Reach::Unknown };
        let call = move || call(&store);
        let call = async {
            match &self.drivers {
                Some(workers) => workers.drive(async move { turn.call_here(call) }).await,
                None => turn.call(call).await,
            }
        };
        timeout(PATIENCE, call).await.unwrap_or(Reach::Silent)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn a_call_that_hangs_for_good_does_not_count_against_a_fresh_mount() {
        let workers = Workers::new(2);
        let prober = Prober { turns: workers.mount_turns(), drivers: Some(workers) };
        let (_mount, answer) = std::sync::mpsc::channel::<()>();
        let hangs = move |_: &str| answer.recv().map_or(Reach::Unknown, |()| Reach::Answers);
        assert_eq!(prober.reach_by(hangs, "/mnt".into(), vec![7]).await, Reach::Silent);
        assert_eq!(prober.reach_by(|_| Reach::Answers, "/mnt".into(), vec![9]).await, Reach::Answers);
        let old = prober.reach_by(|_| Reach::Answers, "/mnt".into(), vec![7]).await;
        assert_ne!(old, Reach::Answers, "a second call was made in the mount that hangs");
    }
}
