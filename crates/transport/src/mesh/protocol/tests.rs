//! Whole exchanges on one thread, over links that delay frames at random and replay old ones.

use std::collections::{BTreeMap, VecDeque};

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::{Address, MeshConfig, Routing};

const SUPERSTEPS: u64 = 4;

/// A member, with what it has yet to send and what it has received in its superstep.
struct Member {
    protocol: Protocol,
    unsent: VecDeque<(usize, Vec<u8>)>,
    received: Vec<(usize, Vec<u8>)>,
}

struct World {
    members: Vec<Member>,
    /// Frames in flight, in order, by sender and receiver.
    links: BTreeMap<(usize, usize), VecDeque<Vec<u8>>>,
    history: Vec<(usize, Vec<u8>)>,
    random: SmallRng,
}

/// What `from` sends in a superstep: nothing at all, a few bytes, or far more than any window.
fn batches(size: usize, from: usize, superstep: u64) -> Vec<(usize, Vec<u8>)> {
    let mut random = SmallRng::seed_from_u64(superstep << 32 | from as u64);
    let (count, longest) = [(0, 1), (50, 20), (60, 4000), (12, 100_000)][random.random_range(0..4)];
    let batch = |_| (random.random_range(0..size), vec![random.random(); random.random_range(0..longest)]);
    (0..count).map(batch).filter(|&(to, _)| to != from).collect()
}

fn router(size: usize, routing: Routing) -> Router {
    router_on(1, size, routing)
}

fn router_on(machines: usize, size: usize, routing: Routing) -> Router {
    let members =
        Vec::from_iter((0..size).map(|rank| Address::new(&format!("host{}", rank * machines / size), 0)));
    Router::new(&members, &MeshConfig { routing, ..MeshConfig::default() }, 0)
}

fn concatenate(value: &mut Vec<u8>, more: &[u8]) {
    value.extend_from_slice(more);
}

impl World {
    fn new(size: usize, routing: Routing, seed: u64) -> Self {
        Self::on(1, size, routing, seed)
    }

    fn on(machines: usize, size: usize, routing: Routing, seed: u64) -> Self {
        let member = |rank| Member {
            protocol: Protocol::new(0, rank, router_on(machines, size, routing), Pool::new(64 << 10)),
            unsent: batches(size, rank, 0).into(),
            received: Vec::new(),
        };
        let members = (0..size).map(member).collect();
        Self { members, links: BTreeMap::new(), history: Vec::new(), random: SmallRng::seed_from_u64(seed) }
    }

    fn run(mut self) {
        let size = self.members.len();
        // Some members and links are a hundred times slower than others.
        let pace: Vec<f64> = (0..size).map(|_| 0.01f64.powf(self.random.random())).collect();
        for _ in 0..200_000 {
            for (rank, &pace) in pace.iter().enumerate() {
                if self.random.random_bool(pace) {
                    self.act(rank);
                }
            }
            for (from, to) in self.links.keys().copied().collect::<Vec<_>>() {
                if self.random.random_bool(pace[(from * 7 + to) % size]) {
                    self.carry(from, to);
                }
            }
            if self.members.iter().all(|member| member.protocol.superstep() == SUPERSTEPS) {
                return;
            }
        }
        panic!("deadlock");
    }

    fn act(&mut self, rank: usize) {
        let size = self.members.len();
        let Member { protocol, unsent, received } = &mut self.members[rank];
        let superstep = protocol.superstep();
        // As lazy as a consumer that sleeps until it is woken.
        if protocol.bytes_worth_waking_for() > 0
            && let Some(delivery) = protocol.receive()
        {
            received.push((delivery.span.from.into(), delivery.bundle[delivery.span.batch()].to_vec()));
            protocol.consumed(&delivery);
        }
        if let Some((to, batch)) = unsent.pop_front_if(|_| protocol.has_room() && superstep < SUPERSTEPS) {
            protocol.send(to, batch);
        } else if unsent.is_empty() && !protocol.current.reduction.has_arrived() && superstep < SUPERSTEPS {
            protocol.arrive(vec![rank as u8], concatenate);
        } else if let Some(value) = protocol.depart() {
            assert_eq!(value, (0..size as u8).collect::<Vec<_>>());
            let sent =
                |from| batches(size, from, superstep).into_iter().map(move |(to, batch)| (to, from, batch));
            let mine = (0..size).flat_map(sent).filter(|sent| sent.0 == rank);
            received.sort_by_key(|&(origin, _)| origin);
            assert!(received.drain(..).eq(mine.map(|(_, from, batch)| (from, batch))), "wrong batches");
            *unsent = batches(size, rank, superstep + 1).into();
        }
        self.collect(rank);
    }

