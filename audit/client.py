"""Talks to a cluster as users do, by command line and HTTP, and records each exchange."""

import http.client
import json
import os
import socket
import ssl
import subprocess
import time
import uuid
from dataclasses import dataclass
from pathlib import Path
from urllib.parse import urlsplit

from .record import Record

STUCK_SECONDS = 300
"""Far longer than any fault lasts. Whatever takes longer than this is stuck."""


TRY_AGAIN = ("unavailable", "not_leader", "busy")


class Stuck(Exception):
    pass


@dataclass
class Answer:
    status: int
    body: bytes

    @property
    def accepted(self) -> bool:
        return self.status < 300

    @property
    def said(self) -> str:
        return self.body[:300].decode(errors="replace")

    def json(self):
        return json.loads(self.body)


def until(what: str, attempt):
    """Repeats `attempt` until it returns something."""
    deadline = time.monotonic() + STUCK_SECONDS
    while not (outcome := attempt()):
        if time.monotonic() > deadline:
            raise Stuck(what)
        time.sleep(0.2)
    return outcome


def has_only_open_gauges(reply: bytes) -> bool:
    """Whether it is what `/metrics` gives for any token, on a coordinator that cannot check one now."""
    names = {line.partition(b" ")[0] for line in reply.splitlines() if not line.startswith(b"#")}
    return names in ({b"phantom_leader"}, {b"phantom_leader", b"phantom_catalogue_waits"})


def error_kind(reply) -> str | None:
    return reply["error"]["kind"] if isinstance(reply, dict) and "error" in reply else None


class Client:
    """One user of the cluster: the operator, unless another's token is given. An empty token is nobody's."""

    def __init__(self, binary: Path, urls: list[str], credentials: Path, record: Record, token=None):
        self.binary = binary
        self.urls = urls
        self.credentials = credentials
        self.record = record
        self.tls = ssl.create_default_context(cafile=credentials / "ca.pem")
        if token is None:
            token = (credentials / "token").read_text().strip()
        self._headers = {"Content-Type": "application/json"}
        if token:
            self._headers["Authorization"] = f"Bearer {token}"
        self._environment = os.environ | {
            "PHANTOM_CLUSTER": ",".join(urls),
            "PHANTOM_CA": str(credentials / "ca.pem"),
            "PHANTOM_TOKEN": token,
        }

    def with_token(self, token: str) -> "Client":
        return Client(self.binary, self.urls, self.credentials, self.record, token)

    def run(self, command: str, *arguments, download=False, event=None, **about):
        """Runs and records a command, again while the cluster is unavailable, and returns its reply."""

        def attempt():
            out = self.record.folder / "downloads" / uuid.uuid4().hex
            call = self.execute(command, *arguments, *(["--out", out] if download else []))
            if download:
                call["files"] = self.record.keep(out)
            self.record.write(event or command, arguments=words, **call, **about)
            return error_kind(call["reply"]) not in TRY_AGAIN and call

        words = [str(argument) for argument in arguments]
        return until(f"phantom {command} {' '.join(words)}", attempt)["reply"]

    def execute(self, *arguments) -> dict:
        """Runs a command once, and leaves it to the caller to record it."""
        start = time.time()
        argv = [str(argument) for argument in (self.binary, "--json", *arguments)]
        try:
            ran = subprocess.run(
                argv, env=self._environment, capture_output=True, text=True, timeout=STUCK_SECONDS
            )
        except subprocess.TimeoutExpired:
            raise Stuck(f"phantom {' '.join(argv[2:])}") from None
        try:
            reply = json.loads(ran.stdout)
        except ValueError:
            reply = {"error": {"kind": "not JSON", "message": ran.stdout[:200] + ran.stderr[-400:]}}
        return {"start": start, "exit": ran.returncode, "said": ran.stderr[-600:], "reply": reply}

    def request(self, url: str, path: str, body=None, seconds=2.0, method=None) -> tuple[int | None, bytes]:
        """One request to one process. The status is `None` if it gave no answer."""
        response, reply = self._exchange(url, path, body, seconds, method)
        return response.status if response else None, reply

    def uptime(self) -> float | None:
        """For how many seconds the cluster has had a leader, if it has one now."""
        for url in self.urls:
            response, _ = self._exchange(url, "/readyz", None, 2.0, None)
            if response and (moment := response.getheader("Phantom-Moment")):
                return int(moment.partition("-")[2]) / 1000
        return None

    def _exchange(
        self, url: str, path: str, body: dict | bytes | None, seconds: float, method: str | None
    ) -> tuple[http.client.HTTPResponse | None, bytes]:
        address = urlsplit(url)
        payload = json.dumps(body) if isinstance(body, dict) else body
        connection = http.client.HTTPConnection(address.netloc)
        try:
            plain = socket.create_connection((address.hostname, address.port), seconds)
            plain.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, True)
            connection.sock = self.tls.wrap_socket(plain, server_hostname="phantom")
            connection.request(method or ("POST" if body else "GET"), path, payload, self._headers)
            response = connection.getresponse()
            return response, response.read()
        except (OSError, http.client.HTTPException):
            return None, b""
        finally:
            connection.close()

    def ask(self, path: str):
        """Asks each coordinator in turn, the last to answer first. Returns `None` if none will say."""
        for url in self.urls:
            status, body = self.request(url, path)
            if status == 200:
                self.urls = sorted(self.urls, key=lambda other: other != url)
                return json.loads(body)
        return None

    def try_leader(self, method: str, path: str, body=None) -> Answer | None:
        """Sends a request to each coordinator in turn, until one gives an answer other than "try again"."""
        for url in self.urls:
            status, reply = self.request(url, path, body, seconds=20, method=method)
            is_unchecked = "Authorization" in self._headers and status == 200 and has_only_open_gauges(reply)
            if status not in (None, 429, 503) and not is_unchecked:
                return Answer(status, reply)
        return None

    def insist(self, method: str, path: str, body=None) -> Answer:
        """Repeats a request until a leader has decided it."""
        return until(f"{method} {path}", lambda: self.try_leader(method, path, body))
