"""A rank that closes an ElasticJob early ends only attempts that need it, and none that is cut short goes untold."""
from pathlib import Path

import pytest

from fabrics import Fabric
from jobs import start_case, succeed

pytestmark = pytest.mark.timeout(900)


@pytest.mark.parametrize("case", [
    "messages_in_groups_of_all",
    "receive_from_any_rank_that_works",
    "receive_that_is_never_needed",
    "wait_that_was_served_before_the_close",
    "more_attempts_than_the_closer",
    "chain_of_receives",
    "chain_of_receives_with_a_long_limit",
    "new_subgroup_of_another_thread",
    pytest.param("closer_that_has_made_an_attempt_of_its_own", marks=pytest.mark.xfail(reason="a known issue")),
    "chain_of_sends",
    "receive_from_any_rank_while_all_wait",
    "new_subgroup_of_some",
    "last_attempt_that_needs_the_closer",
    "last_attempt_beside_a_death",
    "commit_after_two_attempts",
    pytest.param("lost_store", marks=pytest.mark.xfail(reason="a known issue")),
])
def test_case(fabric: Fabric, tmp_path: Path, case: str) -> None:
    succeed(start_case(fabric, tmp_path, "elastic_closing", case, [0, 1, 2]))
