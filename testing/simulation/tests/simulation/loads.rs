//! What the loss of a node costs a load.

use phantom_simulation::bytes_of_a_load;

#[test]
fn a_load_that_loses_a_node_while_it_packs_sends_neither_its_ghosts_nor_its_edges_again() {
    let usual = bytes_of_a_load(3, u64::MAX).unwrap();
    for share in [78, 82] {
        let times = bytes_of_a_load(3, usual / 100 * share).unwrap() as f64 / usual as f64;
        assert!(times < 1.19, "a loss at {share}% makes the bytes {times} times as many");
    }
}
