//! Whether a user could load some paths now. The server asks that of every load, and the leader where no request does.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_api::{ErrorKind, Result};
use phantom_delegate::tasks::{Admit, FindFiles};
use phantom_delegate::{Roots, Task};
use phantom_store::Error;

use crate::Coordinator;

/// How long a mount or a bucket may take to say so.
const PATIENCE: Duration = Duration::from_secs(5);

impl Coordinator {
    /// Whether all the `paths` are there, and lie in the `roots`.
    pub(crate) async fn admits(&self, paths: Vec<String>, roots: &[String]) -> Result<bool> {
        self.passes(&paths, Admit(paths.clone(), Roots(roots.to_vec()))).await
    }

    /// Whether a `task` finds nothing wrong with its `paths`.
    async fn passes<T: Task>(&self, paths: &[String], task: T) -> Result<bool> {
        let here = |task: T| async {
            let (turn, _) =
                self.survey_turns.turn_for(paths.to_vec(), PATIENCE).await.map_err(Error::Busy)?;
            turn.call(|| task.run()).await
        };
        let why = match tokio::time::timeout(2 * PATIENCE, self.delegates.run(&task, here)).await {
            Ok(Ok(_)) => return Ok(true),
            Ok(Err(Error::Access { outage: None, .. })) => return Ok(false),
            Ok(Err(passing)) => passing.to_string(),
            Err(_) => "no answer has come".into(),
        };
        Err(ErrorKind::Busy
            .because(format!("the coordinator cannot see whether your files are still there: {why}")))
    }

    /// Those of the `paths` that no user could load now. One that was too long to be recorded whole is not among them.
    pub(crate) async fn gone_from_roots(
        &self,
        paths: BTreeSet<String>,
        roots: &[String],
    ) -> Result<BTreeSet<String>> {
        let mut gone = BTreeSet::new();
        for path in paths {
            let task = FindFiles(Admit(vec![path.clone()], Roots(roots.to_vec())));
            if !path.ends_with('…') && !self.passes(std::slice::from_ref(&path), task).await? {
                gone.insert(path);
            }
        }
        Ok(gone)
    }
}
