"""Clients that send files, and a watcher of the directories in which the files appear.

A `cluster` here is the Cluster of a run on one machine, or the Machine of a run on several.
"""
import os
import random
import threading
import time

from c_api import FILE_SAVED, FILE_UNKNOWN, OK, PENDING, UNAVAILABLE, RawFileOutcome
from rank import outcome_of
from workload import digest, file_contents


def look(path):
    try:
        with open(path, "rb") as file:
            facts = os.fstat(file.fileno())
            return {"inode": facts.st_ino, "modified": facts.st_mtime_ns, "digest": digest(file.read())}
    except (FileNotFoundError, IsADirectoryError):
        return {"inode": None, "digest": None}


class Transfer:
    """A file to send. Its name at the receiver is the transfer's identity, unless given."""

    def __init__(self, cluster, identity, size, sender, receiver, name=None):
        self.cluster, self.identity, self.name = cluster, identity, name or identity
        self.sender, self.receiver = sender, receiver
        self.source = cluster.sources / identity
        contents = file_contents(identity, size)
        if not self.source.exists():
            self.source.write_bytes(contents)
        self.record("transfer", sender=sender, digest=digest(contents))

    def record(self, event, **fields):
        return self.cluster.record(event, name=self.name, identity=self.identity,
                                   receiver=self.receiver, **fields)

    def look(self):
        folder = self.cluster.received(self.receiver)
        return look(folder / self.name) if folder else {}

    def send(self, timeout, event="sent", source=None, ask_every=None):
        """Returns the status. With `ask_every`, in seconds, it also records the progress."""
        def action():
            with self.cluster.client(self.sender) as client:
                request = client.send_file(self.identity, self.receiver, source or self.source,
                                           self.name, timeout)
                while request.wait(ask_every or -1) == PENDING:
                    self.ask(0.5)
        began = self.record("sending")["time"]
        outcome = outcome_of(action)
        self.record(event, began=began, timeout=timeout, **outcome, **self.look())
        return outcome["status"]

    def ask(self, timeout):
        return self._query("ask_file", "asked", timeout) or RawFileOutcome()

    def cancel(self, timeout):
        return self._query("cancel_file", "cancelled", timeout)

    def _query(self, function, event, timeout):
        began, answer = time.time(), RawFileOutcome()

        def action():
            nonlocal answer
            with self.cluster.client(self.sender) as client:
                answer = getattr(client, function)(self.identity, self.receiver, timeout)
        outcome = outcome_of(action)
        self.record(event, began=began, **outcome, state=answer.state, saved=answer.bytes_saved,
                    size=answer.bytes_in_all, **(self.look() if answer.state == FILE_SAVED else {}))
        return answer if outcome["status"] == OK else None

    def send_other_bytes(self, timeout):
        other = self.source.with_suffix(".other")
        other.write_bytes(file_contents(other.name, max(1, self.source.stat().st_size)))
        self.send(timeout, "sent other bytes", other)

    def consume(self):
        """Removes the file, as its consumer would, so that a second delivery cannot hide."""
        (self.cluster.received(self.receiver) / self.name).unlink(missing_ok=True)
        self.record("consumed")


class FileClient(threading.Thread):
    """Repeats transfer_one() until it is told to stop."""

    def __init__(self, cluster, name, timeout):
        super().__init__(name=name, daemon=True)
        self.cluster, self.timeout = cluster, timeout
        self.rng = random.Random(f"{cluster.seed} {name}")
        self.transfers = []
        self.stopping = False

    def run(self):
        while not self.stopping:
            self.transfer_one(f"{self.name}-{len(self.transfers)}")
            time.sleep(0.1)

    def any_size(self):
        return int((4 << 20) ** self.rng.random() ** 0.25) * (self.rng.random() > 0.02)

    def receiver_and_senders(self):
        """The receiver never loses its disk, and with it the record of a cancel or of an order."""
        hosts = self.cluster.busy_hosts
        receiver = self.rng.choice([each for each in hosts if each not in self.cluster.disk_loss_hosts])
        return receiver, self.rng.choices([each for each in hosts if each != receiver], k=2)

    def send_when_up(self, transfer, event):
        """Tries again while the sender's daemon is down, which a new client is told at once."""
        while transfer.send(self.timeout, event) == UNAVAILABLE:
            time.sleep(0.1)


