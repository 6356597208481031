//! Checks the counts inside a page of delta-encoded strings.
//!
//! Such a page opens with one or two runs of lengths, each with a count of its own. The decoder unpacks a whole run
//! at once and trusts that count, so a few bytes could make it fill gigabytes.

use parquet::basic::Encoding;
use parquet::column::page::Page;
use phantom_runtime::varint;

/// Whether a page is of another encoding, or lists no more lengths than it has rows.
pub fn has_honest_counts(page: &Page, is_nullable: bool) -> bool {
    let runs = match page.encoding() {
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        Encoding::DELTA_BYTE_ARRAY => 2,
        _ => return true,
    };
    let Some(mut rest) = values_of(page, is_nullable) else { return false };
    // A page of NULLs may have no runs at all.
    (0..runs).all(|_| rest.is_empty() || skip_run(&mut rest, page.num_values().into()).is_some())
}

/// What follows the levels in a page of a flat column.
pub fn values_of(page: &Page, is_nullable: bool) -> Option<&[u8]> {
    let levels_bytes = match page {
        Page::DataPageV2 { def_levels_byte_len, rep_levels_byte_len, .. } => {
            *def_levels_byte_len as usize + *rep_levels_byte_len as usize
        }
        Page::DataPage { buf, def_level_encoding: Encoding::RLE, .. } if is_nullable => {
            4 + u32::from_le_bytes(*buf.first_chunk()?) as usize
        }
        Page::DataPage { num_values, .. } if is_nullable => num_values.div_ceil(8) as usize,
        _ => 0,
    };
    page.buffer().get(levels_bytes..)
}

/// Moves past a run of at most `most` numbers. After the first number come blocks of deltas. Each block has its
/// least delta, the width in bits of each of its miniblocks, and those of the miniblocks that are needed.
fn skip_run(rest: &mut &[u8], most: u64) -> Option<()> {
    let block_size = varint::read(rest)?;
    let miniblocks = varint::read(rest)?;
    let miniblock_size = block_size.checked_div(miniblocks).filter(|&size| size > 0)?;
    let mut left = varint::read(rest).filter(|&count| count <= most)?.saturating_sub(1);
    varint::read(rest)?;
    while left > 0 {
        varint::read(rest)?;
        let widths = rest.split_off(..miniblocks as usize)?;
        for &width in widths.iter().take(left.div_ceil(miniblock_size) as usize) {
            // Some writers do not pad the last miniblock.
            let bytes = miniblock_size.checked_mul(width.into())? / 8;
            *rest = rest.get(bytes as usize..).unwrap_or_default();
            left = left.saturating_sub(miniblock_size);
        }
    }
    Some(())
}