    fn carry(&mut self, from: usize, to: usize) {
        let Some(frame) = self.links.entry((from, to)).or_default().pop_front() else { return };
        self.history.push((to, frame));
        for index in [self.history.len() - 1, self.random.random_range(0..self.history.len())] {
            let (to, frame) = self.history[index].clone();
            let protocol = &mut self.members[to].protocol;
            protocol.handle_frame(Frame::decode(protocol.hops.pool.adopt(frame)).unwrap()).unwrap();
            self.collect(to);
        }
    }

    fn carry_all(&mut self) {
        while let Some((&(from, to), _)) = self.links.iter().find(|(_, frames)| !frames.is_empty()) {
            self.carry(from, to);
        }
    }

    fn collect(&mut self, rank: usize) {
        for (to, frame) in self.members[rank].protocol.take_frames() {
            self.links.entry((rank, to)).or_default().push_back(frame.encode().to_vec());
        }
    }
}

#[test]
fn every_batch_arrives_once_and_in_its_superstep_despite_delays_and_replays() {
    for seed in 0..60 {
        let size = [1, 2, 3, 7, 10, 13][seed as usize % 6];
        World::new(size, Routing::Direct, seed).run();
        World::new(size, Routing::Grid, seed).run();
    }
}

#[test]
fn the_same_holds_with_a_tree_for_each_machine() {
    for seed in 0..48 {
        let (machines, size) = [(2, 2), (3, 3), (2, 7), (7, 7), (4, 13), (18, 22)][seed as usize % 6];
        World::on(machines, size, [Routing::Direct, Routing::Grid][seed as usize / 6 % 2], seed).run();
    }
}

/// How many times, one after another, frames cross between machines in a superstep in which all send a little to all.
fn network_trips(machines: usize, size: usize) -> usize {
    let mut world = World::on(machines, size, Routing::Auto, 0);
    for rank in 0..size {
        let protocol = &mut world.members[rank].protocol;
        (0..size).filter(|&to| to != rank).for_each(|to| protocol.send(to, vec![0; 10]));
        protocol.arrive(Vec::new(), concatenate);
        world.collect(rank);
    }
    let is_local = |(from, to): (usize, usize)| from * machines / size == to * machines / size;
    for trips in 0.. {
        while let Some((&(from, to), _)) =
            world.links.iter().find(|&(&link, frames)| is_local(link) && !frames.is_empty())
        {
            world.carry(from, to);
        }
        let in_flight =
            Vec::from_iter(world.links.iter().flat_map(|(&link, frames)| vec![link; frames.len()]));
        if in_flight.is_empty() {
            for Member { protocol, .. } in &mut world.members {
                assert_eq!(std::iter::from_fn(|| protocol.receive()).count(), size - 1);
                assert!(protocol.may_depart());
            }
            return trips;
        }
        in_flight.into_iter().for_each(|(from, to)| world.carry(from, to));
    }
    unreachable!()
}

#[test]
fn a_thin_superstep_crosses_the_network_once_among_up_to_sixteen_machines() {
    // Among 64, batches go by relays, which forward them once the barrier has said how many there are.
    let shapes = [(2, 2), (4, 4), (16, 16), (4, 16), (17, 17), (64, 64)];
    assert_eq!(shapes.map(|(machines, size)| network_trips(machines, size)), [1, 1, 1, 1, 2, 3]);
}

#[test]
fn light_and_heavy_senders_may_take_different_routes_in_one_superstep() {
    (0..4).for_each(|seed| World::new(26, Routing::Auto, seed).run());
}

