"""Finds the examples in the documents, and says which commands in them cannot be run by a test."""
import re
from dataclasses import dataclass
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
DOCUMENTS = [ROOT / "README.md", *sorted((ROOT / "docs").glob("*.md"))]

# An indented block is an example if it starts like this. The others are pictures and formulas.
COMMAND = re.compile(r"(\$ |sudo |[A-Z_]+=\S* )*(weft [a-z-]|weftd -|weft-controller -|\./|build/\w+ |"
                     r"(bench|tools|deploy)/\S+\.(py|sh)\b|"
                     r"(apt|cc|cmake|export|for|ninja|pip|python3|sbatch|systemctl|torchrun) )")

# Every other command is run as it is written. Of these, the options and files are still checked.
NOT_RUN = {
    r"^\./dev |^pip install|^python3 -m venv": "CI runs it, or what it runs, or a smaller case of that",
    r"^(apt|install|systemctl|sbatch) |/etc/weft|/run/weft": "./dev service runs it, on systems of its own",
    r"^sudo |^weft (setup|export|check)\b": "it needs root or a real network: see tests/system and ./dev referee",
    r"\.\.\.|^weft start|^weftd|^weft-controller|--fabric (DIR|F)\b": "it needs other machines",
    r"scenarios/run-|^bench/|^tools/judge|relay_chain|--seeds \d{4}":
        "it is a measurement, which needs minutes or a quiet machine",
    r"^weft cabling |--cabling ": "it needs a cabling plan: see tests/system/test_cabling.py",
    r"check_on_gpu|^export .*(NCCL|/path/to|FABRIC)": "it needs a GPU",
}


@dataclass
class Example:
    document: Path
    line: int
    language: str  # "sh" for an indented block.
    text: str

    def __str__(self):
        return f"{self.document.relative_to(ROOT)}:{self.line}"

    def commands(self):
        """Each on one line, without its comment. After a prompt, the other lines are its output."""
        lines = [line.strip() for line in re.sub(r"\\\n\s*|\n\s*(?=\[)", " ", self.text).splitlines()]
        if lines[0].startswith("$ "):
            lines = [line[2:] for line in lines if line.startswith("$ ")]
        return [command for line in lines if (command := re.sub(r"(^|\s+)#.*", "", line))]


def examples_in(document):
    text = document.read_text()
    for block in re.finditer(r"(?ms)^```(\w*)\n(.*?)^```$|(?<=\n\n)((?:^    [^\n]*\n\n?)+)", text):
        line = 1 + text.count("\n", 0, block.start())
        if block[1]:
            yield Example(document, line, block[1], block[2])
        elif block[3] and "──" not in block[3] and COMMAND.match(block[3].strip()):
            yield Example(document, line, "sh", block[3])


def all_examples(language=None):
    return [example for document in DOCUMENTS for example in examples_in(document)
            if language in (None, example.language)]


def can_be_run(command):
    return not any(re.search(pattern, command) for pattern in NOT_RUN)
