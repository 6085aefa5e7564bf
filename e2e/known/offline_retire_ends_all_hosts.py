#!/usr/bin/env python3
"""While her desktop is off, an owner replaces the space's named hosts from her laptop, and writes until that is replicated. The laptop is lost.
She retires it with --keep all from the desktop, which has no connection at that moment, and then connects.
Right: the replicated writes stay current, and the retirement is confirmed. --control: the desktop is connected first.
--one: the space has one host, not three. --mend: she then adds the ended hosts again."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL, MEND, N = "--control" in sys.argv, "--mend" in sys.argv, 1 if "--one" in sys.argv else 3
peers, (laptop, ann) = network(2 * N + 1, "laptop", "ann"); s = space(laptop, "paper", peers[1:N + 1]); admit(laptop, ann, s, "read")
old = [h for h in peers if h.device in [x["device"] for x in laptop.json("host", "list", s)]]
desk = Node("desk", peer=peers[0], make=lambda x: x.json("device", "link", laptop.json("device", "link", x.json("device", "link")["request"], "--name", "desk", "--recovery-file", laptop.recovery, "--yes")["answer"]))
laptop.put(f"{s}:draft", b"names Kim", "--wait", "replicated"); until(lambda: desk.has(f"{s}:draft", b"names Kim"), "the desktop reads", 30); time.sleep(2); desk.stop()
for o, n in zip(old, peers[N + 1:]):
    laptop.json("host", "add", s, n.card); time.sleep(2); laptop.json("host", "remove", s, o.card, "--timeout", "60s")
DOCS = {"draft": b"names nobody", "story": b"story"}
for name, text in DOCS.items(): laptop.put(f"{s}:{name}", text, "--wait", "replicated"); until(lambda: ann.has(f"{s}:{name}", text), "ann reads", 30)
time.sleep(25); laptop.kill()
if not CONTROL: partition(desk)
desk.start(); code, said = desk.say("device", "retire", laptop.device, "--recovery-file", laptop.recovery, "--keep", "all", "--yes"); need(code in (0, 3), said); partition(); time.sleep(70)
if MEND:
    for n in peers[N + 1:]: desk.json("host", "add", s, n.card)
    time.sleep(30)
faults = [f"{p.name} gives for {name}: {p.say('get', f'{s}:{name}')[1][:60]!r}" for p in (desk, ann) for name, text in DOCS.items() if not p.has(f"{s}:{name}", text)]
for p in desk, ann: print(p.say("status")[1])
verdict(faults + ["the retirement is still pending"] * bool(desk.json("status")["spaces"][0].get("pending")), "the writes stay, and the retirement is confirmed")
