//! Every vertex on any source's shortest cycles, once the lengths of those are known.
//!
//! A vertex can tell from its own labels that it is on a cycle which starts at the pivot, and asks that for its key. Any other source
//! *retraces* its cycles: a search that has come to it goes on past it with its key, and enters only vertices whose labels from the other
//! search complete the cycle.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Address, Courier, Max, Piles, Relay, Result, Vertex, VertexSet};

use super::labels::{Label, Tag, common_stairs, stairs_of};
use super::retraced::{Retraced, keep_best, merged, sweep};
use super::search::{BACK, FORTH, Found, Meeting, Sequel};
use crate::membership::Membership;

/// A hub may have to send each of its rows the paths of several sources. If some vertex has more paths than this, and the batch cannot be
/// made smaller, they go in so many turns.
const CROWD: u64 = 64;
const TURNS: usize = 8;

pub struct Members {
    pub found: Membership,
    /// The sources that the present batch has found on their own cycles, and the vertices that those have retraced.
    pub retracing: VertexSet,
}

/// Says that there is a shortest cycle through its sender and its receiver.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Notice {
    /// The cycle's length, with the address of its source.
    source: Tag,
    sender: Address,
    /// The sender's.
    key: i64,
}

impl Sequel for Members {
    async fn run(&self, relay: &mut Relay<'_>, found: &Found<'_>) -> Result<()> {
        let searcher = found.searcher;
        let order = searcher.order;
        let notice = |v: Vertex, source| Notice { source, sender: v.address(), key: v.key() };
        let join = |v: Vertex, Meeting { forth, back, total, .. }: Meeting, courier: &mut Courier<Notice>| {
            for [forth, back] in common_stairs(forth, back.of(v)) {
                let tag = forth[0].tag;
                if total == searcher.length.get(v) && back.iter().any(|it| order.closes_at_vertex(it, forth))
                {
                    self.found.add(v, total, v.key());
                    self.retracing.insert(v);
                    courier.send(tag.pivot(), notice(v, Tag::new(v.address(), total)));
                }
                if total == tag.length() && back.iter().any(|it| order.closes_at_pivot(forth, it)) {
                    courier.send(tag.pivot(), notice(v, tag));
                }
            }
        };
        let hear = |v: Vertex, notices: &[Notice], courier: &mut Courier<Notice>| {
            for &Notice { source, sender, key } in notices {
                if source.pivot() == v.address() {
                    self.found.add(v, source.length(), v.key());
                    courier.send(sender, notice(v, source));
                } else {
                    self.found.add(v, source.length(), key);
                }
            }
        };
        for rows in 1..searcher.max_length {
            let mut told = found.meet(relay, rows, join).await?;
            let mut replies = relay.pass_on(&told, hear).await?;
            relay.sift(&mut told, |_, _| 0);
            relay.sift(&mut replies, |v, replies| {
                replies.iter().for_each(|reply| self.found.add(v, reply.source.length(), reply.key));
                0
            });
        }
        for search in [FORTH, BACK] {
            self.retrace(relay, found, search).await?;
        }
        relay.send_from::<u8>(&self.retracing, |v, _| self.retracing.remove(v)).await.map(drop)
    }
}

impl Members {
    /// Takes one search past the sources. Its labels keep their origins, and their tags have the length of the source's cycles.
    async fn retrace(&self, relay: &mut Relay<'_>, found: &Found<'_>, search: usize) -> Result<()> {
        let Found { searcher, levels, may_give_up, .. } = found;
        let order = searcher.order;
        let [own, other] = [&levels[search], &levels[1 - search]];
        // What each turn of the last hop has left.
        let mut retraced: Vec<Piles<Retraced>> = Vec::new();
        // So many rows are left between the senders and the pivot.
        for left in (2..usize::from(searcher.max_length)).rev() {
            let turn_at_source = |v: Vertex, courier: &mut Courier<Retraced>| {
                let length = searcher.length.get(v);
                let Some(level) =
                    usize::from(length).checked_sub(left + 1).filter(|_| length <= searcher.max_length)
                else {
                    return;
                };
                for [stairs, _] in common_stairs(own[level].of(v), other[left - 1].of(v)) {
                    let deliver = |to, label| courier.send(to, Retraced { label, source: v.key() });
                    let tag = Tag::new(stairs[0].tag.pivot(), length);
                    searcher.turn(searcher.timelines[search].of(v), stairs, tag, deliver);
                }
            };
            let pass_on = |v: Vertex, turn: usize, turns: usize, courier: &mut Courier<Retraced>| {
                let rows = searcher.timelines[search].of(v);
                let from = |time| rows.partition_point(|row| !order.follows(time, row.time));
                let mut numbers = 0..;
                sweep(
                    &merged(retraced.iter().map(|piles| piles.of(v))),
                    |Retraced { label, source }, bettered_at| {
                        if numbers.next().is_some_and(|number| number % turns == turn) && !courier.is_full() {
                            let rows = &rows[from(label.time)..bettered_at.map_or(rows.len(), from)];
                            let deliver = |to, label| courier.send(to, Retraced { label, source });
                            searcher.send(rows, label, |time| order.follows(time, label.origin), deliver);
                        }
                    },
                );
            };
            let admit = |v: Vertex, paths: &mut [Retraced]| {
                let first_barred = searcher.first_barred(v);
                let completes = |it: &Label| {
                    it.tag.pivot() < first_barred
                        && order.meets(it, stairs_of(other[left - 2].of(v), it.tag.pivot()))
                };
                let kept = keep_best(paths, completes);
                for path in &paths[..kept] {
                    self.found.add(v, path.label.tag.length(), path.source);
                    self.retracing.insert(v);
                }
                if left > 2 { kept } else { 0 }
            };

            let mut turns = 1;
            for piles in retraced.iter().filter(|_| !may_give_up) {
                let Max(most) = relay.reduce(piles, |_, paths| Max(paths.len() as u64)).await?;
                turns = if most > CROWD { TURNS } else { turns };
            }
            let mut next = Vec::new();
            for turn in 0..turns {
                let send = |v: Vertex, courier: &mut Courier<Retraced>| {
                    pass_on(v, turn, turns, courier);
                    if turn == 0 {
                        turn_at_source(v, courier);
                    }
                };
                let mut piles = relay.send_from(&self.retracing, send).await?;
                relay.sift(&mut piles, admit);
                next.push(piles);
            }
            retraced = next;
        }
        Ok(())
    }
}