#[test]
fn hubs_relays_and_direct_routes_may_mix_in_one_superstep_of_a_large_exchange() {
    let world = World::new(70, Routing::Auto, 0);
    // These have no room to send directly.
    for Member { protocol, .. } in world.members.iter().step_by(2) {
        (0..100).for_each(|_| protocol.hops.pool.exchange_opened());
    }
    world.run();
}

#[test]
fn a_heavy_superstep_keeps_its_route_when_more_exchanges_open() {
    let pool = Pool::new(1 << 30);
    let mut protocol = Protocol::new(0, 0, router(100, Routing::Auto), pool.clone());
    (0..3).for_each(|_| protocol.send(99, vec![0; 100_000]));
    (0..100).for_each(|_| pool.exchange_opened());
    protocol.send(99, vec![0; 100_000]);
    assert_eq!(protocol.take_frames().map(|(to, _)| to).collect::<BTreeSet<_>>(), [99].into());
}

#[test]
fn a_dense_pass_puts_less_on_the_network_while_another_is_open() {
    let in_flight = |exchanges| {
        let pool = Pool::new(MeshConfig::default().buffer_limit);
        (0..exchanges).for_each(|_| pool.exchange_opened());
        let mut protocol = Protocol::new(0, 0, router_on(4, 4, Routing::Auto), pool);
        (0..300).for_each(|batch| protocol.send(1 + batch % 3, vec![0; 64 << 10]));
        protocol.take_frames().map(|(_, frame)| frame.size()).sum::<usize>()
    };
    assert!(in_flight(1) >= 6 << 20 && in_flight(2) < 2 << 20, "{} and {}", in_flight(1), in_flight(2));
}

/// Rank 0 sends so many batches to rank 1, which consumes them. `meanwhile` is called after the first few.
/// Gives how many batches came, and how many credits went back.
fn stream(batches: usize, meanwhile: impl Fn(&Pool)) -> (usize, usize) {
    let mut world = World::new(2, Routing::Direct, 0);
    let pool = Pool::new(2 << 20);
    world.members[0].protocol = Protocol::new(0, 0, router(2, Routing::Direct), pool.clone());
    let mut received = 0;
    for batch in 0..batches {
        world.members[0].protocol.send(1, vec![0; 32 << 10]);
        world.collect(0);
        world.carry_all();
        while let Some(delivery) = world.members[1].protocol.receive() {
            world.members[1].protocol.consumed(&delivery);
            received += 1;
        }
        world.collect(1);
        if batch == 3 {
            meanwhile(&pool);
        }
    }
    (received, world.history.iter().filter(|(to, _)| *to == 0).count())
}

#[test]
fn a_wide_window_takes_a_credit_for_each_quarter_and_not_for_each_batch() {
    assert_eq!(stream(100, |_| {}), (100, 12));
}

#[test]
fn a_window_that_shrinks_below_what_is_owed_does_not_stop_the_sender() {
    assert_eq!(stream(100, |pool| (0..100).for_each(|_| pool.exchange_opened())).0, 100);
}

#[test]
fn a_small_bundle_that_names_a_smaller_step_brings_its_credit_without_waking_the_consumer() {
    let mut world = World::new(2, Routing::Direct, 0);
    let pool = Pool::new(2 << 20);
    world.members[0].protocol = Protocol::new(0, 0, router(2, Routing::Direct), pool.clone());
    world.members[1].protocol.arrive(vec![1], concatenate);
    let mut received = 0;
    for (batch, bytes) in [32 << 10; 7].into_iter().chain([100, 32 << 10]).enumerate() {
        if batch == 7 {
            (0..100).for_each(|_| pool.exchange_opened());
        }
        world.members[0].protocol.send(1, vec![0; bytes]);
        world.collect(0);
        world.carry_all();
        let receiver = &mut world.members[1].protocol;
        while receiver.bytes_worth_waking_for() > 0
            && let Some(delivery) = receiver.receive()
        {
            receiver.consumed(&delivery);
            received += 1;
        }
        world.collect(1);
    }
    assert_eq!(received, 9);
}

#[test]
fn a_little_for_everyone_leaves_in_few_writes() {
    let mut protocol = Protocol::new(0, 0, router(36, Routing::Auto), Pool::new(1 << 24));
    (1..36).for_each(|to| protocol.send(to, vec![0; 100]));
    protocol.arrive(Vec::new(), concatenate);
    // One for each relay in its row. What is for its own column waits for the rest of the row's.
    assert_eq!(protocol.take_frames().map(|(to, _)| to).collect::<Vec<_>>(), [1, 2, 3, 4, 5]);
}

