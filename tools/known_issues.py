"""Reads the open bugs from tests/open_bugs/issues/. The README beside that folder explains the fields."""
import tomllib
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

ROOT = Path(__file__).resolve().parents[1]

# Each kind's heading and introduction, the worst kind first.
KINDS = {
    "wrong answer": ("Wrong answers and losses", ""),
    "hang": ("Hangs and crashes", ""),
    "tenants": ("Tenants of a shared daemon", "A tenant is any other user of [a shared daemon](docs/service.md#several-users). "
                "Share one only among users who do not attack each other."),
    "needless failure": ("Needless failures",
                         "Each gives an explicit error, and a longer timeout or a drain of the bad link often helps."),
    "limit": ("Slow steps, late reactions and wrong blame",
              "These break [the promises](docs/promises.md) of 1.3 times the ideal, of 5 ms and of 2 ms, or blame the wrong link. "
              "[Drawn worlds](docs/findings.md#drawn-worlds) show how often."),
}


@dataclass
class Issue:
    name: str
    kind: str
    text: str
    rank: int = 1000
    headline: str = ""
    scripts: dict[str, dict[str, Any]] = field(default_factory=dict)
    cases: dict[str, str] = field(default_factory=dict)


def read_issue(file: Path) -> Issue:
    try:
        issue = Issue(file.stem, **tomllib.loads(file.read_text()))
    except (TypeError, tomllib.TOMLDecodeError) as error:
        raise ValueError(f"{file}: {error}") from None
    if issue.kind not in KINDS:
        raise ValueError(f"{file}: `kind` must be one of {list(KINDS)}")
    return issue


def read_issues(root: Path = ROOT) -> list[Issue]:
    """The worst first."""
    issues = map(read_issue, (root / "tests/open_bugs/issues").glob("*.toml"))
    return sorted(issues, key=lambda issue: (list(KINDS).index(issue.kind), issue.rank, issue.name))


def read_scripts() -> dict[str, dict[str, Any]]:
    return {name: script for issue in read_issues() for name, script in issue.scripts.items()}
