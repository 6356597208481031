//! Asks for an earlier leader's loads in the place of clients that are gone.

use std::time::Duration;

use futures::future::join_all;
use tracing::warn;

use crate::Coordinator;
use crate::leader::Leadership;

const POLL: Duration = Duration::from_secs(5);

impl Coordinator {
    /// Runs until it is dropped.
    pub(crate) async fn resume_loads(&self, leadership: &Leadership) -> ! {
        loop {
            tokio::time::sleep(POLL).await;
            let requests = leadership.act(|cluster| cluster.abandoned_loads());
            let resumptions = requests.iter().map(|request| async move {
                if let Err(error) = self.follow_load(request, Duration::ZERO).await {
                    warn!(snapshot = request.load.name, %error, "an interrupted load could not go on");
                    leadership.act(|cluster| cluster.note_refused_load(request, &error));
                }
            });
            join_all(resumptions).await;
        }
    }
}
