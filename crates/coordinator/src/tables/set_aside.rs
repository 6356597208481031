//! Records of the catalogue that cannot be read.
//!
//! One bad record must not stop the cluster, so the leader serves the rest without it. The record stays where it
//! is, in case a later build can read it, and a copy goes under `set-aside/`, in case its name is written again.
//! Nobody knows what it refers to, so no output or snapshot from before it was found is deleted unasked.

use std::collections::BTreeMap;

use phantom_catalogue::{Change, Contents};
use phantom_protocol::{RunId, Term};
use tracing::error;

use super::records::Record;
use crate::context::Context;

/// What the names of the copies begin with.
const COPIES: &str = "set-aside/";
/// How many records `status` lists.
const LISTED: usize = 100;

#[derive(Default)]
pub struct SetAside {
    /// By the record's name.
    reasons: BTreeMap<String, String>,
    /// What ran before this term may be referred to by a record that is set aside.
    protects_before: Term,
}

/// Reads the tables of a catalogue, and sets aside what it cannot.
pub struct Reader<'a> {
    contents: &'a Contents,
    term: Term,
    abandoned: Term,
    set_aside: SetAside,
    changes: Vec<Change>,
}

impl<'a> Reader<'a> {
    /// For the leader of `term`. The operator has given up whatever was set aside up to `abandoned`, if
    /// anything was in that very term. Otherwise the term was named for something else.
    pub fn new(contents: &'a Contents, term: Term, abandoned: Term) -> Self {
        let mut copies = contents.iter().filter(|(name, _)| name.starts_with(COPIES));
        let is_meant = copies.any(|(_, copy)| copy.starts_with(&abandoned.0.to_be_bytes()));
        let abandoned = if is_meant { abandoned } else { Term(0) };
        Self { contents, term, abandoned, set_aside: SetAside::default(), changes: Vec::new() }
    }

    /// The records of a table that can be read.
    pub fn table<R: Record>(&mut self) -> BTreeMap<R::Key, R> {
        let mut records = BTreeMap::new();
        for (name, record) in R::rows(self.contents) {
            match record {
                Ok(record) => _ = records.insert(record.key(), record),
                Err(reason) => self.set_aside::<R>(name, reason),
            }
        }
        records
    }

    /// As [`Self::table`], without the records for which `lacks` names something that they cannot do without.
    pub fn table_where<R: Record>(&mut self, lacks: impl Fn(&R) -> Option<String>) -> BTreeMap<R::Key, R> {
        let mut records = self.table::<R>();
        records.retain(|_, record| {
            let Some(missing) = lacks(record) else { return true };
            self.set_aside::<R>(&record.name(), format!("it refers to {missing}, which cannot be read"));
            false
        });
        records
    }

    /// Writes the copies, and returns what was set aside.
    pub fn finish(self, cx: &mut Context) -> SetAside {
        self.changes.into_iter().for_each(|change| cx.write(change));
        self.set_aside
    }

    fn set_aside<R: Record>(&mut self, name: &str, reason: String) {
        // A copy is the term in which the record was first set aside, and then its bytes.
        let copy_name = format!("{COPIES}{name}");
        let bytes = &self.contents[name][..];
        let earlier = self.contents.get(&copy_name).and_then(|copy| copy.split_first_chunk());
        let since = match earlier.filter(|(_, copied)| *copied == bytes) {
            Some((term, _)) => Term(u64::from_be_bytes(*term)),
            None => {
                let copy = [&self.term.0.to_be_bytes()[..], bytes].concat();
                self.changes.push(Change::Put(copy_name, copy.into()));
                self.term
            }
        };
        let mut reason: String = reason.chars().take(200).collect();
        if R::REFERS_TO_DATA && since > self.abandoned {
            self.set_aside.protects_before = self.set_aside.protects_before.max(since);
            reason += &format!("; older data is kept for it, until --abandon-term {} gives that up", since.0);
        }
        error!(record = name, reason, "a record of the catalogue is set aside");
        self.set_aside.reasons.insert(name.to_owned(), reason);
    }
}

impl SetAside {
    /// Whether a record that is set aside may refer to what this run stored.
    pub fn may_refer_to(&self, run: RunId) -> bool {
        run.term() < self.protects_before
    }

    pub fn may_refer_to_any(&self) -> bool {
        self.protects_before > Term(0)
    }

    /// Whether the record with this key is set aside.
    pub fn contains<R: Record>(&self, key: R::Key) -> bool {
        self.reasons.contains_key(&format!("{}/{key}", R::TABLE))
    }

    pub fn report(&self) -> Vec<phantom_api::SetAside> {
        let entry = |(record, reason): (&String, &String)| phantom_api::SetAside {
            record: record.clone(),
            reason: reason.clone(),
        };
        self.reasons.iter().take(LISTED).map(entry).collect()
    }
}
