#!/usr/bin/env python3
"""A host is backed up without store/, as the manual says. Later its space moves to three other hosts, by `host add` and `host remove`. The former host then loses its machine, is restored, and is drained.
Every peer is up, and no space needs it. Right: `drain --all-back` exits 0 (P45, P258). --control: the backup is made after the move."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann,) = network(6, "ann"); s = space(ann, "paper", hosts[:3]); ann.put(s + ":story", b"story", "--wait", "replicated"); time.sleep(2); h = hosts[1]
copy = lambda: shutil.copytree(h.home, h.home + ".backup", ignore=shutil.ignore_patterns("store", "*.sock")); CONTROL or copy()
for x in hosts[3:]: ann.json("host", "add", s, x.card)
for x in h, hosts[0], hosts[2]: ann.json("host", "remove", s, x.device)
time.sleep(40); CONTROL and copy()
for p in [ann] + hosts: p.stop(); p.start(); time.sleep(3)
time.sleep(20); h.kill(); restore(h, in_place=False); h.start(); end = time.time() + 80
while (r := h.say("drain", "--all-back"))[0] and time.time() < end: pass
print("drain:", *r); print(*h.say("status")); print(*ann.say("status")); print("host remove:", *ann.say("host", "remove", s, h.device))
verdict(["after 80 s with everyone online, drain --all-back still says that a space which dismissed this peer cannot move"] * bool(r[0]), "it is safe to switch off")
