"""Documents go stale when files move. These tests say so at once."""
import re
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
INDEX = ROOT / "journal/README.md"
# The journal's entries are left out, because they describe the code as it was at the time.
DOCUMENTS = [ROOT / "README.md", INDEX, *sorted(ROOT.glob("tests/*/*.md")),
             *sorted((ROOT / "docs").rglob("*.md"))]
SOURCE_FOLDERS = "bench|deploy|docs|examples|include|journal|lab|plugins|python|scenarios|src|tests|tools|web"

each_document = pytest.mark.parametrize("document", DOCUMENTS,
                                        ids=lambda path: str(path.relative_to(ROOT)))


def relative_links(document):
    """Pairs of a path, which is empty within the document itself, and a heading's anchor."""
    return re.findall(r"\]\((?!\w+:)([^)#\s]*)#?([^)\s]*)\)", document.read_text())


def anchors(document):
    return {re.sub(r"[^\w\- ]", "", heading).lower().replace(" ", "-")
            for heading in re.findall(r"(?m)^#+ (.*)", document.read_text())}


def cited_paths(document):
    """Words that begin with one of the repository's folders, with any {a,b} in them expanded."""
    for path in re.findall(rf"(?<![\w/.-])(?:{SOURCE_FOLDERS})/[\w/.*{{}},-]*", document.read_text()):
        before, choices, after = re.match(r"([^{]*)(?:{(.*?)})?(.*)", path.rstrip(".,")).groups("")
        yield from (before + choice + after for choice in choices.split(","))


def test_the_journal_lists_each_entry_once():
    entries = [path.name for path in INDEX.parent.glob("*.md") if path != INDEX]
    assert sorted(path for path, _ in relative_links(INDEX) if "/" not in path) == sorted(entries)


@each_document
def test_links_lead_somewhere(document):
    broken = []
    for path, anchor in relative_links(document):
        target = document.parent / path if path else document
        if not target.exists() or (anchor and anchor not in anchors(target)):
            broken.append(f"{path}#{anchor}")
    assert not broken


@each_document
def test_cited_paths_exist(document):
    # A module may be cited without the suffixes of its files.
    assert not [path for path in cited_paths(document)
                if not any(ROOT.glob(path)) and not any(ROOT.glob(path + ".*"))]


def test_all_data_is_cited():
    cited = {(document.parent / path).resolve() for document in DOCUMENTS + list(INDEX.parent.glob("*.md"))
             for path, _ in relative_links(document)}
    assert not [path for path in (ROOT / "docs/data").rglob("*.*") if not {path, path.parent} & cited]
