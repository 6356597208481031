//! Which thread serves each link.
//!
//! Every connection is dialled or accepted by the node's main runtime. Once it has proved to be a link, it moves to the
//! next of the [link threads](crate::Network::with_link_threads), which reads, decrypts and checks all that it brings.
//! Where there are none, as in a simulation, everything stays in the task in which it began.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tokio::runtime::Handle;
use tokio::task::JoinSet;

use crate::sockets::Connection;

pub(super) struct Threads {
    main: Handle,
    others: Arc<[Handle]>,
    turn: AtomicUsize,
}

impl Threads {
    /// The current runtime is the main one.
    pub fn new(others: Arc<[Handle]>) -> Self {
        Self { main: Handle::current(), others, turn: AtomicUsize::new(0) }
    }

    /// The runtime for a task of this number.
    pub fn nth(&self, number: usize) -> &Handle {
        number.checked_rem(self.others.len()).map_or(&self.main, |index| &self.others[index])
    }

    /// The runtime for another link.
    pub fn next(&self) -> &Handle {
        self.nth(self.turn.fetch_add(1, Relaxed))
    }

    /// Runs a link where the [next](Self::next) one belongs.
    pub async fn serve(&self, link: impl Future<Output = ()> + Send + 'static) {
        self.run_on(self.next(), link).await;
    }

    /// Dials on the main runtime, which alone has a thread for looking up names.
    pub async fn dial(
        &self,
        call: impl Future<Output = io::Result<Connection>> + Send + 'static,
    ) -> io::Result<Connection> {
        self.run_on(&self.main, call).await.ok_or(io::ErrorKind::ConnectionAborted)?
    }

    /// Gives `None` if that runtime has ended. Dropping the future stops the work.
    async fn run_on<T: Send + 'static>(
        &self,
        runtime: &Handle,
        work: impl Future<Output = T> + Send + 'static,
    ) -> Option<T> {
        if self.others.is_empty() {
            return Some(work.await);
        }
        let mut task = JoinSet::new();
        task.spawn_on(work, runtime);
        task.join_next().await?.ok()
    }
}
