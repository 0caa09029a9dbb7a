"""No signal, thread or order of closing crashes or hangs a user of the NumPy API."""
import os
import re
import sys
import textwrap
from pathlib import Path

import pytest

from fabrics import PATIENCE, Fabric, wait_for


def run(fabric: Fabric, script: str, *arguments: object, status: int = 0) -> None:
    # The variable makes the C library overwrite what is freed.
    process = fabric.spawn(sys.executable, "-c", textwrap.dedent(script), *arguments,
                           env=fabric.environment(0) | {"MALLOC_PERTURB_": "165"})
    _, errors = process.communicate(timeout=PATIENCE)
    assert process.returncode == status, errors
    assert status == 0 or "Traceback" not in errors  # An exception gives 1 too.


def test_a_client_is_closed_while_another_thread_joins(fabric):
    run(fabric, """
        import os, signal, sys, time, pytest, weft
        from concurrent.futures import ThreadPoolExecutor

        daemon, client = int(sys.argv[1]), weft.connect()
        os.kill(daemon, signal.SIGSTOP)
        joining = ThreadPoolExecutor().submit(
            lambda group_id: client.join(group_id, 0, [0], timeout=600).barrier().wait(),
            client.draw_group_id())
        time.sleep(0.5)
        client.close()
        os.kill(daemon, signal.SIGCONT)
        with pytest.raises(weft.InvalidError, match="closed"):
            joining.result()
    """, fabric.pid("host0"))


@pytest.mark.parametrize("keeps, groups, aborts", [
    ("an array", 600, False), ("a thread", 1, False), ("an array", 600, True), ("a thread", 1, True),
])
def test_a_script_ends_under_a_frozen_daemon_and_never_disconnects(fabric, keeps, groups, aborts):
    """It has left, and not died. But its abort must not be lost, even if the socket is full."""
    leaver = textwrap.dedent("""
        import os, signal, sys, threading, time, weft

        daemon, keeps, aborts, *ids = sys.argv[1:]
        with weft.connect() as client:
            groups = [client.join(bytes.fromhex(each), 0, [0, 0, 0], timeout=600) for each in ids]
            kept = client.zeros(8) if keeps == "an array" else None
            os.kill(int(daemon), signal.SIGSTOP)
            if keeps == "a thread":
                threading.Thread(target=groups[0].find_sender, daemon=True).start()
                time.sleep(0.5)
            for group in groups[:-1]:
                group.close()
            if aborts == "True":
                groups[-1].abort()
    """)
    run(fabric, """
        import os, signal, subprocess, sys, time, numpy, pytest, weft

        leaver, count, daemon, keeps, aborts = sys.argv[1:]
        client = weft.connect()
        ids = [client.draw_group_id() for _ in range(int(count))]
        one, two = [client.join(ids[-1], rank, [0, 0, 0], timeout=600) for rank in (1, 2)]
        try:
            subprocess.run([sys.executable, "-c", leaver, daemon, keeps, aborts, *map(bytes.hex, ids)],
                           check=True)
        finally:
            os.kill(int(daemon), signal.SIGCONT)

        def exchange():
            while not one.has_left(0):
                time.sleep(0.01)
            for request in one.send(numpy.ones(1), 2), two.receive(numpy.ones(1), 1):
                request.wait()

        if aborts == "True":
            pytest.raises(weft.AbortedError, exchange)
        else:
            exchange()
    """, leaver, groups, fabric.pid("host0"), keeps, aborts)


@pytest.mark.parametrize("handler", ["raises", "closes"])
def test_a_signal_comes_at_any_moment(fabric, handler):
    run(fabric, """
        import random, signal, sys, threading, numpy, weft

        def interrupt(*_):
            signals.append(attempt)
            if sys.argv[1] == "raises":
                raise KeyboardInterrupt
            group.close()

        signal.signal(signal.SIGALRM, interrupt)
        client, chance, signals = weft.connect(), random.Random(1), []
        for attempt in range(500):
            group = client.join(client.draw_group_id(), 0, [0, 0], timeout=600)  # Rank 1 is late.
            request = group.barrier()
            try:
                signal.setitimer(signal.ITIMER_REAL, chance.uniform(0.0001, 0.001))
                while attempt not in signals and not request.done():
                    group.set_weight(16)
            except (KeyboardInterrupt, weft.InvalidError):
                pass
            closing = threading.Thread(target=group.close)  # It cannot take a lock that was left held.
            closing.start()
            closing.join()
            assert request.done(None)
    """, handler)


