#!/usr/bin/env python3
"""Offline, Ann writes 8,300 versions of her story, and then erases the story. Ben has edited it meanwhile. The erasure should happen wholly or not at all. --control has 300 versions."""
import os, sys; sys.dont_write_bytecode = True; sys.path[:0] = [os.path.dirname(os.path.abspath(__file__)) + "/lib", "e2e/known/lib"]
from partition import *
import http.client, urllib.parse
CONTROL = "--control" in sys.argv
def api(p, method, url, body=None, **q):
    c = http.client.HTTPConnection("harborline"); c.sock = socket.socket(socket.AF_UNIX); c.sock.connect(p.home + "/api.sock")
    c.request(method, f"/v1/{url}?" + urllib.parse.urlencode(q), body); r = c.getresponse(); data = r.read(); c.close(); return r.status, data
from concurrent.futures import ThreadPoolExecutor
N = 300 if CONTROL else 8300
hosts, (owner, ann, ben) = network(3, "owner", "ann", "ben"); s = newsroom(owner, (ann, "write"), (ben, "write")); d = f"{s}:story"
ann.put(d, b"first", "--wait", "replicated"); until(lambda: ben.has(d, b"first"), "Ben reads"); partition(ann); ben.put(d, b"first. Ben", "--wait", "replicated")
with ThreadPoolExecutor(16) as t: need(set(t.map(lambda i: api(ann, "PUT", "content", b"text %d" % i, scope=s, path="story", wait="local")[0], range(N))) == {200}, "writes")
last = ann.put(d, b"last", "--wait", "local")["version"]; print("erase:", *ann.say("erase", d, "--yes", "--timeout", "1s")); partition()
until(lambda: "Refused" in ann.say("erasures", s)[1], "the hosts refuse", 60); reads = lambda p: p.run("get", d, "--version", last).stdout == b"last"
ok = within(20, lambda: reads(ann) and reads(ben)); print(ann.say("erasures", s)[1]); left = [len(p.json("log", d)) for p in (ann, ben)]; print(ben.say("get", d))
verdict([] if ok else [f"the erasure was refused, but Ann and Ben have only {left} of {N + 3} versions, and the latest is gone"], "all versions are back")
