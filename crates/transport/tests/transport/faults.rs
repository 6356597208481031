//! The exchange on a simulated network that goes wrong.

use std::cell::RefCell;
use std::rc::Rc;
use std::sync::Arc;
use std::time::Duration;

use phantom_transport::{Address, Broken, Epoch, Exchange, Mesh, MeshConfig, Network, Secret, Server};
use tokio::sync::Barrier;
use tokio::time::sleep;
use turmoil::Sim;

const NODES: usize = 12;
const MINUTE: Duration = Duration::from_secs(60);

type Outcomes = Rc<RefCell<Vec<(usize, Result<(), Broken>)>>>;

#[derive(Clone)]
struct Node {
    network: Network,
    mesh: Mesh,
    rank: usize,
}

impl Node {
    fn open(&self, epoch: u64, channel: u64) -> Exchange {
        let members: Arc<[Address]> = (0..NODES).map(address).collect();
        self.mesh.exchange(Epoch(epoch), channel, members, self.rank)
    }
}

fn host(rank: usize) -> String {
    format!("host-{rank}")
}

fn address(rank: usize) -> Address {
    Address::new(&host(rank), 7000)
}

/// Runs `work` on every node, injects `fault` after three seconds, and returns how each node's work ended.
fn simulate<F>(work: fn(Node) -> F, fault: impl FnOnce(&mut Sim)) -> Vec<(usize, Result<(), Broken>)>
where
    F: Future<Output = Result<(), Broken>> + 'static,
{
    let mut builder = turmoil::Builder::new();
    let mut sim =
        builder.simulation_duration(20 * MINUTE).tick_duration(Duration::from_millis(20)).rng_seed(1).build();
    let outcomes = Outcomes::default();
    let listening = Rc::new(Barrier::new(NODES));
    for rank in 0..NODES {
        let outcomes = outcomes.clone();
        let listening = listening.clone();
        sim.host(host(rank), move || {
            let outcomes = outcomes.clone();
            let listening = listening.clone();
            async move {
                let network = Network::over(crate::simulated::Turmoil, Secret::new("test"));
                let mesh = Mesh::new(network.clone(), MeshConfig::default());
                tokio::spawn(Server::new().mesh(&mesh).serve(network.listen(&"0.0.0.0:7000".into()).await?));
                // As in a real cluster, no member is named in an exchange before it listens.
                listening.wait().await;
                let outcome = work(Node { network, mesh, rank }).await;
                outcomes.borrow_mut().push((rank, outcome));
                std::future::pending().await
            }
        });
    }
    let mut fault = Some(fault);
    while sim.elapsed() < 5 * MINUTE && outcomes.borrow().len() < NODES {
        if let Some(fault) = fault.take_if(|_| sim.elapsed() > Duration::from_secs(3)) {
            fault(&mut sim);
        }
        sim.step().unwrap();
    }
    outcomes.take()
}

/// Supersteps in which each member sends one batch to the next but four.
async fn ring(exchange: &Exchange, supersteps: u32) -> Result<(), Broken> {
    for superstep in 0..supersteps {
        exchange.send((exchange.rank() + 5) % NODES, superstep.to_le_bytes().into());
        let mut received = Vec::new();
        exchange.barrier(Vec::new(), |_, _| {}, |batch| received.push(batch.to_vec())).await?;
        assert_eq!(received, [superstep.to_le_bytes()]);
    }
    Ok(())
}

async fn endless(node: Node) -> Result<(), Broken> {
    ring(&node.open(1, 0), u32::MAX).await
}

fn all_succeed(outcomes: &[(usize, Result<(), Broken>)]) {
    assert!(outcomes.len() == NODES && outcomes.iter().all(|(_, outcome)| outcome.is_ok()), "{outcomes:?}");
}

fn all_blame(outcomes: &[(usize, Result<(), Broken>)], count: usize, suspects: &[usize]) {
    let blames = |broken: &Broken| suspects.iter().any(|&rank| broken.peer == Some(address(rank)));
    let blaming = outcomes.iter().filter(|(_, outcome)| outcome.as_ref().is_err_and(blames));
    assert_eq!(blaming.count(), count, "{outcomes:?}");
}

#[test]
fn every_survivor_names_a_crashed_member() {
    all_blame(&simulate(endless, |sim| sim.crash(host(3))), NODES - 1, &[3]);
}

