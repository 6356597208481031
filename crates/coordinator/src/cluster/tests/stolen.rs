//! The time that hosts took from 128 virtual machines during a night. `stolen.txt` has a line for each machine, and a digit
//! for each second: the tenths that it lost of the time that it wanted.

use std::sync::LazyLock;

static RECORD: LazyLock<Vec<&[u8]>> =
    LazyLock::new(|| include_str!("stolen.txt").lines().map(str::as_bytes).collect());

/// The record, replayed from one of its seconds on.
#[derive(Clone, Copy, Debug)]
pub struct Stolen {
    pub from: usize,
}

impl Stolen {
    /// The share of a second that a node loses.
    pub fn of(self, node: usize, second: u64) -> f64 {
        let line = RECORD[node % RECORD.len()];
        // Nodes that share a line read it at different times.
        let at = self.from + second as usize + node / RECORD.len() * line.len() / 3;
        f64::from(line[at % line.len()] - b'0') / 10.0
    }

    /// The speed of each of these nodes, during a superstep of so many seconds that ends at this one.
    pub fn speeds(self, nodes: &[usize], second: u64, superstep: f64) -> impl Iterator<Item = f64> {
        let seconds = second.saturating_sub(superstep as u64)..=second;
        nodes.iter().map(move |&node| {
            1.0 - seconds.clone().map(|second| self.of(node, second)).sum::<f64>()
                / seconds.clone().count() as f64
        })
    }
}
