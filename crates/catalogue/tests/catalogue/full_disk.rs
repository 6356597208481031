//! The embedded store on a disk that is full, or nearly, before its journal has a reserve in both copies.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use phantom_catalogue::{Catalogue, Change, Contents, Embedded, Leader};
use phantom_storage::disk::{DiskFault, File};
use phantom_storage::{Disk, MemoryDisk};
use tokio::runtime::Builder;
use tokio::time::timeout;

const RESERVE: u64 = 1 << 20;
const JOBS: usize = 20;

/// A disk of so many bytes. As on a real one, a write that does not fit takes all that there is.
#[derive(Clone)]
struct Small(MemoryDisk, u64);

struct SmallFile(Box<dyn File>, Small);

impl Disk for Small {
    fn create(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SmallFile(self.0.create(name)?, self.clone())))
    }

    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        Ok(Box::new(SmallFile(self.0.open(name)?, self.clone())))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.0.list()
    }

    fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to)
    }

    fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name)
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

impl File for SmallFile {
    fn size(&self) -> io::Result<u64> {
        self.0.size()
    }

    fn read_at(&self, offset: u64, buffer: &mut [u8]) -> io::Result<()> {
        self.0.read_at(offset, buffer)
    }

    fn write_at(&self, offset: u64, bytes: &[u8]) -> io::Result<()> {
        let Small(disk, capacity) = &self.1;
        let fitting = (self.size()? + capacity - disk.used()).saturating_sub(offset) as usize;
        if fitting > 0 {
            self.0.write_at(offset, &bytes[..fitting.min(bytes.len())])?;
        }
        if fitting < bytes.len() { Err(io::ErrorKind::StorageFull.into()) } else { Ok(()) }
    }

    fn sync(&self) -> io::Result<()> {
        self.0.sync()
    }
}

async fn lead(catalogue: &Catalogue) -> (Leader, Contents) {
    let campaign = catalogue.campaign("leader", Duration::ZERO);
    timeout(Duration::from_secs(60), campaign).await.expect("nobody can lead")
}

fn open(disk: impl Disk, reserve: u64) -> Catalogue {
    Catalogue::new(Embedded::with_reserve(Arc::new(disk), reserve).expect("nobody can lead"))
}

async fn disk_with_jobs(reserve: u64) -> MemoryDisk {
    let disk = MemoryDisk::default();
    let (leader, _) = lead(&open(disk.clone(), reserve)).await;
    leader.write((0..JOBS).map(|job| Change::Put(job.to_string(), "done".into())).collect()).await.unwrap();
    disk.after_power_loss(0)
}

/// Removes every job with so many bytes free, and checks that each copy has all the removals.
async fn remove_all(disk: MemoryDisk, free: u64) {
    let (leader, contents) = lead(&open(Small(disk.clone(), disk.used() + free), RESERVE)).await;
    assert_eq!(contents.len(), JOBS);
    for name in contents.into_keys() {
        leader.write(vec![Change::Delete(name)]).await.unwrap();
    }
    for lost in ["first.journal", "second.journal"] {
        let survivor = disk.after_power_loss(0);
        survivor.remove(lost).unwrap();
        assert_eq!(lead(&open(survivor, RESERVE)).await.1, Contents::new());
    }
}

