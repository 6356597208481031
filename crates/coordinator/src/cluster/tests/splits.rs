//! What attempts, leaders and snapshots share: the splits of vertex tables, and a snapshot that lacks only its layout.

use phantom_protocol::{Found, Sought, StoredSplit};

use super::*;

/// The load has one split of vertices, and node 0 reads it.
fn request(name: &str, like: Option<&str>) -> Request {
    Request::new(LoadRequest { like: like.map(String::from), ..load_request(name, name, 1000, None).load })
}

impl Rig {
    /// Begins a load whose node stores its split, and then hangs.
    fn store_split(&mut self, name: &str) -> Object {
        self.loads_hang = true;
        self.begin(&request(name, None)).unwrap();
        let (run, orders) = self.latest_attempt();
        let split = StoredSplit { pieces: 2, bytes: 500, ..StoredSplit::empty(run, 0) };
        let route = Route { shard: 0, ..orders[&0].routes[0].clone() };
        self.store(split.object(), 0b11, std::slice::from_ref(&route));
        self.tell(0, Report::Run(run, Event::SplitsStored(vec![split], route.replicas().unwrap().to_vec())));
        self.wait(1);
        split.object()
    }

    /// Begins a load whose nodes store their ids, and then hang.
    fn number(&mut self, name: &str) -> RunId {
        self.loads_hang = true;
        self.begin(&request(name, None)).unwrap();
        self.store_ids()
    }

    fn store_ids(&mut self) -> RunId {
        let (run, orders) = self.latest_attempt();
        for (&node, order) in &orders {
            self.store(run.ids(), 0b11, &order.routes);
            self.tell(
                node,
                Report::Run(run, Event::Numbered((order.peers.rank == 0).then(Default::default))),
            );
        }
        run
    }

    fn latest_attempt(&self) -> (RunId, BTreeMap<usize, Load>) {
        self.loads.last_key_value().map(|(&run, orders)| (run, orders.clone())).unwrap()
    }

    /// Ends the latest attempt, and says whether it was spared storing its split.
    fn end_attempt(&mut self) -> bool {
        let (run, orders) = self.latest_attempt();
        for (&node, order) in &orders {
            for want in &order.copies.own {
                assert!(self.nodes_with(want.object).iter().any(|&it| want.holders.contains(&address(it))));
            }
            assert!(self.complete(node, run, &order.copies.own).is_none());
            let report = self.finish_load(run, order);
            self.tell(node, report);
        }
        orders.values().any(|order| order.stored_splits.iter().map(|(it, _)| it.split).eq([0]))
    }

    fn nodes_with(&self, object: Object) -> Vec<usize> {
        (0..self.disks.len()).filter(|&node| self.disks[node].contains_key(&(object, 0))).collect()
    }

    fn destroy(&mut self, nodes: &[usize]) {
        for &node in nodes {
            self.kill(node);
            self.disks[node].clear();
        }
    }

    fn listed_graph(&self, name: &str) -> api::Graph {
        let graphs = crate::queries::snapshots::graphs(self.cluster.view(), None);
        graphs.into_iter().find(|graph| graph.name == name).unwrap()
    }

    fn remove_and_sweep(&mut self, name: &str) {
        self.act(|cluster| cluster.remove_graph(name, None)).unwrap();
        self.wait(30);
    }

    fn has_records_of_splits(&self) -> bool {
        self.catalogue.keys().any(|name| name.starts_with("splits/"))
    }
}

#[test]
fn a_load_goes_on_from_its_stored_ids_with_the_shards_where_they_were() {
    for nodes in [6, 33] {
        let mut rig = Rig::new(nodes, None);
        let first = rig.number("h");
        let (_, before) = rig.latest_attempt();
        rig.destroy(&[2]);
        rig.wait(60);
        let (second, after) = rig.latest_attempt();
        assert!(second != first && !rig.nodes_with(first.ids()).is_empty());
        for (node, order) in &after {
            let shards = |order: &Load| Vec::from_iter(order.routes.iter().map(|route| route.shard));
            let resumed = order.resumed.as_ref().unwrap();
            assert!(resumed.run == first && resumed.routes.iter().map(|it| it.shard).eq(shards(order)));
            match before.get(node) {
                Some(earlier) => assert!(shards(earlier).iter().all(|shard| shards(order).contains(shard))),
                None => assert_eq!(shards(order), shards(&before[&2])),
            }
            assert!(shards(order).len() <= order.peers.ranks.len().div_ceil(after.len()));
        }
        assert_eq!(after.len(), if nodes == 6 { 5 } else { before.len() });
        rig.end_attempt();
        rig.wait(30);
        assert_eq!(rig.nodes_with(first.ids()), [0; 0]);
    }
}

