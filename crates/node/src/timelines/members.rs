//! The members of a pass use their timelines only if all of them have theirs.

use std::sync::Arc;

use phantom_bsp::{Gathered, Greatest, Rounds};
use phantom_layout::Timelines;
use phantom_protocol::{Directory, Fault};

use super::Shards;
use crate::row_reader::RowReader;
use crate::shuffle::fault_of;

const READY: u64 = 0;
const MUST_BUILD: u64 = 1;
const CANNOT: u64 = 2;

impl RowReader<'_> {
    /// The timelines of each local shard, unless all members know that one is not willing or has none. A member that then fails to build
    /// them gets an empty list, and must tell the others. Every member must call it.
    pub async fn timelines(
        &self,
        rounds: &mut Rounds<()>,
        is_willing: bool,
        may_build: bool,
    ) -> Result<Option<Vec<Arc<Timelines>>>, Fault> {
        let shards = || Shards {
            node: self.node.clone(),
            snapshot: self.graph.snapshot.clone(),
            numbers: self.routes.iter().map(|route| route.shard).collect(),
            fetched: self.fetched.clone(),
        };
        let kept = shards().kept();
        let state = match &kept {
            Some(_) if is_willing => READY,
            None if is_willing && may_build && shards().are_due() => MUST_BUILD,
            _ => CANNOT,
        };
        match rounds.reduce(Greatest(state)).await.map_err(fault_of)?.0 {
            READY => Ok(kept),
            MUST_BUILD => {
                let directory = self.gather_routes(rounds).await?;
                if kept.is_none() {
                    shards().build(directory).await;
                }
                Ok(Some(kept.or_else(|| shards().kept()).unwrap_or_default()))
            }
            _ => Ok(None),
        }
    }

    /// A route to every shard, from those that each member has to its own. Every member must call it.
    pub async fn gather_routes(&self, rounds: &mut Rounds<()>) -> Result<Directory, Fault> {
        let Gathered(mut routes) = rounds.reduce(Gathered(self.routes.to_vec())).await.map_err(fault_of)?;
        routes.sort_by_key(|route| route.shard);
        Ok(routes.into())
    }
}
