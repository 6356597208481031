//! Whether what a keeper gives back is a later state of a catalogue that has gone back.

use phantom_catalogue::Change;
use phantom_protocol::{RunId, Term};

use super::History;
use crate::tables::Root;
use crate::tables::records::{PastStamps, Record, RootRecord};

/// A later state of a catalogue that has gone back.
pub struct Sequel {
    /// The last term in which it is known to have been led.
    pub term: Term,
    /// Its latest stamp.
    pub latest: RunId,
    pub descent: Descent,
}

/// What a [`Sequel`] has of the stamps of the catalogue.
#[derive(PartialEq)]
pub enum Descent {
    /// Its root has them all.
    Direct,
    /// It has them on record, as those of a term long past or of writes that a restore has replaced.
    Recorded,
    /// It lacks the last ones of leaders that were lost. Another went on without those, in a later term or in the same one
    /// lived again, and no node has shown one. Or the catalogue is blank, and a node has shown a later state than this.
    Partial,
}

impl History {
    /// Where these changes would take a catalogue that has gone back, unless that is no later state of it. The node that
    /// offers them has `followed` a leader of this term.
    pub fn sequel(&self, root: &Root, changes: &[Change], followed: Term) -> Option<Sequel> {
        let RootRecord { history, .. } =
            written::<RootRecord>(changes).find(|it| it.cluster == root.cluster())?;
        let past = Vec::from_iter(written::<PastStamps>(changes));
        let follows =
            |stamp: RunId| history.has_drawn(stamp) || past.iter().any(|past| past.0.contains(&stamp));
        let latest = Some(*history.stamps.back()?.end()).filter(|&latest| !root.stamps().knows(latest))?;
        let term = latest.term().max(followed);
        if self.is_adopted() && latest < self.loss()?.furthest {
            return Some(Sequel { term, latest, descent: Descent::Partial });
        }
        let Some(own) = self.loss()?.last_committed.as_ref().filter(|own| !history.has_drawn(*own.end()))
        else {
            return Some(Sequel { term, latest, descent: Descent::Direct });
        };
        if follows(*own.end()) {
            return Some(Sequel { term, latest, descent: Descent::Recorded });
        }
        let was_passed_over = own.end().term() <= term && own.end().term() < root.term();
        let is_unwitnessed = self.latest_shown.is_none_or(follows);
        (was_passed_over && is_unwitnessed).then_some(Sequel { term, latest, descent: Descent::Partial })
    }
}

/// The records of a table that these changes write.
pub(super) fn written<R: Record>(changes: &[Change]) -> impl Iterator<Item = R> {
    let is_of_table = |name: &str| name.split_once('/').is_some_and(|(table, _)| table == R::TABLE);
    changes.iter().filter_map(move |change| match change {
        Change::Put(name, value) if is_of_table(name) => serde_json::from_slice(value).ok(),
        _ => None,
    })
}