#[test]
fn one_silent_link_breaks_the_exchange_everywhere() {
    all_blame(&simulate(endless, |sim| sim.partition_oneway(host(2), host(7))), NODES, &[2, 7]);
}

#[test]
fn a_silent_link_breaks_the_exchange_only_once_the_arbiter_gives_it_up() {
    let work = |node: Node| async move {
        node.network.set_arbiter(Some(Arc::new(|_, silence| Box::pin(async move { silence < 2 * MINUTE }))));
        let began = tokio::time::Instant::now();
        let outcome = endless(node).await;
        assert!(began.elapsed() >= 2 * MINUTE);
        outcome
    };
    all_blame(&simulate(work, |sim| sim.partition_oneway(host(2), host(7))), NODES, &[2, 7]);
}

#[test]
fn a_batch_lost_in_the_last_superstep_is_missed_although_its_sender_has_finished() {
    let work = |node: Node| async move {
        let exchange = node.open(1, 0);
        ring(&exchange, 1).await?;
        sleep(Duration::from_secs(4)).await;
        ring(&exchange, 1).await
    };
    let outcomes = simulate(work, |sim| sim.partition_oneway(host(2), host(7)));
    assert!(outcomes.iter().any(|(rank, outcome)| *rank == 7 && outcome.is_err()), "{outcomes:?}");
}

#[test]
fn a_lost_last_batch_is_missed_although_another_lies_unread() {
    let work = |node: Node| async move {
        let exchange = node.open(1, 0);
        ring(&exchange, 1).await?;
        sleep(Duration::from_secs(if node.rank == 7 { 4 } else { 5 })).await;
        if [2, 3].contains(&node.rank) {
            exchange.send(7, vec![0]);
        }
        exchange.barrier(Vec::new(), |_, _| {}, drop).await.map(drop)
    };
    let outcomes = simulate(work, |sim| sim.partition_oneway(host(2), host(7)));
    assert!(outcomes.iter().any(|(rank, outcome)| *rank == 7 && outcome.is_err()), "{outcomes:?}");
}

#[test]
fn a_member_that_leaves_early_is_named() {
    let work = |node: Node| async move { ring(&node.open(1, 0), if node.rank == 4 { 2 } else { 9 }).await };
    all_blame(&simulate(work, |_| {}), NODES - 1, &[4]);
}

#[test]
fn a_member_that_opens_minutes_late_misses_nothing_and_is_reported_last() {
    let work = |node: Node| async move {
        sleep(if node.rank == 8 { 2 * MINUTE } else { Duration::ZERO }).await;
        let exchange = node.open(1, 0);
        ring(&exchange, 1).await?;
        assert_eq!(exchange.stats().last_to_arrive, 8);
        Ok(())
    };
    all_succeed(&simulate(work, |_| {}));
}

#[test]
fn a_slow_reader_gets_its_last_batches_after_everyone_else_has_left() {
    let work = |node: Node| async move {
        let exchange = node.open(1, 0);
        if node.rank != 1 {
            (0..12).for_each(|_| exchange.send(1, vec![0; 100_000]));
            return exchange.barrier(Vec::new(), |_, _| {}, drop).await.map(drop);
        }
        exchange.arrive(Vec::new(), |_, _| {});
        sleep(2 * MINUTE).await;
        let mut batches = 0;
        while exchange.try_depart()?.is_none() {
            exchange.changed().await;
            batches += std::iter::from_fn(|| exchange.try_receive()).count();
        }
        assert_eq!(batches, 12 * (NODES - 1));
        Ok(())
    };
    all_succeed(&simulate(work, |_| {}));
}

#[test]
fn channels_share_links_without_mixing() {
    let work = |node: Node| async move {
        let first = node.open(1, 0);
        let second = node.open(1, 1);
        tokio::try_join!(ring(&first, 9), ring(&second, 5)).map(drop)
    };
    all_succeed(&simulate(work, |_| {}));
}

#[test]
fn a_new_epoch_breaks_the_old_one_and_starts_clean() {
    let work = |node: Node| async move {
        let old = node.open(1, 0);
        let _ = tokio::time::timeout(Duration::from_secs(2), ring(&old, u32::MAX)).await;
        let new = node.open(2, 0);
        assert!(old.try_depart().is_err());
        assert!(node.open(1, 1).try_depart().is_err(), "an old epoch stays closed");
        assert!(node.open(2, 0).try_depart().is_err(), "a channel is used once");
        ring(&new, 5).await
    };
    all_succeed(&simulate(work, |_| {}));
}
