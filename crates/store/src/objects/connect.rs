//! The clients of a bucket. They are made once, so that connections and credentials are reused.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;

use super::bucket::Bucket;
use super::client::Variables;
use super::{Cloud, azure, google, s3};
use crate::Outage;

/// The bucket with this `name`, as it stands in a URL.
pub fn connect(cloud: Cloud, name: &str) -> io::Result<Arc<dyn Bucket>> {
    static BUCKETS: Mutex<BTreeMap<(u8, String), Arc<dyn Bucket>>> = Mutex::new(BTreeMap::new());
    #[cfg(any(test, feature = "testing"))]
    if let Some(bucket) = super::memory::bucket(cloud, name) {
        return Ok(bucket);
    }
    let is_plain = !name.is_empty() && name.chars().all(|c| c.is_ascii_alphanumeric() || ".-_".contains(c));
    if cloud != Cloud::Azure && !is_plain {
        return Err(io::Error::other(format!("{name:?} is not a bucket's name")));
    }
    Outage::try_briefly(|| {
        let mut buckets = BUCKETS.lock();
        let key = (cloud as u8, name.to_owned());
        if let Some(bucket) = buckets.get(&key) {
            return Ok(bucket.clone());
        }
        let bucket: Arc<dyn Bucket> = match cloud {
            Cloud::S3 => Arc::new(s3::Remote::connect(name)?),
            Cloud::Google => Arc::new(google::connect(name, &Variables::of_this_process())?),
            Cloud::Azure => Arc::new(azure::connect(name, &Variables::of_this_process())?),
        };
        Ok(buckets.entry(key).or_insert(bucket).clone())
    })
}
