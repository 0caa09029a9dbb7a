"""Ranks that never join, or that their daemons forget. None may cost the whole timeout, or the job."""
import ctypes
import os
import signal
import subprocess
import sys
import time
from concurrent.futures import Future
from pathlib import Path

import pytest

from c_api import Library, failure_of
from fabrics import PATIENCE, Fabric, wait_for
from surviving import NEVER, Job, Player, form_without_steps, job, restart, weft

OUTAGES = "a restart before", "no daemon", "a restart after"


def give_up_after(library: Library, player: Player, seconds: float) -> None:
    library.call("group_set_unreachable_timeout", player.group._handle, ctypes.c_double(seconds))


@pytest.mark.parametrize("hosts", [[0], [0, 2]], ids=["one host", "two hosts"])
def test_hosts_go_on_without_their_newcomers_that_never_come(fabric: Fabric, job: Job, hosts: list[int]) -> None:
    players = job.form(fabric, hosts, NEVER)
    late = [job.connect(fabric.socket(host)) for host in hosts]
    tickets = [client.draw_ticket() for client in late]
    (invitation,) = set(job.on_each(players, lambda each: each.group.admit(tickets)))
    groups = job.on_each(players, lambda each: each.group.shrink(grace=5)[0])
    assert [group.hosts for group in groups] == [hosts] * len(hosts)
    assert job.step(list(map(Player, groups)), 1) == tuple(range(len(hosts)))
    assert Player(late[0].accept(invitation)).step(1) is None


@pytest.mark.parametrize("hosts", [[0, 1, 2, 3], [0, 1, 1, 3], [0, 0, 0, 0]], ids=["alone", "beside another", "one host"])
def test_a_subset_misses_a_rank_that_went_before_it_joined(fabric: Fabric, job: Job, hosts: list[int]) -> None:
    *players, _, _ = job.form(fabric, hosts, NEVER)
    for client in job.clients[2:]:
        client.close()
    for barrier in [each.group.drop([3]).barrier() for each in players]:
        with pytest.raises(weft.PeerLostError, match="rank 2"):
            barrier.wait(PATIENCE)


def go_during(outage: str, fabric: Fabric, client: "weft.Client") -> None:
    host = client.host
    client.is_cut_off()  # Its daemon has then read all that it has said.
    if outage == "a restart before":
        restart(fabric, host)
        client.is_cut_off()
    if outage == "no daemon":
        fabric.run("fault", "kill", f"host{host}")
        wait_for(lambda: fabric.pid(f"host{host}") is None)
    client.close()
    fabric.run("fault", "heal")
    if outage == "a restart after":
        restart(fabric, host)


@pytest.mark.parametrize("outage", OUTAGES)
@pytest.mark.parametrize("hosts", [[0, 1, 2], [0, 2, 2]], ids=["alone", "beside another"])
def test_a_subset_misses_a_rank_that_went_around_a_restart(fabric: Fabric, job: Job, hosts: list[int], outage: str) -> None:
    *players, _ = job.form(fabric, hosts, NEVER)
    subsets = [each.group.subset(range(3)) for each in players]
    go_during(outage, fabric, job.clients[2])
    for barrier in [each.barrier() for each in subsets]:
        with pytest.raises(weft.PeerLostError, match="rank 2"):
            barrier.wait(PATIENCE)


@pytest.mark.parametrize("outage", ["none", *OUTAGES])
@pytest.mark.parametrize("hosts", [[0, 1], [0, 2], [2]], ids=["alone", "beside an old rank", "one host"])
def test_a_newcomer_that_has_gone_is_not_waited_for(fabric: Fabric, job: Job, hosts: list[int], outage: str) -> None:
    players, newcomer = job.form(fabric, hosts, NEVER), job.connect(fabric.socket(2))
    tickets = [newcomer.draw_ticket()]
    go_during(outage, fabric, newcomer)
    job.on_each(players, lambda each: each.group.admit(tickets))
    assert job.step([Player(each.group) for each in players], 1) == tuple(range(len(hosts)))


