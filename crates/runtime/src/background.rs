//! The one thread for writes that nothing depends on, and that may block for as long as a disk hangs: the log, and write-back.

use std::sync::LazyLock;
use std::sync::atomic::{AtomicUsize, Ordering::SeqCst};
use std::sync::mpsc::{Receiver, Sender, channel};

type Call = (Box<dyn FnOnce() + Send>, Sender<()>);

static UNFINISHED: AtomicUsize = AtomicUsize::new(0);

/// Makes a `call` after the earlier ones. The channel closes when it has returned. Each caller bounds how many of its own wait.
pub fn run(call: impl FnOnce() + Send + 'static) -> Receiver<()> {
    static CALLS: LazyLock<Sender<Call>> = LazyLock::new(|| {
        let (sender, calls) = channel::<Call>();
        let serve = move || {
            for (call, _ended) in calls {
                call();
                UNFINISHED.fetch_sub(1, SeqCst);
            }
        };
        std::thread::Builder::new().name("background".into()).spawn(serve).expect("threads can be started");
        sender
    });
    let (ended, ending) = channel();
    UNFINISHED.fetch_add(1, SeqCst);
    CALLS.send((Box::new(call), ended)).expect("the thread never ends");
    ending
}

/// Whether a call would begin at once.
pub fn is_idle() -> bool {
    UNFINISHED.load(SeqCst) == 0
}
