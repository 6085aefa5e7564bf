#!/usr/bin/env python3
"""P201: Ben cuts a name offline while Ann edits another paragraph. Both are saved, and no writer is online to join them. A reader's `get` gives the cut text.
Right: so do her `export` and `get -o DIR`. --control: Ann does not edit."""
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
(host,), (ann, ben, cat) = network(1, "ann", "ben", "cat"); s = newsroom(ann, (ben, "write"), (cat, "read")); doc = f"{s}:story.txt"
old = b"Our source Vera Lind saw it.\n\nThe pier is shut.\n"; base = ann.put(doc, old)["version"]; until(lambda: ben.has(doc, old), "ben reads")
partition(ben); time.sleep(12); v = ben.put(doc, old.replace(b" Vera Lind", b""), "--wait", "local")["version"]
if not CONTROL: ann.put(doc, old + b"\nIt opens in May.\n")
ann.stop(); partition()
until(lambda: v in str(api(cat, "GET", "history", scope=s, path="story.txt")), "cat has the cut", 40); ben.kill()
need(CONTROL or len(cat.json("log", doc)) == 3, "not joined yet"); need(b"Vera" not in cat.run("get", doc).stdout, "get has the cut"); faults = []
for args in ("export", s, TMP + "/a"), ("get", s, "-o", TMP + "/b"):
    r = cat.run(*args); held = b"".join(open(f"{d}/{f}", "rb").read() for d, _, fs in os.walk(args[-1]) for f in fs)
    if b"Vera" in held and not r.stderr: faults += [f"{args[0]} to a directory exits {r.returncode} and silently writes the cut name, which `get` of the file leaves out"]
verdict(faults, "the name stays out")
