// The loads that have not ended.

import { moment, percent } from "../format.js";
import { button, card, dot, h, note, shares } from "../view.js";

export function runningLoads(session) {
  const load = ({ name, user, progress, waiting, submitted_at }) =>
    h(".block", { "data-key": name },
      h(".heading", {},
        dot(waiting ? "queued" : "running", h("strong", {}, name)),
        h("span.quiet", {}, `${percent(progress)}, asked for by ${user ?? "the operator"} on ${moment(submitted_at)}`),
        button("Cancel", () => session.command(`Cancel the load of ${name}?`, `loads/${encodeURIComponent(name)}/cancel`))),
      h(".bar", {}, shares([["running", progress], ["rest", 1 - progress]])),
      waiting && note(waiting));
  const { loads } = session.known;
  return loads.length > 0 && card("loads", "Running loads", null, loads.map(load));
}
