#!/usr/bin/env python3
"""P85, P62, api.md: "To mirror a scope, open the stream, then list, then apply events." Ann and Ben, who is offline, each make notes.txt.
Right: the events give each document the path that `ls` and `get` use. --control: Ben picks another name."""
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
