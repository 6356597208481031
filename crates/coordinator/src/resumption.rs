//! Asks for an earlier leader's loads in the place of clients that are gone.

use std::time::Duration;

use futures::future::join_all;
use phantom_api::{ErrorKind, Result, Source};
use tracing::warn;

use crate::Coordinator;
use crate::leader::Leadership;
use crate::source::Request;

const POLL: Duration = Duration::from_secs(5);

impl Coordinator {
    /// Runs until it is dropped.
    pub(crate) async fn resume_loads(&self, leadership: &Leadership, roots: &[String]) -> ! {
        loop {
            tokio::time::sleep(POLL).await;
            let requests = leadership.act(|cluster| cluster.abandoned_loads());
            let resumptions = requests.into_iter().map(|mut request| async move {
                if let Err(error) = self.resume(&mut request, roots).await {
                    warn!(snapshot = request.load.name, %error, "an interrupted load could not go on");
                    leadership.act(|cluster| cluster.note_refused_load(&request, &error));
                }
            });
            join_all(resumptions).await;
        }
    }

    /// The `roots` are this coordinator's, and may not be those within which the load was accepted.
    async fn resume(&self, request: &mut Request, roots: &[String]) -> Result<()> {
        if let Source::Files(files) = &mut request.load.source {
            files.load_roots = roots.to_vec();
            files.roots = request.load.user.is_some().then(|| roots.to_vec());
            if files.roots.is_some() && !self.admits(files.paths(), roots).await? {
                return Err(
                    ErrorKind::Forbidden.because("its files are missing, or no longer lie in a load root")
                );
            }
        }
        self.follow_load(request, Duration::ZERO).await.map(drop)
    }
}
