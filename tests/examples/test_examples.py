"""The examples in README.md and docs/ work as they are written."""
import os
import re
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

from examples import ROOT, all_examples, can_be_run
from scenarios import TRAIN, write_scenario

pytestmark = pytest.mark.timeout(900)

# What a reader would put in the place of these words.
STAND_INS = {r"\bFILE\b|\bSCENARIO(\.toml)?": "scenario.toml", r"\bDIR\b": "kept", r"\bNAME\b": "rotate",
             r"\bN\b|\bRANKS_PER_HOST\b": "2", r"\bOUT\b": "out.json", r"/tmp/fabric\b": "$HOME/fabric"}

# These commands expect a fabric to be running. It has every node that the documents name.
NEEDS_FABRIC = re.compile(r"weft (bench|capture|drain|explain|fault|key|send|status|trace|undrain)\b")
FABRIC = "weft up --leaves 4 --spines 8 --hosts-per-leaf 2"

# What the fragments of a program leave to the reader.
C_FRAME = """#include <stdio.h>
#include <weft/weft.h>
int main(void) {
  weft_client* client; weft_group_id id; weft_group* group; weft_request* request;
  int rank = 0, size = 1, hosts[] = {0};
  size_t count = 1000, bytes = 4000;
  void *input, *output;
  %s
}"""
PYTHON_FRAME = "import torch\ngroup_id, rank, hosts = bytes(range(16)), 0, [0]\n%s"
ONE_RANK = ("export WEFT_SOCKET=$HOME/.local/state/weft/fabric/host0/socket "
            "RANK=0 WORLD_SIZE=1 MASTER_ADDR=127.0.0.1 MASTER_PORT=0")


def each(language):
    return pytest.mark.parametrize("example", all_examples(language), ids=str)


@pytest.fixture
def shell(program, tmp_path):
    """Runs lines in a stand-in for the checkout, which is also the user's home."""
    for entry in ROOT.iterdir():
        if not entry.name.startswith(("build", ".")):
            (tmp_path / entry.name).symlink_to(entry)
    (tmp_path / "build").symlink_to(program.parent)
    (tmp_path / "checkpoint.bin").write_bytes(os.urandom(1 << 20))
    write_scenario(tmp_path, [TRAIN | {"steps": 1}])
    environment = {name: value for name, value in os.environ.items() if not name.startswith("WEFT_")}
    environment |= {"HOME": str(tmp_path), "OMP_NUM_THREADS": "1",
                    "PATH": f"{program.parent}:{Path(sys.executable).parent}:{os.environ['PATH']}"}

    def run(*lines):
        done = subprocess.run(["bash", "-exc", "\n".join(lines)], cwd=tmp_path, env=environment, text=True,
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
        assert done.returncode == 0, done.stdout
        return done.stdout

    yield run
    for file in [*tmp_path.glob(".local/**/cluster.toml"), *tmp_path.glob("fabric/cluster.toml")]:
        subprocess.run([program, "down", "--fabric", file.parent], capture_output=True)


def as_script_line(command):
    command = re.sub(r" \[[^]]*\]", "", command)  # What is optional is only checked.
    for word, stand_in in STAND_INS.items():
        command = re.sub(word, stand_in, command)
    # These say with 1 that a link has failed, or that a file was saved, as the lines before arrange.
    if re.search(r"weft (status|send --cancel)", command):
        return command + " || [ $? = 1 ]"
    # A bare `wait` would succeed whatever its jobs did.
    return re.sub(r"\bwait$", "for job in $(jobs -p); do wait $job; done", command)


@pytest.mark.parametrize(
    "example", [each for each in all_examples("sh") if any(map(can_be_run, each.commands()))], ids=str)
def test_commands_succeed(example, shell):
    lines = [as_script_line(command) for command in example.commands() if can_be_run(command)]
    if NEEDS_FABRIC.search(example.text) and "weft up" not in example.text:
        lines.insert(0, FABRIC)
    shell(*lines)


def test_the_quick_start_shows_the_link_that_it_breaks(shell):
    [example] = [each for each in all_examples("sh") if "README" in str(each) and "weft fault" in each.text]
    lines = [as_script_line(command) for command in example.commands() if "compare" not in command]
    assert "leaf0>spine1 loses every packet" in shell(*filter(can_be_run, lines))


@each("sh")
def test_commands_name_only_options_and_files_that_exist(example, program):
    for command in example.commands():
        words = shlex.split(re.sub(r"[][]|^sudo ", "", command))
        name = Path(words[0]).name
        if name in ("weft", "weftd", "weft-controller"):
            subcommands = re.match(r"\S+((?: [a-z]+(?= |$))*)", " ".join(words))[1].split()
            asked = [program.with_name(name), *subcommands]
        elif re.fullmatch(r"(bench|tools)/\S+\.py", words[0]):
            asked = ["cat", ROOT / words[0]]
        elif name == "dev":
            assert re.search(rf"(?m)^  {words[1]} ", subprocess.check_output([ROOT / "dev", "help"], text=True))
            continue
        else:
            continue
        known = subprocess.check_output(asked if asked[0] == "cat" else [*asked, "--help"], text=True)
        options = [word.split("=")[0] for word in words if re.match(r"--?[a-z]", word)]
        assert [option for option in options if not re.search(rf"{option}(?![\w-])", known)] == [], command
        assert all((ROOT / word).exists() for word in words if word.startswith("scenarios/")), command


@each("c")
def test_a_fragment_of_c_runs(example, shell, tmp_path):
    (tmp_path / "rank.c").write_text(C_FRAME % example.text)
    shell("cc -Wall -Werror rank.c -Iinclude -Lbuild -lweft -Wl,-rpath,$HOME/build -o rank", FABRIC,
          ONE_RANK, './rank 2>errors; cat errors; [ ! -s errors ]')


@each("python")
def test_a_fragment_of_python_runs(example, shell, tmp_path):
    # NCCL cannot start without a GPU, so Gloo takes its place.
    (tmp_path / "rank.py").write_text(PYTHON_FRAME % example.text.replace("cuda:nccl", "cuda:gloo"))
    shell(FABRIC, ONE_RANK, "python rank.py")


@each("toml")
def test_a_file_is_accepted(example, shell, tmp_path):
    if "[[job]]" in example.text:
        (tmp_path / "example.toml").write_text(example.text)
        shell("weft sim example.toml")
    else:
        # Asked for a host that it lacks, a daemon reads the file and stops before it opens a port.
        (tmp_path / "example").mkdir()
        (tmp_path / "example/cluster.toml").write_text(example.text)
        assert "has no host called" in shell("! weftd --fabric example host30000")


@each("dot")
def test_a_cabling_plan_carries_an_all_reduce(example, shell, tmp_path):
    (tmp_path / "hall.dot").write_text(example.text)
    shell("weft up --cabling hall.dot", "weft bench allreduce -b 64KiB -e 64KiB")


def test_no_language_goes_unchecked():
    assert {example.language for example in all_examples()} == {"sh", "c", "python", "toml", "dot"}
