// How far some batches have come, as large figures.

import { isOpen } from "../batches.js";
import { clock, count, date, moment, percent, plural, sum, time } from "../format.js";
import { bar, figure, note } from "../view.js";

/** The jobs of some batches by state, for a bar. */
export function byState(batches) {
  const part = (state, amount = sum(batches, (batch) => batch[state])) => [state, amount, `${count(amount)} ${state}`];
  return ["done", "running", "failed", "unreadable", "queued", "cancelled"].map((state) => part(state)).filter(([, amount]) => amount > 0);
}

export function tally(batches) {
  const title = batches.length > 0 ? `Since ${moment(batches[0].submitted_at)}` : "Jobs";
  const [done, jobs] = ["done", "jobs"].map((name) => sum(batches, (batch) => batch[name]));
  return figure(title, count(done), `of ${plural(jobs, "job")} done`, bar(byState(batches)));
}

/** Jobs an hour since the oldest open batch arrived, or else over the time of the `main` one. */
export function pace(batches, main, jobs, now) {
  const open = batches.find(isOpen);
  const since = (open ?? main)?.submitted_at;
  const until = open ? now : main?.last_ended_at;
  const done = jobs.filter((job) => job.state === "done" && job.ended_at >= since && (open || job.ended_at <= until));
  const length = until - since - (open ?? main)?.idle;
  const hourly = done.length > 0 && length > 0 ? count((3600e3 * done.length) / length) : "–";
  return figure("Pace", hourly, "jobs/h", jobs.length > 0 && note(`for ${plural(new Set(jobs.map((job) => job.user)).size, "user")}`));
}

/** When the work will end or did, or why nobody can say. */
export function outlook(batches, jobs, { at, status, loads }, isLive) {
  const blocked = jobs.filter((job) => job.state === "queued" && job.error);
  const isRunning = batches.some((batch) => batch.running > 0);
  const figureAt = (title, when, ...below) => figure(title, clock(when), date(when), below);
  if (loads.length > 0 && !isRunning) {
    return figure("Loading", percent(loads[0].progress), loads.length > 1 ? `and ${count(loads.length - 1)} more` : "", note(loads[0].name));
  }
  if (batches.length === 0) return figure("Idle", "–", "", note("no job waits"));
  if (!batches.some(isOpen)) {
    return figureAt("Finished", batches.reduce((last, batch) => Math.max(last, batch.last_ended_at), 0), note("no job waits"));
  }
  const obstacle = blocked.length > 0 && note(`${plural(blocked.length, "job")} cannot start yet`);
  const load = loads.length > 0 && note(`${plural(loads.length, "load")} not counted`);
  const isUnknown = !isLive || !status.expected_finish || jobs.length === 0 || (obstacle && !isRunning);
  if (isUnknown) return figure("Expected finish", "–", "", obstacle || note("not known"));
  const left = note(`in about ${time(Math.max(status.expected_finish - at, 0) / 1000)}`);
  return figureAt("Expected finish", status.expected_finish, left, obstacle, load);
}
