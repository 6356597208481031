//! Sorts what a folder holds into Phantom's own files and the user's.

use std::io;

use phantom_store::{Entry, Error, Kind, Place};

use crate::names::{self, exported_part, is_download, is_draft, is_staged, is_table_name};
use crate::origin::Origin;
use crate::{SUCCESS_FILE, surroundings, traces};

/// How often a folder is listed again, if it changes while its files are read.
const RELISTINGS: usize = 8;

/// What a folder holds of Phantom's.
#[derive(Default)]
pub struct Contents {
    pub has_marker: bool,
    /// Whether a publisher has begun to remove that marker, and may yet finish.
    pub is_marker_buried: bool,
    /// The files that readers see.
    pub visible: Vec<OwnFile>,
    /// The hidden files of exports, whole or not.
    pub staged: Vec<String>,
    /// The hidden files that say under which names an export has begun to publish its parts.
    pub namings: Vec<String>,
    /// The hidden files of downloads that were killed.
    pub drafts: Vec<String>,
    /// Whether a publisher is at work, or has stopped halfway.
    pub has_turns: bool,
    /// Something else that readers would take for part of a table here.
    pub obstacle: Option<Error>,
}

pub struct OwnFile {
    pub name: String,
    /// Absent if the file is damaged, half removed, or only claimed.
    pub origin: Option<Origin>,
}

impl OwnFile {
    /// The version and the shard, if it is part of an export.
    pub fn part(&self) -> Option<(&str, u32)> {
        exported_part(&self.name)
    }
}

impl Contents {
    /// Surveys a folder, and changes nothing. No other program could name a file after the `version` that is being
    /// exported, so such a file is Phantom's even if it has lost its footer.
    pub fn of(place: &Place, version: Option<&str>) -> io::Result<Self> {
        let mut entries = place.entries()?;
        for _ in 0..RELISTINGS {
            let outcome = Self::sort(place, &entries, version);
            if outcome.as_ref().is_ok_and(|contents| contents.obstacle.is_none()) {
                return outcome;
            }
            let earlier = std::mem::replace(&mut entries, place.entries()?);
            if earlier == entries {
                return outcome;
            }
        }
        Self::sort(place, &entries, version)
    }

    /// The name and the origin of each visible file that has one.
    pub fn origins(&self) -> impl Iterator<Item = (&str, &Origin)> {
        self.visible.iter().filter_map(|file| Some((file.name.as_str(), file.origin.as_ref()?)))
    }

    /// Fails if readers would take something that is not Phantom's for part of a table here.
    pub fn refuse_obstacle(&self) -> Result<(), Error> {
        self.obstacle.clone().map_or(Ok(()), Err)
    }

    /// The names of the visible files.
    pub fn names(&self) -> Vec<String> {
        self.visible.iter().map(|file| file.name.clone()).collect()
    }

    fn sort(place: &Place, entries: &[Entry], version: Option<&str>) -> io::Result<Self> {
        let origin = |entry: &Entry| match is_table_name(&entry.name) {
            true => Origin::of(place, entry),
            false => Ok(None),
        };
        let mut contents = Self::default();
        let mut marker = None;
        let mut others = Vec::new();
        for (entry, origin) in entries.iter().zip(place.for_each(entries, origin)?) {
            let name = entry.name.clone();
            let has_version = exported_part(&name).is_some_and(|(named, _)| Some(named) == version);
            let is_buried = is_download(&name) && traces::is_tombstone(place, entry)?;
            let is_claim = origin.is_none() && is_table_name(&name) && traces::is_claim(place, entry)?;
            match entry.kind {
                Kind::File if origin.is_some() || has_version || is_buried || is_claim => {
                    contents.visible.push(OwnFile { name, origin })
                }
                Kind::File if is_staged(&name) => contents.staged.push(name),
                Kind::File if names::is_naming(&name) => contents.namings.push(name),
                Kind::File if is_draft(&name) => {
                    // A download locks its draft for as long as it runs.
                    contents.drafts.extend((!place.store().is_locked(&place.reach(&name))).then_some(name));
                }
                Kind::Folder if names::is_turn(&name) => {
                    contents.has_turns |= !traces::has_ended(place, &name)?
                }
                _ if name == SUCCESS_FILE => marker = Some(entry),
                _ if name.starts_with(names::MARK_PREFIX) => {}
                _ => others.push(entry),
            }
        }
        contents.obstacle = surroundings::find_other_table(place, &others)?;
        if let Some(marker) = marker {
            // A marker that stands alone was left when someone moved the result away.
            let marks_ours = !contents.visible.is_empty() || others.is_empty();
            let is_empty = marker.kind == Kind::File && marker.len == 0;
            contents.is_marker_buried = marks_ours && traces::is_tombstone(place, marker)?;
            contents.has_marker = (marks_ours && is_empty) || contents.is_marker_buried;
            if !contents.has_marker {
                let reason = "this marks files that Phantom did not write; choose another folder";
                contents.obstacle.get_or_insert(Error::at(place.show(SUCCESS_FILE), reason));
            }
        }
        Ok(contents)
    }
}