def test_a_script_ends_with_a_file_that_its_daemon_has_not_heard_of(fabric, program, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    run(fabric, """
        import subprocess, sys, weft

        client = weft.connect()
        subprocess.run([sys.argv[1], "fault", "kill", "host0", "--for", "2s"], check=True)
        kept = client.send_file("last", 2, sys.argv[2], timeout=600)
    """, program, source)
    wait_for(fabric.received(2, "source").exists, "the file")


def test_a_script_ends_with_as_many_files_as_it_may_have_requests(fabric, program, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    run(fabric, """
        import resource, subprocess, sys, weft

        _, most_files = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (most_files, most_files))
        client = weft.connect()
        subprocess.run([sys.argv[1], "fault", "kill", "host0"], check=True)
        kept = [client.send_file(str(index), 2, sys.argv[2], str(index), timeout=600)
                for index in range(1024)]
        subprocess.Popen(["sh", "-c", 'sleep 1; "$0" fault heal', sys.argv[1]])
    """, program, source)
    wait_for(fabric.received(2, "0").exists, "the first file")


def test_closing_waits_only_for_the_timeouts_of_unfinished_files(fabric, program, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    run(fabric, """
        import subprocess, sys, weft

        client = weft.connect()
        client.send_file("first", 2, sys.argv[2], timeout=3600).wait()
        subprocess.run([sys.argv[1], "fault", "kill", "host0"], check=True)
        kept = client.send_file("last", 2, sys.argv[2], timeout=1)
    """, program, source, status=1)
    fabric.run("fault", "heal")


def test_an_uncaught_error_is_seen_after_a_first_use_in_a_greenlet(fabric: Fabric) -> None:
    run(fabric, """
        import os, greenlet
        from weft import _endings

        def end():
            os._exit(0 if isinstance(_endings.uncaught_error(), KeyError) else 2)

        greenlet.greenlet(_endings.register).switch(end)
        raise KeyError
    """)


def test_closing_raises_the_error_of_a_send_that_no_daemon_took(fabric, program, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    run(fabric, """
        import subprocess, sys, pytest, weft

        first, second = weft.connect(), weft.connect()
        subprocess.run([sys.argv[1], "fault", "kill", "host0"], check=True)
        with pytest.raises(weft.UnavailableError, match="down"), first:
            first.send_file("lost", 2, sys.argv[2], timeout=0.1)
        first.close()
        with pytest.raises(KeyError), second:
            second.send_file("lost", 2, sys.argv[2], timeout=0.1)
            raise KeyError("the script's own error is not hidden")
    """, program, source, status=1)
    fabric.run("fault", "heal")


def test_a_later_send_does_not_hide_that_error(fabric, program, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    run(fabric, """
        import subprocess, sys, time, pytest, weft

        first, second = weft.connect(), weft.connect()
        subprocess.run([sys.argv[1], "fault", "kill", "host0"], check=True)
        first.send_file("unheard", 2, sys.argv[2], timeout=0.1)
        heard = second.send_file("heard", 2, sys.argv[2], timeout=0.1)
        time.sleep(1)
        for client in first, second:
            with pytest.raises(weft.UnavailableError):
                client.send_file("later", 2, sys.argv[2], timeout=0.1).wait()
        with pytest.raises(weft.UnavailableError):
            heard.wait()
        second.close()
        with pytest.raises(weft.UnavailableError, match="down"):
            first.close()
        first.close()
    """, program, source)
    fabric.run("fault", "heal")


@pytest.mark.parametrize("ending, status", [("client.close()", 1), ("pass", 1), ("sys.exit()", 1), ("sys.exit(7)", 7)])
def test_every_failure_that_nobody_has_seen_is_named_once(fabric: Fabric, ending: str, status: int) -> None:
    script = textwrap.dedent("""
        import sys, pytest, weft

        client = weft.connect()
        send = lambda name, host=0: client.send_file(name, host, weft.__file__, name, timeout=600)
        pytest.raises(weft.InvalidError, send("awaited").wait)
        send("polled").done(None)
        send("dropped")
        send("sound", 2).wait()
    """) + ending
    process = fabric.spawn(sys.executable, "-c", script, host=0)
    _, errors = process.communicate(timeout=PATIENCE)
    assert re.findall("the send of (.*) has failed", errors) == ["polled", "dropped"]
    assert process.returncode == status


@pytest.mark.parametrize("start", ["main()", "child('fork')", "child('spawn')"])
@pytest.mark.parametrize("ending, status", [("request.done(None)", 1), ("client.ask_file('other', 2)", 1), ("see(request.wait)", 0),
                                            ("request.done(None); see(client.close)", 0), ("request.done(None); sys.exit(0)", 1),
                                            ("client.ask_file('other', 2); see(client.close); request.done()", 0)])
def test_only_one_that_nobody_has_seen_changes_the_exit_status(fabric: Fabric, tmp_path: Path, start: str, ending: str, status: int) -> None:
    (tmp_path / "script.py").write_text(textwrap.dedent(f"""
        import contextlib, multiprocessing, sys, weft

        def see(call):
            with contextlib.suppress(weft.InvalidError):
                call()

        def main():
            client = weft.connect()
            request = client.send_file("refused", 0, weft.__file__)
            {ending}

        def child(method):
            process = multiprocessing.get_context(method).Process(target=main)
            process.start()
            process.join()
            sys.exit(process.exitcode)

        if __name__ == "__main__":
            {start}
    """))
    process = fabric.spawn(sys.executable, tmp_path / "script.py", host=0)
    errors = process.communicate(timeout=PATIENCE)[1]
    assert (process.returncode, errors.count("has failed"), "Traceback" in errors) == (status, status, False)


@pytest.mark.parametrize("method", ["fork", "fork in a greenlet", "forkserver", "spawn"])
@pytest.mark.parametrize("function", ["threading.Thread(target=send_late).start()", "send(); sys.exit(256)",
                                      "multiprocessing.set_start_method('spawn', force=True); send()"],
                         ids=["late thread", "status that wraps", "other method"])
def test_it_does_so_however_a_child_ends(fabric: Fabric, tmp_path: Path, method: str, function: str) -> None:
    (tmp_path / "script.py").write_text(textwrap.dedent(f"""
        import greenlet, multiprocessing, sys, threading, weft

        def send():
            global client
            client = weft.connect()
            client.send_file("refused", 0, weft.__file__).done(None)

        def send_late():
            threading.main_thread().join()
            send()

        def main():
            {function}

        if __name__ == "__main__":
            process = multiprocessing.get_context({method.split()[0]!r}).Process(target=main)
            greenlet.greenlet(process.start).switch() if "greenlet" in {method!r} else process.start()
            process.join()
            sys.exit(process.exitcode)
    """))
    process = fabric.spawn(sys.executable, tmp_path / "script.py", host=0)
    errors = process.communicate(timeout=PATIENCE)[1]
    assert (process.returncode, errors.count("has failed"), "Traceback" in errors) == (1, 1, False)


def test_so_is_one_that_comes_after_closing(fabric: Fabric) -> None:
    script = textwrap.dedent("""
        import weft

        with weft.connect() as client:
            request = client.send_file("late", 2, weft.__file__, "late", timeout=1)
        request.done(None)
    """)
    fabric.run("fault", "pause", "host2")
    _, errors = fabric.spawn(sys.executable, "-c", script, host=0).communicate(timeout=PATIENCE)
    assert re.findall("the send of (.*) has failed", errors) == ["late"]
    fabric.run("fault", "heal")


@pytest.mark.parametrize("ending", ["send('sound', 2).wait(); os._exit(0)", "pass"], ids=["killed", "never_closed"])
def test_the_daemon_records_one_that_is_never_raised(fabric: Fabric, ending: str) -> None:
    run(fabric, f"""
        import os, weft

        client = weft.connect()
        send = lambda name, host: client.send_file(name, host, weft.__file__, name, timeout=600)
        send("dropped", 0)
        client.ask_file("other", 2)
        send("later", 2).wait()
        {ending}
    """, status=int(ending == "pass"))
    wait_for(lambda: "dropped from host0" in fabric.run("status", status=None).stdout, "the status to show it")


def test_it_keeps_one_that_was_only_polled_until_that_is_raised(fabric: Fabric) -> None:
    run(fabric, """
        import os, pytest, weft

        client, closed = weft.connect(), weft.connect()
        polled, raised = [client.send_file(name, 0, weft.__file__, name) for name in ("polled", "raised")]
        assert polled.done(None) and raised.done(None)
        pytest.raises(weft.InvalidError, raised.wait)
        closed.send_file("closed", 0, weft.__file__, "closed")
        pytest.raises(weft.InvalidError, closed.close)
        os._exit(0)
    """)

    def listed() -> list[str]:
        return re.findall(r"(\w+) from host0", fabric.run("status", status=None).stdout)

    wait_for(lambda: listed() == ["polled"], "the status to show only that one")


def test_a_send_goes_on_after_closing_though_an_array_keeps_the_connection(fabric: Fabric) -> None:
    fabric.run("fault", "kill", "host2")
    run(fabric, """
        import subprocess, sys, time, weft

        with weft.connect() as client:
            weights = client.zeros(16)
            client.send_file("step9", 2, weft.__file__, "step9", timeout=6)
        time.sleep(7)
    """)
    fabric.run("fault", "heal")
    wait_for(fabric.received(2, "step9").exists, "the file")


@pytest.mark.skipif(os.geteuid() != 0, reason="it changes its user")
def test_a_process_that_may_have_no_more_threads_is_told_that_it_cannot_send(fabric: Fabric) -> None:
    run(fabric, """
        import os, resource, pytest, weft

        with weft.connect() as client:
            limits = resource.getrlimit(resource.RLIMIT_NPROC)
            resource.setrlimit(resource.RLIMIT_NPROC, (0, limits[1]))
            os.setuid(65534)  # The limit does not bind root.
            with pytest.raises(weft.Error, match="ulimit -u"):
                client.send_file("1", 2, "/etc/passwd")
            resource.setrlimit(resource.RLIMIT_NPROC, limits)
            client.send_file("1", 2, "/etc/passwd").wait()
    """)


def test_a_signal_ends_the_reading_of_a_source(fabric: Fabric, tmp_path: Path) -> None:
    with (source := tmp_path / "source").open("wb") as file:
        file.truncate(1 << 42)
    run(fabric, """
        import signal, sys, pytest, weft

        with weft.connect() as client:
            signal.signal(signal.SIGALRM, signal.default_int_handler)
            with pytest.raises(KeyboardInterrupt):
                signal.setitimer(signal.ITIMER_REAL, 0.1)
                client.send_file("vast", 2, sys.argv[1])
            assert client.ask_file("vast", 2).state == "unknown"
    """, source)


def test_a_signal_handler_sends_a_newer_file_while_a_source_is_being_read(fabric: Fabric, tmp_path: Path) -> None:
    with (source := tmp_path / "source").open("wb") as file:
        file.truncate(1 << 30)
    run(fabric, """
        import glob, signal, sys, weft

        def save_last(*_: object) -> None:
            if len(glob.glob("/proc/self/task/*")) > threads:  # The reading has begun.
                client.send_file("2", 2, sys.argv[2], "weights", timeout=5).wait()
            else:
                signal.setitimer(signal.ITIMER_REAL, 0.001)

        with weft.connect() as client:
            threads = len(glob.glob("/proc/self/task/*"))
            signal.signal(signal.SIGALRM, save_last)
            signal.setitimer(signal.ITIMER_REAL, 0.001)
            client.send_file("1", 2, sys.argv[1], "weights")
            client.cancel_file("1", 2)
    """, source, __file__)
    assert fabric.received(2, "weights").read_bytes() == Path(__file__).read_bytes()


def test_a_signal_ends_the_wait_for_a_daemon_that_is_down(fabric, program, tmp_path):
    (source := tmp_path / "source").write_bytes(b"x")
    run(fabric, """
        import os, signal, subprocess, sys, weft

        client = weft.connect()
        subprocess.run([sys.argv[1], "fault", "kill", "host0"], check=True)
        kept = client.send_file("last", 2, sys.argv[2], timeout=3600)
        signal.signal(signal.SIGALRM, lambda *_: os._exit(0))
        signal.alarm(1)
        client.close()
        sys.exit("it did not wait")
    """, program, source)
    fabric.run("fault", "heal")


def test_an_unmatched_receive_does_not_make_closing_abort_the_group(fabric: Fabric) -> None:
    run(fabric, """
        import numpy, pytest, weft

        with weft.connect() as client:
            group_id = client.draw_group_id()
            leaver, sender, receiver = (client.join(group_id, rank, [0, 0, 0], timeout=600) for rank in range(3))
            unmatched = leaver.receive(numpy.zeros(4), 1)
            leaver.close()
            with pytest.raises(weft.AbortedError):
                unmatched.wait(0)
            sent = sender.send(numpy.ones(4), 2)
            assert receiver.receive(numpy.zeros(4), 1).wait().all()
            sent.wait()
    """)
