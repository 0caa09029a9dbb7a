"""Documents go stale when files move. These tests say so at once."""
import os
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]
JOURNAL = ROOT / "journal"
ENTRIES = sorted(JOURNAL.rglob("*.md"))
# The journal's entries are left out, because they describe the code as it was at the time.
DOCUMENTS = [ROOT / "README.md", ROOT / "CHANGELOG.md", *sorted(JOURNAL.rglob("README.md")), *sorted(ROOT.glob("tests/*/*.md")),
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


def dead_links(document: Path) -> list[str]:
    dead = []
    for path, anchor in relative_links(document):
        target = document.parent / path if path else document
        if not target.exists() or (anchor and anchor not in anchors(target)):
            dead.append(f"{document.name}: {path}#{anchor}")
    return dead


@each_document
def test_links_lead_somewhere(document):
    assert not dead_links(document)


def test_links_between_the_journals_entries_lead_somewhere() -> None:
    links = [(entry.name, (entry.parent / path).resolve()) for entry in ENTRIES for path, _ in relative_links(entry)]
    assert not [(name, target) for name, target in links if JOURNAL in target.parents and not target.exists()]


def test_links_in_the_packages_documents_lead_somewhere(tmp_path: Path) -> None:
    subprocess.run(["cmake", "-D", f"SOURCE={ROOT}", "-D", "DESTINATION=/doc", "-P", ROOT / "cmake/documents.cmake"],
                   env=os.environ | {"DESTDIR": str(tmp_path)}, check=True)
    assert not [link for page in tmp_path.rglob("*.md") for link in dead_links(page)]
    readme = (tmp_path / "doc/README.md").read_text()
    assert "[Limits](docs/limits.md)" in readme
    assert "the journal (`journal/README.md` in the source)" in readme


@each_document
def test_cited_paths_exist(document):
    # A module may be cited without the suffixes of its files.
    assert not [path for path in cited_paths(document)
                if not any(ROOT.glob(path)) and not any(ROOT.glob(path + ".*"))]


def test_the_manual_stays_short() -> None:
    def words(*pages: Path) -> int:
        return sum(len(page.read_text().split()) for page in pages)

    assert words(ROOT / "README.md") <= 800
    assert words(ROOT / "README.md", *(ROOT / "docs").glob("*.md")) <= 30_000


def test_all_data_is_cited():
    cited = {(document.parent / path).resolve() for document in DOCUMENTS + ENTRIES
             for path, _ in relative_links(document)}
    assert not [path for path in (ROOT / "docs/data").rglob("*.*") if not {path, path.parent} & cited]