#[tokio::test(start_paused = true)]
async fn a_journal_without_a_reserve_makes_do_with_what_little_is_free() {
    for free in [16 << 10, RESERVE / 2] {
        remove_all(disk_with_jobs(0).await, free).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_missing_copy_is_made_again_in_what_little_is_free() {
    for lost in ["first.journal", "second.journal"] {
        let disk = disk_with_jobs(RESERVE).await;
        disk.remove(lost).unwrap();
        remove_all(disk, 16 << 10).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_power_loss_at_any_step_in_that_room_keeps_every_acknowledged_removal() {
    let cases = [(0, None), (8000, Some("first.journal")), (8000, Some("second.journal"))];
    for (free, (reserve, lost)) in [10_000, 0].into_iter().flat_map(|free| cases.map(|case| (free, case))) {
        let is_earlier = (free, reserve) == (0, 0);
        let original = if is_earlier { disk_of_earlier_build().await } else { disk_with_jobs(reserve).await };
        lost.into_iter().for_each(|name| original.remove(name).unwrap());
        original.sync().unwrap();
        for steps in 0.. {
            let disk = original.after_power_loss(0);
            disk.set_fault(Some(DiskFault::StopAfter(steps)));
            let mut left = JOBS;
            let remove = async {
                let small = Small(disk.clone(), disk.used() + free);
                let store = Embedded::with_reserve(Arc::new(small), RESERVE).ok()?;
                let (leader, _) = Catalogue::new(store).campaign("leader", Duration::ZERO).await;
                for job in 0..2 {
                    leader.write(vec![Change::Delete(job.to_string())]).await.ok()?;
                    left -= 1;
                }
                Some(())
            };
            let is_finished = timeout(Duration::from_secs(1), remove).await == Ok(Some(()));
            for luck in 0..10 {
                let found = lead(&open(disk.after_power_loss(luck), 0)).await.1.len();
                assert!(found == left || found == left - 1, "after {steps} steps");
            }
            if is_finished {
                break;
            }
            assert!(steps < 1000, "the removals never finish");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn removals_go_on_after_a_write_has_failed_on_a_full_disk() {
    let disk = disk_with_jobs(RESERVE).await;
    let catalogue = open(disk.clone(), RESERVE);
    let (leader, _) = lead(&catalogue).await;
    disk.set_fault(Some(DiskFault::FailedSync));
    assert!(leader.write(vec![Change::Delete("0".into())]).await.is_err());
    disk.set_fault(Some(DiskFault::Full));
    let (leader, _) = lead(&catalogue).await;
    leader.write(vec![Change::Delete("0".into()), Change::Delete("1".into())]).await.unwrap();
    assert_eq!(lead(&open(disk.after_power_loss(0), RESERVE)).await.1.len(), JOBS - 2);
}

#[tokio::test(start_paused = true)]
async fn a_journal_without_a_reserve_takes_removals_with_no_byte_left() {
    remove_all(disk_with_jobs(0).await, 0).await;
}

/// A journal as 9fc7536 left it, with neither a reserve nor a seal.
async fn disk_of_earlier_build() -> MemoryDisk {
    let sealed = disk_with_jobs(0).await;
    let disk = MemoryDisk::default();
    for name in sealed.list().unwrap() {
        let file = sealed.open(&name).unwrap();
        let mut bytes = vec![0; file.size().unwrap() as usize - 32];
        file.read_at(0, &mut bytes).unwrap();
        let copy = disk.create(&name).unwrap();
        copy.write_at(0, &bytes).and_then(|()| copy.sync()).unwrap();
    }
    disk.sync().unwrap();
    disk
}

#[tokio::test(start_paused = true)]
async fn a_journal_without_a_seal_takes_removals_however_few_bytes_are_left() {
    for free in (0..1000).step_by(7) {
        remove_all(disk_of_earlier_build().await, free).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_journal_with_no_room_for_its_lost_copy_takes_removals_and_makes_the_copy_once_there_is() {
    let copies = ["first.journal", "second.journal"];
    for (lost, kept) in [(copies[0], copies[1]), (copies[1], copies[0])] {
        let disk = disk_with_jobs(RESERVE).await;
        disk.remove(lost).unwrap();
        disk.create("other data").unwrap().write_at(0, &vec![0; 3 * RESERVE as usize]).unwrap();
        let (leader, _) = lead(&open(Small(disk.clone(), disk.used()), RESERVE)).await;
        leader.write(vec![Change::Delete("0".into())]).await.unwrap();
        assert!(leader.room().is_exhausted);
        assert_eq!(lead(&open(disk.after_power_loss(0), RESERVE)).await.1.len(), JOBS - 1);

        disk.remove("other data").unwrap();
        leader.write(vec![Change::Delete("1".into())]).await.unwrap();
        assert!(!leader.room().is_exhausted);
        let survivor = disk.after_power_loss(0);
        survivor.remove(kept).unwrap();
        assert_eq!(lead(&open(survivor, RESERVE)).await.1.len(), JOBS - 2);
    }
}

/// Opens the journal on a disk with no byte left, removes a job, and stops after so many steps. Says whether it got to the end.
fn remove_one(disk: &MemoryDisk, job: usize, steps: u64) -> bool {
    disk.set_fault(Some(DiskFault::StopAfter(steps)));
    let remove = async {
        let store = Embedded::with_reserve(Arc::new(Small(disk.clone(), disk.used())), RESERVE).ok()?;
        let (leader, _) = Catalogue::new(store).campaign("leader", Duration::ZERO).await;
        leader.write(vec![Change::Delete(job.to_string())]).await.ok()
    };
    // A leader that is still trying its write must end here, as a killed one does, so it has a runtime of its own.
    let process = || {
        let runtime = Builder::new_current_thread().enable_time().start_paused(true).build().unwrap();
        runtime.block_on(async { timeout(Duration::from_secs(1), remove).await })
    };
    std::thread::scope(|scope| scope.spawn(process).join().unwrap()) == Ok(Some(()))
}

#[tokio::test(start_paused = true)]
async fn a_kill_while_one_copy_is_compacted_and_a_power_loss_at_the_next_start_leave_a_whole_copy() {
    const STEPS_TO_OPEN: u64 = 16;
    // Only a write of several sectors can be torn.
    let text =
        |job: usize| Vec::from_iter((0..200).map(|n| phantom_runtime::checksum(&[job as u8, n]) as u8));
    let original = MemoryDisk::default();
    let (leader, _) = lead(&open(original.clone(), 0)).await;
    leader
        .write((0..JOBS).map(|job| Change::Put(job.to_string(), text(job).into())).collect())
        .await
        .unwrap();
    for first_steps in 0.. {
        let mut is_finished = false;
        for second_steps in 0..STEPS_TO_OPEN {
            let disk = original.after_power_loss(0);
            is_finished = remove_one(&disk, 0, first_steps);
            remove_one(&disk, 1, second_steps);
            for luck in 0..10 {
                let store = Embedded::on_disk(Arc::new(disk.after_power_loss(luck)));
                let store = store.unwrap_or_else(|error| panic!("{first_steps}, {second_steps}: {error}"));
                assert!(lead(&Catalogue::new(store)).await.1.len() >= JOBS - 2);
            }
        }
        if is_finished {
            break;
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_journal_that_has_lost_a_copy_takes_removals_however_few_bytes_are_left() {
    let original = disk_with_jobs(RESERVE).await;
    // A restart leaves a journal that no compaction makes shorter.
    drop(open(original.clone(), RESERVE / 8));
    original.remove("first.journal").unwrap();
    original.sync().unwrap();
    for free in (0..1000).step_by(7) {
        let disk = original.after_power_loss(0);
        let (leader, _) = lead(&open(Small(disk.clone(), disk.used() + free), RESERVE)).await;
        for job in 0..JOBS {
            leader.write(vec![Change::Delete(job.to_string())]).await.unwrap();
        }
        assert_eq!(lead(&open(disk.after_power_loss(0), 0)).await.1, Contents::new());
    }
}

#[tokio::test(start_paused = true)]
async fn no_run_of_kills_and_power_losses_on_a_full_disk_undoes_a_removal_or_loses_a_job() {
    let text = |job: u8| Vec::from_iter((0..200).map(|n| phantom_runtime::checksum(&[job, n]) as u8));
    let original = MemoryDisk::default();
    let (leader, _) = lead(&open(original.clone(), 0)).await;
    let jobs = (0..JOBS as u8).map(|job| Change::Put(job.to_string(), text(job).into()));
    leader.write(jobs.collect()).await.unwrap();
    for seed in 0..200 {
        let mut disk = original.after_power_loss(0);
        let mut removed = Vec::new();
        for job in 0..6 {
            let [steps, luck, ..] =
                phantom_runtime::checksum(format!("{seed} {job}").as_bytes()).to_le_bytes().map(u64::from);
            if remove_one(&disk, job, steps % 48) {
                removed.push(job);
            }
            let survivor = disk.after_power_loss(luck);
            if luck % 3 == 0 {
                disk = survivor.after_power_loss(0);
            }
            let store = Embedded::on_disk(Arc::new(survivor));
            let store = store.unwrap_or_else(|error| panic!("seed {seed}, job {job}: {error}"));
            let (_, contents) = lead(&Catalogue::new(store)).await;
            let is_listed = |job: usize| contents.contains_key(&job.to_string());
            assert!((job + 1..JOBS).all(is_listed) && !removed.iter().copied().any(is_listed), "seed {seed}");
        }
    }
}