@pytest.mark.parametrize("hosts", [[0, 1], [0, 2], [2]], ids=["alone", "beside an old rank", "one host"])
def test_a_vote_misses_a_newcomer_that_no_call_has_waited_for(fabric: Fabric, job: Job, hosts: list[int]) -> None:
    players, newcomer = job.form(fabric, hosts, NEVER), job.connect(fabric.socket(2))
    tickets = [newcomer.draw_ticket()]
    newcomer.close()
    job.on_each(players, lambda each: each.group.admit(tickets))
    assert job.on_each(players, lambda each: each.group.shrink()[0].hosts) == [hosts] * len(hosts)


def test_a_ticket_that_no_daemon_has_heard_of_is_missed_only_once_its_holder_has_gone(fabric: Fabric, job: Job) -> None:
    players, gone, living = job.form(fabric, [0, 1], NEVER), job.connect(fabric.socket(2)), job.connect(fabric.socket(3))
    fabric.run("fault", "kill", "host2")
    wait_for(lambda: fabric.pid("host2") is None)
    tickets = [gone.draw_ticket()]
    gone.close()
    fabric.run("fault", "heal")
    job.on_each(players, lambda each: each.group.admit(tickets))
    assert job.step([Player(each.group) for each in players], 1) == (0, 1)

    tickets = [living.draw_ticket() for _ in range(300)][-1:]  # Too many for each to have a group.
    (invitation,) = set(job.on_each(players, lambda each: each.group.admit(tickets)))
    barriers = [each.group.barrier() for each in players]
    time.sleep(3)  # Long enough for several searches.
    for barrier in [*barriers, living.accept(invitation).barrier()]:
        barrier.wait(PATIENCE)


PAUSED_RANK = """
import os, signal, sys, weft
library = weft._library.load(sys.argv[3])
weft._library.load = lambda _: library
client = weft.connect(sys.argv[1])
group = client.join(bytes.fromhex(sys.argv[2]), 1, [0, 2])
group.barrier().wait()
os.kill(os.getpid(), signal.SIGSTOP)
group.subset([0, 1]).barrier().wait()
"""


def test_a_paused_rank_hides_no_other_after_a_restart(fabric: Fabric, job: Job, program: Path) -> None:
    player, _ = job.form(fabric, [0, 2], NEVER)
    group_id = job.clients[0].draw_group_id()
    paths = {"PYTHONPATH": str(Path(weft.__file__).parents[1])}
    arguments = fabric.socket(2), group_id.hex(), program.with_name("libweft.so")
    with subprocess.Popen([sys.executable, "-c", PAUSED_RANK, *arguments], env=os.environ | paths) as paused:
        try:
            with_paused = job.clients[0].join(group_id, 0, [0, 2], timeout=NEVER)
            with_paused.barrier().wait(PATIENCE)
            os.waitpid(paused.pid, os.WUNTRACED)
            go_during("no daemon", fabric, job.clients[1])
            late = with_paused.subset([0, 1]).barrier()
            with pytest.raises(weft.PeerLostError, match="rank 1"):
                player.group.subset([0, 1]).barrier().wait(PATIENCE)
            time.sleep(1.5)  # For another search.
            paused.send_signal(signal.SIGCONT)
            late.wait(PATIENCE)
        finally:
            paused.kill()


def test_ranks_that_are_only_late_after_a_restart_are_waited_for(fabric: Fabric, job: Job) -> None:
    players, newcomer = job.form(fabric, [0, 2], NEVER), job.connect(fabric.socket(2))
    tickets = [newcomer.draw_ticket()]
    restart(fabric, 2)
    (invitation,) = set(job.on_each(players, lambda each: each.group.admit(tickets)))
    barriers = [each.group.barrier() for each in players] + [players[0].group.subset([0, 1]).barrier()]
    time.sleep(3)  # Long enough for several searches.
    barriers += [newcomer.accept(invitation).barrier(), players[1].group.subset([0, 1]).barrier()]
    for barrier in barriers:
        barrier.wait(PATIENCE)


