"""Puts the command's messages into Python's terms: arguments for flags, and methods for commands."""

import re

from .options import Reading, Rows, Scheduling

_SWITCHES = [
    "allow_empty",
    "allow_unmarked",
    "allow_unmatched",
    "decimal_comma",
    "string_ids",
    "undirected",
    "header",
    "amounts",
    "join",
    "replace",
]
_ARGUMENTS = [
    *(name for kind in (Reading, Rows, Scheduling) for name in kind.__optional_keys__),
    *(
        "edges",
        "vertices",
        "spec",
        "like",
        "mirroring",
        "await_load",
        "loaded_by",
        "limit",
        "latest",
        "time",
        "direction",
        "nodes",
        "machines",
    ),
]
# A flag that is not here is one of a node's or a coordinator's, and stays as the operator would type it.
_FLAGS = {
    **{name: f"{name}=" for name in _ARGUMENTS},
    **{name: f"{name}=True" for name in _SWITCHES},
    "no_header": "header=False",
    "no_sharing": "sharing=False",
    "type": "types=",
    "with": "with_columns=",
}
_COMMANDS = {
    **{
        name: f"cluster.{name}()"
        for name in ("status", "graphs", "loads", "jobs", "batches", "grants", "drain")
    },
    "export": "job.export()",
    "give-up": "cluster.give_up()",
    "quota list": "cluster.quotas()",
    "quota set": "cluster.set_quota()",
    "rerun": "job.rerun()",
    "rm": "remove()",
    "submit": "graph.submit()",
    "token issue": "cluster.issue_token()",
    "up": "phantom.local()",
}
# What a message quotes is the user's own text, and is matched only so that it is passed over.
_TERM = re.compile(
    r"""`phantom (?P<command>[a-z -]+)`|`[^`]*`|"(?:[^"\\]|\\.)*"|"""
    r"""--type (?P<quote>'?)(?P<column>[^\s=]+)=(?P<kind>\w+(?:\(\d+,\d+\))?)(?P=quote)|"""
    r"""(?<![^\s('])--(?P<flag>[a-z]+(?:-[a-z]+)*)(?: <[^>]*>| (?P<value>'[^']*'))?"""
)


def in_python(message: str) -> str:
    return _TERM.sub(_translated, message)


def _translated(term: re.Match[str]) -> str:
    if term["command"] in _COMMANDS:
        return f"`{_COMMANDS[term['command']]}`"
    if term["column"]:
        return f"types={ {term['column']: term['kind']} }"
    argument = _FLAGS.get((term["flag"] or "").replace("-", "_"))
    if argument is None:
        return term[0]
    return argument + (term["value"] or "").replace("'\\'", repr("\\"))
