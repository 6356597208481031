//! Whether a user could load some paths now. The server asks that of every load, and the leader where no request does.

use std::collections::BTreeSet;
use std::time::Duration;

use phantom_api::{ErrorKind, Result};
use phantom_delegate::tasks::Admit;
use phantom_delegate::{Roots, Task};
use phantom_store::Error;

use crate::Coordinator;

/// How long a mount or a bucket may take to say so.
const PATIENCE: Duration = Duration::from_secs(5);

impl Coordinator {
    /// Whether all the `paths` are there, and lie in the `roots`.
    pub(crate) async fn admits(&self, paths: Vec<String>, roots: &[String]) -> Result<bool> {
        let here = |task: Admit| async {
            let (turn, _) =
                self.survey_turns.turn_for(task.0.clone(), PATIENCE).await.map_err(Error::Busy)?;
            turn.call(|| task.run()).await
        };
        let task = Admit(paths, Roots(roots.to_vec()));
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
            if !path.ends_with('…') && !self.admits(vec![path.clone()], roots).await? {
                gone.insert(path);
            }
        }
        Ok(gone)
    }
}
