//! Shows that a later plan has found the very bytes that an earlier one did.
//!
//! Each file has a [proof](File::proof) that costs no reading. But a copy on another machine has another, and so has the same
//! archive when it is unpacked again. So the files of a small input are hashed too, as are those that have no proof.

use phantom_store::at_once;
use phantom_store::file::File;
use serde::{Deserialize, Serialize};

use crate::surveys::SURVEY_THREADS;
use crate::{Error, Identity, Plan, Split};

/// An input is small if it has no more than this on disks. The samples of its text would be as much.
const SMALL_BYTES: u64 = 32 << 20;

/// The proofs of all of a plan's files. It is stored, so the form of what it hashes must not change.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proof {
    versions: Option<Identity>,
    /// As [`Plan::contents`].
    contents: Option<Identity>,
}

impl Proof {
    /// Whether both are certainly of the same bytes.
    pub fn matches(&self, other: &Self) -> bool {
        let agree = |own: Option<Identity>, other| own.is_some() && own == other;
        agree(self.versions, other.versions) || agree(self.contents, other.contents)
    }
}

impl Plan {
    /// That of its files. Unlike its [`identity`](Self::identity), it may differ from machine to machine.
    pub fn proof(&self) -> Proof {
        let proofs: Option<Vec<_>> = self.files().map(proof_of).collect();
        // Which of a file's folders give values depends on the path that names it.
        let folders = |split: &Split| Identity::lasting(&split.table.partitions.texts_of(split.path()));
        let mut folders = Vec::from_iter(self.edges.iter().chain(&self.vertices).map(folders));
        folders.dedup();
        Proof {
            versions: proofs.map(|proofs| Identity::lasting(&(proofs, &folders))),
            contents: self.contents.map(|contents| Identity::lasting(&(contents, &folders))),
        }
    }

    /// Finds its [`contents`](Self::contents).
    pub(crate) fn hash_contents(&self) -> Result<Option<Identity>, Error> {
        let files = Vec::from_iter(self.files());
        let on_disks = files.iter().filter(|file| file.stamp.is_some());
        let is_small = on_disks.map(|file| file.len).fold(0, u64::saturating_add) <= SMALL_BYTES;
        if !is_small && files.iter().all(|file| file.proof().is_some()) {
            return Ok(None);
        }
        let content = |file: &&File| match proof_of(file).filter(|_| file.stamp.is_none()) {
            Some(of_object) => Ok(of_object),
            None => file.digest(0..file.len).map(|digest| Identity::lasting(&digest)),
        };
        Ok(Some(Identity::lasting(&at_once(SURVEY_THREADS, &files, content)?)))
    }

    /// Each file, however many splits it has.
    fn files(&self) -> impl Iterator<Item = &File> {
        let tables = [&self.edges, &self.vertices].into_iter();
        tables
            .flat_map(|splits| splits.chunk_by(|a, b| a.file.path == b.file.path))
            .map(|splits| &splits[0].file)
    }
}

fn proof_of(file: &File) -> Option<Identity> {
    file.proof().map(|proof| Identity::lasting(&proof))
}
