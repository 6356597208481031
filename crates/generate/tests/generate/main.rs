//! Generated graphs have the promised shape, and they and their nights never change.

use std::collections::{BTreeMap, BTreeSet};

use phantom_filter::Filter;
use phantom_format::columns::{Column, Field};
use phantom_format::jobs::{Id, Job, format_batch};
use phantom_generate::{Model, Night, Spec};
use phantom_tables::{Chunk, Chunks, Ids, Input};

#[derive(Default, PartialEq)]
struct Whole {
    edges: Vec<(i64, i64)>,
    ids: Vec<i64>,
    fields: Vec<Field>,
    columns: Vec<Column>,
}

impl Whole {
    fn of(spec: &Spec) -> Self {
        let plan = spec.plan().unwrap();
        Self::read(plan.fields, plan.edges.iter().chain(&plan.vertices).map(|split| split.read()))
    }

    fn read(fields: Vec<Field>, splits: impl Iterator<Item = Chunks>) -> Self {
        let columns = fields.iter().map(|field| Column::new(field.kind)).collect();
        let mut whole = Self { fields, columns, ..Self::default() };
        for chunk in splits.flatten() {
            match chunk.unwrap() {
                Chunk::Edges { src: Ids::Int(src), dst: Ids::Int(dst), .. } => {
                    whole.edges.extend(src.into_iter().zip(dst))
                }
                Chunk::Vertices { ids: Ids::Int(ids), columns } => {
                    whole.ids.extend(ids);
                    whole.columns.iter_mut().zip(&columns).for_each(|(all, more)| {
                        *all = Column::concat(all.kind(), &[all.clone(), Column::clone(more)])
                    });
                }
                _ => panic!("ids are integers"),
            }
        }
        whole
    }

    fn passing(&self, filter: &str) -> BTreeSet<i64> {
        let filter = Filter::parse(filter).unwrap().bind(&self.fields).unwrap();
        let column =
            |name: &str| &self.columns[self.fields.iter().position(|field| field.name == name).unwrap()];
        filter.select(self.ids.len(), column).unwrap().iter().map(|row| self.ids[row]).collect()
    }

    fn checksum(&self) -> u32 {
        let ids = self.edges.iter().flat_map(|&(src, dst)| [src, dst]).chain(self.ids.iter().copied());
        let values: Vec<Vec<_>> = self.columns.iter().map(|column| column.iter().collect()).collect();
        let bytes: Vec<u8> =
            ids.flat_map(i64::to_le_bytes).chain(format!("{values:?}").into_bytes()).collect();
        phantom_runtime::checksum(&bytes)
    }
}

fn tally<T: Ord>(items: impl IntoIterator<Item = T>) -> BTreeMap<T, usize> {
    let mut counts = BTreeMap::new();
    items.into_iter().for_each(|item| *counts.entry(item).or_default() += 1);
    counts
}

fn standard_graph() -> Spec {
    Spec { pad_bytes: 256, ..Spec::new(Model::Payments, 100_000_000) }
}

/// Every benchmark figure was taken on these. If this fails, undo the change instead of the numbers.
#[test]
fn the_graphs_and_nights_are_frozen() {
    let graphs =
        Model::ALL.map(|model| Whole::of(&Spec { pad_bytes: 20, ..Spec::new(model, 400_000) }).checksum());
    let nights = |spec: Spec| {
        [Night::Standard, Night::Distinct]
            .map(|night| phantom_runtime::checksum(format_batch(&spec.night(night).unwrap()).as_bytes()))
    };
    assert_eq!(
        graphs,
        [3954679, 634443875, 132785179, 876465929, 3529969335, 3497354082, 2094513829, 3995446842]
    );
    assert_eq!(nights(standard_graph()), [3993139903, 3067547693]);
    assert_eq!(nights(Spec::new(Model::Rough, 100_000_000)), [3646531547, 1026712118]);
}

#[test]
fn ids_are_distinct_and_cover_every_endpoint() {
    for (model, edges) in
        Model::ALL.into_iter().flat_map(|model| [(model, 1), (model, 9_999), (model, 400_001)])
    {
        let graph = Whole::of(&Spec { seed: edges, ..Spec::new(model, edges) });
        let ids: BTreeSet<_> = graph.ids.iter().collect();
        assert_eq!((ids.len(), graph.edges.len() as u64), (graph.ids.len(), edges));
        assert!(graph.edges.iter().all(|(src, dst)| ids.contains(src) && ids.contains(dst)));
    }
}

