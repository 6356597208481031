//! Rounds in which the members of a pass exchange its inputs, before its program starts.

use phantom_bsp::{Error, FrameReader, Outbox, Round, Rounds, Tasks};
use phantom_protocol::Fault;

/// Runs a round in which each of some items sends messages.
pub async fn shuffle<T: Sync>(
    rounds: &mut Rounds<()>,
    items: &[T],
    send: impl Fn(&T, &Outbox) -> Result<(), Error> + Sync,
    receive: impl Fn(&mut FrameReader) -> Result<(), Error> + Sync,
) -> Result<(), Fault> {
    let round = Shuffle {
        tasks: Tasks::new(items.len()),
        send: |task: usize, outbox: &Outbox| send(&items[task], outbox),
        receive,
    };
    rounds.run(&round).await.map_err(fault_of)
}

pub fn fault_of(error: Error) -> Fault {
    match error {
        Error::Broken(broken) => broken.into(),
        other => Fault::Network(None, other.to_string()),
    }
}

struct Shuffle<S, R> {
    tasks: Tasks,
    send: S,
    receive: R,
}

impl<S, R> Round for Shuffle<S, R>
where
    S: Fn(usize, &Outbox) -> Result<(), Error> + Sync,
    R: Fn(&mut FrameReader) -> Result<(), Error> + Sync,
{
    type Total = ();

    fn produce(&self, outbox: &Outbox) -> Result<bool, Error> {
        self.tasks.next().map_or(Ok(false), |task| (self.send)(task, outbox).map(|()| true))
    }

    fn consume(&self, _: usize, message: &mut FrameReader) -> Result<(), Error> {
        (self.receive)(message)
    }
}
