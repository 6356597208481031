//! Finds the rows that clash when several vertex tables are joined by id.
//!
//! A row *claims* its table, and each column that other tables have too and in which it has a value. Claims are bits, which travel
//! with the row's id, and no two rows of one vertex may have the same.

use phantom_format::columns::Column;

use crate::loader::Loader;

pub const REPEATED: &str = "is repeated; ids must be unique";

const WORD: usize = u32::BITS as usize;

/// How many words a row's claims take. It is none unless tables are joined.
pub fn words(loader: &Loader) -> usize {
    let join = loader.source.join();
    (join.tables + join.shared.len()).div_ceil(WORD)
}

/// By word, the claims of so many `rows` of a split, which have these `shared` columns.
pub fn of_rows(loader: &Loader, split: usize, rows: usize, shared: &[Column]) -> Vec<Vec<u32>> {
    let mut claims = vec![vec![0; rows]; words(loader)];
    let tables = loader.source.join().tables;
    let table = loader.source.table_of(split);
    for row in (0..rows).take_while(|_| tables > 0) {
        let with_values = shared.iter().zip(tables..).filter(|(column, _)| column.as_array().is_valid(row));
        for bit in with_values.map(|(_, bit)| bit).chain([table]) {
            claims[bit / WORD][row] |= 1 << (bit % WORD);
        }
    }
    claims
}

/// A bit for each of the joined tables that is among a vertex's `claims`.
pub fn tables(loader: &Loader, claims: &[u32]) -> u64 {
    let first_words = claims.iter().take(2).rev().fold(0, |bits, &word| bits << WORD | u64::from(word));
    first_words & u64::MAX >> (2 * WORD - loader.source.join().tables)
}

/// What is wrong with a vertex two of whose rows have these `bits` of one `word`.
pub fn describe(loader: &Loader, word: usize, bits: u32) -> String {
    let join = loader.source.join();
    match (word * WORD + bits.trailing_zeros() as usize).checked_sub(join.tables) {
        None => REPEATED.to_owned(),
        Some(shared) => {
            format!(
                "has a value of `{}` in another table too",
                loader.source.fields()[join.shared[shared]].name
            )
        }
    }
}