#[test]
fn a_little_from_everyone_to_everyone_in_a_grid_takes_three_bundles_a_member() {
    let mut world = World::new(100, Routing::Grid, 0);
    for rank in 0..100 {
        let protocol = &mut world.members[rank].protocol;
        (0..100).filter(|&to| to != rank).for_each(|to| protocol.send(to, vec![0; 10]));
        protocol.arrive(Vec::new(), concatenate);
        world.collect(rank);
    }
    world.carry_all();
    assert!(world.members.iter().all(|member| member.protocol.current.inbox.len() == 99));
    let barrier = 2 * 99;
    assert_eq!(world.history.len() - barrier, 3 * 90);
}

#[test]
fn an_empty_superstep_sends_one_frame_each_way_along_the_tree() {
    let mut world = World::new(100, Routing::Grid, 0);
    world.members.iter_mut().for_each(|member| member.protocol.arrive(Vec::new(), concatenate));
    (0..100).for_each(|rank| world.collect(rank));
    world.carry_all();
    assert!(world.members.iter().all(|member| member.protocol.may_depart()));
    assert_eq!(world.history.len(), 2 * 99);
}

#[test]
fn a_lost_bundle_is_noticed() {
    let [mut sender, mut receiver] =
        [0, 1].map(|rank| Protocol::new(0, rank, router(2, Routing::Direct), Pool::new(1 << 24)));
    (0..2).for_each(|_| sender.send(1, vec![0; 100_000]));
    assert!(receiver.handle_frame(sender.hops.outbox.pop().unwrap().1).is_err());
}

/// The input is a few frames as a neighbour might send them, each after one byte of length.
#[test]
fn fuzzed_frames_are_refused_or_absorbed() {
    const SIZE: usize = 10;
    let mut world = World::new(SIZE, Routing::Grid, 0);
    for (rank, Member { unsent, .. }) in world.members.iter_mut().enumerate() {
        *unsent = (0..SIZE).filter(|&to| to != rank).map(|to| (to, vec![7; 3])).collect();
    }
    while world.members.iter().any(|member| !member.protocol.may_depart()) {
        for rank in 0..SIZE {
            let Member { protocol, unsent, .. } = &mut world.members[rank];
            unsent.drain(..).for_each(|(to, batch)| protocol.send(to, batch));
            if !protocol.current.reduction.has_arrived() {
                protocol.arrive(vec![1], concatenate);
            }
            protocol.receive().inspect(|delivery| protocol.consumed(delivery));
            world.collect(rank);
            (0..SIZE).for_each(|to| world.carry(rank, to));
        }
    }
    let heard = |rank| world.history.iter().filter(move |(to, _)| *to == rank);
    let framed = |(_, frame): &(_, Vec<u8>)| [&[frame.len() as u8][..], frame].concat();
    let examples =
        [0, 1, SIZE - 1].map(|rank| [vec![rank as u8], heard(rank).flat_map(framed).collect()].concat());

    phantom_harness::fuzz::fuzz(examples, |bytes| {
        let Some((&rank, mut rest)) = bytes.split_first() else { return false };
        let mut protocol =
            Protocol::new(0, usize::from(rank) % SIZE, router(SIZE, Routing::Grid), Pool::new(64 << 10));
        protocol.arrive(vec![1], concatenate);
        while let Some(frame) = rest.split_off_first().and_then(|&len| rest.split_off(..len.into())) {
            let Ok(frame) = Frame::decode(protocol.hops.pool.adopt(frame.to_vec())) else { return false };
            if protocol.handle_frame(frame).is_err() {
                return false;
            }
            while let Some(delivery) = protocol.receive() {
                assert!(
                    usize::from(delivery.span.from) < SIZE
                        && delivery.span.batch().end <= delivery.bundle.len()
                );
                protocol.consumed(&delivery);
            }
            protocol.depart();
            assert!(protocol.take_frames().all(|(to, _)| to < SIZE));
        }
        true
    });
}