#[test]
fn the_busiest_vertex_has_the_share_that_its_model_predicts() {
    let rmat_scale_16 = 0.76f64.powi(16);
    // A hundredth of national purchases, and the first merchant's part in those of one of 48 towns.
    let payments = 0.3 * 0.01 + 0.35 / 48.0 / 68f64.sqrt();
    for (model, share) in [(Model::Rmat, rmat_scale_16), (Model::ChungLu, 0.001), (Model::Payments, payments)]
    {
        let graph = Whole::of(&Spec::new(model, 1 << 20));
        let busiest = tally(graph.edges.iter().map(|edge| edge.1)).into_values().max().unwrap();
        let ratio = busiest as f64 / graph.edges.len() as f64 / share;
        assert!((0.8..1.25).contains(&ratio), "{model}: {ratio}");
    }
}

/// How many hops a search along edges in both directions takes to reach all that it can.
fn depth(edges: &[(i64, i64)]) -> usize {
    let mut neighbours: BTreeMap<i64, Vec<i64>> = BTreeMap::new();
    for &(src, dst) in edges {
        neighbours.entry(src).or_default().push(dst);
        neighbours.entry(dst).or_default().push(src);
    }
    reach(&neighbours, edges[0].0).1
}

#[test]
fn chains_are_deep_and_the_spatial_graphs_have_hubs_and_few_repeats() {
    assert!(depth(&Whole::of(&Spec::new(Model::Chains, 200_000)).edges) > 150);
    for model in [Model::Geometric, Model::Hyperbolic] {
        let graph = Whole::of(&Spec::new(model, 400_000));
        let distinct: BTreeSet<_> = graph.edges.iter().filter(|(src, dst)| src != dst).collect();
        let busiest = tally(distinct.iter().map(|edge| edge.1)).into_values().max().unwrap();
        assert!(distinct.len() > 340_000, "{model}: {} distinct edges", distinct.len());
        assert!(busiest > 50 * 20, "{model}: the busiest vertex has {busiest} edges");
    }
}

/// How many vertices a search along the edges reaches from `source`, and in how many hops.
fn reach(successors: &BTreeMap<i64, Vec<i64>>, source: i64) -> (usize, usize) {
    let mut seen = BTreeSet::from([source]);
    let mut frontier = vec![source];
    let mut hops = 0;
    while !frontier.is_empty() {
        let reached = frontier.iter().filter_map(|vertex| successors.get(vertex)).flatten();
        frontier = reached.copied().filter(|&vertex| seen.insert(vertex)).collect();
        hops += 1;
    }
    (seen.len(), hops - 1)
}

#[test]
fn the_rough_night_has_sources_of_every_reach_and_filters_without_hubs() {
    let spec = Spec::new(Model::Rough, 400_000);
    let graph = Whole::of(&spec);
    let night = spec.night(Night::Standard).unwrap();
    let mut successors: BTreeMap<i64, Vec<i64>> = BTreeMap::new();
    graph.edges.iter().for_each(|&(src, dst)| successors.entry(src).or_default().push(dst));
    let betweenness: Vec<_> = night.iter().filter(|job| job.algorithm == "betweenness").collect();
    let sources = betweenness.iter().flat_map(|job| job.sources.iter().flatten());
    let kinds = tally(sources.map(|source| {
        let Id::Int(source) = source else { panic!("ids are integers") };
        match reach(&successors, *source) {
            (1, _) => "nothing",
            (..=1024, _) => "a chain or an island",
            (_, ..30) => "the core and no long chain",
            _ => "the core and long chains",
        }
    }));
    assert_eq!((night.len(), betweenness.len()), (200, 20));
    assert_eq!(
        Vec::from_iter(kinds.into_keys()),
        ["a chain or an island", "nothing", "the core and long chains"]
    );

    let degrees = tally(graph.edges.iter().flat_map(|&(src, dst)| [src, dst]));
    let hubs: BTreeSet<_> =
        degrees.into_iter().filter(|&(_, degree)| degree > 500).map(|(id, _)| id).collect();
    let filters = night.iter().filter_map(|job| job.filter.as_deref());
    assert!(hubs.len() >= 8);
    assert!(filters.filter(|filter| graph.passing(filter).is_disjoint(&hubs)).count() >= 40);
}

#[test]
fn every_source_exists_and_passes_its_filter() {
    for (model, edges) in Model::ALL.into_iter().flat_map(|model| [(model, 1), (model, 200_000)]) {
        let spec = Spec { seed: 7, ..Spec::new(model, edges) };
        let graph = Whole::of(&spec);
        for job in [Night::Standard, Night::Distinct].into_iter().flat_map(|night| spec.night(night).unwrap())
        {
            let passing = graph.passing(job.filter.as_deref().unwrap_or("TRUE"));
            let passes = |source: &Id| matches!(source, Id::Int(id) if passing.contains(id));
            assert!(job.sources.iter().flatten().all(passes), "{job:?}");
        }
    }
}

