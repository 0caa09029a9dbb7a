"""Eight clients of one tenant leave 250 sends each to a frozen daemon, and disconnect. It wakes, and keeps 2,048 descriptors for a tenant, of which
512 are in use. The other sends are lost, and nobody is told. The control, with four clients, loses none. Needs root."""
import os, resource, sys, threading, time
import wlib

wlib.load(sys.argv[1])
resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
TENANT, SENDS = 2001, 250


def lost_by(clients):
    with wlib.Fabric(sys.argv[1], leaves=2, spines=2, per_leaf=2, extra=["--shared"]) as fabric:
        os.chmod(fabric.root, 0o755)
        with open(source := fabric.root + "/source", "w") as file: file.write("x")
        os.seteuid(TENANT); first, *leavers = [fabric.client(0) for _ in range(clients + 1)]; os.seteuid(0)
        fabric.cli("fault", "pause", "host3")
        for index in range(512): first.send_file(f"early {index}", 3, source, str(index), 1800)
        first.close()
        fabric.cli("fault", "pause", "host0")

        def leave(number, client):
            for index in range(SENDS): client.send_file(f"{number}-{index}", 2, source, f"{number}-{index}", 12)
            client.close()

        threads = [threading.Thread(target=leave, args=each) for each in enumerate(leavers)]
        for thread in threads: thread.start()
        for thread in threads: thread.join()
        fabric.cli("fault", "heal", "host0"); time.sleep(3); fabric.cli("fault", "heal")
        folder, count, changed_at = f"{fabric.dir}/host2/state/users/{TENANT}", 0, time.monotonic()
        while count < clients * SENDS and time.monotonic() < changed_at + 12:
            time.sleep(.2)
            if os.path.exists(folder) and count != (count := len(os.listdir(folder))): changed_at = time.monotonic()
        print(f"{clients} clients: {count} of {clients * SENDS} files")
        return clients * SENDS - count


sys.exit(2 if lost_by(4) else int(lost_by(8) > 0))
