//! The real rules, among nodes, links and a store that are only modelled, and that do whatever the seed says.
//!
//! The store returns to any state that it has had. Leaders are replaced and may linger, nodes restart, links are cut, and messages
//! are late by any time. One machine at a time comes back with an empty disk, or with an old one unless it has ever had half of the votes.
//! With the embedded store that is the host, unless the catalogue is marked as recovering.
//! Keepers are left out: a leader that finds that it has gone back does nothing more.

mod restores;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use phantom_api::Process;
use phantom_catalogue::{Change, Contents};
use phantom_protocol::{ClusterId, Milestones, NodeHello, Order, RunId, Term};
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};

use self::restores::{Operator, Shown};
use super::super::{Attendee, History, Setting};
use crate::context::{Context, Effects};
use crate::ids::SessionId;
use crate::tables::records::Voter;
use crate::tables::{Root, Tables, Tokens};

const CLUSTER: ClusterId = ClusterId(1);
const FAILURE_TIMEOUT: Duration = Duration::from_secs(8);
/// The record that lists the clients' writes, a byte each.
const WRITES: &str = "writes";
const HOST: &str = "0";

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Store {
    Shared,
    Embedded,
    /// An embedded store, each of whose states a keeper has given back.
    Recovering,
}

#[derive(Clone, Copy, Default)]
struct Disk {
    stamp: Option<RunId>,
    term: u64,
    milestones: Milestones,
}

#[derive(Default)]
struct Node {
    process: Process,
    disk: Disk,
    old_disks: Vec<Disk>,
    /// The latest stamp that was ever on its disk.
    furthest: Option<RunId>,
    stamp: Option<RunId>,
    leased_at: Option<Duration>,
    /// The leader that it follows, and its session there.
    session: Option<(usize, SessionId)>,
    orders: VecDeque<Order>,
    is_disk_stuck: bool,
}

/// What a client will be told once the stamp is acknowledged, and how many writes had been confirmed when it asked.
struct Request {
    writes: Vec<u8>,
    stamp: Option<RunId>,
    confirmed_before: usize,
    /// With an operator: what else it shows, and how many revocations had been confirmed.
    shown: Option<(Shown, usize)>,
}

struct Leader {
    history: History,
    root: Root,
    tokens: Tokens,
    cx: Context,
    writes: Vec<u8>,
    /// The nodes whose messages arrive.
    reaches: BTreeSet<usize>,
    uncommitted: VecDeque<(Effects, Option<Request>)>,
    requests: Vec<Request>,
}

pub struct World {
    store: Store,
    random: SmallRng,
    now: Duration,
    nodes: Vec<Node>,
    /// Only the last can commit.
    leaders: Vec<Leader>,
    /// Every state that the store has had, with its term. The last is the present one.
    states: Vec<(Contents, u64)>,
    /// The state of the last answer, which keepers would give back.
    confirmed_state: usize,
    sessions: u64,
    /// The machines that have had half of the votes or more.
    decisive: BTreeSet<String>,
    /// All that clients have been told of.
    pub confirmed: Vec<u8>,
    /// How many answers were given by a leader that had not heard every machine.
    pub answers_despite_absences: usize,
    pub operator: Option<Operator>,
}

impl World {
    /// A cluster of two to eight machines that has formed.
    pub fn new(seed: u64, store: Store) -> Self {
        let mut random = SmallRng::seed_from_u64(seed);
        let racks = *[0, 0, 2, 3].choose(&mut random).expect("there are some");
        let mut nodes = Vec::new();
        for machine in 0..random.random_range(2..=8) {
            let rack = (racks > 0).then(|| random.random_range(0..racks).to_string());
            let spot = machine > 1 && random.random_ratio(1, 8);
            for _ in 0..if random.random_ratio(1, 6) { 2 } else { 1 } {
                let id = nodes.len().to_string();
                let process = Process {
                    id,
                    machine: machine.to_string(),
                    rack: rack.clone(),
                    spot,
                    ..Process::default()
                };
                nodes.push(Node { process, ..Node::default() });
            }
        }
        let mut world = Self {
            store,
            random,
            now: Duration::ZERO,
            nodes,
            leaders: Vec::new(),
            states: vec![(Contents::new(), 0)],
            confirmed_state: 0,
            sessions: 0,
            decisive: BTreeSet::new(),
            confirmed: Vec::new(),
            answers_despite_absences: 0,
            operator: None,
        };
        world.take_over((0..world.nodes.len()).collect());
        world.run_for(3);
        world.states.drain(..world.states.len() - 1);
        world.decisive.clear();
        world.note_decisive_machines();
        world
    }

