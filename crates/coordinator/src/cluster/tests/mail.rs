//! What a thousand nodes say at once costs the leader a few reviews of them all, and not one each.

use super::*;
use crate::cluster::Mail;
use crate::steps;

const NODES: usize = 1000;
const GROUPS: usize = 25;
const FEW: usize = 20;

impl Rig {
    /// Applies an event, and has the nodes' answers to each round of orders arrive together. Returns how many reviews that took.
    fn reviews_of(&mut self, event: impl FnOnce(&mut Cluster)) -> usize {
        let nodes = BTreeMap::from_iter(self.sessions.iter().copied().zip(0..));
        let before = steps::reviews();
        self.cluster.advance(self.now);
        event(&mut self.cluster);
        loop {
            let effects = self.cluster.reconcile();
            let answer = |(session, order)| {
                let node = *nodes.get(&session).filter(|node| !self.silent.contains(node))?;
                Some((session, Mail::Report(self.obey(node, order)?)))
            };
            let mail =
                Vec::from_iter(effects.orders.into_iter().chain(effects.after_commit).filter_map(answer));
            if mail.is_empty() {
                return steps::reviews() - before;
            }
            self.cluster.take_mail(mail);
        }
    }

    fn reviews_of_mail(&mut self, nodes: Range<usize>, mail: impl Fn(&Self, usize) -> Mail) -> usize {
        let mail = Vec::from_iter(nodes.map(|node| (self.sessions[node], mail(self, node))));
        self.reviews_of(|cluster| cluster.take_mail(mail))
    }

    fn greet_together(&mut self, nodes: Range<usize>) -> usize {
        let last = self.sessions.iter().max().unwrap().0;
        nodes.clone().for_each(|node| self.sessions[node] = SessionId(last + 1 + node as u64));
        self.reviews_of_mail(nodes, |rig, node| Mail::Hello(Hello::Node(rig.hello(node)).into()))
    }
}

fn a_pass_in_each_group() -> Rig {
    let mut rig = Rig::new(NODES, None);
    rig.cluster.checks_invariants = false;
    rig.submit_to("g", (0..GROUPS).map(|number| lone(number, "a")).collect(), GROUPS as u32);
    rig.wait(1);
    assert_eq!(rig.running().len(), GROUPS);
    rig
}

#[test]
fn a_write_the_nodes_listings_and_the_ends_of_passes_take_few_reviews() {
    let mut rig = a_pass_in_each_group();
    let of_write = rig.reviews_of(Cluster::stamp);
    assert_eq!(rig.cluster.history.acknowledged(), rig.cluster.history.visible());
    let of_listings =
        rig.reviews_of_mail(0..NODES, |rig, node| Mail::Report(Report::Stock(rig.stock(node), None)));
    let mut ends = Vec::new();
    for (run, orders) in std::mem::take(&mut rig.passes) {
        for (node, order) in orders {
            let answers = rig.store_answers(run, &order, 0..1);
            let end = Event::Finished(answers, rig.report.clone(), rig.version(run));
            ends.push((rig.sessions[node], Mail::Report(Report::Run(run, end))));
        }
    }
    let of_ends = rig.reviews_of(|cluster| cluster.take_mail(ends));
    assert!((1..=GROUPS as u64).all(|id| rig.job(id).state == JobState::Done));
    let reviews = [of_write, of_listings, of_ends];
    assert!(reviews.iter().all(|&it| it < FEW), "{reviews:?}");
}

#[test]
fn nodes_that_fail_together_take_a_review_for_each_group_and_those_that_call_together_few() {
    let mut rig = a_pass_in_each_group();
    let of_failures = rig.reviews_of_mail(0..900, |_, _| Mail::Goodbye);
    assert_eq!(rig.cluster.members.ring().nodes().len(), NODES - 900);
    assert!(of_failures < GROUPS + FEW, "{of_failures} for broken sessions");
    let of_returns = rig.greet_together(0..900);
    rig.wait(1);
    assert_eq!((rig.cluster.members.ring().nodes().len(), rig.running().len()), (NODES, GROUPS));

    rig.change_leader();
    rig.cluster.checks_invariants = false;
    let of_new_leader = rig.greet_together(0..NODES);
    assert!(rig.cluster.check(Access::Write).is_ok());
    assert!(of_returns < FEW && of_new_leader < FEW, "{of_returns} and {of_new_leader} for greetings");
}

#[test]
fn nor_does_each_of_many_that_fall_silent() {
    let mut rig = a_pass_in_each_group();
    rig.silent = 0..400;
    let second = |_| {
        rig.now += Duration::from_secs(1);
        rig.reviews_of_mail(400..NODES, |rig, node| Mail::Report(Report::Heartbeat(rig.vitals(node))));
        rig.reviews_of(Cluster::tick)
    };
    let most = (0..12).map(second).max().unwrap();
    assert_eq!(rig.cluster.members.roster().up().count(), NODES - 400);
    assert!(most < GROUPS + FEW, "{most} in one tick");
}
