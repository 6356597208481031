//! One of the shortest cycles of the only pivot. At each vertex it takes the earliest row from which the pivot can still be reached
//! in time, and of those the one to the smallest id.
//!
//! If the cycle must pass a vertex, then until it has, only those ways back to the pivot count that lead through that.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{Address, Courier, Field, Merge, Or, Piles, Relay, Result, Vertex, VertexSet};

use super::labels::{Label, Tag};
use super::search::{BACK, FORTH, Found, Sequel};

pub struct OnePath {
    /// The vertex that it must pass.
    pub via: Option<Address>,
    pub on_path: VertexSet,
    /// The row by which the cycle comes to each of its vertices.
    pub steps: Field<Step>,
}

/// One row of the cycle.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C)]
pub struct Step {
    pub time: i64,
    payee: i64,
    pub payer: i64,
    /// That of the cycle.
    pub length: u64,
}

impl Merge for Step {
    const NOTHING: Self = Self { time: i64::MAX, payee: i64::MAX, payer: i64::MAX, length: u64::MAX };

    fn merge(self, other: Self) -> Self {
        self.min(other)
    }
}

impl Sequel for OnePath {
    async fn run(&self, relay: &mut Relay<'_>, found: &Found<'_>) -> Result<()> {
        let Found { searcher, pivots, levels, .. } = found;
        let order = searcher.order;
        let start = |v: Vertex, courier: &mut Courier<Label>| {
            courier.send(v.address(), Label { tag: Tag::new(v.address(), 0), origin: 0, time: 0 });
        };
        let mut offers = relay.send_from(pivots, start).await?;
        let start = |v: Vertex, _: &[Label]| Step {
            payee: v.key(),
            length: searcher.length.get(v).into(),
            ..Step::NOTHING
        };
        let mut last = relay.reduce(&offers, start).await?;
        let mut origin = None;
        let mut ways_via = match self.via.filter(|_| last != Step::NOTHING) {
            Some(via) => Some(ways_back_through(via, last.length as usize, relay, found).await?),
            None => None,
        };
        for left in (0..last.length as usize).rev().take_while(move |_| last != Step::NOTHING) {
            let offer = |v: Vertex, labels: &[Label], courier: &mut Courier<Label>| {
                let rows = searcher.timelines[FORTH].of(v).iter().take_while(|_| v.key() == last.payee);
                let may_take = |time| match origin {
                    None => searcher.slice.starts.contains(&time),
                    Some(_) => order.follows(last.time, time),
                };
                for row in rows.filter(|row| may_take(row.time)) {
                    courier.send(
                        row.to,
                        Label { origin: origin.unwrap_or(row.time), time: row.time, ..labels[0] },
                    );
                }
            };
            offers = relay.pass_on(&offers, offer).await?;
            let best = |v: Vertex, labels: &[Label]| {
                let ways_via = ways_via.as_ref().filter(|_| Some(v.address()) != self.via);
                let leads_back = |&label: &&Label| match left.checked_sub(1) {
                    Some(level) => {
                        order.closes_at_pivot(ways_via.unwrap_or(&levels[BACK])[level].of(v), label)
                    }
                    None => v.address() == label.tag.pivot(),
                };
                let step =
                    |label: &Label| Step { time: label.time, payee: v.key(), payer: last.payee, ..last };
                labels.iter().filter(leads_back).map(step).fold(Step::NOTHING, Step::merge)
            };
            last = relay.reduce(&offers, best).await?;
            origin = origin.or(Some(last.time));
            let take_step = |v: Vertex, _: &[Label]| {
                let is_taken = last != Step::NOTHING && v.key() == last.payee;
                if is_taken {
                    self.on_path.insert(v);
                    self.steps.set(v, last);
                }
                Or(u8::from(is_taken && Some(v.address()) == self.via))
            };
            if relay.reduce(&offers, take_step).await? == Or(1) {
                ways_via = None;
            }
        }
        Ok(())
    }
}

/// As the levels of the search back, for the paths that pass `via` on their way to the pivot, and that are part of a cycle of this `length`.
async fn ways_back_through(
    via: Address,
    length: usize,
    relay: &mut Relay<'_>,
    found: &Found<'_>,
) -> Result<Vec<Piles<Label>>> {
    let Found { searcher, pivots, levels, .. } = found;
    let order = searcher.order;
    let go_on = |v: Vertex, labels: &[Label], courier: &mut Courier<Label>| {
        let is_in_time = |label: &Label, time| time <= order.deadline(label.origin);
        searcher.extend(searcher.timelines[BACK].of(v), labels, is_in_time, courier);
    };
    // No path of one row passes anything.
    let mut ways = vec![relay.send_from::<Label>(pivots, |_, _| {}).await?];
    for rows in 2..length {
        let shorter = &ways[rows - 2];
        // Whoever has such a path has one in the plain level too, or there would be a shorter cycle.
        let send = |v: Vertex, plain: &[Label], courier: &mut Courier<Label>| {
            go_on(v, if v.address() == via { plain } else { shorter.of(v) }, courier);
        };
        let mut next = relay.pass_on(&levels[BACK][rows - 2], send).await?;
        let forth = &levels[FORTH][length - rows - 1];
        relay.sift(&mut next, |v, labels| {
            searcher.admit(v, labels, |it| order.closes_at_pivot(forth.of(v), it))
        });
        ways.push(next);
    }
    Ok(ways)
}
