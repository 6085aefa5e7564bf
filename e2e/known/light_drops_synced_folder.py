#!/usr/bin/env python3
"""A light device syncs a small folder, and then reads many photos. Right:
offline, it still has the folder's documents. --control: they are pinned too."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
hosts, (owner, phone) = network(3, "owner", "phone"); s = newsroom(owner, (phone, "admin")); G, DIR = s + "/notes", TMP + "/folder"
owner.json("group", "create", G); phone.json("settings", "--budget", "3MB"); docs = {f"n{i}.txt": os.urandom(50000).hex().encode() + b" quayside" for i in range(4)}
for n, text in docs.items(): owner.put(f"{G}:{n}", text, "--wait", "replicated")
phone.json("folder", "add", DIR, G); until(lambda: all(os.path.exists(f"{DIR}/{n}") for n in docs), "the folder fills", 30)
for n in docs if CONTROL else []: phone.json("pin", f"{G}:{n}")
for i in range(40): owner.put(f"{s}:photos/{i}", os.urandom(200000)); phone.run("get", f"{s}:photos/{i}")
time.sleep(12); phone.stop(); partition(phone); phone.start(); time.sleep(3)
print(phone.say("ls", G)[1]); print(phone.say("search", "quayside")[1][-400:]); print(phone.say("get", f"{G}:n0.txt")[1][-300:])
verdict([f"{n} is online only" for n, text in docs.items() if not phone.has(f"{G}:{n}", text)], "the folder's documents are kept")
