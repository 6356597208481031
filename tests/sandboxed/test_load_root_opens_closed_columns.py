"""Any user can load what lies in a load root, so no grant may seem to close a column from one."""

import shutil
from pathlib import Path

import boto3
import pyarrow as pa
import pyarrow.parquet as pq
from pyiceberg.catalog.sql import SqlCatalog

from .rigs import SCRATCH, Cluster
from .test_leader_cut_from_input import start_s3

ROOT = SCRATCH / "root"
PAY = "src,dst,wage\n1,2,4711\n"
CLOSING = ["--user", "eve", "--except", "wage", "--allow-unknown-columns"]


def write(path: Path, text: str = PAY) -> Path:
    path.parent.mkdir(parents=True, exist_ok=True)
    path.write_text(text)
    return path


def wages(path: str | Path) -> list[str]:
    return ["--edges", str(path), "--edge-columns", "wage"]


def assert_refused(cluster: Cluster, *command: str, token: str | None = None) -> None:
    ran = cluster.attempt(*command, token=token)
    assert ran.returncode and "load root" in ran.stderr, f"{command} said: {ran.stdout}{ran.stderr}"


def assert_cannot_be_closed(cluster: Cluster, name: str, source: list[str]) -> None:
    """Whichever comes second is refused, and changes nothing."""
    cluster.run("load", name, *source)
    assert_refused(cluster, "grant", f"{name}*", *CLOSING)
    assert cluster.json("grants") == []
    cluster.run("rm", "--graph", name)
    cluster.run("grant", f"{name}*", *CLOSING)
    assert_refused(cluster, "load", name, *source)
    assert cluster.json("graphs") == []
    cluster.run("revoke", f"{name}*", "--user", "eve")


def test_a_column_in_a_root_cannot_be_closed_by_any_path() -> None:
    file = write(ROOT / "monday/pay.csv")
    private = write(SCRATCH / "private/pay.csv")
    (ROOT / "latest").symlink_to("gone")
    (SCRATCH / "link").symlink_to(ROOT)
    (SCRATCH / "links").mkdir()
    (SCRATCH / "links/pay.csv").symlink_to(file)
    tables = "".join(f'[[edges]]\npath = "{path}"\n' for path in (private, file))
    spec = write(SCRATCH / "spec.toml", f'edge_columns = ["wage"]\n{tables}')
    staff = write(ROOT / "staff.csv", "id,wage\n1,4711\n")
    cluster = Cluster(2, "--load-root", str(ROOT))
    ways = [file, file.parent, ROOT / "m*/pay.csv", SCRATCH / "ro*/monday", SCRATCH / "link/monday"]
    for way in [*ways, SCRATCH / "links", SCRATCH / "private/../root/monday"]:
        assert_cannot_be_closed(cluster, "pay", wages(way))
    assert_cannot_be_closed(cluster, "spec", ["--spec", str(spec)])
    assert_cannot_be_closed(cluster, "staff", ["--edges", str(private), "--vertices", str(staff)])


def test_nor_can_one_that_a_lakes_table_elsewhere_keeps_there() -> None:
    ROOT.mkdir()
    rows = pa.table({"src": [1], "dst": [2], "wage": [4711]})
    pq.write_table(rows, ROOT / "pay.parquet")
    catalog = SqlCatalog("lake", uri="sqlite:///:memory:", warehouse=(SCRATCH / "lake").as_uri())
    catalog.create_namespace("bank")
    table = catalog.create_table("bank.pay", rows.schema)
    table.add_files([(ROOT / "pay.parquet").as_uri()])
    cluster = Cluster(2, "--load-root", str(ROOT))
    assert_cannot_be_closed(cluster, "pay", wages(table.metadata_location.removeprefix("file://")))


def test_nor_can_one_in_a_root_in_s3_but_one_beside_it_can() -> None:
    start_s3("127.0.0.1")
    s3 = boto3.client("s3", endpoint_url="http://127.0.0.1:5000")
    for folder in "open", "open-not":
        s3.put_object(Bucket="graphs", Key=f"{folder}/pay.csv", Body=PAY.encode())
    cluster = Cluster(2, "--load-root", "s3://graphs/open")
    for way in "s3://graphs/open", "s3://graphs/o*/pay.csv":
        assert_cannot_be_closed(cluster, "pay", wages(way))
    cluster.run("load", "pay", *wages("s3://graphs/open-not"))
    cluster.run("grant", "pay", *CLOSING)


