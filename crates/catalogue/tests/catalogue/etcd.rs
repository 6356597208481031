//! The catalogue on a real etcd cluster of three members.

use std::fs;
use std::path::Path;
use std::process::Command;
use std::time::Duration;

use bytes::Bytes;
use phantom_catalogue::{Catalogue, Change, Deposed, Etcd, EtcdTls, Store};
use phantom_harness::Etcd as Members;
use rcgen::{BasicConstraints, CertificateParams, CertifiedIssuer, DistinguishedName, IsCa, KeyPair};
use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

/// Only so that a test fails instead of hanging.
pub const DEADLINE: Duration = Duration::from_secs(240);

fn catalogue(members: &Members) -> Catalogue {
    Catalogue::new(Etcd::new(&members.urls(), "/phantom", None).unwrap())
}

pub fn put(name: impl ToString, value: impl Into<Bytes>) -> Vec<Change> {
    vec![Change::Put(name.to_string(), value.into())]
}

pub fn noise(seed: u64, bytes: usize) -> Bytes {
    let next = |x: &u64| Some(x.wrapping_mul(6364136223846793005).wrapping_add(1));
    std::iter::successors(Some(seed), next).take(bytes).map(|x| (x >> 56) as u8).collect()
}

fn copy(from: &Path, to: &Path) {
    assert!(Command::new("cp").arg("-a").args([from, to]).status().unwrap().success());
}

