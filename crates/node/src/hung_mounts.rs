//! Tells the leader which mounts and buckets do not answer this node. Only the leader can see whether they answer other machines.

use std::time::Duration;

use phantom_protocol::{Event, SilentMount};
use phantom_runtime::mounts::SILENCE;
use tokio::time::Instant;

/// A load that holds rows may yield after so long. The next work then waits up to 20 s for its memory, and is promised a minute.
const LONG_SILENCE: Duration = Duration::from_secs(20);
/// A mount that leaves one call unanswered for so long is taken to hang.
pub const HANG: Duration = Duration::from_secs(60);

/// Reports whenever a mount begins or ceases to hold an attempt up. That one hangs is said again and again, since it may have
/// come back for the other machines. An `obstacle` is a mount that the attempt needs, and that has been silent for some time.
pub async fn report_hung_mounts(
    obstacle: impl Fn(Duration) -> Option<String>,
    is_at_start: impl Fn() -> bool,
    report: impl Fn(Event),
) -> ! {
    let mut reported = None;
    let mut reported_at = Instant::now();
    loop {
        tokio::time::sleep(SILENCE / 10).await;
        let silent = |time| {
            Some(SilentMount {
                name: obstacle(time)?,
                is_long_silent: obstacle(LONG_SILENCE).is_some(),
                hangs: time == HANG,
                is_at_start: is_at_start(),
            })
        };
        // One that hung before the attempt began is first called silent, so the leader knows by then who else waits for it.
        let mount = silent(HANG).filter(|_| reported.is_some()).or_else(|| silent(SILENCE));
        let is_due = mount.as_ref().is_some_and(|mount| mount.hangs) && reported_at.elapsed() >= HANG;
        if mount != reported || is_due {
            report(Event::HeldUp(mount.clone()));
            reported = mount;
            reported_at = Instant::now();
        }
    }
}

#[cfg(test)]
mod tests {
    use parking_lot::Mutex;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_mount_that_hung_before_the_attempt_is_first_said_to_be_silent_and_then_to_hang_every_minute() {
        let began = Instant::now();
        let reports = Mutex::new(Vec::new());
        let report = |event| {
            let Event::HeldUp(Some(mount)) = event else { panic!() };
            reports.lock().push((began.elapsed().as_secs(), mount.hangs));
        };
        let _ = tokio::time::timeout(3 * HANG, report_hung_mounts(|_| Some("/mnt".into()), || false, report))
            .await;
        assert_eq!(reports.into_inner(), [(1, false), (2, true), (62, true), (122, true)]);
    }

    #[tokio::test(start_paused = true)]
    async fn a_long_silence_is_reported_well_before_the_mount_is_taken_to_hang() {
        let began = Instant::now();
        let reports = Mutex::new(Vec::new());
        let report = |event| {
            let Event::HeldUp(Some(mount)) = event else { panic!() };
            reports.lock().push((began.elapsed().as_secs(), mount.is_long_silent, mount.hangs));
        };
        let obstacle = |time| (began.elapsed() >= time).then(|| "/mnt".into());
        let _ = tokio::time::timeout(HANG + SILENCE, report_hung_mounts(obstacle, || false, report)).await;
        assert_eq!(reports.into_inner(), [(10, false, false), (20, true, false), (60, true, true)]);
    }
}
