#!/usr/bin/env python3
"""Three laptops lose their host, are renumbered and restarted, and must exchange edits within 30 s.

Run it by hand on Linux, in a network namespace of its own:

    go build -o /tmp/harborline ./cmd/harborline
    unshare --map-root-user --net experiments/shutdown/trial.py /tmp/harborline [beacons|code]

That namespace has the host, the bridge and a bystander. Each laptop gets another. With "code" the bridge drops broadcasts.
"""
import collections
import json
import socket
import subprocess
import sys
import tempfile
import threading
import time

PROGRAM, MODE = sys.argv[1], (sys.argv[2:] or ["beacons"])[0]
NAMES, BEACON_PORT, LIMIT = ["ana", "ben", "cam"], 28417, 30
STORY = "The harbour closed on Monday.\n\nNobody would say why.\n\nThe ferries stayed in port.\n"
if [name for _, name in socket.if_nameindex() if name.startswith(("eth", "en", "wl", "veth"))] or subprocess.check_output(["ip", "route"]):
    sys.exit("run this under `unshare --net`")
homes, spaces, peers, captured = tempfile.TemporaryDirectory(), {}, {}, []


def inside(name):
    return ["nsenter", "--target", str(spaces[name].pid), "--net"] if name in spaces else []


def ip(name, words):
    subprocess.run(inside(name) + ["ip", *words.split()], check=True)


def command(name, *args):
    return [PROGRAM, "--home", f"{homes.name}/{name}", *args]


def run(name, *args, text=None, check=True):
    done = subprocess.run(command(name, *args), input=text, capture_output=True, text=True)
    if check and done.returncode:
        sys.exit(f"{name} {args}: {done.stderr}")
    return done.stdout


def show(name, *args):
    began = time.time()
    print(f"$ {name}: {' '.join(args)[:60]}\n{run(name, *args)}({1000 * (time.time() - began):.0f} ms)")


def until(what, done, limit=60):
    began = time.time()
    while not done():
        if time.time() - began > limit:
            sys.exit(f"waited {limit} s in vain for {what}")
        time.sleep(0.2)


def start(name, *flags):
    peers[name] = subprocess.Popen(inside(name) + command(name, "serve", *flags), stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    until(name + " to start", lambda: run(name, "status", check=False))


def stop(name):
    peer = peers.pop(name)
    peer.terminate()
    peer.wait()


def number(net):
    """The router is the bridge. It forwards nothing, so calls to other networks hang, as in a shutdown."""
    ip("", "addr flush dev room")
    ip("", f"addr add {net}.1/24 dev room")
    for i, name in enumerate(NAMES):
        ip(name, "addr flush dev wifi")
        ip(name, f"addr add {net}.{10 + i}/24 dev wifi")
        ip(name, f"route replace default via {net}.1")


def bystander():
    tap = socket.socket(socket.AF_PACKET, socket.SOCK_DGRAM, socket.htons(0x0800))
    tap.bind(("room", 0x0800))
    while True:
        packet = tap.recv(65536)
        if packet[9] == socket.IPPROTO_UDP and int.from_bytes(packet[22:24], "big") == BEACON_PORT:
            captured.append(packet[28:])


def trial():
    ip("", "link set lo up")
    ip("", "link add room type bridge")
    ip("", "link set room up")
    for name in NAMES:
        spaces[name] = subprocess.Popen(["unshare", "--net", "sleep", "infinity"])
        time.sleep(0.3)
        ip("", f"link add {name} type veth peer name wifi netns {spaces[name].pid}")
        ip("", f"link set {name} master room up")
        ip(name, "link set lo up")
        ip(name, "link set wifi up")
        if MODE == "code":
            ip("", f"link set {name} type bridge_slave bcast_flood off proxy_arp off")
    number("10.1.0")
    know_neighbours("10.1.0")
    threading.Thread(target=bystander, daemon=True).start()
    run("host", "init", "--name", "host", "--community")
    start("host", "--listen", "10.1.0.1:7400")
    card = json.loads(run("host", "--json", "id"))["card"]
    for name in NAMES:
        run(name, "init", "--name", name)
        start(name, "--peer", card)
    run("ana", "space", "create", "paper", "--host", card)
    run("ana", "put", "-", "paper:story.md", text=STORY)
    for name in NAMES[1:]:
        theirs = json.loads(run(name, "--json", "id"))["card"]
        run(name, "join", json.loads(run("ana", "--json", "grant", theirs, "paper", "--level", "write"))["link"])
    show("ana", "offline", "prepare", "paper", "--yes")
    until("all to be ready", lambda: not any(d["lacks"] for d in json.loads(run("ana", "--json", "offline", "check", "paper"))["devices"]))
    show("ana", "offline", "check", "paper")

    for name in ["host", *NAMES]:
        stop(name)
    number("172.20.7")
    know_neighbours("172.20.7")
    began = time.time()
    for name in NAMES:
        start(name)
        run(name, "nearby", "on", "--yes")
    writers = [threading.Thread(target=run, args=(name, "put", "-", f"paper:{name}.md", "--new", "--wait", "local"), kwargs={"text": name}) for name in NAMES]
    for writer in writers:
        writer.start()
    if MODE == "code":
        time.sleep(20)
        assert not json.loads(run("ana", "--json", "nearby"))["devices"], "a beacon got through"
        began = time.time()
        for name in NAMES[1:]:
            show("ana", "nearby", "connect", run(name, "nearby", "code").strip())
    until("the edits", lambda: all(run(a, "get", f"paper:{b}.md", check=False) == b for a in NAMES for b in NAMES), LIMIT)
    took = time.time() - began
    print(f"all three have all three edits after {took:.1f} s")
    assert took < LIMIT
    began = time.time()
    run("cam", "put", "-", "paper:story.md", text=STORY + "\nMore.\n")
    print(f"a write is saved in {1000 * (time.time() - began):.0f} ms")
    time.sleep(20)
    show("ana", "nearby")
    show("ana", "status")
    runs = collections.Counter(packet[i:i + 6] for packet in captured for i in range(len(packet) - 5))
    repeated = sum(count > 1 for count in runs.values())
    print(f"the bystander has {len(captured)} beacons of sizes {set(map(len, captured))}; runs of 6 bytes that repeat: {repeated}")
    assert captured and not repeated


def know_neighbours(net):
    """A network that drops broadcasts answers ARP itself."""
    if MODE == "code":
        macs = {f"{net}.{10 + i}": json.loads(subprocess.check_output(inside(name) + ["ip", "-j", "link", "show", "wifi"]))[0]["address"] for i, name in enumerate(NAMES)}
        for name in NAMES:
            for address, mac in macs.items():
                ip(name, f"neigh replace {address} lladdr {mac} dev wifi")


try:
    trial()
finally:
    for process in [*peers.values(), *spaces.values()]:
        process.terminate()
        process.wait()
