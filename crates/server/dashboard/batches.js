// What follows from the summaries of batches: which are nights, and which make up the current one.

import { sum } from "./format.js";

/** In the order in which a list has them. */
export const STATES = ["running", "queued", "failed", "unreadable", "done", "cancelled"];
const DAY = 24 * 3600e3;

export const isOpen = (batch) => batch.queued + batch.running > 0;

export const secondsOf = (batch, now) => Math.max((isOpen(batch) ? now : batch.last_ended_at) - batch.submitted_at - batch.idle, 0) / 1000;

const bySnapshot = (batches) => [...Map.groupBy(batches, (batch) => `${batch.loaded_at} ${batch.graph} ${batch.loaded_by}`).values()];

/** The latest of those with the most jobs. */
export const largest = (batches) => batches.toSorted((a, b) => a.jobs - b.jobs).at(-1);

/**
 * A night is a batch with more than half as many jobs as the largest on its snapshot, and as the largest within half a day of it.
 * So a small experiment on a snapshot of its own is none.
 */
export function nightsOf(batches) {
  const among = (own, { jobs } = largest(own)) => own.filter((batch) => 2 * batch.jobs > jobs);
  const large = bySnapshot(batches).map((own) => among(own));
  const rivals = large.map(largest);
  const isDwarfed = (batch) => rivals.some((rival) => rival.jobs >= 2 * batch.jobs && Math.abs(rival.submitted_at - batch.submitted_at) <= DAY / 2);
  return large.flat().filter((batch) => !isDwarfed(batch)).sort((a, b) => a.id - b.id);
}

/** The snapshot that a batch ran on, if it is among `graphs`. */
export const snapshotOf = (batch, graphs) =>
  graphs.find(({ name, user, loaded_at }) => name === batch.graph && user === batch.loaded_by && loaded_at === batch.loaded_at);

/** The snapshot that a job ran on, or an equal one that has taken its place. */
export function snapshotOfJob(job, batches, graphs) {
  const batch = batches.find(({ id }) => id === job.batch);
  return batch && snapshotOf(batch, graphs);
}

/**
 * The batches that are open, and all since work began on the current snapshot. That is the latest one with at least half
 * as many jobs as any other of the last day, so that a small experiment does not hide the night.
 */
export function current(batches) {
  const recent = batches.filter((batch) => Math.max(batch.submitted_at, batch.last_ended_at) > batches.at(-1).submitted_at - DAY);
  const groups = bySnapshot(recent).map((own) => ({ first: own[0].id, jobs: sum(own, (batch) => batch.jobs) }));
  const most = largest(groups)?.jobs;
  const first = groups.findLast(({ jobs }) => 2 * jobs >= most)?.first;
  return batches.filter((batch) => isOpen(batch) || batch.id >= first);
}
