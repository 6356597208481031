"""Emulators of Azure's and Google's stores, on loopback. Each sets the variables that lead to it."""

import base64
import hmac
import os
import subprocess
from typing import Any
from urllib.parse import urlencode
from xml.etree import ElementTree

import pyarrow.fs
import requests

from .cluster import SCRATCH
from .waiting import until


def forget_clouds() -> None:
    """Leaves later processes no credentials but those that the test gives them."""
    prefixes = ("AWS_", "AZURE_", "GOOGLE_", "CLOUDSDK_", "PYICEBERG_", "STORAGE_EMULATOR_")
    for variable in [it for it in os.environ if it.startswith(prefixes) or it.lower().endswith("_proxy")]:
        del os.environ[variable]


def serve(name: str, port: int, *command: str, **variables: str) -> subprocess.Popen[bytes]:
    """Starts a server, and waits until it answers."""
    log = (SCRATCH / f"{name}.log").open("a")
    server = subprocess.Popen(command, env=os.environ | variables, stdout=log, stderr=log)

    def answers() -> bool:
        try:
            requests.get(f"http://127.0.0.1:{port}/", timeout=5)
        except requests.RequestException:
            return False
        return True

    until(name, answers)
    return server


class Azurite:
    """The container `lake` of the account `bank`, on Microsoft's emulator. That checks signatures."""

    url = "abfss://lake@bank.dfs.core.windows.net"
    endpoint = "http://127.0.0.1:10000/bank"
    key = base64.b64encode(b"a key for tests").decode()

    def __init__(self) -> None:
        forget_clouds()
        flags = "--blobHost 127.0.0.1 --inMemoryPersistence --disableTelemetry --skipApiVersionCheck --silent"
        self.server = serve(
            "azurite", 10000, "azurite-blob", *flags.split(), AZURITE_ACCOUNTS=f"bank:{self.key}"
        )
        self.files = pyarrow.fs.AzureFileSystem(
            "bank",
            account_key=self.key,
            blob_storage_authority="127.0.0.1:10000",
            blob_storage_scheme="http",
            dfs_storage_authority="127.0.0.1:10000",
            dfs_storage_scheme="http",
        )
        self.files.create_dir("lake")
        self.options: dict[str, Any] = {
            "azure_storage_endpoint": self.endpoint,
            "azure_storage_account_name": "bank",
            "azure_storage_account_key": self.key,
            "azure_allow_http": "true",
        }
        os.environ.update({name.upper(): value for name, value in self.options.items()})

    def signature(self) -> str:
        """A shared access signature for the whole account."""
        fields = {"sp": "rwdlac", "ss": "b", "srt": "sco", "se": "2999-01-01T00:00:00Z", "sv": "2019-12-12"}
        signed = "bank\n{sp}\n{ss}\n{srt}\n\n{se}\n\n\n{sv}\n".format_map(fields)
        digest = hmac.digest(base64.b64decode(self.key), signed.encode(), "sha256")
        return urlencode(fields | {"sig": base64.b64encode(digest).decode()})

    def put(self, key: str, body: bytes) -> None:
        with self.files.open_output_stream(f"lake/{key}", compression=None) as file:
            file.write(body)

    def sizes(self, folder: str) -> dict[str, int]:
        """The objects below a folder, as one request lists them."""
        query = f"restype=container&comp=list&prefix={folder}/&{self.signature()}"
        blobs = ElementTree.fromstring(requests.get(f"{self.endpoint}/lake?{query}").content).iter("Blob")
        sizes = {it.findtext("Name", ""): it.findtext("Properties/Content-Length", "") for it in blobs}
        return {name.removeprefix(f"{folder}/"): int(size) for name, size in sizes.items()}

    def objects(self, folder: str) -> dict[str, bytes]:
        """All that is below a folder, by its path from there."""
        listed = self.files.get_file_info(pyarrow.fs.FileSelector(f"lake/{folder}", True, True))
        paths = [it.path for it in listed if it.is_file]
        return {it.removeprefix(f"lake/{folder}/"): self.files.open_input_file(it).read() for it in paths}


class FakeGcs:
    """The bucket `lake` on fake-gcs-server. Of Google's XML API it has only listing and reading."""

    url = "gs://lake"
    endpoint = "http://127.0.0.1:4443"

    def __init__(self) -> None:
        forget_clouds()
        flags = "-scheme http -host 127.0.0.1 -port 4443 -public-host 127.0.0.1:4443 -backend memory"
        serve("fake-gcs", 4443, "fake-gcs-server", *flags.split())
        requests.post(f"{self.endpoint}/storage/v1/b", json={"name": "lake"}).raise_for_status()
        os.environ.update(GOOGLE_BASE_URL=self.endpoint, GOOGLE_BEARER_TOKEN="a-token")

    def put(self, key: str, body: bytes) -> None:
        where = {"uploadType": "media", "name": key}
        requests.post(f"{self.endpoint}/upload/storage/v1/b/lake/o", body, params=where).raise_for_status()
