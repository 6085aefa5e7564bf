#!/usr/bin/env python3
"""In a space without hosts, a group may read until a date. The owner is offline when it comes.
Right: a colleague sends the group's member nothing more. --control: the owner stays online."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL = "--control" in sys.argv
import datetime
hosts, (ed, col, yan) = network(3, "ed", "col", "yan"); s = ed.json("space", "create", "paper", "--no-hosts")["space"]
admit(ed, col, s, "write"); ed.put(f"{s}:welcome", b"welcome"); date = time.time() + 45
ed.json("group", "create", f"{s}/desk"); ed.json("grant", f"{s}/desk", s, "--group", "--level", "read", "--until", datetime.datetime.fromtimestamp(date, datetime.timezone.utc).strftime("%Y-%m-%dT%H:%M:%SZ"))
admit(ed, yan, f"{s}/desk", "read"); until(lambda: yan.has(f"{s}:welcome", b"welcome"), "Yan is in", 35); time.sleep(3)
need(time.time() < date - 2, "too slow")
if not CONTROL: ed.stop()
time.sleep(date + 65 - time.time()); col.put(f"{s}:after", b"after the date", "--wait", "local")
verdict([f"65 s after the last day Yan is sent a new document, and the colleague's can says {col.say('can', yan.person, 'read', s)[1]!r}"] if within(20, lambda: yan.has(f"{s}:after", b"after the date")) else [],
        "Yan gets nothing after the date")
