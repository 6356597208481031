//! Running a pass in *stages*, so that each job pays for its own subgraph and not for the whole snapshot.
//!
//! Jobs that share a superstep read every edge that any of them keeps, and hold state for every vertex. So the engine
//! first measures the pass's subgraphs ([`shares`]), and [`plan`]s which of them are alike enough to share. Those are
//! one stage. If the union of a stage's subgraphs is small enough, the stage runs on a *compact copy* of the layout,
//! which holds nothing else ([`copy`]).
//!
//! The plan is in the pass's history, since it decides which containers a checkpoint holds. Whether a copy could be made
//! is not: checkpoints are the same with one and without, so each attempt decides that by the memory that it has.

mod copy;
mod memory;
mod plan;
mod shares;

use phantom_transport::Broken;

pub(crate) use self::copy::renumber;
pub(crate) use self::memory::{Candidate, StageMemory};
pub(crate) use self::plan::{Planner, Stage};
use self::shares::Unions;
use crate::bits::Bits;
use crate::engine::Engine;

/// How a pass runs.
pub(crate) struct PassPlan {
    pub stages: Vec<Stage>,
    /// The most tasks that run at once.
    pub width: usize,
}

impl Engine {
    /// Divides the candidates into stages. A pass that resumes gets the plan that its checkpoint was made under.
    pub async fn plan_stages(&mut self, planner: &Planner<'_>) -> Result<PassPlan, Broken> {
        let everyone = Stage { members: (0..planner.candidates.len()).collect(), wants_copy: false };
        let mut plan = PassPlan { stages: vec![everyone], width: planner.memory.width };
        if let Some(recalled) = self.checkpoints.recall(&plan.encode()) {
            return Ok(PassPlan::decode(recalled));
        }
        if planner.may_gain() {
            plan.stages = self.measure_and_plan(planner).await?;
        }
        self.checkpoints.record(&plan.encode());
        Ok(plan)
    }

    async fn measure_and_plan(&mut self, planner: &Planner<'_>) -> Result<Vec<Stage>, Broken> {
        let mut sets: Vec<&Bits> = planner.candidates.iter().map(|it| &*it.subgraph.vertices).collect();
        let mut unions = Unions::measure(self, &sets).await?;
        let order = planner.order(&unions);
        if !order.is_sorted() {
            sets = order.iter().map(|&candidate| sets[candidate]).collect();
            unions = Unions::measure(self, &sets).await?;
        }
        Ok(planner.divide(&order, &unions))
    }
}

impl PassPlan {
    /// The width, and then for each candidate twice the number of its stage, plus one if that wants a copy.
    fn encode(&self) -> Vec<u8> {
        let candidates: usize = self.stages.iter().map(|stage| stage.members.len()).sum();
        let mut codes = vec![self.width as u32; 1 + candidates];
        for (number, stage) in (0..).zip(&self.stages) {
            for &member in &stage.members {
                codes[1 + member] = 2 * number + u32::from(stage.wants_copy);
            }
        }
        bytemuck::cast_slice(&codes).to_vec()
    }

    fn decode(bytes: &[u8]) -> Self {
        let codes: Vec<u32> = bytemuck::pod_collect_to_vec(bytes);
        let mut by_stage: Vec<(u32, usize)> = codes[1..].iter().copied().zip(0..).collect();
        by_stage.sort_unstable();
        let stage = |members: &[(u32, usize)]| Stage {
            members: members.iter().map(|&(_, member)| member).collect(),
            wants_copy: members[0].0 % 2 == 1,
        };
        Self { stages: by_stage.chunk_by(|a, b| a.0 == b.0).map(stage).collect(), width: codes[0] as usize }
    }
}
