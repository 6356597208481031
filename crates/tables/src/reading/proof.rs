//! Shows that a later plan has found the very bytes that an earlier one did.
//!
//! Each file has a [proof](phantom_store::file::File::proof) that costs no reading. But a copy on another machine has another, and so has the same
//! archive when it is unpacked again. Only their [`Contents`] show those to be the same. A plan finds that of a small input, or
//! when it is asked to. A load finds it if its nodes hash their copies anyway.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Add;

use phantom_store::at_once;
use phantom_store::file::File;
use serde::{Deserialize, Serialize};

use crate::split::Format;
use crate::survey::SURVEY_THREADS;
use crate::{Digest, Error, Identity, Notes, Original, Plan, Split};

/// An input is small if it has no more than this on disks. The samples of its text would be as much.
const SMALL_BYTES: u64 = 32 << 20;

/// The proofs of all of a plan's files. It is stored, so the form of what it hashes must not change.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Proof {
    versions: Option<Identity>,
    contents: Option<Identity>,
}

impl Proof {
    /// Whether both are certainly of the same bytes.
    pub fn matches(&self, other: &Self) -> bool {
        let agree = |own: Option<Identity>, other| own.is_some() && own == other;
        agree(self.versions, other.versions) || agree(self.contents, other.contents)
    }

    /// Whether only its contents could show a `plan` to be of the same bytes, and it lacks those.
    pub fn needs_contents_of(&self, plan: &Plan) -> bool {
        self.contents.is_some() && plan.contents.is_none() && !self.matches(&plan.proof(None))
    }
}

/// A hash of some files' paths and bytes, which is the sum of each file's. One file's words have 32 bits, so no sum overflows.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Contents(pub [u64; 4]);

impl Contents {
    /// That of one `file`, given the `digest` of all its blocks.
    pub fn of(file: &Original, digest: Digest) -> Self {
        let hash = blake3::hash(&serde_json::to_vec(&(file.path(), digest)).expect("it is JSON"));
        let (words, _) = hash.as_bytes().as_chunks();
        Self(std::array::from_fn(|word| u32::from_le_bytes(words[word]).into()))
    }
}

impl Add for Contents {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self(std::array::from_fn(|word| self.0[word] + other.0[word]))
    }
}

impl Split {
    /// Whether it is the first of its file.
    pub fn is_first(&self) -> bool {
        self.range.start == if let Format::Csv(dialect) = &self.format { dialect.first_row } else { 0 }
    }
}

impl Plan {
    /// That of its files. Unlike its [`identity`](Self::identity), it may differ from machine to machine. A load may have
    /// `found` the contents of those that [may be copies](Original::may_be_a_copy).
    pub fn proof(&self, found: Option<Contents>) -> Proof {
        let proof_of = |file: &File| file.proof().map(|proof| Identity::lasting(&proof));
        let is_hashed = self.is_hashed();
        let unhashed = self.files().filter(|file| !Original::of(file).as_ref().is_some_and(&is_hashed));
        let of_unhashed: Option<Vec<_>> = unhashed.map(proof_of).collect();
        let of_all: Option<Vec<_>> = self.files().map(proof_of).collect();
        // Which of a file's folders give values depends on the path that names it.
        let folders = |split: &Split| Identity::lasting(&split.table.partitions.texts_of(split.path()));
        let folders = Vec::from_iter(self.first_splits().map(folders));
        Proof {
            versions: of_all.map(|proofs| Identity::lasting(&(proofs, &folders))),
            contents: self
                .contents
                .or(found)
                .zip(of_unhashed)
                .map(|both| Identity::lasting(&(both, &folders))),
        }
    }

    /// Finds its [`contents`](Self::contents), if it is small or that `is_wanted`.
    pub(crate) fn hash_contents(&self, is_wanted: bool) -> Result<Option<Contents>, Error> {
        if !is_wanted && !self.is_small() {
            return Ok(None);
        }
        let hashed = || self.files().filter_map(Original::of).filter(self.is_hashed());
        let mut files = BTreeSet::new();
        files.extend(hashed());
        let files = Vec::from_iter(files);
        let notes = Notes::default();
        let hash = |file: &Original| {
            let mut digest = Digest::default();
            for block in 0..file.blocks() {
                digest ^= file.digest(block, &notes)?;
            }
            Ok::<_, Error>(Contents::of(file, digest))
        };
        let contents = BTreeMap::from_iter(files.iter().zip(at_once(SURVEY_THREADS, &files, hash)?));
        Ok(Some(hashed().map(|file| contents[&file]).fold(Contents::default(), Add::add)))
    }

    /// Whether a file counts among its contents.
    fn is_hashed(&self) -> impl Fn(&Original) -> bool {
        let is_small = self.is_small();
        move |file| is_small || file.may_be_a_copy()
    }

    fn is_small(&self) -> bool {
        let on_disks = self.files().filter(|file| file.stamp.is_some());
        on_disks.map(|file| file.len).fold(0, u64::saturating_add) <= SMALL_BYTES
    }

    /// All that it reads. A file of deletes comes once for each file that it concerns.
    pub(crate) fn files(&self) -> impl Iterator<Item = &File> {
        self.first_splits().flat_map(Split::files)
    }

    fn first_splits(&self) -> impl Iterator<Item = &Split> {
        self.edges.iter().chain(&self.vertices).filter(|split| split.is_first())
    }
}
