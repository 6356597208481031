//! A source's cycles in time order, by a search for each time at which one could start.

use foldhash::HashMap;
use itertools::Itertools;

use crate::graph::Vertex;
use crate::times::{NEVER, Time, Timetable};

pub struct Search {
    pub leaving: Timetable,
    pub arriving: Timetable,
    /// The least by which a row's time passes that of the row before.
    pub gap: Time,
    pub window: Option<Time>,
}

/// For each number of rows from 0, the earliest end of a walk of just so many at each vertex.
type Arrivals = Vec<HashMap<Vertex, Time>>;

impl Search {
    /// The fewest rows of a cycle through a source.
    pub fn length(&self, source: Vertex, max_length: u32) -> Option<u32> {
        let mut least = max_length + 1;
        for (first, last) in self.intervals(source) {
            let closing = Vec::from_iter(self.arriving.between(source, -last, -first));
            if closing.is_empty() {
                continue;
            }
            let there = self.walk(&self.leaving, source, first, last, least - 2);
            let closes = |ends: &HashMap<Vertex, Time>| {
                closing.iter().any(|(negated, v)| ends.get(v).is_some_and(|end| end + self.gap <= -negated))
            };
            least = there.iter().position(closes).map_or(least, |rows| rows as u32 + 1);
        }
        (least <= max_length).then_some(least)
    }

    /// The vertices on a source's cycles of the least `length`.
    pub fn members(&self, source: Vertex, length: u32) -> Vec<Vertex> {
        let mut members = vec![source];
        for (first, last) in self.intervals(source) {
            let there = self.walk(&self.leaving, source, first, last, length - 1);
            let back = self.walk(&self.arriving, source, -last, -first, length - 1);
            for (there, back) in there[1..].iter().zip(back.iter().rev()) {
                let returns = |(v, end): &(&Vertex, &Time)| {
                    back.get(v).is_some_and(|negated| *end + self.gap <= -negated)
                };
                members.extend(there.iter().filter(returns).map(|(v, _)| v));
            }
        }
        members
    }

    /// The time and the target of each row of the first such cycle that passes any `via`, if cycles are sorted by those.
    pub fn first_cycle(
        &self,
        source: Vertex,
        length: u32,
        via: Option<Vertex>,
    ) -> Option<Vec<(Time, Vertex)>> {
        let complete = |start @ (first, _): (Time, Vertex)| {
            let last = first + self.window.unwrap_or(NEVER);
            let back = self.walk(&self.arriving, source, -last, -first, length - 1);
            let mut back_via: Arrivals = Vec::new();
            for plain in &back {
                let mut ends = back_via
                    .last()
                    .map_or_else(HashMap::default, |ends| self.step(&self.arriving, source, ends, -first));
                ends.extend(via.and_then(|via| Some((via, *plain.get(&via)?))));
                back_via.push(ends);
            }
            let mut cycle: Vec<(Time, Vertex)> = Vec::new();
            for (plain, through) in back.iter().zip(&back_via).rev() {
                let has_passed = via.is_none_or(|via| cycle.iter().any(|&(_, v)| v == via));
                let back = if has_passed { plain } else { through };
                let returns = |(time, v): &(Time, Vertex)| {
                    back.get(v).is_some_and(|negated| time + self.gap <= -negated)
                };
                cycle.push(match cycle.last() {
                    None => Some(start).filter(returns)?,
                    Some(&(time, v)) => self.leaving.between(v, time + self.gap, last).find(returns)?,
                });
            }
            Some(cycle)
        };
        self.leaving.between(source, -NEVER, NEVER).find_map(complete)
    }

    /// Every cycle through a source lies within one of these, each given by its first time and its last.
    fn intervals(&self, source: Vertex) -> Vec<(Time, Time)> {
        let Some(window) = self.window else { return vec![(-NEVER, NEVER)] };
        self.leaving.between(source, -NEVER, NEVER).map(|(time, _)| (time, time + window)).dedup().collect()
    }

    fn walk(&self, table: &Timetable, source: Vertex, first: Time, last: Time, rows: u32) -> Arrivals {
        let mut arrivals = vec![HashMap::from_iter([(source, first - self.gap)])];
        for _ in 0..rows {
            arrivals.push(self.step(table, source, &arrivals[arrivals.len() - 1], last));
        }
        arrivals
    }

    /// The earliest ends of the walks that are one row longer, and do not return to the source.
    fn step(
        &self,
        table: &Timetable,
        source: Vertex,
        ends: &HashMap<Vertex, Time>,
        last: Time,
    ) -> HashMap<Vertex, Time> {
        let mut next = HashMap::default();
        for (&v, &end) in ends {
            for (time, w) in table.between(v, end + self.gap, last).filter(|&(_, w)| w != source) {
                next.entry(w).and_modify(|end: &mut Time| *end = time.min(*end)).or_insert(time);
            }
        }
        next
    }
}
