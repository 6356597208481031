//! A leader does not call down the nodes that it keeps waiting itself.

use phantom_api::ErrorKind;
use phantom_simulation::nodes_return_before_the_store;
use rayon::prelude::*;

#[test]
fn no_result_is_called_lost_while_its_holders_wait_for_the_leaders_store() {
    (0..24).into_par_iter().for_each(|seed| {
        let (job, manifest) =
            nodes_return_before_the_store(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
        assert_eq!(job.error, None, "seed {seed}");
        assert!(job.stored_on.len() >= 2, "seed {seed}: {:?}", job.stored_on);
        // A client tries again after that.
        assert!(manifest.err().is_none_or(|error| error.kind == ErrorKind::Unavailable), "seed {seed}");
    });
}