/// Writes 0, 1, 2, ... without pause while `faults` runs, and then checks that none was lost. `faults` is
/// given a function that waits for more writes to be acknowledged.
fn under_load(faults: impl FnOnce(&mut Members, &mut dyn FnMut())) {
    let dir = tempfile::tempdir().unwrap();
    let mut members = Members::start(dir.path()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let (acknowledge, mut acknowledged) = mpsc::unbounded_channel();
    let (stop, mut stopped) = oneshot::channel::<()>();
    let writer = catalogue(&members);
    let writer = runtime.spawn(async move {
        let mut count = 0;
        loop {
            let (leader, contents) = writer.campaign("writer", Duration::MAX).await;
            assert!((0..count).all(|i| contents[&i.to_string()] == noise(i, 100)));
            if stopped.try_recv().is_ok() {
                return;
            }
            // It resigns now and then, to read everything back from whichever members are left.
            while leader.write(put(count, noise(count, 100))).await.is_ok() {
                count += 1;
                acknowledge.send(()).unwrap();
                if count % 20 == 0 {
                    break;
                }
            }
        }
    });
    faults(&mut members, &mut || {
        while acknowledged.try_recv().is_ok() {}
        (0..25).for_each(|_| acknowledged.blocking_recv().expect("the writer found a write missing"));
    });
    stop.send(()).unwrap();
    runtime.block_on(writer).unwrap();
}

#[test]
fn writes_go_on_and_none_is_lost_while_each_member_is_killed_or_paused() {
    under_load(|members, progress| {
        for member in 0..3 {
            members.kill(member);
            progress();
            members.restart(member).unwrap();
            members.wait_until_healthy().unwrap();
            members.signal(member, "STOP").unwrap();
            progress();
            members.signal(member, "CONT").unwrap();
            members.wait_until_healthy().unwrap();
        }
        (0..3).for_each(|member| members.kill(member));
        (0..3).for_each(|member| members.restart(member).unwrap());
        progress();
    });
}

#[test]
fn members_with_a_lost_or_an_old_disk_are_replaced_and_then_carry_the_catalogue() {
    under_load(|members, progress| {
        members.kill(0);
        fs::remove_dir_all(members.disk(0)).unwrap();
        progress();
        members.replace(0).unwrap();

        let disk = members.disk(1);
        let backup = members.disk(1).with_extension("old");
        members.kill(1);
        copy(&disk, &backup);
        members.restart(1).unwrap();
        members.wait_until_healthy().unwrap();
        progress();
        members.kill(1);
        fs::remove_dir_all(&disk).unwrap();
        fs::rename(backup, disk).unwrap();
        // Started by mistake, as an init system would.
        members.restart(1).unwrap();
        progress();
        members.replace(1).unwrap();

        members.kill(2);
        progress();
    });
}

#[test]
fn a_write_that_etcd_forgets_when_a_member_votes_with_an_old_disk_is_written_back() {
    let dir = tempfile::tempdir().unwrap();
    let mut members = Members::start(dir.path()).unwrap();
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let writer = catalogue(&members);
    let (mut leader, _) = runtime.block_on(writer.campaign("writer", Duration::MAX));
    let old = members.disk(1).with_extension("old");
    members.signal(1, "STOP").unwrap();
    copy(&members.disk(1), &old);
    members.signal(1, "CONT").unwrap();

    // Only members 0 and 1 have the write. Then 0 is gone, and 1 has its old disk.
    members.kill(2);
    while runtime.block_on(leader.write(put("a", "acknowledged"))).is_err() {
        leader = runtime.block_on(writer.campaign("writer", Duration::MAX)).0;
    }
    (0..2).for_each(|member| members.kill(member));
    fs::remove_dir_all(members.disk(1)).unwrap();
    fs::rename(old, members.disk(1)).unwrap();
    (1..3).for_each(|member| members.restart(member).unwrap());
    members.control(&members.urls()[1..].join(","), "endpoint health").unwrap();

    runtime.block_on(async {
        leader.deposed().await;
        // A busy host can make etcd miss a read.
        let read = async {
            loop {
                if let Ok(contents) = catalogue(&members).peek().await {
                    return contents;
                }
            }
        };
        assert!(timeout(DEADLINE, read).await.unwrap().is_empty(), "etcd has not forgotten the write");
        drop(timeout(DEADLINE, writer.campaign("writer", Duration::MAX)).await.expect("it leads again"));
        assert_eq!(catalogue(&members).campaign("next", Duration::ZERO).await.1["a"], "acknowledged");
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn the_room_follows_etcds_quota_and_an_etcd_that_was_filled_takes_writes_again() {
    const QUOTA: u64 = 16 << 20;
    let dir = tempfile::tempdir().unwrap();
    let members = Members::start_with_quota(dir.path(), QUOTA).unwrap();
    let catalogue = catalogue(&members);
    let work = async {
        let (leader, _) = catalogue.campaign("leader", Duration::ZERO).await;
        while leader.room().bytes > QUOTA {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
        leader.write(put("a", "1")).await.unwrap();
        drop(leader);

        // Another program's history fills it.
        let filler = format!("put other {} --endpoints {}", "x".repeat(100_000), members.urls()[0]);
        let is_full = |error: anyhow::Error| format!("{error:#}").contains("space exceeded");
        while !phantom_harness::Command::new("etcdctl", &filler).succeed().is_err_and(is_full) {}
        while let (leader, _) = catalogue.campaign("leader", Duration::ZERO).await
            && leader.write(vec![Change::Delete("a".into())]).await.is_err()
        {}
    };
    timeout(DEADLINE, work).await.unwrap();
}

#[tokio::test]
async fn a_replaced_leader_cannot_write() {
    let dir = tempfile::tempdir().unwrap();
    let members = Members::start(dir.path()).unwrap();
    let (old, _) = catalogue(&members).campaign("old", Duration::ZERO).await;
    old.write(put("a", "old")).await.unwrap();
    let (new, contents) = catalogue(&members).campaign("new", Duration::ZERO).await;
    assert!(matches!(old.write(put("a", "stale")).await, Err(Deposed::By(name)) if name == "new"));
    assert!(new.term() > old.term());
    assert_eq!(contents["a"], "old");
    assert_eq!(catalogue(&members).campaign("third", Duration::ZERO).await.1, contents);
}

#[tokio::test]
async fn writes_beyond_the_limits_of_etcd_are_stored_and_its_history_is_compacted() {
    let dir = tempfile::tempdir().unwrap();
    let members = Members::start(dir.path()).unwrap();
    let (leader, _) = catalogue(&members).campaign("leader", Duration::ZERO).await;
    leader.write((0..1000).flat_map(|i| put(i, "small")).collect()).await.unwrap();
    for seed in 0..14 {
        leader.write(put("large", noise(seed, 5 << 20))).await.unwrap();
    }
    let (_, contents) = catalogue(&members).campaign("next", Duration::ZERO).await;
    assert_eq!(contents.len(), 1001);
    assert!(contents["large"] == noise(13, 5 << 20));
    let history = phantom_harness::Command::new("etcdctl", "get /phantom/head --rev 2 --endpoints");
    history.arg(&members.urls()[0]).fail(&["compacted"]).unwrap();
}

#[tokio::test]
async fn tls_needs_the_right_authority_and_a_certificate() {
    let dir = tempfile::tempdir().unwrap();
    let file = |name: &str| dir.path().join(name);
    let authority = |name| {
        let mut params = CertificateParams::default();
        params.is_ca = IsCa::Ca(BasicConstraints::Unconstrained);
        let issuer = CertifiedIssuer::self_signed(params, KeyPair::generate().unwrap()).unwrap();
        fs::write(file(name), issuer.pem()).unwrap();
        issuer
    };
    authority("other.pem");
    let certify = |hosts: &[String]| {
        let mut params = CertificateParams::new(hosts).unwrap();
        let key = KeyPair::generate().unwrap();
        params.distinguished_name = DistinguishedName::new();
        params.distinguished_name.push(rcgen::DnType::OrganizationName, "phantom");
        fs::write(file("cert.pem"), params.signed_by(&key, &authority("ca.pem")).unwrap().pem()).unwrap();
        fs::write(file("key.pem"), key.serialize_pem()).unwrap();
    };
    let members = Members::start_with_tls(dir.path(), certify).unwrap();
    let store = |authority, identified: bool| {
        let identity = identified.then(|| (file("cert.pem"), file("key.pem")));
        Etcd::new(&members.urls(), "/phantom", Some(&EtcdTls { authority: file(authority), identity }))
            .unwrap()
    };
    assert!(store("other.pem", true).head().await.is_err());
    assert!(store("ca.pem", false).head().await.is_err());
    assert_eq!(store("ca.pem", true).head().await.unwrap(), None);
    let (leader, _) = Catalogue::new(store("ca.pem", true)).campaign("leader", Duration::ZERO).await;
    leader.write(put("a", "1")).await.unwrap();
}

#[tokio::test]
async fn a_member_that_has_come_back_as_an_empty_cluster_of_its_own_hides_no_catalogue() {
    let dir = tempfile::tempdir().unwrap();
    let sound = Members::start(dir.path().join("sound")).unwrap();
    let reborn = Members::start(dir.path().join("reborn")).unwrap();
    let writer = catalogue(&sound);
    let write = async {
        while writer.campaign("writer", Duration::MAX).await.0.write(put("kept", "value")).await.is_err() {}
    };
    timeout(DEADLINE, write).await.unwrap();

    let urls = [&reborn.urls()[..1], &sound.urls()].concat();
    let reader = Catalogue::new(Etcd::new(&urls, "/phantom", None).unwrap());
    // On a busy host every sound member may miss one question, but none misses them for ever.
    let read = async {
        while !reader.peek().await.is_ok_and(|contents| contents.contains_key("kept")) {
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    };
    timeout(DEADLINE, read).await.unwrap();
}
