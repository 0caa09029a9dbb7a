#!/usr/bin/env python3
"""Writes the list of known issues, the README's worst few, and the journal's two indexes, from their entries."""
import re
from collections import defaultdict
from pathlib import Path

from known_issues import KINDS, ROOT, Issue, read_issues

NOTICE = "<!-- Written by tools/make_lists.py. Edit the entries, and run that. -->"
END_OF_LIST = "<!-- End of what it writes. -->"

JOURNAL = """# The journal

One file for each decision that mattered: the problem and how we knew, the options with their numbers
and commits, why one won, and what we guessed wrong. If you read three, read [few-paths](few-paths.md),
[congestion-from-host-clocks](congestion-from-host-clocks.md) and [windows](windows.md). [Bugs](bugs/README.md) have a folder of their own.

To add an entry, write its title, a blank line, and then `> **Topic.** The short of it.` Then run `tools/make_lists.py`."""

BUGS = """# The journal of bugs

Each entry says how a bug showed, what caused it, how it was mended, which test shows it, and what the mend cost.
[The known issues](../../docs/known-issues.md) are those that are still open. Entries begin [as the journal's others do](../README.md), and their topic is the release that had the bug.

Reviews of commit 9d21989 found 90 bugs, whose letters give their kind: **W** a wrong answer or a loss, **H** a hang or a crash, **S** security,
**F** work that failed although a path survived, **T** a promise about time or blame. **N** marks those that were found while these were being mended."""

KNOWN_ISSUES = """# Known issues

These bugs are open, the worst first. Each that can be shown has [a test](tests/open_bugs/README.md) that is expected to fail."""


def page(*paragraphs: str) -> str:
    return "\n\n".join(filter(None, [NOTICE, *paragraphs])) + "\n"


def journal_index(folder: Path, introduction: str) -> str:
    topics = defaultdict(list)
    for entry in sorted(set(folder.glob("*.md")) - {folder / "README.md"}):
        header = re.match(r"# (.+)\n\n> \*\*(.+?)\.\*\*(.*)", entry.read_text())
        if not header:
            raise ValueError(f"{entry} must begin with '# Title', a blank line, and '> **Topic.** The short of it.'")
        title, topic, summary = header.groups()
        topics[topic].append(f"- [{title}]({entry.name}){'.' if summary else ''}{summary}")
    return page(introduction, *(f"## {topic}\n\n" + "\n".join(topics[topic]) for topic in sorted(topics)))


def list_item(issue: Issue) -> str:
    files = {name: f"tests/open_bugs/{name}.py" for name in issue.scripts} | issue.cases
    tests = ", ".join(f"[test]({file})" for file in dict.fromkeys(files.values()))
    return "- " + " ".join(issue.text.split()) + (f" ({tests})" if tests else "")


def known_issues_page(issues: list[Issue]) -> str:
    paragraphs = [KNOWN_ISSUES]
    for kind, (heading, introduction) in KINDS.items():
        items = [list_item(issue) for issue in issues if issue.kind == kind]
        paragraphs += [f"## {heading}", introduction, "\n".join(items) or "None is known."]
    # Entries give their links from the repository's root, and this page is in docs/.
    return re.sub(r"\]\((?!\w+:)(docs/)?", lambda link: "](" if link[1] else "](../", page(*paragraphs))


def with_headlines(readme: str, issues: list[Issue]) -> str:
    before, _, rest = readme.partition(NOTICE)
    _, end, after = rest.partition(END_OF_LIST)
    if not end:
        raise ValueError(f"README.md must have the lines '{NOTICE}' and '{END_OF_LIST}'")
    return before + page("\n".join(f"- {issue.headline}" for issue in issues if issue.headline), end) + after[1:]


def lists(root: Path = ROOT) -> dict[Path, str]:
    """What each file should hold."""
    issues = read_issues(root)
    return {
        root / "README.md": with_headlines((root / "README.md").read_text(), issues),
        root / "docs/known-issues.md": known_issues_page(issues),
        root / "journal/README.md": journal_index(root / "journal", JOURNAL),
        root / "journal/bugs/README.md": journal_index(root / "journal/bugs", BUGS),
    }


if __name__ == "__main__":
    try:
        for file, text in lists().items():
            file.write_text(text)
    except ValueError as error:
        raise SystemExit(str(error)) from None
