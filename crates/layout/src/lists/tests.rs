//! Every way of reading lists gives back the rows that were put in, and the position of each entry.

use phantom_format::groups::GROUP;

use super::*;
use crate::entry::Entry;

/// Rows of every kind: empty stretches, short ones, and hubs, with gaps of every width.
fn rows() -> Vec<Vec<Entry>> {
    let mut state = 7u64;
    let mut random = |limit: u64| {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1_442_695_040_888_963_407);
        (state >> 32) % limit
    };
    let row = |row: usize| {
        let len = match row {
            0..3 | 2000..5000 | 8990.. => 0,
            3 | 1500 => 70_000,
            4 => Sweep::CHUNK as u64,
            _ => random(40) >> random(5),
        };
        let limit = 1 << if len > 100 { 22 } else { 1 + row / 64 % 32 };
        let mut entries = Vec::from_iter((0..len).map(|_| Entry(random(limit) as u32)));
        entries.sort_unstable();
        entries.dedup();
        entries
    };
    (0..9000).map(row).collect()
}

/// Joins parts of many sizes, some of them smaller than a group.
fn lists_of(rows: &[Vec<Entry>]) -> Lists {
    let mut parts = Vec::new();
    let mut rest = rows;
    for size in [1, 0, 3, 500, 2, 64].into_iter().cycle() {
        let some = rest.split_off(..size.min(rest.len())).unwrap();
        parts.push(Part::new(&Vec::from_iter(some.iter().map(|row| row.len() as u32)), &some.concat()));
        if rest.is_empty() {
            break;
        }
    }
    Lists::join(parts, &Workers::new(3))
}

#[test]
fn a_row_is_read_one_by_one_or_in_bulk_or_both() {
    let rows = rows();
    let lists = lists_of(&rows);
    assert_eq!((lists.rows(), lists.len()), (rows.len(), rows.concat().len()));
    for (row, expected) in rows.iter().enumerate() {
        assert_eq!(&Vec::from_iter(lists.row(row)), expected);
        let mut entries = lists.row(row);
        let mut read = Vec::new();
        let mut buffer = vec![Entry::default(); 9 + row % 50];
        while !entries.is_empty() {
            let count = entries.unpack(&mut buffer);
            read.extend(&buffer[..count]);
            read.extend(entries.next());
        }
        assert_eq!(&read, expected);
    }
}

#[test]
fn scattered_rows_are_read_from_any_position() {
    let rows = rows();
    let lists = lists_of(&rows);
    let wanted = Vec::from_iter((0..1001).map(|i| i * 1500 % 8997).chain([8999]));
    for thirds in 0..=3 {
        let mut read = Vec::new();
        let part = |positions: Range<usize>| positions.start + positions.len() * thirds / 3..positions.end;
        lists.for_rows(&wanted, |&row| row, part, |i, entries| read.push((i, Vec::from_iter(entries))));
        let expected = wanted.iter().map(|&row| rows[row][rows[row].len() * thirds / 3..].to_vec());
        assert!(read.into_iter().eq(expected.enumerate()));
    }
}

#[test]
fn sweeps_of_all_pieces_give_each_entry_once_with_its_row() {
    let rows = rows();
    let lists = lists_of(&rows);
    let expected =
        rows.iter().zip(0..).flat_map(|(entries, row)| entries.iter().map(move |&entry| (row, entry)));
    let mut entries = [Entry::default(); Sweep::CHUNK + 8];
    let mut ends = [(0, 0); Sweep::CHUNK + 1];
    for weight in [100, 5001, 1 << 20] {
        let mut read = Vec::new();
        for piece in lists.pieces(0..lists.rows(), weight) {
            let mut sweep = lists.sweep(&piece);
            while let Some((positions, rows)) = sweep.next_chunk(&mut entries, &mut ends) {
                let mut start = 0;
                for &(row, end) in &ends[..rows] {
                    assert!(end as usize > start);
                    read.extend(entries[start..end as usize].iter().map(|&entry| (row, entry)));
                    start = end as usize;
                }
                assert_eq!(start, positions.len());
            }
        }
        assert!(read.into_iter().eq(expected.clone()), "pieces of {weight}");
    }
}

