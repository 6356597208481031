"""Changes Rust source by what it says, not by where it is, so that a bug outlives most rewording."""

import re
from dataclasses import dataclass
from pathlib import Path

TOKEN = re.compile(r"\$\w+|\w+|\S")
SPACE_OR_COMMENT = r"(?:\s|//[^\n]*\n)*"


class Outdated(Exception):
    pass


@dataclass
class Edit:
    """Replaces the one place in a crate that reads like `old`, in whichever file and however it is laid out.

    In `old`, `$name` stands for any identifier and `$NAME` for the shortest text that fits within one
    statement. `new` can use both, and `$0` is the whole match.
    """

    crate: str
    old: str
    new: str

    def apply(self, root: Path):
        pattern = self._pattern()
        files = sorted((root / self.crate / "src").rglob("*.rs"))
        places = [(file, match) for file in files for match in pattern.finditer(file.read_text())]
        if len(places) != 1:
            raise Outdated(f"{len(places)} places in {self.crate} read like `{self.old}`, and one must")
        file, match = places[0]
        captured = {"0": match[0], **match.groupdict()}
        new = re.sub(r"\$(\w+)", lambda name: captured[name[1]], self.new)
        file.write_text(match.string[: match.start()] + new + match.string[match.end() :])

    def _pattern(self) -> re.Pattern:
        seen = set()
        parts = []
        for token in TOKEN.findall(self.old):
            name = token[1:]
            if not token.startswith("$"):
                parts.append(rf"\b{token}\b" if token.isidentifier() else re.escape(token))
            elif name in seen:
                parts.append(f"(?P={name})")
            else:
                seen.add(name)
                parts.append(f"(?P<{name}>[^;]+?)" if name.isupper() else rf"\b(?P<{name}>\w+)\b")
        return re.compile(SPACE_OR_COMMENT.join(parts))
