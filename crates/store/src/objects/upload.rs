//! An upload of one part, which any process that knows its id can abort.
//!
//! It is the only new object that S3 and Google let another process stop, and Azure has none. An abort and the upload's completion exclude each other, whereas a
//! plain copy that has read its source ends whatever happens meanwhile.

use std::io;

use bytes::Bytes;
use object_store::multipart::PartId;

use super::errors::explain;
use super::object::Object;
use super::runtime::wait;
use crate::Outage;
use crate::error::refusal;

/// Nothing of it can be seen until it is completed.
#[derive(Clone)]
pub struct Upload {
    /// What it will make.
    pub object: Object,
    /// As the server gave it.
    pub id: String,
}

/// What an upload has been given.
pub struct Part(PartId);

impl Upload {
    /// Begins one that will make this `object`.
    pub fn begin(object: Object) -> io::Result<Self> {
        let Object { bucket, key } = object.clone();
        match wait(async move { bucket.client().create_multipart(&key).await }) {
            Ok(id) => Ok(Self { object, id }),
            // A server that has no such call may take it for another, and would do so at every try.
            Err(error) if error.to_string().contains("invalid multipart response") => Err(refusal(error)),
            Err(error) => Err(explain(object.cloud())(error)),
        }
    }

    /// Gives it a few bytes.
    pub fn put(&self, bytes: Bytes) -> io::Result<Part> {
        let Self { object: Object { bucket, key }, id } = self.clone();
        wait(async move { bucket.client().put_part(&key, &id, 0, bytes.into()).await })
            .map(Part)
            .map_err(explain(self.object.cloud()))
    }

    /// Gives it the bytes of an object of up to 5 GB in its bucket, which may take minutes.
    pub fn copy(&self, source: Object) -> io::Result<Part> {
        let Self { object: Object { bucket, key }, id } = self.clone();
        wait(async move { bucket.copy_part(&source.key, &key, &id).await }).map(Part)
    }

    /// Makes the object, unless the upload has been aborted.
    pub fn complete(self, Part(part): Part) -> io::Result<()> {
        let Self { object: Object { bucket, key }, id } = self;
        wait(async move { bucket.end_upload(&key, &id, Some(part)).await })
    }

    /// Sees to it that the object is never made. It may fail if it has been made or aborted already.
    pub fn abort(self) -> io::Result<()> {
        let Self { object: Object { bucket, key }, id } = self;
        wait(async move { bucket.end_upload(&key, &id, None).await })
    }

    /// Aborts one that is no longer wanted. The outage that has ended it may fail that too, so it is then repeated in the background.
    pub fn abandon(self) {
        wait(try_through_outage(move || {
            let Self { object: Object { bucket, key }, id } = self.clone();
            async move { bucket.end_upload(&key, &id, None).await }
        }));
    }
}

/// Makes a `request` once, and leaves any further tries to a task, which pauses twice as long before each.
async fn try_through_outage<F>(request: impl Fn() -> F + Send + 'static)
where
    F: Future<Output = io::Result<()>> + Send,
{
    /// These take about an hour.
    const TRIES: u32 = 12;
    let is_outage = |outcome: io::Result<()>| outcome.is_err_and(|error| Outage::behind(&error).is_some());
    if !is_outage(request().await) {
        return;
    }
    tokio::spawn(async move {
        for tried in 0..TRIES {
            tokio::time::sleep(Outage::PAUSE * (1 << tried)).await;
            if !is_outage(request().await) {
                break;
            }
        }
    });
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::{AtomicBool, Ordering::SeqCst};

    use super::*;

    #[test]
    fn an_abort_that_meets_an_outage_is_repeated_until_it_is_served() {
        let (tried, tries) = std::sync::mpsc::channel();
        let is_down = AtomicBool::new(true);
        wait(try_through_outage(move || {
            tried.send(()).unwrap();
            let outage = io::Error::other(Outage::new("it is down".into(), true));
            std::future::ready(if is_down.swap(false, SeqCst) { Err(outage) } else { Ok(()) })
        }));
        assert_eq!(tries.iter().count(), 2);
    }
}