    pub fn step(&mut self) {
        let node = self.random.random_range(0..self.nodes.len());
        let last = self.leaders.len() - 1;
        match self.random.random_range(0..26) {
            _ if self.leaders[last].history.check().is_err() => self.fail_over(),
            24.. => {
                self.leaders[last].reaches = (0..self.nodes.len()).collect();
                self.run_for(2);
            }
            0..5 => {
                let seconds = *[1, 1, 3, 10, 20].choose(&mut self.random).expect("there are some");
                self.run_for(1);
                self.ask();
                self.run_for(seconds);
            }
            5..9 => self.ask(),
            9..12 => (0..self.random.random_range(1..30)).for_each(|_| self.nudge()),
            12..15 => self.leaders[last].reaches = self.some_nodes(),
            15..19 => self.fail_over(),
            19 => (0..self.nodes.len()).for_each(|node| self.restart(node)),
            20 => self.restart(node),
            21 => self.nodes[node].is_disk_stuck = self.random.random_ratio(1, 3),
            _ => self.put_back_disks(node),
        }
    }

    /// All, or about half, or those that the leader does not reach and perhaps one that it does.
    fn some_nodes(&mut self) -> BTreeSet<usize> {
        let mut nodes = Vec::from_iter(0..self.nodes.len());
        nodes.shuffle(&mut self.random);
        let reached = &self.leaders.last().expect("there is one").reaches;
        let unreached = nodes.iter().copied().filter(|node| !reached.contains(node));
        let rack = &self.nodes[nodes[0]].process.rack;
        match self.random.random_range(0..6) {
            0 => unreached.collect(),
            1 => unreached.chain([nodes[0]]).collect(),
            2 => nodes.iter().copied().filter(|&node| self.nodes[node].process.rack == *rack).collect(),
            3 | 4 => nodes[..nodes.len() / 2 + self.random.random_range(0..2)].iter().copied().collect(),
            _ => nodes.into_iter().collect(),
        }
    }

    fn fail_over(&mut self) {
        let count = self.states.len();
        let has_gone_back = self.leaders.last().is_some_and(|leader| leader.history.check().is_err());
        let state = match self.random.random_range(0..4) {
            _ if has_gone_back && self.random.random_ratio(2, 3) => self.state_with_most_stamps(),
            0 => count - 1,
            1 | 2 => self.random.random_range(self.confirmed_state.saturating_sub(8)..count),
            _ => self.random.random_range(0..count),
        };
        self.states.push(self.states[state].clone());
        let reaches = self.some_nodes();
        self.take_over(reaches);
    }

    fn state_with_most_stamps(&self) -> usize {
        let known = |&state: &usize| {
            let mut cx = Context::new(self.now, 0, RunId(0));
            let (tables, _) =
                Tables::read(&self.states[state].0, Term(1), Term(0), CLUSTER, &mut cx).unwrap();
            self.nodes
                .iter()
                .filter_map(|node| node.stamp_shown())
                .filter(|&it| tables.root.stamps().knows(it))
                .count()
        };
        (self.confirmed_state..self.states.len()).max_by_key(known).expect("there are some")
    }

    fn take_over(&mut self, reaches: BTreeSet<usize>) {
        self.forgive_a_restore();
        let (contents, term) = self.states.last_mut().expect("there is one");
        // A leader gives way to a higher term if a node has seen one.
        *term = reaches.iter().map(|&node| self.nodes[node].disk.term).fold(*term, u64::max) + 1;
        let last_run = RunId(Term(*term).first_run().0 + self.random.random_range(0..1 << 31));
        let mut cx = Context::new(self.now, 0, last_run);
        let (Tables { mut root, tokens, .. }, rows) =
            Tables::read(contents, Term(*term), Term(0), CLUSTER, &mut cx).unwrap();
        root.note_use(&cx);
        let place = Voter::of(&Process { machine: HOST.into(), ..Process::default() });
        let setting = Setting {
            place,
            folder: String::new(),
            lock: Some("lock".into()),
            address: "leader:1".into(),
            founding_wait: Duration::ZERO,
            is_beyond_loopback: false,
            copies: 2,
            failure_timeout: FAILURE_TIMEOUT,
        };
        if self.store == Store::Recovering {
            contents.insert(super::super::RECOVERING.into(), "true".into());
        }
        let mut history = History::new(rows.voters, std::iter::empty(), &root, contents, setting, &mut cx);
        history.note_store(self.store == Store::Shared, &mut cx);
        let writes = contents.get(WRITES).map(|writes| writes.to_vec()).unwrap_or_default();
        let (uncommitted, requests) = Default::default();
        self.leaders.push(Leader { history, root, tokens, cx, writes, reaches, uncommitted, requests });
    }

