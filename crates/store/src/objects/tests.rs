//! The servers here give one prepared answer, on loopback.

use object_store::aws::{AmazonS3, AmazonS3Builder};
use object_store::{ObjectStore, RetryConfig};

use super::errors::{explain_setup, reach_shown_by};
use super::s3::settings;
use super::*;
use crate::opening::CHANGED;

#[test]
fn an_object_is_read_only_in_the_version_that_was_listed() {
    let object = Object::at("s3://memory/versions/edges.csv").unwrap();
    let put = |text: &'static str| {
        let Object { bucket, key } = object.clone();
        let store = bucket.client();
        wait(async move {
            store.put(&key, text.into()).await.unwrap();
            store.head(&key).await.unwrap()
        })
    };
    let listed = Pinned { object: object.clone(), len: 3, version: version(&put("1,2")) };
    assert_eq!(listed.read(1..3).unwrap(), ",2");
    for text in ["3,4", "3,45"] {
        put(text);
        assert_eq!(listed.read(1..3).unwrap_err().to_string(), CHANGED);
    }
}

/// A client of a server that gives this `answer`, once.
fn answered_with(answer: String) -> AmazonS3 {
    use std::io::Write;
    let listener = std::net::TcpListener::bind("127.0.0.1:0").unwrap();
    let builder = settings::with_fixed_settings(AmazonS3Builder::new(), "bucket")
        .with_access_key_id("test")
        .with_secret_access_key("test")
        .with_endpoint(format!("http://{}", listener.local_addr().unwrap()))
        .with_skip_signature(true)
        .with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
    std::thread::spawn(move || {
        let (mut stream, _) = listener.accept()?;
        stream.peek(&mut [0])?;
        stream.write_all(answer.as_bytes())?;
        stream.shutdown(std::net::Shutdown::Write)?;
        io::copy(&mut stream, &mut io::sink())
    });
    builder.build().unwrap()
}

/// What becomes of a listing or a removal that is answered with this `body`, of which so many bytes are `lost`.
fn outage_after(is_removal: bool, status: u16, body: &str, lost: usize) -> Option<Outage> {
    let answer = format!("HTTP/1.1 {status} X\r\nContent-Length: {}\r\n\r\n{body}", body.len() + lost);
    let store = answered_with(answer);
    let outcome = wait(async move {
        match is_removal {
            true => store.delete(&"key".into()).await,
            false => store.list_with_delimiter(None).await.map(drop),
        }
    });
    Outage::behind(&explain(Cloud::S3)(outcome.unwrap_err()))
}

#[test]
fn only_an_error_that_is_known_to_be_a_mistake_is_no_outage() {
    let error = |code| format!("<Error><Key>key</Key><Code>{code}</Code><Message>No.</Message></Error>");
    assert!(outage_after(false, 200, "<ListBucketResult>", 9).unwrap().has_answered);
    assert!(outage_after(true, 500, &error("InternalError"), 0).unwrap().has_answered);
    assert!(outage_after(false, 400, &error("RequestTimeout"), 0).unwrap().has_answered);
    assert!(outage_after(true, 409, &error("OperationAborted"), 0).unwrap().has_answered);
    assert!(outage_after(false, 200, "<ListBucketResult><Contents>", 0).is_some());

    assert_eq!(outage_after(true, 403, &error("AccessDenied"), 0), None);
    assert_eq!(outage_after(false, 301, "", 0), None);
    for (status, code) in [(400, "InvalidArgument"), (403, "AccessDenied"), (404, ""), (501, "")] {
        assert_eq!(outage_after(false, status, &error(code), 0), None);
    }
    let half_configured = AmazonS3Builder::new().with_bucket_name("bucket").with_access_key_id("id");
    assert_eq!(Outage::behind(&explain_setup(Cloud::S3)(half_configured.build().unwrap_err())), None);
}

