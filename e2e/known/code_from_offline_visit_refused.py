#!/usr/bin/env python3
"""The network does not answer on the first visit of a source. She is given a code and told to learn it. Later she returns with it and the same link. Right: it gets through, or no code was given. --control: the network answers at first."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from folders import write
from partition import *
CONTROL = "--control" in sys.argv
import re
hosts, (ana,) = network(4, "ana"); link = ana.json("source", "invite", "tips", "--yes")["link"]; source = Peer(BIN, dict(home=TMP + "/source", pid=0, card=""))
def visit(how, wait, code=""):
    write(f"{TMP}/{how}.txt", how); r = Node.say(source, "source", how, link, *(["--code-file", "-"] if code else []), "--direct", "--timeout", wait, "--send", f"{TMP}/{how}.txt", data=code.encode()); print(r); return r
time.sleep(3); down = [] if CONTROL else hosts
for h in down: h.stop()
code = re.search(r"code is:\s+(.*)", visit("join", "5s")[1])
if not code: verdict([], "no code was given")
for h in down: h.start()
time.sleep(15); r = visit("return", "25s", code[1].strip())
verdict(["the right code is refused, and she is told to check its words"] * (r[0] != 0), "the code gets through")
