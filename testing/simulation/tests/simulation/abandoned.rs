//! A load needs its client only to begin.

use phantom_api::JobState;
use phantom_simulation::{FIRST_AGED_SEED, load_loses_its_leader_and_its_client};

#[test]
fn a_batch_is_done_though_its_load_loses_its_leader_and_its_client() {
    for seed in (0..3).chain(FIRST_AGED_SEED..FIRST_AGED_SEED + 3) {
        assert_eq!(load_loses_its_leader_and_its_client(seed).unwrap(), JobState::Done, "seed {seed}");
    }
}
