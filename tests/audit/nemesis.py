"""Injects faults, in episodes, and records what follows. The checkers do the judging."""
import time
import types
from signal import SIGCONT, SIGKILL, SIGSTOP

import numpy as np

import c_api
import change_episodes
import client_episodes
import link_episodes
from cluster import ACK, DATA, PAYLOAD
from file_clients import Canceller, FileSender, Overwriter, Transfer, Watcher
from history import INJECTED
from jobs import Job
from rank import outcome_of
from workload import LONG_TIMEOUT, SHORT_TIMEOUT, digest, file_contents


class Nemesis:
    def __init__(self, cluster):
        self.cluster, self.rng = cluster, cluster.rng
        rng = self.rng
        # The first host has only hasty ranks, so that it can lose its memory.
        self.fragile, *sturdy = rng.sample(cluster.busy_hosts, len(cluster.busy_hosts))
        crowded = sturdy[:4] + rng.choices(sturdy[:4], k=3)
        self.hasty = Job(cluster, "hasty", [*sturdy[2:5], self.fragile, self.fragile], SHORT_TIMEOUT, 25)
        self.jobs = [Job(cluster, "crowded", rng.sample(crowded, len(crowded)), LONG_TIMEOUT, 2),
                     Job(cluster, "spread", sturdy[2:], LONG_TIMEOUT, 25), self.hasty]
        self.senders = [FileSender(cluster, name, timeout) for name, timeout in
                        [("steady", LONG_TIMEOUT), ("calm", LONG_TIMEOUT), ("eager", 0.5),
                         ("brisk", SHORT_TIMEOUT)]]
        self.file_clients = [*self.senders, Canceller(cluster, "cancelled", LONG_TIMEOUT),
                             Overwriter(cluster, "overwritten", LONG_TIMEOUT)]
        self.watcher = Watcher(cluster, cluster.hosts)
        self.episodes = [self.storm, self.storm, self.storm, self.silent_link, self.last_path,
                         self.outage, self.rank_dies, self.memory_lost, self.resume_file,
                         self.resume_message, self.controller_forgets, self.split_path,
                         *(types.MethodType(each, cluster) for each in [
                             link_episodes.lone_witness, link_episodes.congestion,
                             *client_episodes.EPISODES, *change_episodes.EPISODES])]

    def play(self, seconds):
        """Plays every episode once, and then as many more as fit."""
        cluster, end = self.cluster, time.time() + seconds
        cluster.record("setup", mode=INJECTED, seed=cluster.seed, patient=LONG_TIMEOUT,
                       jobs={job.name: {"hosts": job.hosts, "timeout": job.timeout} for job in self.jobs})
        self.opening()
        pending = self.rng.sample(self.episodes, len(self.episodes))
        while pending or time.time() < end:
            episode = pending.pop() if pending else self.rng.choice(self.episodes + [self.storm] * 5)
            cluster.record("episode", name=episode.__name__)
            episode()
            cluster.heal()
            self.expect_progress("after healing")
        self.ending()

    def expect_progress(self, when):
        """Waits for two more rounds and files of each client: the first may have been nearly done."""
        def counts():
            return [job.rounds for job in self.jobs] + [len(each.transfers) for each in self.file_clients]
        before = counts()
        self.cluster.expect(lambda: all(now >= then + 2 for now, then in zip(counts(), before)),
                            f"every job and file client gets on {when}")

    def opening(self):
        """A host that the fabric has never seen comes while the controller is down."""
        cluster = self.cluster
        cluster.create()
        cluster.start_machine(0)
        cluster.expect(lambda: cluster.is_whole(len(cluster.busy_hosts)), "the fabric comes up")
        cluster.record("episode", name="opening")
        cluster.inject("kill", "controller", status=1)
        for worker in *self.jobs, *self.file_clients, self.watcher:
            worker.start()
        transfer = Transfer(cluster, "welcome", 100_000, self.rng.choice(cluster.busy_hosts),
                            cluster.late_host)
        transfer.send(LONG_TIMEOUT, "sent to unknown host")
        self.expect_progress("without the controller")
        cluster.start_machine(1)
        cluster.expect(lambda: cluster.fabric.run("fault", "list", status=None).returncode == 0,
                       "the second machine starts")
        cluster.heal()
        transfer.send(LONG_TIMEOUT)

    def ending(self):
        cluster, workers = self.cluster, self.jobs + self.file_clients
        cluster.record("episode", name="ending")
        for worker in workers:
            worker.stopping = True
        cluster.expect(lambda: not any(each.is_alive() for each in workers), "all work ends")
        for sender in self.senders:
            for transfer in sender.transfers:
                transfer.send(LONG_TIMEOUT)
        self.watcher.finish()
        cluster.expect(cluster.is_whole, "even the links that were held out return")
        cluster.record("finished")

    def between(self, shortest, longest):
        return f"{self.rng.randint(shortest, longest)}ms"

    def any_fault(self):
        cluster, rng = self.cluster, self.rng
        host = rng.choice(cluster.busy_hosts)
        switch = rng.choice([f"spine{rng.randrange(cluster.spines)}"] * 2 + [cluster.leaf_of(host)])
        link = rng.choice([cluster.any_link()] * 2 + [f"host{host}-{cluster.leaf_of(host)}"])
        cable = link.replace(">", "-")
        share = rng.choice([0.02, 0.1, 0.3])
        later = {"after": self.between(200, 1200)}
        disk = {"disk": rng.choice(["old", "empty"]), **later}
        return rng.choice([
            *[("kill", f"host{host}", {})] * 3,
            *[("kill", f"host{host}", {"application": True, **later})] * 3,
            *[("kill", f"host{rng.choice(cluster.disk_loss_hosts)}", disk)] * 2,
            ("kill", switch, {}), ("kill", "controller", rng.choice([{}, disk])),
            ("pause", f"host{host}", {}), ("pause", rng.choice([switch, "controller"]), {}),
            ("down", cable, {}), ("flap", cable, {"period": "150ms"}),
            ("blackhole", link, {}), ("loss", link, {"share": share}),
            ("corrupt", link, {"share": share}), ("duplicate", link, {"share": 0.3}),
            ("reorder", link, {"share": share, "delay": self.between(1, 20)}),
            ("degrade", link, {"share": 0.25}), *self.rough_faults(link, share)])

    def rough_faults(self, link, share):
        rng = self.rng
        return [("degrade", link, {"share": 0.05}), ("flap", link.replace(">", "-"), {"period": "3ms"}),
                ("blackhole", link, {"over": rng.choice(["150B", "1500B"])}),
                (rng.choice(["loss", "corrupt"]), link, {"share": share, "by_size": True}),
                ("loss", link, {"share": share, "burst": self.between(1, 20)}),
                ("background", link, {"share": rng.choice([0.5, 0.9])})]

    def storm(self):
        """Overlapping faults of every kind, each far shorter than a patient timeout."""
        hit = set()
        for _ in range(16):
            kind, target, options = self.any_fault()
            if target not in hit:
                hit.add(target)
                self.cluster.inject(kind, target, lasting=self.between(20, 2000), **options)
            job = self.rng.choice(self.jobs)
            rank, chance = self.rng.randrange(len(job.hosts)), self.rng.random()
            if chance < 0.2:
                job.signal(rank, SIGKILL if job is self.hasty and chance < 0.1 else SIGSTOP)
            time.sleep(self.rng.uniform(0, 0.6))
            if chance < 0.2:
                job.signal(rank, SIGCONT)
        time.sleep(1)

    def silent_link(self):
        """One direction fails, and nobody is told. The hosts must find it and leave it."""
        cluster = self.cluster
        link = link_episodes.link_of_a_sound_spine(cluster)
        if self.rng.random() < 0.5:
            cluster.inject("kill", "controller")
        with link_episodes.failing(cluster, link, link_episodes.ALL_FAULTS):
            self.expect_progress("beside a failed link")

    def split_path(self):
        link_episodes.split_path(self.cluster)
        self.expect_progress("by different spines out and back")

    def last_path(self):
        """With no controller, all spines but one fail at once, and that one is lossy."""
        cluster = self.cluster
        cluster.inject("kill", "controller")
        last, *others = self.rng.sample(range(cluster.spines), cluster.spines)
        cluster.inject("loss", f"leaf{self.rng.randrange(cluster.leaves)}-spine{last}", share=0.02)
        for spine in others:
            kind = self.rng.choice(["kill", "pause", "blackhole"])
            cables = [f"leaf{leaf}-spine{spine}" for leaf in range(cluster.leaves)]
            for target in cables if kind == "blackhole" else [f"spine{spine}"]:
                cluster.inject(kind, target)
        disk = self.rng.choice([{}, {"disk": "empty"}])
        cluster.inject("kill", f"host{self.rng.choice(cluster.disk_loss_hosts)}", lasting="200ms", **disk)
        self.expect_progress("on the last path")

    def outage(self):
        """One host stays out of reach until the hasty have given up. The patient must not."""
        cluster, host = self.cluster, self.rng.choice(self.hasty.hosts)
        node, leaf = f"host{host}", cluster.leaf_of(host)
        kind, target = self.rng.choice([
            ("kill", node), ("pause", node), ("down", f"{node}-{leaf}"),
            ("blackhole", f"{node}>{leaf}"), ("blackhole", f"{leaf}>{node}")])
        cluster.inject(kind, target)
        self.expect_errors(host)

    def memory_lost(self):
        """A power cut takes a host's ranks with its daemon."""
        self.cluster.inject("kill", f"host{self.fragile}", application=True, lasting="500ms")
        for rank, host in enumerate(self.hasty.hosts):
            if host == self.fragile:
                self.hasty.signal(rank, SIGKILL)
        self.expect_errors(self.fragile, file_too=False)

    def expect_errors(self, host, file_too=True):
        cluster, began, generation = self.cluster, time.time(), self.hasty.generation
        if file_too:
            sender = self.rng.choice([each for each in cluster.busy_hosts if each != host])
            transfer = Transfer(cluster, f"doomed-{began:.3f}", 100_000, sender, host)
            transfer.send(SHORT_TIMEOUT, "sent in outage")
        cluster.expect(lambda: self.hasty.generation > generation, "the hasty job gives up", LONG_TIMEOUT / 2)
        cluster.record("outage", host=host, began=began, generation=generation)

    def rank_dies(self):
        # Not in the job of short groups: a death between two groups costs a whole timeout.
        job = self.rng.choice(self.jobs[1:])
        rank = self.rng.randrange(len(job.hosts))
        victim = job.ranks[rank]
        job.signal(rank, SIGKILL)
        self.cluster.expect(lambda: job.ranks[rank] is not victim, "the other ranks are told")
        self.cluster.record("rank died", job=job.name, generation=job.last_death, rank=rank)

    def resume_file(self):
        """The application dies and then one end loses power. Nobody sends the file again."""
        cluster, sender = self.cluster, self.rng.choice(self.cluster.busy_hosts)
        victim = f"host{self.rng.choice([sender, cluster.late_host])}"
        # Writes count as unsynced only from a host's first power cut on.
        cluster.inject("kill", victim, application=True, lasting="10ms")
        cluster.heal()
        transfer = Transfer(cluster, f"large-{time.time():.3f}", 12 << 20, sender, cluster.late_host)
        with cluster.capture([sender, cluster.late_host]) as headers:
            application = cluster.fabric.start("send", transfer.source, "--from", f"host{sender}", "--to",
                                               f"host{cluster.late_host}", "--id", transfer.name,
                                               "--timeout", f"{LONG_TIMEOUT}s")
            cluster.expect(lambda: transfer.ask(LONG_TIMEOUT).bytes_saved > 1 << 20, "the file gets going")
            application.kill()
            restart = self.restart(victim, application=True)
            cluster.expect(lambda: transfer.ask(LONG_TIMEOUT).state == c_api.FILE_SAVED,
                           "the file arrives by itself")
        self.record_resumption(headers, sender, victim, restart, whole=True)

    def resume_message(self):
        cluster, sender = self.cluster, self.rng.choice(self.cluster.busy_hosts)
        victim = f"host{self.rng.choice([sender, cluster.late_host])}"
        contents = np.frombuffer(file_contents(victim, 12 << 20), np.uint8)
        with cluster.capture([sender, cluster.late_host]) as headers:
            source, sink = cluster.library.form(cluster.fabric, [sender, cluster.late_host], LONG_TIMEOUT)
            output = sink.client.share(np.zeros_like(contents))
            requests = [source.send(contents, 1), sink.receive(output, 0)]
            cluster.expect(lambda: output[1 << 20:][:100].any(), "the message gets going")
            restart = self.restart(victim)
            outcome = outcome_of(lambda: c_api.wait_all(requests))
        whole = outcome["status"] == c_api.OK and digest(output) == digest(contents)
        cluster.library.close()
        self.record_resumption(headers, sender, victim, restart, whole)

    def restart(self, node, **options):
        """Returns a moment at which the node was dead, and what it had sent had long arrived."""
        self.cluster.inject("kill", node, **options)
        time.sleep(1)
        moment = time.time()
        self.cluster.fabric.run("fault", "heal")
        return moment

    def record_resumption(self, headers, sender, victim, restart, whole):
        """Once for each lane that carried data, since each has a stream and offsets of its own."""
        receiver = self.cluster.late_host
        data = [each for each in headers
                if each["length"] and (each["kind"], each["from"], each["to"]) == (DATA, sender, receiver)]
        for lane in sorted({0} | {each["lane"] for each in data}):
            acknowledged = [each["offset"] * PAYLOAD for each in headers if each["time"] < restart
                            and (each["kind"], each["from"], each["lane"]) == (ACK, receiver, lane)]
            sent = [each["offset"] for each in data if each["lane"] == lane and each["time"] > restart]
            self.cluster.record("resumed", victim=victim, lane=lane, whole=whole,
                                first_offset=min(sent, default=None), acknowledged=max(acknowledged, default=0))

    def controller_forgets(self):
        """It comes back with a disk from before a drain and the death of a spine."""
        cluster = self.cluster
        dead, drained = (f"spine{each}" for each in self.rng.sample(range(cluster.spines), 2))
        cluster.inject("kill", "controller", disk=self.rng.choice(["old", "empty"]), after="3s")
        killed = time.time() + 3
        confirmed = cluster.fabric.run("drain", drained, status=None).returncode == 0
        cluster.inject("kill", dead)
        cluster.expect(lambda: time.time() > killed and f"leaf0>{dead}" in cluster.failed_links()
                       and not cluster.ask("status")["controller"]["serving"], "the controller dies")
        cluster.fabric.run("fault", "heal", "controller")

        def first_answer():
            status = cluster.ask("status")
            return status.get("controller", {}).get("serving") and status
        status = cluster.expect(first_answer, "the controller serves again")
        trace = cluster.ask("trace", "host0", f"host{cluster.late_host}")
        cluster.record("controller back", dead=dead, drained=[drained] * confirmed,
                       drains=status["drains"], members=status["controller"]["members"],
                       hosts=len(cluster.hosts),
                       paths={path["segments"][1]: path["state"] for path in trace["paths"]})
        cluster.fabric.run("undrain", drained)
