#!/usr/bin/env python3
"""Bob, offline, changes "Monday" to "Tuesday", while Ann moves the story out of a group and Cat saves it twice there. Bob returns.
Right: Dan, a writer, still opens Cat's first save. Nobody redacted anything. --control: Bob only adds a sentence."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, bob, cat, dan) = network(1, "ann", "bob", "cat", "dan"); s = newsroom(ann, (bob, "write"), (cat, "write"), (dan, "write"))
group = s + "/probe"; ann.json("group", "create", group); admit(ann, bob, group, "write")
OLD, NEW, BASE = group + ":story.md", s + ":story.md", b"The board met on Monday in Danzig.\n\nThe port paid three times the price.\n\nThe court has the file.\n"
ann.put(OLD, BASE); until(lambda: bob.has(OLD, BASE), "Bob reads", 30); time.sleep(1); partition(bob)
bob.put(OLD, b"It rained.\n\n" + BASE if CONTROL else BASE.replace(b"Monday", b"Tuesday"), "--wait", "local")
ann.json("mv", OLD, NEW, "--yes"); until(lambda: cat.has(NEW, BASE), "Cat reads", 30)
first = cat.put(NEW, BASE + b"\nA long interview.\n")["version"]; cat.put(NEW, BASE + b"\nA summary.\n")
def opens(): return b"interview" in dan.run("get", NEW, "--version", first).stdout
until(opens, "Dan opens the first save", 30); partition()
verdict(["Dan is no longer shown Cat's first save"] * within(30, lambda: not opens()), "the history stays")