def test_it_counts_where_a_link_led_when_it_was_loaded_although_the_root_is_a_link_too() -> None:
    (SCRATCH / "latest.csv").symlink_to(write(SCRATCH / "disk/pay.csv"))
    ROOT.symlink_to(SCRATCH / "disk")
    cluster = Cluster(2, "--load-root", str(ROOT))
    cluster.run("load", "pay", *wages(SCRATCH / "latest.csv"))
    (SCRATCH / "latest.csv").unlink()
    cluster.restart_coordinator()
    assert_refused(cluster, "grant", "pay", *CLOSING)


def test_what_closes_nothing_in_a_root_goes_ahead() -> None:
    file = write(ROOT / "pay.csv")
    staff = write(SCRATCH / "staff.csv", "id,wage\n1,4711\n")
    cluster = Cluster(2, "--load-root", str(ROOT))
    eve = cluster.json("token", "issue", "eve")["token"]
    cluster.run("load", "pay-of-ann", "--edges", file, token=cluster.user("ann"))
    cluster.run("grant", "pay*", *CLOSING)
    cluster.run("load", "pay", "--edges", file, "--vertices", staff)
    cluster.run("load", "public", *wages(file))
    cluster.run("grant", "public", "--user", "eve")
    cluster.run("load", "mine", *wages(file), token=eve)


def test_a_user_can_close_a_column_only_once_her_files_of_it_are_gone() -> None:
    file = write(ROOT / "pay.csv")
    staff = write(ROOT / "staff.csv", "id,team\n1,red\n")
    cluster = Cluster(2, "--load-root", str(ROOT))
    ann = cluster.user("ann")
    eve = cluster.json("token", "issue", "eve")["token"]
    cluster.run("load", "pay", *wages(file), "--vertices", staff, token=ann)
    assert_refused(cluster, "grant", "pay*", *CLOSING, token=ann)
    assert "no snapshot" in cluster.attempt("edges", "pay", "--at", "1", token=eve).stderr

    file.unlink()
    cluster.run("grant", "pay*", *CLOSING, token=ann)
    rows = cluster.attempt("edges", "pay", "--at", "1", "--loaded-by", "ann", token=eve)
    assert rows.returncode == 0 and "4711" not in rows.stdout
    assert_refused(cluster, "load", "pay-2", *wages(write(file)), token=ann)
    cluster.run("load", "pay-2", "--edges", file, token=ann)


def test_the_operator_too_can_close_a_users_column_only_then() -> None:
    file = write(ROOT / "pay.csv")
    cluster = Cluster(2, "--load-root", str(ROOT))
    ann = cluster.user("ann")
    cluster.run("load", "pay", *wages(file), token=ann)
    assert_refused(cluster, "grant", "pay*", *CLOSING)
    file.unlink()
    cluster.run("grant", "pay*", *CLOSING)
    assert_refused(cluster, "load", "pay-2", *wages(write(file)), token=ann)


def test_files_are_gone_although_the_folder_of_their_glob_stays() -> None:
    ROOT.mkdir()
    cluster = Cluster(2, "--load-root", str(ROOT))
    ann = cluster.user("ann")
    for name, way in [("glob", ROOT / "glob/pay_*.csv"), ("folder", ROOT / "folder")]:
        file = write(ROOT / name / "pay_1.csv")
        cluster.run("load", name, *wages(way), token=ann)
        assert_refused(cluster, "grant", name, *CLOSING)
        file.unlink()
        cluster.run("grant", name, *CLOSING)


def check_later_root(root: Path) -> None:
    file = write(SCRATCH / "disk/monday/pay.csv")
    ROOT.symlink_to(SCRATCH / "disk")
    cluster = Cluster(2)
    eve = cluster.json("token", "issue", "eve")["token"]
    cluster.run("load", "pay", *wages(SCRATCH / "disk/*/pay.csv"))
    cluster.run("grant", "pay", *CLOSING)
    (root / "latest").symlink_to("gone")
    cluster.run("down", "--dir", cluster.folder)
    cluster.run("up", "--dir", cluster.folder, "--load-root", root)
    assert_refused(cluster, "load", "mine", *wages(root / "monday/pay.csv"), token=eve)
    cluster.run("load", "hers", *wages(root / "monday/pay.csv"), token=cluster.user("ann"))

    moved = shutil.move(file, SCRATCH / "pay.csv")
    cluster.run("rm", "--graph", "pay")
    cluster.run("load", "pay", *wages(moved))
    cluster.run("load", "mine", "--edges", write(root / "own.csv"), token=eve)


def test_a_root_that_is_added_later_does_not_open_a_closed_column() -> None:
    check_later_root(SCRATCH / "disk")


def test_nor_does_one_that_is_a_link() -> None:
    check_later_root(ROOT)
