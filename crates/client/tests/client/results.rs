//! Stored parts become the rows that their user expects, or nothing.

use std::collections::BTreeMap;
use std::path::Path;

use bytes::Bytes;
use parking_lot::Mutex;
use phantom_api::{Blob, ErrorKind, Manifest, ManifestPart, NAMES_A_BLOB, Result, WithSeries};
use phantom_client::results::{Fetch, Resuming, download, top};
use phantom_format::columns::{Column, Kind, Value};
use phantom_format::graph::{Order, Part, Values, build_shards, encode_keys};
use phantom_tables::{Chunk, Input};

const VERTICES: i64 = 200;

#[derive(Default)]
struct Blobs {
    stored: BTreeMap<String, Bytes>,
    fetched: Mutex<Vec<String>>,
}

impl Blobs {
    fn put(&mut self, name: String, bytes: Vec<u8>) -> Blob {
        self.stored.insert(name.clone(), bytes.into());
        Blob { name, holders: Vec::new() }
    }
}

impl Fetch for Blobs {
    async fn fetch(&self, blob: &Blob) -> Result<Bytes> {
        self.fetched.lock().push(blob.name.clone());
        self.stored.get(&blob.name).cloned().ok_or(ErrorKind::Unavailable.because("no holder"))
    }
}

fn name(key: i64) -> String {
    format!("v{key:03}")
}

/// A result on four shards. Vertices below 190 have a property, `double`, in a chunk of their own.
fn result(
    column: Option<&str>,
    text_ids: bool,
    has_row: fn(i64) -> bool,
    values: fn(&[i64]) -> Values,
) -> (Manifest, Blobs) {
    let mut blobs = Blobs::default();
    let mut parts = Vec::new();
    for (shard, (keys, _)) in build_shards(&Vec::from_iter(0..VERTICES), &[], 4).into_iter().enumerate() {
        let present: Vec<_> = keys.iter().copied().filter(|&key| has_row(key)).collect();
        let part = Part {
            rows: keys.iter().map(|&key| has_row(key)).collect(),
            columns: vec![values(&present).into()],
        };
        let described = keys.iter().filter(|&&key| key < 190);
        let order = Order::new(&vec![1; described.clone().count()], (0..keys.len() as u32).collect());
        let mut double = vec![blobs.put(format!("order-{shard}"), order.encode())];
        double.extend(
            described.map(|key| blobs.put(format!("chunk-{key}"), Column::ints(vec![key * 2]).encode())),
        );
        let ids = Column::texts(keys.iter().map(|&key| name(key))).encode();
        parts.push(ManifestPart {
            output: blobs.put(format!("part-{shard}"), part.encode()),
            keys: blobs.put(format!("keys-{shard}"), encode_keys(&keys)),
            ids: text_ids.then(|| vec![blobs.put(format!("ids-{shard}"), ids)]),
            with: vec![double],
            names: None,
            with_series: None,
        });
    }
    let rows = (0..VERTICES).filter(|&key| has_row(key)).count() as u64;
    (
        Manifest {
            pieces: Vec::new(),
            columns: column.into_iter().map(Into::into).collect(),
            has_chosen_columns: false,
            first_value: None,
            decimals: Default::default(),
            rows,
            parts,
        },
        blobs,
    )
}

fn with() -> [String; 1] {
    ["double".into()]
}

fn to(folder: &Path) -> phantom_client::results::Destination<'_> {
    phantom_client::results::Destination { folder, label: "a test", replace: false }
}

fn counts(keys: &[i64]) -> Values {
    Values::Counts(keys.iter().map(|&key| key as u32 % 50).collect())
}

/// The rows of a saved result, as text and sorted.
fn read(folder: &Path) -> Vec<String> {
    let path = folder.display().to_string();
    let id = Some("id".to_owned());
    let edges = folder.with_extension("csv");
    std::fs::write(&edges, "src,dst\n").unwrap();
    let input =
        Input { edges: vec![edges.display().to_string()], vertices: vec![path], id, ..Input::default() };
    let mut rows = Vec::new();
    for chunk in input.plan().unwrap().vertices.iter().flat_map(|split| split.read()) {
        let Chunk::Vertices { ids, mut columns } = chunk.unwrap() else { unreachable!() };
        columns.insert(0, ids.into());
        let cell = |column: &Column, row| match column.get(row) {
            Value::Null => "-".into(),
            Value::Int(int) => int.to_string(),
            Value::Float(float) => float.to_string(),
            Value::String(bytes) => String::from_utf8_lossy(bytes).into_owned(),
        };
        rows.extend(
            (0..columns[0].len()).map(|row| Vec::from_iter(columns.iter().map(|c| cell(c, row))).join(" ")),
        );
    }
    rows.sort();
    rows
}

