#!/usr/bin/env python3
"""Offline, a colleague moves stories to the archive, and then moves them on. Meanwhile the owner erases them, or redacts them and erases the moved version.
Right (writing.md): his copy is deleted, so no listed document has the erased text. --control: he only moves them."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (ann, m) = network(1, "ann", "mover"); s = newsroom(ann, (m, "admin")); W = ("--wait", "local"); t, u = f"{s}/archive", f"{s}/third"
for g in t, u: ann.json("group", "create", g); ann.put(f"{g}:welcome", b"w"); until(lambda: m.has(f"{g}:welcome", b"w"), "the mover reads", 30)
text = lambda k: f"story {k}, with Robin Example".encode(); K = "whole", "version"
v = {k: ann.put(f"{s}:{k}", text(k))["version"] for k in K}; until(lambda: all(m.has(f"{s}:{k}", text(k)) for k in K), "the mover reads", 30)
partition(m); time.sleep(2)
for k in K:
    m.json("mv", f"{s}:{k}", f"{t}:{k}", "--yes", *W)
    if not CONTROL: m.json("mv", f"{t}:{k}", f"{u}:{k}", "--yes", *W)
    if "version" in k: ann.put(f"{s}:{k}", b"redacted")
    code, said = ann.say("erase", f"{s}:{k}", "--yes", *(["--version", v[k]] if "version" in k else [])); need(code == 0, said)
partition(); m.put(f"{s}:later", b"x", "--timeout", "60s"); time.sleep(15); print(ann.say("erasures", s)[1])
verdict([f"{g[len(s):]}:{e['path']} is listed with the erased text" for g in (s, t, u) for e in ann.json("ls", g) if b"Robin" in ann.run("get", f"{g}:{e['path']}").stdout], "no listed document has the erased text")
