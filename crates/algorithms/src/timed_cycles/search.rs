//! The searches from one batch of pivots.

use std::ops::Deref;

use bytemuck::Pod;
use phantom_engine::{
    Address, Courier, Field, Graph, Max, Piles, Relay, Relayed, Result, Slice, TimedRow, Timeline, Vertex,
    Vertices,
};

use super::labels::{Label, Order, Tag, all_stairs, keep_best, stairs_of};

/// The two searches, which are also the two timelines.
pub const FORTH: usize = 0;
pub const BACK: usize = 1;

/// By search, the labels of the paths of one row, of two, and so on up to one less than the longest cycle.
pub type Levels = [Vec<Piles<Label>>; 2];

/// What all batches share.
pub struct Setting<'a> {
    pub order: Order,
    pub max_length: u8,
    /// A source's shortest cycle so far, or one more than `max_length`. It is 0 at any other vertex.
    pub length: Field<u8>,
    pub vertices: &'a Vertices,
    pub pivots: &'a Vertices,
    /// The smallest address of a vertex that is no pivot.
    pub first_other: Address,
}

/// What the batches of one slice share.
pub struct Searcher<'a> {
    setting: &'a Setting<'a>,
    pub slice: &'a Slice,
    pub timelines: [Timeline; 2],
}

impl<'a> Deref for Searcher<'a> {
    type Target = Setting<'a>;

    fn deref(&self) -> &Setting<'a> {
        self.setting
    }
}

impl<'a> Searcher<'a> {
    pub fn new(graph: &mut Graph, setting: &'a Setting<'a>, slice: &'a Slice) -> Self {
        Self { setting, slice, timelines: graph.timelines(slice) }
    }

    pub fn moved_to(self, graph: &mut Graph, slice: &'a Slice) -> Self {
        if slice == self.slice {
            return self;
        }
        drop(self.timelines);
        Self::new(graph, self.setting, slice)
    }

    /// Sends a label along each of some rows, for as long as they are in time.
    #[inline]
    pub fn send(
        &self,
        rows: &[TimedRow],
        label: Label,
        is_in_time: impl Fn(i64) -> bool,
        mut deliver: impl FnMut(Address, Label),
    ) {
        // Only the first row to a neighbour matters, and one pair may have millions.
        let mut served = [label.tag.pivot(); 16];
        for row in rows.iter().take_while(|row| is_in_time(row.time)) {
            let place = (row.to.0.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> 60) as usize;
            // Any other row is sure to lead to a pivot that is no later.
            let may_enter = row.to > label.tag.pivot() || row.to >= self.first_other;
            if may_enter && std::mem::replace(&mut served[place], row.to) != row.to {
                deliver(row.to, Label { time: row.time, ..label });
            }
        }
    }

    /// Sends each row of a vertex the best label of each tag that it may follow, as long as its time `is_in_time` for that label.
    #[inline]
    pub fn extend(
        &self,
        rows: &[TimedRow],
        labels: &[Label],
        is_in_time: impl Fn(&Label, i64) -> bool,
        courier: &mut Courier<Label>,
    ) {
        for stairs in all_stairs(labels) {
            if rows.len() > 256 && courier.is_full() {
                return;
            }
            let mut earlier = rows;
            for label in stairs.iter().rev() {
                let later;
                (earlier, later) =
                    earlier.split_at(earlier.partition_point(|it| !self.order.follows(label.time, it.time)));
                self.send(later, *label, |time| is_in_time(label, time), |to, it| courier.send(to, it));
            }
        }
    }

    /// Keeps the best of the labels that have come to a vertex which their pivots' searches may enter.
    #[inline]
    pub fn admit(&self, v: Vertex, labels: &mut [Label], is_wanted: impl Fn(&Label) -> bool) -> usize {
        let first_barred = self.first_barred(v);
        keep_best(labels, |label| label.tag.pivot() < first_barred && is_wanted(label))
    }

    /// The first pivot whose search may not enter a vertex.
    #[inline]
    pub fn first_barred(&self, v: Vertex) -> Address {
        match (self.vertices.contains(v), self.pivots.contains(v)) {
            (false, _) => Address(0),
            (true, true) => v.address(),
            (true, false) => Address(u64::MAX),
        }
    }

