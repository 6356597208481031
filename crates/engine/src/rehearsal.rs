//! Finding out what a program needs, by running it on the empty graph.

use std::sync::{Arc, LazyLock};

use futures::FutureExt;
use phantom_format::pass::Copies;
use phantom_layout::{Assignment, Layout, Mirroring};
use phantom_runtime::Workers;

use crate::checkpoint::Checkpoints;
use crate::confinement::Subgraph;
use crate::engine::Engine;
use crate::footprint::{Attempt, Needs};
use crate::graph::{Allowance, JobSetup};
use crate::meter::Meter;
use crate::numbers::Format;
use crate::program::{Outcome, Program, starter};
use crate::tasks::{Ending, Scheduler, Session};
use crate::vertex::Context;

/// A rehearsal is cut short after this many turns. That is more than the narrow format lasts for in a loop that
/// takes three turns a superstep.
const REHEARSED_TURNS: u64 = 128;

/// Finds out what a program needs, by running it on the empty graph and watching which containers it makes.
///
/// It takes microseconds and no network. The program is then held to what it was seen to use.
pub fn rehearse(program: &Program, is_filtered: bool, has_sources: bool) -> Needs {
    let mut attempts = Vec::new();
    for format in Format::ALL {
        let job = Meter::default();
        let source = Meter::default();
        let session = Session::new(empty_engine());
        let setup = JobSetup {
            subgraph: Subgraph { vertices: session.context.vertices.clone(), is_whole: !is_filtered },
            session: session.clone(),
            format,
            sources: has_sources.then(Arc::default),
            source_set: None,
            allowance: Allowance::Measured { job: job.clone(), source: source.clone() },
            is_forked: false,
        };
        let scheduler = Scheduler::new(session, [starter(program.clone(), setup, Outcome::default())], 1);
        let ending = scheduler.run(REHEARSED_TURNS).now_or_never();
        if ending.expect("a program waits only for its graph") == Ok(Ending::TooCoarse)
            || Some(format) < job.reading().narrowest_format
        {
            continue;
        }
        let attempt = Attempt { format, job: job.reading(), source: source.reading() };
        let widest_format = attempt.job.widest_format.max(attempt.source.widest_format);
        attempts.push(attempt);
        if widest_format <= Some(format) {
            break;
        }
    }
    Needs { attempts }
}

fn empty_engine() -> Engine {
    static EMPTY: LazyLock<Arc<Layout>> = LazyLock::new(|| {
        let assignment = Assignment { ranks: Vec::new(), sizes: Vec::new(), nodes: 1 };
        let layout = Layout::build(&assignment, 0, Vec::new(), Mirroring::None, &Workers::inline());
        Arc::new(layout.expect("the empty graph is not too large"))
    });
    let context = Context::new(EMPTY.clone(), Workers::inline());
    Engine::new(context, None, Checkpoints::rehearsal(), Copies::Stored)
}