/// What a column beside the lists would hold if it named each edge: its row and its entry, by position.
fn column_of(rows: &[Vec<Entry>]) -> Vec<(usize, Entry)> {
    rows.iter()
        .enumerate()
        .flat_map(|(row, entries)| entries.iter().map(move |&entry| (row, entry)))
        .collect()
}

/// Reads a cursor to its end in each of its ways by turns, and looks up every entry in the column. Says how many it read.
fn look_up_all(mut cursor: Cursor, row: usize, column: &[(usize, Entry)]) -> usize {
    let mut buffer = vec![Entry::default(); GROUP + 1 + row % 50];
    let mut count = 0;
    for way in (0..3).cycle().skip(row % 3) {
        if cursor.is_empty() {
            break;
        }
        let first = cursor.positions().start;
        let read = match way {
            0 => Vec::from_iter(cursor.next()),
            1 => {
                let group = cursor.next_group();
                group[..cursor.positions().start - first].to_vec()
            }
            _ => {
                let len = cursor.unpack(&mut buffer);
                buffer[..len].to_vec()
            }
        };
        assert!(
            read.iter()
                .map(|&entry| (row, entry))
                .eq(column[first..cursor.positions().start].iter().copied())
        );
        count += read.len();
    }
    count
}

#[test]
fn a_cursor_gives_each_entrys_position_however_its_row_was_reached() {
    let rows = rows();
    let lists = lists_of(&rows);
    let column = column_of(&rows);
    let alone = (0..rows.len()).map(|row| look_up_all(lists.row(row), row, &column));
    assert_eq!(alone.sum::<usize>(), column.len());

    // Pieces start in the middle of the hubs' rows.
    let mut count = 0;
    for piece in lists.pieces(0..lists.rows(), 5001) {
        let wanted = Vec::from_iter(piece.rows.clone().rev());
        let clip = |positions| piece.clip(positions);
        lists.for_rows(
            &wanted,
            |&row| row,
            clip,
            |i, cursor| count += look_up_all(cursor, wanted[i], &column),
        );
    }
    assert_eq!(count, column.len());

    const FIRST: usize = 77;
    for len in [0, 1, 7, 8, 25, rows.len()] {
        let wanted = Vec::from_iter((0..len).map(|i| (3 + i * 1501) % rows.len()));
        let numbers = Vec::from_iter(wanted.iter().map(|row| (FIRST + row) as u32));
        let mut counts = Vec::new();
        lists.for_whole_rows(&numbers, FIRST, |i, cursor| {
            counts.push(look_up_all(cursor, wanted[i], &column))
        });
        assert!(counts.into_iter().eq(wanted.iter().map(|&row| rows[row].len())));
    }
}

#[test]
fn a_sweep_gives_the_position_of_each_rows_run() {
    let rows = rows();
    let lists = lists_of(&rows);
    let column = column_of(&rows);
    let mut entries = [Entry::default(); Sweep::CHUNK + GROUP];
    let mut ends = [(0, 0); Sweep::CHUNK + 1];
    for weight in [100, 5001, 1 << 20] {
        let mut count = 0;
        for piece in lists.pieces(0..lists.rows(), weight) {
            let mut sweep = lists.sweep(&piece);
            while let Some((positions, rows)) = sweep.next_chunk(&mut entries, &mut ends) {
                let beside = &column[positions];
                let mut start = 0;
                for &(row, end) in &ends[..rows] {
                    let run = start..end as usize;
                    let read = entries[run.clone()].iter().map(|&entry| (row as usize, entry));
                    assert!(read.eq(beside[run.clone()].iter().copied()), "pieces of {weight}");
                    count += run.len();
                    start = run.end;
                }
            }
        }
        assert_eq!(count, column.len());
    }
}

#[test]
fn lists_that_are_freed_in_several_steps_are_whole() {
    const ROW: usize = 1000;
    let entry = |row: usize, i: usize| Entry::new(row + i * 1_000_003, false);
    let part = |row: usize| Part::new(&[ROW as u32], &Vec::from_iter((0..ROW).map(|i| entry(row, i))));
    let lists = Lists::join((0..3000).map(part).collect(), &Workers::new(3));
    assert!(lists.size() > 6 << 20);
    assert!((0..3000).all(|row| lists.row(row).eq((0..ROW).map(|i| entry(row, i)))));
}
