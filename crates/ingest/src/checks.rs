//! Counts what the plan's [`Checks`](phantom_tables::Checks) ask about, on all nodes together, so that all come to one verdict.

use phantom_bsp::{Error, Result, Sums};
use phantom_tables::Check;

use crate::loader::{Loader, Rounds};
use crate::origins::Findings;

/// Fails if a table's filter has kept no edge, or if a vertex table shares no id.
///
/// This node has so many `ends` of edges. For each of its vertices, `vertices` says whether it is one, and has a bit for each
/// vertex table in which it has a row.
pub async fn make<Vertices: Iterator<Item = (bool, u64)>>(
    loader: &Loader,
    rounds: &mut Rounds,
    findings: &Findings,
    ends: u64,
    vertices: impl Fn() -> Vertices,
) -> Result<()> {
    let checks = loader.source.checks();
    if checks.keeps_an_edge.is_empty() && checks.shares_an_id.is_empty() {
        return Ok(());
    }
    let refuse = |error: phantom_tables::Error| Err(Error::Input(error.to_string()));
    let tables = checks.shares_an_id.last().map_or(0, |check| check.table + 1);
    let add = |(with_rows, matched), (is_end, tables)| {
        (with_rows | tables, if is_end { matched | tables } else { matched })
    };
    let (with_rows, matched) = vertices().fold((0, 0), add);
    let [has_edges, with_rows, mut matched] =
        unite(rounds, tables.max(1), [u64::from(ends > 0), with_rows, matched]).await?;

    let tallies = match checks.keeps_an_edge.iter().any(Check::is_of_spec) {
        true => findings.add_up(loader, rounds).await?,
        false => Vec::new(),
    };
    for check in &checks.keeps_an_edge {
        let mut own = tallies.iter().zip(&loader.origins.tables).filter(|&(_, &table)| table == check.table);
        if has_edges == 0 || (!tallies.is_empty() && own.all(|(tally, _)| tally.rows == 0)) {
            return refuse(check.keeps_no_edge());
        }
    }

    // A short list of accounts may have no edge tonight. It is spelled right if it shares an id with a table that has one.
    while let Some(check) =
        checks.shares_an_id.iter().find(|it| has_edges > 0 && (with_rows & !matched) >> it.table & 1 == 1)
    {
        let beside = vertices().map(|(_, tables)| tables).filter(|tables| tables & matched != 0);
        let beside = beside.fold(matched, |all, tables| all | tables);
        let [more] = unite(rounds, tables, [beside]).await?;
        if more == matched {
            return refuse(check.shares_no_id());
        }
        matched = more;
    }
    Ok(())
}

/// The unions of all nodes' `sets`, each of which has so many `bits`.
async fn unite<const N: usize>(rounds: &mut Rounds, bits: usize, sets: [u64; N]) -> Result<[u64; N]> {
    let own = sets.iter().flat_map(|set| (0..bits).map(move |bit| set >> bit & 1)).collect();
    let Sums(counts) = rounds.reduce(Sums(own)).await?;
    let set = |counts: &[u64]| counts.iter().rev().fold(0, |set, &count| set << 1 | u64::from(count > 0));
    Vec::from_iter(counts.chunks(bits).map(set)).try_into().map_err(|_| Error::malformed())
}
