"""An identity may be used for several receivers, and what is asked about one says nothing of another."""
import os
import signal
from concurrent.futures import ThreadPoolExecutor, wait
from pathlib import Path

import pytest

from c_api import Library
from fabrics import PATIENCE, Fabric


@pytest.mark.parametrize("question", ["ask_file", "cancel_file"])
def test_a_silent_host_keeps_no_answer_from_another_and_lends_it_none(fabric: Fabric, library: Library, question: str) -> None:
    waiting, other = (library.connect(fabric.socket(0)) for _ in range(2))
    other.send_file("step9", 2, Path(__file__), "weights").wait()
    saved = other.ask_file("step9", 2).state
    with ThreadPoolExecutor(1) as pool:
        os.kill(silent := fabric.pid("host1"), signal.SIGSTOP)
        try:
            unanswered = pool.submit(getattr(waiting, question), "step9", 1)
            for _ in range(5):
                assert not wait([unanswered], 0.1).done
                assert getattr(other, question)("step9", 2).state == saved
        finally:
            os.kill(silent, signal.SIGCONT)
        assert unanswered.result(PATIENCE).state != saved
