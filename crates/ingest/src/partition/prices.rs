//! Prices that keep the parts even when all vertices choose theirs at once.
//!
//! A part has a price for weight, and one for the message slots that busy vertices bring to its link. A vertex takes the part
//! whose votes, less what it pays there, are the most. So those who leave a full part are the ones that lose the least by it,
//! and they go to their second choice. Prices are tried on a sample of the vertices. Each has a step that grows while it
//! goes one way and shrinks when it turns (Rprop: Riedmiller and Braun, 1993).

use std::hint::select_unpredictable;

use phantom_bsp::{Reduce, Result, Sums};
use tracing::debug;

use super::line::Line;
use crate::loader::{Loader, Rounds};

/// A price is nothing while its part has between these multiples of its share: of the weight, and of all slots.
const WEIGHT_BOUNDS: [f32; 2] = [0.96, 1.02];
const SLOT_BOUNDS: [f32; 2] = [0.0, 1.01];

/// A part that is this near to its bound needs no other price.
const TOLERANCE: f32 = 0.008;

/// In votes for a unit of weight, and for a slot. One edge brings 4,096 votes, and an average vertex weighs 16.
const FIRST_STEPS: [f32; 2] = [32.0, 512.0];

/// A part that a vertex may choose, and its votes.
#[derive(Clone, Copy)]
pub struct Candidate {
    pub part: u32,
    pub votes: f32,
}

/// What a vertex brings to its part.
#[derive(Clone, Copy)]
pub struct Burden {
    pub weight: u32,
    pub slots: u32,
}

/// Some vertices, with their candidates.
#[derive(Default)]
pub struct Sample {
    vertices: Vec<Sampled>,
    candidates: Vec<Candidate>,
    /// About how many message slots the vertices that they stand for cause, on whichever link.
    all_slots: u64,
}

struct Sampled {
    burden: Burden,
    /// How many vertices it stands for.
    times: u32,
    /// Where its candidates end.
    end: usize,
}

impl Sample {
    /// Adds a vertex that stands for so many `times` as many, each of which causes about `all_slots`.
    pub fn push(
        &mut self,
        burden: Burden,
        all_slots: u32,
        times: u32,
        candidates: impl Iterator<Item = Candidate>,
    ) {
        let start = self.candidates.len();
        for candidate in candidates {
            match self.candidates[start..].iter_mut().find(|other| other.part == candidate.part) {
                Some(other) => other.votes = other.votes.max(candidate.votes),
                None => self.candidates.push(candidate),
            }
        }
        self.all_slots += u64::from(all_slots) * u64::from(times);
        self.vertices.push(Sampled { burden, times, end: self.candidates.len() });
    }

    /// For each part, the weight that chooses it and then the slots.
    fn burdens(&self, prices: &Prices) -> Sums {
        let mut sums = vec![[0; 2]; prices.by_part.len()];
        let mut start = 0;
        for &Sampled { burden, times, end } in &self.vertices {
            let [weight, slots] =
                &mut sums[prices.choose(burden, self.candidates[start..end].iter().copied()) as usize];
            *weight += u64::from(burden.weight) * u64::from(times);
            *slots += u64::from(burden.slots) * u64::from(times);
            start = end;
        }
        Sums(sums.into_flattened())
    }
}

#[derive(Clone, Copy)]
struct Price {
    value: f32,
    /// Its sign is the way that the price last went.
    step: f32,
}

impl Price {
    /// Moves it for a part that has so many times its share. Returns whether it had to.
    fn adjust(&mut self, fullness: f32, [least, most]: [f32; 2]) -> bool {
        let target = match self.value {
            0.0 => fullness.clamp(least, most),
            ..0.0 => least,
            _ => most,
        };
        if (fullness - target).abs() <= TOLERANCE {
            return false;
        }
        let way = (fullness - target).signum();
        self.step = way * self.step.abs() * if way == self.step.signum() { 1.4 } else { 0.5 };
        let moved = self.value + self.step;
        self.value = if moved * self.value < 0.0 { 0.0 } else { moved };
        true
    }
}

pub struct Prices {
    /// That of weight, and that of slots.
    by_part: Vec<[Price; 2]>,
}

impl Prices {
    pub fn new(parts: usize) -> Self {
        Self { by_part: vec![FIRST_STEPS.map(|step| Price { value: 0.0, step }); parts] }
    }

    /// The best of some candidates, of which there is at least one.
    #[inline]
    pub fn choose(&self, burden: Burden, candidates: impl Iterator<Item = Candidate>) -> u32 {
        let mut best = (f32::NEG_INFINITY, 0);
        for Candidate { part, votes } in candidates {
            let [weight, slots] = &self.by_part[part as usize];
            let worth = votes - weight.value * burden.weight as f32 - slots.value * burden.slots as f32;
            best = select_unpredictable(worth > best.0, (worth, part), best);
        }
        best.1
    }

    /// Changes them until all nodes' `samples` fill the parts evenly. Each trial takes a barrier.
    pub async fn settle(
        &mut self,
        loader: &Loader,
        rounds: &mut Rounds,
        line: &Line,
        samples: &[Sample],
        most_trials: usize,
    ) -> Result<()> {
        self.by_part
            .iter_mut()
            .for_each(|[weight, _]| weight.step = FIRST_STEPS[0].copysign(-weight.value) / 2.0);
        let own_slots = samples.iter().map(|sample| sample.all_slots).sum::<u64>();
        for trial in 1..=most_trials {
            let mut own = Sums(vec![0; 2 * line.parts()]);
            loader
                .workers
                .map(samples, |sample| sample.burdens(self))
                .into_iter()
                .for_each(|it| own.merge(it));
            let (Sums(sums), Sums(all_slots)) = rounds.reduce((own, Sums(vec![own_slots]))).await?;
            let fullness = fullness(line, sums.as_chunks().0, all_slots.iter().sum());
            let mut has_changed = false;
            for ([weight, slots], fullness) in
                self.by_part.iter_mut().zip(&fullness).filter(|_| trial < most_trials)
            {
                has_changed |=
                    weight.adjust(fullness[0], WEIGHT_BOUNDS) | slots.adjust(fullness[1], SLOT_BOUNDS);
            }
            if !has_changed {
                let [fullest, busiest] =
                    [0, 1].map(|kind| fullness.iter().map(|it| it[kind]).fold(0.0, f32::max));
                debug!(trial, fullest, busiest, "the parts are priced");
                break;
            }
        }
        Ok(())
    }
}

/// By part, how many times its share it has of the weight and of the slots. The slots that are no vertex's burden are taken to be even.
fn fullness(line: &Line, sums: &[[u64; 2]], all_slots: u64) -> Vec<[f32; 2]> {
    let [weight, slots] = [0, 1].map(|kind| sums.iter().map(|sums| sums[kind]).sum::<u64>() as f64);
    let of_part = |(part, sums): (usize, &[u64; 2])| {
        let share = line.share(part..part + 1);
        let excess_slots = sums[1] as f64 / share - slots;
        [sums[0] as f64 / share / weight.max(1.0), 1.0 + excess_slots / slots.max(all_slots.max(1) as f64)]
            .map(|it| it as f32)
    };
    sums.iter().enumerate().map(of_part).collect()
}
