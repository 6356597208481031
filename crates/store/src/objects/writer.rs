//! Writes an object, in parts if it is large.

use std::collections::VecDeque;
use std::{fs, io, mem};

use object_store::multipart::PartId;
use object_store::{MultipartId, ObjectStoreExt, PutPayloadMut};

use super::errors::{explain, of_completion};
use super::object::Object;
use super::runtime::{Pending, wait};
use super::upload::Upload;
use crate::{NewFile, Outage};

/// S3 takes no smaller part, except for the last, and no more parts.
const SMALLEST_PART: usize = 5 << 20;
const MOST_PARTS: u64 = 10_000;

/// How much of a file is on its way at once, unless that is less than two parts.
const FILE_BYTES_AT_ONCE: usize = 80 << 20;

/// How an object is divided and sent.
#[derive(Clone, Copy)]
struct Parts {
    bytes: usize,
    at_once: usize,
    tries: u32,
}

impl Parts {
    fn of_file(len: u64) -> Self {
        let bytes = (len.div_ceil(MOST_PARTS) as usize).max(2 * SMALLEST_PART);
        Self { bytes, at_once: (FILE_BYTES_AT_ONCE / bytes).max(2), tries: 3 }
    }
}

/// An object that is being written. Dropping it abandons the upload.
pub struct Writer {
    object: Object,
    parts: Parts,
    unsent: PutPayloadMut,
    /// Present from the first part until the upload is complete.
    upload: Option<MultipartId>,
    sent: Vec<PartId>,
    sending: VecDeque<Pending<io::Result<PartId>>>,
    /// How many parts have been begun. One that failed is neither being sent nor sent.
    begun: usize,
}

impl Writer {
    /// For a node, which has little memory, and leaves it to the leader who writes after a failure.
    pub(super) fn of_stream(object: Object) -> Self {
        Self::new(object, Parts { bytes: SMALLEST_PART, at_once: 1, tries: 1 })
    }

    /// For a client's file of this length.
    pub(super) fn of_file(object: Object, len: u64) -> Self {
        Self::new(object, Parts::of_file(len))
    }

    fn new(object: Object, parts: Parts) -> Self {
        Self {
            object,
            parts,
            unsent: buffer(),
            upload: None,
            sent: Vec::new(),
            sending: VecDeque::new(),
            begun: 0,
        }
    }

    /// The id by which any process can abort it, once it has more than one part.
    pub fn upload_id(&self) -> Option<&str> {
        self.upload.as_deref()
    }

    fn send_part(&mut self) -> io::Result<()> {
        self.await_all_but(self.parts.at_once - 1)?;
        let upload = self.upload()?;
        let Object { bucket, key } = self.object.clone();
        let bytes = mem::replace(&mut self.unsent, buffer()).freeze();
        let number = self.begun;
        self.begun += 1;
        let mut tries = self.parts.tries;
        let explain = explain(bucket.cloud());
        self.sending.push_back(Pending::start(async move {
            loop {
                tries -= 1;
                match bucket.client().put_part(&key, &upload, number, bytes.clone()).await.map_err(explain) {
                    Err(error) if tries > 0 && Outage::behind(&error).is_some() => {}
                    outcome => return outcome,
                }
                tokio::time::sleep(Outage::PAUSE).await;
            }
        }));
        Ok(())
    }

    fn upload(&mut self) -> io::Result<MultipartId> {
        if let Some(upload) = &self.upload {
            return Ok(upload.clone());
        }
        let Object { bucket, key } = self.object.clone();
        let upload = wait(async move { bucket.client().create_multipart(&key).await })
            .map_err(explain(self.object.cloud()))?;
        // Azure begins an upload without any request.
        if !upload.is_empty() {
            self.object.cloud().note_answer();
        }
        Ok(self.upload.insert(upload).clone())
    }

    fn await_all_but(&mut self, count: usize) -> io::Result<()> {
        while self.sending.len() > count
            && let Some(part) = self.sending.pop_front()
        {
            self.sent.push(part.wait()?);
        }
        match self.sent.len() + self.sending.len() == self.begun {
            true => Ok(()),
            false => Err(io::Error::other("an earlier part of it was not written")),
        }
    }
}

fn buffer() -> PutPayloadMut {
    PutPayloadMut::new().with_block_size(64 << 10)
}

impl NewFile for Writer {
    fn commit(mut self: Box<Self>) -> io::Result<()> {
        let Object { bucket, key } = self.object.clone();
        let Some(upload) = self.upload.clone() else {
            let bytes = mem::take(&mut self.unsent).freeze();
            wait(async move { bucket.client().put(&key, bytes).await })
                .map_err(explain(self.object.cloud()))?;
            self.object.cloud().note_answer();
            return Ok(());
        };
        self.send_part()?;
        self.await_all_but(0)?;
        let parts = mem::take(&mut self.sent);
        wait(async move { bucket.client().complete_multipart(&key, &upload, parts).await })
            .map_err(explain(self.object.cloud()))
            .map_err(of_completion)?;
        self.upload = None;
        Ok(())
    }
}

impl io::Write for Writer {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        if self.unsent.content_length() == self.parts.bytes && !bytes.is_empty() {
            self.send_part()?;
        }
        let taken = bytes.len().min(self.parts.bytes - self.unsent.content_length());
        self.unsent.extend_from_slice(&bytes[..taken]);
        Ok(taken)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        self.sending.clear();
        if let Some(id) = self.upload.take() {
            Upload { object: self.object.clone(), id }.abandon();
        }
    }
}

impl Object {
    pub(super) fn writer(self) -> Writer {
        Writer::of_stream(self)
    }

    /// Writes a local file to the object, which appears only once the writer is finished.
    pub fn upload(self, file: &std::path::Path) -> io::Result<Writer> {
        let file = fs::File::open(file)?;
        let mut writer = Writer::of_file(self, file.metadata()?.len());
        io::copy(&mut io::BufReader::with_capacity(1 << 20, file), &mut writer)?;
        Ok(writer)
    }
}

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    #[test]
    fn a_file_as_large_as_s3_takes_fits_in_its_parts() {
        for len in [0, 104_857_600_001, 5 << 40] {
            let bytes = Parts::of_file(len).bytes as u64;
            assert!(len.div_ceil(bytes) <= 10_000 && (5 << 20..=5 << 30).contains(&bytes), "{len}");
        }
    }

    #[test]
    fn an_object_is_whole_wherever_its_last_part_ends() {
        for len in [0, 1, 10, 11, 20, 95] {
            let object = Object::at(&format!("s3://memory/parts/{len}")).unwrap();
            let mut writer = Box::new(Writer::new(object.clone(), Parts { bytes: 10, at_once: 3, tries: 1 }));
            let bytes = Vec::from_iter(0..len);
            writer.write_all(&bytes).unwrap();
            writer.commit().unwrap();
            let stored = wait(async move { object.bucket.client().get(&object.key).await?.bytes().await });
            assert_eq!(stored.unwrap(), bytes);
        }
    }
}
