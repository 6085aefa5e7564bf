#!/usr/bin/env python3
"""An admin whose laptop is offline makes a group and writes a story in it. Meanwhile the owner, online, deletes the space, and that is confirmed.
Right: when the admin returns, the deletion takes that group too. --control: the group is made before she goes offline.
--owner-offline: the owner is the one who is offline, and the admin's group and story are saved first."""
import os, sys; sys.dont_write_bytecode = True; sys.path.insert(0, os.path.dirname(os.path.abspath(__file__)) + "/lib")
from partition import *
CONTROL, OTHER, TEXT = "--control" in sys.argv, "--owner-offline" in sys.argv, b"the source is Maria"
hosts, (owner, admin) = network(3, "owner", "admin"); s = newsroom(owner, (admin, "admin"))
make = lambda: s + "/" + admin.json("group", "create", s + "/probe")["scope"]
if CONTROL: g = make(); time.sleep(2)
partition(owner if OTHER else admin); time.sleep(1)
if not CONTROL: g = make()
need(admin.say("put", "-", f"{g}:story", "--new", "--wait", "saved" if OTHER else "local", data=TEXT)[0] == 0, "the write")
code, said = owner.say("space", "delete", s, "--yes", *["--no-wait"] * OTHER); print(said); need(code == 0, "the deletion")
partition(); time.sleep(10)
gone = within(60, lambda: not any(p.has(f"{g}:story", TEXT) for p in (owner, admin)) and not any(h.blobs() for h in hosts))
print("erasures:", owner.say("erasures", s)[1]); print("ls:", owner.say("ls")[1]); print("blobs on the hosts:", [len(h.blobs()) for h in hosts])
readers = [p.name for p in (owner, admin) if p.has(f"{g}:story", TEXT)]
verdict([f"70 s after the heal the deleted space's story is read by {readers}, and kept by the hosts"] * (not gone), "the story is gone")