def test_a_failed_group_still_tells_who_has_left(fabric: Fabric, job: Job, library: Library) -> None:
    def has_left(rank: int) -> bool:
        answer = ctypes.c_int()
        failure = failure_of(lambda: library.call("group_has_left", asker.group._handle, rank, ctypes.byref(answer)))
        assert "a bad batch" in str(failure)
        return bool(answer.value)

    asker, *_ = job.form(fabric, [0, 0, 1, 1, 2], NEVER)
    asker.group.abort("a bad batch")
    for rank in 1, 3, 4:
        job.clients[rank].close()
    wait_for(lambda: list(filter(has_left, range(5))) == [1, 3, 4])


def start_host2_without_its_files(fabric: Fabric, job: Job) -> None:
    for name in "memberships", "presence", "aborts":
        path = fabric.socket(2).with_name(name)
        path.rename(path.with_suffix(f".lost{time.monotonic_ns()}"))
    fabric.run("fault", "heal")
    wait_for(lambda: not job.clients[0].is_cut_off_from(2))


def reboot_host2(fabric: Fabric, job: Job) -> None:
    """It has the last rank."""
    fabric.run("fault", "kill", "host2")
    job.clients[-1].close()
    start_host2_without_its_files(fabric, job)


def has_left(library: Library, asker: Player, rank: int) -> bool:
    library.call("group_has_left", asker.group._handle, rank, ctypes.byref(answer := ctypes.c_int()))
    return bool(answer.value)


MEETING_RANK = """
import sys, weft
library = weft._library.load(sys.argv[3])
weft._library.load = lambda _: library
group = weft.connect(sys.argv[1]).join(bytes.fromhex(sys.argv[2]), 1, [0, 2], timeout=600)
while True:
    group.barrier().wait()
"""


@pytest.mark.parametrize("then", ["has_left", "a barrier"])
def test_a_rank_that_was_back_between_two_absences_is_not_given_up(fabric: Fabric, job: Job, library: Library, program: Path, then: str) -> None:
    def hide_peer() -> None:
        peer.send_signal(signal.SIGSTOP)
        fabric.run("fault", "kill", "host2")
        start_host2_without_its_files(fabric, job)

    def ask() -> None:
        for _ in range(3):
            assert not has_left(library, player, 1)
            time.sleep(0.25)

    group_id = job.connect(fabric.socket(0)).draw_group_id()
    player = Player(job.clients[0].join(group_id, 0, [0, 2], timeout=NEVER))
    peer = fabric.spawn(sys.executable, "-c", MEETING_RANK, fabric.socket(2), group_id.hex(), program.with_name("libweft.so"),
                        env=os.environ | {"PYTHONPATH": str(Path(weft.__file__).parents[1])})
    player.group.barrier().wait(PATIENCE)
    give_up_after(library, player, 12)
    hide_peer()
    ask()
    peer.send_signal(signal.SIGCONT)
    time.sleep(12)
    hide_peer()
    barrier = player.group.barrier() if then == "a barrier" else None
    ask() if barrier is None else time.sleep(2)
    peer.send_signal(signal.SIGCONT)
    (barrier or player.group.barrier()).wait(PATIENCE)
    assert not has_left(library, player, 1)


def test_a_host_that_has_forgotten_its_rank_counts_as_unreachable(fabric: Fabric, job: Job, library: Library) -> None:
    player, _ = job.form(fabric, [0, 2], NEVER)
    reboot_host2(fabric, job)
    give_up_after(library, player, 2)
    assert job.step([player], 1) == (0,)


def test_a_rank_hears_that_it_is_left_out_though_its_host_cannot_vote(fabric: Fabric, job: Job) -> None:
    players = [Player(each.group.subset(range(4))) for each in job.form(fabric, [0, 1, 2, 2], NEVER)]
    fabric.run("fault", "blackhole", "host2-leaf1")
    kept = job.on_each(players[:2], lambda each: each.group.shrink(grace=0.1)[0])
    assert kept[0].hosts == [0, 1]
    fabric.run("fault", "heal")
    assert isinstance(job.pool.submit(players[2].group.shrink).exception(PATIENCE), weft.ExcludedError)


