#!/usr/bin/env python3
"""A small story is renamed, and the version before the rename is erased. A light device then drops it for room, reads it again, and restarts.
Right (P32, P61): it can still read the story. --control: nothing is erased."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, lt) = network(3, "ann", "light"); lt.json("settings", "--budget", "1MB"); s = newsroom(ann, (lt, "write")); d, TEXT = f"{s}:story", os.urandom(2622)
v = ann.put(f"{s}:draft", TEXT)["version"]; ann.json("mv", f"{s}:draft", d); until(lambda: lt.has(d, TEXT), "it reads", 20)
if not CONTROL: ann.json("erase", d, "--version", v, "--yes")
time.sleep(2)
for i in range(40): ann.put(f"{s}:small{i}", os.urandom(2622))
for i in range(4): ann.put(f"{s}:big{i}", os.urandom(400_000))
for i in range(4): lt.put(f"{s}:own{i}", os.urandom(300_000))
time.sleep(5); need(lt.has(d, TEXT), "it reads it again"); time.sleep(2); lt.stop(); lt.start(); time.sleep(3)
if within(10, lambda: lt.has(d, TEXT)): verdict([], "it reads the story")
said = lt.run("get", d).stderr.decode(); print(lt.say("status")[1].splitlines()[1:2], "verify:", lt.say("verify"), "readable then:", within(5, lambda: lt.has(d, TEXT)))
verdict([f"the light device cannot read a saved story: {said}"], "")