    /// Takes some stairs past a source, where a cycle's last row meets its first. So the time steps back, by at most the window.
    #[inline]
    pub fn turn(
        &self,
        rows: &[TimedRow],
        stairs: &[Label],
        tag: Tag,
        mut deliver: impl FnMut(Address, Label),
    ) {
        let mut earlier = rows;
        for label in stairs.iter().rev() {
            let later;
            (earlier, later) =
                earlier.split_at(earlier.partition_point(|it| self.order.deadline(it.time) < label.time));
            self.send(
                later,
                Label { tag, ..*label },
                |time| self.order.follows(time, label.origin),
                &mut deliver,
            );
        }
    }

    /// Runs both searches. Levels grow steeply, so beyond half the longest cycle only those paths go on that the other search can complete.
    async fn search(&self, relay: &mut Relay<'_>, pivots: &Vertices) -> Result<Levels> {
        let max_length = usize::from(self.max_length);
        let mut levels = Levels::default();
        for (levels, timeline) in levels.iter_mut().zip(&self.timelines) {
            for _ in 0..max_length / 2 {
                levels.push(self.hop(relay, pivots, timeline, levels, |_, _, _| true).await?);
            }
        }
        for search in [FORTH, BACK] {
            let turned = self
                .turned(relay, &self.timelines[1 - search], &levels[1 - search][..max_length / 2])
                .await?;
            let [own, other] = levels.get_disjoint_mut([search, 1 - search]).expect("they are two");
            let may_close = |v: Vertex, label: &Label, rows: usize| {
                let left = max_length - rows;
                let pivot = label.tag.pivot();
                let closes = |level: &Piles<Label>| {
                    let stairs = stairs_of(level.of(v), pivot);
                    self.order.closes_at_vertex(label, stairs) || self.order.closes_at_pivot(stairs, label)
                };
                let meets = |(rows, level): &(usize, Piles<Label>)| {
                    *rows <= left && self.order.meets(label, stairs_of(level.of(v), pivot))
                };
                left > max_length / 2 || other[..left].iter().any(closes) || turned.iter().any(meets)
            };
            while own.len() + 1 < max_length {
                own.push(self.hop(relay, pivots, &self.timelines[search], own, may_close).await?);
            }
        }
        Ok(levels)
    }

    /// The paths of one search that have [turned](Self::turn) at any source and have no more rows than its `levels`, each with its rows.
    async fn turned(
        &self,
        relay: &mut Relay<'_>,
        timeline: &Timeline,
        levels: &[Piles<Label>],
    ) -> Result<Vec<(usize, Piles<Label>)>> {
        let turn = |v: Vertex, labels: &[Label], courier: &mut Courier<Label>| {
            for stairs in all_stairs(labels).filter(|_| self.length.get(v) > 0) {
                self.turn(timeline.of(v), stairs, stairs[0].tag, |to, it| courier.send(to, it));
            }
        };
        let go_on = |v: Vertex, labels: &[Label], courier: &mut Courier<Label>| {
            self.extend(
                timeline.of(v),
                labels,
                |label, time| self.order.follows(time, label.origin),
                courier,
            );
        };
        let mut turned = Vec::new();
        for before in 1..levels.len() {
            for rows in before + 1..=levels.len() {
                let mut next = match turned.last().filter(|_| rows > before + 1) {
                    None => relay.pass_on_along(Some(timeline), &levels[before - 1], turn).await?,
                    Some((_, last)) => relay.pass_on_along(Some(timeline), last, go_on).await?,
                };
                relay.sift(&mut next, |v, labels| self.admit(v, labels, |_| true));
                turned.push((rows, next));
            }
        }
        Ok(turned)
    }

