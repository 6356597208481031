//! The client against coordinators and nodes that fail in scripted ways.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use phantom_api::{
    Batch, Blob, CHECKSUM_HEADER, DOUBT_HEADER, ErrorKind, ExportRequest, JobId, JobState, MOMENT_HEADER,
    Status, Submission,
};
use phantom_client::{Address, Client};
use tokio::io::{AsyncBufReadExt, AsyncReadExt, AsyncWriteExt, BufReader};
use tokio::net::{TcpListener, TcpStream};

enum Act {
    Answer(String),
    Refuse(ErrorKind),
    Blob {
        bytes: &'static str,
        checksum_of: &'static str,
    },
    /// A blob of so many equal pieces, with a pause after each.
    LongBlob {
        piece: usize,
        pieces: usize,
    },
    /// A blob that ends short of its announced length. Its checksum is that of what was sent.
    BrokenBlob,
    /// An answer that takes longer to make than most may.
    SlowAnswer(&'static str),
    /// A leader's answer to `/readyz`.
    Ready(&'static str),
    HangUp,
    Freeze,
}

/// Serves `script`, which sees each request's text, and returns the URL.
async fn peer(script: impl Fn(&str) -> Act + Send + Sync + 'static) -> String {
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let script = Arc::new(script);
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        while let Ok((socket, _)) = listener.accept().await {
            let script = script.clone();
            tokio::spawn(async move { act(socket, &*script).await });
        }
    });
    url
}

