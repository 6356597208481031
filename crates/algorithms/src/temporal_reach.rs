//! Where money can have gone: the earliest time at which a path in time order from a source ends at each vertex.
//!
//! It is Bellman and Ford's method, so round k has the earliest times over paths of at most k rows. A vertex sends its time whenever
//! that has fallen, and each edge turns it into the first of its own times that may follow. Backwards, every time is complemented,
//! which makes the latest start the earliest end.

use bytemuck::{Pod, Zeroable};
use phantom_engine::{
    Address, Direction, Edge, Field, Graph, Key, Merge, Or, Output, Relay, Relayed, Result, Stops, Vertex,
    Vertices,
};
use phantom_format::jobs::Wanted;
use serde::Deserialize;

use crate::algorithm::{Algorithm, Sources, Thinning};
use crate::spread::Spread;

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TemporalReach {
    time: String,
    max_depth: Option<u64>,
    #[serde(default)]
    direction: Direction,
    #[serde(default)]
    ties: bool,
    #[serde(default)]
    paths: bool,
    /// Whether a parent must have been reached early enough with a step to spare.
    #[serde(default)]
    last_step: bool,
}

impl Algorithm for TemporalReach {
    const SOURCES: Sources = Sources::Required;
    const HAS_STOPS: bool = true;
    const THINNING: Thinning = Thinning::Lists;

    fn columns(&self) -> &'static [&'static str] {
        if self.paths { &["time", "parent"] } else { &["time"] }
    }

    fn edge_values(&self, _: bool) -> Option<Wanted> {
        Some(Wanted::Times(self.time.clone()))
    }

    /// A vertex that is reached in the last round may still be another's parent.
    fn spreads(&self) -> Vec<Spread> {
        vec![Spread {
            closes: self.paths,
            is_in_time_order: true,
            ..Spread::new(self.direction, self.max_depth)
        }]
    }

    async fn run(&self, graph: &mut Graph) -> Result<Output> {
        let sources = graph.sources();
        let others = graph.filter(&graph.vertices(), |v| !sources.contains(v));
        let stops = graph.stops();
        let stops_at = |v: Vertex| stops.iter().any(|it| it.certain.contains(v) || it.doubtful.contains(v));
        let reached = graph.copy(&sources);
        let held_back = graph.set();
        let time = graph.field::<i64>();
        let mailbox = graph.mailbox();
        // The times from before the last round, and the vertices that had one.
        let earlier = self.last_step.then(|| (graph.field::<i64>(), graph.copy(&sources)));

        graph.vertex_map(&sources, |v| mailbox.send(v, Arrival::START));
        let max_depth = self.max_depth.unwrap_or(u64::MAX);
        for depth in 1..=max_depth {
            if !graph.edge_map_with(self.direction, &mailbox, &others, |at, edge| self.next(at, edge)).await?
            {
                break;
            }
            graph.for_each_received(&mailbox, |v, arrival| {
                if !reached.contains(v) || arrival.time < time.get(v) {
                    reached.insert(v);
                    time.set(v, arrival.time);
                    if let Some((time, reached)) = earlier.as_ref().filter(|_| depth < max_depth) {
                        reached.insert(v);
                        time.set(v, arrival.time);
                    }
                    if !stops_at(v) {
                        mailbox.send(v, arrival);
                    } else if depth < max_depth {
                        held_back.insert(v);
                    }
                }
            });
        }
        drop(mailbox);
        if let Some(Stops { doubtful, .. }) = &stops
            && graph.reduce(doubtful, |v| Or(u8::from(held_back.contains(v)))).await? != Or(0)
        {
            return Err(phantom_engine::Error::Failed(phantom_filter::Error::overflow().to_string()));
        }

        let own_time = |v: Vertex| others.contains(v).then(|| self.oriented(time.get(v)));
        if !self.paths {
            return Ok(graph.output_with_time(&reached, own_time, |_| ()));
        }
        let (sent_at, senders) =
            earlier.as_ref().map_or((&time, &reached), |(time, reached)| (time, reached));
        let parents = Parents {
            job: self,
            children: &graph.filter(&reached, |v| others.contains(v)),
            going_on: &graph.filter(senders, |v| !stops_at(v)),
            sources: &sources,
            time: &time,
            sent_at,
            parent: graph.field(),
        };
        graph.relay(&parents).await?;
        Ok(graph
            .output_with_time(&reached, own_time, |v| others.contains(v).then(|| Key(parents.parent.get(v)))))
    }

    fn check(&self, _: bool) -> Result<(), String> {
        if self.direction == Direction::Both {
            return Err("the `direction` of temporal_reach is \"out\" or \"in\"".into());
        }
        if self.paths && self.ties {
            return Err(
                "`paths` cannot be used with `ties`, since parents could then form a ring; leave one out, \
                 or use a `time` that is fine enough to need no ties"
                    .into(),
            );
        }
        Ok(())
    }

    fn sweeps(&self, _: usize) -> f64 {
        30.0
    }
}

