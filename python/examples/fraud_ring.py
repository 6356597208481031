"""Finds the rings that launder money among a million payments, and draws the path that the money took.

    pip install '.[examples]'
    python python/examples/fraud_ring.py ring.png

Large payments among people form cycles by chance. What gives a ring away is that they follow each other
within a day. Its mules then stand out, because they pay a member whose device they share.
"""

import cmath
import math
import sys
import tempfile
from typing import Any

import networkx as nx
from matplotlib.figure import Figure

import phantom

PEOPLE = "kind = 'personal'"
LARGE = "amount >= 200"
DAY = 86_400
Row = dict[str, Any]


def main(picture: str) -> None:
    with tempfile.TemporaryDirectory() as folder, phantom.local(nodes=4) as cluster:
        files = phantom.generate(folder, model="payments", edges=1_000_000, fraud=True)
        graph = cluster.load("payments", files.edges, files.vertices, edge_columns=["amount", "ts"])
        print(f"{graph.vertices:,} accounts, {graph.rows:,} payments")

        timeless = graph.cycles(6, where=PEOPLE, edge_where=LARGE)
        rings = graph.cycles(6, time="ts", window=DAY, where=PEOPLE, edge_where=LARGE, members=True)
        feeds = "other.device = self.device AND other.r.length IS NOT NULL AND self.r.length IS NULL"
        feeding = graph.aggregate({"feeds": f"sum({feeds})"}, uses={"r": rings})
        accounts = feeding.to_arrow(with_columns="planted").to_pylist()
        members = set(rings.to_arrow()["id"].to_pylist())
        mules = {account["id"] for account in accounts if account["feeds"]}

        # Only the scores look at what was planted.
        score("on any cycle of large payments", set(timeless.to_arrow()["id"].to_pylist()), accounts, "ring")
        score("on one in time order, within a day", members, accounts, "ring")
        score("paying those from their device", mules, accounts, "mule")

        deposits = graph.edges_among(members | mules).to_pylist()
        deposits = [row for row in deposits if row["src"] in mules and row["dst"] in members]
        fed = {row["dst"] for row in deposits}
        leaders = graph.cycles(6, time="ts", window=DAY, where=PEOPLE, edge_where=LARGE, sources=fed)
        leader = max(leaders.to_arrow().to_pylist(), key=lambda row: (row["length"], row["id"]))["id"]
        ring = leaders.to_arrow(path_to=leader).to_pylist()

    plot([row for row in deposits if row["dst"] == leader], ring, picture)
    print(f"wrote {picture}")


def score(what: str, found: set[int], accounts: list[Row], role: str) -> None:
    planted = {account["id"] for account in accounts if account["planted"] == role}
    hits = len(found & planted)
    print(
        f"{len(found):,} accounts {what}: precision {hits / len(found):.2f}, recall {hits / len(planted):.2f}"
    )


def plot(deposits: list[Row], ring: list[Row], picture: str) -> None:
    # The ring sits in a circle, and the mules fan out to the left of its leader.
    points = {row["src"]: -cmath.rect(1, -math.tau * seat / len(ring)) for seat, row in enumerate(ring)}
    for seat, row in enumerate(deposits):
        points[row["src"]] = -1 - cmath.rect(1.1, 2 * (seat + 0.5) / len(deposits) - 1)
    places = {account: (point.real, point.imag) for account, point in points.items()}

    figure = Figure(figsize=(8, 5.5), layout="tight")
    axes = figure.subplots()
    axes.set_title(f"Mules feed a ring of {len(ring)} accounts on {ring[0]['ts']:%d %B}")
    for rows, colour in [(deposits, "grey"), (ring, "crimson")]:
        labels = {(row["src"], row["dst"]): f"{row['amount']:,.0f} at {row['ts']:%H:%M}" for row in rows}
        payments = nx.DiGraph(list(labels))
        nx.draw(payments, places, ax=axes, node_size=160, node_color=colour, edge_color=colour)
        nx.draw_networkx_edge_labels(payments, places, labels, ax=axes, font_size=8, label_pos=0.4)
    figure.savefig(picture, dpi=110)


if __name__ == "__main__":
    main(sys.argv[1] if len(sys.argv) > 1 else "ring.png")