def test_a_successor_misses_a_rank_that_went_while_its_daemon_was_down(fabric: Fabric, job: Job) -> None:
    first, second, third, living, slow, lost = job.form(fabric, [0, 1, 1, 2, 2, 3], NEVER)
    lost.group.close()
    players = job.on_each([first, second, third, living], lambda each: Player(each.group.shrink(1)[0]))
    fabric.run("fault", "kill", "host2")
    slow.group.close()
    fabric.run("fault", "heal")
    assert [ending is not None for ending in job.on_each(players, lambda each: each.step(1))] == [True, True, True, False]


def test_a_vote_names_the_host_that_it_waits_for(fabric: Fabric, job: Job, capfd: pytest.CaptureFixture[str]) -> None:
    *players, _ = form_without_steps(fabric, job)
    fabric.run("fault", "blackhole", "host2-leaf1")
    shrinks = [job.pool.submit(each.group.shrink) for each in players]
    told: list[str] = []
    wait_for(lambda: told.append(capfd.readouterr().err) or "".join(told).count("unreachable: host2") >= 2)
    fabric.run("fault", "heal")
    for player in players:
        player.group.abort()
    assert all(each.exception(PATIENCE) for each in shrinks)


def restart_until_done(fabric: Fabric, call: Future) -> None:
    deadline = time.monotonic() + PATIENCE
    while not call.done():
        assert time.monotonic() < deadline
        time.sleep(2)
        restart(fabric, 0)


@pytest.mark.parametrize("waits_in", ["a vote", "a barrier"])
def test_restarts_put_off_no_timeout(fabric: Fabric, job: Job, library: Library, waits_in: str) -> None:
    _, player = job.form(fabric, [2, 0], NEVER)
    fabric.run("fault", "kill", "host2")
    if waits_in == "a vote":
        player.group.set_timeout(3)
        call = job.pool.submit(player.group.shrink)
    else:
        give_up_after(library, player, 3)
        call = job.pool.submit(player.group.barrier().wait)
    restart_until_done(fabric, call)
    assert isinstance(call.exception(), (weft.TimedOutError, weft.UnavailableError))


@pytest.mark.parametrize("peer, waits_in", [("dead", "a search"), ("rebooted", "a search"), ("rebooted", "a barrier"),
                                            ("rebooted", "an unused subset"), ("rebooted", "has_left")])
def test_restarts_put_off_no_unreachable_timeout(fabric: Fabric, job: Job, library: Library, peer: str, waits_in: str) -> None:
    player, _ = job.form(fabric, [0, 2], NEVER)
    reboot_host2(fabric, job) if peer == "rebooted" else fabric.run("fault", "kill", "host2")
    give_up_after(library, player, 3)
    waits = {"a search": lambda: wait_for(player.group.find_sender), "has_left": lambda: wait_for(lambda: has_left(library, player, 1)),
             "a barrier": lambda: player.group.barrier().wait(),
             "an unused subset": lambda: player.group.subset([0, 1]).barrier().wait()}
    began, call = time.monotonic(), job.pool.submit(waits[waits_in])
    restart_until_done(fabric, call)
    assert time.monotonic() - began >= 3
    failure = weft.TimedOutError if peer == "dead" else weft.PeerLostError
    assert call.result() if waits_in == "has_left" else isinstance(call.exception(), failure)


def test_a_rack_behind_a_wrong_mtu_is_given_up(fabric: Fabric, job: Job, library: Library) -> None:
    players = job.form(fabric, range(3), NEVER)
    for spine in range(2):
        fabric.run("fault", "blackhole", f"leaf1-spine{spine}", "--over", "1000B")
    assert job.clients[0].is_cut_off_from(2) and job.clients[2].is_cut_off_from(0)
    for player in players:
        give_up_after(library, player, 2)
    job.pool.submit(players[2].try_step, 1)
    assert job.step(players[:2], 1) == (0, 1)
