//! Answers an operator's two questions: how many machines end a night in time, and how long it takes on so many.
//!
//! [`night`] has the model, which gives two times: one for quiet hosts and one for busy ones. This module searches it. A number of
//! machines is *enough* only if the slower of those meets the deadline, with the spare machines down. What *limits* a night is
//! found by doubling each part of the machine in turn. Whether the work fits in memory is left to [`estimate`](crate::estimate).

mod night;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;

use serde::Serialize;

use self::night::{Hosts, Times};
pub use self::night::{Machine, Night, USUAL_VERTEX_BYTES, graph_like};

/// No more machines than this are proposed to do the work, since Phantom has never run on more nodes.
pub const MOST_MACHINES: usize = 1000;

/// Everything is stored on two machines, so no fewer are proposed.
const FEWEST_MACHINES: usize = 2;

/// The machines that may be down while the night runs.
#[derive(Clone, Copy, Debug)]
pub enum Spare {
    /// One rack of so many, which may be none.
    Machines(usize),
    /// The largest of so many racks, over which the machines are spread evenly. There must be two or more.
    OneRackOf(usize),
}

impl Spare {
    /// How many of so many machines are left to work, unless those are under half. The cluster would then wait for the others.
    pub fn working(self, machines: usize) -> Option<usize> {
        let down = match self {
            Self::Machines(down) => down,
            Self::OneRackOf(racks) => machines.div_ceil(racks),
        };
        machines.checked_sub(down).filter(|&working| working >= down)
    }

    /// The fewest machines of which so many are left.
    fn machines_for(self, working: usize) -> usize {
        let mut counts = working.max(2 * self.fewest_working())..;
        counts.find(|&machines| self.working(machines) >= Some(working)).expect("there is no last number")
    }

    fn fewest_working(self) -> usize {
        if let Self::Machines(down) = self { down } else { 1 }
    }
}

/// What an operator asks.
#[derive(Clone, Copy, Debug)]
pub struct Question {
    /// Of what kind the machines are.
    pub machine: Machine,
    /// How many may be down.
    pub spare: Spare,
    /// The fewest working machines that have the memory for the night, unless [`MOST_MACHINES`] have not.
    pub fewest_for_memory: Option<usize>,
}

/// Whether a night ends in time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Verdict {
    /// Even on busy hosts.
    Yes,
    /// Only on quiet ones.
    Perhaps,
    /// On neither, or it does not fit.
    No,
}

/// What keeps a night from fitting on fewer machines, or from ending sooner.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
#[expect(missing_docs, reason = "the names say it")]
pub enum Limit {
    Processors,
    Links,
    Memory,
    DiskSpeed,
    DiskSpace,
    /// Two machines must store everything, and half of the cluster must be left when its spare rack is down.
    Redundancy,
}

/// A night on some number of machines.
#[derive(Clone, Debug, Serialize)]
pub struct Plan {
    /// How many jobs it has.
    pub jobs: usize,
    /// How many machines there are, the spare ones included.
    pub machines: usize,
    /// How many of them work.
    pub working_machines: usize,
    /// The fewest machines that have the memory and the disks for it, if any have.
    pub fewest_that_fit: Option<usize>,
    /// If a number of machines was sought, the fewest that would do on quiet hosts.
    pub fewest_on_quiet_hosts: Option<usize>,
    /// Whether it meets the deadline, if there is one.
    pub in_time: Option<Verdict>,
    /// Whether the machines that were sought are the fewest for any deadline.
    pub is_smallest_possible: bool,
    /// What rules out fewer machines, if it does not fit or they are the fewest possible. Otherwise, what limits its time.
    pub limit: Limit,
    /// What the fullest disk holds.
    pub disk_bytes: u64,
    /// What it takes, unless it does not fit.
    pub time: Option<Time>,
}

/// What a night takes. Each pair is for quiet hosts and for busy ones.
#[derive(Clone, Debug, Serialize)]
pub struct Time {
    /// From the start of the load to the end of the last job.
    pub seconds: [f64; 2],
    /// The load's part.
    pub load_seconds: [f64; 2],
    /// The batch's part.
    pub batch_seconds: [f64; 2],
    /// In how many groups the batch runs.
    pub groups: [usize; 2],
    /// What doubling each part of the machine would gain, the most first.
    pub gains: Vec<Gain>,
}

/// What twice as much of something would gain.
#[derive(Clone, Copy, Debug, Serialize)]
pub struct Gain {
    /// What is doubled.
    pub doubled: Limit,
    /// The share of the night's time that this saves.
    pub saves: f64,
}

