# shellcheck shell=bash
# Shows each bug that is still open, as an expected failure. Arguments go to pytest.
build_in build programs
use_cached_simulations
need test
use_python tests tests/requirements.txt
is_large_machine || set -- --hurry "$@"
pytest tests/open_bugs "$@"
