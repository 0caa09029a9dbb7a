"""A host's number changes when it moves, and may then go to another host. Whatever is kept for
longer than that must stay with the host, and not with the number."""
import contextlib
import os
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import pytest

from c_api import FILE_SAVED, Library, failure_of
from fabrics import wait_for
from halls import SMALL_ROOM, Hall, loopback, split_off_switches, start, stop, wait_for_hosts
from operating import Job, wait_for_status

UPLINKS = ["leaf-a:swp31 spine-x:swp1", "leaf-b:swp31 spine-x:swp2"]


class Site(Hall):
    """The product's own programs, on the lab's switches. Hosts 0 to 2 are on leaf-a."""

    def write_hosts(self, numbers, former_names):
        attributes = {name: f"number={number}" for name, number in numbers.items()}
        for name, former in former_names.items():
            attributes[name] += f' formerly="{former}"'
        cables = [f"leaf-{'ab'[number // 3]}:swp{number} {name}:eth1" for name, number in numbers.items()]
        return self.write_plan(UPLINKS + cables, attributes)

    def begin(self, **numbers):
        self.run("init", "--cabling", self.write_hosts(numbers, {}), *SMALL_ROOM, "--port", 17000, loopback())
        split_off_switches(self)
        self.start("start", "--machine", 0, stderr=None)
        self.controller = start(self, "weft-controller")
        self.daemons = {}
        self.version = 1
        self.start_hosts()

    def start_hosts(self):
        for name in self.numbers().keys() - self.daemons.keys():
            self.daemons[name] = start(self, "weftd", name)
        wait_for_hosts(self, len(self.daemons))

    def stop_host(self, name):
        stop(self.daemons.pop(name))

    def change(self, former_names=None, **numbers):
        before = self.numbers()
        for name in [name for name in self.daemons if numbers.get(name) != before[name]]:
            self.stop_host(name)
        self.run("cabling", "update", self.write_hosts(numbers, former_names or {}))
        # A host that is down and stays in the plan confirms the version only once it is back.
        applying = self.start("cabling", "apply", "--timeout", "100s", "--force")
        self.version += 1
        wait_for_status(self, lambda status: status["fabric"]["cabling_version"] == self.version, "the new version")
        self.start_hosts()
        assert applying.wait() == 0

    def command(self, *arguments, sender, receiver="store", status=0):
        return self.run("send", *arguments, "--id", "step9", "--from", sender, "--to", receiver, status=status)

    def state(self, name):
        return self.directory / name / "state"

    def consume(self, name="store"):
        """Takes away what a host has received, and returns those files' names."""
        files = list(self.state(name).glob("received/*"))
        for file in files:
            file.unlink()
        return [file.name for file in files]


@pytest.fixture
def site(program, tmp_path):
    with contextlib.closing(Site(program, tmp_path / "fabric")) as made:
        made.begin(store=0, spare=1, trainer=3)
        yield made


@pytest.fixture
def weights(tmp_path):
    (tmp_path / "weights").write_bytes(b"1" * 100_000)
    return tmp_path / "weights"


def archive_records(site):
    site.stop_host("store")
    records = site.state("store") / "transfers/records"
    for record in records.iterdir():
        os.utime(record, (time.time() - 3 * 86400,) * 2)
    site.start_hosts()
    wait_for(lambda: any(each.stat().st_size for each in records.parent.glob("archive/*")), "the sweep that archives")
    site.stop_host("store")
    site.start_hosts()
    wait_for(lambda: not any(records.iterdir()), "the sweep that removes")


@pytest.mark.parametrize("is_archived", [False, True])
def test_a_delivery_stays_with_its_sender_and_not_with_its_number(site, weights, is_archived):
    site.command(weights, sender="trainer")
    assert site.consume() == ["weights"]
    if is_archived:
        archive_records(site)
    site.change(store=0, spare=1, trainer=2, newcomer=3)

    assert "unknown" in site.command("--ask", sender="newcomer", status=1).stdout
    site.command(weights, sender="trainer")
    assert site.consume() == []
    site.command(weights, sender="newcomer")
    assert site.consume() == ["weights"]


