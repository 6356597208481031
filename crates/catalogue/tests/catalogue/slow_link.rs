//! The catalogue on a real etcd, behind a link that takes seconds for one large record.

use std::time::Duration;

use phantom_catalogue::{Catalogue, Etcd};
use phantom_harness::Etcd as Members;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::tcp::{OwnedReadHalf, OwnedWriteHalf};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

use crate::etcd::{DEADLINE, noise, put};

/// Passes on at most 100 kB a second.
async fn trickle(mut from: OwnedReadHalf, mut to: OwnedWriteHalf) -> std::io::Result<()> {
    let mut buffer = [0; 5000];
    while let count @ 1.. = from.read(&mut buffer).await? {
        to.write_all(&buffer[..count]).await?;
        sleep(Duration::from_micros(10) * count as u32).await;
    }
    Ok(())
}

/// Returns a URL that leads slowly to this one.
async fn slow_link_to(url: &str) -> String {
    let member = url.trim_start_matches("http://").to_owned();
    let listener = TcpListener::bind("127.0.0.1:0").await.unwrap();
    let url = format!("http://{}", listener.local_addr().unwrap());
    tokio::spawn(async move {
        loop {
            let (requests, replies) = listener.accept().await.unwrap().0.into_split();
            let (from_member, to_member) = TcpStream::connect(&member).await.unwrap().into_split();
            tokio::spawn(trickle(requests, to_member));
            tokio::spawn(trickle(from_member, replies));
        }
    });
    url
}

#[tokio::test]
async fn a_large_write_is_committed_and_read_back_over_a_slow_link() {
    let dir = tempfile::tempdir().unwrap();
    let members = Members::start(dir.path()).unwrap();
    let catalogue =
        Catalogue::new(Etcd::new(&[slow_link_to(&members.urls()[0]).await], "/phantom", None).unwrap());
    let value = noise(1, 300_000);
    let campaign = || catalogue.campaign("writer", Duration::MAX);
    let write_and_read = async {
        // A busy host can make etcd miss a write.
        while campaign().await.0.write(put("a", value.clone())).await.is_err() {}
        campaign().await.1
    };
    assert!(timeout(DEADLINE, write_and_read).await.unwrap()["a"] == value);
}
