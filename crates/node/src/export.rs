//! This node's part in an export: it joins results with their shard's ids and properties, and stages the Parquet files.
//!
//! A file is written one row group at a time, and each of those one column at a time. So a table of hundreds of results
//! takes no more memory than one of a single result. If properties are wanted, rows go in the order in which those are
//! stored, so that each chunk is read once. A result that is not keyed by vertex is joined with nothing, and goes batch by batch.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use futures::future::try_join_all;
use phantom_format::columns::{Bitmap, Column, Field, Kind, decimal};
use phantom_format::graph::{ResultColumn, RowBatch};
use phantom_protocol::{Event, Export, ExportFile, ExportPlan, ExportTable, ExportedResult, Fault};
use phantom_publish::output::LABEL_KEY;
use phantom_runtime::memory::with_room;
use phantom_storage::Object;
use phantom_store::Outage;
use phantom_tables::{ColumnwiseWriter, ParquetWriter, RowGroup};

use crate::allowance::Allowance;
use crate::columns::{ShardColumns, ShardResult};
use crate::directory::{Namer, Names};
use crate::hung_mounts::report_hung_mounts;
use crate::outlet::{Outlet, Pending};
use crate::reshape::final_if_no_room;
use crate::run::Run;

/// A row group ends at so many rows, or once its properties take so many bytes.
const GROUP_ROWS: usize = 1 << 19;
const GROUP_PROPERTY_BYTES: usize = 4 << 20;
/// It also ends once its string ids take one part in so many of the node's memory, because writing them makes several copies.
const GROUP_IDS_ONE_IN: u64 = 64;

type Writer = ColumnwiseWriter<Pending>;

/// Stages the node's files, several at once, and reports each.
pub async fn run(run: &Run, order: Export) -> Result<Event, Fault> {
    let order = Arc::new(order);
    let next = Arc::new(AtomicUsize::new(0));
    let writer = |_| {
        let own_run = run.clone();
        let order = order.clone();
        let next = next.clone();
        run.node.workers.drive(async move {
            let mut latest_ids = None;
            while let Some(&file) = order.files.get(next.fetch_add(1, Relaxed)) {
                stage(&own_run, &order, file, &mut latest_ids).await?;
                own_run.report(Event::Staged(file));
            }
            Ok::<_, Fault>(())
        })
    };
    let writers = try_join_all((0..order.writers.min(run.node.workers.threads()).max(1)).map(writer));
    // All its tables have one destination.
    let obstacle = |time| run.node.destinations.obstacle(&order.plan.tables.first()?.folder, time);
    tokio::select! {
        biased;
        staged = writers => staged.map(|_| Event::Exported),
        never = report_hung_mounts(obstacle, || false, |event| run.report(event)) => never,
    }
}

/// Files come shard by shard, so a writer keeps the `latest_ids` that it has decoded, with their shard.
async fn stage(
    run: &Run,
    order: &Export,
    file: ExportFile,
    latest_ids: &mut Option<(u32, Arc<Column>)>,
) -> Result<(), Fault> {
    let route = order.routes.iter().find(|route| route.shard == file.shard).expect("each file has a route");
    let shard = ShardColumns { node: &run.node, snapshot: &order.plan.snapshot, route, sharing: false };
    let table = &order.plan.tables[file.table as usize];
    if let [result] = &table.results[..]
        && let Some(&pieces) = result.pieces.get(file.shard as usize)
    {
        return stage_pieces(run, &shard, table, result, pieces).await;
    }
    let kept = latest_ids.take().filter(|&(of_shard, _)| of_shard == file.shard);
    let ids = match kept {
        Some((_, ids)) => ids,
        None => checked_ids(&shard, &order.plan).await?,
    };
    *latest_ids = Some((file.shard, ids.clone()));
    let outlet = run.node.destinations.stage(&table.folder, file.shard, run.id.0).await;
    let outlet = outlet.map_err(|error| cannot_write(&shard, table, error))?;
    let mut rows = Rows { order, table, ids, shard: &shard, outlet, latest: None, names: None };

    let fields = rows.fields().await?;
    let open = || {
        let mut writer = ParquetWriter::for_result(rows.outlet.buffer(), &fields)?;
        writer.annotate(LABEL_KEY, &table.label);
        writer.columnwise()
    };
    let mut writer = open().map_err(|error| rows.cannot_write(error))?;
    rows.write_all(&mut writer).await?;
    writer.finish().map_err(|error| rows.cannot_write(error))?;
    rows.outlet.commit().await.map_err(|error| cannot_write(rows.shard, table, error))
}

