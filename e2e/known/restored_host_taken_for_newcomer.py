#!/usr/bin/env python3
"""An owner adds a third host that is not up yet, and closes her laptop. The host catches up, and helps to confirm a reader's removal while
an old host is cut off. It is then put back from a backup that is older than its appointment, and meets the laptop before any other host.
Right: it counts in no majority, so the removed reader gets nothing. --control: the backup is made after it has caught up."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL, LEASE = "--control" in sys.argv, 15
peers, (owner, admin, sam) = network(3, "owner", "admin", "sam"); s = space(owner, "paper", peers[:2])
owner.json("space", "lease", s, f"{LEASE}s")
admit(owner, admin, s, "admin"); admit(owner, sam, s, "read"); owner.put(f"{s}:welcome", b"welcome", "--wait", "replicated")
for p in admin, sam: until(lambda: p.has(f"{s}:welcome", b"welcome"), f"{p.name} reads", 60)
state = lambda p: next((x for x in p.json("status")["spaces"] if x["space"] == s), {})
a, b, c = peers; backup = c.home + ".backup"
def back_up(): c.stop(); shutil.copytree(c.home, backup, ignore=shutil.ignore_patterns("store", "*.sock"), dirs_exist_ok=True)
time.sleep(3); back_up(); owner.json("host", "add", s, c.card); time.sleep(3); owner.stop(); c.start()
serves = lambda: until(lambda: state(c).get("state") == "in sync" and state(c).get("serving"), "the new host catches up", 90)
serves()
if CONTROL: back_up(); c.start(); serves()
time.sleep(20); partition(b, sam); time.sleep(1)
code, said = admin.say("revoke", sam.person, s, "--yes", "--timeout", "60s"); need(code == 0, f"the removal is confirmed: {said}"); confirmed = time.time()
c.kill(); b.stop(); shutil.rmtree(c.home); shutil.copytree(backup, c.home); partition(b, c, sam, owner)
time.sleep(LEASE + 5); c.start(); owner.start(); time.sleep(20); b.start(); time.sleep(10)
owner.say("put", "-", f"{s}:secret", "--new", "--timeout", "10s", data=b"the source is Kim")
leaked = within(60, lambda: sam.has(f"{s}:secret", b"the source is Kim"))
verdict([f"sam read a new document {time.time() - confirmed:.0f} s after his removal was confirmed, with a lease of {LEASE} s"] * leaked, "sam gets nothing")
