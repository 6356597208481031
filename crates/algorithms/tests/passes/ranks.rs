//! PageRank's message slots round coarsely. These are the graphs on which that does the most harm.

use phantom_algorithms::Cadence;
use serde_json::json;

use crate::rig::Rig;
use crate::{SHAPES, USUAL, pass, skewed};

#[tokio::test]
async fn ranks_are_right_where_no_error_spreads_or_dies_away() {
    // Paths of 32 vertices, some of which lose rank to a side, so that no two have the same numbers.
    let paths = (0..40_000).filter(|v| v % 32 != 31).map(|v| (v, v + 1));
    let leaks = (0..40_000).filter(|v| v * v % 1009 < 40).map(|v| (v, v * 7919 % 40_000));
    let edges = Vec::from_iter(paths.chain(leaks));
    for shape in [SHAPES[2], SHAPES[3], SHAPES[4]] {
        let rig = Rig::new(&edges, shape);
        for jobs in [&[(0.999, 20)][..], &[(0.999, 30)], &[(0.85, 30), (0.85, 3), (0.3, 20)]] {
            let rank = |&(damping, iterations): &(f64, u64)| json!({"algorithm": "pagerank", "damping": damping, "iterations": iterations});
            rig.check(&pass(jobs.iter().map(rank)), Cadence::Adaptive, None).await;
        }
    }
}

#[tokio::test]
async fn ranks_are_right_where_the_errors_of_many_tiny_shares_meet_again() {
    // Along each path, rank is split 2,000 ways and gathered, over and over. The source keeps nearly all to itself.
    const WIDTH: i64 = 2000;
    let mut edges = vec![(-1, -2), (-2, -2)];
    edges.extend((3..60_000).flat_map(|v| [(-1, -v), (-v, -2)]));
    for waist in (0..40).map(|i| i * (WIDTH + 1)) {
        edges.extend((waist / (WIDTH + 1) % 8 == 0).then_some((-1, waist)));
        edges.extend((waist + 1..=waist + WIDTH).flat_map(|v| [(waist, v), (v, waist + WIDTH + 1)]));
    }
    for shape in [SHAPES[2], SHAPES[5]] {
        let job = json!({"algorithm": "pagerank", "damping": 0.99, "sources": [-1], "iterations": 15});
        Rig::new(&edges, shape).check(&pass([job]), Cadence::Adaptive, None).await;
    }
}

#[tokio::test]
async fn a_rank_takes_few_bits_on_the_wire() {
    // Short edges mix slowly, so values keep on changing.
    let near = (0..60_000).flat_map(|v| [1, 2 + v % 5, 9 + v % 11].map(|step| (v, (v + step) % 60_000)));
    let rig = Rig::new(&Vec::from_iter(near.chain(skewed(60_000, 60_000))), USUAL);
    // The longer walk has numbers of 64 bits.
    for (iterations, bits) in [(20, 19), (31, 26)] {
        let job = json!({"algorithm": "pagerank", "sources": [0], "iterations": iterations});
        let (report, _) = rig.check(&pass([job]), Cadence::Adaptive, None).await;
        assert!(
            8 * report.bytes_sent < bits * report.work,
            "{} bytes for {}",
            report.bytes_sent,
            report.work
        );
    }
}