def test_a_host_that_is_renamed_or_loses_its_disk_does_not_deliver_again(site, weights):
    site.command(weights, sender="trainer")
    assert site.consume() == ["weights"]
    for former_names, name, number in [({"second": "trainer"}, "second", 3), ({"third": "second"}, "third", 2),
                                       ({}, "third", 4)]:
        site.change(former_names, store=0, spare=1, **{name: number})
        site.command(weights, sender=name)
        assert site.consume() == []
    assert 'number=4 formerly="trainer"' in site.run("cabling", "show").stdout
    plan = site.write_hosts({"store": 0, "third": 4, "trainer": 3}, {})
    assert "the host that was first called trainer" in site.run("cabling", "update", plan, status=2).stderr


def test_a_renamed_host_that_leaves_the_plan_and_returns_does_not_deliver_again(site, weights):
    site.command(weights, sender="trainer")
    assert site.consume() == ["weights"]
    site.change({"second": "trainer"}, store=0, spare=1, second=3)
    site.change({"third": "second"}, store=0, spare=1, third=3)
    for former_names, name in [({}, "third"), ({}, "second"), ({"fourth": "third"}, "fourth")]:
        site.change(store=0, spare=1)
        site.change(former_names, store=0, spare=1, **{name: 4})
        site.command(weights, sender=name)
        assert site.consume() == []


def test_a_host_is_renamed_under_a_job(site, weights):
    with Job(site, site.numbers("store", "trainer")) as job:
        site.run("cabling", "update", site.write_hosts({"vault": 0, "spare": 1, "trainer": 3}, {"vault": "store"}))
        assert "rename store to vault" in site.apply().stdout
        site.command(weights, sender="trainer", receiver="vault")
        job.advance()
    assert site.consume("store") == ["weights"]


def begin_a_long_send(site, library, weights):
    weights.write_bytes(os.urandom(60_000_000))
    client = library.connect(site.socket("trainer"))
    request = client.send_file("step9", 0, weights, "weights")
    wait_for(lambda: client.ask_file("step9", 0).bytes_saved > 0, "the first bytes")
    return request


def test_a_sender_that_moves_in_mid_transfer_goes_on_with_it(site, library, weights):
    begin_a_long_send(site, library, weights)
    site.change(store=0, spare=1, trainer=2)
    client = library.connect(site.socket("trainer"))
    wait_for(lambda: client.ask_file("step9", 0).state == FILE_SAVED, "the file")
    assert (site.state("store") / "received/weights").read_bytes() == weights.read_bytes()
    assert not any(site.state("store").glob("transfers/partial/*"))


@pytest.mark.parametrize("sender_restarts", [False, True])
def test_a_transfer_does_not_go_to_the_host_that_gets_its_receivers_number(site, library, weights, sender_restarts):
    request = begin_a_long_send(site, library, weights)
    site.stop_host("store")
    if sender_restarts:
        site.stop_host("trainer")
    site.change(newcomer=0, spare=1, store=2, trainer=3)
    if sender_restarts:
        wait_for(lambda: not any(site.state("trainer").glob("transfers/sending/*")), "the resumed send to end")
    else:
        assert "no longer belongs" in str(failure_of(request.wait))
    assert not any(site.state("newcomer").glob("transfers/*/*"))
    site.command(weights, sender="trainer")
    assert (site.consume("newcomer"), site.consume()) == ([], ["weights"])