    /// A client reads or writes.
    fn ask(&mut self) {
        let leader = self.leaders.last_mut().expect("there is one");
        if !leader.history.is_sound() {
            return;
        }
        let writes = leader.history.doubt().is_none() && self.random.random_ratio(3, 4);
        let shown =
            self.operator.as_mut().map(|operator| (operator.ask(leader, writes), operator.revocations()));
        if writes {
            leader.writes.push(self.random.random());
            leader.cx.write(Change::Put(WRITES.into(), leader.writes.clone().into()));
            leader.history.stamp(&mut leader.root, &mut leader.cx);
        }
        let confirmed_before = self.confirmed.len();
        let request = Request {
            writes: leader.writes.clone(),
            stamp: leader.history.visible(),
            confirmed_before,
            shown,
        };
        leader.uncommitted.push_back((leader.cx.take_effects(), Some(request)));
    }

    fn restart(&mut self, node: usize) {
        let node = &mut self.nodes[node];
        node.stamp = None;
        node.leased_at = None;
        node.session = None;
        node.is_disk_stuck = false;
    }

    fn put_back_disks(&mut self, node: usize) {
        let machine = self.nodes[node].process.machine.clone();
        let is_another_behind =
            self.nodes.iter().any(|it| it.process.machine != machine && it.disk.stamp < it.furthest);
        let is_trusted = self.store == Store::Embedded && machine != HOST;
        if is_trusted || is_another_behind {
            return;
        }
        let may_be_old = !self.decisive.contains(&machine);
        for node in 0..self.nodes.len() {
            if self.nodes[node].process.machine == machine {
                self.restart(node);
                let Node { disk, old_disks, .. } = &mut self.nodes[node];
                let age = self.random.random_range(1..8);
                let index = old_disks.len().checked_sub(age).filter(|_| may_be_old);
                *disk = index.map_or(Disk::default(), |index| old_disks[index]);
            }
        }
    }

    /// Lets time pass while all that can arrive does.
    fn run_for(&mut self, seconds: u32) {
        for _ in 0..seconds {
            self.now += Duration::from_secs(1);
            (0..self.nodes.len()).for_each(|node| self.call(node));
            self.tick();
            while self.commit() | (0..self.nodes.len()).fold(false, |any, node| self.deliver(node) | any) {}
        }
    }

    /// Lets one thing happen.
    fn nudge(&mut self) {
        let node = self.random.random_range(0..self.nodes.len());
        match self.random.random_range(0..8) {
            0 => self.tick(),
            1 => _ = self.commit(),
            2 => self.call(node),
            _ => _ = self.deliver(node),
        }
    }

    fn tick(&mut self) {
        let last = self.leaders.len() - 1;
        self.review(last);
        let Leader { history, root, cx, reaches, .. } = &mut self.leaders[last];
        reaches.iter().for_each(|&node| history.note_clock(&self.nodes[node].process.id, self.now));
        history.renew(root, cx);
    }

    fn review(&mut self, index: usize) {
        let Leader { history, root, cx, reaches, .. } = &mut self.leaders[index];
        cx.advance(self.now);
        let up = reaches.iter().filter_map(|&node| self.nodes[node].attendee(index));
        history.review(up, true, true, root, cx);
        self.note_decisive_machines();
    }

    fn note_decisive_machines(&mut self) {
        for set in self.leaders.last().expect("there is one").history.quorum.sets() {
            let has_half =
                |machine: &String| set.share_of(|node| set.get(node).unwrap().machine == *machine).is_ge();
            self.decisive.extend(set.iter().map(|voter| voter.machine.clone()).filter(has_half));
        }
    }

    /// A node calls the present leader, unless that one has it already.
    fn call(&mut self, number: usize) {
        let last = self.leaders.len() - 1;
        let Leader { history, root, tokens, cx, reaches, writes, .. } = &mut self.leaders[last];
        let node = &mut self.nodes[number];
        let is_known = node.attendee(last).is_some() && history.turnout.is_up(&node.process.id);
        if is_known || !reaches.contains(&number) || node.disk.term > root.term().0 {
            return;
        }
        if history.is_sound() && node.stamp_shown().is_some_and(|stamp| !root.stamps().knows(stamp)) {
            // The leader would go on without that write. Had it been confirmed, the next answer would show that.
            node.old_disks.retain(|disk| disk.stamp.is_none_or(|stamp| root.stamps().knows(stamp)));
            node.disk.stamp = node.old_disks.iter().filter_map(|disk| disk.stamp).max();
            node.stamp = None;
        }
        cx.advance(self.now);
        let hello = NodeHello {
            spare_name: None,
            process: node.process.clone(),
            address: "node:1".into(),
            memory: None,
            threads: 1,
            cluster: (node.disk.term > 0).then_some(CLUSTER),
            epoch: Term(node.disk.term).first_epoch(),
            stamp: node.stamp_shown(),
            kept: None,
            tail_room: None,
            clock: self.now,
            leased_at: node.leased_at,
            has_leader: node.session.is_some_and(|(leader, _)| leader != last),
            milestones: node.disk.milestones,
            drained_at: None,
            crash: None,
            is_disk_hung: false,
            seats: Vec::new(),
            stock: Default::default(),
        };
        history.take_testimony(&hello, root, self.now);
        assert!(
            history.outvoted_stamp().is_none() || writes.starts_with(&self.confirmed),
            "a confirmed write is passed over"
        );
        if history.check().is_ok() {
            if root.learn_from(&hello, cx) {
                tokens.revoke_all(cx);
            }
            self.sessions += 1;
            node.session = Some((last, SessionId(self.sessions)));
            node.orders.clear();
            node.disk.term = root.term().0;
            history.admit(node.attendee(last).expect("it has a session"), self.now, root, cx);
            self.review(last);
        }
    }

