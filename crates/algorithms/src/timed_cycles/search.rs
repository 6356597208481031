//! The searches from one batch of pivots, and the lengths of the cycles that they close.

use phantom_engine::{
    Address, Courier, Field, Max, Piles, Relay, Relayed, Result, TimedRow, Timeline, Vertex, VertexSet,
    Vertices,
};

use super::labels::{Label, Order, Tag, all_stairs, common_stairs, keep_best, stairs_of};

/// The two searches, which are also the two timelines.
pub const FORTH: usize = 0;
pub const BACK: usize = 1;

/// By search, the labels of the paths of one row, of two, and so on up to one less than the longest cycle.
pub type Levels = [Vec<Piles<Label>>; 2];

/// What all batches share.
pub struct Searcher<'a> {
    pub order: Order,
    pub max_length: u8,
    pub timelines: [Timeline; 2],
    /// A source's shortest cycle so far, or one more than `max_length`. It is 0 at any other vertex.
    pub length: Field<u8>,
    pub vertices: &'a Vertices,
    pub pivots: &'a Vertices,
    /// The smallest address of a vertex that is no pivot.
    pub first_other: Address,
}

impl Searcher<'_> {
    /// Sends a label along each of some rows.
    #[inline]
    pub fn send(
        &self,
        rows: &[TimedRow],
        label: impl Fn(i64) -> Option<Label>,
        courier: &mut Courier<Label>,
    ) {
        for row in rows {
            let Some(label) = label(row.time) else { break };
            // Any other row is sure to lead to a pivot that is no later.
            if row.to > label.tag.pivot() || row.to >= self.first_other {
                courier.send(row.to, label);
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
                self.send(later, |time| is_in_time(label, time).then_some(Label { time, ..*label }), courier);
            }
        }
    }

    /// Keeps the best of the labels that have come to a vertex which their pivots' searches may enter.
    #[inline]
    pub fn admit(&self, v: Vertex, labels: &mut [Label], is_wanted: impl Fn(&Label) -> bool) -> usize {
        if !self.vertices.contains(v) {
            return 0;
        }
        let own = if self.pivots.contains(v) { v.address() } else { Address(u64::MAX) };
        keep_best(labels, |label| label.tag.pivot() < own && is_wanted(label))
    }

    /// The next level of one search.
    async fn hop(
        &self,
        relay: &mut Relay<'_>,
        pivots: &Vertices,
        timeline: &Timeline,
        levels: &[Piles<Label>],
    ) -> Result<Piles<Label>> {
        let start = |v: Vertex, courier: &mut Courier<Label>| {
            let tag = Tag::new(v.address(), self.length.get(v));
            if self.timelines.iter().all(|timeline| !timeline.of(v).is_empty()) {
                self.send(timeline.of(v), |time| Some(Label { tag, origin: time, time }), courier);
            }
        };
        let go_on = |v: Vertex, labels: &[Label], courier: &mut Courier<Label>| {
            self.extend(
                timeline.of(v),
                labels,
                |label, time| time <= self.order.deadline(label.origin),
                courier,
            );
        };
        let mut next = match levels.last() {
            None => relay.send_from(pivots, start).await?,
            Some(last) => relay.pass_on(last, go_on).await?,
        };
        relay.sift(&mut next, |v, labels| {
            let is_beaten_in = |level: &Piles<Label>, label: &Label| {
                let stairs = stairs_of(level.of(v), label.tag.pivot());
                stairs
                    .get(stairs.partition_point(|it| it.origin < label.origin))
                    .is_some_and(|it| it.time <= label.time)
            };
            let is_last = levels.len() + 2 == usize::from(self.max_length);
            self.admit(v, labels, |label| is_last || !levels.iter().any(|level| is_beaten_in(level, label)))
        });
        Ok(next)
    }
}

/// What is done with the labels of a batch.
pub trait Sequel: Sync {
    fn run(
        &self,
        searcher: &Searcher,
        relay: &mut Relay,
        pivots: &Vertices,
        levels: &Levels,
    ) -> impl Future<Output = Result<()>> + Send;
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
        let mut levels = Levels::default();
        for (levels, timeline) in levels.iter_mut().zip(&searcher.timelines) {
            for _ in 1..searcher.max_length {
                levels.push(searcher.hop(relay, pivots, timeline, levels).await?);
            }
        }
        self.sequel.run(searcher, relay, pivots, &levels).await?;
        Ok(Max(relay.load().await?.to_bits()))
    }
}

/// Lowers the lengths of the sources.
pub struct Lengths<'a> {
    /// Gets each pivot that may be that of some source's shortest cycle.
    pub closing: Option<&'a VertexSet>,
}

impl Sequel for Lengths<'_> {
    async fn run(
        &self,
        searcher: &Searcher<'_>,
        relay: &mut Relay<'_>,
        _: &Vertices,
        levels: &Levels,
    ) -> Result<()> {
        let Searcher { order, length, .. } = searcher;
        for (level, rows) in levels[FORTH].iter().zip(1..) {
            // A pivot is told the lengths of its own cycles, and `u8::MAX` for any other.
            let join = |v: Vertex, forth: &[Label], courier: &mut Courier<u8>| {
                for (back, total) in levels[BACK].iter().zip(rows + 1..=searcher.max_length) {
                    let is_wanted = total < length.get(v) + u8::from(self.closing.is_some());
                    let is_last_row = total == rows + 1;
                    for [forth, back] in
                        common_stairs(forth, if is_wanted || is_last_row { back.of(v) } else { &[] })
                    {
                        let tag = forth[0].tag;
                        if is_wanted && back.iter().any(|back| order.closes_at_vertex(back, forth)) {
                            length.set(v, total);
                            self.closing.inspect(|_| courier.send(tag.pivot(), u8::MAX));
                        }
                        if is_last_row
                            && total <= tag.length()
                            && back.iter().any(|it| order.closes_at_pivot(forth, it))
                        {
                            courier.send(tag.pivot(), total);
                        }
                    }
                }
            };
            let told = relay.pass_on(level, join).await?;
            let hear = |v: Vertex, lengths: &[u8]| {
                length.update(v, |known| lengths.iter().copied().fold(known, u8::min));
                self.closing.inspect(|closing| closing.insert(v));
            };
            relay.for_each(&told, hear);
        }
        Ok(())
    }
}