impl TemporalReach {
    /// Turns a row's time into the search's, and back.
    fn oriented(&self, time: i64) -> i64 {
        if self.direction == Direction::In { !time } else { time }
    }

    /// The earliest of an edge's rows that may follow an arrival.
    #[inline]
    fn next(&self, at: Arrival, edge: Edge) -> Arrival {
        let follows = |&time: &i64| {
            let row = Arrival::at(self.oriented(time));
            row > at || self.ties && row == at
        };
        let time = edge.with_times(|times| match self.direction {
            Direction::In => times[..times.partition_point(follows)].last().copied(),
            _ => times.get(times.partition_point(|time| !follows(time))).copied(),
        });
        time.map_or(Arrival::NOTHING, |time| Arrival::at(self.oriented(time)))
    }
}

/// When a path ends. Any integer may be a time, so an era stands for "before all of them" and "never".
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Pod, Zeroable)]
#[repr(C, packed)]
struct Arrival {
    era: i8,
    time: i64,
}

impl Arrival {
    const START: Self = Self { era: -1, time: 0 };

    fn at(time: i64) -> Self {
        Self { era: 0, time }
    }
}

impl Merge for Arrival {
    const NOTHING: Self = Self { era: 1, time: 0 };

    #[inline]
    fn merge(self, other: Self) -> Self {
        self.min(other)
    }
}

/// Each child asks the other ends of its rows that have its own time. Those that could have sent then reply with their keys.
struct Parents<'a> {
    job: &'a TemporalReach,
    children: &'a Vertices,
    going_on: &'a Vertices,
    sources: &'a Vertices,
    time: &'a Field<i64>,
    sent_at: &'a Field<i64>,
    parent: Field<i64>,
}

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
struct Question {
    child: Address,
    time: i64,
}

impl Relayed for Parents<'_> {
    type Outcome = ();

    async fn run(&self, relay: &mut Relay<'_>) -> Result<()> {
        let back = if self.job.direction == Direction::In { Direction::Out } else { Direction::In };
        let questions = relay.send_along(back, self.children, |v, edge, other, courier| {
            let time = self.time.get(v);
            if edge.with_times(|times| times.binary_search(&self.job.oriented(time)).is_ok()) {
                courier.send(other, Question { child: v.address(), time });
            }
        });
        let questions = questions.await?;
        let replies = relay.pass_on(&questions, |v, questions, courier| {
            let could_send = |it: &&Question| {
                self.sources.contains(v) || self.going_on.contains(v) && self.sent_at.get(v) < it.time
            };
            questions.iter().filter(could_send).for_each(|it| courier.send(it.child, v.key()));
        });
        let replies = replies.await?;
        relay.for_each(&replies, |v, keys| self.parent.set(v, keys.iter().copied().fold(i64::MAX, i64::min)));
        Ok(())
    }
}
