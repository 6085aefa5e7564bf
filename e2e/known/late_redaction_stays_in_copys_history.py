#!/usr/bin/env python3
"""Bob, offline, takes a name out of a story, while Ann moves it out of a group to the whole space. Bob returns, and the moved story loses the name.
Dan, a writer at the new place, can still open the version with it. --control: Bob is online, so the name goes before the move."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, dan) = network(1, "ann", "bob", "dan"); s = newsroom(ann, (bob, "write"), (dan, "write"))
group = s + "/probe"; ann.json("group", "create", group); admit(ann, bob, group, "write")
OLD, NEW, NAMED = group + ":story.md", s + ":story.md", b"The tip came from Ivan Petrov.\n\nThe port paid three times the price.\n"
CLEAN = NAMED.replace(b"Ivan Petrov", b"a clerk")
ann.put(OLD, NAMED); until(lambda: bob.has(OLD, NAMED), "Bob reads", 30); time.sleep(1)
if not CONTROL: partition(bob)
bob.put(OLD, CLEAN, "--wait", "local")
if CONTROL: until(lambda: ann.has(OLD, CLEAN), "Ann has the clean text", 30)
ann.json("mv", OLD, NEW, "--yes"); until(lambda: dan.has(NEW, CLEAN if CONTROL else NAMED), "Dan reads", 30)
first = dan.json("log", NEW)[-1]["version"]
partition(); until(lambda: b"Petrov" not in dan.run("get", NEW).stdout, "the moved story loses the name", 60)
hidden = within(20, lambda: b"Petrov" not in dan.run("get", NEW, "--version", first).stdout)
verdict(["Dan still opens the version with the name"] * (not hidden), "the name is gone")
