//! Makes sure, before anything is read, that all nodes have the same bytes in each file of the input.
//!
//! Usually every node can prove that it has the very files that were planned, and this takes one look at each. A file of
//! which some node cannot prove that is *in doubt*. It is hashed whole by every node that reads any of it, and by one
//! *witness*, which is the same node for all files. So the snapshot is of the witness's copies, or the load fails.
//!
//! Another machine could not prove those to be its own either. So then all files that may be copies are hashed, for their [`Contents`].

use std::collections::{BTreeMap, BTreeSet};

use parking_lot::Mutex;
use phantom_bsp::{Error, Gathered, Outbox, Result, Sums};
use phantom_tables as tables;
use phantom_tables::{Contents, Digest, Original};

use crate::loader::{Loader, Rounds};
use crate::reader::classify;
use crate::records::origins::Tally;

/// How many files one node puts in doubt at a time. All nodes hear of them.
const FILES_AT_ONCE: usize = 128;

/// Fails if two nodes' copies of a file differ. If any was in doubt, it returns the contents of the vertex table, and then
/// those of each origin.
pub async fn compare(loader: &Loader, rounds: &mut Rounds) -> Result<Vec<Contents>> {
    let Some(own) = loader.source.originals(&loader.splits) else { return Ok(Vec::new()) };
    let unproven = Mutex::new(BTreeSet::new());
    let listed = Vec::from_iter(own.iter().map(|file| (file, ())));
    let look = |file: &Original, ()| {
        if !file.is_here(&loader.notes)? {
            unproven.lock().insert(file.clone());
        }
        Ok(())
    };
    for_each(loader, rounds, &listed, look).await?;

    let mut unproven = unproven.into_inner();
    let mut chosen_witness = None;
    loop {
        let some = unproven.iter().take(FILES_AT_ONCE).cloned().collect();
        let Gathered(doubted) = rounds.reduce(Gathered(some)).await?;
        let doubted = BTreeSet::<Original>::from_iter(doubted);
        let Some(first) = doubted.first() else { break };
        let witness = match chosen_witness {
            Some(witness) => witness,
            None => *chosen_witness.insert(choose_witness(loader, rounds, first).await?),
        };
        let is_hashed_here = |file: &Original| loader.rank == witness || own.contains(file);
        let hashed = Vec::from_iter(doubted.iter().enumerate().filter(|(_, file)| is_hashed_here(file)));
        let digests = digests(loader, rounds, &hashed).await?;

        let Gathered(mut all) = rounds.reduce(Gathered(digests)).await?;
        all.sort_unstable();
        all.dedup();
        if let Some(pair) = all.windows(2).find(|pair| pair[0].0 == pair[1].0) {
            let file = doubted.iter().nth(pair[0].0).ok_or_else(Error::malformed)?;
            return Err(Error::Input(format!(
                "{file}: the machines' copies of it differ; if each has its own, they must be the same, and in place \
                 before the load"
            )));
        }
        unproven.retain(|file| !doubted.contains(file));
    }
    if chosen_witness.is_none() {
        return Ok(Vec::new());
    }
    digests(loader, rounds, &Vec::from_iter(own.iter().filter(|file| file.may_be_a_copy()).enumerate()))
        .await?;
    add_up_contents(loader, rounds).await
}

/// Each file is counted by the nodes that have its first split, which have hashed it. One node counts it twice, or two count it once.
async fn add_up_contents(loader: &Loader, rounds: &mut Rounds) -> Result<Vec<Contents>> {
    let first_splits = &loader.origins.first_splits;
    let mut twice = vec![Contents::default(); 1 + first_splits.len()];
    for &split in &loader.splits {
        for file in loader.source.originals_begun_by(split).into_iter().filter(Original::may_be_a_copy) {
            let own = Contents::of(&file, loader.notes.digest_of(file.path()).unwrap_or_default());
            let sum = &mut twice[first_splits.partition_point(|&first| first <= split)];
            *sum = *sum + if loader.shared_splits.binary_search(&split).is_ok() { own } else { own + own };
        }
    }
    let Sums(words) = rounds.reduce(Sums(twice.iter().flat_map(|contents| contents.0).collect())).await?;
    Ok(words.as_chunks().0.iter().map(|twice: &[u64; 4]| Contents(twice.map(|word| word / 2))).collect())
}

/// Gives the `tallies` of the origins that were read what [`compare`] has `found`, and returns the contents of the whole input if all are known.
pub fn note_contents(loader: &Loader, found: &[Contents], tallies: &mut [Tally]) -> Option<Contents> {
    let (&of_vertices, of_origins) = found.split_first()?;
    let inherited = BTreeSet::from_iter(loader.origins.inherited().map(|&(origin, _)| origin));
    for (origin, (tally, &contents)) in (0..).zip(tallies.iter_mut().zip(of_origins)) {
        if !inherited.contains(&origin) {
            tally.contents = Some(contents);
        }
    }
    tallies.iter().try_fold(of_vertices, |sum, tally| Some(sum + tally.contents?))
}

/// The first rank that has the planned `file` itself, or failing that a copy of it.
async fn choose_witness(loader: &Loader, rounds: &mut Rounds, file: &Original) -> Result<usize> {
    let look = async { loader.input.call(file.path(), || file.is_here(&loader.notes)) };
    let found = match loader.may_read {
        true => loader.input.in_turns(vec![file.path().into()], look).await.ok(),
        false => None,
    };
    let offer = found.map(|is_here| (!is_here, loader.rank));
    let Gathered(offers) = rounds.reduce(Gathered(Vec::from_iter(offer))).await?;
    offers.into_iter().min().map(|(_, rank)| rank).ok_or_else(Error::malformed)
}

/// The digests of this node's copies of some numbered `files`. A later attempt does not hash them again.
async fn digests(
    loader: &Loader,
    rounds: &mut Rounds,
    files: &[(usize, &Original)],
) -> Result<Vec<(usize, Digest)>> {
    let notes = &loader.notes;
    let new = files.iter().filter(|(_, file)| notes.digest_of(file.path()).is_none());
    let blocks =
        Vec::from_iter(new.flat_map(|&(_, file)| (0..file.blocks()).map(move |block| (file, block))));
    let joined = Mutex::new(BTreeMap::<&Original, Digest>::new());
    for_each(loader, rounds, &blocks, |file, block| {
        let digest = file.digest(block, notes)?;
        *joined.lock().entry(file).or_default() ^= digest;
        Ok(())
    })
    .await?;
    joined.into_inner().into_iter().for_each(|(file, digest)| notes.keep_digest(file.path(), digest));
    Ok(files
        .iter()
        .map(|&(number, file)| (number, notes.digest_of(file.path()).unwrap_or_default()))
        .collect())
}

/// Works on files on all threads, in a round so that it can be stopped.
async fn for_each<'a, T: Copy + Sync>(
    loader: &Loader,
    rounds: &mut Rounds,
    items: &[(&'a Original, T)],
    work: impl Fn(&'a Original, T) -> Result<(), tables::Error> + Sync,
) -> Result<()> {
    let task = |item: usize, _: &Outbox| {
        let (file, part) = items[item];
        let outcome = loader.input.call(file.path(), || work(file, part));
        outcome.map_err(|error| classify(error, &loader.address))
    };
    let mut paths = Vec::from_iter(items.iter().map(|(file, _)| file.path().to_owned()));
    paths.dedup();
    loader.input.in_turns(paths, rounds.exchange(items.len(), (), task, |_, _| Err(Error::malformed()))).await
}
