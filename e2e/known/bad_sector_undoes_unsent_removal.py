#!/usr/bin/env python3
"""Offline, an owner removes a reader, and shuts down. One sector of 4 KiB goes bad. She starts again, and is online.
Right: the removal holds, or the space is closed (B3, P253; store.md lets such a space just catch up).
Cause: the two copies of a record are neighbours in the log, so one sector takes both, and nothing else names the last record.
--control damages only the start of one copy."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
import glob
hosts, (ann, bob) = network(3, "ann", "bob"); newsroom(ann, (bob, "read")); partition(ann); time.sleep(2); (log,) = glob.glob(ann.home + "/store/log/*.log")
while os.path.getsize(log) % 4096 > 1500: ann.put("paper:notes", os.urandom(200), "--wait", "local")
record = bytes.fromhex(ann.json("revoke", bob.card, "paper", "--yes", "--no-wait")["record"]); time.sleep(1); ann.stop()
at = open(log, "rb").read().find(record); need(at > 0, "the record is in the log"); start = at // 4096 * 4096
start, size = (at, 8) if "--control" in sys.argv else (start, min(4096, os.path.getsize(log) - start))
with open(log, "r+b") as f: f.seek(start); f.write(bytes(size))
ann.start(); partition(); time.sleep(25); told = ann.say("status")[1] + "\n" + ann.say("verify")[1]; print(told)
print("put:", *ann.say("put", "-", "paper:new.txt", "--timeout", "5s", data=b"Robin Quill"))
leaked = within(10, lambda: bob.has("paper:new.txt", b"Robin Quill"))
verdict(["the removed reader gets new work"] * leaked, "the removal holds")