/// Stages the file of a shard that has so many `pieces` of a result.
async fn stage_pieces(
    run: &Run,
    shard: &ShardColumns<'_>,
    table: &ExportTable,
    result: &ExportedResult,
    pieces: u32,
) -> Result<(), Fault> {
    let route = shard.route;
    let failed = |error| cannot_write(shard, table, error);
    let mut outlet =
        run.node.destinations.stage(&table.folder, route.shard, run.id.0).await.map_err(failed)?;
    let mut writer = None;
    for piece in 0..pieces {
        let piece =
            run.node.replicas.fetch(result.output.blob(route.shard, piece.into()), &route.sources).await?;
        for batch in RowBatch::all_in(&piece) {
            let (fields, columns) = batch?.into_table(&result.names)?;
            let open = writer.take().map_or_else(|| ParquetWriter::for_result(outlet.buffer(), &fields), Ok);
            let bytes = columns.iter().map(Column::memory).sum();
            with_room(bytes, || writer.insert(open?).write(columns)).map_err(failed)?;
            outlet.drain().await.map_err(failed)?;
        }
    }
    let mut writer = writer.ok_or_else(|| Fault::Unreadable("a shard of a result has no piece".into()))?;
    writer.annotate(LABEL_KEY, &table.label);
    writer.finish().map_err(failed)?;
    outlet.commit().await.map_err(failed)
}

/// A shard's ids. Rows are joined by position, so it fails unless every snapshot of the plan has the same.
async fn checked_ids(shard: &ShardColumns<'_>, plan: &ExportPlan) -> Result<Arc<Column>, Fault> {
    let ids = shard.ids().await?;
    for snapshot in &plan.earlier_loads {
        let earlier = ShardColumns { snapshot, ..*shard };
        if earlier.ids().await? != ids || earlier.keys().await? != shard.keys().await? {
            let reason = "the jobs ran on two loads that placed the vertices differently; submit them again as one batch";
            return Err(Fault::Input(reason.into()));
        }
    }
    Ok(ids)
}

fn cannot_write(shard: &ShardColumns, table: &ExportTable, error: io::Error) -> Fault {
    let node = &shard.node.config.process.id;
    let reason = format!("{node} cannot write to {}: {error}", table.folder.path);
    // The folder has been prepared, so the endpoint is no wrong one even if it has never answered this node.
    match Outage::behind(&error) {
        Some(_) => Fault::Network(None, reason),
        None => Fault::Input(reason),
    }
}

/// One shard's rows of one table.
struct Rows<'a> {
    order: &'a Export,
    table: &'a ExportTable,
    shard: &'a ShardColumns<'a>,
    ids: Arc<Column>,
    outlet: Outlet,
    /// The result that was read last. Most tables have only one, which is then decoded once.
    latest: Option<Arc<ShardResult>>,
    /// The same for the string ids that a result names, which are all in memory unless they are long.
    names: Option<(Object, Namer<'a>, Option<Names>)>,
}

