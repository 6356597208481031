"""The dashboard's calls, on a clock and a network that the test makes up."""

from collections.abc import Callable

from playwright.sync_api import Page

import phantom

BEGIN = """async () => {
  const { connect } = await import("./api.js");
  const calls = (window.calls = {});
  window.fetch = async (path, { headers, signal }) => {
    if (path === "readyz") {
      const isAtWork = headers["Phantom-At-Work"] === calls.working.name;
      return new Response("", { headers: isAtWork ? headers : {} });
    }
    const call = (calls[path.slice("v1/".length)] = { name: headers["Phantom-Try"], signal });
    return new Response(new ReadableStream({ start: (body) => void (call.body = body) }));
  };
  for (const path of ["flowing", "working", "silent"]) connect("token").file(path);
}"""


def test_a_call_is_given_up_only_when_nothing_shows_that_it_gets_on(browse: Callable[..., Page]) -> None:
    with phantom.local(nodes=1, threads=1, memory="1GiB", tls=True) as cluster:
        page = browse(cluster, cluster.dashboard().partition("#")[0])
        page.clock.install(time=0)
        page.clock.pause_at(3600)
        page.evaluate(BEGIN)
        for _ in range(30):
            page.evaluate("calls.flowing.body.enqueue(new Uint8Array(1))")
            page.clock.run_for(10_000)
        assert page.evaluate("Object.keys(calls).filter((path) => calls[path].signal.aborted)") == ["silent"]
