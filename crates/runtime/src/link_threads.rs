//! The threads that read a node's links to other nodes.

use std::io;

use tokio::runtime::{Builder, Handle};

/// One thread decrypts what so many compute threads can send.
const COMPUTE_THREADS_EACH: usize = 4;

/// Starts the link threads of a node with so many compute `threads`, each with a runtime of its own. They last as long as
/// the process. A node of one thread gets none, since its main thread has time to spare.
pub fn start_link_threads(threads: usize) -> io::Result<Vec<Handle>> {
    let start = |number| {
        let runtime = Builder::new_current_thread().enable_all().build()?;
        let handle = runtime.handle().clone();
        let serve = move || runtime.block_on(std::future::pending::<()>());
        std::thread::Builder::new().name(format!("link-{number}")).spawn(serve)?;
        Ok(handle)
    };
    (0..(threads + COMPUTE_THREADS_EACH / 2) / COMPUTE_THREADS_EACH).map(start).collect()
}