#[tokio::test]
async fn a_download_joins_values_with_ids_and_properties() {
    let (manifest, blobs) = result(Some("distance"), false, |key| key % 66 == 0, counts);
    let folder = tempfile::tempdir().unwrap();
    download(&manifest, &with(), &blobs, to(&folder.path().join("out"))).await.unwrap();
    assert_eq!(read(&folder.path().join("out")), ["0 0 0", "132 32 264", "198 48 -", "66 16 132"]);
}

#[tokio::test]
async fn a_component_is_named_by_its_string_id() {
    let components = |keys: &[i64]| Values::Keys(keys.iter().map(|key| key / 100 + 7).collect());
    let (manifest, blobs) = result(Some("component"), true, |key| key % 99 == 0, components);
    let folder = tempfile::tempdir().unwrap();
    download(&manifest, &with(), &blobs, to(&folder.path().join("out"))).await.unwrap();
    assert_eq!(read(&folder.path().join("out")), ["v000 v007 0", "v099 v007 198", "v198 v008 -"]);
}

#[tokio::test(start_paused = true)]
async fn naming_vertices_fetches_no_ids_but_of_the_shards_that_have_a_row() {
    // The last is in the second blob of names.
    const LAST: i64 = NAMES_A_BLOB as i64 + 5;
    let components = |keys: &[i64]| Values::Keys(vec![LAST; keys.len()]);
    let (mut manifest, mut blobs) = result(Some("component"), true, |key| key == 99, components);
    for (number, keys) in Vec::from_iter(0..=LAST).chunks(NAMES_A_BLOB).enumerate() {
        let columns = [Column::ints(keys.into()), Column::texts(keys.iter().map(|&key| name(key)))];
        blobs.put(format!("names-{number}"), columns.map(|column| column.encode()).concat());
    }
    let series = Blob { name: "names-".into(), holders: Vec::new() };
    manifest.parts.iter_mut().for_each(|part| part.names = Some(series.clone()));
    // Its signatures are of another period, so every blob is found through a renewal.
    let fetch = Resuming::new(Expiring(&blobs), || async { Ok(Expiring(&blobs).sign(&manifest)) });
    let folder = tempfile::tempdir().unwrap();
    download(&manifest, &with(), &fetch, to(&folder.path().join("out"))).await.unwrap();
    assert_eq!(read(&folder.path().join("out")), [format!("v099 v{LAST} 198")]);
    assert_eq!(blobs.fetched.lock().iter().filter(|name| name.starts_with("ids")).count(), 1);
    let table = top(&manifest, &with(), &fetch, 1, None).await.unwrap();
    assert_eq!(table.columns[..2], [99, LAST].map(|key| Column::texts([name(key)])));
}

#[tokio::test]
async fn chunks_that_are_too_many_to_list_are_fetched_from_a_series() {
    let (mut manifest, mut blobs) = result(Some("distance"), false, |key| key % 66 == 0, counts);
    for (shard, part) in manifest.parts.iter_mut().enumerate() {
        let listed = part.with.remove(0);
        let chunks = Blob { name: format!("chunks-{shard}-"), holders: Vec::new() };
        for (number, chunk) in listed[1..].iter().enumerate() {
            blobs.put(chunks.numbered(2 * number).name, Column::ints(vec![-1]).encode());
            blobs.put(chunks.numbered(2 * number + 1).name, blobs.stored[&chunk.name].to_vec());
        }
        part.with_series = Some(WithSeries { order: listed[0].clone(), chunks, columns: 2 });
    }
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path().join("out");
    download(&manifest, &["minus", "double"].map(From::from), &blobs, to(&out)).await.unwrap();
    assert_eq!(read(&out), ["0 0 -1 0", "132 32 -1 264", "198 48 - -", "66 16 -1 132"]);
}

#[tokio::test]
async fn a_missing_or_damaged_part_leaves_nothing_behind() {
    for damage in [None, Some(Bytes::from_static(b"noise"))] {
        let (manifest, mut blobs) = result(Some("core"), false, |_| true, counts);
        blobs.stored.remove("part-3");
        blobs.stored.extend(damage.map(|bytes| ("part-3".into(), bytes)));
        let folder = tempfile::tempdir().unwrap();
        download(&manifest, &with(), &blobs, to(&folder.path().join("out"))).await.unwrap_err();
        assert_eq!(folder.path().read_dir().unwrap().count(), 0);
    }
}

#[tokio::test]
async fn an_empty_result_still_has_typed_columns() {
    let (manifest, blobs) = result(Some("rank"), true, |_| false, |_| Values::Reals(Vec::new()));
    let table = top(&manifest, &with(), &blobs, 5, None).await.unwrap();
    assert_eq!(table.columns, [Kind::Text, Kind::Float, Kind::Int].map(Column::new));
    let folder = tempfile::tempdir().unwrap();
    download(&manifest, &with(), &blobs, to(&folder.path().join("out"))).await.unwrap();
    assert!(read(&folder.path().join("out")).is_empty());
}