@pytest.mark.parametrize("call", ["send", "cancel"])
def test_a_call_that_outlives_its_daemon_does_not_go_to_the_host_that_gets_its_number(site, library, weights, call):
    """The library repeats the call to the next daemon, which has no journal of it and a new cabling."""
    request = begin_a_long_send(site, library, weights)
    site.stop_host("store")
    with ThreadPoolExecutor(1) as pool:
        client = library.connect(site.socket("trainer"))
        outcome = pool.submit(request.wait if call == "send" else lambda: client.cancel_file("step9", 0))
        time.sleep(1)  # For that thread to make its call, which the daemon then takes before this one.
        failure_of(lambda: client.ask_file("step9", 0, timeout=0.1))
        site.stop_host("trainer")
        shutil.rmtree(site.state("trainer"))
        site.change(newcomer=0, spare=1, store=2)
        site.change(newcomer=0, spare=1, store=2, trainer=3)
        assert "no longer belongs" in str(failure_of(outcome.result))
    assert not any(site.state("newcomer").glob("transfers/*/*"))
    assert site.consume("newcomer") == []


def test_a_number_that_was_looked_up_means_that_host_to_a_daemon_that_never_saw_it(site, library, weights):
    client = library.connect(site.socket("trainer"))
    number = client.find_host("store")
    site.stop_host("trainer")
    request = client.send_file("step9", number, weights, "weights")
    shutil.rmtree(site.state("trainer"))
    site.change(newcomer=0, spare=1, store=2)
    site.change(newcomer=0, spare=1, store=2, trainer=3)
    assert "no longer belongs" in str(failure_of(request.wait))
    assert "no longer belongs" in str(failure_of(lambda: client.ask_file("step9", number)))
    assert site.consume("newcomer") == []

    client.send_file("step9", client.find_host("newcomer"), weights, "weights").wait()
    assert site.consume("newcomer") == ["weights"]


def test_the_librarys_own_messages_have_the_hosts_name(site, library):
    client = library.connect(site.socket("trainer"))
    site.stop_host("trainer")
    assert "the daemon of trainer has been down" in str(failure_of(lambda: client.ask_file("step9", 0, timeout=0.1)))


def test_a_name_means_the_host_that_has_it_now_whatever_this_machines_files_say(site, weights):
    site.change(newcomer=0, spare=1, store=2, trainer=3)
    shutil.copy(site.directory.with_name("old") / "cabling.toml", site.directory)
    assert "saved on store" in site.command(weights, sender="trainer").stdout
    assert (site.consume("newcomer"), site.consume()) == ([], ["weights"])

    # A user of the service has no such files at all.
    environment = os.environ | {"WEFT_SOCKET": str(site.socket("trainer"))}
    site.run("send", weights, "--to", "newcomer", env=environment)
    assert site.consume("newcomer") == ["weights"]
    assert "trainer does not know nobody" in site.run("send", weights, "--to", "nobody", env=environment, status=1).stderr


def test_a_renamed_host_serves_the_commands_before_it_restarts(site, tmp_path):
    site.run("cabling", "update", site.write_hosts({"store": 0, "spare": 1, "learner": 3}, {"learner": "trainer"}))
    site.apply()
    (tmp_path / "weights").write_text("1")
    site.run("send", tmp_path / "weights", "--from", "learner", "--to", "store")
    saved = site.run("send", tmp_path / "weights", "--from", "store", "--to", "learner").stdout.split(": ")[-1].strip()
    assert os.path.exists(saved)


def test_a_trace_goes_by_the_cabling_in_force(site):
    site.change(store=0, spare=1, trainer=2, newcomer=3)
    stop(site.controller)
    trace = site.run("trace", "store", "trainer", "--fabric", site.directory.with_name("old"), status=None)
    assert "leaf-a" in trace.stdout and "leaf-b" not in trace.stdout


def test_a_drain_goes_by_the_cabling_in_force(site):
    site.update([cable.replace("spine-x", "spine-y") for cable in UPLINKS] +
                ["leaf-a:swp0 store:eth1", "leaf-a:swp1 spare:eth1", "leaf-b:swp3 trainer:eth1"])
    assert site.json("drain", "spine-x", "--force")["drains"] == ["spine-x"]


