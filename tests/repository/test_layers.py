"""The architecture's rules: layers depend only downwards, the protocol does no I/O, and what ships
contains nothing of the lab."""
import re
import subprocess
from pathlib import Path

import pytest

ROOT = Path(__file__).resolve().parents[2]


def listed(name, parent):
    names = re.search(rf"set\({name} ([^)]*)\)", (ROOT / "CMakeLists.txt").read_text())[1].split()
    return [f"{parent}/{each}" for each in names]


PURE_LAYERS = listed("core", "src/core")
LAYERS = [*PURE_LAYERS, *listed("product", "src"), *listed("lab", "lab"), "src/cli"]
STRANGERS = {("lab/testbed", "lab/sim")}

# The C functions that a pure layer may call. Listing what is allowed leaves no system call to be
# forgotten.
HARMLESS_C = re.compile(r"""(__)?(mem|str)[a-z]+(_chk)? | bcmp | is[a-z]+ | to(lower|upper)
    | (exp|exp2|expm1|log|log2|log10|log1p|pow|sqrt|cbrt|ceil|floor|trunc|l{0,2}round|nearbyint
       |l{0,2}rint|fmod|fmin|fmax|ldexp|frexp)[fl]?
    | (EVP|CRYPTO_gcm128|OSSL_PARAM)_\w+ | CRYPTO_memcmp | HMAC | XXH\w+
    | OPENSSL_cleanse | compress(Bound)? | uncompress
    | __(cxa|gxx|gcc|dso|stack_chk|assert|asan|ubsan|tsan|aarch64|cpu|ctype|tls|libc_single)_\w+
    | __[a-z]+[dsthx][if][23]? | __dynamic_cast | __errno_location | __once_proxy | pthread_once
    | _Unwind_Resume | _GLOBAL_OFFSET_TABLE_ | malloc | calloc | realloc | free""", re.VERBOSE)
HARMFUL_CPP = re.compile(r"""_clock::now | std::(thread|random_device|filesystem|condition_variable)
    | std::(basic_[io]?fstream|basic_filebuf|cout|cerr|clog|cin)\b | fmt::v\d+::vprint | spdlog::
    | boost::asio::""", re.VERBOSE)
# A failed check is the end of the process, and says so.
LAST_WORDS = "check.cc.o"


def includes(layer):
    for path in (ROOT / layer).rglob("*"):
        if path.suffix in (".cc", ".h"):
            for used in re.findall(r'^#include "((?:core/|lab/)?\w+)/', path.read_text(), re.MULTILINE):
                yield path.relative_to(ROOT), used if used.startswith("lab/") else f"src/{used}"


def outside_calls(library):
    """(object file, symbol) for all that a library needs from outside which could do I/O."""
    listing = subprocess.run(["nm", "--undefined-only", "--demangle", "--print-file-name", library],
                             check=True, capture_output=True, text=True).stdout
    for member, symbol in re.findall(r"\.a:([^:]+): +U (.*)", listing):
        is_cpp = "::" in symbol or " " in symbol
        if HARMFUL_CPP.search(symbol) if is_cpp else not HARMLESS_C.fullmatch(symbol):
            yield member, symbol


def library_of(layer, program):
    return program.parent / layer / f"libweft_{Path(layer).name}.a"


def functions_in(binary):
    listing = subprocess.run(["nm", "--defined-only", "--demangle", binary],
                             check=True, capture_output=True, text=True).stdout
    return set(re.findall(r" [Tt] (weft::.*)", listing))


def layers_linked_into(binary, program):
    """The layers that have an exported function of theirs in a program or a shared library."""
    def exported(layer):
        listing = subprocess.run(["nm", "--extern-only", "--demangle", library_of(layer, program)],
                                 check=True, capture_output=True, text=True).stdout
        return set(re.findall(r" T (weft::.*)", listing))

    linked = functions_in(program.with_name(binary))
    return {layer for layer in LAYERS if layer != "src/cli" and exported(layer) & linked}


def test_every_folder_is_a_layer():
    folders = {str(path.relative_to(ROOT)) for parent in ("src", "src/core", "lab")
               for path in (ROOT / parent).iterdir() if path.is_dir()}
    assert folders - {"src/core"} == set(LAYERS)


@pytest.mark.parametrize("layer", LAYERS)
def test_a_layer_includes_only_those_below_it(layer):
    above = LAYERS[LAYERS.index(layer) + 1:]
    assert [f"{path} includes {used}/" for path, used in includes(layer)
            if used in above or (layer, used) in STRANGERS] == []


@pytest.mark.parametrize("layer", PURE_LAYERS)
def test_the_protocol_does_no_input_or_output(layer, program):
    calls = outside_calls(library_of(layer, program))
    assert [call for call in calls if call[0] != LAST_WORDS] == []


def test_the_check_notices_input_and_output(program):
    assert any("socket" == symbol for _, symbol in outside_calls(library_of("src/io", program)))


@pytest.mark.parametrize("binary, own", [("weftd", "src/daemon"), ("weft-controller", "src/controller")])
def test_what_ships_links_nothing_from_the_lab(binary, own, program):
    linked = layers_linked_into(binary, program)
    assert own in linked
    assert [layer for layer in linked if layer.startswith("lab/")] == []


def test_the_check_notices_the_lab(program):
    assert layers_linked_into("weft", program) >= set(listed("lab", "lab"))


def test_the_client_library_links_neither_the_daemon_nor_the_transport(program):
    # It checks a call's arguments and sizes its workspace by the collectives' own rules, and reads
    # a vote's decision from its memory. But it takes no part in the vote.
    from_the_core = {"src/core/base", "src/core/collective", "src/core/membership", "src/core/settings"}
    voting = re.compile(r"weft::membership::(Service|GroupVote|Agreement|Proposer)::")
    assert list(filter(voting.match, functions_in(program.with_name("libweft.so")))) == []
    assert layers_linked_into("libweft.so", program) - from_the_core == {
        "src/client", "src/client_protocol", "src/io"}


def test_no_two_types_share_a_name():
    """The linker would quietly merge their destructors, and their vectors."""
    files_of = {}
    for path in (path for top in ("src", "lab") for kind in ("h", "cc") for path in ROOT.glob(f"{top}/**/*.{kind}")):
        text = re.sub(r"(?ms)^namespace \{.*?^\}  // namespace$", "", path.read_text())
        namespace = re.search(r"(?m)^namespace ([\w:]+) \{|\Z", text)[1]
        for name in re.findall(r"(?m)^(?:struct|class|enum class) (\w+)(?: [^;\n]*)? \{", text):
            files_of.setdefault((namespace, name), []).append(str(path.relative_to(ROOT)))
    assert {name: files for name, files in files_of.items() if len(files) > 1} == {}
