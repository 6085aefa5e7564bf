#!/usr/bin/env python3
"""P85, P62, api.md: "To mirror a scope, open the stream, then list, then apply events." Ann and Ben, who is offline, each make notes.txt.
Right: the events give each document the path that `ls` and `get` use. --control: Ben picks another name."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write")); seen = watch(ann, scope=s)
listed = lambda: {d["resource"]: d["path"] for d in api(ann, "GET", "documents", scope=s)[1]}; mirror = listed()
partition(ben); ben.put(f"{s}:{'other' if CONTROL else 'notes'}.txt", b"ben's\n", "--new", "--wait", "local"); ann.put(f"{s}:notes.txt", b"ann's\n"); partition()
until(lambda: len(listed()) == 3, "both are listed", 40); time.sleep(15); faults = []
for e in seen:
    need(e["kind"] != "missed", "nothing is missed")
    if e["kind"] in ("version", "document"): mirror[e["resource"]] = e["path"]
for r, path in listed().items():
    if mirror[r] != path: faults += [f"the events put {r[:8]} at {mirror[r]!r}, which is another document's path; it is at {path!r}"]
verdict(faults, "the mirror equals the list")
