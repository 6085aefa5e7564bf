#!/usr/bin/env python3
"""An admin publishes a story offline. Meanwhile the owner moves it to a group, cuts a name and erases the version that has it (Confirmed). The admin comes back.
Right: strangers do not go on reading the erased text. --control: the story is not moved."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, x) = network(1, "ann", "bob", "stranger"); s = newsroom(ann, (bob, "admin")); t = f"{s}/probe"
ann.json("group", "create", t); ann.put(f"{t}:welcome", b"w"); until(lambda: bob.has(f"{t}:welcome", b"w"), "Bob reads", 30)
d, TEXT = f"{s}:story.md", b"Robin Example told us."; v = ann.put(d, TEXT)["version"]; until(lambda: bob.has(d, TEXT), "Bob reads", 30)
partition(bob); time.sleep(1); link = bob.json("publish", d, "--yes", "--wait", "local")["link"]
if not CONTROL: v = ann.json("mv", d, d := f"{t}:story.md", "--yes")["version"]
ann.put(d, b"A clerk told us."); code, said = ann.say("erase", d, "--version", v, "--yes"); print(said); need(code == 0, said)
partition(); bob.put(f"{s}:later", b"x", "--timeout", "60s"); time.sleep(30); print(x.say("follow", link), ann.say("erasures", s)[1])
verdict(["30 s after the heal a stranger reads the erased text"] if x.run("follow", link).stdout == TEXT else [], "it is not public")
