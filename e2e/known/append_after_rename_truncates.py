#!/usr/bin/env python3
"""api.md: "Keeping chunks of a document that is not here fails with `invalid`". Ben's program appends to a log with api.md's own example, after Ann has renamed the log.
Right: it is refused, or the version has the earlier text too. --control: no rename."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from api import *
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write"))
ann.put(f"{s}:log.txt", b"first entry\n"); until(lambda: ben.has(f"{s}:log.txt", b"first entry\n"), "ben reads")
if not CONTROL: ann.json("mv", f"{s}:log.txt", f"{s}:calls.txt"); until(lambda: ben.has(f"{s}:calls.txt", b"first entry\n"), "ben sees the rename")
code, out = api(ben, "POST", "commit", b'{"pieces": [{"from": 0, "count": -1}, {"size": 5}]}\nhello', scope=s, path="log.txt")
text = code < 300 and api(ben, "GET", "content", scope=s, resource=out["resource"])[1]
verdict([f"the append answered {code} {out.get('state')}, and made another document that has only {text}"] * (code < 300 and text != b"first entry\nhello"), "refused, or appended")
