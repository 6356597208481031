//! Keeps a vertex from seeming absent because a request spells its id in another way than the snapshot does.

use std::sync::Arc;

use phantom_api::MAX_ROWS;
use phantom_format::jobs::Id;
use phantom_format::uuids;
use phantom_protocol::{Directory, Fault, Snapshot};

use crate::context::Context;
use crate::edges;

/// Fails if the snapshot lacks one of some ids, for which nothing has been found, and has it in another spelling.
pub async fn refuse_respelled(
    node: &Context,
    snapshot: &Arc<Snapshot>,
    ids: impl IntoIterator<Item = &Id>,
    directory: &Directory,
) -> Result<(), Fault> {
    let mut doubtful = Vec::from_iter(ids.into_iter().map(spellings));
    doubtful.retain(|spellings| spellings.len() > 1);
    let most = doubtful.iter().map(Vec::len).max().unwrap_or(1);
    for some in doubtful.chunks(MAX_ROWS / most) {
        let mut is_there = vec![false; some.iter().map(Vec::len).sum()];
        for (.., sought) in edges::find(node, snapshot, &some.concat(), directory, false).await? {
            is_there[sought] = true;
        }
        let mut is_there = &is_there[..];
        for spellings in some {
            let own = is_there.split_off(..spellings.len()).expect("each has a place");
            if let Some(other @ 1..) = own.iter().position(|&it| it) {
                let [asked, stored] = [0, other].map(|at| spellings[at].to_string());
                return Err(Fault::Input(format!(
                    "the snapshot spells the id {asked:.200} as {stored:.200}; write it so"
                )));
            }
        }
    }
    Ok(())
}

/// An `id`, and then what else it may mean. A list that is typed with spaces after its commas has those in its ids.
fn spellings(id: &Id) -> Vec<Id> {
    let Id::Text(text) = id else { return Vec::new() };
    let others = uuids::spellings(text.trim()).into_iter().chain([text.trim().to_owned()]);
    [id.clone()].into_iter().chain(others.filter(|other| other != text).map(Id::Text)).collect()
}
