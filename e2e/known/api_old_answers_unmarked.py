#!/usr/bin/env python3
"""P233, P35: "An API answer that may be out of date has the header Harborline-Freshness." Ben is cut off, and Ann rewrites a story. 15 s later he asks for its current chunks.
Right: the answer is new, or has the header, as /v1/content does. --control: he is not cut off."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write")); q = dict(scope=s, path="welcome")
if not CONTROL: partition(ben)
ann.put(f"{s}:welcome", b"a quite different text", "--wait", "replicated"); time.sleep(15)
need(CONTROL or ask(ben, "GET", "content", **q).headers["Harborline-Freshness"], "/v1/content is marked")
r = ask(ben, "GET", "chunks", **q); old = r.status == 200 and json.load(r) != api(ann, "GET", "chunks", **q)[1]
verdict(["/v1/chunks lists the replaced version's chunks as current, with no header"] * (old and not r.headers["Harborline-Freshness"]), "new or marked")
