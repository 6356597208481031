//! Changes to a plan that has been made.

use std::sync::Arc;

use phantom_format::columns::{Field, decimal};
use phantom_store::file::File;

use crate::Plan;
use crate::split::Format;

impl Plan {
    /// The plan as any machine would have made it, for comparing with another. It is not fit to be read.
    pub fn without_stamps(&self) -> Self {
        let mut plan = self.clone();
        plan.edges.iter_mut().chain(&mut plan.vertices).for_each(|split| {
            split.file = File { stamp: None, root: None, ..File::clone(&split.file) }.into();
            split.format = split.format.without_stamps();
        });
        plan
    }

    /// The same plan with each text file as one split, unless it is so already. Where a later split's first row starts is a
    /// guess, and a wrong one can show as any mistake in the rows. So a reading that fails is repeated with this.
    pub fn uncut(&self) -> Option<Self> {
        let mut plan = self.clone();
        for splits in [&mut plan.edges, &mut plan.vertices] {
            splits.dedup_by(|later, first| {
                let is_joined = matches!(first.format, Format::Csv(_))
                    && first.file == later.file
                    && first.table_number() == later.table_number();
                if is_joined {
                    first.range.end = later.range.end;
                }
                is_joined
            });
        }
        (plan.edges.len() + plan.vertices.len() < self.edges.len() + self.vertices.len()).then_some(plan)
    }

    /// Leaves out the properties whose names are not `wanted`, so that they are never read.
    pub fn keep_columns(&mut self, wanted: impl Fn(&str) -> bool) {
        let is_wanted = |field: &Field| wanted(decimal::owner(&field.name).unwrap_or(&field.name));
        let numbers =
            Vec::from_iter((0..self.fields.len()).filter(|&number| is_wanted(&self.fields[number])));
        self.fields.retain(is_wanted);
        self.join.shared = self.join.shared.iter().flat_map(|number| numbers.binary_search(number)).collect();
        for splits in self.vertices.chunk_by_mut(|a, b| a.table_number() == b.table_number()) {
            let table = Arc::new(splits[0].table.with_properties(&numbers));
            splits.iter_mut().for_each(|split| split.table = table.clone());
        }
    }
}
