#!/usr/bin/env python3
"""api.md: "Keeping chunks of a document that is not here fails with `invalid`". Ben's program appends to a log with api.md's own example, after Ann has renamed the log.
Right: it is refused, or the version has the earlier text too. --control: no rename."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, "e2e/known/lib")
from partition import *
import http.client, urllib.parse
CONTROL = "--control" in sys.argv
def ask(p, method, url, body=None, **q):
    c = http.client.HTTPConnection("harborline"); c.sock = socket.socket(socket.AF_UNIX); c.sock.connect(p.home + "/api.sock")
    c.request(method, f"/v1/{url}?" + urllib.parse.urlencode(q), json.dumps(body) if isinstance(body, dict) else body); return c.getresponse()
def api(*a, **q):
    r = ask(*a, **q); d = r.read(); return r.status, json.loads(d) if "json" in r.headers["Content-Type"] else d
def watch(p, **q):
    r = ask(p, "GET", "events", **q); seen = [json.loads(r.readline())]
    def read():
        for line in r: seen.append(json.loads(line))
    threading.Thread(target=read, daemon=True).start(); return seen
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write"))
ann.put(f"{s}:log.txt", b"first entry\n"); until(lambda: ben.has(f"{s}:log.txt", b"first entry\n"), "ben reads")
if not CONTROL: ann.json("mv", f"{s}:log.txt", f"{s}:calls.txt"); until(lambda: ben.has(f"{s}:calls.txt", b"first entry\n"), "ben sees the rename")
code, out = api(ben, "POST", "commit", b'{"pieces": [{"from": 0, "count": -1}, {"size": 5}]}\nhello', scope=s, path="log.txt")
text = code < 300 and api(ben, "GET", "content", scope=s, resource=out["resource"])[1]
verdict([f"the append answered {code} {out.get('state')}, and made another document that has only {text}"] * (code < 300 and text != b"first entry\nhello"), "refused, or appended")