    /// The next level of one search. `may_close` is asked about a vertex's label, with its number of rows.
    async fn hop(
        &self,
        relay: &mut Relay<'_>,
        pivots: &Vertices,
        timeline: &Timeline,
        levels: &[Piles<Label>],
        may_close: impl Fn(Vertex, &Label, usize) -> bool + Sync,
    ) -> Result<Piles<Label>> {
        let start = |v: Vertex, courier: &mut Courier<Label>| {
            let tag = Tag::new(v.address(), self.length.get(v));
            for rows in timeline.of(v).chunk_by(|a, b| a.time == b.time) {
                self.send(
                    rows,
                    Label { tag, origin: rows[0].time, time: rows[0].time },
                    |_| true,
                    |to, it| courier.send(to, it),
                );
            }
        };
        let go_on = |v: Vertex, labels: &[Label], courier: &mut Courier<Label>| {
            let is_middle = 2 * levels.len() == usize::from(self.max_length);
            let closing = is_middle
                .then(|| Vec::from_iter(labels.iter().copied().filter(|it| may_close(v, it, levels.len()))));
            let is_in_time = |label: &Label, time| time <= self.order.deadline(label.origin);
            self.extend(timeline.of(v), closing.as_deref().unwrap_or(labels), is_in_time, courier);
        };
        let mut next = match levels.last() {
            None => relay.send_from(pivots, start).await?,
            Some(last) => relay.pass_on_along(Some(timeline), last, go_on).await?,
        };
        relay.sift(&mut next, |v, labels| {
            let is_wanted = |label: &Label| {
                let beats = |level: &Piles<Label>| {
                    let stairs = stairs_of(level.of(v), label.tag.pivot());
                    stairs
                        .get(stairs.partition_point(|it| it.origin < label.origin))
                        .is_some_and(|it| it.time <= label.time)
                };
                may_close(v, label, levels.len() + 1) && !levels.iter().any(beats)
            };
            self.admit(v, labels, is_wanted)
        });
        Ok(next)
    }
}

/// What is done with the labels of a batch.
pub trait Sequel: Sync {
    fn run(&self, relay: &mut Relay, found: &Found) -> impl Future<Output = Result<()>> + Send;
}

/// What the searches of a batch have found.
pub struct Found<'a> {
    pub searcher: &'a Searcher<'a>,
    pub pivots: &'a Vertices,
    pub levels: Levels,
    /// As in [`Batch`].
    pub may_give_up: bool,
}

/// A vertex's labels from one level of each search.
pub struct Meeting<'a> {
    pub forth: &'a [Label],
    pub back: &'a Piles<Label>,
    /// The rows of the paths back, and those of a cycle that is made of a path from each.
    pub rows_back: u8,
    pub total: u8,
}

impl Found<'_> {
    /// Lets each vertex `join` its paths of so many `rows` from a pivot with those of each level back that makes no cycle too long. Returns
    /// what they have sent.
    pub async fn meet<T: Pod + Send + Sync>(
        &self,
        relay: &mut Relay<'_>,
        rows: u8,
        join: impl Fn(Vertex, Meeting, &mut Courier<T>) + Sync,
    ) -> Result<Piles<T>> {
        let join_all = |v: Vertex, forth: &[Label], courier: &mut Courier<T>| {
            for (back, total) in self.levels[BACK].iter().zip(rows + 1..=self.searcher.max_length) {
                join(v, Meeting { forth, back, rows_back: total - rows, total }, courier);
            }
        };
        relay.pass_on(&self.levels[FORTH][usize::from(rows - 1)], join_all).await
    }
}

/// One superstep. Its outcome is the bits of the relay's load.
pub struct Batch<'a, S> {
    pub searcher: &'a Searcher<'a>,
    pub pivots: &'a Vertices,
    /// Whether it drops what does not fit. The cycles that it has found by then are real, but may not be all.
    pub may_give_up: bool,
    pub sequel: &'a S,
}

impl<S: Sequel> Relayed for Batch<'_, S> {
    type Outcome = Max<u64>;

    async fn run(&self, relay: &mut Relay<'_>) -> Result<Max<u64>> {
        let Self { searcher, pivots, .. } = *self;
        if self.may_give_up {
            relay.keep_within_room();
        }
        let levels = searcher.search(relay, pivots).await?;
        self.sequel.run(relay, &Found { searcher, pivots, levels, may_give_up: self.may_give_up }).await?;
        Ok(Max(relay.load().await?.to_bits()))
    }
}
