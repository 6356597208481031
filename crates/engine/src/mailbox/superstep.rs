//! Running the edge maps of several tasks as one superstep.

use std::sync::Arc;

use phantom_transport::Broken;

use super::store::{Lane, Store};
use crate::bits::Bits;
use crate::confinement::Subgraph;
use crate::direction::Direction;
use crate::edge_map::{Confine, Participant};
use crate::engine::{Engine, Tally};

/// The lanes of a store move to a new one once that would be this many times narrower.
const WORTH_NARROWING: usize = 4;

/// One task's request for a superstep along the edges.
pub(crate) struct EdgeMap {
    pub lane: Arc<Lane>,
    pub direction: Direction,
    pub targets: Arc<Bits>,
    /// A set to empty.
    pub spent: Option<Arc<Bits>>,
    pub subgraph: Subgraph,
    pub confine: Confine,
    /// How many levels the task has yet to pop from a stack.
    pub levels_left: u32,
}

impl EdgeMap {
    /// Runs requests that have the same store and direction. Tells for each whether any vertex sent, on any node.
    pub async fn run(engine: &mut Engine, requests: &[Self]) -> Result<(Vec<bool>, Tally), Broken> {
        let reached = requests.iter().map(|request| &request.lane.reached);
        let spent = requests.iter().filter_map(|request| request.spent.as_deref());
        engine.clear(&Vec::from_iter(reached.chain(spent)));
        narrow(engine, &requests[0].lane);
        let positions: Vec<usize> = requests.iter().map(|request| request.lane.place(engine).1).collect();
        let tally = match engine.begin().await {
            Some(tally) => tally,
            None => carry(engine, requests, &positions).await?,
        };
        Ok((positions.iter().map(|position| tally.lanes >> position & 1 == 1).collect(), tally))
    }
}

/// Moves the lanes that are left in a store to a narrower one, if most of its tasks have ended.
fn narrow(engine: &mut Engine, lane: &Lane) {
    let (store, _) = lane.place(engine);
    let lanes = store.lanes();
    let is_bits = store.shape.sizes == [0, 0];
    if !is_bits && store.shape.width_for(lanes.len()) * WORTH_NARROWING <= store.width {
        let narrower = Store::new(engine, store.shape, lanes.len());
        lanes.iter().for_each(|lane| lane.move_to(engine, &narrower));
    }
}

async fn carry(engine: &mut Engine, requests: &[EdgeMap], positions: &[usize]) -> Result<Tally, Broken> {
    let subgraphs: Vec<_> = positions.iter().zip(requests).map(|(&lane, it)| (lane, &it.subgraph)).collect();
    let wish = requests.iter().map(|request| request.confine).max().unwrap_or(Confine::Not);
    engine.confine(&subgraphs, wish).await?;

    // The superstep overwrites whole rows, in which tasks that are busy elsewhere may have messages.
    let (store, _) = requests[0].lane.place(engine);
    let mut absent = store.lanes();
    absent.retain(|lane| !requests.iter().any(|request| Arc::ptr_eq(lane, &request.lane)));
    let contents: Vec<_> = absent.iter().map(|lane| lane.set_aside(engine)).collect();

    let participants = positions.iter().zip(requests).map(|(&lane, request)| Participant {
        lane,
        sending: &request.lane.sending,
        subgraph: &request.subgraph.vertices,
        targets: &request.targets,
        reached: &request.lane.reached,
    });
    let participants: Vec<_> = participants.collect();
    let is_repeat = store.note_superstep(absent.is_empty().then_some(&subgraphs));
    let tally = store.kernel.superstep(engine, requests[0].direction, &participants, is_repeat).await?;

    absent.iter().zip(contents).for_each(|(lane, contents)| lane.put_back(engine, contents));
    Ok(engine.end(tally))
}
