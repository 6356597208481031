// All that belongs to one viewer. Signing in or out replaces it, so a late answer lands where nothing is drawn from.

import { connect, isPassing } from "./api.js";
import { current, isOpen } from "./batches.js";

/** Earlier batches seldom change, so only one poll in so many asks for them, unless the cluster's health has changed. */
const POLLS_FOR_EACH_WHOLE_LIST = 10;
/** More runs of batches than this are fetched as one, with whatever lies between them. */
const MOST_RUNS = 4;

export class Session {
  /** What the last poll that succeeded has found. */
  known = null;
  /** Why the last poll failed. */
  problem = null;
  /** The viewer's name. It is null for the operator. */
  user = undefined;
  /** The page that is open: its `route`, what the viewer has chosen on it, and its `answers`. */
  visit = null;
  #polls = 0;
  #isWholeListDue = true;
  /** By batch, its jobs and its summary as they were last fetched. */
  #jobs = new Map();

  /** `draw` shows what is known, and `refresh` polls first. */
  constructor(token, draw, refresh) {
    Object.assign(this, { token, draw, refresh, api: connect(token) });
  }

  /** Asks for what every page shows. */
  async look() {
    const status = await this.api.get("status");
    const at = Date.now();
    const health = ({ epoch, under_replicated }) => `${epoch} ${under_replicated}`;
    const isDue = this.#isWholeListDue || this.#polls % POLLS_FOR_EACH_WHOLE_LIST === 0;
    const old = isDue || !this.known?.batches || health(status) !== health(this.known.status) ? [] : this.known.batches;
    const earlier = old.slice(0, old.indexOf(current(old)[0]));
    try {
      const paths = [`batches?after=${earlier.at(-1)?.last_job ?? 0}`, "loads", "loads/failed", "graphs"];
      const [later, loads, failedLoads, graphs] = await Promise.all(paths.map(this.api.get));
      if (this.user === undefined) this.user = (await this.api.get("quotas"))[0].user ?? null;
      this.#polls++;
      this.#isWholeListDue = false;
      return { at, status, batches: [...earlier, ...later], loads, failedLoads, graphs };
    } catch (error) {
      // A leader that waits for machines may answer nothing else.
      if (status.waiting) return { at, status };
      throw error;
    }
  }

  /**
   * The `value` or the `error` of what `load` fetches, or neither until one has come. It is fetched again when `version` changes,
   * and the last value is shown meanwhile. A passing failure is tried again after the next poll, and a refusal of access never.
   */
  answer(name, version, load) {
    const { answers } = this.visit;
    const entry = answers.get(name) ?? answers.set(name, {}).get(name);
    const isDue = entry.version !== version || entry.failedInPoll < this.#polls;
    if (isDue && !entry.isLoading && entry.error?.kind !== "forbidden") {
      Object.assign(entry, { version, isLoading: true, failedInPoll: Infinity });
      const fail = (error) => (isPassing(error) ? { error, failedInPoll: this.#polls } : { error, value: undefined });
      load().then((value) => ({ value, error: undefined }), fail).then((outcome) => {
        Object.assign(entry, outcome, { isLoading: false });
        this.draw();
      });
    }
    return entry;
  }

  /** A version for what is said of these batches. It changes with every poll while one is open. */
  versionOf(...batches) {
    return JSON.stringify([batches, batches.some(isOpen) && this.#polls]);
  }

  /** As `answer`, for the jobs of some batches in brief. Only those of batches that have changed are fetched. */
  jobsOf(name, batches) {
    return this.answer(name, this.versionOf(...batches), async () => {
      const versions = new Map(batches.map((batch) => [batch.id, this.versionOf(batch)]));
      const stale = batches.filter(({ id }) => this.#jobs.get(id)?.version !== versions.get(id));
      const runs = [...Map.groupBy(stale, ({ id }, i) => id - i).values()];
      for (const run of runs.length > MOST_RUNS ? [stale] : runs) {
        const jobs = await this.api.get(`jobs?after=${Math.max(run[0].first_job - 1, 0)}&until=${run.at(-1).last_job}&brief=true`);
        const byBatch = Map.groupBy(jobs, (job) => job.batch);
        for (const { id } of run) this.#jobs.set(id, { version: versions.get(id), jobs: byBatch.get(id) ?? [] });
      }
      return batches.flatMap(({ id }) => this.#jobs.get(id).jobs);
    });
  }

  /** Changes what the viewer has chosen on this page. */
  choose(choices) {
    Object.assign(this.visit, choices);
    this.draw();
  }

  /** As `choose`, for choices that the page's address holds, so that a link or a step back finds them again. An empty one is dropped. */
  chooseInAddress(choices) {
    const { route } = this.visit;
    for (const [name, value] of Object.entries(choices)) {
      if (value) route.set(name, value);
      else route.delete(name);
    }
    history.replaceState(null, "", `#${route}`);
    this.draw();
  }

  /** Sends a command, if the viewer answers yes to the `question`. */
  async command(question, path) {
    if (!confirm(question)) return;
    await this.api.post(path).catch((error) => alert(error.message));
    this.#isWholeListDue = true;
    await this.refresh();
  }
}
