#!/usr/bin/env python3
"""A replicated file of 5 MB is moved from one synced folder to another, of a group, over a 4 Mbit/s link. Seven seconds later the laptop is lost.
Right: the document is listed and readable in one of the two places. --control loses the laptop once the copy has arrived."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
import partition as lib; from partition import *
slow = []
def pump(a, b):
    try:
        while data := a.recv(16384): b.sendall(data); time.sleep(len(data) / 500_000 if slow else 0)
    except OSError: pass
    hang_up(a, b)
lib.pump = pump; TEXT = os.urandom(5_000_000)
hosts, (owner, mover) = network(3, "owner", "mover"); old = newsroom(owner, (mover, "write")); new = f"{old}/archive"; owner.json("group", "create", new); admit(owner, mover, new, "write")
owner.put(f"{new}:welcome", b"w"); version = owner.put(f"{old}:interview", TEXT, "--wait", "replicated")["version"]; until(lambda: mover.has(f"{new}:welcome", b"w"), "the mover reads", 20)
A, B = TMP + "/A", TMP + "/B"; mover.json("folder", "add", A, old); mover.json("folder", "add", B, new)
until(lambda: os.path.exists(A + "/interview") and all(f["state"] == "in sync" for f in mover.json("folder", "list")), "the folders sync", 30); time.sleep(2)
owner.stop(); slow.append(1); os.rename(A + "/interview", B + "/interview"); time.sleep(35 if "--control" in sys.argv else 7)
need(mover.has(f"{new}:interview", TEXT), "the move was made"); mover.kill(); slow.clear(); owner.start()
found = within(30, lambda: time.sleep(3) or any(owner.has(f"{s}:interview", TEXT) for s in (old, new)))
print([[d["path"] for d in owner.json("ls", s)] for s in (old, new)], owner.say("get", f"{old}:interview")[1][:200] * (not found), owner.say("restore", f"{old}:interview", version) if not found else "")
verdict(["after the loss of one laptop, a replicated document is listed in neither place"] * (not found), "it is listed and readable")
