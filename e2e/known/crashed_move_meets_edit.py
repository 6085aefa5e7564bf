#!/usr/bin/env python3
"""Offline, a folder of 400 is moved to a group, and the peer is killed part of the way. Bob edits three of the stories while it is down.
Right: each is listed once, and the same mv moves the rest. --control: Bob edits nothing."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); t = s + "/archive"; ann.json("group", "create", t); ann.put(t + ":w", b"w"); ls = lambda x: {d["path"] for d in ann.json("ls", x)}
os.mkdir(TMP + "/f")
for i in range(400): open(f"{TMP}/f/{i}.txt", "w").write(f"story {i}")
ann.json("put", TMP + "/f", s + ":f"); time.sleep(2); partition(ann)
mv = subprocess.Popen([BIN, "--home", ann.home, "mv", s + ":f/", t, "--yes"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
while len(ls(t)) < 120 and mv.poll() is None: pass
ann.kill()
for i in () if CONTROL else (0, 1, 10): bob.put(f"{s}:f/{i}.txt", b"Bob's edit")
partition(); ann.start(); time.sleep(15); both = ls(s) & ls(t); again = ann.say("mv", s + ":f/", t, "--yes")
verdict([f"{sorted(both)} stay in both places, and mv again says {again}"] * bool(both), "each is listed once")
