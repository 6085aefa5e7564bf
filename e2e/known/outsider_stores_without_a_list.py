#!/usr/bin/env python3
"""A network has no list of members, and its peers have no settings. A stranger who has one peer's card makes a space, and the peers store it.
--control: the network has a list."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (kim, stranger) = network(3, "kim", "stranger")
if "--control" in sys.argv:
    hosts[0].json("members", "serve", kim.json("members", "start", "Quay Cooperative")["link"]); until(lambda: all(h.json("members").get("list") for h in hosts), "the list spreads", 30)
print("create:", stranger.say("space", "create", "junk")); print("put:", stranger.say("put", "-", "junk:a", "--wait", "replicated", "--timeout", "10s", data=b"junk"))
verdict(["volunteers' peers store a stranger's data"] * any(h.blobs() for h in hosts), "they store nothing")
