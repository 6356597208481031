//! Calls over real sockets, and who may make them.

use std::io::ErrorKind;
use std::time::Duration;

use bytes::Bytes;
use phantom_transport::{Address, Client, Network, Receiver, Request, Secret, Sender, Server, Tls};
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, IsCa, KeyPair};
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinHandle;

const SECRET: &str = "correct horse battery staple";

#[derive(Serialize, Deserialize)]
struct Echo(String);

impl Request for Echo {
    const NAME: &str = "echo";
    type Response = String;
}

#[derive(Serialize, Deserialize)]
struct Hang;

impl Request for Hang {
    const NAME: &str = "hang";
    type Response = ();
}

fn network() -> Network {
    Network::tcp(Secret::new(SECRET))
}

async fn serve_at(network: Network, address: &Address) -> (Address, JoinHandle<()>) {
    let listener = network.listen(address).await.unwrap();
    let server = Server::new()
        .handle(|Echo(text), bulk| async { (text, bulk) })
        .handle(|Hang, _| std::future::pending());
    (Address::new("127.0.0.1", listener.port()), tokio::spawn(server.serve(listener)))
}

async fn serve(network: Network) -> Address {
    serve_at(network, &"127.0.0.1:0".into()).await.0
}

async fn echo(client: &Client, address: &Address) -> Result<(), ErrorKind> {
    let bulk = [Bytes::new(), (0..3_000_000).map(|i| (i % 251) as u8).collect(), "end".into()];
    let (text, echoed) =
        client.call_bulk(address, &Echo("hi".into()), &bulk).await.map_err(|e| e.cause.kind())?;
    assert!(text == "hi" && echoed == bulk);
    Ok(())
}

/// A new authority's PEM, and a member's certificate and key.
pub fn certificates() -> [Vec<u8>; 3] {
    let mut params = CertificateParams::default();
    params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
    let authority = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
    let key = KeyPair::generate().unwrap();
    let member =
        CertificateParams::new([Tls::MEMBER_NAME.into()]).unwrap().signed_by(&key, &authority).unwrap();
    [authority.pem(), member.pem(), key.serialize_pem()].map(String::into_bytes)
}

#[tokio::test]
async fn two_versions_of_the_protocol_refuse_each_other_and_say_which_they_met() {
    let newer_greeting = [&b"phantom\xc8"[..], &[0; 16]].concat();
    let mut caller = TcpStream::connect(serve(network()).await.to_string()).await.unwrap();
    caller.write_all(&newer_greeting).await.unwrap();
    let mut answer = Vec::new();
    caller.read_to_end(&mut answer).await.unwrap();
    assert_eq!(answer.len(), newer_greeting.len(), "the listener greets, proves nothing and hangs up");
    assert_eq!(answer[7], phantom_runtime::version::WIRE);

    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::new("127.0.0.1", listener.local_addr().unwrap().port());
    tokio::spawn(async move {
        let (mut socket, _) = listener.accept().await.unwrap();
        socket.write_all(&newer_greeting).await.unwrap();
        socket.read_to_end(&mut Vec::new()).await
    });
    let error = Client::new(network()).call(&address, &Echo("hi".into())).await.unwrap_err();
    assert_eq!(error.cause.kind(), ErrorKind::PermissionDenied);
    assert!(error.cause.to_string().contains("version 200"), "{error}");
}

#[tokio::test]
async fn a_call_does_not_wait_for_an_earlier_one() {
    let client = Client::new(network());
    let address = serve(network()).await;
    echo(&client, &address).await.unwrap();
    tokio::select! {
        biased;
        _ = client.call(&address, &Hang) => unreachable!(),
        echoed = echo(&client, &address) => echoed.unwrap(),
    }
    echo(&client, &address).await.unwrap();
}