#[test]
fn a_load_begins_anew_if_both_copies_of_some_ids_are_lost() {
    let mut rig = Rig::new(6, None);
    let first = rig.number("h");
    rig.destroy(&rig.nodes_with(first.ids()));
    rig.wait(60);
    let (second, orders) = rig.latest_attempt();
    assert!(second != first && orders.values().all(|order| order.resumed.is_none()));
}

#[test]
fn a_load_gives_up_a_slow_machine_as_soon_as_its_ids_are_stored() {
    let mut rig = Rig::new(8, None);
    rig.loads_hang = true;
    rig.begin(&request("h", None)).unwrap();
    rig.wait(250);
    rig.slow_down(1);
    rig.wait(200);
    assert!(rig.latest_attempt().1.contains_key(&1));
    rig.store_ids();
    rig.wait(5);
    let (_, orders) = rig.latest_attempt();
    assert!(!orders.contains_key(&1) && orders.values().all(|order| order.resumed.is_some()));
}

#[test]
fn a_split_that_two_snapshots_share_is_repaired_and_goes_with_the_last_of_them() {
    for [first, last] in [["monday", "tuesday"], ["tuesday", "monday"]] {
        let mut rig = Rig::new(4, None);
        let object = rig.store_split("monday");
        rig.end_attempt();
        rig.begin(&request("tuesday", Some("monday"))).unwrap();
        assert!(rig.end_attempt());
        assert_eq!(rig.listed_graph("tuesday").bytes, 500);
        rig.hand_over();
        rig.remove_and_sweep(first);
        rig.destroy(&[0]);
        rig.wait(60);
        assert_eq!(rig.nodes_with(object).len(), 2);
        rig.remove_and_sweep(last);
        assert_eq!(rig.nodes_with(object), [0; 0]);
    }
}

#[test]
fn a_load_keeps_the_split_of_a_snapshot_that_is_removed_under_it() {
    let mut rig = Rig::new(4, None);
    let object = rig.store_split("monday");
    rig.end_attempt();
    rig.begin(&request("tuesday", Some("monday"))).unwrap();
    rig.remove_and_sweep("monday");
    assert!(rig.end_attempt());
    assert_eq!(rig.nodes_with(object).len(), 2);
}

#[test]
fn a_snapshot_is_lost_with_both_copies_of_a_split_and_lends_it_to_no_load() {
    let mut rig = Rig::new(4, None);
    let object = rig.store_split("monday");
    rig.end_attempt();
    rig.disks.iter_mut().for_each(|disk| _ = disk.remove(&(object, 0)));
    rig.wait(30);
    assert!(rig.listed_graph("monday").lost);
    rig.begin(&request("tuesday", Some("monday"))).unwrap();
    assert!(!rig.end_attempt());
    assert!(!rig.listed_graph("tuesday").lost);
}

#[test]
fn a_load_that_cannot_read_a_shared_split_stores_its_own() {
    let mut rig = Rig::new(4, None);
    rig.store_split("monday");
    rig.end_attempt();
    rig.begin(&request("tuesday", Some("monday"))).unwrap();
    rig.tell(0, Report::Run(rig.latest_attempt().0, Event::Failed(Fault::Unreadable("rotten".into()))));
    rig.wait(5);
    assert!(!rig.end_attempt());
}

#[test]
fn the_next_attempt_keeps_a_split_unless_both_of_its_nodes_are_gone() {
    for lost in [1, 2] {
        let mut rig = Rig::new(6, None);
        let object = rig.store_split("h");
        rig.destroy(&rig.nodes_with(object)[..lost]);
        rig.held_repairs = Some(Vec::new());
        rig.wait(60);
        assert_eq!(rig.end_attempt(), lost == 1);
        assert_eq!(rig.nodes_with(object).len(), if lost == 1 { 2 } else { 0 });
        assert!(!rig.listed_graph("h").lost);
    }
}

