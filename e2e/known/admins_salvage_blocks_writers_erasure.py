#!/usr/bin/env python3
"""Ben alone writes three versions of a file. An admin erases the first. Ben then erases the whole document, which he may (P54):
nobody else has written to it. No fault is needed. With --version he erases only the second, and its blobs should leave the hosts (P119, B5).
--control has Ben erase the first version himself."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, ben) = network(3, "owner", "ben"); s = newsroom(owner, (ben, "write")); doc, body = f"{s}:tips.bin", os.urandom(200_000)
first, second = ben.put(doc, body + b"1"), ben.put(doc, body + b"2"); ben.put(doc, b"clean"); until(lambda: owner.has(doc, b"clean"), "delivery")
(ben if CONTROL else owner).json("erase", doc, "--version", first["version"], "--yes"); time.sleep(2)
code, said = ben.say("erase", doc, "--yes", *["--version", second["version"]] * ("--version" in sys.argv)); print("erase:", code, said)
left = lambda: set(first["blobs"] + second["blobs"]) & hosts[0].blobs()
if code: verdict([f"the only author's erasure is refused (exit {code}), and blames a colleague's work; a second try exits {ben.say('erase', doc, '--yes')[0]}"], "")
verdict([] if within(60, lambda: not left()) else [f"both erasures are confirmed, but a host keeps {len(left())} blobs that only the erased versions used"], "it is erased")