    /// Commits the present leader's next write, and says whether there was one.
    fn commit(&mut self) -> bool {
        let last = self.leaders.len() - 1;
        let leader = &mut self.leaders[last];
        let effects = leader.cx.take_effects();
        if !effects.changes.is_empty() || !effects.after_commit.is_empty() {
            leader.uncommitted.push_back((effects, None));
        }
        let Some((effects, request)) =
            leader.uncommitted.pop_front().filter(|_| leader.history.check().is_ok())
        else {
            return false;
        };
        if !effects.changes.is_empty() {
            let (mut contents, term) = self.states.last().expect("there is one").clone();
            for change in effects.changes {
                match change {
                    Change::Put(name, value) => contents.insert(name, value),
                    Change::Delete(name) => contents.remove(&name),
                };
            }
            self.states.push((contents, term));
        }
        for (session, order) in effects.after_commit {
            let node = self.nodes.iter_mut().find(|node| node.session == Some((last, session)));
            node.into_iter().for_each(|node| node.orders.push_back(order.clone()));
        }
        leader.requests.extend(request);
        self.answer(last);
        true
    }

    /// A node obeys its next order, which may be from a leader that has been deposed. Says whether there was one.
    fn deliver(&mut self, number: usize) -> bool {
        let node = &mut self.nodes[number];
        let Some((index, _)) =
            node.session.filter(|(index, _)| self.leaders[*index].reaches.contains(&number))
        else {
            return false;
        };
        match node.orders.pop_front() {
            None => return false,
            Some(Order::Lease(clock)) => node.leased_at = Some(clock),
            Some(Order::Stamp(stamp, milestones)) => {
                node.stamp = node.stamp.max(Some(stamp));
                if !node.is_disk_stuck {
                    if node.stamp > node.disk.stamp {
                        node.old_disks.push(node.disk);
                    }
                    node.disk.stamp = node.stamp_shown();
                    let own = &mut node.disk.milestones;
                    own.revocation = own.revocation.max(milestones.revocation);
                    own.last_id = own.last_id.max(milestones.last_id);
                    node.furthest = node.furthest.max(node.disk.stamp);
                    if self.leaders[index].history.hear(&node.process.id, stamp, self.now) {
                        self.review(index);
                    }
                    self.answer(index);
                }
            }
            Some(order) => panic!("{order:?} is not about the catalogue"),
        }
        true
    }

    /// Answers the clients whose stamps are acknowledged, and checks that all that was ever confirmed is one history.
    fn answer(&mut self, index: usize) {
        let is_present = index + 1 == self.leaders.len();
        let Leader { history, requests, root, .. } = &mut self.leaders[index];
        for Request { writes, confirmed_before, shown, .. } in
            requests.extract_if(.., |it| it.stamp <= history.acknowledged())
        {
            assert!(
                writes.starts_with(&self.confirmed[..confirmed_before]),
                "a confirmed write is forgotten"
            );
            if let (Some(operator), Some((shown, revocations))) = (&mut self.operator, shown) {
                operator.check(shown, revocations, root.term());
            }
            if writes.starts_with(&self.confirmed) {
                self.confirmed = writes;
            } else {
                assert!(self.confirmed.starts_with(&writes), "the catalogue has forked");
            }
            if is_present {
                self.confirmed_state = self.states.len() - 1;
            }
            self.answers_despite_absences +=
                usize::from(self.nodes.iter().any(|it| it.attendee(index).is_none()));
        }
    }
}

impl Node {
    fn stamp_shown(&self) -> Option<RunId> {
        self.disk.stamp.max(self.stamp)
    }

    fn attendee(&self, leader: usize) -> Option<Attendee<'_>> {
        let (_, session) = self.session.filter(|&(followed, _)| followed == leader)?;
        Some(Attendee { session, process: &self.process, is_draining: false })
    }
}
