//! The leader's failures are made up here, and so are the answers to probes. The nodes are real servers in this process.

use std::future::{pending, ready};
use std::sync::Arc;

use phantom_store::Cause;
use phantom_transport::{Network, Server};
use serde::{Deserialize, Serialize};

use super::*;

/// Finds "node" on any node, unless its path is `/missing`.
#[derive(Clone, Serialize, Deserialize)]
struct Look(String);

impl Task for Look {
    const NAME: &str = "look";
    type Output = String;

    fn paths(&self) -> Vec<String> {
        vec![self.0.clone()]
    }

    fn run(self) -> Result<String, Error> {
        if self.0 == "/missing" { Err(refusal("missing on a node")) } else { Ok("node".into()) }
    }
}

fn look() -> Look {
    Look("s3://lake/edges".into())
}

fn refusal(reason: &str) -> Error {
    Error::at("place", Cause::Store(reason.into(), None))
}

/// A leader with two nodes, of which the first has stopped. Its own probes end as `own` says.
async fn leader(own: impl Fn() -> Reach + Send + Sync + 'static, of_nodes: Reach) -> Delegates {
    let network = Network::in_process();
    let nodes = [Address::new("stopped", 1), Address::new("sound", 1)];
    let server = crate::node::handle::<Look>(Server::new(), Mounts::new(2, Workers::inline()));
    tokio::spawn(server.serve(network.listen(&nodes[1]).await.unwrap()));
    let probe = move |agent, _| ready(if agent == Agent::Leader { own() } else { of_nodes }).boxed();
    let delegates = Delegates::new(Client::new(network), Workers::inline(), move || nodes.to_vec());
    Delegates { probe: Box::new(probe), ..delegates }
}

async fn found(delegates: &Delegates, task: Look, here: Result<&str, Error>) -> Result<String, Error> {
    Ok(delegates.run(&task, |_| ready(here.clone().map(str::to_owned))).await?.0)
}

#[tokio::test(start_paused = true)]
async fn what_the_store_refuses_the_leader_is_tried_on_nodes_each_time() {
    let delegates = leader(|| Reach::Answers, Reach::Answers).await;
    assert_eq!(found(&delegates, look(), Err(refusal("denied"))).await.unwrap(), "node");
    assert_eq!(found(&delegates, look(), Ok("leader")).await.unwrap(), "leader");
    assert_eq!(found(&delegates, Look("/missing".into()), Err(refusal("mine"))).await, Err(refusal("mine")));
}

#[tokio::test(start_paused = true)]
async fn neither_bad_files_nor_an_outage_for_all_nor_slowness_moves_a_task() {
    let delegates = leader(|| Reach::Answers, Reach::Answers).await;
    for error in [Error::at("place", "it is torn"), Outage::error_at("place", "slow down")] {
        assert_eq!(found(&delegates, look(), Err(error.clone())).await, Err(error));
    }
    let slow = |_| sleep(Duration::from_secs(3600)).map(|()| Ok("leader".to_owned()));
    assert_eq!(delegates.run(&look(), slow).await.unwrap().1, Agent::Leader);

    let nobody_reaches = leader(|| Reach::Silent, Reach::Silent).await;
    let outage = Outage::error_at("place", "no connection");
    assert_eq!(found(&nobody_reaches, look(), Err(outage.clone())).await, Err(outage));
}

#[tokio::test(start_paused = true)]
async fn a_store_that_hangs_on_the_leader_is_left_to_a_node_for_a_while() {
    let delegates = leader(|| Reach::Silent, Reach::Answers).await;
    let began = Instant::now();
    assert_eq!(delegates.run(&look(), |_| pending()).await.unwrap().0, "node");
    assert!(began.elapsed() < 2 * SILENCE);
    assert_eq!(found(&delegates, look(), Ok("leader")).await.unwrap(), "node");
    assert_eq!(found(&delegates, Look("s3://other".into()), Ok("leader")).await.unwrap(), "leader");
    sleep(DELEGATION).await;
    assert_eq!(found(&delegates, look(), Ok("leader")).await.unwrap(), "leader");
}

#[tokio::test(start_paused = true)]
async fn a_leader_that_is_cut_off_reports_what_a_node_has_found_wrong() {
    let delegates = leader(|| Reach::Refuses, Reach::Answers).await;
    let outcome = found(&delegates, Look("/missing".into()), Err(refusal("wrong keys"))).await;
    assert_eq!(outcome, Err(refusal("missing on a node")));
}

#[tokio::test(start_paused = true)]
async fn a_task_that_must_not_be_repeated_ends_in_an_outage_if_its_store_hangs() {
    let delegates = leader(|| Reach::Silent, Reach::Answers).await;
    let error = delegates.run_once(&Agent::Leader, &look(), |_| pending()).await.unwrap_err();
    assert!(error.outage().unwrap().has_answered);
}

#[tokio::test(start_paused = true)]
async fn a_task_that_hangs_in_a_mount_which_has_been_replaced_is_begun_again() {
    let began = Instant::now();
    let is_replaced = move || began.elapsed() >= 5 * SILENCE;
    let own = move || if is_replaced() { Reach::Answers } else { Reach::Silent };
    let here = |_| if is_replaced() { ready(Ok("leader".to_owned())).boxed() } else { pending().boxed() };
    assert_eq!(
        leader(own, Reach::Silent).await.run(&Look("/mnt/edges".into()), here).await.unwrap().0,
        "leader"
    );
}

#[tokio::test(start_paused = true)]
async fn a_long_task_in_a_bucket_is_not_given_up_for_an_outage_that_has_passed() {
    let began = Instant::now();
    let own = move || if began.elapsed() >= 5 * SILENCE { Reach::Answers } else { Reach::Silent };
    let slow = |_| sleep(20 * SILENCE).map(|()| Ok("leader".to_owned()));
    assert!(leader(own, Reach::Silent).await.run_once(&Agent::Leader, &look(), slow).await.is_ok());
}

#[tokio::test]
async fn of_many_users_who_ask_at_once_exactly_one_gets_a_folder() {
    let delegates = Arc::new(leader(|| Reach::Answers, Reach::Answers).await);
    let root = tempfile::tempdir().unwrap();
    for round in 0..50 {
        let folder = &format!("{}/{round}", root.path().display());
        let here = |task: Claim| tokio::task::spawn_blocking(|| task.run()).map(Result::unwrap);
        let users = Vec::from_iter((0..8).map(|user| Owner { user: format!("user-{user}"), key: [0; 32] }));
        let granted = futures::future::join_all(
            users.iter().map(|user| delegates.claim(folder, user, Taking::IfFree, here)),
        )
        .await;
        assert_eq!(granted.into_iter().map(Result::unwrap).filter(|&it| it).count(), 1);
    }
}
