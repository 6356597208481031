//! The bytes of splits stay evenly spread as nodes come and go.

use super::*;

/// Splits of uneven sizes, as a load on so many machines leaves them.
fn loaded(machines: usize) -> Vec<Split> {
    let pairs = fresh(machines, machines).into_iter().cycle();
    (0..960).zip(pairs).map(|(number, holders)| Split { bytes: 100 + number * 37 % 101, holders }).collect()
}

/// Moves the copies to where they belong among these nodes, and returns how many had to be fetched.
fn settle(splits: &mut [Split], nodes: impl IntoIterator<Item = usize>) -> usize {
    let before = splits.iter().map(|split| split.holders.clone()).collect();
    let after = split_replicas(splits, &ring(nodes, usize::MAX), 2, &mut DiskRoom::default());
    assert!(after.iter().all(|nodes| nodes.len() == 2 && nodes[0] != nodes[1]));
    splits.iter_mut().zip(&after).for_each(|(split, nodes)| split.holders = nodes.clone());
    moved(&before, &after)
}

/// The least and the most that any of so many nodes holds, over its share.
fn extremes(splits: &[Split], nodes: usize) -> (f64, f64) {
    let mut held = BTreeMap::<NodeId, u64>::new();
    for split in splits {
        split.holders.iter().for_each(|&node| *held.entry(node).or_default() += split.bytes);
    }
    assert_eq!(held.len(), nodes);
    let share = held.values().sum::<u64>() as f64 / nodes as f64;
    (*held.values().min().unwrap() as f64 / share, *held.values().max().unwrap() as f64 / share)
}

#[test]
fn a_lost_machines_splits_are_shared_out_and_no_others_move() {
    let mut splits = loaded(12);
    assert_eq!(settle(&mut splits, 0..12), 0);
    let lost = splits.iter().filter(|split| split.holders.contains(&NodeId(10))).count();
    assert_eq!(settle(&mut splits, (0..12).filter(|&node| node != 10)), lost);
    let (_, most) = extremes(&splits, 11);
    assert!(most < 1.15, "{most}");
}

#[test]
fn a_rolling_restart_piles_splits_on_no_machine_and_new_ones_take_their_share() {
    let mut splits = loaded(8);
    for restarted in 0..8 {
        let held = Vec::from_iter(splits.iter().map(|split| split.holders.contains(&NodeId(restarted))));
        settle(&mut splits, (0..8).filter(|&node| node != restarted));
        splits
            .iter_mut()
            .zip(held)
            .for_each(|(it, held)| it.holders.extend(held.then_some(NodeId(restarted))));
        settle(&mut splits, 0..8);
    }
    let (least, most) = extremes(&splits, 8);
    assert!(least > 0.85 && most < 1.15, "{least} to {most}");
    settle(&mut splits, 0..12);
    let (least, most) = extremes(&splits, 12);
    assert!(least > 0.6 && most < 1.5, "{least} to {most}");
    assert_eq!(settle(&mut splits, 0..12), 0);
}

#[test]
fn splits_that_are_piled_on_one_machine_are_spread_again() {
    let mut splits = loaded(8);
    (0..).zip(&mut splits).for_each(|(number, it)| it.holders = vec![NodeId(0), NodeId(1 + number % 7)]);
    settle(&mut splits, 0..8);
    let (_, most) = extremes(&splits, 8);
    assert!(most < 1.5, "{most}");
}
