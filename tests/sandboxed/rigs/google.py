"""A model of the calls of Google's XML API that an export makes. No emulator has them."""

import hashlib
import itertools
import os
import threading
from dataclasses import dataclass
from email.message import Message
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from .clouds import forget_clouds

Answer = tuple[int, dict[str, str], bytes]


@dataclass
class Stored:
    body: bytes
    generation: int

    def tag(self) -> str:
        return f'"{hashlib.md5(self.body).hexdigest()}"'


def error(status: int, code: str) -> Answer:
    return status, {}, f"<Error><Code>{code}</Code></Error>".encode()


class GoogleModel:
    """The bucket `lake`."""

    url = "gs://lake"
    endpoint = "http://127.0.0.1:4444"

    def __init__(self) -> None:
        forget_clouds()
        self._objects: dict[str, Stored] = {}
        self._uploads: dict[str, dict[int, bytes]] = {}
        self._numbers = itertools.count(1)
        self._lock = threading.Lock()
        model = self

        class Handler(BaseHTTPRequestHandler):
            protocol_version = "HTTP/1.1"
            disable_nagle_algorithm = True

            def answer(self) -> None:
                body = self.rfile.read(int(self.headers.get("content-length", 0)))
                with model._lock:
                    status, headers, body = model._serve(self.command, self.path, self.headers, body)
                self.send_response_only(status)
                for name, value in {**headers, "content-length": str(len(body))}.items():
                    self.send_header(name, value)
                self.end_headers()
                self.wfile.write(b"" if self.command == "HEAD" else body)

            do_GET = do_HEAD = do_PUT = do_POST = do_DELETE = answer

        ThreadingHTTPServer.request_queue_size = 128
        server = ThreadingHTTPServer(("127.0.0.1", 4444), Handler)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        os.environ.update(GOOGLE_BASE_URL=self.endpoint, GOOGLE_BEARER_TOKEN="a-token")

    def put(self, key: str, body: bytes) -> Answer:
        stored = self._objects[key] = Stored(body, next(self._numbers))
        return 200, {"etag": stored.tag()}, f"<R><ETag>{stored.tag()}</ETag></R>".encode()

    def sizes(self, folder: str) -> dict[str, int]:
        """The objects below a folder, at one moment."""
        return {name: len(body) for name, body in self.objects(folder).items()}

    def objects(self, folder: str) -> dict[str, bytes]:
        """All that is below a folder, by its path from there."""
        with self._lock:
            below = {key: it.body for key, it in self._objects.items() if key.startswith(f"{folder}/")}
        return {key.removeprefix(f"{folder}/"): body for key, body in below.items()}

    def _serve(self, method: str, target: str, headers: Message, body: bytes) -> Answer:
        url = urlsplit(target)
        key = unquote(url.path).removeprefix("/lake").removeprefix("/")
        query = dict(parse_qsl(url.query, keep_blank_values=True))
        stored = self._objects.get(key)
        if headers.get("authorization") != "Bearer a-token":
            return error(401, "AuthenticationRequired")
        if not key:
            return self._list(query.get("prefix", ""), "delimiter" in query)
        if "uploads" in query or "uploadId" in query:
            return self._upload(method, key, query, body)
        if headers.get("x-goog-if-generation-match") not in (None, str(stored.generation if stored else 0)):
            return error(412, "PreconditionFailed")
        if source := headers.get("x-goog-copy-source"):
            original = self._objects.get(unquote(source).removeprefix("lake/"))
            return self.put(key, original.body) if original else error(404, "NoSuchKey")
        if method == "PUT":
            return self.put(key, body)
        if not stored:
            return error(404, "NoSuchKey")
        if method == "DELETE":
            del self._objects[key]
            return 204, {}, b""
        facts = {"etag": stored.tag(), "x-goog-generation": str(stored.generation)}
        facts["last-modified"] = "Thu, 01 Jan 2026 00:00:00 GMT"
        if "range" not in headers:
            return 200, facts, stored.body
        first, last = map(int, headers["range"].removeprefix("bytes=").split("-"))
        part = stored.body[first : last + 1]
        return (
            206,
            facts | {"content-range": f"bytes {first}-{first + len(part) - 1}/{len(stored.body)}"},
            part,
        )

    def _upload(self, method: str, key: str, query: dict[str, str], body: bytes) -> Answer:
        if "uploads" in query:
            upload = str(next(self._numbers))
            self._uploads[upload] = {}
            return 200, {}, f"<R><UploadId>{upload}</UploadId></R>".encode()
        if query["uploadId"] not in self._uploads:
            return error(404, "NoSuchUpload")
        if method == "PUT":
            self._uploads[query["uploadId"]][int(query["partNumber"])] = body
            return 200, {"etag": Stored(body, 0).tag()}, b""
        parts = self._uploads.pop(query["uploadId"])
        return (
            self.put(key, b"".join(parts[it] for it in sorted(parts))) if method == "POST" else (204, {}, b"")
        )

    def _list(self, prefix: str, is_of_one_folder: bool) -> Answer:
        files, folders = [], set()
        for key, stored in sorted(it for it in self._objects.items() if it[0].startswith(prefix)):
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if slash and is_of_one_folder:
                folders.add(f"<CommonPrefixes><Prefix>{escape(prefix + name)}/</Prefix></CommonPrefixes>")
            else:
                facts = f"<Size>{len(stored.body)}</Size><ETag>{stored.tag()}</ETag>"
                time = "<LastModified>2026-01-01T00:00:00Z</LastModified>"
                files.append(f"<Contents><Key>{escape(key)}</Key>{facts}{time}</Contents>")
        return 200, {}, f"<ListBucketResult>{''.join([*files, *sorted(folders)])}</ListBucketResult>".encode()
