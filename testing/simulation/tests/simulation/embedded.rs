//! The embedded store's machine is lost, put back or restored.

use phantom_simulation::embedded_store_storm;
use rayon::prelude::*;

#[test]
fn no_loss_of_the_coordinators_machine_forgets_a_job_an_id_or_a_revocation() {
    (0..120).into_par_iter().for_each(|seed| {
        embedded_store_storm(seed).unwrap_or_else(|error| panic!("seed {seed}: {error:#}"));
    });
}