#[tokio::test]
async fn the_top_is_the_highest_values_and_fetches_only_their_properties() {
    let ranks = |keys: &[i64]| Values::Reals(keys.iter().map(|&key| (key % 97) as f32 / 4.0).collect());
    let (manifest, blobs) = result(Some("rank"), true, |_| true, ranks);
    let table = top(&manifest, &with(), &blobs, 3, None).await.unwrap();
    let doubles = Column::from_values(Kind::Int, [Value::Int(192), Value::Null, Value::Int(190)]);
    assert_eq!(
        table.columns,
        [Column::texts([96, 193, 95].map(name)), Column::floats(vec![24.0, 24.0, 23.75]), doubles]
    );
    assert!(blobs.fetched.lock().iter().filter(|name| name.starts_with("chunk")).count() <= 3);
}

#[tokio::test]
async fn the_top_of_a_search_is_its_nearest_vertices() {
    let (manifest, blobs) = result(Some("distance"), false, |key| key < 120, counts);
    let table = top(&manifest, &with(), &blobs, 4, None).await.unwrap();
    assert_eq!(table.columns[..2], [Column::ints(vec![0, 50, 100, 1]), Column::ints(vec![0, 0, 0, 1])]);
}

#[tokio::test]
async fn the_top_keeps_the_sign_of_a_real() {
    let reals = |keys: &[i64]| Values::Reals(keys.iter().map(|&key| 0.5 - key as f32).collect());
    let (manifest, blobs) = result(Some("balance"), false, |_| true, reals);
    let table = top(&manifest, &with(), &blobs, 3, None).await.unwrap();
    assert_eq!(table.columns[1], Column::floats(vec![0.5, -0.5, -1.5]));
}

#[tokio::test]
async fn a_property_with_the_name_of_another_column_is_refused() {
    let (manifest, blobs) = result(Some("double"), false, |_| true, counts);
    let error = top(&manifest, &with(), &blobs, 3, None).await.unwrap_err();
    assert!(error.to_string().contains("two columns called `double`"), "{error}");
}

/// Nodes at which each signature is good for only a few fetches.
struct Expiring<'a>(&'a Blobs);

impl Expiring<'_> {
    fn period(&self) -> usize {
        self.0.fetched.lock().len() / 40
    }

    fn sign(&self, manifest: &Manifest) -> Manifest {
        let mut signed = manifest.clone();
        signed.blobs_mut().for_each(|blob| blob.name += &format!("~{}", self.period()));
        signed
    }
}

impl Fetch for Expiring<'_> {
    async fn fetch(&self, blob: &Blob) -> Result<Bytes> {
        if !blob.name.ends_with(&format!("~{}", self.period())) {
            return Err(ErrorKind::Unavailable.because("the name has expired"));
        }
        self.0.fetch(&Blob { name: blob.unsigned_name().into(), holders: Vec::new() }).await
    }
}

#[tokio::test(start_paused = true)]
async fn a_download_outlasts_its_signatures_and_reads_nothing_twice() {
    let (manifest, blobs) = result(Some("core"), false, |_| true, counts);
    let folder = tempfile::tempdir().unwrap();
    let out = folder.path().join("out");
    let first = Expiring(&blobs).sign(&manifest);
    let fetch = Resuming::new(Expiring(&blobs), || async { Ok(Expiring(&blobs).sign(&manifest)) });
    download(&first, &with(), &fetch, to(&out)).await.unwrap();
    assert_eq!(read(&out).len(), VERTICES as usize);
    assert_eq!(blobs.fetched.lock().len(), blobs.stored.len());
    assert!(Expiring(&blobs).period() > 3);
}

#[tokio::test(start_paused = true)]
async fn a_download_ends_if_its_holders_stay_away_or_its_job_is_run_again() {
    let (manifest, mut blobs) = result(Some("core"), false, |_| true, counts);
    blobs.stored.remove("part-3");
    let mut rerun = manifest.clone();
    rerun.parts[3].output = rerun.parts[2].output.clone();
    for (renewed, kind) in [(&manifest, ErrorKind::Unavailable), (&rerun, ErrorKind::Conflict)] {
        let folder = tempfile::tempdir().unwrap();
        let first = Expiring(&blobs).sign(&manifest);
        let fetch = Resuming::new(Expiring(&blobs), || async { Ok(Expiring(&blobs).sign(renewed)) });
        let error = download(&first, &with(), &fetch, to(&folder.path().join("out"))).await.unwrap_err();
        assert_eq!((error.kind, folder.path().read_dir().unwrap().count()), (kind, 0));
    }
}