#[test]
fn the_next_leader_keeps_a_split_for_as_long_as_its_load_may_be_asked_for_again() {
    for is_asked_again in [true, false] {
        let mut rig = Rig::new(4, None);
        let object = rig.store_split("h");
        rig.hand_over();
        rig.wait(60);
        if is_asked_again {
            rig.begin(&request("h", None)).unwrap();
            assert!(rig.end_attempt());
        }
        rig.wait(300);
        assert_eq!(rig.nodes_with(object).len(), if is_asked_again { 2 } else { 0 });
        assert!(!rig.has_records_of_splits());
    }
}

#[test]
fn a_cancelled_load_leaves_no_split() {
    let mut rig = Rig::new(4, None);
    let object = rig.store_split("h");
    rig.act(|cluster| cluster.remove_graph("h", None)).unwrap();
    assert_eq!(rig.nodes_with(object), [0; 0]);
    assert!(!rig.has_records_of_splits());
}

#[test]
fn a_load_that_has_stored_everything_only_replaces_its_lost_copies_unless_some_are_gone_for_good() {
    for (reporters, lost, is_rotten, is_kept) in
        [(6, 1, false, true), (5, 1, false, false), (6, 2, false, false), (6, 1, true, false)]
    {
        let mut rig = Rig::new(6, None);
        let split = rig.store_split("h");
        let (run, orders) = rig.latest_attempt();
        for (&node, order) in orders.iter().take(reporters) {
            rig.finish_load(run, order);
            rig.tell(node, Report::Run(run, Event::AllStored(rig.summary(order))));
        }
        let holders = rig.nodes_with(run.body());
        rig.disks[holders[1]].retain(|&copy, _| !is_rotten || copy != (run.body(), 0));
        rig.destroy(&holders[..lost]);
        while rig.cluster.loads.named("h").is_some() && rig.latest_attempt().0 == run {
            rig.tick_after(Duration::from_millis(100));
        }
        assert_eq!(rig.cluster.tables.snapshots.get(run).is_some(), is_kept);
        if is_kept {
            assert!([run.ids(), run.body(), split].iter().all(|&object| rig.nodes_with(object).len() == 2));
        } else {
            rig.wait(60);
            assert_eq!(rig.nodes_with(run.ids()), [0; 0]);
        }
    }
}

#[test]
fn no_copy_of_a_split_is_dropped_under_the_attempt_that_inherited_it() {
    let mut rig = Rig::new(6, None);
    let object = rig.store_split("h");
    rig.kill(0);
    rig.wait(60);
    rig.start(0);
    rig.wait(60);
    assert_eq!(rig.nodes_with(object).len(), 3);
    assert!(rig.end_attempt());
    rig.wait(60);
    assert_eq!(rig.nodes_with(object).len(), 2);
}

#[test]
fn a_load_that_keeps_losing_nodes_replaces_its_copies_last_and_then_gives_up_its_search() {
    use phantom_protocol::Haste::{self, CopiesLast, SkipsSearch};

    let mut rig = Rig::new(12, None);
    let object = rig.store_split("h");
    let holders = rig.nodes_with(object);
    let victims = (0..12).filter(|node| !holders.contains(node)).take(3).chain([holders[0]]);
    for (victim, haste) in victims.zip([Haste::None, CopiesLast, CopiesLast, SkipsSearch]) {
        rig.destroy(&[victim]);
        rig.wait(60);
        assert!(rig.latest_attempt().1.values().all(|order| order.haste == haste));
    }
    assert_eq!(rig.nodes_with(object).len(), 1);
    assert!(rig.end_attempt());
    assert_eq!(rig.nodes_with(object).len(), 2);
    assert!(!rig.listed_graph("h").lost);
}

#[test]
fn nodes_that_ask_together_are_told_the_same_routes_and_later_ones_fresh_ones() {
    let mut rig = Rig::new(4, None);
    let sought = Sought::Sources(rig.cluster.tables.snapshots.iter().next().unwrap().id().body(), None);
    let ask = |rig: &mut Rig| match rig.cluster.find(&sought) {
        Found::Sources(sources) => sources.routes,
        other => panic!("{other:?}"),
    };
    let names_first = |routes: &[Route]| routes.iter().any(|route| route.sources.contains(&address(0)));
    let first = ask(&mut rig);
    assert!(names_first(&first) && std::sync::Arc::ptr_eq(&first, &ask(&mut rig)));
    rig.destroy(&[0]);
    rig.wait(1);
    assert!(!names_first(&ask(&mut rig)));
}

