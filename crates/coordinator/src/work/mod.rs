//! Work that has been accepted and has not ended: loads, and passes of jobs.
//!
//! These outlive any one attempt. Whether one is running is not recorded here: it is running exactly when
//! [`Runs`](crate::runs::Runs) has an attempt at it. So a failure only takes attempts away, and the scheduler then
//! finds the work waiting.

mod cut_off;
mod dependants;
mod division;
mod exports;
mod followers;
mod loads;
mod numbered;
mod offered;
mod parsed;
mod passes;
mod splits;

pub use self::dependants::Dependants;
pub use self::division::Hand;
pub use self::exports::{Export, Exports};
pub use self::followers::Follower;
pub use self::loads::{Load, Loads, Preview, StoredSnapshot};
pub use self::numbered::NumberedAttempt;
pub use self::offered::{NOT_PLACED, Offered};
pub use self::parsed::Parsed;
pub use self::passes::{Checkpoint, Pass, Passes};
