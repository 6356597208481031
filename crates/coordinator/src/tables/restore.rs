//! What may replace what, among backups and stored catalogues, and what outlasts a restore.

use phantom_catalogue::{Contents, restored_in_term};
use phantom_protocol::Term;

use super::records::{GrantRecord, NodeRecord, PastStamps, Record, RootRecord, TokenRecord, VotersRecord};
use super::root::keys;

/// Gives a `backup` what must outlast the `stored` catalogue that it is about to replace.
pub fn prepare_restore(backup: &mut Contents, stored: &Contents) {
    let Some(mut root) = root_of(backup) else { return };
    if let Some(earlier) = restored_in_term(backup) {
        root.note_missing_gap(Term(earlier));
        put(backup, &root);
    }
    let Some(replaced) = root_of(stored).filter(|replaced| replaced.cluster == root.cluster) else { return };
    let past = PastStamps::rows(stored).filter_map(|(_, past)| past.ok());
    replaced.history.stamps.iter().cloned().map(PastStamps).chain(past).for_each(|past| put(backup, &past));
    if replaced.history.latest() >= root.history.latest() {
        // Nodes may have joined, been drained or lost their votes since the backup.
        let nodes = NodeRecord::rows(stored).filter(|(_, node)| node.is_ok()).map(|(name, _)| name);
        let names = VotersRecord::rows(stored).map(|(name, _)| name).chain(nodes);
        backup.extend(names.map(|name| (name.clone(), stored[name].clone())));
        root.history.roll = replaced.history.roll;
        root.history.drain = root.history.drain.max(replaced.history.drain);
        root.history.forgotten_drain = root.history.forgotten_drain.max(replaced.history.forgotten_drain);
    }
    // The clock may have been ahead at an earlier restore, and is then no bound on the ids that were given out.
    root.jobs = root.jobs.max(replaced.jobs);
    root.batches = root.batches.max(replaced.batches);
    root.first_use = root.first_use.or(replaced.first_use);
    choose_tokens(backup, &mut root, stored, replaced);
    put(backup, &root);
}

/// Leaves a `backup` with the tokens and grants of whichever catalogue has the later revocation, or with none if each has one
/// that the other lacks.
fn choose_tokens(backup: &mut Contents, root: &mut RootRecord, stored: &Contents, replaced: RootRecord) {
    let is_token = |name: &str| {
        name.split_once('/')
            .is_some_and(|(table, _)| [TokenRecord::TABLE, GrantRecord::TABLE].contains(&table))
    };
    let own = &mut root.history;
    let mut other = replaced.history;
    if (other.revocation, other.latest()) >= (own.revocation, own.latest()) {
        let lacks_one = own.revocation.is_some_and(|revocation| other.lacks_revocation(revocation));
        backup.retain(|name, _| !is_token(name));
        let tokens = stored.iter().filter(|(name, _)| is_token(name) && !lacks_one);
        backup.extend(tokens.map(|(name, value)| (name.clone(), value.clone())));
        own.revocation = other.revocation;
        own.unheard_revocations = std::mem::take(&mut other.unheard_revocations);
    } else if other.revocation.is_some_and(|revocation| own.lacks_revocation(revocation)) {
        backup.retain(|name, _| !is_token(name));
    }
}

/// Whether restoring `backup` would destroy another cluster's catalogue.
pub fn is_of_another_cluster(backup: &Contents, stored: &Contents) -> bool {
    let cluster = |contents| keys::<RootRecord>(contents).next();
    is_used(stored) && cluster(stored).is_some_and(|own| Some(own) != cluster(backup))
}

/// Whether an `earlier` backup has writes that a `later` one lacks, and that the operator has not given up.
pub fn has_forgotten(later: &Contents, earlier: &Contents) -> bool {
    let latest = root_of(earlier).and_then(|root| root.history.latest());
    let lacks = |stamp| root_of(later).is_none_or(|root| root.history.misses(stamp));
    is_of_another_cluster(later, earlier) || latest.is_some_and(lacks)
}

/// A name for the file in which this state of a catalogue is saved, which no state with other confirmed writes has. There is none if
/// it has confirmed nothing.
pub fn name_of_state(contents: &Contents) -> Option<String> {
    let root = root_of(contents).filter(|_| is_used(contents))?;
    let stamp = root.history.latest().map_or(0, |stamp| stamp.0);
    Some(format!("{:016x}-{stamp:020}.backup", root.cluster.0))
}

/// The folder in which each node last ran.
pub fn folders_of_nodes(contents: &Contents) -> impl Iterator<Item = String> {
    NodeRecord::rows(contents).filter_map(|(_, node)| Some(node.ok()?.process.dir))
}

/// A coordinator that starts on an empty disk makes a catalogue that is not.
fn is_used(contents: &Contents) -> bool {
    NodeRecord::rows(contents).next().is_some()
        && root_of(contents).is_none_or(|root| root.first_use.is_some())
}

fn put(contents: &mut Contents, record: &impl Record) {
    contents.insert(record.name(), serde_json::to_vec(record).expect("a record is JSON").into());
}

fn root_of(contents: &Contents) -> Option<RootRecord> {
    RootRecord::rows(contents).next()?.1.ok()
}
