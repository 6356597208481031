//! Reading only some rows of a piece.

use phantom_layout::{Cursor, ListPiece, Lists};

use crate::bits::Bits;

/// Which rows of a piece to read.
#[derive(Clone, Copy)]
pub(crate) enum Rows<'a> {
    Every,
    /// Those in a set, whose given bit stands for row 0.
    In(&'a Bits, usize),
}

impl Rows<'_> {
    /// Calls `visit` with each row and its entries in the piece.
    #[inline]
    pub fn read(self, lists: &Lists, piece: &ListPiece, mut visit: impl FnMut(usize, Cursor)) {
        let mut read = |rows: &[u32]| {
            let clip = |positions| piece.clip(positions);
            lists.for_rows(rows, |&row| row as usize, clip, |i, entries| visit(rows[i] as usize, entries));
        };
        let mut waiting = [0; 1024];
        let mut len = 0;
        self.for_each(piece, |row| {
            waiting[len] = row as u32;
            len = (len + 1) % waiting.len();
            if len == 0 {
                read(&waiting);
            }
        });
        read(&waiting[..len]);
    }

    #[inline]
    fn for_each(self, piece: &ListPiece, mut visit: impl FnMut(usize)) {
        match self {
            Self::Every => piece.rows.clone().for_each(visit),
            Self::In(set, first) => {
                set.for_each(first + piece.rows.start..first + piece.rows.end, |bit| visit(bit - first))
            }
        }
    }
}
