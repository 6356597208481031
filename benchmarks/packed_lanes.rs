//! Times a pull of 8 lanes whose rows are whole, against one whose rows hold only the lanes that filters keep.
//!
//!     rustc -O -C target-cpu=x86-64-v3 benchmarks/packed_lanes.rs -o /tmp/packed_lanes && /tmp/packed_lanes

use std::arch::x86_64::*;
use std::hint::black_box;
use std::time::Instant;

const VERTICES: usize = 5_000_000;
const DEGREE: usize = 20;
const ROWS: usize = 500_000;
const AHEAD: usize = 24;

fn main() {
    let mut state = 1u64;
    let mut random = move || {
        state = state.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        (state >> 11) as f64 / (1u64 << 53) as f64
    };
    let expansions: Vec<[u32; 8]> =
        (0..256u32).map(|mask| std::array::from_fn(|lane| (mask & ((1 << lane) - 1)).count_ones())).collect();
    let keeps: Vec<[u32; 8]> =
        (0..256u32).map(|mask| std::array::from_fn(|lane| (mask >> lane & 1) * u32::MAX)).collect();
    for local in [0.0, 0.6, 0.95] {
        let mut neighbour = |edge: usize| match random() < local {
            true => edge / DEGREE / 8192 * 8192 + (random() * 8192.0) as usize,
            false => (random().powi(3) * VERTICES as f64) as usize,
        };
        let edges: Vec<u32> = (0..ROWS * DEGREE + 2 * AHEAD).map(|edge| neighbour(edge) as u32).collect();
        for kept in [0.3, 0.56, 0.94] {
            // A head is the row's offset and then its mask. Real offsets would need more bits.
            let mut len = 0;
            let mut head = |_| {
                let mask: u64 = (0..8).map(|lane| u64::from(random() < kept) << lane).sum();
                len += u64::from(mask.count_ones());
                (len - u64::from(mask.count_ones())) << 8 | mask
            };
            let heads: Vec<[u8; 5]> = (0..VERTICES).map(&mut head).map(|it| it.to_le_bytes()[..5].try_into().unwrap()).collect();
            let packed = vec![1u32; len as usize + 8];
            let whole = vec![[1u32; 8]; VERTICES];
            let head = |edge: usize| {
                let [mask, offset @ ..] = heads[edges[edge] as usize];
                (usize::from(mask), u32::from_le_bytes(offset) as usize)
            };
            // SAFETY: every row lies within its array, and the processor has AVX2.
            let whole_time = time(|edge| unsafe {
                _mm_prefetch::<_MM_HINT_T0>(whole.as_ptr().add(edges[edge + 2 * AHEAD] as usize).cast());
                _mm256_loadu_si256(whole[edges[edge] as usize].as_ptr().cast())
            });
            // SAFETY: as above.
            let packed_time = time(|edge| unsafe {
                _mm_prefetch::<_MM_HINT_T0>(heads.as_ptr().add(edges[edge + 2 * AHEAD] as usize).cast());
                _mm_prefetch::<_MM_HINT_T0>(packed.as_ptr().add(head(edge + AHEAD).1).cast());
                let (mask, offset) = head(edge);
                let row = _mm256_loadu_si256(packed.as_ptr().add(offset).cast());
                let row = _mm256_permutevar8x32_epi32(row, _mm256_loadu_si256(expansions[mask].as_ptr().cast()));
                _mm256_and_si256(row, _mm256_loadu_si256(keeps[mask].as_ptr().cast()))
            });
            println!("local {local} kept {kept}: {whole_time:.1} ns an edge whole, {packed_time:.1} packed");
        }
    }
}

/// The least of three times for an edge, in nanoseconds.
fn time(row_of: impl Fn(usize) -> __m256i) -> f64 {
    let once = |_| {
        let began = Instant::now();
        for row in 0..ROWS {
            // SAFETY: the processor has AVX2.
            unsafe {
                let mut sums = [_mm256_setzero_pd(); 2];
                for edge in row * DEGREE..(row + 1) * DEGREE {
                    let lanes = row_of(edge);
                    let halves = [_mm256_castsi256_si128(lanes), _mm256_extracti128_si256::<1>(lanes)];
                    for (sum, half) in sums.iter_mut().zip(halves) {
                        let widened = _mm256_slli_epi64::<30>(_mm256_cvtepu32_epi64(half));
                        *sum = _mm256_add_pd(*sum, _mm256_castsi256_pd(_mm256_or_si256(widened, _mm256_set1_epi64x(1 << 60))));
                    }
                }
                black_box(sums);
            }
        }
        began.elapsed().as_secs_f64() * 1e9 / (ROWS * DEGREE) as f64
    };
    (0..3).map(once).fold(f64::INFINITY, f64::min)
}
