#!/usr/bin/env python3
"""Material is moved from a source's space to the paper, as sources.md says, and redacted there. --control moves it from an ordinary space."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from newsroom import *
hosts, (a,) = cluster(3, 1); space(a, "paper", hosts[:1]); text = b"I am Ingrid Halvorsen and I keep the books.\n"
if CONTROL: space(a, "tips", hosts[:1]); a.put("tips:n.md", text)
else:
    link = a.json("source", "invite", "tips", "-y", "--host", hosts[2].card)["link"]; s = Peer(a.binary, {"home": TMP + "/src", "pid": 0, "card": ""})
    open(TMP + "/n.md", "wb").write(text); s.json("source", "join", link, "--direct", "--send", TMP + "/n.md", "-y"); until(lambda: a.json("ls", "tips"), "arrival")
old = "tips:" + a.json("ls", "tips")[0]["path"]; a.json("mv", old, "paper:n.md", "-y"); time.sleep(2)
r = a.run("redact", "paper:n.md", "Ingrid Halvorsen", "-y"); print(said(r)); setup(r.returncode == 0, "redact"); time.sleep(2)
verdict(["the name stays in the old place's history, and Redact said nothing of it"] * (text in texts(a, old) and "tips" not in said(r)), "the old place is cleared or named")