async fn act(socket: TcpStream, script: &(impl Fn(&str) -> Act + Sync)) -> Option<()> {
    let mut socket = BufReader::new(socket);
    let mut request = String::new();
    while socket.read_line(&mut request).await.ok()? > "\r\n".len() {}
    let length = request.lines().find_map(|line| line.strip_prefix("content-length: ")?.parse().ok());
    (&mut socket).take(length.unwrap_or(0)).read_to_string(&mut request).await.ok()?;
    let mut paced_piece = None;
    let (status, checksum, body) = match script(&request) {
        Act::Answer(body) => (200, 0, body),
        Act::Refuse(kind) => (400, 0, serde_json::to_string(&kind.because("scripted")).ok()?),
        Act::Blob { bytes, checksum_of } => {
            (200, phantom_runtime::checksum(checksum_of.as_bytes()), bytes.into())
        }
        Act::LongBlob { piece, pieces } => {
            paced_piece = Some(piece);
            let body = "x".repeat(piece * pieces);
            (200, phantom_runtime::checksum(body.as_bytes()), body)
        }
        Act::SlowAnswer(body) => {
            tokio::time::sleep(Duration::from_secs(13)).await;
            (200, 0, body.into())
        }
        Act::BrokenBlob => {
            let checksum = phantom_runtime::checksum(b"rig");
            let answer =
                format!("HTTP/1.1 200 X\r\ncontent-length: 5\r\n{CHECKSUM_HEADER}: {checksum}\r\n\r\nrig");
            return socket.write_all(answer.as_bytes()).await.ok();
        }
        Act::Ready(moment) => {
            let answer = format!("HTTP/1.1 200 X\r\nconnection: close\r\n{MOMENT_HEADER}: {moment}\r\n\r\n");
            return socket.write_all(answer.as_bytes()).await.ok();
        }
        Act::HangUp => return None,
        Act::Freeze => std::future::pending().await,
    };
    let head = format!("HTTP/1.1 {status} X\r\nconnection: close\r\n{CHECKSUM_HEADER}: {checksum}\r\n\r\n");
    let Some(piece) = paced_piece else { return socket.write_all((head + &body).as_bytes()).await.ok() };
    socket.write_all(head.as_bytes()).await.ok()?;
    for piece in body.as_bytes().chunks(piece) {
        socket.write_all(piece).await.ok()?;
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    Some(())
}

fn client(urls: &[&String]) -> Client {
    Client::new(Address { urls: urls.iter().map(|&url| url.clone()).collect(), ..Address::default() })
        .unwrap()
}

fn healthy() -> Act {
    Act::Answer(serde_json::to_string(&Status::default()).unwrap())
}

#[tokio::test]
async fn a_submission_whose_answer_was_lost_goes_unchanged_to_the_next_leader() {
    let bodies = Arc::new(Mutex::new(Vec::new()));
    let leader_after = |submissions: usize, answer: fn() -> Act| {
        let bodies = bodies.clone();
        peer(move |request| match bodies.lock() {
            bodies if bodies.len() != submissions => Act::Refuse(ErrorKind::NotLeader),
            mut bodies if request.starts_with("POST") => {
                bodies.push(request.lines().last().unwrap().to_owned());
                answer()
            }
            _ => healthy(),
        })
    };
    let first = leader_after(0, || Act::HangUp).await;
    let second = leader_after(1, || Act::Answer(r#"{"id": 7, "graph": "g", "jobs": []}"#.into())).await;

    let request = Submission {
        user: None,
        repeat_only: false,
        groups: None,
        key: "k".into(),
        graph: "g".into(),
        loaded_by: None,
        loaded_within: None,
        jobs: vec![],
        checkpoint_every: None,
        no_sharing: false,
    };
    assert_eq!(client(&[&first, &second]).submit(&request).await.unwrap().id.0, 7);
    assert_eq!(*bodies.lock(), vec![serde_json::to_string(&request).unwrap(); 2]);
}

#[tokio::test]
async fn each_try_says_when_it_was_sent_and_since_when_its_command_is_in_doubt() {
    let tries = Arc::new(Mutex::new(Vec::new()));
    let noted = tries.clone();
    let leader = peer(move |request| {
        let mut tries = noted.lock();
        if request.starts_with("GET /readyz") {
            return Act::Ready(["1-10", "1-20", "1-30", "2-15", "2-40", "2-50"][tries.len()]);
        } else if request.starts_with("GET") {
            return healthy();
        }
        let header = |name| request.lines().find_map(|line| line.strip_prefix(name)).unwrap_or(": none");
        tries.push(format!("sent{}, since{}", header(MOMENT_HEADER), header(DOUBT_HEADER)));
        match tries.len() {
            1 => Act::Refuse(ErrorKind::Busy),
            2..=4 => Act::HangUp,
            5 => Act::Answer(r#"{"state": "running", "progress": 0.5}"#.into()),
            _ => Act::Answer(r#"{"state": "done"}"#.into()),
        }
    });
    client(&[&leader.await]).export(&ExportRequest::default(), |_, _| {}).await.unwrap();
    let expected = [
        "sent: 1-10, since: none",
        "sent: 1-20, since: none",
        "sent: 1-30, since: 1-20",
        "sent: 2-15, since: 1-20",
        "sent: 2-40, since: 1-15",
        "sent: 2-50, since: 2-40",
    ];
    assert_eq!(*tries.lock(), expected);
}

#[tokio::test]
async fn a_leader_on_a_blank_catalogue_does_not_make_a_command_as_old_as_the_cluster() {
    const A_DAY: u64 = 24 * 3600 * 1000;
    for moments in [["1-86400000", "2-5", "3-86400100"], ["2-5", "2-105", "3-86400100"]] {
        let doubts = Arc::new(Mutex::new(Vec::new()));
        let seen = doubts.clone();
        let leader = peer(move |request| {
            let mut doubts = seen.lock();
            if request.contains("/readyz") {
                return Act::Ready(moments[doubts.len()]);
            }
            let since = request.lines().find_map(|line| line.strip_prefix(DOUBT_HEADER)?.strip_prefix(": "));
            doubts.push(since.map(|since| since.parse::<phantom_api::Moment>().unwrap()));
            if doubts.len() < moments.len() { Act::HangUp } else { Act::Answer("null".into()) }
        });
        client(&[&leader.await]).remove_graph("g").await.unwrap();
        let since = doubts.lock()[2].unwrap();
        assert!((A_DAY - 600_000..=A_DAY).contains(&since.uptime), "{since}");
    }
}

#[tokio::test]
async fn a_frozen_coordinator_does_not_hide_the_leader() {
    let frozen = peer(|_| Act::Freeze).await;
    let leader = peer(|_| healthy()).await;
    client(&[&frozen, &leader]).status().await.unwrap();
}

#[tokio::test]
async fn a_backup_may_take_long_while_its_leader_lives() {
    let leader =
        peer(|request| if request.contains("/backup") { Act::SlowAnswer("backup") } else { healthy() }).await;
    assert_eq!(client(&[&leader]).backup().await.unwrap(), "backup");
}

#[tokio::test]
async fn a_cluster_that_never_answers_is_given_up_with_advice() {
    let error = client(&[&peer(|_| Act::HangUp).await]).status().await.unwrap_err();
    assert!(
        error.message.contains("cannot reach the cluster") && error.message.contains("--cluster"),
        "{error}"
    );
}

#[tokio::test]
async fn a_removal_counts_as_done_only_if_an_earlier_try_may_have_done_it() {
    let tries = Mutex::new(0);
    let leader = peer(move |request| {
        if request.starts_with("GET") {
            return healthy();
        }
        *tries.lock() += 1;
        if *tries.lock() == 1 { Act::HangUp } else { Act::Refuse(ErrorKind::NotFound) }
    });
    let client = client(&[&leader.await]);
    client.remove_job(JobId(1)).await.unwrap();
    assert_eq!(client.remove_job(JobId(1)).await.unwrap_err().kind, ErrorKind::NotFound);
}

#[tokio::test]
async fn a_blob_comes_from_the_other_copy_whatever_ails_the_first() {
    let good = peer(|_| Act::Blob { bytes: "right", checksum_of: "right" }).await;
    let ailments: [fn(&str) -> Act; 5] = [
        |_| Act::BrokenBlob,
        |_| Act::HangUp,
        |_| Act::Freeze,
        |_| Act::Refuse(ErrorKind::NotFound),
        |_| Act::Blob { bytes: "wrong", checksum_of: "right" },
    ];
    for ailment in ailments {
        let blob = Blob { name: "part".into(), holders: vec![peer(ailment).await, good.clone()] };
        assert_eq!(client(&[]).blob(&blob).await.unwrap(), "right");
    }
}

#[tokio::test]
async fn a_long_blob_is_asked_of_the_other_copy_only_if_it_trickles() {
    let other = peer(|_| Act::Blob { bytes: "other", checksum_of: "other" }).await;
    for (piece, length) in [(512 << 10, 40 * (512 << 10)), (1, "other".len())] {
        let first = peer(move |_| Act::LongBlob { piece, pieces: 40 }).await;
        let blob = Blob { name: "part".into(), holders: vec![first, other.clone()] };
        assert_eq!(client(&[]).blob(&blob).await.unwrap().len(), length);
    }
}

#[tokio::test]
async fn a_busy_leader_is_asked_again_but_a_full_quota_is_final() {
    let tries = Mutex::new(0);
    let leader = peer(move |request| {
        if request.starts_with("GET") {
            return healthy();
        }
        *tries.lock() += 1;
        Act::Refuse(if *tries.lock() < 3 { ErrorKind::Busy } else { ErrorKind::OverQuota })
    });
    assert_eq!(client(&[&leader.await]).rerun(JobId(1), None).await.unwrap_err().kind, ErrorKind::OverQuota);
}

#[tokio::test]
async fn a_blob_is_asked_for_again_when_its_only_holder_closes_the_connection() {
    let tries = Mutex::new(0);
    let holder = peer(move |_| {
        *tries.lock() += 1;
        if *tries.lock() == 1 { Act::HangUp } else { Act::Blob { bytes: "right", checksum_of: "right" } }
    });
    let blob = Blob { name: "part".into(), holders: vec![holder.await] };
    assert_eq!(client(&[]).blob(&blob).await.unwrap(), "right");
}

#[tokio::test]
async fn a_holder_that_keeps_closing_connections_is_waited_for_and_one_that_lacks_the_blob_is_not() {
    for (failure, is_waited_for) in
        [((|| Act::HangUp) as fn() -> Act, true), (|| Act::Refuse(ErrorKind::NotFound), false)]
    {
        let tries = Mutex::new(0);
        let holder = peer(move |_| {
            *tries.lock() += 1;
            if *tries.lock() <= 4 { failure() } else { Act::Blob { bytes: "right", checksum_of: "right" } }
        });
        let blob = Blob { name: "part".into(), holders: vec![holder.await] };
        assert_eq!(client(&[]).blob(&blob).await.is_ok(), is_waited_for);
    }
}

#[tokio::test]
async fn a_job_that_is_removed_during_a_wait_is_not_passed_over() {
    let batch = |states: &[(u64, &str)]| {
        let job = |&(id, state): &(u64, &str)| {
            serde_json::json!({
                "id": id, "name": "a", "state": state, "superstep": 0, "resumed_from": [], "stored_on": [],
                "batch": 1, "graph": "g", "algorithm": "cc", "submitted_at": 0,
            })
        };
        serde_json::json!({"id": 1, "graph": "g", "jobs": Vec::from_iter(states.iter().map(job))}).to_string()
    };
    let submitted: Batch =
        serde_json::from_str(&batch(&[(1, "done"), (2, "running"), (3, "queued")])).unwrap();
    let leader = peer(move |request| match request.contains("/v1/batches") {
        true => Act::Answer(batch(&[(3, "done")])),
        false => healthy(),
    });
    let ended = client(&[&leader.await]).wait(submitted, |_| {}).await.unwrap();
    let states: Vec<_> = ended.jobs.iter().map(|job| job.state).collect();
    assert_eq!(states, [JobState::Done, JobState::Cancelled, JobState::Done]);
}

#[tokio::test]
async fn the_drain_of_a_node_that_is_down_is_asked_for_again_while_no_copy_is_missing() {
    let node = serde_json::json!({
        "id": "node-0", "machine": "m", "pid": 1, "dir": "", "command": [], "url": "", "state": "down",
        "memory": 0, "peak_memory": 0, "failures": 0,
    });
    let down = Status { nodes: vec![serde_json::from_value(node).unwrap()], ..Status::default() };
    let drained = Status { drained: vec!["node-0".into()], ..Status::default() };
    let requests = Mutex::new(0);
    let leader = peer(move |request| {
        let mut requests = requests.lock();
        *requests += usize::from(request.starts_with("POST"));
        Act::Answer(match request.starts_with("POST") {
            true => "null".into(),
            false => serde_json::to_string(if *requests < 2 { &down } else { &drained }).unwrap(),
        })
    });
    let client = client(&[&leader.await]);
    tokio::time::timeout(Duration::from_secs(90), client.drain_and_wait("node-0")).await.unwrap().unwrap();
}

#[tokio::test]
async fn a_drain_has_ended_only_when_the_catalogue_says_that_the_node_was_drained() {
    let named = || vec!["node-0".to_owned()];
    let drained = || Status { drained: named(), ..Status::default() };
    let listing = |state: &str| {
        let node = serde_json::from_value(serde_json::json!({
            "id": "node-0", "machine": "m", "pid": 1, "dir": "", "command": [], "url": "", "state": state,
            "memory": 0, "peak_memory": 0, "failures": 0,
        }));
        Status { nodes: vec![node.unwrap()], ..Status::default() }
    };
    let endings = [
        (drained(), None),
        (Status { given_up: named(), ..Status::default() }, Some("given up")),
        (Status { drained: vec!["node-1".into()], ..Status::default() }, Some("no record of this drain")),
        (listing("up"), Some("no record of this drain")),
    ];
    for (last, complaint) in endings {
        // An old catalogue lists an earlier drain, while its leader waits and once more before the request is repeated.
        let waiting = |status| Status { waiting: Some("for the voters".into()), ..status };
        let earlier = Mutex::new(vec![
            listing("draining"),
            drained(),
            waiting(drained()),
            waiting(Status::default()),
            listing("draining"),
        ]);
        let leader = peer(move |request| {
            if request.starts_with("POST") {
                return Act::Answer("null".into());
            }
            let status = earlier.lock().pop_if(|_| request.contains("/v1/status"));
            Act::Answer(serde_json::to_string(status.as_ref().unwrap_or(&last)).unwrap())
        });
        let error = client(&[&leader.await]).drain_and_wait("node-0").await.err();
        assert_eq!(error.is_some(), complaint.is_some(), "{error:?}");
        if let Some((error, complaint)) = error.zip(complaint) {
            assert!(error.message.contains(complaint), "{error}");
            assert!(error.message.contains("keep node-0 and its disk"), "{error}");
        }
    }
}

#[tokio::test]
async fn a_wait_does_not_take_another_batch_with_the_same_ids_for_its_own() {
    let job = |state: &str, submitted_at: u64| {
        serde_json::json!({
            "id": 1, "name": "a", "state": state, "superstep": 0, "resumed_from": [], "stored_on": [],
            "batch": 1, "graph": "g", "algorithm": "cc", "submitted_at": submitted_at,
        })
    };
    let batch = |job| serde_json::json!({"id": 1, "graph": "g", "jobs": [job]});
    let own: Batch = serde_json::from_value(batch(job("running", 1))).unwrap();
    let leader = peer(move |request| match request.contains("/v1/batches") {
        true => Act::Answer(batch(job("done", 2)).to_string()),
        false => Act::Answer(job("done", 2).to_string()),
    });
    let client = client(&[&leader.await]);
    assert_eq!(client.check_identity(&own.jobs[0]).await.unwrap_err().kind, ErrorKind::NotFound);
    assert_eq!(client.wait(own, |_| {}).await.unwrap_err().kind, ErrorKind::NotFound);
}