#[tokio::test]
async fn a_call_that_is_given_up_closes_no_connection() {
    let server = serve(network()).await;
    let proxy = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let address = Address::new("127.0.0.1", proxy.local_addr().unwrap().port());
    let (dialled, dials) = std::sync::mpsc::channel();
    tokio::spawn(async move {
        loop {
            let mut caller = proxy.accept().await.unwrap().0;
            let mut callee = TcpStream::connect(server.to_string()).await.unwrap();
            dialled.send(()).unwrap();
            tokio::spawn(async move { tokio::io::copy_bidirectional(&mut caller, &mut callee).await });
        }
    });
    let client = Client::new(network());
    tokio::try_join!(echo(&client, &address), echo(&client, &address)).unwrap();
    assert!(futures::FutureExt::now_or_never(client.call(&address, &Hang)).is_none());
    echo(&client, &address).await.unwrap();
    assert_eq!(dials.try_iter().count(), 1);
}

#[tokio::test]
async fn a_restarted_server_is_reached_at_the_first_attempt() {
    let client = Client::new(network());
    let (address, server) = serve_at(network(), &"127.0.0.1:0".into()).await;
    echo(&client, &address).await.unwrap();
    server.abort();
    assert_eq!(echo(&Client::new(network()), &address).await.ok(), None);
    serve_at(network(), &address).await;
    echo(&Client::new(network()), &address).await.unwrap();
    echo(&client, &address).await.unwrap();
}

#[tokio::test]
async fn a_session_carries_messages_both_ways_and_shows_its_end() {
    let listener = network().listen(&"127.0.0.1:0".into()).await.unwrap();
    let address = Address::new("127.0.0.1", listener.port());
    let server =
        Server::new().sessions(|mut sender: Sender<usize>, mut receiver: Receiver<String>| async move {
            sender.send(&receiver.receive().await.unwrap().len()).await.unwrap();
        });
    tokio::spawn(server.serve(listener));
    let (mut sender, mut receiver) = network().session::<&str, usize>(&address).await.unwrap();
    sender.send(&"four").await.unwrap();
    assert_eq!(receiver.receive().await.unwrap(), 4);
    assert!(receiver.receive().await.is_err());
}

#[test]
fn a_call_waits_for_a_slow_server_but_not_for_a_silent_one() {
    let network = || {
        Network::over(crate::simulated::Turmoil, Secret::new(SECRET))
            .with_silence_timeout(Duration::from_secs(1))
    };
    let mut sim = turmoil::Builder::new().simulation_duration(Duration::from_secs(60)).rng_seed(0).build();
    sim.host("server", move || async move {
        let server = Server::new().handle(|Hang, _| std::future::pending());
        server.serve(network().listen(&"0.0.0.0:1".into()).await?).await;
        Ok(())
    });
    sim.client("client", async move {
        let client = Client::new(network());
        let address = "server:1".into();
        let mut call = std::pin::pin!(client.call(&address, &Hang));
        assert!(tokio::time::timeout(Duration::from_secs(10), &mut call).await.is_err());
        turmoil::partition("client", "server");
        assert_eq!(call.await.unwrap_err().cause.kind(), ErrorKind::TimedOut);
        Ok(())
    });
    sim.run().unwrap();
}

#[test]
fn a_patient_call_outlasts_one_timeout_and_then_as_many_as_its_arbiter_allows() {
    let network = || {
        Network::over(crate::simulated::Turmoil, Secret::new(SECRET))
            .with_silence_timeout(Duration::from_secs(4))
    };
    for (borne, silent, is_answered) in [(0, 3, true), (0, 20, false), (30, 20, true), (30, 50, false)] {
        let mut sim =
            turmoil::Builder::new().simulation_duration(Duration::from_secs(99)).rng_seed(0).build();
        sim.host("server", move || async move {
            let server = Server::new().handle(|Echo(text), bulk| async { (text, bulk) });
            server.serve(network().listen(&"0.0.0.0:1".into()).await?).await;
            Ok(())
        });
        sim.client("client", async move {
            let network = network();
            let arbiter = move |_, silence: Duration| Box::pin(async move { silence.as_secs() < borne }) as _;
            network.set_arbiter(Some(std::sync::Arc::new(arbiter)));
            let client = Client::new(network).patient();
            let (address, request) = ("server:1".into(), Echo("hi".into()));
            client.call(&address, &request).await?;
            turmoil::hold("client", "server");
            let mend = async {
                tokio::time::sleep(Duration::from_secs(silent + 3)).await;
                turmoil::release("client", "server");
            };
            assert_eq!(tokio::join!(client.call(&address, &request), mend).0.is_ok(), is_answered);
            Ok(())
        });
        sim.run().unwrap();
    }
}