impl Night {
    /// The night on so many machines, of which some must be [left to work](Spare::working), and whether it ends `within` so many seconds.
    pub fn on(&self, machines: usize, within: Option<f64>, question: Question) -> Plan {
        let working = question.spare.working(machines).expect("some machines are left");
        let (fewest, scarce) = self.fewest_that_fit(question, working.max(MOST_MACHINES));
        let time = fewest.filter(|&fewest| fewest <= working).map(|_| self.time(working, question.machine));
        let verdict = |within: f64| match time.as_ref().map(|time| time.seconds) {
            Some([_, busy]) if busy <= within => Verdict::Yes,
            Some([quiet, _]) if quiet <= within => Verdict::Perhaps,
            _ => Verdict::No,
        };
        Plan {
            jobs: self.jobs(),
            machines,
            working_machines: working,
            fewest_that_fit: fewest.map(|fewest| question.spare.machines_for(fewest)),
            fewest_on_quiet_hosts: None,
            is_smallest_possible: false,
            in_time: within.map(verdict),
            limit: time.as_ref().map_or(scarce, |time| time.gains[0].doubled),
            disk_bytes: self.disk_bytes(working),
            time,
        }
    }

    /// The night on the fewest machines that are enough to end it `within` so many seconds. Failing that, it is on the fewest that
    /// would do on quiet hosts, or else on those that come closest.
    pub fn within(&self, within: f64, question: Question) -> Plan {
        let Question { machine, spare, .. } = question;
        let (fewest, scarce) = self.fewest_that_fit(question, MOST_MACHINES);
        let least = fewest.unwrap_or(MOST_MACHINES).max(FEWEST_MACHINES).max(spare.fewest_working());
        let seek = |hosts| seek(least, within, |working| self.times(working, machine, hosts).night());
        let on_quiet_hosts = seek(Hosts::Quiet);
        let (Ok(working) | Err(working)) = on_quiet_hosts.map(|quiet| seek(Hosts::Busy).unwrap_or(quiet));
        let mut plan = self.on(spare.machines_for(working), Some(within), question);
        plan.fewest_on_quiet_hosts =
            fewest.and(on_quiet_hosts.ok()).map(|quiet| spare.machines_for(quiet.min(working)));
        if plan.in_time == Some(Verdict::Yes) && working == least {
            plan.is_smallest_possible = true;
            plan.limit = if fewest == Some(least) { scarce } else { Limit::Redundancy };
        }
        plan
    }

    /// The fewest working machines that have the memory and the disks, unless so many have not, and which of the two asks for more.
    fn fewest_that_fit(&self, question: Question, most: usize) -> (Option<usize>, Limit) {
        let has_room = |machines| question.machine.disk.is_none_or(|disk| self.disk_bytes(machines) <= disk);
        match (question.fewest_for_memory, first(1..=most, has_room)) {
            (Some(memory), Some(disks)) if disks > memory => (Some(disks), Limit::DiskSpace),
            (Some(_), None) => (None, Limit::DiskSpace),
            (memory, _) => (memory, Limit::Memory),
        }
    }

    fn time(&self, machines: usize, machine: Machine) -> Time {
        let ends = |machine| [Hosts::Quiet, Hosts::Busy].map(|hosts| self.times(machines, machine, hosts));
        let sum = |ends: [Times; 2]| ends[0].night() + ends[1].night();
        let times = ends(machine);
        let doubled = [
            (Limit::Processors, Machine { cores: 2.0 * machine.cores, ..machine }),
            (Limit::Links, Machine { link: 2.0 * machine.link, ..machine }),
            (Limit::Memory, Machine { memory: 2 * machine.memory, ..machine }),
            (Limit::DiskSpeed, Machine { disk_speed: 2.0 * machine.disk_speed, ..machine }),
        ];
        let gain =
            |(doubled, machine)| Gain { doubled, saves: (1.0 - sum(ends(machine)) / sum(times)).max(0.0) };
        let mut gains = Vec::from(doubled.map(gain));
        gains.sort_by(|a, b| b.saves.total_cmp(&a.saves));
        Time {
            seconds: times.map(Times::night),
            load_seconds: times.map(|times| times.load),
            batch_seconds: times.map(|times| times.batch),
            groups: times.map(|times| times.groups),
            gains,
        }
    }
}

/// The fewest machines, from the `least`, whose `seconds` are `within` so many, or else those that came closest.
///
/// Too many machines make a night longer again, so this climbs from the least, and bisects only its last step.
fn seek(least: usize, within: f64, seconds: impl Fn(usize) -> f64) -> Result<usize, usize> {
    let mut closest = (f64::INFINITY, least);
    let mut step = least..=least;
    loop {
        let machines = *step.end();
        let time = seconds(machines);
        if time <= within {
            return Ok(first(step, |machines| seconds(machines) <= within).unwrap_or(machines));
        }
        if time < closest.0 {
            closest = (time, machines);
        }
        if machines >= MOST_MACHINES {
            return Err(closest.1);
        }
        step = machines + 1..=(machines + machines / 2).min(MOST_MACHINES);
    }
}

/// A number that is enough, while the one before it is too few or outside the range.
fn first(range: RangeInclusive<usize>, is_enough: impl Fn(usize) -> bool) -> Option<usize> {
    let (mut low, last) = range.into_inner();
    let mut high = last + 1;
    while low < high {
        let middle = low.midpoint(high);
        if is_enough(middle) { high = middle } else { low = middle + 1 }
    }
    (high <= last).then_some(high)
}
