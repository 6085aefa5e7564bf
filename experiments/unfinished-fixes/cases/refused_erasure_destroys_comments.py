#!/usr/bin/env python3
"""Ann, a writer, erases her story offline, after Ben has edited it. The hosts refuse, so the story should come back whole, with her saved comment (with --moved: with the history that a move left in a group). --control erases nothing."""
import os, sys; sys.dont_write_bytecode = True; sys.path[:0] = [os.path.dirname(os.path.abspath(__file__)) + "/lib", "e2e/known/lib"]
from partition import *
import http.client, urllib.parse
CONTROL = "--control" in sys.argv
def api(p, method, url, body=None, **q):
    c = http.client.HTTPConnection("harborline"); c.sock = socket.socket(socket.AF_UNIX); c.sock.connect(p.home + "/api.sock")
    c.request(method, f"/v1/{url}?" + urllib.parse.urlencode(q), body); r = c.getresponse(); data = r.read(); c.close(); return r.status, data
MOVED = "--moved" in sys.argv
hosts, (owner, ann, ben) = network(3, "owner", "ann", "ben"); s = newsroom(owner, (ann, "write"), (ben, "write")); d = f"{s}:story"
if MOVED:
    g = owner.json("group", "create", f"{s}/drafts")["scope"]; admit(owner, ann, g, "write"); until(lambda: ann.run("ls", g).returncode == 0, "group", 20)
    old = ann.put(f"{g}:story", b"the long draft", "--new", "--wait", "replicated"); ann.put(f"{g}:story", b"first", "--wait", "replicated"); ann.json("mv", f"{g}:story", d, "--yes")
    kept = lambda p: api(p, "GET", "content", scope=g, resource=old["resource"], version=old["version"])[1] == b"the long draft"
else:
    ann.put(d, b"first", "--wait", "replicated"); ann.json("comment", "add", d, "checked with the registry")
    kept = lambda p: "checked with the registry" in p.say("comment", "list", d)[1]
until(lambda: ben.has(d, b"first") and kept(owner), "they read", 20); time.sleep(2); partition(ann); ben.put(d, b"first. Ben", "--wait", "replicated")
if not CONTROL: print("erase:", *ann.say("erase", d, "--yes", "--timeout", "1s"))
partition(); until(lambda: ann.has(d, b"first. Ben"), "the story comes back", 60); time.sleep(8); print(ann.say("erasures", s)[1])
verdict([] if kept(owner) or kept(ann) else ["the erasure was refused and the story is back, but its " + ("history from before the move" if MOVED else "saved comment") + " is destroyed"], "nothing was destroyed")