#[tokio::test]
async fn another_secret_is_refused() {
    let stranger = Client::new(Network::tcp(Secret::new("guess")));
    assert_eq!(echo(&stranger, &serve(network()).await).await, Err(ErrorKind::PermissionDenied));
}

#[tokio::test]
async fn an_eavesdropper_neither_sees_the_secret_nor_can_replay_a_call() {
    let address = serve(network()).await;
    let tap = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let tapped = Address::new("127.0.0.1", tap.local_addr().unwrap().port());
    let mut heard = Vec::new();
    let listen = async {
        let (mut from_client, mut to_client) = tap.accept().await.unwrap().0.into_split();
        let (mut from_server, mut to_server) =
            TcpStream::connect(address.as_str()).await.unwrap().into_split();
        tokio::spawn(async move { tokio::io::copy(&mut from_server, &mut to_client).await });
        while let Ok(byte) = from_client.read_u8().await {
            heard.push(byte);
            to_server.write_u8(byte).await.unwrap();
        }
    };
    let call = async { Client::new(network()).call(&tapped, &Echo("overheard".into())).await.unwrap() };
    tokio::join!(listen, call);
    let contains =
        |bytes: &[u8], text: &str| bytes.windows(text.len()).any(|window| window == text.as_bytes());
    assert!(contains(&heard, "overheard") && !contains(&heard, SECRET));

    let mut replay = TcpStream::connect(address.as_str()).await.unwrap();
    replay.write_all(&heard).await.unwrap();
    replay.shutdown().await.unwrap();
    let mut answer = Vec::new();
    let _ = replay.read_to_end(&mut answer).await;
    assert!(!contains(&answer, "overheard"));
}

#[tokio::test]
async fn noise_on_the_port_does_no_harm() {
    let address = serve(network()).await;
    let mut random = SmallRng::seed_from_u64(0);
    let mut left_open = Vec::new();
    for attempt in 0..100 {
        let mut noise = [&b""[..], b"phantom\x02", b"GET / HTTP/1.1\r\n"][attempt % 3].to_vec();
        noise.extend((0..attempt * attempt).map(|_| random.random::<u8>()));
        let mut stream = TcpStream::connect(address.as_str()).await.unwrap();
        let _ = stream.write_all(&noise).await;
        left_open.push(stream);
    }
    echo(&Client::new(network()), &address).await.unwrap();
}

#[tokio::test]
async fn tls_admits_only_certificates_from_the_cluster_authority() {
    let [authority, certificate, key] = certificates();
    let [_, other_certificate, other_key] = certificates();
    let member = network().with_tls(Tls::from_pem(&authority, &certificate, &key).unwrap());
    let impostor = network().with_tls(Tls::from_pem(&authority, &other_certificate, &other_key).unwrap());
    let address = serve(member.clone()).await;
    echo(&Client::new(member.clone()), &address).await.unwrap();
    assert!(echo(&Client::new(impostor.clone()), &address).await.is_err());
    assert!(echo(&Client::new(network()), &address).await.is_err());
    assert!(echo(&Client::new(member), &serve(impostor).await).await.is_err());
}

#[tokio::test]
async fn a_server_carries_out_no_call_that_was_meant_for_another_address() {
    let listener = network().listen(&"127.0.0.1:0".into()).await.unwrap();
    let own = Address::new("127.0.0.1", listener.port());
    let stale = Address::new("localhost", listener.port());
    let server = Server::new().known_as(own.clone()).handle(|Echo(text), bulk| async { (text, bulk) });
    tokio::spawn(server.serve(listener));
    let client = Client::new(network());
    assert_eq!(echo(&client, &own).await, Ok(()));
    let refusal = client.call(&stale, &Echo("hi".into())).await.unwrap_err().to_string();
    assert!(refusal.contains(&format!("leads to another node, {own}")), "{refusal}");
}