class FileSender(FileClient):
    """Retries each file until it is saved, and then goes back to an earlier one."""

    def transfer_one(self, name):
        transfer = Transfer(self.cluster, name, self.any_size(),
                            *self.rng.sample(self.cluster.busy_hosts, 2))
        while transfer.send(self.timeout) != OK:
            transfer.ask(self.timeout)
            time.sleep(0.1)
        self.transfers.append(transfer)
        self.revisit(self.rng.choice(self.transfers[-8:]))

    def revisit(self, transfer):
        choice = self.rng.choice(["ask", "again", "consume", "other bytes"])
        if choice == "consume":
            transfer.consume()
        if choice == "ask":
            transfer.ask(self.timeout)
        elif choice == "other bytes" and transfer.receiver not in self.cluster.disk_loss_hosts:
            transfer.send_other_bytes(self.timeout)
        else:
            transfer.send(self.timeout)


class Canceller(FileClient):
    """Cancels each file before, during or after its transfer, and then sends it again."""

    def transfer_one(self, name):
        receiver, (sender, _) = self.receiver_and_senders()
        transfer = Transfer(self.cluster, name, self.any_size(), sender, receiver)
        sending = threading.Timer(0.02, transfer.send, [self.timeout, "sent before cancel"])
        sending.start()
        time.sleep(0.6 * self.rng.random() ** 2)
        while not transfer.cancel(self.timeout):
            time.sleep(0.1)
        sending.join()
        self.send_when_up(transfer, "sent after cancel")
        transfer.ask(self.timeout)
        self.transfers.append(transfer)


class Overwriter(FileClient):
    """Sends two files to one name. The earlier has failed or is under way, and is retried last."""

    def transfer_one(self, name):
        receiver, senders = self.receiver_and_senders()
        earlier, later = (Transfer(self.cluster, f"{name}.{number}", 1000 + self.any_size() // divisor,
                                   senders[number], receiver, name)
                          for number, divisor in enumerate([1, 16]))
        sending = threading.Thread(target=earlier.send,
                                   args=[self.rng.choice([0.01, self.timeout]), "sent earlier"])
        sending.start()
        while sending.is_alive() and not earlier.ask(self.timeout).bytes_saved:
            time.sleep(0.02)
        # Sends are ordered by when the receiver first hears of them. If it never did, a retry is new.
        has_its_place = earlier.ask(self.timeout).state != FILE_UNKNOWN
        self.send_when_up(later, "sent later")
        sending.join()
        if has_its_place:
            self.send_when_up(earlier, "sent earlier")
        self.transfers.append(later)


class Watcher(threading.Thread):
    """Reads each file the moment that it appears under its name."""

    def __init__(self, cluster, hosts, **labels):
        super().__init__(name="watcher", daemon=True)
        self.cluster, self.hosts, self.labels = cluster, hosts, labels
        self.stopping = False

    def run(self):
        known = set()
        while not self.stopping:
            present = self.list_files()
            for host, name, _ in present - known:
                self.report("appeared", host, name)
            known = present
            time.sleep(0.02)

    def finish(self):
        self.stopping = True
        self.join()
        for host, name, _ in self.list_files():
            self.report("on disk", host, name)

    def list_files(self):
        present = set()
        for host in self.hosts:
            try:
                with os.scandir(self.cluster.received(host)) as entries:
                    present.update((host, entry.name, (entry.inode(), entry.stat().st_mtime_ns))
                                   for entry in entries)
            except FileNotFoundError:
                continue
        return present

    def report(self, event, host, name):
        began = time.time()
        found = look(self.cluster.received(host) / name)
        if found["digest"]:
            self.cluster.record(event, host=host, name=name, began=began, **found, **self.labels)
