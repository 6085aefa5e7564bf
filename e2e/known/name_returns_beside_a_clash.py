#!/usr/bin/env python3
"""Ann cuts a name and deletes the table. Bob, offline, had replaced another word of that row.
Right: the table that comes back does not keep the name. --control: he only added a word there."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
hosts, (ann, bob) = network(1, "ann", "bob"); s = newsroom(ann, (bob, "write")); D, T = s + ":tips.csv", b"tip,when\ntold by Robin Example in person,today\n"
ann.put(D, T); until(lambda: bob.has(D, T), "bob reads", 20); partition(bob)
bob.put(D, T.replace(b"today", b"early today" if "--control" in sys.argv else b"on Monday"), "--wait", "local")
ann.put(D, T.replace(b"by Robin Example ", b"")); ann.json("rm", D)
partition(); until(lambda: any("conflict" in doc["path"] for doc in ann.json("ls", s)), "the two are joined", 60)
verdict(["the name that Ann cut is current again"] * (not within(10, lambda: b"Robin" not in ann.run("get", D).stdout)), "the name stays out")
