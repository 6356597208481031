//! What is made of an expression is in proportion to its text.

use phantom_filter::Quantity;
use phantom_format::jobs::{Measure, Purpose};

#[test]
fn nested_betweens_are_not_copied_for_each_limit() {
    let levels =
        ["(_ BETWEEN src AND dst) * 1", "(src BETWEEN _ AND dst) * 1", "(src BETWEEN dst AND _) * 1"];
    for level in levels {
        // Each level reads each end once. Copies would read them thousands of times, which is past the limit.
        let text = (0..12).fold("amount".to_owned(), |inner, _| level.replace('_', &inner));
        let parsed = Quantity::parse(&Measure::of_a_row(&format!("{text} > 0"), Purpose::Condition));
        assert_eq!(parsed.err(), None, "{level}");
    }
}