#[test]
fn only_the_standard_night_has_work_to_reuse() {
    let work = |job: &Job| format_batch(&[Job { name: String::new(), user: None, ..job.clone() }]);
    let standard = standard_graph().night(Night::Standard).unwrap();
    assert_eq!(tally(standard.iter().map(|job| &job.user)).len(), 40);
    assert_eq!(tally(standard.iter().map(work)).len(), 180);
    assert!((140..=180).contains(&standard.iter().filter(|job| job.filter.is_some()).count()));
    let distinct = standard_graph().night(Night::Distinct).unwrap();
    assert_eq!(tally(distinct.iter().filter_map(|job| job.filter.as_ref())).len(), 200);
}

#[test]
fn the_files_hold_the_same_graph_even_over_an_older_one() {
    let folder = tempfile::tempdir().unwrap();
    Spec::new(Model::Rmat, 2_000_000).write(folder.path(), |_, _| {}).unwrap();
    let spec = Spec { pad_bytes: 300, ..Spec::new(Model::Payments, 700_000) };
    spec.write(folder.path(), |done, total| assert!(done <= total)).unwrap();
    let path = |name: &str| folder.path().join(name).display().to_string();
    let plan = Input { edges: vec![path("edges")], vertices: vec![path("vertices")], ..Input::default() }
        .plan()
        .unwrap();
    let from_files =
        Whole::read(plan.fields, plan.edges.iter().chain(&plan.vertices).map(|split| split.read()));
    assert!(from_files == Whole::of(&spec));

    std::fs::write(path("edges/mine.csv"), "1,2").unwrap();
    assert!(spec.write(folder.path(), |_, _| {}).is_err());
    assert!(std::fs::exists(path("edges/mine.csv")).unwrap() && std::fs::exists(path("vertices")).unwrap());
}

#[test]
fn a_batch_file_that_the_user_wrote_or_changed_is_never_replaced() {
    let older = Spec::new(Model::Payments, 5000);
    let newer = Spec { seed: 1, ..Spec::new(Model::Payments, 6000) };
    for name in ["jobs.jsonl", "jobs-distinct.jsonl"] {
        for began_as_generated in [false, true] {
            let folder = tempfile::tempdir().unwrap();
            let path = folder.path().join(name);
            if began_as_generated {
                older.write(folder.path(), |_, _| {}).unwrap();
            }
            let own =
                std::fs::read_to_string(&path).unwrap_or_default() + r#"{"name": "a", "algorithm": "cc"}"#;
            std::fs::write(&path, &own).unwrap();
            let edges = || std::fs::read(folder.path().join("edges/generated-000.parquet")).ok();
            let edges_before = edges();
            assert!(newer.write(folder.path(), |_, _| {}).is_err());
            assert!(newer.write_nights(Default::default(), folder.path()).is_err());
            assert_eq!(std::fs::read_to_string(&path).unwrap(), own);
            assert!(edges() == edges_before);
        }
    }
}

#[test]
fn a_batch_file_that_the_user_writes_while_the_graph_is_generated_is_not_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let path = folder.path().join("jobs.jsonl");
    let write_own = |_, _| std::fs::write(&path, "own").unwrap();
    assert!(Spec::new(Model::Payments, 5000).write(folder.path(), write_own).is_err());
    assert_eq!(std::fs::read_to_string(&path).unwrap(), "own");
}

#[test]
fn a_part_that_another_program_has_rewritten_is_not_replaced() {
    let folder = tempfile::tempdir().unwrap();
    let spec = Spec::new(Model::Rmat, 1000);
    spec.write(folder.path(), |_, _| {}).unwrap();
    let part = folder.path().join("edges/generated-000.parquet");
    let own = include_bytes!("../../../tables/tests/tables/fastparquet-int96.parquet");
    std::fs::write(&part, own).unwrap();
    assert!(spec.write(folder.path(), |_, _| {}).is_err());
    assert_eq!(std::fs::read(&part).unwrap(), own);
}

#[test]
fn a_part_that_was_cut_short_is_replaced_but_not_one_that_is_no_parquet() {
    let folder = tempfile::tempdir().unwrap();
    let spec = Spec::new(Model::Rmat, 1000);
    spec.write(folder.path(), |_, _| {}).unwrap();
    let part = folder.path().join("edges/generated-000.parquet");
    for (bytes, is_replaced) in
        [("", true), ("PAR1 and a page", true), ("\0\0\0\0", true), ("src,dst\n1,2\n", false)]
    {
        std::fs::write(&part, bytes).unwrap();
        assert_eq!(spec.write(folder.path(), |_, _| {}).is_ok(), is_replaced, "{bytes:?}");
    }
}
