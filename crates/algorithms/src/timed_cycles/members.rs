//! Every vertex on any source's shortest cycles, once the lengths of those are known.
//!
//! A vertex can tell from its own labels that it is on a cycle which starts at the pivot. Any other source *retraces* its cycles: a
//! search that has come to it goes on past it, and enters only vertices whose labels from the other search complete the cycle.

use phantom_engine::{Courier, Field, Piles, Relay, Result, Vertex, VertexSet};

use super::labels::{Label, Tag, common_stairs, stairs_of};
use super::search::{BACK, FORTH, Found, Levels, Meeting, Searcher, Sequel};

pub struct Members {
    pub found: VertexSet,
    /// The least length among the cycles that a member is on.
    pub least: Field<u8>,
    /// The members that the present batch has found.
    pub retracing: VertexSet,
}

impl Sequel for Members {
    async fn run(&self, relay: &mut Relay<'_>, found: &Found<'_>) -> Result<()> {
        let Found { searcher, levels, .. } = found;
        let order = searcher.order;
        let join = |v: Vertex, Meeting { forth, back, total, .. }: Meeting, courier: &mut Courier<u8>| {
            for [forth, back] in common_stairs(forth, back.of(v)) {
                let tag = forth[0].tag;
                let is_shortest = |back: &Label| {
                    total == searcher.length.get(v) && order.closes_at_vertex(back, forth)
                        || total == tag.length() && order.closes_at_pivot(forth, back)
                };
                if back.iter().any(is_shortest) {
                    self.add(v, total);
                    self.retracing.insert(v);
                    courier.send(tag.pivot(), total);
                }
            }
        };
        found.meet(relay, join, |v, length| self.add(v, length)).await?;
        for search in [FORTH, BACK] {
            self.retrace(searcher, relay, levels, search).await?;
        }
        relay.send_from::<u8>(&self.retracing, |v, _| self.retracing.remove(v)).await.map(drop)
    }
}

impl Members {
    fn add(&self, v: Vertex, length: u8) {
        self.least.update(v, |known| if self.found.contains(v) { known.min(length) } else { length });
        self.found.insert(v);
    }

    /// Takes one search past the sources. Its labels keep their origins, and their tags have the length of the source's cycles.
    async fn retrace(
        &self,
        searcher: &Searcher<'_>,
        relay: &mut Relay<'_>,
        levels: &Levels,
        search: usize,
    ) -> Result<()> {
        let order = searcher.order;
        let [own, other] = [&levels[search], &levels[1 - search]];
        let mut retraced = None;
        // So many rows are left between the senders and the pivot.
        for left in (2..usize::from(searcher.max_length)).rev() {
            let send = |v: Vertex, courier: &mut Courier<Label>| {
                let rows = searcher.timelines[search].of(v);
                let is_in_time = |label: &Label, time| order.follows(time, label.origin);
                let passing = retraced.as_ref().map_or(&[][..], |piles: &Piles<Label>| piles.of(v));
                searcher.extend(rows, passing, is_in_time, courier);

                let length = searcher.length.get(v);
                let Some(level) =
                    usize::from(length).checked_sub(left + 1).filter(|_| length <= searcher.max_length)
                else {
                    return;
                };
                for [stairs, _] in common_stairs(own[level].of(v), other[left - 1].of(v)) {
                    searcher.turn(rows, stairs, Tag::new(stairs[0].tag.pivot(), length), courier);
                }
            };
            let mut next = relay.send_from(&self.retracing, send).await?;
            relay.sift(&mut next, |v, labels| {
                let completes =
                    |it: &Label| order.meets(it, stairs_of(other[left - 2].of(v), it.tag.pivot()));
                let kept = searcher.admit(v, labels, completes);
                for label in &labels[..kept] {
                    self.add(v, label.tag.length());
                    self.retracing.insert(v);
                }
                kept
            });
            retraced = Some(next);
        }
        Ok(())
    }
}