#[test]
fn credentials_that_are_not_valid_get_no_answer_that_counts() {
    for (status, code, expected) in [
        (403, "InvalidAccessKeyId", Reach::Refuses),
        (403, "SignatureDoesNotMatch", Reach::Refuses),
        (400, "ExpiredToken", Reach::Refuses),
        (403, "AccessDenied", Reach::Answers),
        (404, "NoSuchKey", Reach::Answers),
        (503, "SlowDown", Reach::Answers),
    ] {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let store =
            answered_with(format!("HTTP/1.1 {status} X\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
        let error = wait(async move { store.get_range(&"key".into(), 0..1).await }).unwrap_err();
        assert_eq!(reach_shown_by(&error), expected, "{code}");
    }
}

#[test]
fn a_refusal_is_blamed_on_the_keys_only_if_they_are_its_cause() {
    let denied =
        "AccessDenied</Code><Message>User: a is not authorized to perform: kms:Decrypt on b</Message><Code>";
    for (code, clue, blames_keys) in [
        ("InvalidAccessKeyId", "refused the credentials", true),
        ("InvalidObjectState", "restore it", false),
        ("RequestTimeTooSkewed", "clock", false),
        ("AllAccessDisabled", "AllAccessDisabled", false),
        (denied, "allow these credentials kms:Decrypt", false),
    ] {
        let body = format!("<Error><Code>{code}</Code></Error>");
        let store = answered_with(format!("HTTP/1.1 403 X\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
        let error =
            explain(Cloud::S3)(wait(async move { store.get_range(&"key".into(), 0..1).await }).unwrap_err());
        let error = Error::at("key", error);
        assert!(
            matches!(error, Error::Access { outage: None, .. }) && error.to_string().contains(clue),
            "{error}"
        );
        assert_eq!(error.to_string().contains("AWS_ACCESS_KEY_ID"), blames_keys, "{error}");
    }
}

#[test]
fn an_object_that_is_always_served_in_a_way_that_cannot_be_read_is_no_outage() {
    let named = "206 X\r\nContent-Range: bytes 0-1/2\r\nContent-Disposition: inline; filename=\"é.csv\"";
    for (head, clue) in [("200 X", "non-partial"), (named, "Content-Disposition")] {
        let store = answered_with(format!("HTTP/1.1 {head}\r\nContent-Length: 2\r\n\r\n12"));
        let error =
            explain(Cloud::S3)(wait(async move { store.get_range(&"key".into(), 0..2).await }).unwrap_err());
        assert!(error.to_string().contains(clue), "{error}");
        assert_eq!(Outage::behind(&error), None);
    }
}

#[test]
fn no_error_shows_the_password_of_the_endpoint() {
    let source = "Error performing GET http://ann:se@cret@127.0.0.1:1/bucket/t@3 in 4s".into();
    let shown = explain(Cloud::S3)(object_store::Error::Generic { store: "S3", source }).to_string();
    assert!(shown.contains("GET http://127.0.0.1:1/bucket/t@3 in"), "{shown}");
}

/// The first `count` names of a listing that is answered with this `body`.
fn names_in(body: &str, count: usize) -> io::Result<usize> {
    let store = answered_with(format!("HTTP/1.1 200 X\r\nContent-Length: {}\r\n\r\n{body}", body.len()));
    let paths = wait(async move { client::first_paths(&store, "", count).await });
    paths.map(|paths| paths.len()).map_err(explain(Cloud::S3))
}

#[test]
fn a_listing_that_says_that_it_is_cut_is_not_taken_for_whole() {
    let page = |more: &str| {
        let name = "<CommonPrefixes><Prefix>a/</Prefix></CommonPrefixes>";
        format!("<?xml version=\"1.0\"?>\n<ListBucketResult xmlns=\"s3\">{more}{name}</ListBucketResult>")
    };
    assert_eq!(names_in(&page("<IsTruncated>false</IsTruncated>"), usize::MAX).unwrap(), 1);
    for rest in ["<NextMarker>a/</NextMarker>", "<NextContinuationToken></NextContinuationToken>"] {
        let cut = page(&format!("<IsTruncated>true</IsTruncated>{rest}"));
        for count in [2, usize::MAX] {
            let error = names_in(&cut, count).unwrap_err();
            assert!(error.to_string().contains("cut its listing short"), "{error}");
            assert_eq!(Outage::behind(&error), None);
        }
        assert_eq!(names_in(&cut, 1).unwrap(), 1);
    }
}

#[test]
fn an_answer_that_is_no_listing_is_an_outage() {
    for body in ["<html><body>Back soon</body></html>", "<Error><Message>No.</Message></Error>", ""] {
        assert!(outage_after(false, 200, body, 0).is_some(), "{body}");
    }
}

#[test]
fn a_tag_that_every_object_may_have_is_no_version() {
    let version_on = |tag: &str, day: u64| {
        let last_modified = (SystemTime::UNIX_EPOCH + Duration::from_secs(day * 86_400)).into();
        version(&ObjectMeta {
            location: "a".into(),
            last_modified,
            size: 3,
            e_tag: Some(tag.into()),
            version: None,
        })
    };
    for tag in ["", "\"\"", "\"00000000000000000000000000000000-1\"", "d41d8cd98f00b204e9800998ecf8427e"] {
        assert_ne!(version_on(tag, 1), version_on(tag, 2), "{tag}");
    }
    // Snapshots have stored this form.
    let digest = "\"900150983cd24fb0d6963f7d28e17f72\"";
    assert_eq!(version_on(digest, 1), digest);
}

#[test]
fn a_completion_that_finds_no_upload_is_an_outage_in_every_store() {
    for (cloud, code, is_outage) in [
        (Cloud::S3, "NoSuchUpload", true),
        (Cloud::Google, "NoSuchUpload", true),
        (Cloud::Azure, "InvalidBlockList", true),
        (Cloud::S3, "NoSuchBucket", false),
        (Cloud::S3, "AccessDenied", false),
    ] {
        let source = format!("<Error><Code>{code}</Code></Error>").into();
        let error = explain(cloud)(object_store::Error::Generic { store: "test", source });
        assert_eq!(Outage::behind(&error), None, "{code}");
        assert_eq!(Outage::behind(&of_completion(error)).is_some(), is_outage, "{code}");
    }
}