@pytest.mark.parametrize("is_replaced", [False, True])
def test_a_send_that_nobody_waits_for_is_listed_once_its_receiver_has_lost_its_number(site, library, weights, is_replaced):
    with weights.open("wb") as file:
        file.truncate(1 << 30)
    client = library.connect(site.directory / "trainer/socket")
    client.send_file("step9", 0, weights, "weights")
    wait_for(lambda: any(site.state("store").glob("transfers/partial/*")), "the receiver to begin")
    site.stop_host("store")
    client.close()
    site.change(spare=1, trainer=3, **({"newcomer": 0} if is_replaced else {"store": 4}))
    wait_for_status(site, lambda status: status["failed_sends"], "the failure")
    status = site.run("status", status=None).stdout
    assert "no longer belongs" in status and "to newcomer" not in status


def test_a_resumed_send_gives_way_to_one_to_its_receivers_new_number(site: Site, library: Library, weights: Path) -> None:
    begin_a_long_send(site, library, weights)
    site.stop_host("store")
    library.clients[-1].close()
    site.stop_host("trainer")
    site.run("cabling", "update", site.write_hosts({"newcomer": 0, "spare": 1, "store": 2, "trainer": 3}, {}))
    site.start("cabling", "apply", "--timeout", "100s", "--force")
    wait_for_status(site, lambda status: status["fabric"]["cabling_version"] == 2, "the new version")
    site.daemons |= {name: start(site, "weftd", name) for name in ("newcomer", "store")}
    wait_for(lambda: site.run("send", __file__, "--from", "spare", "--to", "newcomer", status=None).returncode == 0, "its joining")
    site.stop_host("newcomer")
    start(site, "weftd", "trainer")
    wait_for(lambda: site.run("send", __file__, "--from", "trainer", "--to", "store", status=None).returncode == 0, "the sender")
    site.command(weights, sender="trainer")


def test_a_send_that_no_daemon_took_is_not_listed_as_one_to_its_receivers_successor(site: Site, program: Path) -> None:
    code = ("import os, sys; from c_api import Library; client = Library(sys.argv[1]).connect(sys.argv[2]); "
            "number = client.find_host('store'); print(flush=True); input(); "
            "client.send_file('step9', number, os.__file__.encode(), 'step9'); os._exit(0)")
    sender = site.spawn(sys.executable, "-c", code, program.with_name("libweft.so"), site.socket("trainer"),
                        cwd=Path(__file__).parent, stdin=subprocess.PIPE)
    assert sender.stdout.readline() == "\n"
    site.stop_host("trainer")
    sender.communicate("\n")
    site.change(newcomer=0, spare=1, trainer=3)
    wait_for_status(site, lambda status: status["failed_sends"], "the failure")
    wait_for(lambda: "to (unknown)" in site.run("status", status=None).stdout, "its receiver to be shown as gone")


@pytest.mark.parametrize("later", [{"newcomer": 0}, {}, {"store": 2}], ids=["replaced", "removed", "moved"])
def test_a_failed_send_can_be_cancelled_whatever_has_become_of_its_receiver(site: Site, library: Library, weights: Path, later: dict[str, int]) -> None:
    def cancel(receiver: str) -> str:
        return site.command("--cancel", sender="trainer", receiver=receiver, status=1).stderr

    library.connect(site.socket("trainer")).send_file("step9", 0, weights, "../weights")
    wait_for_status(site, lambda status: status["failed_sends"], "the failure")
    assert "no longer listed" not in cancel("misspelt")
    site.change(spare=1, trainer=3, **later)
    wait_for_status(site, lambda status: status["failed_sends"], "the failure to stay")
    if "store" in later:
        assert "no longer listed" not in cancel("misspelt")
        site.command("--cancel", sender="trainer")
    else:
        assert "no longer listed" in cancel("store")
    wait_for(lambda: site.run("status", status=None).returncode == 0, "all to be well")