#[test]
fn a_node_that_asks_again_is_sent_only_the_routes_that_have_changed() {
    let mut rig = Rig::new(16, None);
    let body = rig.cluster.tables.snapshots.iter().next().unwrap().id().body();
    let all = |rig: &mut Rig| match rig.cluster.find(&Sought::Sources(body, None)) {
        Found::Sources(sources) => sources,
        other => panic!("{other:?}"),
    };
    let first = all(&mut rig);
    let changes = |rig: &mut Rig| match rig.cluster.find(&Sought::Sources(body, Some(first.version))) {
        Found::Changes(_, routes) => routes,
        other => panic!("{other:?}"),
    };
    rig.wait(5);
    assert_eq!(changes(&mut rig), []);
    rig.destroy(&[0]);
    rig.wait(1);
    let changed = changes(&mut rig);
    assert!((1..first.routes.len() / 2).contains(&changed.len()), "{}", changed.len());
    let mut routes = first.routes.to_vec();
    changed.iter().for_each(|route| routes[route.shard as usize] = route.clone());
    assert_eq!(routes, *all(&mut rig).routes);
}

impl Rig {
    /// Has a split stored for `h`, with one copy on a spare of a large ring. Returns the spare.
    fn store_split_on_spare(&mut self) -> (Object, usize) {
        self.loads_hang = true;
        self.begin(&request("h", None)).unwrap();
        let (run, orders) = self.latest_attempt();
        let spare = (0..self.disks.len()).find(|node| !orders.contains_key(node)).unwrap();
        let route = orders.values().flat_map(|order| &order.routes).find(|route| stores_on(route, spare));
        let route = Route { shard: 0, ..route.unwrap().clone() };
        let split = StoredSplit { pieces: 2, bytes: 500, ..StoredSplit::empty(run, 0) };
        self.store(split.object(), 0b11, std::slice::from_ref(&route));
        self.tell(0, Report::Run(run, Event::SplitsStored(vec![split], route.replicas().unwrap().to_vec())));
        self.end_attempt();
        (split.object(), spare)
    }
}

#[test]
fn a_load_inherits_a_split_that_is_on_a_spare_and_does_not_credit_that_copy_unless_it_reads_back() {
    let mut rig = Rig::new(33, None);
    let (object, spare) = rig.store_split_on_spare();
    rig.begin(&request("next", Some("h"))).unwrap();
    let (run, orders) = rig.latest_attempt();
    let asks_spare = |order: &Load| {
        order.copies.others.iter().any(|want| want.object == object && want.holders == [address(spare)])
    };
    let (&asker, _) = orders.iter().find(|(_, order)| asks_spare(order)).unwrap();

    rig.held_repairs = Some(Vec::new());
    rig.disks[spare].insert((object, 0), 0b01);
    rig.tell(asker, Report::Run(run, Event::Unsound(address(spare), object)));
    assert!(rig.end_attempt());
    rig.wait(5);
    assert!(rig.cluster.tables.snapshots.named("next").is_err());
    for (node, task) in rig.held_repairs.take().unwrap() {
        let report = rig.obey(node, Order::Repair(task)).unwrap();
        rig.tell(node, report);
    }
    rig.wait(5);
    assert!(rig.cluster.tables.snapshots.named("next").is_ok());
    assert_eq!(rig.disks.iter().filter(|disk| disk.get(&(object, 0)) == Some(&0b11)).count(), 2);
}

#[test]
fn a_load_credits_no_inherited_copy_whose_holder_was_away_or_silent_until_that_has_read_it_back() {
    for is_away in [true, false] {
        let mut rig = Rig::new(33, None);
        let (object, spare) = rig.store_split_on_spare();
        rig.held_repairs = Some(Vec::new());
        if is_away {
            rig.kill(spare);
        }
        rig.begin(&request("next", Some("h"))).unwrap();
        let (run, orders) = rig.latest_attempt();
        match is_away {
            true => rig.start(spare),
            false => rig.tell(
                *orders.keys().next().unwrap(),
                Report::Run(run, Event::Unsound(address(spare), object)),
            ),
        }
        rig.wait(1);
        rig.read_back.clear();
        for (&node, order) in &orders {
            rig.finish_load(run, order);
            rig.tell(node, Report::Run(run, Event::AllStored(rig.summary(order))));
        }
        rig.end_attempt();
        rig.release_repairs();
        rig.wait(30);
        assert!(rig.cluster.tables.snapshots.named("next").is_ok(), "{is_away}");
        let has_read_it = |&node: &usize| rig.read_back.contains(&(node, object));
        assert!((0..33).filter(has_read_it).count() >= 2, "{is_away}");
    }
}