impl Rows<'_> {
    async fn fields(&mut self) -> Result<Vec<Field>, Fault> {
        let mut fields = vec![Field::new("id", self.ids.kind())];
        for exported in &self.table.results {
            let result = self.result(exported.output).await?;
            let kind = |it: &ResultColumn| if it.holds_keys { self.ids.kind() } else { it.column.kind() };
            let membership = result.columns.is_empty().then_some((Kind::Bool, None, None));
            // A result of an earlier release may lack the last columns that its job now names.
            let types = result.columns.iter().map(|it| (kind(it), it.precision, it.origin)).chain(membership);
            let field =
                |(name, (kind, precision, origin))| Field { precision, origin, ..Field::new(name, kind) };
            fields.extend(exported.names.iter().zip(types).map(field));
        }
        fields.extend(decimal::merged_fields(&self.property_fields()));
        Ok(fields)
    }

    fn property_fields(&self) -> Vec<Field> {
        self.order.plan.properties.iter().map(|&field| self.shard.snapshot.fields[field].clone()).collect()
    }

    async fn write_all(&mut self, writer: &mut Writer) -> Result<(), Fault> {
        let plan = &self.order.plan;
        let has_row = match plan.is_joined {
            true => Bitmap::ones(self.shard.vertices()),
            false => self.result(self.table.results[0].output).await?.has_row.clone(),
        };
        if plan.properties.is_empty() {
            let indices: Vec<_> = has_row.iter().map(|index| index as u32).collect();
            for group in indices.chunks(GROUP_ROWS) {
                self.write_groups(writer, group, Vec::new()).await?;
            }
            return Ok(());
        }

        if has_row.count() == 0 {
            return Ok(());
        }
        let _prepared = self.shard.prepare(&plan.properties).await.map_err(final_if_no_room)?;
        let chunks = self.shard.chunks().await?;
        let mut indices = Vec::new();
        let mut properties = vec![Vec::new(); plan.properties.len()];
        for (chunk, members) in chunks.iter().enumerate() {
            let wanted = Bitmap::matching(members, |index| has_row.get(index as usize));
            if wanted.count() > 0 {
                indices.extend(wanted.iter().map(|row| members[row]));
                for (&field, pieces) in plan.properties.iter().zip(&mut properties) {
                    let column = self.shard.property(field, &chunks, chunk).await?;
                    pieces.push(with_room(column.memory(), || column.filter(&wanted)));
                }
            }
            let bytes: usize = properties.iter().flatten().map(Column::memory).sum();
            let is_full = bytes >= GROUP_PROPERTY_BYTES || indices.len() >= GROUP_ROWS;
            if !indices.is_empty() && (is_full || chunk + 1 == chunks.len()) {
                let pieces = properties.iter_mut().map(std::mem::take);
                let concat = |pieces: Vec<Column>| {
                    with_room(pieces.iter().map(Column::memory).sum(), || {
                        Column::concat(pieces[0].kind(), &pieces)
                    })
                };
                let columns = pieces.map(concat).collect();
                let columns = decimal::merge(&self.property_fields(), columns).map_err(Fault::Input)?;
                self.write_groups(writer, &std::mem::take(&mut indices), columns).await?;
            }
        }
        Ok(())
    }

    /// Writes the rows of the vertices at `indices`, which have these `properties`, as one group unless their ids are too long.
    async fn write_groups(
        &mut self,
        writer: &mut Writer,
        mut indices: &[u32],
        mut properties: Vec<Column>,
    ) -> Result<(), Fault> {
        loop {
            let (group, rest) = indices.split_at(self.rows_in_group(indices));
            if rest.is_empty() {
                return self.write_group(writer, group, properties).await;
            }
            let of_group = properties.iter().map(|column| column.slice(0, group.len())).collect();
            self.write_group(writer, group, of_group).await?;
            properties = properties.iter().map(|column| column.slice(group.len(), rest.len())).collect();
            indices = rest;
        }
    }

    /// How many of the vertices at `indices` the next group has.
    fn rows_in_group(&self, indices: &[u32]) -> usize {
        let Some(((offsets, _), limit)) = self.ids.string_parts().zip(self.shard.node.config.memory) else {
            return indices.len();
        };
        let mut bytes = 0;
        let fills_it = |&index: &u32| {
            bytes += offsets[index as usize + 1] - offsets[index as usize];
            bytes as u64 >= limit / GROUP_IDS_ONE_IN
        };
        indices.iter().position(fills_it).map_or(indices.len(), |last| last + 1)
    }

    async fn write_group(
        &mut self,
        writer: &mut Writer,
        indices: &[u32],
        properties: Vec<Column>,
    ) -> Result<(), Fault> {
        let mut group = writer.row_group().map_err(|error| self.cannot_write(error))?;
        let mut allowance = Allowance::UNLIMITED;
        let ids = match indices.len() == self.ids.len() && indices.is_sorted() {
            true => Column::clone(&self.ids),
            false => allowance.take(&self.ids, indices.iter().copied().map(Some))?,
        };
        self.write_column(&mut group, ids).await?;
        for exported in &self.table.results {
            let result = self.result(exported.output).await?;
            let has_row = |index: u32| result.has_row.get(index as usize);
            if result.columns.is_empty() && self.order.plan.is_joined {
                let is_member = Bitmap::matching(indices, has_row).as_arrow().clone();
                self.write_column(&mut group, Column::Bool(is_member.into())).await?;
                continue;
            }
            for column in &result.columns {
                self.write_shown(&mut group, &result, column, indices).await?;
            }
        }
        for column in properties {
            self.write_column(&mut group, column).await?;
        }
        group.finish().map_err(|error| self.cannot_write(error))
    }

    /// Writes a column of a result as its user sees it. Every row may name a long string id, so if they take too much
    /// they are shown fewer at a time.
    async fn write_shown(
        &mut self,
        group: &mut RowGroup<'_, Pending>,
        result: &ShardResult,
        stored: &ResultColumn,
        mut indices: &[u32],
    ) -> Result<(), Fault> {
        let allowance = Allowance::of_exported_ids(indices.len());
        let mut at_once = indices.len();
        loop {
            let (next, rest) = indices.split_at(at_once.min(indices.len()));
            let rows = next.iter().map(|&index| result.row_of(index)).collect();
            let taken = ResultColumn { column: stored.column.take_rows(&rows), ..*stored };
            let allowance = if next.len() > 1 { allowance } else { Allowance::UNLIMITED };
            match self.show(result.output, taken, allowance).await {
                Err(Fault::Input(_)) if next.len() > 1 => at_once = next.len() / 2,
                shown if rest.is_empty() => return self.write_column(group, shown?).await,
                shown => {
                    group.encode(shown?).map_err(|error| self.cannot_write(error))?;
                    indices = rest;
                }
            }
        }
    }

    async fn show(
        &mut self,
        output: Object,
        taken: ResultColumn,
        allowance: Allowance,
    ) -> Result<Column, Fault> {
        let keys = match &taken.column {
            Column::Int(keys) if taken.holds_keys && self.shard.snapshot.text_ids => keys,
            _ => return Ok(taken.column),
        };
        let names = match self.names.take().filter(|&(of, ..)| of == output) {
            Some(names) => names,
            None => {
                let namer = Namer::of_results(self.shard, &self.order.directory, [output]).await?;
                let all = namer.all(Allowance::of(GROUP_PROPERTY_BYTES + 2 * self.ids.memory())).await?;
                (output, namer, all)
            }
        };
        match self.names.insert(names) {
            (.., Some(all)) => all.show(keys.iter(), allowance),
            (_, namer, None) => namer.show(taken, allowance).await,
        }
    }

    async fn write_column(&mut self, group: &mut RowGroup<'_, Pending>, column: Column) -> Result<(), Fault> {
        group.write(column).map_err(|error| self.cannot_write(error))?;
        self.outlet.drain().await.map_err(|error| self.cannot_write(error))
    }

    async fn result(&mut self, output: Object) -> Result<Arc<ShardResult>, Fault> {
        if let Some(latest) = self.latest.take().filter(|latest| latest.output == output) {
            return Ok(self.latest.insert(latest).clone());
        }
        Ok(self.latest.insert(self.shard.result(output).await?).clone())
    }

    fn cannot_write(&self, error: io::Error) -> Fault {
        cannot_write(self.shard, self.table, error)
    }
}
