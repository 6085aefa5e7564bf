#!/usr/bin/env python3
"""Ann cuts one name and erases the version that had it. Bob, offline, has cut a handle from that version in a single save.
The story should have neither (P64, P201). --control: his is a name with a capital."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
WHO = b"Quill" if "--control" in sys.argv else b"robinquill"
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); doc = f"{s}:story.md"
text = b"The tip came from Petrov.\n\nThe files came from %s.\n" % WHO
first = ann.put(doc, text)["version"]; until(lambda: bob.has(doc, text), "delivery"); partition(bob)
bob.put(doc, text.replace(WHO, b"a pilot"), "--wait", "local"); ann.put(doc, text.replace(b"Petrov", b"a clerk")); ann.json("erase", doc, "--version", first, "--yes")
partition(); until(lambda: any(len(v["parents"]) > 1 for v in ann.json("log", doc)), "the two are joined", 60)
verdict(["the story has the handle that Bob cut"] * (WHO in ann.run("get", doc).stdout), "both cuts hold")
