#!/usr/bin/env python3
"""P85, api.md: a `state` event says "A write of this device's became saved or replicated". Ben saves a story three times offline, and returns.
Right: each version has an event that calls it saved. --control: he saves once."""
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
hosts, (ann, ben) = network(1, "ann", "ben"); s = newsroom(ann, (ben, "write")); seen = watch(ben, scope=s, kind="state")
partition(ben); mine = [ben.put(f"{s}:story.txt", b"draft %d" % i, "--wait", "local", *["--new"] * (not i))["version"] for i in range(1 if CONTROL else 3)]; partition()
for v in mine: need(api(ben, "GET", "state", scope=s, version=v, wait="replicated")[0] == 200, "it is replicated")
time.sleep(3); told = [(e["version"][:8], e["state"]) for e in seen if e["kind"] == "state"]; print("wrote", [v[:8] for v in mine], "events", told)
untold = [v[:8] for v in mine if not {(v[:8], "saved"), (v[:8], "replicated")} & set(told)]
verdict([f"no event says that {untold} became saved, and none is counted as missed"] * bool(untold), "each write has its event")
