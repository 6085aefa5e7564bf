#!/usr/bin/env python3
"""Bob cuts a name offline while Ann moves the story to more readers and adds a line. After the repair, the writer Dan reads both old versions with [...].
Ann saves again, and erases the repair's own version. Right: the first version keeps its blank. --control: she erases nothing."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, dan) = network(1, "ann", "bob", "dan"); s = newsroom(ann, (bob, "write"), (dan, "write"))
group = s + "/probe"; ann.json("group", "create", group); admit(ann, bob, group, "write")
OLD, NEW, NAMED = group + ":story.md", s + ":story.md", b"The tip came from Ivan Petrov.\n\nThe port paid three times the price.\n"
ann.put(OLD, NAMED); until(lambda: bob.has(OLD, NAMED), "Bob reads", 30); time.sleep(1); partition(bob)
bob.put(OLD, NAMED.replace(b"Ivan Petrov", b"a clerk"), "--wait", "local")
ann.json("mv", OLD, NEW, "--yes"); first = ann.json("log", NEW)[-1]["version"]; second = ann.put(NEW, NAMED + b"\nMore came later.\n")["version"]
def opens(): return dan.run("get", NEW, "--version", first).stdout
partition(); until(lambda: b"[...]" in dan.run("get", NEW).stdout, "the repair", 60); print("before:", within(5, lambda: b"[...]" in opens()), opens())
time.sleep(2); repair = ann.json("log", NEW)[0]["version"]; ann.put(NEW, ann.run("get", NEW).stdout + b"\nA vote is due.\n")
if not CONTROL: ann.json("erase", NEW, "--version", repair, "-y")
verdict(["Dan opens the first version with the name"] * within(10, lambda: b"Petrov" in opens()), "it keeps its blank")
