//! Other users of a machine cannot read what Phantom keeps on it.

use std::path::Path;

use anyhow::Result;
use phantom_harness::Command;

use crate::fixture::Fixture;
use crate::samples::Sample;

#[test]
fn data_is_private_to_its_owner_even_in_folders_that_an_earlier_build_left_open() -> Result<()> {
    let fixture = Fixture::start("--nodes 2 --threads 1")?;
    let sample = Sample::grid(3);
    fixture.load("g", &sample, "")?;
    let open_to_others = |folder: &Path| {
        anyhow::Ok(Command::new("find", "").arg(folder).words("-perm /077").succeed()?.stdout)
    };
    assert_eq!(open_to_others(fixture.cluster.dir())?, "");

    fixture.cluster.down()?;
    Command::new("chmod", "-R go+rX").arg(fixture.cluster.dir()).succeed()?;
    fixture.cluster.up()?;
    assert_eq!(open_to_others(fixture.cluster.dir())?, "");

    let out = fixture.path("out");
    fixture.submit("g", &[serde_json::json!({"algorithm": "cc"})])?.path("--out", &out).succeed()?;
    fixture.command("catalogue backup").arg(out.join("backup")).succeed()?;
    assert_eq!(open_to_others(&out)?, "");

    // A folder that also holds other things keeps its mode, and only what is Phantom's becomes private.
    fixture.cluster.down()?;
    let notes = fixture.write("cluster/notes.txt", "")?;
    Command::new("chmod", "-R go+rX").arg(fixture.cluster.dir()).succeed()?;
    fixture.cluster.up()?;
    let expected = format!("{}\n{}\n", fixture.cluster.dir().display(), notes.display());
    assert_eq!(open_to_others(fixture.cluster.dir())?, expected);
    Ok(())
}
