#!/usr/bin/env python3
"""A story that names a source is public, and has a clean text by now. Ann, an admin, goes offline. Ed publishes the clean text. Ann erases the old version, and returns.
Right: the link goes on serving the clean story. --control: she returns, and has the update, before she erases."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ed, ann, reader) = network(1, "ed", "ann", "reader"); s = newsroom(ed, (ann, "admin")); doc, public = s + ":story.md", s + "/@public:story.md"
NAMED, CLEAN = b"The invoices came from Petrov.\n", b"The invoices came from a clerk.\n"
old = ed.put(doc, NAMED, "--wait", "replicated")["version"]; link = ed.json("publish", doc, "--yes")["link"]; ed.put(doc, CLEAN, "--wait", "replicated")
until(lambda: ann.has(public, NAMED) and ann.has(doc, CLEAN), "Ann has both texts", 30); partition(ann); time.sleep(2)
def serves(): return CLEAN.strip() in reader.run("follow", link).stdout
ed.json("publish", doc, "--yes"); until(serves, "a reader gets the clean story", 30)
if CONTROL: partition(); until(lambda: ann.has(public, CLEAN), "Ann has the update", 60)
need(ann.say("erase", doc, "--version", old, "--yes", "--timeout", "3s")[0] in (0, 3), "the erasure is taken"); partition()
until(lambda: b"Petrov" not in ed.run("get", doc, "--version", old).stdout, "the erasure reaches Ed", 60)
verdict(["the clean story is down"] * (within(25, lambda: not serves()) and not within(15, serves)), "the clean story stays public")
